"""Writes that follow one another closely, and readers whose requests reach the store unevenly."""

import random

import ledgerline as ll

from ..record import now, sleep
from .actors import Actor
from .gate import gated
from .tables import BUSY

ROUTE = ["stream3", "stream5"]  # quiet, and retained for long
JITTER = 0.15


class Courier(Actor):
    """Writes to one table straight after it has written or read another."""

    pace = 0.1

    def turn(self):
        first, second = random.sample(ROUTE, 2)
        if random.random() < 0.7:
            self.client.write(first, ["append", 1, 1])
        else:
            began, versions = now(), {first: self.client.table(first).version()}
            self.client.note("snapshot", versions=versions, began=began, how="latest")
        self.client.write(second, ["append", 1, 1])


def _jitter(when, method, path):
    if when == "before" and random.random() < 0.3:
        sleep(random.uniform(0, JITTER))


class Surveyor(Actor):
    """Takes snapshots, and reads in serializable transactions that write nothing."""

    pace = 0.2

    def __init__(self, place, *arguments):
        super().__init__(gated(place, _jitter), *arguments)

    def turn(self):
        with self.client.doing("read"):
            random.choice([self.snapshot, self.snapshot, self.serializable])()

    def snapshot(self):
        began, names = now(), random.choice([ROUTE, ROUTE, BUSY])
        versions = self.client.lake.snapshot(names).versions
        self.client.note("snapshot", versions=versions, began=began, how="latest")

    def serializable(self):
        began, tx, versions = now(), self.client.lake.transaction("serializable"), {}
        for name in random.sample(ROUTE, 2):
            scan = tx.table(name).scan()
            versions[name], _ = scan.version, scan.count()
            sleep(random.uniform(0, JITTER))
        try:
            tx.commit()
        except ll.ConflictError:
            return
        self.client.note("snapshot", versions=versions, began=began, how="serializable")
