"""A restore stops the writers and subscribers whose work it undoes."""

import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import UPLOADING, command, ids, run_json, wait_until

IDS = pa.schema([("id", pa.int64())])


def send(table, sequence, id=None, writer="gps", **more):
    row = {"id": [sequence if id is None else id]}
    return table.append(row, writer=writer, sequence=sequence, **more)


@pytest.fixture
def scans(lake):
    """The writer `gps` has saved the batches 0 to 2, of which a restore has kept the first."""
    table = lake.create_table("scans", IDS, key=["id"])
    send(table, 0, 100, writer="idle")
    good = send(table, 0).version
    send(table, 1, -1)
    send(table, 2, -2)
    assert table.restore(good).stopped == (ll.StoppedJob("writer", "gps", None, 2, 0, True),)
    return table


def in_a_transaction(lake, id, **batch):
    with lake.transaction() as transaction:
        transaction.table("scans").append({"id": [id]}, **batch)


WAYS = {
    "append": lambda lake, id, **batch: lake.table("scans").append({"id": [id]}, **batch),
    "upsert": lambda lake, id, **batch: lake.table("scans").upsert({"id": [id]}, **batch),
    "sql": lambda lake, id, **batch: lake.sql(f"INSERT INTO scans VALUES ({id})", **batch),
    "transaction": in_a_transaction,
}


@pytest.mark.parametrize("way", WAYS)
def test_a_writer_saves_its_undone_batches_again_and_can_skip_none(lake, scans, way):
    for sequence in (2, 3):
        with pytest.raises(ll.InvalidInputError, match=r"a restore .* after batch 0"):
            WAYS[way](lake, sequence, writer="gps", sequence=sequence)
    for sequence in (0, 1, 1, 2, 3, 1):
        WAYS[way](lake, sequence, writer="gps", sequence=sequence)
    assert ids(scans.scan()) == [0, 1, 2, 3, 100]
    assert scans.stopped_jobs() == []


def test_a_stopped_writer_is_told_the_batch_that_the_table_has(scans):
    assert scans.writer_state("gps") == ll.WriterState(0, 0, 2, undone=2)
    assert scans.claim_writer("gps").sequence == 0
    assert not send(scans, 1, 101, writer="idle").replayed


def test_a_repeat_gets_the_commit_that_stands(scans):
    again = send(scans, 1)
    send(scans, 2)
    assert (send(scans, 1).version, send(scans, 0).version) == (again.version, 2)


def test_resuming_shuts_out_a_running_instance(scans):
    epoch = scans.claim_writer("gps").epoch
    assert [job.name for job in scans.resume_jobs()] == ["gps"]
    with pytest.raises(ll.FencedError):
        send(scans, 3, epoch=epoch)
    state = scans.claim_writer("gps")
    assert (state.sequence, state.undone) == (0, None)
    assert not send(scans, 2, epoch=state.epoch).replayed
    assert scans.resume_jobs() == []


def test_a_skipped_batch_is_never_called_saved(scans):
    scans.resume_jobs(skip=True)
    for _ in range(2):
        for sequence in (1, 2):
            with pytest.raises(ll.InvalidInputError, match="has undone this batch"):
                send(scans, sequence)
        send(scans, 3)
    assert ids(scans.scan()) == [0, 3, 100]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_undoing_the_restore_saves_no_batch_twice(scans, is_resumed):
    before = scans.version() - 1
    if is_resumed:
        scans.resume_jobs()
    assert len(scans.restore(before).stopped) == is_resumed
    assert send(scans, 1).replayed
    assert not send(scans, 3).replayed
    assert ids(scans.scan()) == [-2, -1, 0, 3, 100]


def test_a_restore_that_ends_a_stop_shuts_out_whoever_claimed_during_it(scans):
    whole = scans.version() - 1
    scans.resume_jobs()
    scans.restore(whole)
    state = scans.claim_writer("gps")
    assert (state.sequence, scans.restore(2).stopped) == (2, ())
    with pytest.raises(ll.FencedError):
        send(scans, 3, epoch=state.epoch)


def test_a_batch_that_was_brought_back_is_found_behind_a_checkpoint(lake, scans):
    whole = scans.version() - 1
    scans.resume_jobs()
    scans.restore(whole)
    wait_until(lambda: [scans.append({"id": [7]}) for _ in range(20)] and lake.verify().checkpoints)
    assert send(scans, 1).version == whole - 1


def test_an_instance_that_saved_the_undone_batches_goes_on_once_they_are_back(lake):
    table = lake.create_table("t", IDS)
    epoch = table.claim_writer("gps").epoch
    send(table, 0, epoch=epoch)
    table.restore(0)
    table.restore(1)
    assert not send(table, 1, epoch=epoch).replayed


