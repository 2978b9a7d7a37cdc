"""The kinds of client. Each repeats its `turn` at about its pace, for as long as the run lasts."""

import hashlib
import itertools
import random
from contextlib import suppress
from functools import partial
from time import monotonic

import ledgerline as ll

from ..record import now, sleep
from . import rows
from .client import Client, new_tag
from .tables import ACCOUNTS, BANKS, BUSY, COUNTERS, HOT, SCHEMA, YARDS, streams


def _draw(weighted):
    """One of `a:3,b`."""
    ways = [way.partition(":") for way in weighted.split(",")]
    return random.choices([way[0] for way in ways], [int(way[2] or 1) for way in ways])[0]


class Actor:
    pace = 1.0
    read_only = False
    speaks = Client
    last_turn = float("inf")
    timeouts = (2, 10, None)  # a short one is what turns an outage into unknown outcomes

    def __init__(self, place, recorder, options, number=0, via=None):
        self.options, self.number = options, number
        via = via or _draw(options.via)
        timeout = random.choice(self.timeouts)
        role = type(self).__name__
        self.connect = partial(self.speaks, place, recorder, via, timeout, self.read_only, role)
        self.client = self.connect()
        self.streams = streams(options.tables)
        tail = [1 / rank for rank in range(1, len(self.streams))]
        self._weights = list(itertools.accumulate([sum(tail), *tail]))

    def run(self):
        due = monotonic()
        while True:
            due = max(due + random.expovariate(1 / self.pace), monotonic() - self.pace)
            sleep(due - monotonic())
            self.last_turn = monotonic()
            with self.client.doing(type(self).__name__.lower()):
                self.turn()

    def thorough(self):
        """Whether to do the kind of work that costs as much as its table is large."""
        return random.random() < self.options.thorough

    def affordable(self, name):
        """The table, or a small one in its place."""
        return name if self.thorough() else random.choice(YARDS)

    def some_stream(self, source=random):
        """Zipf, with half of the load on the hottest."""
        return source.choices(self.streams, cum_weights=self._weights)[0]

    def append(self, source=random):
        return ["append", source.randrange(1, rows.LANES), source.randint(1, 2 * self.options.rows)]

    def appends(self, source=random):
        names = {self.some_stream(source) for _ in range(3)} | set(source.sample(BUSY[:6], 2))
        return {name: [self.append(source)] for name in sorted(names)}


class Cold:
    """Put before a kind of actor, it takes each turn through a new handle."""

    def turn(self):
        self.client = self.connect()
        super().turn()


class Stream(Actor):
    """Appends, some in transactions, and now and then deletes what it appended."""

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.pace = self.options.streams / self.options.rate
        self.home, self._appended = self.some_stream(), []

    def turn(self):
        draw = random.random()
        if draw < self.options.multi_table:
            self.client.transact(self.appends())
        elif draw > 0.97 and self._appended and self.thorough():
            self.client.write(*self._appended.pop(random.randrange(len(self._appended))))
        else:
            name = self.home if draw < 0.7 else self.some_stream()
            tag, step = new_tag(), self.append()
            if self.client.write(name, step, tag) == "saved":
                self._appended.append((name, ["drop", step[1], tag]))


