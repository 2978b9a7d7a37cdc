"""A subscriber that stops reading holds little of its relay's memory."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
from conftest import Server

SUBSCRIPTIONS = 400
FOLLOW = f"""
import sys, threading, ledgerline as ll
table = ll.open(sys.argv[1]).table("t")
together = threading.Barrier({SUBSCRIPTIONS}, lambda: print("all", flush=True))
def follow(subscription):
    for _ in subscription:
        together.wait()
for subscription in [table.subscribe() for _ in range({SUBSCRIPTIONS})]:
    threading.Thread(target=follow, args=(subscription,)).start()
print("ready", flush=True)
"""


def test_a_relay_keeps_no_copy_of_a_commit_for_each_frozen_subscription(uri, monkeypatch):
    def megabytes():
        status = Path(f"/proc/{relay.process.pid}/status").read_text()
        return int(status.split("VmRSS:")[1].split()[0]) >> 10

    monkeypatch.setenv("TOKIO_WORKER_THREADS", "2")
    ll.open(uri).create_table("t", pa.schema([("b", pa.binary())]))
    words = [sys.executable, "-c", FOLLOW, uri]
    with (
        Server("--lake", uri, "relay") as relay,
        subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as follower,
    ):
        try:
            table = ll.open(uri, via="relay").table("t")
            assert follower.stdout.readline() == "ready\n"
            for _ in range(5):
                table.append([{"b": b"small"}])
                assert follower.stdout.readline() == "all\n"
                time.sleep(0.4)
            before = megabytes()
            follower.send_signal(signal.SIGSTOP)
            table.append([{"b": os.urandom(900_000)}])
            time.sleep(8)
            assert megabytes() - before < 100
            follower.send_signal(signal.SIGCONT)
            assert follower.stdout.readline() == "all\n"
        finally:
            follower.kill()
