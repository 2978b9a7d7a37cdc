"""Dropped tables come back."""

from datetime import timedelta

import ledgerline as ll
import pytest
from conftest import SCHEMA, Server, ids, rows, run_json


def test_a_table_comes_back_with_its_history_its_pins_and_its_writers(lake, folder):
    table = lake.create_table("orders", SCHEMA, key=["id"])
    table.append(rows(1, 2, 3), writer="job", sequence=1)
    table.delete(keys={"id": [2]})
    lake.snapshot().pin("audit")
    lake.drop_table("orders")
    lake.vacuum(full=True)
    [dropped] = lake.dropped()
    assert dropped.name == "orders"
    assert dropped.expires - dropped.timestamp == timedelta(days=62)

    back = ll.open(folder).undrop_table("orders")
    assert (lake.tables(), lake.dropped()) == (["orders"], [])
    assert [entry.operation for entry in back.history(2)] == ["undrop", "drop"]
    assert (ids(back.scan()), ids(back.scan(version=1))) == ([1, 3], [1, 2, 3])
    with pytest.raises(ll.NotFoundError):
        back.scan(as_of=dropped.timestamp)
    assert ids(back.get({"id": [2, 3]})) == [3]
    assert back.append(rows(1, 2, 3), writer="job", sequence=1).replayed
    table.append(rows(4))
    assert ids(back.changes(2)) == ids(next(iter(back.subscribe(after=2)))) == [4]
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
    assert ids(lake.undrop_table(first.id, to="first").scan()) == [1]
    assert ids(lake.undrop_table("orders", to="second").scan()) == [2]
    for gone in ("orders", "never", second.id):
        with pytest.raises(ll.NotFoundError, match="no dropped table"):
            lake.undrop_table(gone, to="third")
    assert lake.tables() == ["first", "orders", "second"]


def test_a_purged_table_does_not_come_back(lake):
    lake.create_table("orders", SCHEMA, retention=0).append(rows(1))
    lake.drop_table("orders")
    assert lake.vacuum().tables_purged == 1
    assert lake.dropped() == []
    with pytest.raises(ll.NotFoundError, match="retention"):
        lake.undrop_table("orders")


def test_the_command_brings_one_back_beside_a_relay(table, folder):
    with Server("--lake", str(folder), "relay") as relay:
        relay.wait_until_healthy()
        lake = ll.open(folder, via="relay")
        lake.table("shipments").append(rows(1))
        for id in (2, 3):
            lake.drop_table("shipments")
            with pytest.raises(ll.NotFoundError):
                lake.table("shipments")
            assert [it["name"] for it in run_json("--lake", folder, "dropped")] == ["shipments"]
            assert run_json("--lake", folder, "undrop", "shipments") == {"undropped": "shipments"}
            lake.table("shipments").append(rows(id))
        assert ids(lake.table("shipments").scan()) == [1, 2, 3]


def test_engines_read_a_table_that_was_brought_back(catalog):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    catalog.load("t")
    catalog.lake.drop_table("t")
    table = catalog.lake.undrop_table("t")
    table.append(rows(2))
    catalog.check("t", table.scan())
