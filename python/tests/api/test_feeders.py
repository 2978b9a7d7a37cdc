"""A job is known to every table that its transactions write, and skips no batch that has failed."""

import subprocess

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import command, ids

IDS = pa.schema([("id", pa.int64())])


class Writer:
    """Its name is given only to its write of `home`."""

    def __init__(self, lake):
        self.lake = lake

    def save(self, id, tables=("home", "audit")):
        with self.lake.transaction() as transaction:
            for name in tables:
                batch = {"writer": "job", "sequence": id} if name == "home" else {}
                transaction.table(name).append({"id": [id]}, **batch)


class Stage:
    """Its place lies in `home`. It takes one version of its source at a time."""

    def __init__(self, lake):
        self.lake, self.source = lake, lake.create_table("source", IDS)

    def save(self, id, tables=("home", "audit")):
        subscription = self.source.subscribe(after=0, name="job")
        if self.source.version() == id:
            self.source.append({"id": [id]})
        changes = subscription.poll(30)
        with self.lake.transaction() as transaction:
            for name in tables:
                transaction.table(name).append({"id": ids(changes)})
            changes.done(transaction)


@pytest.fixture(params=[Writer, Stage])
def job(request, lake):
    """It has saved the row 0 in `home`, and then the rows 1 and 2 in both tables."""
    for name in ("home", "audit"):
        lake.create_table(name, IDS)
    job = request.param(lake)
    job.save(0, ["home"])
    job.save(1)
    job.save(2)
    return job


def held(lake):
    return [ids(lake.table(name).scan()) for name in ("home", "audit")]


@pytest.mark.parametrize("target", [0, 1])
def test_a_restore_of_a_table_that_does_not_hold_its_place_stops_it(lake, job, target):
    audit = lake.table("audit")
    (stopped,) = audit.restore(target).stopped
    assert (stopped.kind, stopped.name) == ("feeder", "job")
    for refused in (lambda: job.save(3), audit.resume_jobs):
        with pytest.raises(ll.InvalidInputError, match=rf'"home" to a version before {target + 2}'):
            refused()
    assert held(lake) == [[0, 1, 2], [1][:target]]
    audit.append({"id": [9]})


@pytest.mark.parametrize("resumed", [["home"], ["audit", "home"], ["home", "audit"]])
@pytest.mark.parametrize("target", [0, 1])
def test_it_does_the_work_again_once_both_are_restored(lake, job, target, resumed):
    lake.table("audit").restore(target)
    lake.table("home").restore(target + 1)
    for name in resumed:
        assert len(lake.table(name).resume_jobs()) == 1
    for id in range(target + 1, 4) if isinstance(job, Writer) else [3]:
        job.save(id)
    if isinstance(job, Stage) and 3 not in held(lake)[0]:
        job.save(3)
    assert held(lake) == [[0, 1, 2, 3], [1, 2, 3]]
    assert lake.table("audit").stopped_jobs() == []


def restore_both(lake, resumed):
    """To just after the row 1."""
    lake.table("audit").restore(1)
    lake.table("home").restore(2)
    for name in resumed:
        lake.table(name).resume_jobs()


def test_a_feeder_that_has_done_its_work_again_is_stopped_by_a_second_restore(lake, job):
    restore_both(lake, ["home", "audit"])
    job.save(2)
    lake.table("audit").restore(1)
    for refused in (lambda: job.save(3), lake.table("audit").resume_jobs):
        with pytest.raises(ll.InvalidInputError, match='restore of "audit" has undone'):
            refused()
    assert held(lake) == [[0, 1, 2], [1]]
    lake.table("home").restore(2)
    lake.table("home").resume_jobs()
    job.save(2)
    # The stage's source has the row 3 by now.
    redone = [2] if isinstance(job, Writer) else [2, 3]
    assert held(lake) == [[0, 1, *redone], [1, *redone]]


@pytest.mark.parametrize("resumed", [["audit"], ["audit", "home"]])
@pytest.mark.parametrize("remedy", ["undo", "reset"])
def test_a_resumed_feeder_skips_nothing_once_the_restore_of_its_home_is_undone(
    lake, job, resumed, remedy
):
    home, audit = lake.table("home"), lake.table("audit")
    restore_both(lake, resumed)
    with pytest.raises(ll.InvalidInputError, match=r'"audit" has undone\. Undo that restore first'):
        home.restore(3)
    assert held(lake) == [[0, 1], [1]]
    audit.restore(2) if remedy == "undo" else audit.reset_writer("job")
    home.restore(3)
    home.resume_jobs()
    audit.resume_jobs()
    job.save(3)
    assert held(lake) == [[0, 1, 2, 3], [1, 2, 3] if remedy == "undo" else [1, 3]]


