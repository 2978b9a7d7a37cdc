"""Scans that leave out rows early, by a filter or by a join's keys, give DuckDB's answers."""

import os
import random
from datetime import date, timedelta
from decimal import Decimal

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest

ROWS = 60_000
RARE = [5, 77, 1234, -3]


def facts(draw):
    def some(make):
        return [make(row) if draw.random() > 0.1 else None for row in range(ROWS)]

    def text(row):
        return draw.randbytes(draw.randrange(30)).hex()

    return pa.table(
        {
            "id": range(ROWS),
            "k": some(lambda _: draw.randrange(-9, 3000)),
            "small": pa.array(some(lambda _: draw.randrange(2000)), pa.int32()),
            "far": some(lambda _: draw.randrange(-1000, 1000) << 53),
            "day": some(lambda row: date(2020, 1, 1) + timedelta(row // 100)),
            "x": some(lambda row: [-0.0, float("nan")][row % 2] if row % 999 == 0 else row / 4),
            "price": some(lambda row: Decimal(row) / 100),
            "flag": some(lambda row: row % 3 == 0),
            "note": some(text),
            "tags": some(lambda row: [text(row), None][: row % 3]),
            "place": some(lambda row: {"bay": row % 7 or None, "stops": [row] * (row % 4)}),
        }
    )


@pytest.fixture(scope="module", params=["as written", "with a key", "compacted"])
def both(request):
    rows, lake, oracle = (
        facts(random.Random(1)),
        ll.open("memory://", cache="1GB"),
        duckdb.connect(),
    )
    key = [] if request.param == "as written" else ["id"]
    lake.create_table("f", rows.schema, key=key).append(rows)
    oracle.register("given", rows).execute("CREATE TABLE f AS FROM given")
    changes = """
        CREATE TABLE d AS SELECT id, k, small, far, day, x, note FROM f WHERE id % 2997 = 0;
        INSERT INTO d (id, k, far) VALUES (-1, 9999, 1), (-2, NULL, NULL), (-3, 5, 0), (-4, 5, 0);
        CREATE TABLE e AS SELECT id, k, far FROM f WHERE id % 97 = 0;
        DELETE FROM f WHERE id % 11 = 0;
        UPDATE f SET small = 1 WHERE k = 77
    """
    lake.sql(changes)
    oracle.execute(changes)
    if key:
        lake.table("f").delete(keys={"id": range(0, ROWS, 13)})
        oracle.execute("DELETE FROM f WHERE id % 13 = 0")
    if request.param == "compacted":
        lake.table("f").compact(effort="full")
    return lake, oracle


def sorted_rows(table):
    return sorted(map(repr, zip(*(column.to_pylist() for column in table.columns), strict=True)))


FILTERS = [
    *(f"k = {value}" for value in RARE),
    "k = 2999 AND small > 1000",
    "k < 40",
    "k > 0",
    "k = 5 OR small = 7",
    "k IS NULL AND small < 50",
    "x = 0",
    "isnan(x)",
    "id BETWEEN 8100 AND 8300",
    "id IN (0, 1, 59999)",
    "k = 5 AND small = -1",
    # This fails on the deleted rows alone.
    "k = 5 + 0 * (1 % (id % 11))",
]
TOTALS = "count(*), sum(f.id)::BIGINT, count(f.note)"
QUERIES = [
    *(
        f"SELECT {TOTALS}, count(d.id) FROM {sides} ON f.{key} = d.{key}"
        for key in ["id", "k", "small", "far", "day", "x", "note"]
        for sides in ["f JOIN d", "f LEFT JOIN d", "d LEFT JOIN f", "d FULL JOIN f"]
    ),
    *(
        f"SELECT count(*), sum(id)::BIGINT FROM {outer} o WHERE {test.format(inner)}"
        for outer, inner in ["fd", "df", "fe", "ef"]
        for test in [
            "k IN (SELECT k FROM {})",
            "k NOT IN (SELECT k FROM {})",
            "NOT EXISTS (SELECT 1 FROM {} i WHERE i.k = o.k)",
            "id < 3000 OR EXISTS (SELECT 1 FROM {} i WHERE i.far = o.far AND i.id <> o.id)",
        ]
    ),
    *(
        f"SELECT d.id, z.* FROM d JOIN ({inner}) z ON d.k = z.k"
        for inner in [
            "SELECT count(*), k FROM f GROUP BY k",
            "SELECT small, max(k) AS k FROM f GROUP BY small",
            "SELECT k, flag, count(*) FROM f GROUP BY CUBE (k, flag)",
            "SELECT k, id FROM f ORDER BY id LIMIT 9000",
            "SELECT k, row_number() OVER (ORDER BY id) FROM f",
            "SELECT k + 1 AS k, tags FROM f WHERE small > 9",
            "SELECT f.k, e.id FROM e JOIN f ON e.far = f.far",
            "SELECT e.k, f.id FROM e LEFT JOIN f ON e.id = f.id",
            "SELECT coalesce(f.k, 5) AS k, e.id FROM e LEFT JOIN f ON e.id = f.id",
        ]
    ),
    f"SELECT {TOTALS} FROM d JOIN f ON f.k IS NOT DISTINCT FROM d.k",
    f"SELECT {TOTALS} FROM d JOIN f ON f.k = d.k AND f.day = d.day",
    f"SELECT {TOTALS} FROM d JOIN f ON f.small = d.k",
    f"SELECT {TOTALS} FROM d LEFT JOIN f ON f.k = d.k WHERE d.id = -2",
    f"SELECT {TOTALS} FROM d JOIN f ON f.k = d.k WHERE d.id % 2 = 2",
    "SELECT f.* FROM d JOIN f ON f.id = d.id",
    "SELECT count(*) FROM f",
    "SELECT count(*), count(NULL), sum(2)::BIGINT, max(1) FROM f",
    "SELECT count(*) FROM d, e",
    "SELECT count(*) FROM d LEFT JOIN e ON false",
    "SELECT count(*) FROM (SELECT 1 FROM f UNION ALL SELECT 1 FROM d OFFSET 7)",
    "SELECT count(*) FROM (SELECT DISTINCT 1 FROM f)",
    "SELECT count(*) FROM e WHERE (SELECT max(k) FROM d) < 0",
    "SELECT count(*) FROM e WHERE NOT EXISTS (SELECT 1 FROM d)",
]


def test_filters(both):
    lake, oracle = both
    for where in FILTERS:
        query = f"SELECT * FROM f WHERE {where}"
        expected = sorted_rows(oracle.execute(query).to_arrow_table())
        assert sorted_rows(lake.sql(query).to_arrow()) == expected, where
        assert sorted_rows(lake.table("f").scan(where=where).to_arrow()) == expected, where


def test_joins_and_counts(both):
    lake, oracle = both
    for query in QUERIES:
        expected = sorted_rows(oracle.execute(query).to_arrow_table())
        assert sorted_rows(lake.sql(query).to_arrow()) == expected, query


def test_joins_on_few_keys_of_any_type(both):
    lake, oracle = both
    for key in ["id", "note", "price", "note || 'x'"]:
        for join in ["JOIN", "LEFT JOIN"]:
            few = f"(SELECT {key} AS v FROM f WHERE id IN (1, 2, 11, 13, 8200, 59998)) z"
            query = f"SELECT f.* FROM {few} {join} f ON v = {key}"
            expected = sorted_rows(oracle.execute(query).to_arrow_table())
            assert sorted_rows(lake.sql(query).to_arrow()) == expected, query


def test_a_random_filter_draws_once_for_each_row(both):
    lake, where = both[0], "random() < 0.01 + id * 0"
    for result in lake.sql(f"SELECT * FROM f WHERE {where}"), lake.table("f").scan(where=where):
        assert 300 < len(result.to_arrow()) < 800


def test_a_count_opens_no_file_and_a_join_only_those_with_its_keys(lake):
    table = lake.create_table("f", pa.schema({"id": pa.int64(), "code": pa.string()}))
    for ids in range(1000), range(1000, 2000):
        table.commit([table.stage({"id": ids, "code": [f"{id:04}" for id in ids]})])
    lake.sql("CREATE TABLE few AS SELECT * FROM f WHERE id < 9")
    lake.sql("CREATE TABLE many AS SELECT * FROM f WHERE id < 500")
    table.delete("id = 3")
    os.remove(*table.scan(where="id >= 1000").files())
    joins = {
        "f JOIN few USING (id)": 8,
        "f JOIN few USING (code)": 8,
        "f JOIN many USING (id)": 499,
    }
    for source, count in {"f": 1999, **joins}.items():
        assert lake.sql(f"SELECT count(*) FROM {source}").to_arrow()[0][0].as_py() == count
