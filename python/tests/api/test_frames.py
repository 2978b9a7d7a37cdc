"""Lazy Polars frames and DuckDB relations, against the same engines on the rows in memory."""

import os
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import ledgerline as ll
import polars as pl
import pyarrow as pa
import pytest
from conftest import UPLOADING
from polars import col

TEXTS = ["a", "it's", 'q") or (n == 1', "x,\n  y", "back\\slash", None, "", "é", "z"]


def days(first, last):
    numbers = range(first, last + 1)
    return pa.table(
        {
            "n": numbers,
            "text": pa.array([TEXTS[n - 1] for n in numbers], pa.string()),
            "day": [date(2027, 1, n) for n in numbers],
            "seen": pa.array([datetime(2027, 1, n) for n in numbers], pa.timestamp("us", "UTC")),
            "price": pa.array([Decimal(n) / 4 for n in numbers], pa.decimal128(9, 2)),
            "kg": [n / 2 for n in numbers],
        }
    )


@pytest.fixture
def table(lake):
    table = lake.create_table("days", days(1, 1).schema, properties=UPLOADING)
    table.append(days(1, 4))
    table.append(days(5, 9))
    table.delete("n = 1")
    return table


# Each of these needs only the first file.
EARLY = [
    (col("n") < 4, "n < 4"),
    (col("n").is_in([1, 2, 4]), "n IN (1, 2, 4)"),
    (col("n").is_between(2, 3) & (col("kg") * 2 > 2), "n BETWEEN 2 AND 3 AND kg * 2 > 2"),
    ((col("n") == 2) | (col("n") == 4), "n = 2 OR n = 4"),
    (col("day") <= date(2027, 1, 3), "day <= '2027-01-03'"),
    (col("seen") < datetime(2027, 1, 3, tzinfo=UTC), "seen < '2027-01-03 00:00:00+00'"),
    (col("price") <= Decimal("0.75"), "price <= 0.75"),
]
OTHERS = [
    ((col("n") == 2) | (col("kg") > 4), "n = 2 OR kg > 4"),
    (~(col("n") < 4), "NOT n < 4"),
    (col("n") < 2.5, "n < 2.5"),
    (col("n").is_in(list(range(-40, 80, 2))), f"n IN {tuple(range(-40, 80, 2))}"),
    (col("text").is_null(), "text IS NULL"),
    (col("text") != "a", "text <> 'a'"),
    (col("text").is_in([TEXTS[3], "z"]), f"text IN ('{TEXTS[3]}', 'z')"),
    *((col("text") == t, "text = '{}'".format(t.replace("'", "''"))) for t in TEXTS[1:5]),
]


def test_one_frame_serves_many_filters(table):
    scan = table.scan(where="n <> 8")
    lazy, relation, expected = scan.to_lazy_polars(), scan.to_duckdb(), scan.to_polars()
    table.delete("true")
    for predicate, condition in EARLY + OTHERS:
        wanted = expected.filter(predicate).select("kg").rows()
        assert wanted
        assert lazy.filter(predicate).select("kg").collect().rows() == wanted
        assert relation.filter(condition).project("kg").order("kg").fetchall() == wanted
    assert lazy.collect().equals(expected)
    assert lazy.select(pl.len()).collect().item() == relation.count("*").fetchone()[0] == 7


def test_one_frame_twice_in_a_query(table):
    lazy = table.scan().to_lazy_polars()
    both = pl.concat([lazy.filter(col("n") < 3), lazy.filter(col("n") > 8)])
    assert both.collect()["n"].to_list() == [2, 9]
    sql = "SELECT a.n, b.kg FROM days a, days b WHERE a.n < 3 AND b.n > 8"
    assert table.scan().to_duckdb(duckdb.connect()).query("days", sql).fetchall() == [(2, 4.5)]


def test_a_limit_and_a_filter_keep_their_order(table):
    lazy = table.scan().to_lazy_polars()
    assert lazy.head(4).filter(col("n") > 3).collect()["n"].to_list() == [4, 5]
    assert lazy.filter(col("n") > 3).head(4).collect()["n"].to_list() == [4, 5, 6, 7]


def test_filters_skip_files(table):
    os.remove(*table.scan(where="n > 4").files())
    lazy, relation = table.scan().to_lazy_polars(), table.scan().to_duckdb()
    for predicate, condition in EARLY:
        assert lazy.filter(predicate).collect().height, predicate
        if "price" not in condition:  # DuckDB keeps filters on decimals to itself.
            assert relation.filter(condition).project("n").fetchall(), condition
    with pytest.raises(Exception, match="missing"):
        lazy.collect()
    with pytest.raises(duckdb.Error, match="missing"):
        relation.project("n").fetchall()


