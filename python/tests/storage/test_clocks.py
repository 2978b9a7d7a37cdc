"""Wrong clocks and suspended machines, and what the past reads as."""

import contextlib
import email.utils
import json
import os
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, UPLOADING, Server, command, compiled, ids, rows
from gateway import gateway, s3_error

from storage.test_lost_segments import append_to_both, lose_all_but

MINUTE, DAY = 60, 86400

SHIM = r"""
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("SECONDS_AHEAD"));
    return result;
}
/* Files are dated by the same clock. */
int fsync(int file) {
    struct timespec times[2];
    clock_gettime(CLOCK_REALTIME, &times[0]);
    times[1] = times[0];
    futimens(file, times);
    return syscall(SYS_fsync, file);
}
"""


@pytest.fixture(scope="module")
def run_ahead(tmp_path_factory):
    """Runs the command on a machine whose wall clock is so many seconds ahead."""
    library = compiled(SHIM, tmp_path_factory.mktemp("shim") / "clock.so")

    def run(seconds, lake, *arguments, is_refused=False):
        env = os.environ | {"LD_PRELOAD": library, "SECONDS_AHEAD": str(seconds)}
        line = [command(), "--json", "--lake", str(lake), *arguments]
        done = subprocess.run(line, env=env, capture_output=True, timeout=120)
        if is_refused:
            assert done.returncode == 2 and b"--trust-clock" in done.stderr
            return None
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout if "sql" in arguments else json.loads(done.stdout)

    return run


@pytest.fixture
def uri(shared_cluster, tmp_path):
    return f"s3://corvid/{tmp_path.name}"


@contextlib.contextmanager
def opened_through(uri, hook, **options):
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hook) as url:
        yield ll.open(uri, storage_options={"endpoint": url}, **options)


@pytest.mark.parametrize("ahead", [10 * MINUTE, 30 * DAY])
def test_vacuums_of_a_folder_under_a_fast_clock_end_nothing(folder, run_ahead, ahead):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=5 * MINUTE, grace=5 * MINUTE)
        table.append(rows(1))
        lake.snapshot().pin("audit", ttl=5 * MINUTE)
        table.overwrite(rows(2))
        table.overwrite(rows(3))
        lake.create_table("dropped", SCHEMA, retention=5 * MINUTE)
        lake.drop_table("dropped")
    for _ in range(2):
        report = run_ahead(ahead, folder, "vacuum", "--full", is_refused=ahead > 15 * MINUTE)
        assert report is None or not any(report.values())
    assert run_ahead(ahead, folder, "pins")

    lake = ll.open(folder)
    assert ids(lake.snapshot(pin="audit").table("t").scan()) == [1]
    assert ids(lake.table("t").scan(version=2)) == [2]
    lake.table("t").append(rows(4))


@pytest.mark.parametrize("note", [None, b"damaged"])
@pytest.mark.parametrize("ahead", [10 * MINUTE, 30 * DAY])
def test_a_fast_clock_ends_nothing_in_a_lake_that_has_no_note_of_its_machine(
    folder, run_ahead, ahead, note
):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=5 * MINUTE)
        table.append(rows(1))
        lake.snapshot().pin("audit", ttl=5 * MINUTE)
        table.overwrite(rows(2))
        table.overwrite(rows(3))
    # So it is when a lake has been copied out of a bucket.
    (folder / "lake/probes/starts").unlink()
    if note:
        (folder / "lake/probes/starts").write_bytes(note)
    for _ in range(2):
        report = run_ahead(ahead, folder, "vacuum", is_refused=ahead > 15 * MINUTE)
        assert report is None or not any(report.values())

    lake = ll.open(folder)
    assert ids(lake.snapshot(pin="audit").table("t").scan()) == [1]
    assert ids(lake.table("t").scan(version=2)) == [2]


def test_a_backup_doubts_the_clock_that_its_original_does(folder, tmp_path, run_ahead):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
        lake.snapshot().pin("audit", ttl=5 * MINUTE)
    run_ahead(30 * DAY, folder, "backup", str(backup := tmp_path / "backup"))
    run_ahead(30 * DAY, backup, "vacuum", is_refused=True)
    assert [it.name for it in ll.open(backup).pins()] == ["audit"]


