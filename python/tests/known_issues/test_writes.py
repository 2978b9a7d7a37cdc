"""Writes that meet other writes, and their outcomes."""

import contextlib
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows

from known_issues import known, values


@known("the merge is not redone", (AssertionError, ll.ConflictError), strict=False)
@pytest.mark.parametrize("write", ["append", "upsert"])
@pytest.mark.parametrize(
    "key, condition", [("BIGINT", "AND s.id IN (SELECT id FROM sold)"), ("DECIMAL(18, 0)", "")]
)
def test_a_merge_on_the_whole_key_meets_a_key_that_has_just_come(uri, proxy, write, key, condition):
    lake = ll.open(uri, via="direct")
    lake.sql(f"""
        CREATE TABLE t (id BIGINT PRIMARY KEY, units BIGINT); INSERT INTO t VALUES (1, 1);
        CREATE TABLE s (id {key}, units BIGINT); INSERT INTO s VALUES (1, 10), (2, 20);
        CREATE TABLE sold (id BIGINT); INSERT INTO sold VALUES (1), (2)""")
    due = [{"id": [2], "units": [2]}]

    def overtake(method, path, forward):
        if method == "PUT" and "/log/" in path and due:
            getattr(lake.table("t"), write)(due.pop())
        return forward()

    with ll.open(uri, proxy(overtake), via="direct", hedge=False) as slow:
        slow.sql(f"""
            MERGE INTO t USING s ON t.id = s.id
            WHEN MATCHED {condition} THEN UPDATE SET units = t.units + s.units
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.units)""")
    assert values(lake.table("t"), "units") == [11, 22]


@known("it yields only after a refusal, and an append claims no key")
def test_a_transaction_yields_all_its_changes_to_a_key(lake, table):
    table.append(rows(1))
    with lake.transaction(on_conflict="yield") as job:
        job.table("shipments").update({"kg": 2}, "id = 1")
        job.table("shipments").append(rows(5))
        table.upsert(rows(5, depot="rome"))
    assert values(table, "depot") == ["oslo", "rome"]


@known("its kept values are not read again", ll.ConflictError, strict=False)
def test_a_partial_upsert_is_not_refused_because_its_transaction_yields_elsewhere(lake):
    for name in "ab":
        lake.create_table(name, SCHEMA, key=["id"]).append(rows(1))
    # Which refusal it hears first may go by the tables' ids, so each table takes each part.
    for read, unread in "ab", "ba":
        with lake.transaction(on_conflict="yield") as job:
            job.table(read).update({"kg": "kg + 1"})
            job.table(unread).upsert({"id": [1], "kg": [50]})
            lake.table(read).upsert(rows(1))
            lake.table(unread).upsert(rows(1, depot="rome"))
        found = lake.table(unread).scan().to_arrow().to_pylist()
        assert found == [{"id": 1, "depot": "rome", "kg": 50}]


@known("a file that the transaction rewrites is put last")
def test_the_newer_of_two_rows_gives_the_kept_values(lake, table):
    with lake.transaction() as job:
        job.table("shipments").upsert(rows(1, 2))
        job.table("shipments").append(rows(1, depot="rome"))
        job.table("shipments").upsert(rows(2))
    table.upsert({"id": [1], "kg": [5]})
    assert values(table, "depot") == ["rome", "oslo"]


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
