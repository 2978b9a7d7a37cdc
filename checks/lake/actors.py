"""The kinds of client. Each repeats its `turn` at about its pace, for as long as the run lasts."""

import hashlib
import itertools
import random
import secrets
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

import ledgerline as ll

from ..record import now, sleep
from . import rows
from .client import Client, new_tag
from .tables import ACCOUNTS, BANKS, BUSY, COUNTERS, HOT, SCHEMA, YARDS, streams


class Actor:
    pace = 1.0
    read_only = False
    last_turn = float("inf")

    def __init__(self, place, recorder, options, number=0, via=None):
        self.options, self.number = options, number
        via = via or random.choice(options.via.split(","))
        # A short timeout is what turns an outage into unknown outcomes.
        timeout = random.choice([2, 10, None])
        self.client = Client(place, recorder, via, timeout, self.read_only)
        self.streams = streams(options.tables)
        tail = [1 / rank for rank in range(1, len(self.streams))]
        self._weights = list(itertools.accumulate([sum(tail), *tail]))

    def run(self):
        due = now()
        while True:
            due = max(due + random.expovariate(1 / self.pace), now() - self.pace)
            sleep(due - now())
            self.last_turn = now()
            with self.client.doing(type(self).__name__.lower()):
                self.turn()

    def some_stream(self, source=random):
        """Zipf, with half of the load on the hottest."""
        return source.choices(self.streams, cum_weights=self._weights)[0]

    def append(self, source=random):
        return ["append", source.randrange(1, rows.LANES), source.randint(1, 2 * self.options.rows)]

    def appends(self, source=random):
        names = {self.some_stream(source) for _ in range(3)} | set(source.sample(BUSY[:6], 2))
        return {name: [self.append(source)] for name in sorted(names)}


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
        elif draw > 0.97 and self._appended:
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
        if source.random() < self.options.multi_table:
            steps = self.appends(source) | {self.home: [self.append(source)]}
            return self.client.transact(steps, tag, tokens={self.home: token})
        return self.client.write(self.home, self.append(source), tag, **token)


class Merger(Actor):
    """Changes ranges of keys on the hot tables, slowly enough to be overtaken."""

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


class Namer(Actor):
    """Races the others to create a table."""

    def turn(self):
        sleep(5 - now() % 5)
        name = f"race{round(now() / 5)}"
        with suppress(ll.AlreadyExistsError):
            self.client.lake.create_table(name, SCHEMA)
            self.client.note("created", table=name)


class Compactor(Actor):
    def turn(self):
        self.compact(random.choice(HOT if random.random() < 0.6 else BUSY))

    def compact(self, name):
        with self.client.doing("compact", table=name):
            self.client.table(name).compact()


class Cleaner(Actor):
    """Vacuums, but first records each version that might expire, for the checker's sake."""

    pace = 0.4

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self._marks = self.options.out / "audited"
        self._marks.mkdir(exist_ok=True)

    def turn(self):
        draw = random.random()
        if draw < 0.02 and len(self.streams) <= 50:
            self._vacuum(self.client.lake, self.streams + BANKS + YARDS)
        elif draw < 0.1:
            name = random.choice(BUSY)
            with self.client.doing("verify", table=name):
                self.client.note(
                    "verified", table=name, files=self.client.table(name).verify().files
                )
        else:
            self.vacuum(random.choice(BUSY if draw < 0.85 else self.streams))

    def vacuum(self, name, starting=lambda: None):
        """Gives False if it could not keep up with the table's history, and so did nothing."""
        return self._vacuum(self.client.table(name), [name], starting)

    def _vacuum(self, target, names, starting=lambda: None):
        began = now()
        if all(map(self._audit, names)) and now() - began < self.options.retention / 2:
            starting()
            report = target.vacuum(full=random.random() < 0.2)
            counts = ["versions_expired", "data_files", "orphan_files", "metadata_files"]
            self.client.note("vacuumed", counts={what: getattr(report, what) for what in counts})
            return True
        return False

    def _audit(self, name):
        mark = self._marks / name
        after = int(mark.read_text()) if mark.exists() else 0
        with self.client.doing("read", table=name, asked=after):
            draft = self._marks / secrets.token_hex(8)
            draft.write_text(str(self.client.audit(name, after)))
            draft.replace(mark)
            return True
        return False


class Auditor(Cleaner):
    """Keeps one busy table's notes fresh, since a cleaner that thaws may expire much at once."""

    pace = 1.0

    def turn(self):
        self._audit(BUSY[self.number])


class Analyst(Actor):
    read_only = True

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.pace = self.options.analysts / self.options.reads

    def turn(self):
        ways = [self.latest, self.latest, self.old, self.as_of, self.snapshot, self.snapshot]
        random.choice([*ways, self.pinned])()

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
        if pins := self.client.lake.pins():
            self.read_pin(random.choice(pins).name)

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


def cast(options):
    """Everyone at one site, as (kind, number)."""
    named = options.streams // 4
    counts = {
        Stream: options.streams - named,
        NamedStream: named,
        Merger: options.mergers,
        Compactor: options.compactors,
        Cleaner: options.cleaners,
        Analyst: options.analysts,
        Teller: options.tellers,
        Tinkerer: options.tellers,
        Auditor: len(BUSY),
        Pinner: 2,
        Namer: 2,
    }
    return [(kind, number) for kind, count in counts.items() for number in range(count)]
