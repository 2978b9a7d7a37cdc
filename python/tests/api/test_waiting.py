"""A call that waits costs nothing meanwhile."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
from conftest import SCHEMA, rows
from gateway import gateway


def wakes(thread):
    status = Path(f"/proc/self/task/{thread}/status").read_text()
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


def test_a_thread_whose_commit_waits_for_the_store_sleeps(cluster):
    is_running, threads = threading.Event(), []

    def append(id):
        threads.append(threading.get_native_id())
        table.append(rows(id))

    def hold(method, path, forward):
        return is_running.wait() and forward()

    is_running.set()
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hold) as url:
        lake = ll.open("s3://corvid/waiting", {"endpoint": url}, create=True, timeout=120)
        table = lake.create_table("t", SCHEMA)
        table.append(rows(0))
        is_running.clear()
        with ThreadPoolExecutor(20) as pool:
            appends = [pool.submit(append, id) for id in range(1, 21)]
            try:
                time.sleep(2)
                before = list(map(wakes, threads))
                time.sleep(3)
                woken = sorted(
                    wakes(it) - earlier for it, earlier in zip(threads, before, strict=False)
                )
            finally:
                is_running.set()
            [it.result() for it in appends]
        assert table.scan().count() == 21
    # One that looked for signals would wake thirty times, and again for each thread that it joins.
    assert woken[len(woken) // 2] < 15, woken
