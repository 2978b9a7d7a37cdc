"""A call that waits costs nothing meanwhile."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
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


FLUSHES_AT_ITS_END = """
import sys, ledgerline as ll, pyarrow as pa

class Buffer:
    def __del__(self):
        self.table.append(self.rows)

buffer = Buffer()
buffer.table, buffer.rows = ll.open(sys.argv[1]).table("t"), pa.table({"id": [1]})
buffer.table.append(buffer.rows)
"""

HAS_OTHER_IDS = """
import signal, sys, threading, time, ledgerline as ll

subscription = ll.open(sys.argv[1]).table("t").subscribe()
# As gevent does.
threading.main_thread()._ident = 1
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(1)
try:
    subscription.poll(3600)
except KeyboardInterrupt:
    print("interrupted")
threading.main_thread()._ident = threading.get_ident()
"""


def run(program, folder):
    line = [sys.executable, "-c", program, str(folder)]
    return subprocess.run(line, capture_output=True, text=True, timeout=100).stdout


def test_a_call_is_made_while_python_is_ending(lake, folder):
    table = lake.create_table("t", pa.schema({"id": pa.int64()}))
    run(FLUSHES_AT_ITS_END, folder)
    assert table.scan().count() == 2


def test_a_signal_ends_a_call_whatever_python_takes_for_its_main_thread(lake, folder):
    lake.create_table("t", SCHEMA)
    assert run(HAS_OTHER_IDS, folder) == "interrupted\n"