def restart(folder):
    """Makes the lake's note of its machine one from an earlier start."""
    note = folder / "lake/probes/starts"
    note.write_text("earlier " + note.read_text().split(" ", 1)[1])


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells its uptime")
def test_a_vacuum_that_doubts_the_clock_says_so_and_how_to_erase_at_once(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=0).append(rows(1))
    # The clock seems to have leapt a day.
    note = folder / "lake/probes/starts"
    boot, start, rest = note.read_text().split(" ", 2)
    note.write_text(f"{boot} {int(start) - DAY * 10**6} {rest}")
    with ll.open(folder) as lake:
        for vacuum in [lake.vacuum, lake.table("t").vacuum]:
            assert vacuum(dry_run=True, trust_clock=True).versions_expired == 1
            for dry_run in False, True:
                with pytest.raises(ll.InvalidInputError, match="trust_clock=True"):
                    vacuum(dry_run=dry_run)
        assert lake.vacuum(trust_clock=True).versions_expired == 1
        lake.table("t").append(rows(2))
    assert ll.open(folder).vacuum().versions_expired == 1


def test_a_vacuum_with_nothing_due_after_a_leap_succeeds_and_dates_no_log(folder, run_ahead):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    segments = set(folder.glob("**/log/*/*"))
    assert not any(run_ahead(DAY, folder, "vacuum").values())
    run_ahead(DAY, folder, "maintain", "--once")
    assert set(folder.glob("**/log/*/*")) == segments


@pytest.mark.parametrize("what", ["pin", "dropped table", "upload"])
def test_a_leap_ends_no_lifetime_until_the_clock_is_trusted(folder, run_ahead, what):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=DAY if what == "dropped table" else 90 * DAY)
        if what == "pin":
            lake.snapshot().pin("audit", ttl=DAY)
        elif what == "upload":
            lake.table("t").stage(rows(1))
        else:
            lake.drop_table("t")
    files = set(folder.glob("tables/**/*"))
    run_ahead(30 * DAY, folder, "vacuum", is_refused=True)
    assert set(folder.glob("tables/**/*")) == files
    report = run_ahead(30 * DAY, folder, "vacuum", "--trust-clock")
    assert report["pins_expired"] + report["tables_purged"] + report["orphan_files"] == 1


def test_a_maintainer_says_that_it_doubts_the_clock_and_goes_on_once_told(folder, run_ahead):
    with ll.open(folder) as lake:
        for name in "ab":
            lake.create_table(name, SCHEMA, retention=DAY).append(rows(1))
    run_ahead(30 * DAY, folder, "maintain", "--once", is_refused=True)
    assert run_ahead(30 * DAY, folder, "vacuum", "a", "--trust-clock")["versions_expired"] == 1
    assert run_ahead(30 * DAY, folder, "maintain", "--once")["vacuum"]["versions_expired"] == 1


def test_a_machine_whose_clock_is_always_trusted_is_never_asked(folder, run_ahead, monkeypatch):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=DAY).append(rows(1))
    monkeypatch.setenv("LEDGERLINE_TRUST_CLOCK", "1")
    assert run_ahead(30 * DAY, folder, "maintain", "--once")["vacuum"]["versions_expired"] == 1


@pytest.mark.parametrize("days", [31, 60])
def test_a_second_leap_does_not_vouch_for_the_first(folder, run_ahead, days):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=DAY).append(rows(1))
    for ahead in 30, days:
        run_ahead(ahead * DAY, folder, "vacuum", is_refused=True)
    assert ids(ll.open(folder).table("t").scan(version=0)) == []
    # Once the clock is set right, there is nothing to ask.
    assert ll.open(folder).vacuum().versions_expired == 0