def test_a_claims_next_batch_is_no_repeat_after_the_restore_is_undone(scans):
    state = scans.claim_writer("gps")
    scans.restore(scans.version() - 1)
    for sequence in (1, 2):
        with pytest.raises(ll.FencedError):
            send(scans, sequence, 77, epoch=state.epoch)
    assert send(scans, 0, epoch=state.epoch).replayed
    assert scans.claim_writer("gps").sequence == 2


def test_a_transaction_of_which_one_table_was_restored_does_not_pass_for_saved(lake):
    tables = [lake.create_table(name, IDS) for name in "ab"]

    def batch(sequence):
        with lake.transaction() as transaction:
            for table in tables:
                send(transaction.table(table), sequence)

    batch(0)
    batch(1)
    tables[1].restore(1)
    with pytest.raises(ll.InvalidInputError):
        batch(1)
    tables[0].restore(1)
    batch(1)
    assert [ids(table.scan()) for table in tables] == [[0, 1], [0, 1]]


def test_a_writer_stays_stopped_once_the_restore_has_expired(lake):
    table = lake.create_table("t", IDS, retention=0)
    send(table, 0)
    lake.snapshot().pin("good")
    for sequence in range(1, 80):
        send(table, sequence)
    time.sleep(0.01)
    table.vacuum()
    (job,) = table.restore(lake.snapshot(pin="good").table("t")).stopped
    assert (job.is_known, table.resume_jobs()) == (False, [])
    for id in range(80):
        table.append({"id": [id]})
    table.vacuum()
    with pytest.raises(ll.InvalidInputError, match="has expired"):
        send(table, 79)
    table.reset_writer("gps")
    assert not send(table, 1).replayed


def stage(lake, factor=1, subscription=None):
    subscription = subscription or lake.table("bronze").subscribe(after=0, name="clean")
    while changes := subscription.poll(0.5):
        with lake.transaction() as transaction:
            statement = f"INSERT INTO silver SELECT id * {factor} FROM batch"
            transaction.sql(statement, tables={"batch": changes})
            changes.done(transaction)


@pytest.fixture
def silver(lake):
    """A stage has copied the row 1 to it rightly, and the row 2 wrongly."""
    bronze, silver = lake.create_table("bronze", IDS), lake.create_table("silver", IDS)
    for id, factor in [(1, 1), (2, 1000)]:
        bronze.append({"id": [id]})
        stage(lake, factor)
    return silver


@pytest.mark.parametrize("passes_a_compaction", [False, True])
def test_a_stage_whose_output_is_restored_skips_no_row(lake, silver, passes_a_compaction):
    bronze = lake.table("bronze")
    if passes_a_compaction:
        bronze.compact(effort="full")
        wait_until(lambda: stage(lake) or bronze.subscribers() == {"clean": 3})
    running = bronze.subscribe(name="clean")
    (job,) = silver.restore(1).stopped
    assert (job.kind, job.name, job.reached, job.goes_back_to) == ("subscriber", "clean", 2, 1)
    bronze.append({"id": [3]})
    for refused in (lambda: stage(lake), lambda: running.poll(30).done()):
        with pytest.raises(ll.InvalidInputError, match=r'restore .* "clean".* after version 1'):
            refused()
    assert bronze.subscribers() == {"clean": 1}
    silver.resume_jobs()
    stage(lake)
    assert ids(silver.scan()) == [1, 2, 3]


@pytest.mark.parametrize(("how", "left"), [("skip", [3]), ("redo", [1, 2, 3]), ("end", [1, 2, 3])])
def test_a_stage_goes_on_after_a_restore_of_all_its_work(lake, silver, how, left):
    silver.restore(0)
    if how == "end":
        lake.table("bronze").unsubscribe("clean")
    else:
        silver.resume_jobs(skip=how == "skip")
    lake.table("bronze").append({"id": [3]})
    stage(lake)
    assert (ids(silver.scan()), silver.stopped_jobs()) == (left, [])


def copy_a_third_row(lake, silver, subscription=None):
    def is_copied():
        stage(lake, subscription=subscription)
        return 3 in ids(silver.scan())

    lake.table("bronze").append({"id": [3]})
    wait_until(is_copied)


def next_row(lake):
    """The first that the stage is given when it starts."""
    bronze = lake.table("bronze")
    bronze.append({"id": [9]})
    return ids(bronze.subscribe(name="clean").poll(30))[0]


def pass_a_compaction(lake):
    bronze = lake.table("bronze")
    bronze.compact(effort="full")
    wait_until(lambda: stage(lake) or bronze.subscribers() == {"clean": bronze.version()})


