"""`CREATE OR REPLACE TABLE` and views, as Trino and Spark both do them."""

from typing import Any

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

from engines import Engine, EngineError


def table_of(engine: Engine, query: str) -> list[list[Any]]:
    found = engine.sql(query)
    return [list(row.values()) if isinstance(row, dict) else row for row in found]


def check_a_replace(engine: Engine, lake: ll.Lake, at: str, partitioned: str) -> None:
    """`at` comes before a table's name, and `partitioned` asks for partitions by `depot`."""
    table = lake.create_table("r", SCHEMA, key=["id"], retention=86400, properties={"my.note": "a"})
    table.append(rows(1, 2, 3))
    table.upsert(rows(2, depot="new york/5%"))
    table.delete("id = 3")
    staged, before = table.stage(rows(9)), table.version()
    assert table_of(engine, f"SELECT id FROM {at}r ORDER BY id") == [[1], [2]]

    # `kg` keeps its name, and so in the engine's files its field id, with another type.
    query = f"SELECT depot, CAST(id * 7 AS int) AS kg, id FROM {at}r"
    engine.sql(f"CREATE OR REPLACE TABLE {at}r {partitioned} AS {query}")
    expected = [["oslo", 7, 1], ["new york/5%", 14, 2]]
    assert table_of(engine, f"SELECT * FROM {at}r ORDER BY id") == expected
    native = lake.sql("SELECT * FROM r ORDER BY id").to_arrow().to_pylist()
    assert [list(row.values()) for row in native] == expected
    assert (table.version(), ids(table.scan(version=before))) == (before + 1, [1, 2])
    settings = table.settings()
    assert (settings.key, settings.partition_by) == ([], ["depot"])
    assert (settings.retention.days, settings.properties["my.note"]) == (1, "a")
    with pytest.raises(ll.ConflictError):
        table.commit(staged)

    table.append({"depot": ["riga"], "kg": [21], "id": [3]})
    engine.sql(f"CREATE OR REPLACE TABLE {at}r AS SELECT * FROM {at}r WHERE id > 1")
    assert (ids(table.scan()), table.settings().partition_by) == ([2, 3], [])
    with pytest.raises(EngineError, match=r"(?i)division by zero"):
        engine.sql(f"CREATE OR REPLACE TABLE {at}r AS SELECT 1 / (id - 2) AS id FROM {at}r")
    table.append({"id": [4]}, writer="feed", sequence=1)
    # It shows no scan, so Spark's would answer for what its session has read.
    anew = "in_new_session" if engine.is_spark else "sql"
    with pytest.raises(EngineError, match=r"reset the writers.*feed"):
        engine.call(anew, f"CREATE OR REPLACE TABLE {at}r (id bigint)")
    assert ids(table.scan()) == [2, 3, 4]
    table.reset_writer("feed")
    engine.call(anew, f"CREATE OR REPLACE TABLE {at}r (id bigint)")
    assert table_of(engine, f"SELECT * FROM {at}r") == []
    table.restore(before)
    assert table_of(engine, f"SELECT id, kg FROM {at}r ORDER BY id") == [[1, 10], [2, 20]]
    engine.sql(f"CREATE OR REPLACE TABLE {at}fresh AS SELECT id FROM {at}r")
    engine.sql(f"CREATE OR REPLACE TABLE {at}fresh AS SELECT id FROM {at}r")
    engine.sql(f"INSERT INTO {at}fresh VALUES (3)")
    assert ids(lake.table("fresh").scan()) == [1, 2, 3]
    lake.verify()


def check_views(engine: Engine, lake: ll.Lake, at: str, dialect: str) -> None:
    lake.create_table("base", SCHEMA).append(rows(1, 2, 3))
    text = f"SELECT id FROM {at}base WHERE id > 1"
    engine.sql(f"CREATE VIEW {at}v AS {text}")
    assert table_of(engine, f"SELECT * FROM {at}v ORDER BY id") == [[2], [3]]
    engine.sql(f"CREATE OR REPLACE VIEW {at}v AS SELECT depot, id FROM {at}base WHERE id < 2")
    assert table_of(engine, f"SELECT * FROM {at}v") == [["oslo", 1]]
    view = lake.view("v")
    assert (view.version, view.columns, list(view.texts)) == (1, ["depot", "id"], [dialect])
    assert (lake.views(), "v" in lake.tables()) == (["v"], False)
    with pytest.raises(ll.UnsupportedError, match=f"written for {dialect}"):
        lake.sql("SELECT * FROM v")
    for statement in (
        f"CREATE TABLE {at}v (id bigint)",
        f"CREATE OR REPLACE TABLE {at}v (id bigint)",
        f"CREATE OR REPLACE VIEW {at}base AS SELECT 1 AS id",
        f"INSERT INTO {at}v VALUES ('riga', 4)",
        f"DROP VIEW {at}base",
    ):
        with pytest.raises(EngineError):
            engine.sql(statement)

    pinned = at.replace(
        "default", "{0}default@pin-then{0}".format('"' if dialect == "trino" else "`")
    )
    lake.snapshot().pin("then")
    assert table_of(engine, f"SELECT count(*) FROM {pinned}base") == [[3]]
    with pytest.raises(EngineError, match="as they are now"):
        engine.sql(f"SELECT * FROM {pinned}v")

    engine.sql(f"ALTER VIEW {at}v RENAME TO {at}w")
    engine.sql(f"DROP VIEW {at}w")
    assert lake.views() == []
    lake.undrop_view("w")
    assert table_of(engine, f"SELECT * FROM {at}w") == [["oslo", 1]]

    lake.create_view("ours", 'SELECT "id" FROM base')
    with pytest.raises(EngineError, match="dialect"):
        engine.sql(f"SELECT * FROM {at}ours")
    lake.create_view(
        "ours", "SELECT id FROM base WHERE id > 1", dialects={dialect: text}, replace=True
    )
    assert table_of(engine, f"SELECT * FROM {at}ours ORDER BY id") == [[2], [3]]
