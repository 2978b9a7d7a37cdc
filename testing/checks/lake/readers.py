"""Clients that read: the latest version, old ones, snapshots and pins."""

import random
import secrets
from datetime import UTC, datetime
from functools import partial

from ..record import now
from . import rows
from .actors import Actor
from .tables import BANKS, BUSY, HOT


class Analyst(Actor):
    read_only = True

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.pace = self.options.analysts / self.options.reads

    def turn(self):
        if not self.thorough():
            return self.glance()
        ways = [self.latest, self.latest, self.old, self.as_of, self.snapshot, self.snapshot]
        random.choice([*ways, self.pinned])()

    def glance(self):
        """Opens a table, or two at one cut, and counts rows. One time in fifty it starts cold."""
        client = self.connect() if random.random() < 0.02 else self.client
        name, draw, began = self._table(), random.random(), now()
        if draw < 0.5:
            with client.doing("read", table=name):
                client.count(name, client.table(name).scan, began, how="latest")
        elif draw < 0.75:
            moment = self._moment()
            with client.doing("read", table=name, as_of=moment.timestamp()):
                scan = partial(client.table(name).scan, as_of=moment)
                client.count(name, scan, began, how="time", as_of=moment.timestamp())
        else:
            with client.doing("read"):
                snapshot = client.lake.snapshot(random.sample(random.choice([BUSY[:6], BANKS]), 2))
                client.note("snapshot", versions=snapshot.versions, began=began, how="latest")
                for name in snapshot.versions:
                    client.count(name, snapshot.table(name).scan, began, how="snapshot")

    def _table(self):
        return random.choice(BUSY) if random.random() < 0.6 else self.some_stream()

    def _part(self, name):
        whole = name in BANKS or random.random() < (0.05 if name in HOT else 0.5)
        return None if whole else {"lane": random.choice([0, random.randrange(rows.LANES)])}

    def _moment(self):
        back = random.choice([0, random.random(), random.uniform(0, 1.5 * self.options.retention)])
        return datetime.fromtimestamp(now() - back, UTC)

    def latest(self):
        name, began = self._table(), now()
        with self.client.doing("read", table=name):
            self.client.read(
                name, self.client.table(name).scan, self._part(name), began, how="latest"
            )

    def old(self):
        name = self._table()
        table, began = self.client.table(name), now()
        latest = table.version()
        self.client.note("snapshot", versions={name: latest}, began=began, how="latest")
        version = max(0, latest + 1 - int((latest + 2) ** random.random()))
        with self.client.doing("read", table=name, asked=version):
            scan = partial(table.scan, version=version)
            self.client.read(name, scan, self._part(name), now(), how="version", asked=version)

    def as_of(self):
        name, moment = self._table(), self._moment()
        with self.client.doing("read", table=name, as_of=moment.timestamp()):
            scan = partial(self.client.table(name).scan, as_of=moment)
            self.client.read(
                name, scan, self._part(name), now(), how="time", as_of=moment.timestamp()
            )

    def snapshot(self):
        moment = random.choice([None, self._moment()])
        facts = {"as_of": moment.timestamp()} if moment else {}
        with self.client.doing("read", **facts):
            began = now()
            snapshot = self.client.lake.snapshot(BUSY, as_of=moment)
            self.read_snapshot(snapshot, began, how="time" if moment else "latest", **facts)

    def pinned(self):
        if pins := [pin.name for pin in self.client.lake.pins() if pin.name.startswith("pin-")]:
            self.read_pin(random.choice(pins))

    def read_pin(self, pin):
        with self.client.doing("read", pin=pin):
            began = now()
            self.read_snapshot(self.client.lake.snapshot(pin=pin), began, how="pin", pin=pin)

    def read_snapshot(self, snapshot, began, **facts):
        names = [*BANKS, random.choice(BUSY)]
        self.client.read_snapshot(snapshot, {n: self._part(n) for n in names}, began, **facts)


class Pinner(Analyst):
    """Pins snapshots, some about to expire, and reads them for longer than their retention."""

    read_only = False

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.pace, self._held = 1.0, []

    def turn(self):
        if self._held and self._held[0][1] < now():
            pin, _ = self._held.pop(0)
            self.client.note("unpinning", pin=pin)
            with self.client.doing("unpin", pin=pin):
                self.client.lake.unpin(pin)
        elif len(self._held) < 3:
            self.pin()
        else:
            self.read_pin(random.choice(self._held)[0])

    def pin(self, ttl=None):
        pin, moment = f"pin-{secrets.token_hex(6)}", random.choice([None, self._moment()])
        ttl = ttl or self.options.retention * random.uniform(2, 6)
        with self.client.doing("read", **({"as_of": moment.timestamp()} if moment else {})):
            began, snapshot = now(), self.client.lake.snapshot(BUSY, as_of=moment)
            self.client.note("pinning", pin=pin, versions=snapshot.versions, until=began + ttl)
            with self.client.doing("pin"):
                snapshot.pin(pin, ttl)
                self.client.note("pinned", pin=pin)
                self._held.append((pin, now() + 3 * self.options.retention))
                self.read_pin(pin)
