"""Writes that meet other writes, and their outcomes."""

import contextlib
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

from known_issues import known


@known("only the history tells, once the handle commits again", ll.IndeterminateError, strict=False)
def test_resolve_answers_for_the_grace_period(uri):
    table = ll.open(uri).create_table("t", SCHEMA, retention=1, grace=6 * 3600)
    commit = table.append(rows(1))
    table.append(rows(2))
    time.sleep(3)
    ll.open(uri).table("t").vacuum()
    assert ll.open(uri).resolve(commit.id).version == commit.version


@known("its put wins a position that was erased", ll.IndeterminateError, strict=False)
def test_an_append_to_a_purged_table_has_a_known_outcome(uri):
    table = ll.open(uri).create_table("t", SCHEMA, retention=1)
    table.append(rows(1))
    operator = ll.open(uri)
    operator.drop_table("t")
    time.sleep(3)
    operator.vacuum()
    with contextlib.suppress(ll.NotFoundError):
        with pytest.raises(ll.CommitUnknownError) as unknown:
            table.append(rows(2))
        assert operator.resolve(unknown.value.commit_id) is None


@known("nothing tells it that the change came before its write", ll.ConflictError)
def test_a_transaction_on_an_open_handle_goes_by_the_present_columns(lake, folder, table):
    table.append(rows(1))
    ll.open(folder).sql("ALTER TABLE shipments RENAME COLUMN depot TO old, ADD COLUMN depot TEXT")
    with lake.transaction() as transaction:
        transaction.table(table).append(rows(2))


@known("its second source is read fresh, and does not fit the first", ll.ConflictError)
def test_a_transaction_copies_two_busy_tables_that_it_has_not_opened(lake, folder):
    lake.sql("""CREATE TABLE a AS SELECT 1 AS id; CREATE TABLE b AS SELECT 10 AS id;
        CREATE TABLE copies (id BIGINT)""")
    with ll.open(folder).transaction() as transaction:
        transaction.sql("INSERT INTO copies SELECT id FROM a")
        lake.sql("INSERT INTO a VALUES (2); INSERT INTO b VALUES (20)")
        transaction.sql("INSERT INTO copies SELECT id FROM b")
    assert sorted(lake.table("copies").scan().to_arrow()["id"].to_pylist()) == [1, 10]


@known("the row 1 is copied")
def test_a_table_that_becomes_serializable_refuses_a_read_whose_commit_is_on_its_way(uri, proxy):
    lake, is_due = ll.open(uri), []
    source, copies = (lake.create_table(name, SCHEMA) for name in ("source", "copies"))
    source.append(rows(1))

    def overtake(method, path, forward):
        if method == "PUT" and "/log/" in path and b"PAR1" in forward.body and is_due:
            is_due.clear()
            source.configure(isolation="serializable")
            source.delete("id = 1")
        return forward()

    slow = ll.open(uri, proxy(overtake), hedge=False)
    with contextlib.suppress(ll.ConflictError), slow.transaction() as transaction:
        transaction.table("copies").append(transaction.table("source").scan().to_arrow())
        is_due.append(True)
    assert ids(copies.scan()) == []


@known("an upsert from a table has `since`, so nothing can yield to it", ll.ConflictError)
def test_a_job_yields_to_an_upsert_from_a_table(lake, table):
    table.append(rows(1))
    lake.create_table("feed", SCHEMA).append(rows(1, depot="rome"))
    with lake.transaction(on_conflict="yield") as job:
        job.table(table).update({"depot": "'job'"}, "id = 1")
        lake.sql("INSERT OR REPLACE INTO shipments SELECT * FROM feed")
    assert table.scan().to_arrow()["depot"].to_pylist() == ["rome"]


@known("a dropped source counts as changed since its last commit", ll.ConflictError)
def test_a_transactions_upsert_outlives_its_source(lake, table):
    lake.create_table("feed", SCHEMA).append(rows(1, depot="rome"))
    table.append(rows(1))
    with lake.transaction() as transaction:
        transaction.sql("INSERT OR REPLACE INTO shipments SELECT * FROM feed")
        lake.drop_table("feed")
    assert table.scan().to_arrow()["depot"].to_pylist() == ["rome"]
