"""`CREATE OR REPLACE TABLE`, beside all else that a table has."""

from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from typing import Any

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows, run_json

REPLACE = """CREATE OR REPLACE TABLE shipments (depot TEXT PRIMARY KEY, id INT) PARTITION BY (depot)
    AS SELECT depot, min(id) FROM shipments GROUP BY depot"""
NEW = [{"depot": "oslo", "id": 1}, {"depot": "riga", "id": 2}]


def listed(scan: ll.Scan) -> list[dict[str, Any]]:
    return sorted(scan.to_arrow().to_pylist(), key=lambda row: str(row["id"]))


@pytest.fixture
def table(lake: ll.Lake) -> ll.Table:
    """It has dead rows, and an upsert that is not resolved."""
    properties = {"my.note": "kept", "sort-by": "kg"}
    table = lake.create_table("shipments", SCHEMA, key=["id"], retention=9e6, properties=properties)
    table.append(rows(1, 2, 3, 4))
    table.delete("kg = 40")
    table.upsert(rows(2, depot="riga"))
    return table


def test_it_is_one_commit_that_keeps_the_history(
    lake: ll.Lake, table: ll.Table, tmp_path: Path
) -> None:
    before, old = table.version(), listed(table.scan())
    lake.snapshot().pin("old")
    lake.sql(REPLACE)
    assert (table.version(), listed(table.scan()), table.scan().count()) == (before + 1, NEW, 2)
    settings = table.settings()
    assert (settings.key, settings.partition_by) == (["depot"], ["depot"])
    assert (settings.retention, settings.properties) == (
        timedelta(seconds=9e6),
        {"my.note": "kept"},
    )
    table.upsert({"depot": ["riga"], "id": [5]})
    table.compact()
    lake.vacuum(full=True)
    lake.drop_table("shipments")
    lake.undrop_table("shipments")
    lake.backup(tmp_path / "copy")
    for place in lake, ll.open(tmp_path / "copy"):
        assert ids(place.table("shipments").scan()) == [1, 5]
        assert listed(place.table("shipments").scan(version=before)) == old
        assert listed(place.snapshot(pin="old").table("shipments").scan()) == old
        place.verify()


def test_a_restore_crosses_it_both_ways(lake: ll.Lake, table: ll.Table) -> None:
    before, old, settings = table.version(), listed(table.scan()), table.settings()
    lake.sql(REPLACE)
    table.restore(before)
    assert (listed(table.scan()), table.settings()) == (old, settings)
    table.upsert({"id": [1], "kg": [0.0]})
    assert listed(table.get({"id": [1]})) == [{"id": 1, "depot": "oslo", "kg": 0}]
    table.restore(before + 1)
    assert (listed(table.scan()), table.settings().key) == (NEW, ["depot"])
    lake.verify()


def test_it_refuses_what_was_prepared_before_it(lake: ll.Lake, table: ll.Table) -> None:
    staged, version = table.stage(rows(9)), table.version()
    transactions = [lake.transaction(), lake.transaction(), lake.transaction("serializable")]
    transactions[0].sql("DELETE FROM shipments WHERE kg = 10")
    transactions[1].sql("UPDATE shipments SET kg = 1 WHERE id = 77")
    lake.create_table("other", SCHEMA)
    transactions[2].sql("INSERT INTO other SELECT * FROM shipments WHERE id = 77")
    lake.sql("CREATE OR REPLACE TABLE shipments (id BIGINT PRIMARY KEY, depot TEXT, kg DOUBLE)")
    late = [lambda: table.commit(staged), lambda: table.upsert(rows(1), since=version)]
    for write in [*late, *(tx.commit for tx in transactions)]:
        with pytest.raises(ll.ConflictError):
            write()
    assert (table.version(), ids(table.scan())) == (version + 1, [])


@pytest.mark.parametrize(
    ("old", "new", "value"),
    [
        (pa.int64(), pa.string(), "text"),
        (pa.string(), pa.int64(), 7),
        (pa.float32(), pa.float64(), 0.1),
        (pa.int64(), pa.float64(), 0.5),
        (pa.timestamp("s"), pa.timestamp("us"), datetime(2027, 1, 2, 3, 4, 5, 6)),
        (pa.date32(), pa.timestamp("us", "UTC"), datetime(2027, 1, 2, 3, tzinfo=UTC)),
        (pa.timestamp("us"), pa.date32(), date(2027, 1, 2)),
    ],
)
def test_a_warm_handle_writes_by_the_new_columns(
    folder: Path, old: Any, new: Any, value: Any
) -> None:
    for write in "append", "upsert":
        warm = ll.open(folder).create_table(write, pa.schema({"id": pa.int64(), "c": old}))
        warm.append({"id": [1]})
        schema = pa.schema({"c": new, "id": pa.int64()})
        ll.open(folder).create_table(write, schema, key=["id"], replace=True)
        getattr(warm, write)([{"id": 2, "c": value}])
        assert listed(warm.scan()) == [{"c": value, "id": 2}]


