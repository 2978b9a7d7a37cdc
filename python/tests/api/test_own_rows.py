"""A write of rows that come lazily from its own table undoes no commit that it has not read."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

SOURCES = {
    "scan": lambda lake, t: t.scan(),
    "get": lambda lake, t: t.get({"id": [1, 2]}),
    "reader": lambda lake, t: t.scan().to_batches(),
    "parts": lambda lake, t: [rows(7), t.scan(where="id = 1"), t.scan(where="id = 2")],
    "query": lambda lake, t: lake.sql("SELECT id, depot, kg + 1 AS kg FROM t"),
    "shared": lambda lake, t: lake.sql(
        "WITH a AS (SELECT * FROM t) SELECT * FROM a WHERE id = 1 UNION SELECT * FROM a"
    ),
    "subquery": lambda lake, t: lake.sql(
        "SELECT id FROM (VALUES (1), (2)) v(id) WHERE id IN (SELECT id FROM t)"
    ),
    "view": lambda lake, t: lake.sql("CREATE VIEW v AS SELECT * FROM t; SELECT * FROM v"),
    "snapshot": lambda lake, t: lake.snapshot().table("t").scan(),
}
NAMED = {
    "version": lambda lake, t: t.scan(version=1),
    "time": lambda lake, t: t.scan(as_of=t.at().timestamp()),
    "query": lambda lake, t: lake.sql("SELECT * FROM t VERSION AS OF 1"),
    "snapshot": lambda lake, t: lake.snapshot(as_of=t.at().timestamp()).table("t").scan(),
    "pin": lambda lake, t: lake.snapshot(pin=lake.snapshot().pin("p").name).table("t").scan(),
}


@pytest.fixture
def t(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    table.append(rows(1, 2))
    return table


def in_a_transaction(lake, how, source):
    with lake.transaction() as transaction:
        getattr(transaction.table("t"), how)(source)


def alone(lake, how, source):
    getattr(lake.table("t"), how)(source)


@pytest.mark.parametrize("write", [alone, in_a_transaction])
@pytest.mark.parametrize("how", ["upsert", "apply", "overwrite"])
@pytest.mark.parametrize("source", SOURCES)
def test_a_deleted_row_is_not_brought_back(lake, t, source, how, write):
    read = SOURCES[source](lake, t)
    t.delete("id = 2")
    with pytest.raises(ll.ConflictError):
        write(lake, how, read)
    assert ids(t.scan()) == [1]


@pytest.mark.parametrize("write", [alone, in_a_transaction])
@pytest.mark.parametrize("how", ["upsert", "overwrite"])
@pytest.mark.parametrize("source", SOURCES)
def test_it_lands_past_upkeep_and_new_columns(lake, t, source, how, write):
    t.append(rows(0))
    t.delete("id = 0")
    read = SOURCES[source](lake, t)
    t.compact()
    t.add_column(SCHEMA.field("kg").with_name("lb"))
    write(lake, how, read)
    assert ids(t.scan(where="id < 7")) == [1, 2]


@pytest.mark.parametrize("how", ["upsert", "overwrite"])
@pytest.mark.parametrize("source", NAMED)
def test_a_version_that_was_named_is_written_back(lake, t, source, how):
    read = NAMED[source](lake, t)
    t.delete("id = 2")
    alone(lake, how, read)
    assert ids(t.scan()) == [1, 2]


def test_only_a_change_of_its_own_keys_or_range_refuses_it(t):
    read = t.scan()
    t.append(rows(3, depot="bern"))
    with pytest.raises(ll.ConflictError):
        t.overwrite(read)
    t.overwrite(read, "depot = 'oslo'")
    read = t.scan(where="id < 3")
    t.upsert(rows(3, 4))
    t.upsert(read)
    assert ids(t.scan()) == [1, 2, 3, 4]


def test_keys_are_not_deleted_for_values_that_they_no_longer_have(t):
    light = t.scan(["id"], "kg < 15")
    t.update({"kg": 99.0}, "id = 1")
    with pytest.raises(ll.ConflictError):
        t.delete(keys=light)
    t.delete(keys=light, since=t.version())
    assert ids(t.scan()) == [2]


def test_a_scan_that_is_newer_than_the_overwrite_doubles_no_row(t):
    def parts():
        yield rows(7)
        t.append(rows(3))
        yield t.scan()

    with pytest.raises(ll.ConflictError):
        t.overwrite(parts())
    assert ids(t.scan()) == [1, 2, 3]


def test_another_table_is_not_held_to_those_versions(lake, t):
    copy = lake.create_table("copy", SCHEMA, key=["id"])
    read = t.scan()
    for table in t, copy, copy:
        table.upsert(rows(2))
    copy.upsert(read)
    copy.overwrite(read)
    assert ids(copy.scan()) == [1, 2]


def test_a_transaction_that_writes_its_own_scan_still_yields(lake, t):
    with lake.transaction(on_conflict="yield") as transaction:
        own = transaction.table("t")
        own.upsert(own.scan())
        t.delete(keys={"id": [2]})
    assert ids(t.scan()) == [1]
