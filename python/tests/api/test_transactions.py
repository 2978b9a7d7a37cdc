import pickle

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows


@pytest.fixture
def invoices(lake):
    return lake.create_table("invoices", SCHEMA)


def test_all_tables_change_together(lake, table, invoices):
    table.append(rows(1, 2, 3))
    with lake.transaction() as tx:
        shipments = tx.table("shipments")
        tx.table(invoices).append(shipments.scan(where="id < 3"))
        shipments.delete("id = 1")
        shipments.update({"kg": 0}, where="id = 2")
        shipments.upsert(rows(3, 4))
        shipments.commit(shipments.stage(rows(5)))
        assert (ids(shipments.scan(where="kg > 0")), shipments.version()) == ([3, 4, 5], 1)
        before = lake.snapshot()
    after = lake.snapshot(["invoices", "shipments"])
    assert before.versions == {"invoices": 0, "shipments": 1}
    assert tx.versions == after.versions == {"invoices": 1, "shipments": 2}
    assert ids(before.table("shipments").scan()) == [1, 2, 3]
    assert ids(after.table("invoices").scan()) == [1, 2]
    assert lake.snapshot(as_of=tx.commits["invoices"].timestamp).versions == tx.versions


def test_an_exception_aborts(lake, table, invoices):
    with pytest.raises(ZeroDivisionError), lake.transaction() as tx:
        tx.table("invoices").append(rows(1))
        tx.table("shipments").overwrite(rows(1 // 0))
    with pytest.raises(ll.InvalidInputError, match="ended"):
        tx.commit()
    assert (tx.versions, lake.snapshot().versions) == ({}, {"invoices": 0, "shipments": 0})


def test_the_loser_of_a_conflict_saves_nothing_and_learns_why(lake, table, invoices):
    table.append(rows(1))
    with pytest.raises(ll.ConflictError) as raised, lake.transaction() as tx:
        tx.table("invoices").append(rows(1))
        tx.table("shipments").update({"kg": "kg + 1"})
        table.update({"kg": "kg + 2"})
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.table, error.version, error.reason) == ("shipments", 2, "same_row")
    assert str(error) == str(raised.value) and str(error).startswith("conflict with version 2")
    assert invoices.version() == 0


def test_serializable_guards_what_was_read(lake, table, invoices):
    def bill(isolation):
        with lake.transaction(isolation=isolation) as tx:
            tx.table("invoices").append(rows(tx.table("shipments").scan().count()))
            table.append(rows(1))

    bill("write-serializable")
    with pytest.raises(ll.ConflictError):
        bill("serializable")


def test_a_named_writer_makes_a_transaction_exactly_once(lake, table, invoices):
    for _ in range(2):
        with lake.transaction() as tx:
            tx.table("invoices").append(rows(1))
            tx.table("shipments").append(rows(1), writer="billing", sequence=1)
    assert lake.snapshot().versions == {"invoices": 1, "shipments": 1}


def test_a_new_batch_is_not_taken_for_saved_beside_a_replayed_one(lake, table, invoices):
    def bill(**sequences):
        with lake.transaction() as tx:
            for name, sequence in sequences.items():
                tx.table(name).append(rows(sequence), writer="billing", sequence=sequence)
        return [commit.replayed for commit in tx.commits.values()]

    assert [bill(invoices=1, shipments=1) for _ in range(2)] == [[False] * 2, [True] * 2]
    for mixed in {"invoices": 1, "shipments": 2}, {"invoices": 2, "shipments": 1}:
        with pytest.raises(ll.InvalidInputError, match="batch 2"):
            bill(**mixed)
    assert lake.snapshot().versions == {"invoices": 1, "shipments": 1}


def test_two_tables_that_were_opened_by_one_name_each_get_their_commit(lake, table):
    table.append(rows(1))
    lake.rename_table(table.name, "archive")
    new = lake.create_table(table.name, SCHEMA)
    with lake.transaction() as tx:
        tx.table(new).append(tx.table(table).scan())
        tx.table(table).delete("true")
    last = [it.history(limit=1)[0] for it in (table, new)]
    assert tx.versions == {f"shipments@{it.id.split('-')[0]}": it.version for it in last}
