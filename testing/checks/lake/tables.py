"""The tables of a run: made before the load, and read to the end after it.

Those with even numbers have a short retention and grace, and those with odd numbers a long one.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow as pa

from ..record import now
from ..store.s3 import S3
from . import rows
from .client import Client, patiently

SCHEMA = pa.schema([(column, pa.int64()) for column in rows.COLUMNS])
HOT = ["stream0", "stream1"]  # merges and compactors race with the streams here
BANKS = ["bank0", "bank1", "bank2"]
YARDS = ["yard0", "yard1"]  # small, and restored now and then
BUSY = [*HOT, "stream2", "stream3", "stream4", "stream5", *BANKS, *YARDS]
ACCOUNTS, OPENING_BALANCE = 12, 1000
COUNTERS = 4  # the keys from 0 that are only ever bumped
LONG = 3600
OLD_VERSIONS_TO_READ = 40
FEW_TABLES = 50  # with more, nobody vacuums the whole lake
# The record holds one attempt at each commit, so PyIceberg must not make another by itself.
PROPERTIES = {"commit.retry.num-retries": "0"}


@dataclass
class Place:
    uri: str
    endpoints: str
    keys: dict
    catalogs: str = ""
    vouches: bool = False

    def variables(self):
        """The environment in which the `ledgerline` command reaches the store."""
        keys = {f"AWS_{k.upper()}": self.keys[k] for k in ("access_key_id", "secret_access_key")}
        return keys | {"AWS_ENDPOINT_URL": self.listed(), "AWS_REGION": "us-east-1"}

    def listed(self) -> str:
        """The endpoints that Ledgerline is given. All who vouch sign for the one that they share.

        A relay takes a voucher only for an endpoint of its own, and each party here reaches the
        store by other addresses. Nothing can listen on port 0, so it leads round no partition.
        """
        return f"{self.endpoints},http://127.0.0.1:0" if self.vouches else self.endpoints

    def s3(self):
        credentials = self.keys["access_key_id"], self.keys["secret_access_key"]
        return S3(self.endpoints.split(",")[0], *credentials, timeout=30)


def streams(count):
    return [f"stream{number}" for number in range(max(count, 6))]


def _each(names, work):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(work, names))


def set_up(place, recorder, options):
    client = Client(place, recorder, via="direct", create=True)

    def create(name):
        short = int(name[-1]) % 2 == 0
        spans = {"retention": options.retention, "grace": options.grace}
        spans = spans if short else {"retention": LONG, "grace": LONG}
        partition = ["lane"] if name in HOT else None
        properties = PROPERTIES | ({"carry-files": "false"} if options.uploads else {})
        layout = {"key": ["id"], "partition_by": partition, "properties": properties}
        client.lake.create_table(name, SCHEMA, **layout, **spans)
        total = ACCOUNTS * OPENING_BALANCE if name in BANKS else None
        client.note("table", table=name, total=total, **spans)
        if name in BANKS + HOT + YARDS:
            step = ["put", 0, ACCOUNTS, OPENING_BALANCE]
            if client.write(name, step) != "saved":
                raise RuntimeError(f"could not fill {name}")

    _each(streams(options.tables) + BANKS + YARDS, create)


def finish(place, recorder):
    """From a new handle, once the load and the faults have stopped: can all be read and written?"""
    client = Client(place, recorder, via="direct", timeout=120)

    def last_write(name):
        deadline = now() + 300
        while client.write(name, ["append", 1, 1]) != "saved":
            if now() > deadline:
                return client.note("trouble", checker="recovers", evidence=f"{name} takes no write")

    def read_everything(name):
        table, last = client.table(name), snapshot.versions[name]
        client.audit(name, 0, last)
        client.read(name, snapshot.table(name).scan, None, began, how="last")
        oldest = table.history(limit=None)[-1].version
        older = range(oldest, last) if name in BUSY else []
        for version in [oldest, *random.sample(older, min(len(older), OLD_VERSIONS_TO_READ))]:
            part = {"lane": random.randrange(rows.LANES)} if name in HOT else None
            client.read(name, table.at(version).scan, part, now(), how="version", asked=version)
        client.note("verified", table=name, files=table.verify().files)

    def recorded(work):
        def run(name):
            with client.doing("finish", table=name):
                patiently(lambda: work(name))

        return run

    _each(BUSY, recorded(last_write))
    with client.doing("finish"):
        names = [name for name in patiently(client.lake.tables) if not name.startswith("race")]
        began = now()
        snapshot = patiently(lambda: client.lake.snapshot(names))
        client.note("snapshot", versions=snapshot.versions, began=began, how="last")
        _each(names, recorded(read_everything))
    _note_trimming(place, recorder)


def _note_trimming(place, recorder):
    """Looks in the bucket, at keys that spec/format.md names, for signs of a trimmed log."""
    s3, home, floors = place.s3(), f"{place.uri.removeprefix('s3:/')}/lake", 0
    while s3.request("GET", f"{home}/floor/{floors}")[0] == 200:
        floors += 1
    gone = s3.request("GET", f"{home}/log/1/{1:020}")[0] == 404
    recorder.note("trimming", floors=floors, start_is_gone=gone)
