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


@known("an append follows only two million rows")
def test_a_write_that_is_too_large_to_follow_keeps_a_keys_rows_in_order(lake):
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    others = range(2, 2_300_000)
    table.append({"id": [1, 1, *others], "depot": ["rome"] + ["oslo"] * (1 + len(others))})
    table.upsert({"id": [1], "kg": [5]})
    assert table.get({"id": [1]}).to_arrow()["depot"].to_pylist() == ["oslo"]


@known("in tables that it has not read, it yields only to transactions that met it where it has")
def test_a_yield_comes_before_what_followed_the_transaction_that_it_yields_to(lake):
    for name in "abc":
        lake.create_table(name, SCHEMA, key=["id"]).append(rows(1))
    job = lake.transaction(on_conflict="yield")
    job.table("a").update({"kg": 7})
    for name in "bc":
        job.table(name).upsert(rows(1, depot="job"))
    for names in "ab", "bc":
        with lake.transaction() as rival:
            for name in names:
                rival.table(name).upsert(rows(1, depot=names))
    with contextlib.suppress(ll.ConflictError):
        job.commit()
    assert values(lake.table("b"), "depot") == values(lake.table("c"), "depot")