def test_duckdb_is_given_values_that_pyarrow_would_print_cut_short(lake):
    urls = ["x" * 120 + str(n) for n in range(40)]
    table = lake.create_table("pages", pa.schema([("the (url)", pa.string())]))
    table.append({"the (url)": urls})
    for wanted in urls[:4:2], urls[::2]:
        found = table.scan().to_duckdb().filter(f'"the (url)" IN {tuple(wanted)}').fetchall()
        assert found == [(url,) for url in wanted]


@pytest.mark.parametrize(
    "query",
    [
        lambda frame: frame.join(pl.LazyFrame({"week": [1, 2]}), how="cross").select("week"),
        lambda frame: frame.with_row_index().filter(pl.col("index") < 2).select(pl.len()),
        lambda frame: frame.filter(pl.col("id") > 1).with_row_index().select("index"),
        lambda frame: frame.head(2).with_row_index().select("index"),
    ],
)
def test_a_lazy_frame_has_its_rows_when_no_column_is_read(query):
    table = ll.open("memory://").create_table("t", pa.schema([("id", pa.int64())]))
    table.append({"id": [1, 2, 3]})
    expected = query(table.scan().to_polars().lazy()).collect()
    assert sorted(query(table.scan().to_lazy_polars()).collect().rows()) == sorted(expected.rows())


def test_duckdb_filters_a_bare_scan_as_it_does_any_arrow_data():
    """It loses NaN in pyarrow's own table too, and asks for the rows as any other reader does."""
    data = pa.table({"x": [1.0, float("nan"), 9.0]})
    table = ll.open("memory://").create_table("t", data.schema)
    table.append(data)
    with duckdb.connect() as connection:
        sources = (connection.from_arrow(it) for it in (table.scan(), data))
        ours, theirs = (it.filter("x > 5").count("*").fetchall() for it in sources)
        assert ours == theirs == [(1,)]


def test_duckdb_filters_floats_as_in_a_table_of_its_own():
    pair = pa.struct([("y", pa.float32()), ("pair", pa.list_(pa.int8(), 2))])
    schema = pa.schema([("id", pa.int64()), ("x", pa.float64()), ("s", pair)])
    values = [1.0, float("nan"), -0.0, 9.0, None]
    inner = [None if it is None else {"y": it, "pair": [1, 2]} for it in values]
    data = pa.table({"id": range(5), "x": values, "s": inner}, schema)
    table = ll.open("memory://").create_table("t", schema)
    table.append(data)
    with duckdb.connect() as connection:
        connection.from_arrow(data).create("own")
        ours, own = table.scan().to_duckdb(connection), connection.table("own")
        assert repr(ours.fetchall()) == repr(own.fetchall()) and ours.types == own.types
        for condition in "x > 5", "s.y >= 5", "x IN (0, 1, 77, 99)", "x = 'nan'", "x < 'nan'":
            found = (it.filter(condition).project("id").fetchall() for it in (ours, own))
            assert next(found) == next(found), condition


def test_duckdb_joins_on_the_largest_unsigned_integers(lake):
    data = pa.table({"n": pa.array([0, 2**63, 2**64 - 1], pa.uint64())})
    table = lake.create_table("t", data.schema)
    table.append(data)
    with duckdb.connect() as connection:
        table.scan().to_duckdb(connection).create_view("t")
        connection.from_arrow(data).create("own")
        for query in "t JOIN own USING (n)", f"t WHERE n IN (0, 7, {2**63}, {2**64 - 1})":
            assert connection.sql(f"SELECT count(*) FROM {query}").fetchall() == [(3,)]


@pytest.mark.parametrize("kind", [pa.timestamp("ns"), pa.time64("ns")])
def test_duckdb_joins_on_nanoseconds(lake, kind):
    times = pa.table({"t": pa.array([n * 1_000_000_007 for n in range(1, 101)], kind)})
    with duckdb.connect() as connection:
        for name, data in ("a", times), ("b", times.take([3, 20, 50, 70, 90])):
            table = lake.create_table(name, data.schema)
            table.append(data)
            table.scan().to_duckdb(connection).create_view(name)
        assert connection.sql("SELECT count(*) FROM a JOIN b USING (t)").fetchall() == [(5,)]
