"""Python code that runs in the middle of a call may use the same lake."""

import os
import signal
import subprocess
import sys
import threading

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway

PROGRAM = """if True:
    import gc, signal, sys, ledgerline as ll, pyarrow as pa
    from concurrent.futures import ThreadPoolExecutor
    lake = ll.open(sys.argv[1], via="direct", hedge=False)
    table, tx = lake.table("t"), lake.transaction()

    class Litter:
        def __init__(self):
            self.cycle = self

        def __del__(self):
            table.append({"id": [3]})

    def handler(*_):
        print("handling", flush=True)
        exec(sys.argv[3])

    signal.signal(signal.SIGUSR1, handler)
    pa.table({"id": [0]})  # Its first use is slow, and would take the signal.
    input("ready\\n")
    exec(sys.argv[2])
    tx.commit()"""
APPEND, WITHIN = "table.append({'id': [2]})", "table.append({'id': [3]})"
CALLS = {
    "append": (APPEND, WITHIN, [1, 2, 3]),
    "delete": ("table.delete('id = 1')", "table.upsert({'id': [3]})", [3]),
    "named writers": (
        "table.append({'id': [2]}, writer='a', sequence=1)",
        "table.append({'id': [3]}, writer='b', sequence=1, epoch=table.claim_writer('b').epoch)",
        [1, 2, 3],
    ),
    "transaction": ("tx.table(table).delete('id = 1')", "tx.table(table).append({'id': [3]})", [3]),
    "sql": (
        "lake.sql('DELETE FROM t WHERE id = 1')",
        "lake.sql('INSERT INTO t (id) VALUES (3)')",
        [3],
    ),
    "stream": ("pa.table(table.scan())", WITHIN, [1, 3]),
    "thread": (APPEND, f"ThreadPoolExecutor().submit(lambda: {WITHIN}).result()", [1, 2, 3]),
    "finalizer": (APPEND, "Litter(); gc.collect()", [1, 2, 3]),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_signal_handler_may_write_while_a_call_waits_for_the_bucket(
    shared_cluster, tmp_path, call
):
    outer, inner, left = CALLS[call]
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    lake.create_table("t", SCHEMA, key=["id"]).append(rows(1))
    first, handling = threading.Semaphore(0), threading.Event()
    handling.set()

    def signal_during_the_first_request(method, path, forward):
        if first.acquire(blocking=False):
            child.send_signal(signal.SIGUSR1)
            said.append(child.stdout.readline())
            handling.set()
        handling.wait()
        return forward()

    upstream = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    with gateway(upstream, signal_during_the_first_request) as url:
        run = [sys.executable, "-c", PROGRAM, lake.uri, outer, inner]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen(run, env=os.environ | {"AWS_ENDPOINT_URL": url}, **pipes) as child:
            try:
                said = [child.stdout.readline()]
                handling.clear()
                first.release()
                print(file=child.stdin, flush=True)
                assert child.wait(60) == 0
            finally:
                child.kill()
    assert (said, ids(lake.table("t").scan())) == (["ready\n", "handling\n"], left)
