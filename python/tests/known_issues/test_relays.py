"""Handles that work through a relay."""

import contextlib
import threading

import ledgerline as ll
from conftest import SCHEMA, rows
from gateway import s3_error

from known_issues import known


def found(uri):
    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)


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
