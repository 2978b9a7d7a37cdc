"""Readers of small files whose segments cleanup has trimmed."""

import random
import secrets
from contextlib import suppress
from functools import partial

import ledgerline as ll

from ..record import sleep
from . import rows
from .actors import Actor
from .client import Client, digest_of, new_tag
from .gate import gated
from .tables import LONG, SCHEMA

RETENTION = 3


class Hoarder(Actor):
    """Nobody else writes to its table. A gate shows whether rows come from the log or `data/`."""

    def __init__(self, place, recorder, *arguments):
        super().__init__(place, recorder, *arguments)
        self._paths = []
        watched = gated(place, lambda _when, _method, path: self._paths.append(path))
        self.reader = partial(Client, watched, recorder, self.client.via, read_only=True)

    def turn(self):
        name, lake = f"race-{secrets.token_hex(6)}", self.client.lake
        table = lake.create_table(name, SCHEMA, key=["id"], retention=RETENTION, grace=LONG)
        with suppress(ll.ExpiredError):  # a write or a pin that a fault made slower than that
            self._hoard(name, table)
        lake.drop_table(name)

    def _hoard(self, name, table):
        pinned = self._append(table, lane=1)
        self.client.lake.snapshot([name]).pin(name, ttl=LONG)
        kept = self._append(table, lane=2)
        table.delete("lane = 1")
        early = self.reader().lake.snapshot(pin=name).table(name)
        carried = not self._compare(name, early.scan, pinned)
        for _ in range(2):
            sleep(RETENTION + 1)
            table.vacuum()
            old, kept = (table.version(), kept), rows.plus(kept, self._append(table, lane=3))
        table.vacuum()
        with suppress(ll.ExpiredError):
            at = self.reader().table(name).at(old[0]).scan()
            self.client.note("own write", table=name, wrote=old[1], digest=digest_of(at))
        self._compare(name, early.scan, pinned)
        copied = self._compare(
            name, lambda: self.reader().lake.snapshot(pin=name).table(name).scan(), pinned
        )
        self._compare(name, lambda: self.reader().table(name).scan(), kept)
        if carried and copied:
            self.client.note("outlasted", table=name)

    def _append(self, table, lane):
        total = rows.EMPTY
        for _ in range(random.randint(1, 5)):
            batch = rows.appended(new_tag(), lane, random.randint(1, 50))
            table.append(batch)
            total = rows.plus(total, rows.digest(batch))
        return total

    def _compare(self, name, scan, expected):
        """Says whether the read asked for anything under `data/`."""
        self._paths.clear()
        try:
            found = digest_of(scan())
        except ll.ExpiredError as error:
            found = str(error)
        self.client.note("own write", table=name, wrote=expected, digest=found)
        return any("/data/" in path for path in self._paths)
