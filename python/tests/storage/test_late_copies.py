"""A copy of a carried file that lands after cleanup has passed its version."""

import signal
import subprocess
import sys
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, endpoint, ids, rows
from pyarrow.fs import FileType, S3FileSystem

COPY = """
import sys, ledgerline
lake = ledgerline.open(sys.argv[1], {"endpoint": sys.argv[2]}, via="direct", hedge=False)
lake.table("t").scan().files() if sys.argv[3] == "reader" else lake.table("t").vacuum()
"""


@pytest.mark.parametrize("maker", ["reader", "cleaner"])
@pytest.mark.parametrize("fate", ["erased", "live", "pinned", "restored"])
def test_a_late_copy_stays_only_if_its_file_is_needed(uri, proxy, maker, fate):
    copy_late(uri, proxy, maker, fate, signal.SIGCONT)


@pytest.mark.parametrize("fate", ["erased", "live", "pinned", "restored"])
def test_the_next_vacuum_judges_a_late_copy_whose_maker_has_died(uri, proxy, fate):
    copy_late(uri, proxy, "reader", fate, signal.SIGKILL)


def test_a_late_copy_does_not_stay_in_a_purged_table(uri, proxy):
    copy_late(uri, proxy, "reader", "purged", signal.SIGCONT)


def copy_late(uri, proxy, maker, fate, then):
    lake, late = ll.open(uri, via="direct"), []
    table = lake.create_table("t", SCHEMA, retention=0, grace=1)
    first = table.append(rows(1)).version
    if maker == "cleaner":
        time.sleep(6)

    def move_on():
        if fate == "pinned":
            lake.snapshot(["t"]).pin("kept")
        table.append(rows(2)) if fate == "live" else table.overwrite(rows(2))
        if fate == "purged":
            lake.drop_table("t")
        if fate == "restored":
            table.restore(first)
        for pause in 6, 2:
            time.sleep(pause)
            lake.vacuum()

    def hold(method, path, forward):
        if method != "PUT" or "/data/" not in path or late:
            return forward()
        late.append(path.lstrip("/"))
        process.send_signal(signal.SIGSTOP)
        try:
            move_on()
            return forward()
        finally:
            process.send_signal(then)

    with subprocess.Popen(
        [sys.executable, "-c", COPY, uri, proxy(hold)["endpoint"], maker]
    ) as process:
        try:
            process.wait(100)
        finally:
            process.kill()
    lake.vacuum()
    store = S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    assert (store.get_file_info(late[0]).type == FileType.File) == (
        fate not in ("erased", "purged")
    )
    fresh = ll.open(uri)
    if fate == "purged":
        assert fresh.dropped() == []
        return
    assert ids(fresh.table("t").scan()) == {"live": [1, 2], "restored": [1]}.get(fate, [2])
    if fate == "pinned":
        assert ids(fresh.snapshot(pin="kept").table("t").scan()) == [1]
