"""What a serializable transaction counts as read, and from which version."""

import ledgerline as ll
import pytest
from conftest import ids


@pytest.mark.parametrize("way", ["upsert", "sql", "apply", "after a read"])
@pytest.mark.parametrize("raced", [1, 50])
def test_an_upsert_that_finds_no_value_to_keep_has_read_its_key(lake, way, raced):
    lake.sql("CREATE TABLE parcels (id INT PRIMARY KEY, owner TEXT NOT NULL, kg INT)")
    lake.sql("CREATE TABLE pending (id INT)")
    transaction = lake.transaction("serializable")
    parcels = transaction.table("parcels")
    parcels.upsert({"id": [7], "owner": ["bo"], "kg": [1]})
    if way == "after a read":
        assert ids(parcels.get({"id": [99]})) == []
    with pytest.raises(ll.InvalidInputError, match="required"):
        if way == "sql":
            transaction.sql("INSERT OR REPLACE INTO parcels (id, kg) VALUES (1, 20)")
        elif way == "apply":
            parcels.apply({"id": [1, 1], "kg": [10, 20]})
        else:
            parcels.upsert({"id": [1], "kg": [20]})
    transaction.table("pending").append({"id": [1]})
    lake.sql(f"INSERT INTO parcels VALUES ({raced}, 'ann', 0)")
    if raced == 1:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
    else:
        transaction.commit()
    assert ids(lake.table("parcels").scan()) == ([1] if raced == 1 else [7, 50])


@pytest.mark.parametrize("way", ["delete", "write elsewhere", "only read", "overwrite"])
def test_a_condition_on_a_float_minds_that_it_is_widened(lake, way):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, rate FLOAT); INSERT INTO t VALUES (1, 1)")
    lake.sql("CREATE TABLE other (id INT)")
    transaction = lake.transaction("write-serializable" if way == "overwrite" else "serializable")
    table = transaction.table("t")
    assert ids(table.scan(where="rate = 0.1")) == []
    if way == "delete":
        table.delete("id = 1")
    elif way == "write elsewhere":
        transaction.table("other").append({"id": [1]})
    elif way == "only read":
        assert ids(transaction.table("other").scan()) == []
    else:
        table.overwrite(lake.table("t").schema.empty_table(), "rate = 0.1")
    lake.table("t").append({"id": [2], "rate": [0.1]}, merge_schema=True)
    with pytest.raises(ll.ConflictError):
        transaction.commit()


def test_a_float_that_no_condition_names_may_be_widened(lake):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, rate FLOAT); INSERT INTO t VALUES (1, 1)")
    with lake.transaction("serializable") as transaction:
        transaction.table("t").delete("id = 1")
        lake.table("t").append({"id": [2], "rate": [0.1]}, merge_schema=True)
    assert ids(lake.table("t").scan()) == [2]


def values(*ids):
    return {"id": list(ids), "v": [9] * len(ids)}


# What is written after `since`, and whether it changes the key 1.
CHANGES = {
    "another key": (lambda table: table.upsert(values(2)), False),
    "many other keys": (lambda table: table.append(values(0, *range(3, 99))), False),
    "an upsert": (lambda table: table.upsert(values(1)), True),
    "a delete": (lambda table: table.delete("id = 1"), True),
    "an append": (lambda table: table.append(values(1)), True),
    "a large append": (lambda table: table.append(values(*range(99))), True),
    "an overwrite": (lambda table: table.overwrite(values(2)), True),
    "a restore": (lambda table: table.restore(1), True),
}


@pytest.mark.parametrize("is_raced", [False, True])
@pytest.mark.parametrize(("change", "is_stale"), CHANGES.values(), ids=CHANGES)
def test_since_is_for_keys_and_not_for_reads(lake, change, is_stale, is_raced):
    lake.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    table = lake.table("t")
    table.upsert(values(2))
    change(table)
    transaction = lake.transaction("serializable")
    transaction.table("t").scan().to_arrow()
    transaction.table("t").upsert({"id": [1], "v": [5]}, since=1)
    if is_raced:
        table.append(values(500))
    if is_stale or is_raced:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
    else:
        transaction.commit()
    assert ids(table.scan(where="v = 5")) == ([] if is_stale or is_raced else [1])


def test_since_does_not_guard_an_append(lake):
    lake.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1)")
    lake.table("t").upsert(values(9))
    with lake.transaction() as transaction:
        transaction.table("t").upsert(values(1), since=1)
        transaction.table("t").append(values(9))
    assert ids(lake.table("t").scan()) == [1, 9, 9]