def test_it_waits_for_every_place_to_be_reset(lake: ll.Lake, table: ll.Table) -> None:
    epoch = table.claim_writer("feed").epoch
    for sequence in 1, 2:
        table.append(rows(10 + sequence), writer="feed", sequence=sequence, epoch=epoch)
    table.subscribe(name="mirror")
    source = lake.create_table("source", SCHEMA)
    copier = source.subscribe(name="copier")
    source.append(rows(20))
    changes = next(copier)
    with lake.transaction() as tx:
        tx.table("shipments").append(rows(20))
        changes.done(tx)
    for name, reset in [
        ("feed", lambda: run_json("--lake", lake.uri, "reset-writer", "shipments", "feed")),
        ("mirror", lambda: table.unsubscribe("mirror")),
        ("copier", lambda: source.unsubscribe("copier")),
    ]:
        for replace in (
            lambda: lake.sql(REPLACE),
            lambda: lake.create_table("shipments", SCHEMA, replace=True),
        ):
            with pytest.raises(ll.InvalidInputError, match=name):
                replace()
        reset()
    lake.create_table("shipments", SCHEMA, replace=True)
    with pytest.raises(ll.FencedError):
        table.append(rows(13), writer="feed", sequence=3, epoch=epoch)
    state = table.claim_writer("feed")
    assert state.sequence is None
    batches = [{"writer": "feed", "sequence": n, "epoch": state.epoch} for n in (1, 2)]
    first = [table.append(rows(it["sequence"]), **it).version for it in batches]
    assert [table.append(rows(99), **it).version for it in batches] == first
    assert ids(table.scan()) == [1, 2]
    with pytest.raises(ll.InvalidInputError, match="feed"):
        table.restore(1)
    with pytest.raises(ll.NotFoundError):
        table.reset_writer("nobody")


def test_it_stops_readers_of_changes(lake: ll.Lake, table: ll.Table) -> None:
    subscription, start = table.subscribe(), table.version()
    table.append(rows(7))
    lake.sql(REPLACE)
    table.append({"depot": ["bern"], "id": [8]})
    assert next(subscription).to_arrow()["id"].to_pylist() == [7]
    subscription.accept(start + 9)
    for read in (lambda: next(subscription), lambda: table.changes(start)):
        with pytest.raises(ll.ExpiredError, match=f"replaced by version {start + 2}"):
            read()
    assert table.changes(start, start + 1).to_arrow()["id"].to_pylist() == [7]
    assert table.changes(start + 2).to_arrow()["id"].to_pylist() == [8]


def test_one_that_fails_changes_nothing(lake: ll.Lake, table: ll.Table) -> None:
    version = table.version()
    for query in "SELECT 1 / (id - 2) FROM shipments", "SELECT 1 FROM shipments":
        with pytest.raises(ll.InvalidInputError):
            lake.sql(f"CREATE OR REPLACE TABLE shipments (id BIGINT PRIMARY KEY) AS {query}")
    assert table.version() == version
    lake.sql("CREATE OR REPLACE TABLE fresh AS SELECT * FROM shipments")
    assert ids(lake.table("fresh").scan()) == [1, 2, 3]


def test_imported_files_stay_where_they_lie_and_come_back(lake: ll.Lake, tmp_path: Path) -> None:
    (tmp_path / "outside").mkdir()
    pq.write_table(rows(1, 2), tmp_path / "outside/0.parquet")
    lake.adopt("t", tmp_path / "outside")
    table = lake.table("t")
    table.rename_column("kg", "weight")
    before, old = table.version(), listed(table.scan())
    lake.sql("CREATE OR REPLACE TABLE t AS SELECT id, depot AS kg FROM t")
    assert listed(table.scan()) == [{"id": 1, "kg": "oslo"}, {"id": 2, "kg": "oslo"}]
    with pytest.raises(ll.LedgerlineError):
        lake.adopt("t", tmp_path / "outside")
    lake.vacuum(full=True)
    table.restore(before)
    assert listed(table.scan()) == old


@pytest.mark.parametrize("is_lost", [False, True], ids=["the next commit", "the replace too"])
def test_a_repair_goes_on_from_either_side_of_it(
    lake: ll.Lake, table: ll.Table, folder: Path, is_lost: bool
) -> None:
    def segments() -> set[Path]:
        return set(folder.glob("tables/*/log/*/*"))

    before, old, kept = table.version(), listed(table.scan()), segments()
    lake.sql(REPLACE)
    kept = kept if is_lost else segments()
    table.upsert({"depot": ["riga"], "id": [5]})
    lake.close()
    for segment in segments() - kept:
        segment.unlink()
    with pytest.raises(ll.CorruptError):
        ll.open(folder).table("shipments").scan().count()
    ll.open(folder).repair()
    mended = ll.open(folder)
    table = mended.table("shipments")
    expected = (old, ["id"]) if is_lost else (NEW, ["depot"])
    assert (listed(table.scan()), table.settings().key) == expected
    mended.sql(REPLACE)
    table.upsert({"depot": ["oslo"], "id": [7]})
    assert (ids(table.scan()), listed(table.scan(version=before))) == ([2, 7], old)
    mended.verify()


def test_an_open_handles_transactions_learn_of_a_new_key(lake: ll.Lake, folder: Path) -> None:
    table = lake.create_table("t", SCHEMA)
    table.append(rows(1))
    ll.open(folder).create_table("t", SCHEMA, key=["id"], replace=True)
    with lake.transaction() as transaction:
        transaction.table(table).upsert(rows(2))
    assert ids(table.scan()) == [2]
