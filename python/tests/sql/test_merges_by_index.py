"""Statements take their rows' ids from the key index, and give DuckDB's answers."""

import os
import random
from datetime import date, timedelta
from decimal import Decimal

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest
from gateway import gateway

ROWS = 70_000
KEYS = {
    "number": {"a": lambda n: n * 7},
    "text": {"a": lambda n: f"k{n * 7919 % 1_000_003}"},
    "decimal": {"a": lambda n: Decimal(n).scaleb(-2) + 1000},
    "two": {"a": lambda n: date(2020, 1, 1) + timedelta(n % 100), "b": lambda n: n // 100},
}
MERGE = "MERGE INTO t USING s ON {on} "
STATEMENTS = [
    MERGE + "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
    MERGE + "WHEN MATCHED AND s.v % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET *",
    MERGE + "WHEN NOT MATCHED THEN INSERT *",
    MERGE + "WHEN MATCHED AND t.v < s.v THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
    MERGE + "WHEN MATCHED THEN UPDATE SET v = t.v + s.v",
    "DELETE FROM t USING s WHERE {on} AND s.v % 3 = 0",
]


def rows(key, numbers, draw):
    keys = {name: [make(n) for n in numbers] for name, make in KEYS[key].items()}
    values = [draw.randrange(1000) for _ in numbers]
    return pa.table(keys | {"v": values, "depot": [n % 3 for n in numbers]})


def indexed(lake, key="number", **options):
    given = rows(key, range(ROWS), random.Random(1))
    table = lake.create_table("t", given.schema, key=list(KEYS[key]), **options)
    table.append(given[: ROWS // 2])
    table.append(given[ROWS // 2 :])
    table.compact()
    return table, given


@pytest.mark.parametrize("key", KEYS)
def test_answers_are_duckdbs_among_dead_superseded_and_own_rows(key):
    lake, oracle, draw = ll.open("memory://"), duckdb.connect(), random.Random(2)
    table, given = indexed(lake, key)
    oracle.register("given", given).execute("CREATE TABLE t AS FROM given")
    on = " AND ".join(f"t.{name} = s.{name}" for name in KEYS[key])

    def some():
        return rows(key, draw.sample(range(ROWS - 60, ROWS + 30), 25), draw).cast(given.schema)

    def run(within, statement):
        source, text = some(), statement.format(on=on)
        count = oracle.register("s", source).execute(text).fetchone()[0]
        assert within.sql(text, tables={"s": source}).to_arrow()["rows"].to_pylist() == [count]

    for statement in STATEMENTS:
        run(lake, statement)
        table.upsert(source := some())
        oracle.register("s", source).execute(STATEMENTS[0].format(on=on))
        with lake.transaction() as within:
            run(within, STATEMENTS[0])
            run(within, statement)
        order = [(name, "ascending") for name in KEYS[key]]
        expected = oracle.execute("FROM t").to_arrow_table().cast(given.schema)
        assert table.scan().to_arrow().sort_by(order).equals(expected.sort_by(order)), statement


def test_a_key_is_neither_doubled_nor_matched_by_a_near_value():
    lake = ll.open("memory://")
    table, _ = indexed(lake)
    upsert = STATEMENTS[0].format(on="t.a = s.a AND s.v = 0")
    with pytest.raises(ll.InvalidInputError, match="duplicate key"):
        lake.sql(upsert, tables={"s": pa.table({"a": [7], "v": [1], "depot": [0]})})
    with pytest.raises(ll.InvalidInputError, match="changed twice"):
        lake.sql(upsert, tables={"s": pa.table({"a": [7, 7], "v": [0, 0], "depot": [0, 0]})})
    near = {"s": pa.table({"a": [7.25, 14.0, None]})}
    lake.sql("MERGE INTO t USING s ON t.a = s.a WHEN MATCHED THEN DELETE", tables=near)
    assert table.get({"a": [7, 14]}).to_arrow()["a"].to_pylist() == [7]


@pytest.mark.parametrize(("depot", "conflicts"), [(0, True), (1, False)])
def test_the_rows_that_it_replaces_are_known_by_their_partition(depot, conflicts):
    """The merge moves a row of depot 0 to depot 2, while another depot is overwritten."""
    lake = ll.open("memory://")
    table, _ = indexed(lake, partition_by=["depot"])

    def race():
        with lake.transaction() as within:
            new = {"a": [-1], "v": [0], "depot": [depot]}
            within.table("t").overwrite(new, where=f"depot = {depot}")
            source = pa.table({"a": [21], "v": [1], "depot": [2]})
            lake.sql(STATEMENTS[0].format(on="t.a = s.a"), tables={"s": source})

    if conflicts:
        with pytest.raises(ll.ConflictError):
            race()
    else:
        race()
    assert table.get({"a": [21]}).to_arrow()["depot"].to_pylist() == [2]


def test_a_merge_that_sets_every_column_reads_no_data_file(shared_cluster):
    uri, paths = f"s3://corvid/{os.urandom(8).hex()}", []
    indexed(ll.open(uri))

    def note(method, path, forward):
        paths.append((method, path))
        return forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], note) as url:
        source = rows("number", [5, 50_000, ROWS + 1], random.Random(3))
        text = STATEMENTS[0].format(on="t.a = s.a")
        answer = ll.open(uri, {"endpoint": url}).sql(text, tables={"s": source})
        assert answer.to_arrow()["rows"].to_pylist() == [3]
    assert not [path for method, path in paths if method == "GET" and "/data/" in path]
