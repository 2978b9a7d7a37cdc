"""A relay that is slow but answers hands its logs to its peer."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import requests
from conftest import SCHEMA, rows


def health(server):
    return requests.get(f"{server.url}/health", timeout=30)


def records(server):
    lines = requests.get(f"{server.url}/metrics", timeout=30).text.splitlines()
    return next(line for line in lines if line.startswith("ledgerline_relay_records"))


def test_transactions_leave_a_relay_that_is_slow_but_answers(uri, relay):
    with ll.open(uri) as lake:
        names = [lake.create_table(f"t{n}", SCHEMA).name for n in range(24)]
    slow, sound = relay(), relay()
    lake, is_over, saved = ll.open(uri), threading.Event(), 0

    def stutter():
        while not is_over.is_set():
            for what, pause in (signal.SIGSTOP, 0.27), (signal.SIGCONT, 0.002):
                slow.process.send_signal(what)
                time.sleep(pause)

    def write():
        nonlocal saved
        with lake.transaction() as transaction:
            for name in names:
                transaction.table(name).append(rows(saved))
        saved += 1

    write()
    with ThreadPoolExecutor() as pool:
        pool.submit(stutter)
        try:
            deadline = time.monotonic() + 60
            while not any("stands aside" in line for line in slow.log):
                assert time.monotonic() < deadline, "it has kept its logs"
                write()
        finally:
            is_over.set()

    # It stays aside for half a minute, and by then has ended what it had begun.
    time.sleep(3)
    before = records(slow), records(sound)
    for _ in range(3):
        write()
    assert records(slow) == before[0] and records(sound) != before[1]
    assert health(slow).status_code == 200
    assert {lake.table(name).scan().count() for name in names} == {saved}
