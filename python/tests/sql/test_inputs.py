"""SQL over frames, with parameters, and as a named writer."""

import math
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal

import duckdb
import ledgerline as ll
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import SCHEMA, command, ids, rows, run_json

MERGE = """MERGE INTO shipments t USING f ON t.id = f.id
    WHEN MATCHED THEN UPDATE SET kg = t.kg + f.kg WHEN NOT MATCHED THEN INSERT *"""
KINDS = {
    "arrow": lambda it: it,
    "pandas": lambda it: it.to_pandas(),
    "categories": lambda it: it.to_pandas(strings_to_categorical=True),
    "polars": pl.DataFrame,
    "lazy": lambda it: pl.DataFrame(it).lazy(),
    "reader": lambda it: it.to_reader(max_chunksize=1),
    "generator": lambda it: (part for part in [it[:1], it[1:]]),
    "duckdb": lambda it: duckdb.connect().from_arrow(it),
    "columns": lambda it: it.to_pydict(),
}


def answer(result):
    return [tuple(row.values()) for row in result.to_arrow().to_pylist()]


@pytest.mark.parametrize("kind", KINDS.values(), ids=KINDS)
def test_a_merge_takes_any_frame_even_an_empty_one(lake, table, kind):
    table.append(rows(1, 2))
    assert answer(lake.sql(MERGE, tables={"f": kind(rows(2, 3))})) == [(2, 2)]
    assert answer(lake.sql(MERGE, tables={"f": kind(rows())})) == [(0, 3)]
    assert sorted(answer(table.scan(["id", "kg"]))) == [(1, 10), (2, 40), (3, 30)]
    assert lake.tables() == ["shipments"]


@pytest.mark.parametrize("kind", KINDS.values(), ids=KINDS)
def test_a_frame_may_be_read_any_number_of_times(lake, table, kind):
    pairs = "SELECT * FROM f; SELECT count(*) FROM f a JOIN f b ON a.depot = b.depot"
    for place in lake, lake.snapshot(), lake.transaction():
        result = place.sql(pairs, tables={"f": kind(rows(1, 2, 3))})
        assert answer(result) == answer(result) == [(9,)]


def test_scans_and_changes_are_frames(lake, table):
    table.append(rows(1, 2))
    given = {"s": table.scan(), "c": table.changes(0), "none": table.changes(1)}
    query = "SELECT id FROM s JOIN c USING (id) WHERE id NOT IN (SELECT id FROM none)"
    assert ids(lake.sql(query, tables=given)) == [1, 2]


def test_a_result_keeps_the_frame_as_it_was_given(lake):
    values = np.array([1.0, math.nan, -math.nan])
    result = lake.sql("SELECT min(x), count(DISTINCT x) FROM f", tables={"f": {"x": values}})
    values[:] = 7
    assert answer(result) == [(1, 2)]


def test_a_frame_hides_a_table_and_cannot_be_changed(lake, table):
    given = {"shipments": rows(5)}
    assert ids(lake.sql("SELECT * FROM shipments", tables=given)) == [5]
    for text in "DELETE FROM shipments", "SELECT * FROM shipments VERSION AS OF 0":
        with pytest.raises(ll.InvalidInputError, match="is a frame"):
            lake.sql(text, tables=given)
    lake.sql("CREATE TABLE f AS SELECT * FROM f", tables={"f": pl.DataFrame(rows(6))})
    assert lake.table("f").scan().to_arrow() == rows(6)


def test_a_stream_that_fails_or_is_spent_changes_nothing(lake, table):
    def broken():
        yield rows(1)
        raise KeyError("mine")

    table.append(rows(9))
    overwrite, reader = "INSERT OVERWRITE shipments SELECT * FROM f", rows(1).to_reader()
    with pytest.raises(KeyError):
        lake.sql(overwrite, tables={"f": broken()})
    lake.sql("SELECT * FROM f", tables={"f": reader})
    for spent in reader, iter([]):
        with pytest.raises(ll.InvalidInputError, match=r"read already|no columns"):
            lake.sql(overwrite, tables={"f": spent})
    with pytest.raises(ll.InvalidInputError, match="exactly"):
        lake.sql("SELECT * FROM f", tables={"f": iter([{"x": [1]}, {"x": [1.5]}])})
    assert ids(table.scan()) == [9]


def test_a_merge_from_a_stream_is_redone_beside_other_writers(lake, table):
    def add_ones(_):
        for _ in range(10):
            ones = pa.table({"id": range(20), "depot": ["a"] * 20, "kg": [1.0] * 20}, SCHEMA)
            lake.sql(MERGE, tables={"f": ones.to_reader(max_chunksize=7)})

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(add_ones, range(3)))
    assert sorted(answer(table.scan(["id", "kg"]))) == [(id, 30) for id in range(20)]


