"""The real builds of the older releases, beside an upgrade. `scripts/check-releases` runs these."""

import contextlib
import itertools
import os
import subprocess
import threading
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import cluster, endpoint, ids, rows, wait_until  # noqa: F401
from gateway import gateway

pytestmark = pytest.mark.parametrize("release", ["41b104c", "7a2b1bb6", "e26faa0a"])

PRELUDE = """
import sys, ledgerline as ll, pyarrow as pa
lake = ll.open(sys.argv[1], via=sys.argv[2])
"""
FILL = """
for name in "a", "b", "gone":
    table = lake.create_table(name, pa.schema([("id", pa.int64())]), key=["id"])
    for id in range(3):
        table.overwrite({"id": [id]})
    if name == "a":
        lake.snapshot().pin("kept")
        table.overwrite({"id": [3]})
        table.configure(retention=0)
lake.drop_table("gone")
lake.close()
"""
STREAM = """
table = lake.table("b")
for id in range(100, 10**6):
    try:
        table.append({"id": [id]})
    except ll.CommitUnknownError as error:
        sys.exit(print(id, error.commit_id))
    except ll.LedgerlineError:
        sys.exit(print(id, "refused"))
    print(id, "saved", flush=True)
"""


def program(release, name):
    return Path(os.environ["RELEASES"]) / release / ".venv/bin" / name


def python(release, code, uri, via="auto"):
    return [program(release, "python"), "-c", PRELUDE + code, uri, via]


def command(release, uri, *arguments):
    return [program(release, "ledgerline"), "--lake", uri, *arguments]


@contextlib.contextmanager
def running(arguments, **options):
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def state(uri):
    lake = ll.open(uri, via="direct")
    lake.verify()
    return {it: (lake.table(it).version(), ids(lake.table(it).scan())) for it in lake.tables()}


@pytest.mark.parametrize("is_born_upgraded", [False, True])
def test_every_command_refuses_the_lake(release, tmp_path, is_born_upgraded):
    uri, backup = tmp_path / "lake", tmp_path / "backup"
    if is_born_upgraded:
        exec(FILL, {"lake": ll.open(uri), "pa": pa})
    else:
        subprocess.run(python(release, FILL, uri), check=True)
        if release != "41b104c":
            subprocess.run(command(release, uri, "backup", backup), check=True)
        assert ll.open(uri).upgrade().tables == 3
    before = state(uri)
    statements = ["DROP TABLE a", "INSERT INTO b VALUES (9)", "CREATE TABLE c (id BIGINT)"]
    commands = [["tables"], ["scan", "a"], ["unpin", "kept"], ["vacuum", "--full"], ["vacuum", "a"]]
    commands += [["maintain", "--once"], *(["sql", it] for it in statements)]
    commands += [["repair"], ["backup", backup]] * (release != "41b104c")
    for arguments in commands:
        done = subprocess.run(command(release, uri, *arguments), capture_output=True, text=True)
        assert done.returncode and "upgrade to read" in done.stderr, (arguments, done.stderr)
    assert state(uri) == before
    if backup.exists() and not is_born_upgraded:
        assert state(backup) == before
        with pytest.raises(ll.LedgerlineError, match="new place"):
            ll.open(uri).backup(backup)


@pytest.mark.parametrize("via", ["direct", "inbox", "relay"])
def test_running_processes_stop_and_lose_nothing(release, cluster, via):  # noqa: F811
    uri = "s3://corvid/running"
    subprocess.run(python(release, FILL, uri), check=True)
    with contextlib.ExitStack() as stack:
        for server in ["maintain", "relay"][: 1 + (via == "relay")]:
            stack.enter_context(running(command(release, uri, server, "--listen", "127.0.0.1:0")))
        probe = python(release, "lake.table('a').append({'id': [4]})", uri, via)
        wait_until(lambda: subprocess.run(probe, capture_output=True).returncode == 0)
        stream = stack.enter_context(running(python(release, STREAM, uri, via)))
        told = [stream.stdout.readline() for _ in range(5)]
        lake = ll.open(uri)
        with pytest.raises(ll.UnsupportedError, match="ledgerline upgrade"):
            lake.table("b").append(rows(7).select(["id"]))
        lake.upgrade()
        lake.table("b").append({"id": [7]})
        outcomes = dict(line.split() for line in told + stream.stdout.readlines())
        saved = [
            int(id)
            for id, it in outcomes.items()
            if it == "saved" or (it != "refused" and lake.resolve(it))
        ]
        assert state(uri)["b"][1] == [2, 7, *saved]


def test_a_vacuum_that_is_paused_at_any_write_deletes_nothing_that_is_needed(release, cluster):  # noqa: F811
    for held in itertools.count():
        uri, writes = f"s3://corvid/paused{held}", itertools.count()
        subprocess.run(python(release, FILL, uri), check=True)
        is_paused, may_go_on = threading.Event(), threading.Event()

        def hook(method, path, forward, at=(writes, held, is_paused, may_go_on)):
            writes, held, is_paused, may_go_on = at
            if method != "GET" and "/probes/" not in path and next(writes) >= held:
                is_paused.set()
                may_go_on.wait()
            return forward()

        with gateway(endpoint(), hook) as url:
            arguments = command(release, uri, "--no-hedge", "vacuum", "--full")
            with running(arguments, env=os.environ | {"AWS_ENDPOINT_URL": url}) as vacuum:
                wait_until(
                    lambda at=(is_paused, vacuum): at[0].is_set() or at[1].poll() is not None
                )
                lake = ll.open(uri)
                lake.upgrade()
                lake.table("a").restore(lake.snapshot(pin="kept").table("a"))
                before = state(uri)
                may_go_on.set()
                vacuum.wait()
        assert state(uri) == before and before["a"][1] == [2]
        if not is_paused.is_set():
            assert held > 2
            return
