"""Dropped tables come back, and a handle never goes on with a table that has lost its name."""

from datetime import timedelta

import ledgerline as ll
import pytest
from conftest import SCHEMA, Server, ids, rows


def test_a_table_comes_back_with_its_history_its_pins_and_its_writers(lake):
    table = lake.create_table("orders", SCHEMA, key=["id"])
    table.append(rows(1, 2, 3), writer="job", sequence=1)
    table.delete(keys={"id": [2]})
    lake.snapshot().pin("audit")
    lake.drop_table("orders", labels={"ticket": "OPS-7"})
    lake.vacuum(full=True)
    [dropped] = lake.dropped()
    assert (dropped.name, dropped.labels) == ("orders", {"ticket": "OPS-7"})
    assert dropped.expires - dropped.timestamp == timedelta(days=62)

    back = lake.undrop_table("orders")
    assert (lake.tables(), lake.dropped()) == (["orders"], [])
    assert [entry.operation for entry in back.history(3)] == ["undrop", "drop", "delete"]
    assert (ids(back.scan()), ids(back.scan(version=1))) == ([1, 3], [1, 2, 3])
    assert ids(back.get({"id": [2, 3]})) == [3]
    assert back.append(rows(1, 2, 3), writer="job", sequence=1).replayed
    table.append(rows(4))
    assert ids(back.changes(2)) == [4]
    assert ids(lake.snapshot(pin="audit").table("orders").scan()) == [1, 3]
    assert lake.vacuum(full=True).tables_purged == 0
    lake.verify()


def test_tables_that_had_one_name_are_told_apart(lake):
    for id in (1, 2):
        lake.create_table("orders", SCHEMA).append(rows(id))
        lake.drop_table("orders")
    lake.create_table("orders", SCHEMA)
    with pytest.raises(ll.AlreadyExistsError, match="new name"):
        lake.undrop_table("orders")
    second, first = lake.dropped()
    assert ids(lake.undrop_table(first, to="first").scan()) == [1]
    assert ids(lake.undrop_table("orders", to="second").scan()) == [2]
    for gone in ("orders", "never", second):
        with pytest.raises(ll.NotFoundError, match="no dropped table"):
            lake.undrop_table(gone, to="third")
    assert lake.tables() == ["first", "orders", "second"]


def test_a_purged_table_does_not_come_back(lake):
    lake.create_table("orders", SCHEMA, retention=0).append(rows(1))
    lake.drop_table("orders")
    [dropped] = lake.dropped()
    assert lake.vacuum().tables_purged == 1
    assert lake.dropped() == []
    with pytest.raises(ll.NotFoundError):
        lake.undrop_table(dropped)


def test_a_handle_says_that_its_table_was_renamed(tmp_path):
    lake, job = ll.open(tmp_path), ll.open(tmp_path)
    lake.create_table("live", SCHEMA, key=["id"])
    table = job.table("live")
    table.append(rows(1))
    lake.rename_table("live", "old")
    lake.create_table("live", SCHEMA)

    def transact():
        with job.transaction() as tx:
            tx.table(table).append(rows(2))

    for call in [
        lambda: table.append(rows(2)),
        lambda: table.upsert(rows(2)),
        lambda: table.delete("id = 1"),
        lambda: table.drop_column("kg"),
        lambda: table.restore(0),
        transact,
        table.scan,
        table.version,
    ]:
        with pytest.raises(ll.NotFoundError, match='renamed to "old"'):
            call()
    assert (lake.table("old").version(), lake.table("live").version()) == (1, 0)
    assert ids(table.scan(version=1)) == [1]


def test_both_hold_through_a_relay(table, folder):
    with Server("--lake", str(folder), "relay") as relay:
        relay.wait_until_healthy()
        lake = ll.open(folder, via="relay")
        table = lake.table("shipments")
        table.append(rows(1))
        lake.drop_table("shipments")
        for call in (table.scan, lambda: table.append(rows(2))):
            with pytest.raises(ll.NotFoundError):
                call()
        lake.undrop_table("shipments", to="back").append(rows(3))
        assert ids(lake.table("back").scan()) == [1, 3]
        for call in (table.scan, table.version, lambda: table.append(rows(2))):
            with pytest.raises(ll.NotFoundError, match='renamed to "back"'):
                call()
