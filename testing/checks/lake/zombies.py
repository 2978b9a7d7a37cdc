"""Clients that freeze at a chosen step of one call, while the rest of the load goes on.

A zombie reaches the store through a proxy in its own process. At the chosen moment the proxy stops
the whole process, with a request not yet delivered or a reply not yet read.
"""

import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from dataclasses import replace
from functools import partial

from . import actors, marks, readers, sql, upkeep
from .gate import Gate

# A call that retries a lot, or deletes many files, has more. It is frozen at its first ones only.
MOMENTS = 32
CALLS = [
    "direct", "inbox", "relay", "steady", "merge", "transaction", "transfer", "restore",
    "pin", "compact", "vacuum",
]  # fmt: skip
MORE_CALLS = ["sql", "trim"]


class Freezer:
    """The moments are before and after each write, and after the first read that follows one."""

    def __init__(self, recorder, options):
        self._recorder, self._options, self._lock = recorder, options, threading.Lock()
        self.disarm()

    def arm(self, moment, case, cleaning=(), only=""):
        """Counts the requests whose paths contain `only`. A cleaner names its tables."""
        self._cleaning, self._only = cleaning, only
        self._left, self._case, self._seen, self._wrote = moment, case, set(), True

    def disarm(self):
        self.arm(-1, None)

    def passing(self, when, method, path):
        with self._lock:
            reading = method in ("GET", "HEAD")
            if self._only not in path or (reading and (when == "before" or not self._wrote)):
                return
            if not reading and (when, path) in self._seen:  # a hedged copy
                return
            self._seen.add((when, path))
            self._wrote, self._left = not reading, self._left - 1
            if self._left == -1:
                self._freeze(f"{when} {method} {path}")

    def _freeze(self, where):
        self._recorder.note("fault", name=f"zombie {self._case}", where=where)
        orders = [self._options.freeze, os.getpid(), self._options.out, *self._cleaning]
        alarm = subprocess.Popen([sys.executable, "-I", marks.__file__, *map(str, orders)])
        signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
        alarm.wait()


def cases(options):
    """Each call, at each moment, on tables with a short (0) and a long (1) retention and grace."""
    grid = list(itertools.product(range(options.moments), options.calls.split(","), (0, 1)))
    return random.Random(0).sample(grid, min(options.zombie_cases, len(grid)))


def _call(call, long, make, arm):
    """Warms a handle, so that the moments are those of the call, and then makes the call."""
    hot = f"stream{long}"
    if call in ("direct", "inbox", "relay", "steady"):
        writer = make(actors.Stream, via={"steady": "direct", "relay": "auto"}.get(call, call))
        # A run of commits on a calm table earns a hold, which skips the floor read.
        name, warm_ups = (f"stream{4 + long}", 8) if call == "steady" else (hot, 1)
        for _ in range(warm_ups):
            writer.client.write(name, writer.append())
        arm()
        writer.client.write(name, writer.append())
        writer.client.write(name, writer.append())
        return
    kinds = {"pin": readers.Pinner, "compact": upkeep.Compactor, "transfer": actors.Teller}
    kinds |= {"vacuum": upkeep.Cleaner, "trim": upkeep.Cleaner, "sql": sql.SqlWriter}
    actor = make(kinds.get(call, actors.Tinkerer))
    actor.client.write(hot, actor.append())
    if call == "vacuum":
        name = random.choice([hot, hot, f"stream{2 + long}", f"yard{long}"])
        any(actor.vacuum(name, starting=lambda: arm([name])) for _ in range(5))
        return
    if call == "trim":
        lake_log = f"{actor.options.lake.removeprefix('s3:/')}/lake/"
        any(actor.vacuum_lake(lambda: arm(actor.everything, lake_log)) for _ in range(5))
        return
    arm()
    {
        "merge": lambda: actor.change(hot, actor.options.merge_keys, 0),
        "transaction": lambda: actor.client.transact(
            {name: [actor.append()] for name in (hot, f"stream{2 + long}")}
        ),
        "transfer": lambda: actor.turn(),
        "sql": lambda: actor.transfer(),
        "restore": lambda: actor.restore(f"yard{long}"),
        "pin": lambda: actor.pin(ttl=actor.options.freeze + 60),
        "compact": lambda: actor.compact(f"stream{2 + long}"),
    }[call]()


def run(place, recorder, options, share):
    freezer = Freezer(recorder, options)
    gated = replace(place, endpoints=Gate(place.endpoints, freezer.passing).url)
    witness = actors.Actor(place, recorder, options).client

    def make(kind, via="direct"):
        return kind(gated, recorder, options, via=via)

    time.sleep(random.uniform(0, options.freeze / 4))
    for moment, call, long in share:
        with witness.doing("zombie"):
            _call(call, long, make, partial(freezer.arm, moment, call))
        freezer.disarm()
