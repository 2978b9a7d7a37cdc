"""What is sent twice is saved once, and its sender is told the truth."""

import ledgerline as ll
import pytest
from conftest import ids, rows

CHANGES = {
    "none": lambda table: None,
    "delete": lambda table: table.delete("id = 1"),
    "delete all": lambda table: table.delete("true"),
    "update": lambda table: table.update({"kg": "0"}, where="id = 1"),
    "upsert": lambda table: table.upsert(rows(1)),
}


@pytest.mark.parametrize("first", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize("second", CHANGES.values(), ids=CHANGES)
def test_staged_rows_are_committed_once_whatever_is_done_to_them(lake, table, first, second):
    staged = table.stage(rows(1, 2))

    def commit(change):
        with lake.transaction() as transaction:
            transaction.table(table.name).commit(staged)
            change(transaction.table(table.name))

    commit(first)
    with pytest.raises(ll.AlreadyExistsError):
        commit(second)
    assert table.version() == 1


def test_staged_rows_that_are_changed_cannot_be_given_twice_in_one_transaction(lake, table):
    staged, transaction = table.stage(rows(1, 2)), lake.transaction()
    transaction.table(table.name).commit(staged)
    transaction.table(table.name).delete("id = 1")
    transaction.table(table.name).commit(staged)
    with pytest.raises(ll.InvalidInputError, match="twice"):
        transaction.commit()


def test_an_instance_that_is_shut_out_is_told_which_of_its_batches_were_saved(table):
    def send(epoch, sequence):
        return table.append(rows(sequence), writer="job", epoch=epoch, sequence=sequence)

    old = table.claim_writer("job").epoch
    saved = {sequence: send(old, sequence).version for sequence in (0, 2)}
    send(table.claim_writer("job").epoch, 3)
    assert {sequence: send(old, sequence).version for sequence in saved} == saved
    for sequence in (1, 3, 4):
        with pytest.raises(ll.ConflictError) as refused:
            send(old, sequence)
        assert refused.value.reason == "epoch"
        assert type(refused.value) is ll.FencedError
    assert ids(table.scan()) == [0, 2, 3]


BATCHES = {
    "append": lambda table, **batch: table.append([rows(2), rows(3), rows(4)], **batch),
    "upsert": lambda table, **batch: table.upsert(rows(2), **batch),
    "apply": lambda table, **batch: table.apply(rows(2), **batch),
    "delete": lambda table, **batch: table.delete("kg > 50", **batch),
    "update": lambda table, **batch: table.update({"kg": "kg + 1"}, **batch),
    "overwrite": lambda table, **batch: table.overwrite([rows(9), rows(8)], "kg > 50", **batch),
}


@pytest.mark.parametrize("in_transaction", [False, True])
@pytest.mark.parametrize("write", BATCHES.values(), ids=BATCHES)
def test_a_batch_that_can_no_longer_be_made_gets_its_first_answer(
    lake, table, write, in_transaction
):
    def send(sequence):
        if not in_transaction:
            return write(table, writer="w", sequence=sequence)
        with lake.transaction() as transaction:
            write(transaction.table(table), writer="w", sequence=sequence)
        return transaction.commits[table.name]

    table.append(rows(1))
    first = send(1)
    send(2)
    last = table.drop_column("kg").version
    again = send(1)
    assert (again.replayed, again.version) == (True, first.version)
    with pytest.raises(ll.InvalidInputError, match="kg"):
        send(3)
    assert (table.version(), table.writer_state("w").sequence) == (last, 2)