def test_a_clock_that_is_fast_from_the_machines_start_ends_nothing(folder, run_ahead):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=DAY).append(rows(1))
        lake.snapshot().pin("audit", ttl=DAY)
    # This machine's real start must seem to come after the lake last saw it.
    ahead = 60 * DAY + int(time.clock_gettime(time.CLOCK_BOOTTIME))
    for _ in range(2):
        restart(folder)
        run_ahead(ahead, folder, "vacuum", "--full", is_refused=True)
    assert run_ahead(ahead, folder, "pins")


def test_a_folder_takes_writes_after_a_fast_clock_that_was_trusted(folder, run_ahead):
    with ll.open(folder) as lake:
        for name in "ab":
            lake.create_table(name, SCHEMA).append(rows(1))
    assert run_ahead(90 * DAY, folder, "vacuum", "--trust-clock")["versions_expired"] == 2

    lake = ll.open(folder)
    lake.table("a").append(rows(2))
    with lake.transaction() as tx:
        for name in "ab":
            tx.table(name).append(rows(3))
    lake.snapshot().pin("audit", ttl=DAY)
    lake.vacuum()
    assert ids(lake.table("a").scan()) == [1, 2, 3]


def test_a_reader_whose_clock_is_fast_finds_a_pin_in_force(uri, run_ahead):
    lake = ll.open(uri)
    lake.create_table("t", SCHEMA)
    lake.snapshot().pin("audit", ttl=5 * MINUTE)
    assert run_ahead(10 * MINUTE, uri, "pins")


def test_a_pin_by_a_fast_clock_is_not_read_from_a_lost_version_s_successor(folder, run_ahead):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA)
        before = set(folder.glob("tables/*/log/*/*"))
        table.append(rows(1))
    run_ahead(10 * MINUTE, folder, "pin", "audit")
    lose_all_but(next(folder.glob("tables/*")), before)
    lake = ll.open(folder)
    lake.table("t").append(rows(2))
    with pytest.raises(ll.ExpiredError):
        lake.snapshot(pin="audit")


def test_a_pin_is_not_read_from_a_successor_that_has_the_lost_versions_time(folder, run_ahead):
    with ll.open(folder, via="direct") as lake:
        lake.sql("CREATE TABLE t (id BIGINT)")
    run_ahead(10 * MINUTE, folder, "sql", "INSERT INTO t VALUES (0)")
    before = set(folder.glob("tables/*/log/*/*"))
    run_ahead(0, folder, "sql", "INSERT INTO t VALUES (1)")
    run_ahead(11 * MINUTE, folder, "pin", "audit")
    lose_all_but(next(folder.glob("tables/*")), before)
    run_ahead(0, folder, "sql", "INSERT INTO t VALUES (2)")
    with pytest.raises(ll.ExpiredError):
        ll.open(folder).snapshot(pin="audit")


def forget_verdicts(folder, run_ahead):
    for minutes in 1, 2, 3:
        run_ahead(minutes * MINUTE, folder, "sql", f"CREATE TABLE t{minutes} (id BIGINT)")


def test_a_lost_verdict_hides_no_commit_once_its_successor_is_forgotten(folder, run_ahead):
    before, _ = append_to_both(folder)
    lose_all_but(folder / "lake", before)
    time.sleep(2.1)
    transaction = ll.open(folder, via="direct").transaction()
    transaction.table("c").scan().count()
    forget_verdicts(folder, run_ahead)
    with pytest.raises(ll.CorruptError, match="begin another"):
        transaction.table("a").scan().count()


def test_a_lost_verdict_that_a_fast_clock_dated_hides_no_commit(folder, run_ahead):
    with ll.open(folder, via="direct") as lake:
        for name in "abc":
            lake.sql(f"CREATE TABLE {name} (id BIGINT)")
    before = set(folder.glob("lake/log/*/*"))
    both = "BEGIN; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); COMMIT"
    run_ahead(10 * MINUTE, folder, "sql", both)
    lose_all_but(folder / "lake", before)
    transaction = ll.open(folder, via="direct").transaction()
    transaction.table("c").scan().count()
    forget_verdicts(folder, run_ahead)
    with pytest.raises(ll.CorruptError, match="begin another"):
        transaction.table("a").scan().count()


