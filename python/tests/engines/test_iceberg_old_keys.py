"""An engine's new rows are refused for a row of their keys that came meanwhile, and no other."""

import time

import duckdb
import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

from engines import TOKEN, Catalog
from engines.test_iceberg_races import moved
from engines.test_iceberg_write import prepare, send


def with_old_keys(catalog, **settings):
    """It holds 1 and 2. Version 1 also had 3, and version 2 had 7 too."""
    native = catalog.lake.create_table("t", SCHEMA, key=["id"], **settings)
    native.append(rows(1, 2, 3))
    native.append(rows(7))
    native.delete(keys={"id": [3, 7]})
    return native


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize(
    ("rival", "left"),
    [
        (lambda t: t.delete(keys={"id": [7]}), [1, 1, 2, 7]),
        (lambda t: t.delete("id IN (2, 7)"), [1, 1, 7]),
        (lambda t: t.restore(1), [1, 1, 2, 3, 7]),
        (lambda t: (t.restore(2), t.restore(1)), [1, 1, 2, 3, 7]),
        (lambda t: (t.upsert(rows(7, 9)), t.delete("id = 7")), [1, 1, 2, 7, 9]),
        (lambda t: t.overwrite(rows(6, 8), where="id > 5"), [1, 1, 2, 6, 7, 8]),
    ],
    ids=["delete by key", "delete", "restore", "restores", "came and went", "overwrite"],
)
def test_an_append_is_not_refused_for_a_key_that_was_there_all_along(
    catalog, rival, left, is_compacted
):
    native, engine = with_old_keys(catalog), catalog.load("t")
    rival(native)
    if is_compacted:
        native.compact(effort="full")
    engine.append(rows(1, 7))
    assert ids(native.scan()) == left


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("was_compacted", [False, True])
@pytest.mark.parametrize(
    "rival",
    [
        lambda t, engine: engine.append(rows(7)),
        lambda t, engine: engine.upsert(rows(7), ["id"]),
        lambda t, engine: t.upsert(rows(7)),
        lambda t, engine: t.update({"id": "7"}, where="id = 2"),
        lambda t, engine: t.restore(2),
        lambda t, engine: (t.restore(2), t.restore(t.version())),
        lambda t, engine: (t.delete("id = 7"), t.append(rows(7))),
    ],
    ids=["append", "upsert", "native upsert", "update", "restore", "restores", "native append"],
)
def test_an_upsert_of_a_new_key_is_refused_however_the_rivals_row_came(
    catalog, rival, was_compacted, is_compacted
):
    """The row of 8 is newer than the one that a restore brings back."""
    native = with_old_keys(catalog)
    native.append(rows(8))
    if was_compacted:
        native.compact(effort="full")
    change = prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"]))
    rival(native, catalog.load("t"))
    if is_compacted:
        native.compact(effort="full")
    assert (send(catalog, change), ids(native.scan()).count(7)) == (409, 1)


def test_a_key_that_left_and_came_back_refuses_an_upsert_that_may_have_missed_it(catalog):
    """Its files rest on a load that had the row, and it has read a version that lacked it."""
    native, first = with_old_keys(catalog), catalog.load("t")
    native.delete("id = 1")
    change = prepare(catalog, "t", moved(first, lambda t: t.upsert(rows(1), ["id"])))
    native.restore(3)
    assert (send(catalog, change), ids(native.scan())) == (409, [1, 2])


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize(
    ("rival", "status", "left"),
    [
        (lambda t: t.upsert(rows(7)), 409, [1, 2, 7, 8]),
        (lambda t: t.restore(2), 409, [1, 2, 3, 7]),
        (lambda t: t.restore(1), 204, [1, 2, 3, 7]),
    ],
    ids=["upsert", "restore", "restore of others"],
)
def test_an_upsert_of_an_expired_version_is_refused_if_its_key_is_there(
    shared_cluster, folder, is_pinned, rival, status, left
):
    """A pin keeps the version's rows, but not the record of later restores."""
    with Catalog(str(folder)) as catalog:
        native = with_old_keys(catalog, retention=0.001)
        read = native.append(rows(8)).version
        if is_pinned:
            catalog.lake.snapshot(["t"]).pin("read")
        change = prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"]))
        rival(native)
        native.compact(effort="full")
        native.delete("id = 9")
        time.sleep(0.01)
        ll.open(folder).table("t").vacuum()
        with pytest.raises(ll.ExpiredError):
            native.scan(version=read + 1).to_arrow()
        assert (send(catalog, change), ids(native.scan())) == (status, left)


def test_an_overwrite_of_an_empty_range_is_not_refused_for_a_key_that_was_there(catalog):
    native, engine = with_old_keys(catalog), catalog.load("t")
    native.upsert(rows(9))
    engine.overwrite(rows(1, 7, depot="bern"), "depot = 'bern'")
    assert ids(native.scan()) == [1, 1, 2, 7, 9]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("before", [[], [1]], ids=["new", "filled"])
@pytest.mark.parametrize("rivals", [[7], [7, 8], [8, 7], [8]], ids=str)
def test_duckdb_doubles_no_key_of_a_transaction_that_it_stopped_short_of(
    catalog, rivals, before, is_restored
):
    """It loads a version that has the rivals' rows, and reads one that lacks them."""
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    if before:
        native.append(rows(*before))
    catalog.lake.create_table("u", SCHEMA).append(rows(1))
    db = catalog.duckdb(TOKEN)
    db.sql('BEGIN; FROM lake."default".u').fetchall()
    time.sleep(0.01)
    for id in rivals:
        with catalog.lake.transaction() as transaction:
            transaction.table("t").upsert(rows(id))
            transaction.table("u").append(rows(id))
    for id in (7, 9):
        db.sql(f"""INSERT INTO lake."default".t SELECT {id}, 'bern', 1
                   WHERE NOT EXISTS (FROM lake."default".t WHERE id = {id})""")
    if is_restored:
        native.restore(native.version())
    if 7 in rivals or is_restored:
        why = "same key" if 7 in rivals else "range"
        with pytest.raises(duckdb.TransactionException, match=why):
            db.sql("COMMIT")
        assert ids(native.scan()) == before + sorted(rivals)
    else:
        db.sql("COMMIT")
        assert ids(native.scan()) == [*before, 7, 8, 9]