class NamedStream(Stream):
    """Numbers its batches, and repeats one after any doubt, after a restart, or for no reason."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.name = f"{self.options.site}-{self.number}"
        self.pace *= 0.85  # repeats and claims come on top of its share of the rate
        self.home, self._epoch, self._next = self.some_stream(random.Random(self.name)), None, 0

    def turn(self):
        draw = random.random()
        if self._epoch is None or draw < 0.03:
            self._claim()
        elif draw < 0.15 and self._next:
            self._send(self._next - 1)
        elif (outcome := self._send(self._next)) == "saved":
            self._next += 1
        elif outcome == "refused":
            self._epoch = None

    def _claim(self):
        began, old, self._epoch = now(), self._epoch, None
        state = self.client.table(self.home).claim_writer(self.name)
        self.client.note("claim", writer=self.name, began=began, sequence=state.sequence)
        self._epoch, self._next = state.epoch, 0 if state.sequence is None else state.sequence + 1
        if old is not None:
            token = {"writer": self.name, "sequence": self._next, "epoch": old}
            self.client.write(self.home, self.append(), stale=True, **token)

    def _send(self, sequence):
        seed = hashlib.sha256(f"{self.name}/{sequence}".encode()).digest()
        source, tag = random.Random(seed), int.from_bytes(seed[:7]) + 1
        token = {"writer": self.name, "sequence": sequence, "epoch": self._epoch}
        steps = self._batch(source)
        if len(steps) == 1:
            return self.client.write(self.home, steps[self.home][0], tag, **token)
        # An epoch is claimed on one table, but the name and the number may go on all.
        others = sorted(steps.keys() - {self.home}) if source.random() < 0.7 else []
        tokens = {name: {"writer": self.name, "sequence": sequence} for name in others}
        return self.client.transact(steps, tag, tokens={self.home: token} | tokens)

    def _batch(self, source):
        others = self.appends(source) if source.random() < self.options.multi_table else {}
        return others | {self.home: [self.append(source)]}


class Sleeper(NamedStream):
    """Sends a transaction, waits until it has probably expired, and sends it again."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.name, self.pace, self._due = f"{self.name}-sleeper", 1.0, 0
        self.home = BUSY[self.number % 4]

    def turn(self):
        if self._epoch is None:
            self._claim()
        elif self._due < monotonic():
            if self._next:
                self._send(self._next - 1)
            if (outcome := self._send(self._next)) == "saved":
                self._next += 1
                self._due = monotonic() + random.uniform(1, 2) * self.options.retention
            elif outcome == "refused":
                self._epoch = None

    def _batch(self, source):
        return {
            name: [self.append(source)]
            for name in (source.choice(BUSY[:6:2]), "stream4", self.home)
        }


class Merger(Actor):
    """Changes ranges of keys on the hot tables, slowly enough to be overtaken."""

    @property
    def pace(self):
        return self.options.merge_every

    def turn(self):
        name, keys = random.choice(HOT), self.options.merge_keys
        self.change(name, keys, random.uniform(0, 2 * self.options.merge_seconds))

    def change(self, name, keys, work):
        count = int(keys ** random.uniform(0.5, 1))
        low = COUNTERS + random.randrange(4 * keys)
        verb = random.choice(["put", "put", "put", "bump", "delete", "overwrite"])
        step = [verb, low, count, random.randrange(100)] if verb == "put" else [verb, low, count]
        if verb == "put" and random.random() < 0.3:
            return self.client.write(name, step)
        # The extra key marks the commit as this one's, even if the range is empty.
        return self.client.transact({name: [step, ["put", low + count, 1, 0]]}, work=work)


class Tinkerer(Merger):
    """Quick changes that often collide: shared counters, small ranges, and restores."""

    pace = 0.4

    def turn(self):
        draw, yard = random.random(), random.choice(YARDS)
        if draw < 0.4:
            self.client.write(random.choice(HOT + YARDS), ["bump", random.randrange(COUNTERS), 1])
        elif draw < 0.85:
            self.change(yard, 12, random.uniform(0, 0.2))
        else:
            self.restore(yard)

    def restore(self, yard):
        """Half of these go for the oldest version, which cleanup is about to take."""
        retained = [entry.version for entry in self.client.table(yard).history(limit=200)]
        version = random.choice([retained[-1], random.choice(retained)])
        self.client.write(yard, ["restore", max(version, 1)])


class Teller(Actor):
    """Moves money between accounts in different tables."""

    pace = 0.4

    def turn(self):
        serializable = random.random() < 0.4
        isolation = "serializable" if serializable else "write-serializable"
        began, tx, steps = now(), self.client.lake.transaction(isolation), {}
        amount = random.randint(1, 50)
        for name, change in zip(random.sample(BANKS, 2), [-amount, amount], strict=True):
            account, other = random.sample(range(ACCOUNTS), 2)
            scan = tx.table(self.client.table(name)).scan
            read = partial(self.client.read, name, scan, began=began, how="latest")
            balance = read({"low": account, "count": 1})[1]
            steps[name] = [["put", account, 1, balance + change]]
            if serializable:
                read({"low": other, "count": 1})
                steps[name].append(["read", other, 1])
        self.client.transact(steps, tx=tx, began=began)


class Stager(Actor):
    """Uploads now and commits later, at times after a short grace is over."""

    def turn(self):
        work = random.choice([0, 0, 0, 1, random.uniform(0.5, 2) * self.options.grace])
        self.client.stage_and_commit(random.choice(BUSY[:4]), self.append(), work)


class Namer(Actor):
    """Races the others to create a table."""

    def turn(self):
        sleep(5 - now() % 5)
        name = f"race{round(now() / 5)}"
        with suppress(ll.AlreadyExistsError):
            self.client.lake.create_table(name, SCHEMA)
            self.client.note("created", table=name)
