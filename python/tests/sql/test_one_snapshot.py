"""A statement reads all its tables as one snapshot. Each order here is saved before its line."""

import contextlib
import os
import re
import threading

import ledgerline as ll
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows
from gateway import gateway

ORPHANS = "FROM lines WHERE id NOT IN (SELECT id FROM orders)"


def create(lake):
    for name in ("orders", "lines", "orphans"):
        lake.create_table(name, SCHEMA)
    order(lake, 1)


def order(lake, id):
    lake.table("orders").append(rows(id))
    lake.table("lines").append(rows(id))


@pytest.mark.parametrize(
    "script",
    [
        f"DELETE {ORPHANS}",
        f"INSERT INTO orphans SELECT * {ORPHANS}",
        f"BEGIN; DELETE {ORPHANS}; COMMIT",
    ],
)
def test_a_write_never_sees_a_line_without_its_order(shared_cluster, tmp_path, script):
    uri = f"s3://corvid/{tmp_path.name}"
    lake = ll.open(uri)
    create(lake)
    orders, lines = (
        re.search(r"/tables/\w+/", lake.table(name).scan().files()[0]).group()
        for name in ("orders", "lines")
    )
    read, once, ordered = threading.Event(), threading.Lock(), []
    found, missing = [], []

    def order_between_the_reads(method, path, forward):
        if lines in path and "/log/" in path:
            read.wait(30)
            with once:
                if not ordered:
                    ordered.append(order(lake, 2))
        reply = forward()
        if orders in path and "/log/" in path:
            (missing if reply[0] == 404 else found).append(int(path.rpartition("/")[2]))
            if any(position - 1 in found for position in missing):
                read.set()
        return reply

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], order_between_the_reads) as url:
        ll.open(uri, storage_options={"aws_endpoint": url}).sql(script)
    assert ordered
    assert (ids(lake.table("lines").scan()), ids(lake.table("orphans").scan())) == ([1, 2], [])


def test_an_overwrite_sees_no_later_rows_in_its_target_than_in_its_query(shared_cluster, tmp_path):
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    create(lake)
    lines = re.search(r"/tables/\w+/", lake.table("lines").scan().files()[0]).group()
    ordered, once = [], threading.Lock()

    def order_before_the_target_is_read(method, path, forward):
        if lines in path and "/log/" in path:
            with once:
                if not ordered:
                    ordered.append(order(lake, 2))
        return forward()

    upstream = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    with gateway(upstream, order_before_the_target_is_read) as url:
        slow = ll.open(lake.uri, storage_options={"aws_endpoint": url})
        slow.sql("INSERT OVERWRITE lines SELECT * FROM orders")
    assert ids(lake.table("lines").scan()) == [1, 2]


def test_a_table_that_is_read_later_joins_one_that_was_read_before(lake):
    create(lake)
    with lake.transaction() as transaction:
        transaction.table("orders").scan().count()
        lake.table("lines").append(rows(0))
        order(lake, 2)
        transaction.sql(f"DELETE {ORPHANS}")
    assert ids(lake.table("lines").scan()) == [1, 2]


def test_a_query_that_joins_a_table_read_before_sees_no_line_without_its_order(folder, lake):
    create(lake)
    transaction = ll.open(folder).transaction()
    transaction.table("orders").scan().count()
    order(lake, 2)
    for _ in range(2):
        assert ids(transaction.sql(f"SELECT id {ORPHANS}")) == []
        with pytest.raises(ll.ConflictError):
            transaction.sql("SELECT count(*) FROM orders, lines")


def test_no_table_goes_past_a_transaction_that_another_has_to_leave_out(lake):
    create(lake)
    with lake.transaction() as transaction:
        transaction.table("orphans")
        with lake.transaction() as other:
            other.table("orders").append(rows(2))
            other.table("orphans").append(rows())
        lake.table("lines").append(rows(2))
        transaction.sql(f"DELETE {ORPHANS}")
    assert ids(lake.table("lines").scan()) == [1, 2]


