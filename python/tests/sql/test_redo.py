"""A statement that stands alone is redone beside streams, and has the result of its own version."""

import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import ledgerline as ll
import pyarrow as pa
import pytest

SCHEMA = pa.schema([("id", pa.int64()), ("v", pa.int64())])
ROWS = 3000
SOURCE = "USING s ON t.id = s.id"
UPDATE = "WHEN MATCHED THEN UPDATE SET v = t.v + s.v"
INSERT = "WHEN NOT MATCHED THEN INSERT *"

REDONE = [
    "UPDATE t SET v = v + 1",
    "UPDATE t SET v = v + 1 WHERE id IN (1, 2, 3)",
    "UPDATE t SET v = t.v + s.v FROM s WHERE t.id = s.id AND t.v % 2 = 0",
    "UPDATE t SET v = (SELECT max(v) FROM s WHERE s.id = t.id) WHERE v % 3 = 0",
    "UPDATE t SET v = v + (SELECT count(*) FROM s)",
    "DELETE FROM t WHERE v % 3 = 0",
    "DELETE FROM t WHERE id IN (SELECT id FROM s WHERE v > 3)",
    "DELETE FROM t WHERE v % 50 NOT IN (SELECT v FROM s)",
    "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM s WHERE s.id = t.id)",
    "DELETE FROM t USING s WHERE t.v = s.id",
    f"MERGE INTO t {SOURCE} {UPDATE}",
    f"MERGE INTO t {SOURCE} {INSERT}",
    f"MERGE INTO t {SOURCE} {UPDATE} {INSERT}",
    f"MERGE INTO t {SOURCE} WHEN MATCHED THEN UPDATE SET * {INSERT}",
    f"MERGE INTO t {SOURCE} WHEN MATCHED AND t.v % 2 = 0 THEN DELETE {INSERT}",
    f"MERGE INTO t {SOURCE} {UPDATE} {INSERT} WHEN NOT MATCHED BY SOURCE AND t.v < 500 THEN DELETE",
    f"MERGE INTO t {SOURCE} WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = -t.v",
    f"""MERGE INTO t USING (WITH w AS (SELECT * FROM s UNION ALL SELECT * FROM s)
        SELECT * FROM w QUALIFY row_number() OVER (PARTITION BY id ORDER BY v) = 1) s
        ON t.id = s.id {UPDATE} {INSERT}""",
]


def pairs(rows: pa.Table) -> list[tuple[Any, ...]]:
    return sorted(zip(*rows.to_pydict().values(), strict=True), key=repr)


def start(lake: ll.Lake, rows: Any, **options: Any) -> ll.Table:
    source = [id for id in range(ROWS + 100) if id < 20 or id % 2 == 0]
    lake.create_table("s", SCHEMA).append({"id": source, "v": [id % 10 for id in source]})
    table = lake.create_table("t", SCHEMA, **options)
    table.append(rows)
    return table


def change(table: ll.Table, dice: random.Random) -> None:
    keys = [dice.randrange(4), dice.randrange(4, 20), dice.randrange(20, ROWS + 200)]
    rows = {"id": keys, "v": [dice.randrange(1000) for _ in keys]}
    match dice.randrange(10):
        case 0 | 1:
            table.delete(keys={"id": keys})
        case 2:
            table.append(rows)
        case 3:
            table.delete(f"id = {keys[1]}")
        case _:
            table.upsert(rows)


@contextmanager
def streams(folder: Path, write: Callable[[ll.Table, random.Random], object]) -> Iterator[None]:
    is_over, has_begun, failures = threading.Event(), threading.Barrier(3), []

    def stream(seed: int) -> None:
        table, dice = ll.open(folder).table("t"), random.Random(seed)
        has_begun.wait()
        try:
            while not is_over.is_set():
                write(table, dice)
        except ll.LedgerlineError as error:
            failures.append(error)

    threads = [threading.Thread(target=stream, args=[seed]) for seed in range(2)]
    for thread in threads:
        thread.start()
    has_begun.wait()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
    assert not failures


@pytest.mark.parametrize("statement", REDONE)
def test_it_does_what_it_would_at_rest_to_the_version_before_its_own(
    tmp_path: Path, statement: str
) -> None:
    lake = ll.open(tmp_path)
    rows = {"id": range(ROWS), "v": range(ROWS)}
    table = start(lake, rows, key=["id"], partition_by=["bucket(2, v)"])
    with streams(tmp_path, change):
        reports = [lake.sql(statement).to_arrow().to_pylist()[0] for _ in range(2)]
    for report in reports:
        at_rest = ll.open("memory://")
        copy = start(at_rest, table.scan(version=report["version"] - 1).to_arrow(), key=["id"])
        assert at_rest.sql(statement).to_arrow()["rows"].to_pylist() == [report["rows"]]
        saved = table.scan(version=report["version"]).to_arrow()
        assert pairs(saved) == pairs(copy.scan().to_arrow())


def upsert_hot_keys(table: ll.Table, dice: random.Random) -> None:
    table.upsert({"id": range(20), "v": [dice.randrange(1000)] * 20})


