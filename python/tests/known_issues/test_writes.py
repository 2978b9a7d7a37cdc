"""Writes that meet other writes, and their outcomes."""

import contextlib
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows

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


@known("Python makes a second table, named default.orders", AssertionError)
def test_a_full_name_in_the_default_namespace_means_one_table(lake):
    lake.sql("CREATE TABLE default.orders (id BIGINT)")
    with contextlib.suppress(ll.InvalidInputError):
        lake.create_table("default.orders", lake.table("orders").schema, exist_ok=True)
    assert lake.tables() == ["orders"]
