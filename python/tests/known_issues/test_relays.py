"""Handles that work through a relay."""

import contextlib
import threading
import time

import ledgerline as ll
from conftest import SCHEMA, rows
from gateway import s3_error

from known_issues import known


def found(uri):
    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)


@known("it sees no file that is newer than its own last read of the log", strict=False)
def test_a_full_compaction_rewrites_every_file_with_a_dropped_column(uri, relay):
    found(uri)
    relay()
    writer, job = (ll.open(uri).table("t") for _ in range(2))
    job.compact()
    for id in range(20):
        writer.append(rows(id))
    for _ in range(45):  # These bring a checkpoint, with no new file after it.
        writer.delete("id = -1")
    time.sleep(1)
    direct = ll.open(uri, via="direct").table("t")
    old = set(direct.scan().files())
    job.drop_column("depot")
    job.compact(effort="full")
    assert not old & set(direct.scan().files())


@known("it answers pings as if well", (ll.CommitUnknownError, ll.UnavailableError), strict=False)
def test_commits_go_past_a_relay_whose_puts_fail(uri, relay):
    sick = threading.Event()

    def fail_puts(method, path, forward):
        return s3_error(500, "InternalError") if sick.is_set() and method == "PUT" else forward()

    found(uri)
    relay(fail_puts)
    table = ll.open(uri, timeout=6).table("t")
    table.append(rows(1))
    sick.set()
    with contextlib.suppress(ll.LedgerlineError):  # This may be the one that finds it out.
        table.append(rows(2))
    table.append(rows(3))