def test_a_forgotten_verdict_by_a_slow_clock_is_not_taken_for_lost(folder, run_ahead):
    for name in "ab":
        run_ahead(-2 * MINUTE, folder, "sql", f"CREATE TABLE {name} (id BIGINT)")
    transaction = ll.open(folder, via="direct").transaction()
    transaction.table("b").scan().count()
    both = "BEGIN; INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); COMMIT"
    run_ahead(-MINUTE, folder, "sql", both)
    forget_verdicts(folder, run_ahead)
    assert ids(transaction.table("a").scan()) == []


@pytest.mark.parametrize("what", ["upload", "pin"])
def test_a_machine_that_was_suspended_learns_the_time_from_any_reply(uri, what):
    """To a machine whose clocks stood still, all new dates seem to have leapt."""
    leap, uploads = [0], []

    def leaping(method, path, forward):
        status, headers, body = forward()
        if method == "PUT" and "/data/" in path:
            uploads.append(int(path.rsplit("/", 1)[1].split("-")[0], 16) / 1e6)
        moved = {"date", "last-modified"} if "/probes/" in path else {"date"}

        def later(text):
            date = email.utils.parsedate_to_datetime(text) + timedelta(seconds=leap[0])
            return email.utils.format_datetime(date, usegmt=True)

        return status, [(k, later(v) if k.lower() in moved else v) for k, v in headers], body

    with opened_through(uri, leaping) as lake:
        table = lake.create_table("t", SCHEMA)
        before = table.append(rows(1)).timestamp
        leap[0] = 10 * MINUTE
        if what == "upload":
            table.stage(rows(2))
            began = max(uploads)
        else:
            began = lake.snapshot().pin("audit", ttl=DAY).expires.timestamp() - DAY
    assert began - before.timestamp() > 9 * MINUTE


def test_a_file_that_is_written_again_after_a_suspension_is_read_by_its_new_name(uri):
    leap, uploads = [0], []

    def leaping(method, path, forward):
        status, headers, body = forward()
        if method == "PUT" and "/data/" in path:
            uploads.append(path)
            leap[0] = 10 * MINUTE
        moved = {"date", "last-modified"} if "/probes/" in path else {"date"}

        def later(text):
            date = email.utils.parsedate_to_datetime(text) + timedelta(seconds=leap[0])
            return email.utils.format_datetime(date, usegmt=True)

        return status, [(k, later(v) if k.lower() in moved else v) for k, v in headers], body

    with opened_through(uri, leaping, hedge=False) as lake:
        lake.create_table("t", SCHEMA, properties=UPLOADING).append(rows(1))
    assert (len(set(uploads)), ids(ll.open(uri).table("t").scan())) == (2, [1])


@pytest.mark.parametrize("writer", ["lives", "dies"])
def test_a_paused_commit_that_a_slow_node_dates_shortens_no_retention(uri, writer):
    thaw = []

    def paused_and_behind(method, path, forward):
        if method == "PUT" and "/end" in path and writer == "dies":
            return s3_error(403, "AccessDenied")
        if method == "PUT" and "/log/" in path:
            thaw.append(time.monotonic() + 8)
            time.sleep(max(0, thaw[0] - time.monotonic()))
        status, headers, body = forward()
        moved = "last-modified" if "/log/" in path else None

        def early(text):
            date = email.utils.parsedate_to_datetime(text) - timedelta(seconds=8)
            return email.utils.format_datetime(date, usegmt=True)

        return status, [(k, early(v) if k.lower() == moved else v) for k, v in headers], body

    with ll.open(uri) as lake:
        version = lake.create_table("t", SCHEMA, retention=6).append(rows(1)).version
    with opened_through(uri, paused_and_behind, via="direct") as lake:
        lake.table("t").overwrite(rows(2))
    with opened_through(uri, paused_and_behind, via="direct") as lake:
        lake.table("t").vacuum()
    assert thaw
    assert ids(ll.open(uri).table("t").scan(version=version)) == [1]


