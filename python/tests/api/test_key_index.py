"""Reads and changes by key on tables large enough for an index, against DuckDB."""

from __future__ import annotations

import random
from pathlib import Path

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import run_json

ROWS = """
    SELECT md5(n::VARCHAR) AS id, (n % 7)::INT AS leg, n * 0.5::DOUBLE AS kg, [n, n + 1] AS stops
    FROM range({}, {}) AS numbers(n)
"""


def rows(duck: duckdb.DuckDBPyConnection, query: str) -> pa.Table:
    return duck.sql(query).to_arrow_table()


def same(ours: ll.Result, theirs: pa.Table) -> bool:
    return sorted(ours.to_arrow().to_pylist(), key=str) == sorted(theirs.to_pylist(), key=str)


def some_keys(duck: duckdb.DuckDBPyConnection, seed: int) -> pa.Table:
    """Among them are keys that no row has, and keys that two have."""
    numbers = [*random.Random(seed).sample(range(190_000), 8), 5, 5, 99_999]
    return rows(duck, " UNION ALL ".join(ROWS.format(n, n + 1) for n in numbers))


@pytest.fixture
def duck() -> duckdb.DuckDBPyConnection:
    return duckdb.connect().execute("SET python_scan_all_frames = true")


@pytest.fixture
def indexed(tmp_path: Path, duck: duckdb.DuckDBPyConnection) -> ll.Lake:
    """A table `t` of own and imported files, which DuckDB has too. Some keys are in two rows."""
    lake, own = ll.open(tmp_path / "lake"), rows(duck, ROWS.format(0, 100_000))
    table = lake.create_table("t", own.schema, key=["id", "leg"])
    table.append(own)
    imported = rows(duck, ROWS.format(99_000, 170_000))
    (tmp_path / "more").mkdir()
    pq.write_table(imported, tmp_path / "more/rows.parquet", row_group_size=5000)
    lake.import_files("t", tmp_path / "more")
    duck.execute("CREATE TABLE t AS FROM own UNION ALL FROM imported")
    table.configure(properties={"auto-compact": "false"})
    # The first maintainer may not read the imported file, and leaves it to the second.
    for flags in [[], ["--allow-imports", tmp_path]]:
        run_json("--lake", tmp_path / "lake", "maintain", "--once", *flags)
    assert list(tmp_path.glob("lake/tables/*/index/root"))
    return lake


def test_get_and_filters_by_key(indexed: ll.Lake, duck: duckdb.DuckDBPyConnection) -> None:
    table, first = indexed.table("t"), indexed.snapshot()
    duck.execute("CREATE TABLE first AS FROM t")
    for seed in range(4):
        keys = some_keys(duck, seed)
        by_key = "WHERE (id, leg) IN (SELECT (id, leg) FROM keys)"
        expected = rows(duck, f"FROM t {by_key}")
        assert same(table.get(keys), expected)
        assert same(table.get(keys.select(["leg", "id"]), ["kg"]), expected.select(["kg"]))
        assert table.get(keys).count() == len(expected)
        assert same(first.table("t").get(keys), rows(duck, f"FROM first {by_key}"))
        pairs = [(key["id"], key["leg"]) for key in keys.to_pylist()]
        for where in [
            " OR ".join(f"id = '{id}' AND leg = {leg}" for id, leg in pairs),
            f"(id, leg) IN ({', '.join(map(str, pairs))})",
            f"id IN {tuple(id for id, _ in pairs)} AND leg IN (1, 5) AND kg > 1",
            f"id = '{pairs[0][0]}'",
        ]:
            expected = rows(duck, f"FROM t WHERE {where}")
            assert same(table.scan(where=where), expected)
            assert same(indexed.sql(f"SELECT * FROM t WHERE {where}"), expected)

        new = rows(duck, f"SELECT DISTINCT * REPLACE ({-seed}::DOUBLE AS kg) FROM keys")
        table.upsert(new)
        duck.execute(f"DELETE FROM t {by_key}; INSERT INTO t FROM new")
        if seed == 1:
            table.compact(sort_by=["leg"])
    table.verify()


