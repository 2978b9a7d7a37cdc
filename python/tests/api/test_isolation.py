"""What the default isolation allows, and how a user has each such case refused."""

import contextlib

import ledgerline as ll
import pytest
from conftest import ids, rows

LEVELS = pytest.mark.parametrize("level", ["write-serializable", "serializable"])


def refused_if_strict(level):
    strict = level == "serializable"
    return pytest.raises(ll.ConflictError) if strict else contextlib.nullcontext()


@LEVELS
def test_write_skew(lake, table, level):
    table.append(rows(1, 2))
    first, second = lake.transaction(level), lake.transaction(level)
    for id, transaction in enumerate([first, second], 1):
        assert transaction.table("shipments").scan().count() == 2
        transaction.table("shipments").delete(f"id = {id}")
    first.commit()
    with refused_if_strict(level):
        second.commit()
    assert ids(table.scan()) == ([2] if level == "serializable" else [])


@LEVELS
def test_a_delete_by_range_that_misses_a_racing_row(lake, table, level):
    table.append(rows(1))
    with refused_if_strict(level), lake.transaction(level) as transaction:
        transaction.table("shipments").delete("kg < 50")
        table.upsert(rows(2))
    assert ids(table.scan()) == ([1, 2] if level == "serializable" else [2])


def test_an_append_doubles_a_key_with_no_race_and_an_upsert_does_not(table):
    seen = table.upsert(rows(1)).version
    table.append(rows(1))
    assert ids(table.scan()) == [1, 1]
    with pytest.raises(ll.ConflictError):
        table.upsert(rows(1), since=seen)
    table.upsert(rows(1))
    assert ids(table.scan()) == [1]