def test_a_handle_reads_a_past_time_the_same_whatever_is_renamed_later(lake):
    rates = lake.create_table("rates", SCHEMA)
    lake.create_table("next", SCHEMA)
    lake.rename_table("rates", "old")
    nameless = rates.append(rows(1)).timestamp
    lake.rename_table("next", "rates")
    then = lake.table("rates").append(rows(9)).timestamp
    for old, new in [("rates", "next"), ("old", "rates"), ("rates", "other")]:
        assert [ids(rates.scan(as_of=at)) for at in (nameless, then)] == [[1], [9]]
        lake.rename_table(old, new)


def read_beside_a_stalled_commit(uri, reader):
    """What `reader` finds at a time when a commit is on its way, and what is found there later."""
    reached, go = threading.Event(), threading.Event()

    def stall(method, path, forward):
        if method == "PUT" and "/log/" in path:
            reached.set()
            go.wait(60)
        return forward()

    with ll.open(uri) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    with opened_through(uri, stall, via="direct") as writer, ThreadPoolExecutor() as pool:
        commit = pool.submit(writer.table("t").append, rows(2))
        try:
            assert reached.wait(60)
            then = datetime.now(UTC)
            first = ids(reader.table("t").scan(as_of=then))
        finally:
            go.set()
        commit.result()
    return first, ids(ll.open(uri).table("t").scan(as_of=then))


def read_only(method, _, forward):
    return forward() if method in ("GET", "HEAD") else s3_error(403, "AccessDenied")


def test_a_stalled_commit_does_not_change_a_time_that_has_been_read(uri):
    assert read_beside_a_stalled_commit(uri, ll.open(uri)) == ([1], [1])


@pytest.mark.parametrize("lag", [30, 10 * MINUTE])
def test_a_past_time_stays_the_same_for_a_reader_whose_clock_is_behind(uri, proxy, run_ahead, lag):
    is_armed, is_held, may_land = (threading.Event() for _ in range(3))

    def hold(method, path, forward):
        if is_armed.is_set() and method == "PUT" and "/log/" in path and b"PAR1" in forward.body:
            is_held.set()
            may_land.wait()
        return forward()

    table = ll.open(uri, proxy(hold), timeout=280, hedge=False).create_table("t", SCHEMA)
    table.append(rows(1))
    is_armed.set()
    with ThreadPoolExecutor() as pool:
        append = pool.submit(table.append, rows(2))
        is_held.wait()
        time.sleep(1)
        query = f"SELECT count(*) FROM t TIMESTAMP AS OF '{datetime.now(UTC).isoformat()}'"
        time.sleep(1)
        try:
            first = run_ahead(-lag, uri, "sql", query)
        finally:
            may_land.set()
        append.result()
    assert run_ahead(-lag, uri, "sql", query) == first


def test_a_time_that_is_to_come_reads_as_the_latest_though_one_reply_is_dated_after_it(uri):
    def ahead(method, path, forward):
        status, headers, body = forward()
        date = email.utils.formatdate(time.time() + 10 * MINUTE, usegmt=True)
        is_moved = "/probes/" not in path
        return (
            status,
            [(k, date if is_moved and k.lower() == "date" else v) for k, v in headers],
            body,
        )

    ll.open(uri).create_table("t", SCHEMA).append(rows(1))
    with opened_through(uri, ahead) as reader:
        assert ids(reader.table("t").scan(as_of=datetime.now(UTC) + timedelta(minutes=5))) == [1]


def test_a_reader_that_may_not_write_is_refused_an_open_time_until_it_is_closed(uri):
    with ll.open(uri) as lake:
        saved = lake.create_table("t", SCHEMA).append(rows(1)).timestamp
    then = saved + timedelta(milliseconds=1)
    with opened_through(uri, read_only) as reader:
        reads = [
            lambda: reader.table("t").scan(as_of=then),
            lambda: reader.snapshot(as_of=then).table("t").scan(),
            lambda: reader.sql(f"SELECT id FROM t TIMESTAMP AS OF '{then.isoformat()}'"),
        ]
        for read in reads:
            with pytest.raises(ll.UnavailableError, match="ledgerline relay"):
                ids(read())
        assert ids(reader.table("t").scan(as_of=saved)) == [1]
        ll.open(uri).snapshot(as_of=then)
        assert [ids(read()) for read in reads] == [[1]] * 3