def test_the_restore_of_its_home_can_be_undone_while_the_feeder_is_stopped(lake, job):
    restore_both(lake, [])
    lake.table("home").restore(3)
    with pytest.raises(ll.InvalidInputError, match='restore of "audit" has undone'):
        job.save(3)
    lake.table("audit").restore(2)
    job.save(3)
    assert held(lake) == [[0, 1, 2, 3], [1, 2, 3]]


def test_its_own_table_must_go_back_as_far(lake, job):
    lake.table("audit").restore(0)
    lake.table("home").restore(2)
    lake.table("home").resume_jobs()
    with pytest.raises(ll.InvalidInputError, match="before 2"):
        job.save(2)


@pytest.mark.parametrize("how", ["skip", "reset", "undo"])
def test_it_goes_on_at_the_operators_word(lake, job, how):
    audit = lake.table("audit")
    audit.restore(1)
    if how == "skip":
        audit.resume_jobs(skip=True)
    elif how == "reset":
        audit.reset_writer("job")
    else:
        audit.restore(2)
    job.save(3)
    assert held(lake) == [[0, 1, 2, 3], [1, 2, 3] if how == "undo" else [1, 3]]


def test_a_restore_that_keeps_its_work_does_not_stop_it(lake, job):
    audit = lake.table("audit")
    audit.delete("id = 1")
    assert audit.restore(2).stopped == ()
    job.save(3)


def test_no_table_that_it_feeds_is_replaced_under_it(lake, job):
    replace = "CREATE OR REPLACE TABLE audit (id BIGINT)"
    with pytest.raises(ll.InvalidInputError, match=r'reset the writers \["job"\]'):
        lake.sql(replace)
    lake.table("audit").reset_writer("job")
    lake.sql(replace)
    job.save(3)
    assert held(lake) == [[0, 1, 2, 3], [3]]


def test_history_names_no_feeder_and_the_command_lists_it(lake, folder, job):
    assert [it.writer for it in lake.table("audit").history()] == [None] * 3
    restore = [command(), "--lake", folder, "restore", "audit", "--version", "1"]
    printed = subprocess.run(restore, capture_output=True, text=True, check=True).stdout
    assert "job job: its place is in the table" in printed


@pytest.mark.parametrize("job", [Writer], indirect=True)
def test_a_repeat_is_called_saved_only_if_every_table_has_it(lake, job):
    job.save(2)
    lake.table("audit").restore(1)
    for _ in range(2):
        job.save(1)
        with pytest.raises(ll.InvalidInputError, match='restore of "audit" has undone'):
            job.save(2)
        lake.table("audit").resume_jobs(skip=True)
    assert held(lake) == [[0, 1, 2], [1]]


@pytest.mark.parametrize("job", [Writer], indirect=True)
def test_a_writer_that_is_reset_in_its_own_table_begins_again(lake, job):
    lake.table("home").reset_writer("job")
    job.save(1)
    assert held(lake) == [[0, 1, 1, 2], [1, 1, 2]]


def test_a_batch_after_one_by_a_fast_clock_is_no_repeat(lake, folder):
    lake.create_table("home", IDS)
    (home,) = folder.glob("tables/*")
    audit = lake.create_table("audit", IDS)
    audit.append({"id": [0]}, writer=f"ledgerline.feeders/{home.name}/job", sequence=2**62)
    Writer(lake).save(1)
    Writer(lake).save(2)
    assert held(lake) == [[1, 2], [0, 1, 2]]


@pytest.mark.parametrize("is_in_a_transaction", [False, True])
@pytest.mark.parametrize("failure", ["conflict", "abort"])
def test_a_stage_that_goes_on_after_a_failed_batch_skips_nothing(
    lake, failure, is_in_a_transaction
):
    source, output = lake.create_table("source", IDS), lake.create_table("output", IDS)
    output.append({"id": [0]})
    stage = source.subscribe(after=0, name="copy")

    def copying(*batches):
        transaction = lake.transaction()
        for batch in batches:
            transaction.table(output).append({"id": ids(batch)})
            batch.done(transaction)
        return transaction

    source.append({"id": [1]})
    failed = copying(first := stage.poll(60))
    if failure == "abort":
        failed.abort()
    else:
        failed.table(output).delete("id = 0")
        output.delete("id = 0")
        with pytest.raises(ll.ConflictError):
            failed.commit()
    source.append({"id": [2]})
    second = stage.poll(60)
    with pytest.raises(ll.InvalidInputError, match="would skip the changes through version 1"):
        copying(second).commit() if is_in_a_transaction else second.done()
    copying(first, second).commit()
    assert ids(output.scan())[-2:] == [1, 2]


def test_a_stage_may_pass_over_a_batch_that_it_gave_to_no_transaction(lake):
    source = lake.create_table("source", IDS)
    stage = source.subscribe(after=0, name="copy")
    for id in (1, 2):
        source.append({"id": [id]})
        batch = stage.poll(60)
    batch.done()
    assert source.subscribers() == {"copy": 2}