def read_unseen(transaction, name):
    """Fixes a table's version. Had its rows been shown, later tables would be read to fit them."""
    transaction.table(name).delete("id = -1")


def read_apart(lake, isolation="write-serializable"):
    """It has line 2 without its order. Line 5 came after both, and line 9 has no order."""
    create(lake)
    lake.table("orders").append(rows(5))
    lake.table("lines").append(rows(9))
    transaction = lake.transaction(isolation)
    read_unseen(transaction, "orders")
    order(lake, 2)
    lake.table("lines").append(rows(5))
    read_unseen(transaction, "lines")
    order(lake, 3)
    return transaction


JOINED = "FROM lines JOIN orders USING (id)"


@pytest.mark.parametrize(
    ("statement", "lines", "orphans"),
    [
        (f"DELETE {ORPHANS}", [1, 2, 3, 5], []),
        (f"INSERT INTO orphans SELECT * {ORPHANS}", [1, 2, 3, 5, 9], [9]),
        (f"INSERT INTO orphans (id) SELECT id {JOINED} WHERE id <> 5", [1, 2, 3, 5, 9], [1]),
        (f"INSERT INTO orphans (id) SELECT id {JOINED} WHERE id <> 2", [1, 2, 3, 5, 9], [1, 5]),
        (
            f"INSERT INTO orphans (id, depot) SELECT id, now()::TEXT {JOINED} WHERE id = 1",
            [1, 2, 3, 5, 9],
            [1],
        ),
        (
            "UPDATE lines SET id = 7 FROM orders WHERE lines.id = orders.id AND orders.id = 1",
            [2, 3, 5, 7, 9],
            [],
        ),
        (
            "MERGE INTO lines USING orders ON lines.id = orders.id "
            "WHEN NOT MATCHED BY SOURCE THEN UPDATE SET id = 0",
            [0, 1, 2, 3, 5],
            [],
        ),
        (f"DELETE FROM lines WHERE id IN (5, 9); DELETE {ORPHANS}", [1, 2, 3], []),
        (f"INSERT INTO orders (id) VALUES (9); DELETE {ORPHANS}", [1, 2, 3, 5, 9], []),
    ],
)
def test_a_transaction_may_read_busy_tables_apart_and_then_write_from_both(
    lake, statement, lines, orphans
):
    with read_apart(lake) as transaction:
        transaction.sql(statement)
        transaction.table("orders").delete("id = 2")
    assert 2 in ids(lake.table("orders").scan())
    assert (ids(lake.table("lines").scan()), ids(lake.table("orphans").scan())) == (lines, orphans)


@pytest.mark.parametrize(
    "statement",
    [
        f"INSERT INTO orphans (id) SELECT id {JOINED}",
        "DELETE FROM lines WHERE id IN (SELECT id FROM orders)",
        # It would take away the line of an order that it has not seen.
        "INSERT OVERWRITE lines SELECT * FROM orders",
    ],
)
def test_a_write_from_tables_that_were_read_apart_is_refused_if_the_moment_matters(lake, statement):
    with pytest.raises(ll.ConflictError):
        read_apart(lake).sql(statement)


@pytest.mark.parametrize(
    "take_away",
    [
        lambda tx: tx.sql("DELETE FROM lines"),
        lambda tx: tx.sql("UPDATE lines SET depot = 'copied'"),
        lambda tx: tx.table("lines").delete("id = 2"),
        lambda tx: tx.table("lines").overwrite(rows()),
    ],
)
@pytest.mark.parametrize("copied", [f"{JOINED} WHERE id <> 5", ORPHANS])
def test_a_row_that_a_write_passed_over_is_not_taken_away_by_the_next(lake, copied, take_away):
    transaction = read_apart(lake)
    transaction.sql(f"INSERT INTO orphans (id) SELECT id {copied}")
    take_away(transaction)
    with pytest.raises(ll.ConflictError):
        transaction.commit()
    assert ids(lake.table("lines").scan()) == [1, 2, 3, 5, 9]


