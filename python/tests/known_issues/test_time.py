"""Reads by time, under one wrong clock."""

import contextlib
import email.utils
import os
import subprocess
import time
from datetime import UTC, datetime, timedelta

import ledgerline as ll
from conftest import SCHEMA, command, compiled, ids, rows
from storage.test_clocks import MINUTE, SHIM

from known_issues import known


def misdated(forward, path, lead):
    """The store's reply, as it would be if its clock were so far ahead."""
    status, headers, body = forward()
    moved = {"date", "last-modified"} if "/probes/" in path else {"date"}

    def move(text):
        date = email.utils.parsedate_to_datetime(text) + lead
        return email.utils.format_datetime(date, usegmt=True)

    return status, [(k, move(v) if k.lower() in moved else v) for k, v in headers], body


@known("it holds the rows 1 and 2")
def test_a_read_by_time_holds_no_later_commit_though_the_stores_clock_is_behind(uri, proxy):
    """The clock has been set by the time of the read."""
    behind = proxy(lambda _, path, forward: misdated(forward, path, timedelta(minutes=-10)))
    with ll.open(uri, behind) as lake:
        table = lake.create_table("t", SCHEMA)
        table.append(rows(1))
        between = datetime.now(UTC)
        table.append(rows(2))
    time.sleep(5)
    with contextlib.suppress(ll.UnavailableError):
        assert ids(ll.open(uri).table("t").scan(as_of=between)) == [1]


@known("it is dated ten minutes ahead")
def test_a_commit_to_a_folder_under_a_fast_clock_is_dated_rightly_or_refused(folder, tmp_path):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA)
    fast = {"LD_PRELOAD": compiled(SHIM, tmp_path / "clock.so"), "SECONDS_AHEAD": str(10 * MINUTE)}
    insert = [command(), "--lake", folder, "sql", "INSERT INTO t (id) VALUES (1)"]
    is_saved = subprocess.run(insert, env=os.environ | fast, capture_output=True).returncode == 0
    assert not is_saved or ll.open(folder).table("t").at().timestamp() <= datetime.now(UTC)


@known("it is dated ten minutes early", strict=False)
def test_the_first_commit_after_a_suspension_is_dated_after_it(uri, proxy):
    """To a machine whose clocks stood still, all new dates seem to have leapt."""
    slept = timedelta()
    options = proxy(lambda _, path, forward: misdated(forward, path, slept))
    table = ll.open(uri, options).create_table("t", SCHEMA)
    before = table.append(rows(1)).timestamp
    slept = timedelta(minutes=10)
    assert table.append(rows(2)).timestamp - before > timedelta(minutes=9)
