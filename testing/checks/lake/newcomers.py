"""Handles that have seen nothing yet, and so go by summaries and labels, on busy tables."""

import random
import secrets
import threading
from contextlib import suppress

import ledgerline as ll

from ..record import sleep
from .actors import Actor, Cold
from .readers import Analyst, Pinner
from .tables import SCHEMA

# A reader trusts a pin's label only if the pin is far from its end.
MONTH = 30 * 86400
STEPS = 40


class Newcomer(Cold, Analyst):
    """Makes each read through a new handle."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace = 0.5


class Archivist(Pinner):
    """Pins for a month, and reads each pin as a newcomer."""

    def pin(self, ttl=MONTH):
        super().pin(ttl)

    def read_pin(self, pin):
        self.client = self.connect()
        super().read_pin(pin)


class Story:
    """What some names have stood for, step by step. The last step may still be under way.

    A state maps a table's name to the sorted tags of its rows, and "pin" to such a map.
    """

    def __init__(self):
        stem = f"race-{secrets.token_hex(6)}"
        self.names, self.pin = [f"{stem}-{letter}" for letter in "abc"], stem
        self.states, self.acknowledged, self.over = [{}], 0, False

    def take(self, step, after):
        self.states.append(after)
        step()
        self.acknowledged += 1

    def answers(self, since, names):
        """What a read of these tables, or else of the pin, may have found since a step."""
        if not names:
            return [state.get("pin") for state in self.states[since:]]
        return [
            {name: state[name] for name in names} if state.keys() >= set(names) else None
            for state in self.states[since:]
        ]


class Shuffler(Actor):
    """Swaps, drops and reuses the names of busy tables and of a pin, while others read them.

    It alone changes them, so each read must show one state that they had while the read ran.
    """

    def turn(self):
        story = Story()
        work = [(self._chatter, name) for name in story.names]
        work += [(self._watch, habit) for habit in ("new", "new", "steady", "drowsy")]
        threads = [threading.Thread(target=w, args=(story, how), daemon=True) for w, how in work]
        for thread in threads:
            thread.start()
        try:
            for _ in range(STEPS):
                story.take(*self._next_step(story))
                sleep(random.choice([0, 0, 0.3, 2]))
        finally:
            story.over = True
            for thread in threads:
                thread.join()

    def _next_step(self, story):
        lake, state = self.client.lake, story.states[-1]
        taken = [name for name in story.names if name in state]
        free = [name for name in story.names if name not in state]

        def without(key):
            return {name: held for name, held in state.items() if name != key}

        if len(taken) < 2:
            name = random.choice(free)
            return lambda: lake.create_table(name, SCHEMA), state | {name: []}
        draw, old = random.random(), random.choice(taken)
        if draw < 0.3 or not all(state[name] for name in taken):
            tags = {name: secrets.randbits(32) for name in taken}
            after = {name: sorted([*state[name], tag]) for name, tag in tags.items()}
            return lambda: self._append(tags), state | after
        if draw < 0.6:
            return lambda: lake.rename_table(old, free[0]), without(old) | {free[0]: state[old]}
        if draw < 0.66:
            return lambda: lake.drop_table(old), without(old)
        if "pin" not in state:
            return lambda: lake.snapshot(taken).pin(story.pin, MONTH), state | {"pin": state}
        if draw < 0.75:
            return lambda: self._pin_in_vain(story, taken), state
        return lambda: lake.unpin(story.pin), without("pin")

    def _append(self, tags):
        with self.client.lake.transaction() as tx:
            for name, tag in tags.items():
                tx.table(name).append([{"id": 0, "tag": tag, "n": 0, "lane": 0}])

    def _pin_in_vain(self, story, names):
        with suppress(ll.AlreadyExistsError):
            self.client.lake.snapshot(names).pin(story.pin, MONTH)
            self.client.note("lifecycle", pin=story.pin, found="made twice", allowed=[])

    def _chatter(self, story, name):
        """Keeps a table busy, with rows that nobody reads."""
        client = self.connect()
        while not story.over:
            with client.doing("shuffler"), suppress(ll.NotFoundError, ll.ConflictError):
                client.lake.table(name).append([{"id": 0, "tag": 0, "n": 0, "lane": 1}])
            sleep(0.05)

    def _watch(self, story, habit):
        client = self.connect()
        while not story.over:
            client = self.connect() if habit == "new" else client
            with client.doing("shuffler"):
                self._look(story, client, random.sample(story.names, random.choice([0, 1, 2, 2])))
            sleep(random.uniform(0, 8 if habit == "drowsy" else 0.2))

    def _look(self, story, client, names):
        since, found = story.acknowledged, None
        with suppress(ll.NotFoundError):
            snapshot = client.lake.snapshot(names) if names else client.lake.snapshot(pin=story.pin)
            found = {name: _tags(snapshot.table(name)) for name in snapshot.versions}
        asked = names or story.pin
        client.note("lifecycle", asked=asked, found=found, allowed=story.answers(since, names))


def _tags(table):
    return sorted(table.scan(where="lane = 0").to_arrow()["tag"].to_pylist())
