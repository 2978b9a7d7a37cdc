"""Ledgerline from Python, through one relay. Unlike the peers, it writes real rows."""

import contextlib
import random
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.compute as pc

from . import ROWS, File, Place

SCHEMA = pa.schema([("id", pa.int64()), ("day", pa.int64()), ("code", pa.binary(24))])
START_S = 30


class Table:
    def __init__(self, place: Place) -> None:
        self.uri = place.uri

    def create(self) -> None:
        ll.open(self.uri, create=True).create_table("t", SCHEMA, partition_by=["day"])

    def open(self) -> None:
        self.table = ll.open(self.uri).table("t")
        self.offsets = pa.array(range(ROWS), pa.int64())
        # Random bytes do not compress, so a commit is about 25 kB.
        self.codes = pa.array([random.randbytes(24) for _ in range(ROWS)], pa.binary(24))

    def append(self, number: int) -> None:
        file = File(number)
        ids, days = pc.add(self.offsets, file.ids[0]), pa.repeat(file.day, ROWS)
        self.table.append(pa.record_batch([ids, days, self.codes], schema=SCHEMA))

    def files(self) -> int:
        return ll.open(self.uri).table("t").scan().count() // ROWS


@contextlib.contextmanager
def relay(place: Place) -> Iterator[None]:
    """Runs a relay, which is ready once this is entered."""
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    command = Path(sys.executable).with_name("ledgerline")
    with subprocess.Popen([command, "--lake", place.uri, "relay", "--listen", address]) as server:
        try:
            deadline = time.monotonic() + START_S
            while not is_healthy(address):
                if server.poll() is not None or time.monotonic() > deadline:
                    raise SystemExit("the relay did not start")
                time.sleep(0.1)
            yield
        finally:
            server.terminate()


def is_healthy(address: str) -> bool:
    try:
        urllib.request.urlopen(f"http://{address}/health", timeout=1).close()
    except OSError:
        return False
    return True