VALUES = [
    *[None, True, 0, -5, -(2**63), 2**70, 0.1, -0.0, 1e300, math.inf, -math.inf],
    *[
        Decimal("-1.50"),
        Decimal(7),
        "",
        "it's",
        "\\'",
        "''",
        "$v ?",
        "x'; DROP TABLE shipments; --",
    ],
    *[b"", b"\0\xff", date(1, 2, 3), time(1, 2, 3, 4), timedelta(days=-1, microseconds=1)],
    *[datetime(2027, 1, 2, 3, 4, 5, 6), datetime(1960, 1, 1, tzinfo=timezone(timedelta(hours=2)))],
    *[[1, None], [], ["a"], {"a": 1, 'b"': [date(2027, 1, 1)]}],
]


@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_a_parameter_comes_back_as_it_was_given(lake, value):
    for text, params in ("$v", {"v": value}), ("$1", [value]), ("?", (value,)):
        assert answer(lake.sql(f"SELECT {text}", params=params)) == [(value,)]


def test_parameters_are_stored_and_found(lake):
    row = {f"c{at}": it for at, it in enumerate(VALUES) if it not in (None, 2**70, [])}
    schema = pa.Table.from_pylist([row]).schema.append(pa.field("id", pa.uuid()))
    row["id"] = uuid.uuid4()
    table = lake.create_table("t", schema)
    lake.sql(f"INSERT INTO t VALUES ({', '.join('?' * len(row))})", params=list(row.values()))
    assert table.scan().to_arrow().to_pylist() == [row]
    for name in row:
        assert lake.sql(f"SELECT 1 FROM t WHERE {name} = ${name}", params=row).count() == 1, name


@pytest.mark.parametrize(
    ("query", "params"),
    [
        ("SELECT id FROM shipments ORDER BY id LIMIT ? OFFSET ?", [2, 1]),
        ("SELECT id - ?, -? FROM shipments WHERE id BETWEEN ? AND ? ORDER BY id", [-1, -2, 2, 3]),
        ("WITH w AS (SELECT ? AS a) SELECT ? AS b, '?' AS c, a /* ? */ FROM w", [1, 2]),
        (
            "SELECT count(*) FROM shipments WHERE depot LIKE $p HAVING count(*) > $n",
            {"p": "o%", "n": 1},
        ),
        (
            "SELECT count(*) OVER (ORDER BY id ROWS $n PRECEDING) FROM shipments ORDER BY id",
            {"n": 1},
        ),
        ("SELECT lag(id, $n, $n) OVER (ORDER BY id) FROM shipments ORDER BY id * $n", {"n": 2}),
        ("SELECT id FROM shipments WHERE (?, ?) = (kg, depot)", [20.0, "oslo"]),
        ("SELECT id FROM shipments WHERE id = ANY($ids) ORDER BY id", {"ids": [1, 3]}),
        ("SELECT * FROM range($n) ORDER BY 1", {"n": 3}),
        ("SELECT $d / 2, 'abc' ~ $p", {"d": Decimal(7), "p": "b"}),
    ],
)
def test_parameters_stand_where_duckdb_lets_them(lake, table, query, params):
    shipments = rows(1, 2, 3, 4)
    table.append(shipments)
    assert answer(lake.sql(query, params=params)) == duckdb.execute(query, params).fetchall()


def test_parameters_give_lists_versions_and_times(lake, table):
    first, _ = table.append(rows(1, 2)), table.append(rows(3))
    for some in [1, 3], {1, 3}, np.array([1, 3]), pd.Series([1, 3]), pa.array([1, 3]):
        assert ids(lake.sql("SELECT id FROM shipments WHERE id IN (?)", params=[some])) == [1, 3]
    for clause, value, expected in [
        ("WHERE id IN (?)", [], []),
        ("WHERE id NOT IN (?)", [], [1, 2, 3]),
        ("WHERE id = ?", np.int32(2), [2]),
        ("WHERE DATE '2027-01-01' + INTERVAL ? DAY = '2027-01-03'", 2, [1, 2, 3]),
        ("VERSION AS OF ?", 1, [1, 2]),
        ("TIMESTAMP AS OF ?", first.timestamp.astimezone(UTC), [1, 2]),
    ]:
        assert ids(lake.sql(f"SELECT id FROM shipments {clause}", params=[value])) == expected


