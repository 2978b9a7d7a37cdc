"""SQL under the least memory limit, on rows that are several times too many for it."""

from __future__ import annotations

from pathlib import Path

import duckdb
import ledgerline as ll
import pytest

LIMIT = "32MiB"
# Some keys are null, some are in two rows, and each table has some that the other lacks.
ROWS = "SELECT n AS id, {} AS k, md5(n::TEXT) || repeat('{}', 170) AS s FROM range(140000) r(n)"
TABLES = {"a": ROWS.format("nullif(n % 130000, 7)", "a"), "b": ROWS.format("nullif(n * 2, 8)", "b")}


@pytest.fixture(scope="module")
def duck() -> duckdb.DuckDBPyConnection:
    duck = duckdb.connect()
    for name, query in TABLES.items():
        duck.execute(f"CREATE TABLE {name} AS {query}")
    return duck


@pytest.fixture(scope="module")
def folder(duck: duckdb.DuckDBPyConnection, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("lake")
    for name in TABLES:
        ll.open(folder).sql(
            f"CREATE TABLE {name} AS SELECT * FROM f", tables={"f": duck.table(name)}
        )
    return folder


BOTH = "count(*), sum(a.id), sum(b.id), max(a.s), min(b.s)"
# The planner takes this for a few rows, and gathers it in one place for all its threads.
MISJUDGED = "(SELECT * FROM a WHERE id % 9 > 0) a"
QUERIES = [
    *(f"SELECT {BOTH} FROM a {how} JOIN b ON a.k = b.k" for how in ["", "LEFT", "RIGHT", "FULL"]),
    f"SELECT {BOTH} FROM a FULL JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.s < b.s",
    *(f"SELECT {BOTH} FROM {MISJUDGED} {how} JOIN b ON a.k = b.k" for how in ["", "FULL"]),
    *(
        f"SELECT count(*), max(s) FROM a WHERE {how} (SELECT 1 FROM b WHERE k = a.k AND s > a.s)"
        for how in ["EXISTS", "NOT EXISTS", "id = 1 OR EXISTS"]
    ),
    "SELECT count(*), max(s) FROM (SELECT s FROM a UNION SELECT s FROM b)",
    "SELECT id, s FROM a ORDER BY s",
    # The plan counts on the join to keep the order of its right side.
    f"""SELECT b.id, a.s FROM {MISJUDGED} JOIN (SELECT * FROM b ORDER BY s LIMIT 139999) b
        ON a.id = b.id ORDER BY b.s""",
]


@pytest.mark.parametrize("query", QUERIES)
def test_a_query_spills_and_is_right(
    folder: Path, duck: duckdb.DuckDBPyConnection, query: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    ours = ll.open(folder, memory_limit=LIMIT).sql(query).to_arrow()
    ours = list(zip(*(column.to_pylist() for column in ours.columns), strict=True))
    assert ours == duck.sql(query).fetchall()
    monkeypatch.setenv("TMPDIR", str(folder / "missing"))
    with pytest.raises(ll.InvalidInputError):
        ll.open(folder, memory_limit=LIMIT).sql(query).to_arrow()


def test_a_merge_spills_and_is_right(duck: duckdb.DuckDBPyConnection, tmp_path: Path) -> None:
    merge = """
        MERGE INTO t USING (SELECT * FROM b WHERE k IS NOT NULL) b ON t.id = b.k
        WHEN MATCHED AND b.id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET s = b.s
        WHEN NOT MATCHED THEN INSERT VALUES (b.k, b.id, b.s)
    """
    script, lake = (
        f"CREATE TABLE t AS SELECT * FROM a; {merge}",
        ll.open(tmp_path, memory_limit=LIMIT),
    )
    lake.sql(script, tables={name: duck.table(name).to_arrow_table() for name in TABLES})
    duck.execute(script)
    ours = lake.table("t").scan().to_arrow().sort_by("id")
    assert ours.to_pydict() == duck.sql("FROM t ORDER BY id").to_arrow_table().to_pydict()


def test_what_cannot_spill_is_refused_and_changes_nothing(folder: Path) -> None:
    lake = ll.open(folder, memory_limit=LIMIT)
    version = lake.table("a").version()
    one_key = "SELECT max(a.s), max(b.s) FROM a JOIN b ON length(a.s) = length(b.s) + 0 * b.id"
    with pytest.raises(ll.InvalidInputError, match="memory_limit"):
        lake.sql(f"INSERT INTO a SELECT 1, 1, x FROM ({one_key}) one (x, y) WHERE y > ''")
    assert lake.table("a").version() == version
    # All that it held is free again.
    assert lake.sql(QUERIES[0]).count() == 1


def test_a_limit_must_be_a_size() -> None:
    with pytest.raises(ll.InvalidInputError, match="memory_limit"):
        ll.open("memory://", memory_limit="plenty")
