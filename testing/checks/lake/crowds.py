"""Readers that are slow or many. Their calls must end, and with answers while no fault is on."""

import random
import secrets
from contextlib import contextmanager

from ..record import now
from . import rows
from .readers import Analyst
from .tables import HOT

ROUND_TRIPS = (1.0, 2.0)  # seconds, which stragglers take in turn
MOST_ROUND_TRIPS = 50
WRITERS = 4


class Timed(Analyst):
    within = 5.0

    @contextmanager
    def timed(self, names):
        call, who = secrets.token_hex(8), type(self).__name__
        self.client.note("asked", call=call, who=who, within=self.within, tables=names)
        outcome = {"error": None}
        try:
            yield outcome
        except Exception as error:
            outcome["error"] = type(error).__name__
            raise
        finally:
            self.client.note("answered", call=call, **outcome)

    def turn(self):
        client = self.connect() if random.random() < 0.3 else self.client
        names, began = random.sample(HOT, random.choice([1, 1, 2])), now()
        with client.doing("read"):
            with self.timed(names):
                snapshot = client.lake.snapshot(names)
            client.note("snapshot", versions=snapshot.versions, began=began, how="latest")
            scan, part = snapshot.table(names[0]).scan, {"lane": random.randrange(rows.LANES)}
            if random.random() < self.fetches:
                client.read(names[0], scan, part, began, how="snapshot")
            else:
                client.count(names[0], scan, began, how="snapshot")


class Straggler(Timed):
    """So far from the store that a hot table gains more in a round trip than it can ask for."""

    timeouts, fetches = (None,), 0.3

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace, self.within = 1.0, MOST_ROUND_TRIPS * round_trip(self.options.index)


def round_trip(index):
    return ROUND_TRIPS[index % len(ROUND_TRIPS)]


class Visitor(Timed):
    """One of hundreds in a process, each with a handle of its own."""

    timeouts, fetches = (10, None), 0.03

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace = self.options.crowd / self.options.crowd_reads


class Host(Visitor):
    """Writes from the visitors' process."""

    read_only = False

    def __init__(self, *arguments):
        super().__init__(*arguments, "auto")
        self.pace = 1.0

    def turn(self):
        name = self.some_stream()
        with self.timed([name]) as outcome:
            if (reply := self.client.write(name, self.append())) != "saved":
                outcome["error"] = reply
