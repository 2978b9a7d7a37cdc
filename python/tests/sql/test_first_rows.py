"""Scans that stop at the first rows, or look a join's keys up, give the answers of DuckDB."""

import os
import random
from collections.abc import Iterator
from pathlib import Path

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import run_json

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-2").split("-"))
# The padding makes row groups short. No bound can tell two values of `url` apart.
ROWS = """
    SELECT md5(n::VARCHAR) AS id, n AS seq, (hash(n, {seed}) % 100000)::INT AS scattered,
        CASE WHEN hash(n, {seed}) % 9000 > 0 THEN n // 700 END AS steps,
        CASE hash({seed}, n) % 20000 WHEN 0 THEN 'nan' WHEN 1 THEN '-0.0' WHEN 2 THEN '0.0'
            ELSE n::VARCHAR END::DOUBLE AS x,
        'https://' || repeat('w', 90) || (1000000 + n) AS url, 'é' || (2000000 - n) AS code,
        repeat('.', 600) AS padding
    FROM range({}, {}) AS numbers(n)
"""
COLUMNS = ["id", "seq", "scattered", "steps", "x", "url", "code"]
CONDITIONS = ["true", "true", "scattered < 50000", "scattered % 5000 = 1", "seq < 30000", "x < 9"]
Sql = ll.Lake | ll.Transaction


def changing(path: Path, oracle: duckdb.DuckDBPyConnection, seed: int) -> Iterator[Sql]:
    """A table `t` in one state after another, each of which the oracle has too."""

    def rows(start: int, end: int, seed: int = seed) -> pa.Table:
        return oracle.sql(ROWS.format(start, end, seed=seed)).to_arrow_table()

    def change(target: Sql, statement: str) -> None:
        target.sql(statement)
        oracle.execute(statement)

    lake = ll.open(path / "lake")
    table = lake.create_table("t", rows(0, 1).schema, key=["id"])
    table.append(rows(0, 100_000))
    (path / "more").mkdir()
    pq.write_table(rows(100_000, 150_000), path / "more/rows.parquet", row_group_size=1000)
    lake.import_files("t", path / "more")
    for start in range(150_000, 152_000, 100):
        table.append(rows(start, start + 100))
    oracle.from_arrow(rows(0, 152_000)).create("t")
    table.configure(properties={"auto-compact": "false"})
    run_json("--lake", path / "lake", "maintain", "--once", "--allow-imports", path)
    assert list(path.glob("lake/tables/*/index/root"))
    yield lake

    change(lake, "DELETE FROM t WHERE seq > 151750 OR seq < 40 OR scattered > 99900")
    # The rows that were first are superseded by rows that are not.
    moved = oracle.sql("SELECT * REPLACE (seq - 70000 AS seq) FROM t WHERE seq > 148000")
    table.upsert(moved.to_arrow_table())
    oracle.execute("UPDATE t SET seq = seq - 70000 WHERE seq > 148000")
    yield lake

    transaction = lake.transaction()
    change(transaction, "UPDATE t SET seq = -seq, steps = NULL, x = -x WHERE seq > 147900")
    yield transaction
    transaction.commit()
    table.compact(effort="full")
    yield lake


def query(chance: random.Random) -> str:
    one, other = chance.choices(COLUMNS, k=2)
    source = f"FROM t WHERE {chance.choice(CONDITIONS)}"
    order = f"{one} {chance.choice(['ASC', 'DESC'])} NULLS {chance.choice(['FIRST', 'LAST'])}"
    limit = f"LIMIT {chance.choice([1, 10, 300, 3000])} OFFSET {chance.choice([0, 0, 7])}"
    numbers = [chance.choice([chance.randrange(160_000), 151_700, 20, 147_950]) for _ in range(9)]
    keys = ", ".join(f"(md5('{number}'))" for number in numbers)
    join = chance.choice(["JOIN", "LEFT JOIN"])
    return chance.choice(
        [
            f"SELECT id, seq, url {source} ORDER BY {order}, id {limit}",
            f"SELECT {one} {source} ORDER BY {order} {limit}",
            f"SELECT {chance.choice(['min', 'max'])}({one}) {source}",
            f"SELECT min({one}) AS low, max({other}) AS high {source}",
            f"SELECT k, seq, url FROM (VALUES {keys}, (NULL)) v(k) {join} t ON id = k ORDER BY k",
        ]
    )


def cells(rows: pa.Table) -> list[list[object]]:
    return [[it if it == it else "nan" for it in column.to_pylist()] for column in rows.columns]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_answers_are_duckdbs(tmp_path: Path, seed: int) -> None:
    chance, oracle = random.Random(seed), duckdb.connect(config={"threads": 1})
    for state in changing(tmp_path, oracle, seed):
        for sql in (query(chance) for _ in range(30)):
            assert cells(state.sql(sql).to_arrow()) == cells(oracle.sql(sql).to_arrow_table()), sql


def test_a_join_opens_only_the_files_that_the_key_index_names(tmp_path: Path) -> None:
    oracle = duckdb.connect()
    lake = next(changing(tmp_path, oracle, 1))
    os.remove(tmp_path / "more/rows.parquet")
    sql = "SELECT seq FROM (VALUES (md5('5')), (md5('150001'))) v(k) JOIN t ON id = k ORDER BY seq"
    assert cells(lake.sql(sql).to_arrow()) == [[5, 150_001]]


def test_files_that_cannot_hold_the_first_rows_are_not_opened(lake: ll.Lake) -> None:
    table = lake.create_table("t", pa.schema({"n": pa.int64(), "x": pa.float64(), "same": "int8"}))
    for start in range(0, 4000, 100):
        numbers = range(start, start + 100)
        table.commit([table.stage({"n": numbers, "x": numbers, "same": [1] * 100})])
    table.delete("n >= 3895")
    for path in table.scan(where="n BETWEEN 100 AND 2999").files():
        os.remove(path)
    for sql, expected in {
        "SELECT n FROM t ORDER BY n DESC LIMIT 2": [[3894, 3893]],
        "SELECT n FROM t WHERE n % 2 = 1 ORDER BY x DESC, n LIMIT 1 OFFSET 1": [[3891]],
        "SELECT min(n), max(x), max(same) FROM t": [[0], [3894], [1]],
        "SELECT (SELECT max(n) FROM t) + 1": [[3895]],
    }.items():
        assert cells(lake.sql(sql).to_arrow()) == expected, sql
