"""Calls that take far longer than they should. Each has a time limit, so none is strict."""

import contextlib
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
from conftest import SCHEMA, UPLOADING, rows
from gateway import s3_error

from known_issues import known

SCAN = """
import sys, ledgerline
ledgerline.open(sys.argv[1], {"endpoint": sys.argv[2]}).table("t").scan().to_arrow()
"""


def seconds_of(call):
    """Until it ends, in any way."""
    began = time.monotonic()
    with contextlib.suppress(ll.LedgerlineError):
        call()
    return time.monotonic() - began


@contextlib.contextmanager
def repeating(step):
    is_over = threading.Event()

    def repeat():
        while not is_over.is_set():
            seconds_of(step)

    with ThreadPoolExecutor() as pool:
        pool.submit(repeat)
        try:
            yield
        finally:
            is_over.set()


def make_small_files(uri, count):
    with ll.open(uri) as lake, ThreadPoolExecutor(16) as pool:
        table = lake.create_table("t", SCHEMA, properties=UPLOADING)
        list(pool.map(lambda id: table.append(rows(id)), range(count)))


@known("it takes about 30 s", subprocess.TimeoutExpired, strict=False)
def test_a_first_scan_goes_on_while_half_of_its_reads_are_throttled(uri, proxy):
    make_small_files(uri, 300)

    def throttle(method, path, forward):
        is_throttled = "/data/" in path and random.random() < 0.5
        return s3_error(429, "SlowDown") if is_throttled else forward()

    scan = [sys.executable, "-c", SCAN, uri, proxy(throttle)["endpoint"]]
    subprocess.run(scan, timeout=20, check=True)


@known("it tries one dead connection after another, for 13 s", strict=False)
def test_a_read_gets_past_a_gateway_that_hangs_up_on_the_connections_that_it_forgot(uri, proxy):
    make_small_files(uri, 400)
    era, connection = 0, threading.local()

    def forget(method, path, forward):
        if vars(connection).setdefault("era", era) == era:
            time.sleep(0.1)
            return forward()

    table = ll.open(uri, proxy(forget), cache=0).table("t")
    for _ in range(3):
        table.scan().to_arrow()
    era += 1
    assert seconds_of(table.version) < 5


@known("it takes over 20 round trips", strict=False)
def test_a_far_client_inserts_a_row_beside_a_stream(uri, proxy, relay):
    ll.open(uri).create_table("t", SCHEMA, key=["id"])
    relay()
    near = ll.open(uri).table("t")
    far = ll.open(uri, proxy(lambda method, path, forward: time.sleep(0.25) or forward()))
    far.sql("INSERT INTO t (id) VALUES (0)")

    def stream():
        near.append(rows(*(random.randrange(-(2**40), 2**40) for _ in range(20))))
        time.sleep(0.03)

    with repeating(stream):
        time.sleep(2)
        for id in 1, 2, 3:
            assert (
                seconds_of(lambda id=id: far.sql(f"INSERT INTO t (id) VALUES ({id})")) < 20 * 0.25
            )


@known("it resolves the table's backlog first, for about 26 s", strict=False)
def test_an_upsert_that_is_saved_returns_by_its_timeout(uri, proxy):
    """It has so many keys that its writer must resolve them. Every later request is slow."""
    ll.open(uri).create_table("t", SCHEMA, key=["id"]).append(rows(1))
    saved = []

    def hook(method, path, forward):
        time.sleep(3 * bool(saved))
        reply = forward()
        is_record = method == "PUT" and "/tables/" in path and "/log/" in path
        if is_record and not saved and ll.open(uri).table("t").version() == 2:
            saved.append(time.monotonic())
        return reply

    table = ll.open(uri, proxy(hook), via="direct", timeout=5, hedge=False).table("t")
    table.upsert({"id": range(1_100_000)})
    assert time.monotonic() - saved[0] < 5 + 3