def test_a_parameter_skips_files(lake):
    lake.sql("CREATE TABLE t (day DATE)")
    for day in 1, 2, 3:
        lake.sql("INSERT INTO t VALUES (?)", params=[date(2027, 1, day)])
    plan = lake.sql("EXPLAIN SELECT * FROM t WHERE day > ?", params=[date(2027, 1, 2)])
    assert "files=1" in str(answer(plan))


@pytest.mark.parametrize(
    ("text", "params"),
    [
        ("DELETE FROM shipments; SELECT $a", {"b": 1}),
        ("DELETE FROM shipments WHERE id > ?", [0, 1]),
        ("DELETE FROM shipments WHERE id = ?", ["1 OR true"]),
        ("DELETE FROM shipments WHERE id = ?", None),
        ("DELETE FROM shipments WHERE id = ?", "1"),
        ("DELETE FROM shipments WHERE id = ?", [object()]),
        ("DELETE FROM $t", {"t": "shipments"}),
        ("SELECT * FROM shipments ORDER BY ?", [1]),
        ("SELECT id FROM shipments GROUP BY (?)", [1]),
        ("SELECT DISTINCT ON (?) id FROM shipments", ["id"]),
    ],
)
def test_a_parameter_that_is_missing_or_misplaced_is_refused(lake, table, text, params):
    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError):
        lake.sql(text, params=params)
    assert table.version() == 1


@pytest.mark.parametrize(
    "write",
    [
        MERGE,
        "INSERT INTO shipments SELECT * FROM f WHERE id > 1",
        "INSERT OR REPLACE INTO shipments SELECT id, depot, random() FROM f",
        "INSERT OVERWRITE shipments SELECT id, depot, kg + 1 FROM shipments",
        "CREATE TABLE IF NOT EXISTS shipments (id INT); UPDATE shipments SET kg = kg + 1",
        "UPDATE shipments SET id = id + 1",
        "DELETE FROM shipments WHERE false",
    ],
)
def test_a_statement_is_applied_once_however_many_send_it(lake, table, write):
    table.append(rows(1))
    barrier = threading.Barrier(3)

    def send(_):
        barrier.wait()
        return answer(lake.sql(write, tables={"f": rows(1, 2)}, writer="w", sequence=7))[0]

    with ThreadPoolExecutor(3) as pool:
        reports = list(pool.map(send, range(6)))
    assert reports.count((0, 2, True)) == 5
    assert (table.version(), table.writer_state("w").sequence) == (2, 7)


def test_a_transaction_is_applied_once(lake, table):
    log = lake.create_table("log", SCHEMA)
    both = "INSERT INTO shipments (id) VALUES ($n); INSERT INTO log (id) VALUES ($n)"
    for replayed in False, True:
        report = lake.sql(f"BEGIN; {both}; COMMIT", params={"n": 1}, writer="w", sequence=1)
        assert answer(report) == [("log", 1, replayed), ("shipments", 1, replayed)]
    for replayed in False, True:
        with lake.transaction() as tx:
            tx.sql(both, params={"n": 2}, writer="w", sequence=2)
        assert tx.commits["log"].replayed == replayed
    assert ids(table.scan()) == ids(log.scan()) == [1, 2]
    table.claim_writer("w")
    with pytest.raises(ll.FencedError):
        lake.sql("DELETE FROM shipments", writer="w", sequence=3)


@pytest.mark.parametrize(
    "text",
    [
        "SELECT 1",
        "DELETE FROM shipments; DELETE FROM shipments",
        "BEGIN; DELETE FROM shipments; COMMIT; DELETE FROM shipments",
        "DELETE FROM shipments; DROP TABLE shipments",
        "CREATE TABLE u AS SELECT 1 AS a",
    ],
)
def test_a_sequence_is_for_exactly_one_commit(lake, table, text):
    with pytest.raises(ll.InvalidInputError, match="sequence"):
        lake.sql(text, writer="w", sequence=1)
    assert (lake.tables(), table.version()) == (["shipments"], 0)


def test_the_command_takes_files_parameters_and_a_writer(table, folder, tmp_path):
    (tmp_path / "f.csv").write_text("id\n1\n2\n")
    insert = "INSERT INTO shipments SELECT id, $depot, $kg FROM f WHERE id > $n"
    flags = ["--param=depot=007", "--param=kg:=-1.5", "--param=n:=1", "--writer=w", "--sequence=1"]
    call = ["--lake", folder, "sql", insert, "--table", f"f={tmp_path / 'f.csv'}", *flags]
    assert [run_json(*call)[0]["replayed"] for _ in range(2)] == [False, True]
    assert answer(table.scan()) == [(2, "007", -1.5)]
    assert (
        subprocess.run([command(), *call, "--param", "x:=a"], capture_output=True).returncode == 2
    )