def test_nor_is_one_that_a_restore_brought_back(lake):
    create(lake)
    lines = lake.table("lines")
    whole = lines.append(rows(2)).version
    lines.delete("id = 2")
    transaction = lake.transaction()
    transaction.table("orders").scan().count()
    lake.table("orders").append(rows(2))
    lines.restore(whole)
    transaction.table("lines").scan().count()
    transaction.sql(f"INSERT INTO orphans (id) SELECT id {JOINED}; DELETE FROM lines")
    with pytest.raises(ll.ConflictError):
        transaction.commit()


@pytest.mark.parametrize(
    ("copied", "deleted", "left"),
    [
        (f"{JOINED} WHERE id <> 5", "id = 1", [2, 3, 5, 9]),
        ("FROM lines WHERE id >= (SELECT min(id) FROM orders)", "true", [3]),
    ],
)
def test_rows_that_no_write_passed_over_may_be_taken_away(lake, copied, deleted, left):
    with read_apart(lake) as transaction:
        transaction.sql(f"INSERT INTO orphans (id) SELECT id {copied}")
        transaction.sql(f"DELETE FROM lines WHERE {deleted}")
    assert ids(lake.table("lines").scan()) == left


def test_trials_that_agree_by_chance_let_no_valid_row_be_deleted(lake):
    transaction = read_apart(lake)
    for _ in range(40):
        with contextlib.suppress(ll.ConflictError):
            transaction.sql(f"DELETE {ORPHANS} AND id = 2 AND random() < 0.5")
    transaction.commit()
    assert 2 in ids(lake.table("lines").scan())


def test_a_write_from_tables_that_were_read_apart_has_its_own_error(lake):
    with pytest.raises(ll.InvalidInputError, match="nothing"):
        read_apart(lake).sql(f"DELETE {ORPHANS} AND nothing = 1")


def test_a_serializable_write_from_tables_that_were_read_apart_is_still_checked(lake):
    with pytest.raises(ll.ConflictError), read_apart(lake, "serializable") as transaction:
        transaction.sql(f"DELETE {ORPHANS}")


def test_tables_that_were_read_apart_in_the_order_of_their_writes_are_a_snapshot(lake):
    create(lake)
    with lake.transaction() as transaction:
        transaction.table("lines").scan().count()
        order(lake, 2)
        transaction.table("orders").scan().count()
        transaction.sql("INSERT INTO orphans SELECT * FROM orders EXCEPT SELECT * FROM lines")
    assert ids(lake.table("orphans").scan()) == [2]


def test_upkeep_between_two_reads_refuses_nothing(lake):
    create(lake)
    order(lake, 2)
    with lake.transaction() as transaction:
        seen = transaction.table("orders").version()
        lake.table("orders").compact(effort="full")
        assert lake.table("orders").version() > seen
        lake.table("lines").append(rows(0))
        transaction.table("lines").scan().count()
        transaction.sql(f"DELETE {ORPHANS}")
    assert ids(lake.table("lines").scan()) == [1, 2]


def test_a_script_that_uses_busy_tables_apart_and_then_together_is_saved(shared_cluster, tmp_path):
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    create(lake)
    lake.table("orders").configure(properties=UPLOADING)
    ordered, once = [], threading.Lock()

    def order_during_the_update(method, path, forward):
        with once:
            if method == "PUT" and "/data/" in path and not ordered:
                ordered.append(order(lake, 2))
        return forward()

    script = f"BEGIN; UPDATE orders SET kg = 0; UPDATE lines SET kg = 0; DELETE {ORPHANS}; COMMIT"
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], order_during_the_update) as url:
        ll.open(lake.uri, storage_options={"aws_endpoint": url}).sql(script)
    assert ids(lake.table("lines").scan()) == [1, 2]


@pytest.mark.parametrize(("id", "is_refused"), [(2, True), (3, False)])
def test_a_serializable_query_counts_as_read_before_its_rows_are_fetched(lake, id, is_refused):
    create(lake)
    transaction = lake.transaction("serializable")
    transaction.sql(f"SELECT * FROM orders WHERE id = {id}")
    transaction.table("orphans").append(rows(9))
    order(lake, 2)
    if is_refused:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
    else:
        transaction.commit()
