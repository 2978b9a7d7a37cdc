"""What is sent twice is saved once, and its sender is told the truth."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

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


def test_a_repeat_with_merge_schema_is_not_called_a_conflict(lake, folder, table):
    table.append(rows(1))
    other = ll.open(folder).table("shipments")
    with lake.transaction() as job:
        for target in job.table("shipments"), other:
            target.upsert({"id": [1], "fee": [5]}, merge_schema=True, writer="scale", sequence=0)
        other.drop_column("kg")
    assert job.commits["shipments"].replayed


def test_a_repeat_is_answered_though_its_reads_were_not_one_snapshot(lake, folder, table):
    sources = [lake.create_table(name, SCHEMA) for name in "ab"]

    def job(sequence, raced):
        with ll.open(folder).transaction() as transaction:
            transaction.table("a").scan().count()
            for source in raced:
                source.append(rows(9))
            transaction.table("b").scan().count()
            transaction.table("shipments").append(rows(5), writer="w", sequence=sequence)
        return transaction.commits["shipments"]

    first, repeat = job(1, []), job(1, sources)
    assert (repeat.replayed, repeat.version) == (True, first.version)
    with pytest.raises(ll.ConflictError):
        job(2, sources)
    assert ids(table.scan()) == [5]


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO shipments SELECT * FROM staging",
        "DELETE FROM shipments WHERE id IN (SELECT id FROM staging)",
        "MERGE INTO shipments t USING staging s ON t.id = s.id WHEN MATCHED THEN DELETE",
    ],
)
def test_a_repeat_is_answered_though_its_source_was_dropped(lake, table, statement):
    lake.create_table("staging", SCHEMA).append(rows(1))
    lake.sql(statement, writer="w", sequence=1)
    lake.drop_table("staging")
    repeat = lake.sql(statement, writer="w", sequence=1).to_arrow().to_pylist()
    assert repeat == [{"rows": 0, "version": 1, "replayed": True}]
    with pytest.raises(ll.NotFoundError):
        lake.sql(statement, writer="w", sequence=2)
    assert table.version() == 1