def test_a_source_that_is_drawn_at_random_is_drawn_once(tmp_path: Path) -> None:
    lake = ll.open(tmp_path)
    table = start(lake, {"id": range(ROWS), "v": range(ROWS)}, key=["id"])
    drawn = "SELECT id, r.v FROM s, (SELECT -1 - (random() * 1e12)::BIGINT AS v) r"
    with streams(tmp_path, upsert_hot_keys):
        merge = f"MERGE INTO t USING ({drawn}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *"
        version = lake.sql(merge).to_arrow()["version"][0].as_py()
    values = table.scan(where="id < 20 OR v < 0", version=version).to_arrow()["v"].to_pylist()
    assert len(set(values)) == 1


@pytest.mark.parametrize(
    ("statement", "why"),
    [
        ("UPDATE t SET v = v - (SELECT min(v) FROM t)", "reads other rows of the table"),
        ("UPDATE t SET id = id + 1000000", "changes the key"),
        (
            "MERGE INTO t USING s ON t.id = s.id + 1000000000 - t.v WHEN NOT MATCHED AND s.id = 0 "
            "THEN INSERT VALUES ((random() * 1e15)::BIGINT, 0)",
            "does not join on the table's whole key",
        ),
    ],
)
def test_one_that_cannot_be_redone_is_refused_and_says_why(
    tmp_path: Path, statement: str, why: str
) -> None:
    lake = ll.open(tmp_path)
    start(lake, {"id": range(100), "v": range(100)}, key=["id"])
    refusal = pytest.raises(ll.ConflictError, match=f"could not be redone, since it .*{why}")
    with streams(tmp_path, upsert_hot_keys), refusal:
        for _ in range(50):
            lake.sql(statement)


@pytest.mark.parametrize("is_real", [True, False], ids=["of its keys", "of other keys"])
def test_it_never_sees_half_of_a_transaction_over_its_source_and_its_table(
    tmp_path: Path, is_real: bool
) -> None:
    lake = ll.open(tmp_path)
    table = start(lake, {"id": range(100), "v": [0] * 100}, key=["id"])
    other = ll.open(tmp_path)

    def write_both(table: ll.Table, dice: random.Random) -> None:
        with other.transaction() as transaction:
            transaction.table("s").append({"id": [-1], "v": [0]})
            transaction.table("t").upsert({"id": [0 if is_real else 21], "v": [0]})

    update = "UPDATE t SET v = t.v + 1 FROM s WHERE t.id + s.id * 0 < 20 AND s.id = 1"
    with streams(tmp_path, write_both):
        versions = [lake.sql(update).to_arrow()["version"][0].as_py() for _ in range(3)]
    for version in versions:
        old, new = (dict(pairs(table.scan(version=it).to_arrow())) for it in (version - 1, version))
        assert all(new[id] - old[id] == (id < 20) for id in range(100))
    assert table.scan(where="id > 0 AND v = 3").count() == 19


@pytest.mark.parametrize(
    ("key", "rival", "is_saved"),
    [
        (None, (4, "lyon"), True),
        (None, (3, "oslo"), False),
        (["id"], (4, "lyon"), True),
        (["id"], (103, "lyon"), False),
    ],
)
def test_a_merge_that_names_its_partition_passes_a_write_to_another_that_doubles_no_key(
    key: list[str] | None, rival: tuple[int, str], is_saved: bool
) -> None:
    lake = ll.open("memory://")
    schema = pa.schema([("id", pa.int64()), ("depot", pa.string())])
    table = lake.create_table("t", schema, key=key or [], partition_by=["depot"])
    table.append({"id": [1, 2], "depot": ["oslo", "lyon"]})
    transaction = lake.transaction()
    transaction.sql("""
        MERGE INTO t USING (VALUES (3)) s (id) ON t.depot = 'oslo' AND t.id = s.id
        WHEN NOT MATCHED THEN INSERT VALUES (s.id + 100, 'oslo')""")
    table.append({"id": [rival[0]], "depot": [rival[1]]})
    if is_saved:
        transaction.commit()
    else:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
    assert table.scan().count() == 3 + is_saved


def test_a_transaction_that_yields_counts_what_it_dropped() -> None:
    lake = ll.open("memory://")
    table = start(lake, {"id": [1, 2, 3], "v": [0, 0, 0]}, key=["id"])
    with lake.transaction(on_conflict="yield") as transaction:
        transaction.sql(f"MERGE INTO t {SOURCE} AND s.id < 4 {UPDATE}")
        table.upsert({"id": [1], "v": [-1]})
        table.delete(keys={"id": [2]})
    assert transaction.commits["t"].keys_dropped == 2
    assert pairs(table.scan().to_arrow()) == [(1, -1), (3, 3)]
    with pytest.raises(ll.InvalidInputError, match="not serializable"):
        lake.transaction("serializable", on_conflict="yield")
    with pytest.raises(ll.InvalidInputError, match='"refuse" or "yield"'):
        lake.transaction(on_conflict="ignore")