@pytest.mark.parametrize(
    "statement",
    [
        """MERGE INTO t USING fixes AS f ON t.id = f.id AND t.leg = f.leg
           WHEN MATCHED AND f.leg > 2 THEN UPDATE SET kg = t.kg + 1 WHEN MATCHED THEN DELETE
           WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.leg, f.kg, f.stops)""",
        """MERGE INTO t USING (SELECT upper(id) AS id, leg::BIGINT + 1 AS leg FROM fixes) AS f
           ON t.id = lower(f.id) AND t.leg = f.leg - 1 WHEN MATCHED THEN UPDATE SET kg = 0""",
        "UPDATE t SET kg = -f.kg FROM fixes AS f WHERE t.id = f.id AND t.leg = f.leg",
        "DELETE FROM t WHERE EXISTS (SELECT 1 FROM fixes f WHERE t.id = f.id AND t.leg = f.leg)",
    ],
)
def test_a_change_joined_on_the_key_opens_only_the_files_of_its_keys(
    indexed: ll.Lake, duck: duckdb.DuckDBPyConnection, tmp_path: Path, statement: str
) -> None:
    fixes = rows(duck, f"{ROWS.format(40, 70)} UNION ALL {ROWS.format(200_000, 200_005)}")
    indexed.create_table("fixes", fixes.schema).append(fixes)
    (tmp_path / "more").rename(tmp_path / "hidden")
    indexed.sql(statement)
    (tmp_path / "hidden").rename(tmp_path / "more")
    duck.execute(statement)
    ours = indexed.table("t").scan().to_arrow()
    assert len(ours) == len(rows(duck, "FROM t"))
    assert len(rows(duck, "FROM t EXCEPT ALL FROM ours")) == 0


def test_a_change_that_needs_every_row_still_gets_them(
    indexed: ll.Lake, duck: duckdb.DuckDBPyConnection
) -> None:
    fixes = rows(duck, ROWS.format(40, 70))
    indexed.create_table("fixes", fixes.schema).append(fixes)
    indexed.sql("""
        MERGE INTO t USING fixes AS f ON t.id = f.id AND t.leg = f.leg
        WHEN NOT MATCHED BY SOURCE THEN DELETE
    """)
    assert same(indexed.table("t").scan(), fixes)


def test_get_in_a_transaction_and_with_bad_keys(tmp_path: Path) -> None:
    lake, data = ll.open(tmp_path), pa.table({"id": [1, 2], "kg": [1.0, 2.0]})
    table = lake.create_table("t", data.schema, key=["id"])
    table.append(data)
    with lake.transaction() as transaction:
        transaction.table("t").delete("id = 1")
        assert transaction.table("t").get(data).to_arrow()["id"].to_pylist() == [2]
    assert table.get(data.slice(0, 0)).count() == 0
    for keys in [{"kg": [1.0]}, {"id": [None, 1]}, {"id": [1.5]}]:
        with pytest.raises(ll.InvalidInputError):
            table.get(pa.table(keys))
    with pytest.raises(ll.InvalidInputError, match="with a key"):
        lake.create_table("plain", data.schema).get(data)


@pytest.mark.parametrize("how", ["appended", "imported"])
def test_32_bit_keys_whose_differences_wrap_round_are_found(lake, tmp_path, how):
    keys = [number * 2654435761 % 2**32 for number in range(70_000)]
    data = pa.table({"id": pa.array(keys, pa.uint32())})
    table = lake.create_table("t", data.schema, key=["id"])
    if how == "appended":
        table.append(data)
    else:
        by_differences = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
        pq.write_table(data, tmp_path / "a.parquet", **by_differences)
        lake.import_files("t", tmp_path / "a.parquet")
    table.compact()
    assert table.get(data.slice(500, 1)).to_arrow()["id"].to_pylist() == [keys[500]]
    assert table.scan(where=f"id = {keys[600]}").count() == 1
    table.delete(f"id = {keys[700]}")
    table.upsert(data.slice(800, 1))
    table.compact()
    assert table.scan().count() == len(keys) - 1
