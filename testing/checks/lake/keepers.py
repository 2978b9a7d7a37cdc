"""Retention and grace that change while cleaners are frozen, and cleaners that start cold."""

import random
import secrets
import threading
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import ledgerline as ll

from ..record import now, sleep
from ..rig.process import Process
from .actors import Actor, Cold, Stream
from .client import patiently
from .gate import gated
from .tables import LONG, SCHEMA
from .upkeep import Cleaner

BRIEF = 2  # seconds of retention and grace
OVERDUE = BRIEF + 8  # by when cleanup may take what has those
CLEANERS, MOMENTS = 8, 40
PATIENCE = 60


def row(tag):
    return [{"id": 0, "tag": tag, "n": 0, "lane": 0}]


def tags(scan):
    return sorted(scan.to_arrow()["tag"].to_pylist())


class Vacuum:
    """A slot for one `ledgerline vacuum` after another, each frozen at a chosen request."""

    def __init__(self, place, recorder, options, name):
        self._place, self._lock, self._left = gated(place, self._passing), threading.Lock(), -1
        self._recorder, self._options, self._name = recorder, options, name

    def start(self, table, moment):
        command = [self._options.binary, "--lake", self._place.uri, "vacuum", table]
        with self._lock:
            self._left, self.frozen = moment, False
            self.process = Process(self._name, command, self._options.out, self._place.variables())
            self.process.start()

    def kill(self):
        with self._lock:
            self._left = -1
            self.process.kill()

    def over(self):
        return self.process.exit_code() is not None

    def _passing(self, when, method, path):
        with self._lock:
            self._left -= when == "before"
            if self._left == -1 and when == "before":
                self.process.freeze()
                self.frozen = True
                self._recorder.note("fault", name="zombie across a change", where=path)


def wait_for(condition):
    deadline = now() + PATIENCE
    while not condition() and now() < deadline:
        sleep(0.1)


class Keeper(Actor):
    """Raises a table's retention and grace behind frozen cleaners, and later lowers them again."""

    timeouts = (10, None)

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        names = [f"keeper{number}-vacuum{n}" for n in range(CLEANERS)]
        self._vacuums = [Vacuum(place, recorder, options, name) for name in names]

    def turn(self):
        with suppress(ll.ExpiredError):  # any call may outlast a brief span; `_ask` is what counts
            self._raise_and_lower()

    def _raise_and_lower(self):
        lake, name = self.client.lake, f"race-{secrets.token_hex(6)}"
        with self._setting(name, retention=BRIEF, grace=BRIEF) as spans:
            table = lake.create_table(name, SCHEMA, **spans)
        table.append(row(0))
        raised = random.choice([["retention", "grace"]] * 2 + [["retention"], ["grace"]])
        with self._cleaners_frozen(name):
            with self._setting(name, **dict.fromkeys(raised, LONG)) as spans:
                table.configure(**spans)
            began, versions = now(), [table.version()]
            versions += [table.overwrite(row(tag)).version for tag in (1, 2)]
            lake.snapshot([name]).pin(name, LONG)
            table.overwrite(row(3))
            staged = table.stage(row(4))
            sleep(OVERDUE)
        cold = self.connect().lake
        ask, scan = partial(self._ask, name, began), cold.table(name).scan
        for tag in (0, 1):
            ask("retention", [tag], partial(scan, version=versions[tag]))
        ask("pin", [2], lambda: cold.snapshot(pin=name).table(name).scan())
        ask("grace", [3, 4], scan, first=lambda: table.commit(staged))
        lake.unpin(name)
        with self._setting(name, retention=BRIEF, grace=BRIEF) as spans:
            table.configure(**spans)
        lake.drop_table(name)

    @contextmanager
    def _setting(self, table, **spans):
        """A change that fails may still land, but then the table is left alone."""
        began = now()
        yield spans
        self.client.note("spans", table=table, began=began, spans=spans)

    @contextmanager
    def _cleaners_frozen(self, table):
        with ExitStack() as stack:
            moments = random.sample(range(MOMENTS), CLEANERS)
            for vacuum, moment in zip(self._vacuums, moments, strict=True):
                vacuum.start(table, moment)
                stack.callback(vacuum.kill)
            wait_for(lambda: all(vacuum.frozen or vacuum.over() for vacuum in self._vacuums))
            yield
            for vacuum in self._vacuums:
                vacuum.process.thaw()
            wait_for(lambda: all(vacuum.over() for vacuum in self._vacuums))

    def _ask(self, table, since, span, expected, scan, first=lambda: None):
        """Asks for something that `span` protects from the time `since` on."""
        try:
            first()
            found = patiently(lambda: tags(scan()))
        except (ll.ExpiredError, ll.NotFoundError):
            found = None
        facts = {"span": span, "since": since, "expected": expected, "found": found}
        self.client.note("sought", table=table, **facts)


class ColdStream(Cold, Stream):
    """Each commit is the first of a new handle, which must ask the store for the time."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace = 0.5


class ColdCleaner(Cold, Cleaner):
    """Likewise, for each vacuum."""