def begin_again(lake):
    lake.table("bronze").unsubscribe("clean")
    lake.table("bronze").subscribe(after=2, name="clean")


def drop_and_undrop(lake):
    lake.drop_table("silver")
    pass_a_compaction(lake)
    lake.undrop_table("silver")


@pytest.mark.parametrize("detour", [begin_again, drop_and_undrop])
def test_a_stage_goes_back_past_the_start_that_its_record_has(lake, silver, detour):
    detour(lake)
    copy_a_third_row(lake, silver)
    assert [job.goes_back_to for job in silver.restore(1).stopped] == [1]
    silver.resume_jobs()
    assert next_row(lake) == 2


def begin_again_and_copy(lake):
    begin_again(lake)
    copy_a_third_row(lake, lake.table("silver"))


@pytest.mark.parametrize(
    ("detour", "target"), [(begin_again, 1), (begin_again_and_copy, 0), (drop_and_undrop, 0)]
)
def test_a_stage_that_has_a_later_start_skips_no_undone_row(lake, silver, detour, target):
    detour(lake)
    version = silver.version()
    with pytest.raises(ll.InvalidInputError, match=r'"clean", which cannot go back'):
        silver.restore(target)
    assert silver.version() == version
    lake.table("bronze").unsubscribe("clean")
    silver.restore(target)
    lake.table("bronze").subscribe(after=target, name="clean")
    assert next_row(lake) == target + 1


def test_a_restore_that_keeps_a_stages_work_does_not_mind_its_later_start(lake, silver):
    begin_again(lake)
    bad = silver.delete("id = 1")
    assert silver.restore(bad.version - 1).stopped == ()


@pytest.mark.xfail(strict=True, raises=ll.ExpiredError, reason="its record has lost its start")
def test_a_stage_that_has_passed_a_compaction_is_resumed_at_its_start(lake, silver):
    pass_a_compaction(lake)
    silver.restore(0)
    silver.resume_jobs()
    assert next_row(lake) == 1


def test_a_stage_that_idles_through_a_restore_does_not_spoil_its_place(lake, silver):
    bronze = lake.table("bronze")
    idle = bronze.subscribe(name="clean")
    copy_a_third_row(lake, silver, idle)
    silver.restore(1)
    silver.resume_jobs()
    bronze.compact(effort="full")
    assert idle.poll(2) is None
    assert next_row(lake) == 2


def test_a_repair_takes_no_stopped_stage_for_damage(folder, silver):
    silver.restore(1)
    assert run_json("--lake", folder, "repair")["unrepaired"] == []


def test_a_restore_of_its_source_stops_no_stage(lake, silver):
    assert lake.table("bronze").restore(1).stopped == ()
    assert lake.table("bronze").subscribe(name="clean").poll(30).to_arrow().num_rows == 1


def test_the_command_lists_and_resumes_them(folder, scans):
    def printed(*arguments):
        run = [command(), "--lake", folder, *arguments]
        return subprocess.run(run, capture_output=True, text=True, check=True).stdout

    assert "writer gps: from batch 2 to batch 0" in printed("resume", "scans", "--dry-run")
    assert "writer gps: from batch 2 to its start" in printed("restore", "scans", "--version", "1")
    done = run_json("--lake", folder, "resume", "scans")
    assert ([job["name"] for job in done["resumed"]], done["stopped"]) == (["gps"], [])
    assert scans.writer_state("gps").sequence is None
    assert "no job" in printed("resume", "scans")


def test_a_restore_beside_busy_writers_leaves_each_row_saved_once(folder, lake):
    table, count, is_over = lake.create_table("t", IDS), 12, threading.Event()
    saved, plain = [-1] * count, []

    def stream(number):
        for sequence in itertools.count():
            try:
                send(table, sequence, number * 10**6 + sequence, f"w{number}")
            except ll.InvalidInputError:
                return
            saved[number] = sequence
            if is_over.is_set():
                return

    def unnamed():
        for id in itertools.count(-1, -1):
            plain.append((table.append({"id": [id]}).version, id))
            if is_over.is_set():
                return

    threads = [threading.Thread(target=stream, args=[it]) for it in range(count)]
    for thread in [*threads, other := threading.Thread(target=unnamed)]:
        thread.start()
    try:
        wait_until(lambda: min(saved) >= 2)
        good, then = table.version(), list(saved)
        wait_until(lambda: all(now > earlier + 3 for now, earlier in zip(saved, then, strict=True)))
        restored = ll.open(folder).table("t").restore(good)
        for thread in threads:
            thread.join()
    finally:
        is_over.set()
        other.join()
    assert len(restored.stopped) == len(table.resume_jobs()) == count
    for number in range(count):
        for sequence in range(table.writer_state(f"w{number}").sequence + 1, saved[number] + 1):
            send(table, sequence, number * 10**6 + sequence, f"w{number}")
    found = ids(table.scan())
    wanted = [n * 10**6 + sequence for n in range(count) for sequence in range(saved[n] + 1)]
    assert [id for id in found if id >= 0] == wanted
    assert {id for version, id in plain if not good < version < restored.version} <= set(found)
    kinds = table.changes(restored.version - 1, restored.version).to_arrow()["_change_type"]
    before, after = (table.at(restored.version - it).scan().count() for it in (1, 0))
    assert kinds.to_pylist() == ["delete"] * (before - after)
    table.verify()


