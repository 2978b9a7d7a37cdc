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
    assert ids(table.scan()) == [0, 2, 3]
