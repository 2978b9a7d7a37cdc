"""Writes that meet other writes, and their outcomes."""

import contextlib
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows

from known_issues import known, values


@known("it is refused before its sequence is looked at", ll.ConflictError)
def test_a_repeat_with_merge_schema_is_not_called_a_conflict(lake, folder, table):
    table.append(rows(1))
    other = ll.open(folder).table("shipments")
    with lake.transaction() as job:
        for target in job.table("shipments"), other:
            target.upsert({"id": [1], "fee": [5]}, merge_schema=True, writer="scale", sequence=0)
        other.drop_column("kg")
    assert job.commits["shipments"].replayed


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


@known("an update writes its rows in the order of their partitions", strict=False)
def test_an_update_of_both_rows_of_a_key_keeps_their_order(lake):
    for older, newer in ("oslo", "rome"), ("rome", "oslo"):
        table = lake.create_table(older, SCHEMA, key=["id"], partition_by=["depot"])
        for depot in older, newer:
            table.append(rows(1, depot=depot))
        table.update({"kg": 2})
        table.upsert({"id": [1], "kg": [5]})
        assert values(table, "depot") == [newer]


@known("an overwrite is not held against the transaction that was yielded to")
def test_an_overwrite_comes_before_a_transaction_that_was_yielded_to(lake):
    for name in "ab":
        lake.create_table(name, SCHEMA, key=["id"]).append(rows(1))
    job = lake.transaction(on_conflict="yield")
    job.table("a").update({"kg": 7})
    job.table("b").overwrite(rows(2))
    with lake.transaction() as rival:
        rival.table("a").upsert(rows(1))
        rival.table("b").delete(keys={"id": [2]})
    with contextlib.suppress(ll.ConflictError):
        job.commit()
        assert values(lake.table("b"), "id") == []