def test_a_relay_closes_a_past_time_for_a_reader_that_may_not_write(uri):
    ll.open(uri).create_table("first", SCHEMA)
    with Server("--lake", uri, "relay") as relay, opened_through(uri, read_only) as reader:
        relay.wait_until_healthy()
        assert read_beside_a_stalled_commit(uri, reader) == ([1], [1])


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_relay_closes_it_while_a_node_of_the_store_is_away(uri: str, is_frozen: bool) -> None:
    """The reader's own write is then never refused for certain, as that node might have agreed."""
    with ll.open(uri) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    with (
        Server("--lake", uri, "relay") as relay,
        gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], read_only) as url,
        socket.socket() as away,
    ):
        relay.wait_until_healthy()
        away.bind(("127.0.0.1", 0))
        if is_frozen:
            away.listen()
        nodes = {"endpoint": f"{url},http://127.0.0.1:{away.getsockname()[1]}"}
        table = ll.open(uri, storage_options=nodes, timeout=30).table("t")
        assert ids(table.scan(as_of=datetime.now(UTC))) == [1]


@pytest.mark.xfail(
    reason="dates order tables: journal/bugs/B11-order-between-processes.md",
    raises=AssertionError,
    strict=True,
)
def test_a_snapshot_holds_what_another_process_had_committed_before(folder, run_ahead):
    with ll.open(folder) as lake:
        for name in "az":
            lake.create_table(name, SCHEMA)
    run_ahead(3, folder, "sql", "INSERT INTO a (id) VALUES (1)")
    run_ahead(0, folder, "sql", "INSERT INTO z (id) VALUES (1)")
    lake = ll.open(folder)
    if lake.table("a").at().timestamp().timestamp() <= time.time():
        pytest.skip("the second write may have taken longer than the first one's lead")
    then = lake.table("z").at().timestamp()
    assert lake.snapshot(as_of=then).versions == {"a": 1, "z": 1}


@pytest.mark.parametrize("ahead", [3, 30 * MINUTE])
def test_a_join_in_a_transaction_holds_what_was_committed_before_it_began(folder, run_ahead, ahead):
    with ll.open(folder) as lake:
        lake.create_table("a", SCHEMA)
        lake.create_table("z", SCHEMA).append(rows(1))
    run_ahead(ahead, folder, "sql", "INSERT INTO a (id) VALUES (1)")
    transaction = ll.open(folder).transaction()
    assert ids(transaction.sql("SELECT id FROM z")) == [1]
    run_ahead(0, folder, "sql", "INSERT INTO z (id) VALUES (2)")
    assert ids(transaction.sql("SELECT id FROM a JOIN z USING (id)")) == [1]
    assert ids(transaction.table("a").scan()) == [1]
    transaction.sql("DELETE FROM z WHERE id NOT IN (SELECT id FROM a UNION SELECT 2)")
    # By its date, the row of `a` came after the one that the first query missed.
    with pytest.raises(ll.ConflictError):
        transaction.commit()
    assert ids(ll.open(folder).table("z").scan()) == [1, 2]


@pytest.mark.parametrize("ahead", [40, 30 * MINUTE])
def test_a_snapshot_holds_what_a_writer_had_read_however_it_was_dated(folder, run_ahead, ahead):
    with ll.open(folder) as lake:
        for name in "az":
            lake.create_table(name, SCHEMA)
    run_ahead(ahead, folder, "sql", "INSERT INTO a (id) VALUES (1)")
    lake = ll.open(folder)
    then = lake.table("z").append(lake.table("a").scan()).timestamp
    assert lake.table("a").at().timestamp() < then