def test_an_append_that_races_a_restore_goes_only_with_its_stopped_writer(uri, proxy):
    table = ll.open(uri).create_table("t", IDS)
    send(table, 0)
    send(table, 1)
    raced = []

    def hook(method, path, forward):
        if method == "PUT" and "/log/" in path and len(raced) < 2:
            raced.append(send(table, 2 + len(raced)))
            send(table, len(raced), 100 + len(raced), writer="new")
        return forward()

    restored = ll.open(uri, storage_options=proxy(hook), hedge=False).table("t").restore(1)
    assert [(job.name, job.reached) for job in restored.stopped] == [("gps", 3)]
    assert ids(table.scan()) == [0, 101, 102]
    assert send(table, 1, 101, writer="new").replayed


def held_at_segment(uri, proxy, number, rival):
    """A handle whose segment of this number goes out only after `rival` has run."""
    segments, lock = set(), threading.Lock()

    def hook(method, path, forward):
        with lock:
            if method == "PUT" and "/log/" in path and path not in segments:
                segments.add(path)
                if len(segments) == number:
                    rival()
        return forward()

    return ll.open(uri, storage_options=proxy(hook), hedge=False)


def test_a_resume_skips_no_job_that_a_racing_restore_has_stopped(uri, proxy):
    table = ll.open(uri).create_table("t", IDS)
    send(table, 0, writer="good")
    send(table, 0)
    table.restore(1)
    slow = held_at_segment(uri, proxy, 1, lambda: table.restore(0))
    with pytest.raises(ll.ConflictError):
        slow.table("t").resume_jobs(skip=True)
    assert [job.name for job in table.stopped_jobs()] == ["good", "gps"]


def test_a_batch_is_not_saved_again_behind_a_queued_restore_that_brings_it_back(uri, proxy):
    table, calls = ll.open(uri).create_table("t", IDS), []
    send(table, 0)
    send(table, 1)
    table.restore(1)
    operator, writer = (ll.open(uri, via="direct").table("t") for _ in range(2))

    def queue_both():
        for call in (lambda: operator.restore(2), lambda: send(writer, 1)):
            calls.append(pool.submit(call))
            wait(calls, 0.4)

    with ThreadPoolExecutor(2) as pool:
        # The rename's part is in the table's log, and its verdict is late.
        held_at_segment(uri, proxy, 2, queue_both).rename_table("t", "renamed")
    restore, batch = calls
    assert batch.result().replayed == (restore.exception() is None)
    assert ids(table.scan()) == [0, 1]


def test_a_restores_copies_have_the_columns_of_their_revision(uri, proxy):
    schema = pa.schema([("id", pa.int64()), ("secret", pa.string())])
    table = ll.open(uri).create_table("t", schema, properties=UPLOADING)
    table.append({"id": [1, 2, 3], "secret": ["a", "b", "c"]})
    version = table.delete("id = 2").version
    table.compact(effort="full")
    table.delete("id = 3")
    uploads = []

    def hook(method, path, forward):
        if method == "PUT" and "/data/" in path:
            uploads.append(path)
            if len(uploads) == 1:
                table.drop_column("secret")
        return forward()

    ll.open(uri, storage_options=proxy(hook), hedge=False).table("t").restore(version)
    assert ids(table.scan()) == [1, 3]
    # The first copy had the dropped column, and would have passed for a file without it.
    assert len(uploads) == 2


def test_history_counts_the_rows_that_came_and_went(lake):
    table = lake.create_table("t", IDS)
    table.append({"id": [1, 2, 3]})
    table.append({"id": [4, 5]})
    table.compact(effort="full")
    table.restore(1)
    counts = [(it.operation, it.rows_added, it.rows_deleted) for it in table.history(2)]
    assert counts == [("restore", 3, 5), ("compact", 0, 0)]