@pytest.mark.parametrize("misdated", ["INSERT INTO a (id) VALUES (1)", "CREATE TABLE b (id INT)"])
def test_a_write_that_must_follow_a_date_far_ahead_is_refused(folder, run_ahead, misdated):
    with ll.open(folder) as lake:
        for name in "az":
            lake.create_table(name, SCHEMA)
    run_ahead(DAY, folder, "sql", misdated)
    lake = ll.open(folder)
    seen = max(lake.table(name).at().timestamp() for name in lake.snapshot().versions)
    assert lake.repair() == ll.RepairReport([], [])
    with pytest.raises(ll.UnavailableError, match=r"24.0 hours ahead.*--accept-dates"):
        lake.table("z").append(rows(2))
    with pytest.raises(ll.UnavailableError, match="--accept-dates"):
        lake.sql("INSERT INTO z (id) VALUES (2)")
    with pytest.raises(ll.UnavailableError, match="--accept-dates"):
        lake.sql("BEGIN; INSERT INTO a (id) VALUES (2); INSERT INTO z (id) VALUES (2); COMMIT")
    if "INSERT" in misdated:
        with pytest.raises(ll.UnavailableError, match="--accept-dates"):
            lake.create_table("new", SCHEMA)
    assert lake.table("z").version() == 0

    assert run_ahead(0, folder, "repair", "--accept-dates")["repaired"]
    assert not lake.repair(accept_dates=True).repaired
    assert lake.table("z").append(rows(2)).timestamp > seen
    assert lake.create_table("new", SCHEMA).append(rows(3)).timestamp > seen
    lake.verify()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells its uptime")
def test_a_repair_under_a_fast_clock_dates_no_log_ahead(folder, run_ahead):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
        [home] = folder.glob("tables/*")
        lake.create_table("u", SCHEMA)
        lake.table("t").append(rows(2))
    max(home.glob("log/*/*"), key=lambda it: it.name).unlink()
    assert run_ahead(30 * DAY, folder, "repair")["repaired"]
    with ll.open(folder) as lake:
        assert lake.table("t").append(rows(3)).timestamp < datetime.now(UTC) + timedelta(hours=1)
        lake.table("u").append(rows(3))
        lake.vacuum()
        lake.verify()


@pytest.mark.parametrize(
    ("ahead", "words"),
    [
        (30 * MINUTE, ["sql", "INSERT INTO own (id) VALUES (1)"]),
        (365 * DAY, ["vacuum", "own", "--trust-clock"]),
    ],
    ids=["date", "fence"],
)
def test_one_tables_future_moves_nothing_else_in_a_server(
    folder, run_ahead, monkeypatch, ahead, words
):
    with ll.open(folder) as lake:
        for name in "own", "other":
            lake.create_table(name, SCHEMA).append(rows(1))
        lake.grant("manage", whole_lake=True, users="ada")
    run_ahead(ahead, folder, *words)
    monkeypatch.setenv("LEDGERLINE_SIGNING_KEY", "k" * 40)
    token = subprocess.check_output([command(), "--lake", str(folder), "token", "ada"], text=True)
    headers = {"authorization": f"Bearer {token.strip()}"}
    change = {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}
    with Server("--lake", str(folder), "iceberg", "--listen", "127.0.0.1:0") as server:
        tables = f"{server.url}/v1/namespaces/default/tables"
        requests.get(f"{tables}/own", headers=headers)
        assert requests.post(f"{tables}/other", headers=headers, json=change).status_code == 200
        assert "dated in the future" in requests.delete(f"{tables}/own", headers=headers).text
    dated = ll.open(folder).table("other").history()[0].timestamp
    assert dated < datetime.now(UTC) + timedelta(seconds=4)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the next create is dated 30 minutes ahead"
)
def test_dropping_a_table_that_is_dated_ahead_dates_no_other(folder, run_ahead):
    with ll.open(folder) as lake:
        lake.create_table("own", SCHEMA)
    run_ahead(30 * MINUTE, folder, "sql", "INSERT INTO own (id) VALUES (1)")
    run_ahead(0, folder, "sql", "DROP TABLE own")
    run_ahead(0, folder, "sql", "CREATE TABLE later (id INT)")
    dated = ll.open(folder).table("later").history()[0].timestamp
    assert dated < datetime.now(UTC) + timedelta(seconds=4)
