"""Changes and reads by key, among everyone else's writes."""

import random
import re
from pathlib import Path

import numpy as np

from ..record import now
from .actors import Actor
from .client import new_tag
from .tables import ACCOUNTS, BANKS, COUNTERS, HOT, YARDS

SHARDS = 64


class Changer(Actor):
    """Half of its keys are among the first few, so that changes often meet."""

    pace = 0.25

    def turn(self):
        if random.random() < 0.1:
            return self.clobber(random.choice(HOT))
        if random.random() < 0.25:
            return self.retag(random.choice(BANKS))
        name = random.choice(HOT + HOT + YARDS)
        keys = self.options.merge_keys if name in HOT and random.random() < 0.5 else 12
        low, count = COUNTERS + random.randrange(4 * keys), int(min(keys, 2000) ** random.random())
        step = [random.choice(["put", "apply"]), low, count, random.randrange(100)]
        step = ["remove", low, count] if random.random() < 0.25 else step
        since = self._recent(name, 8) if random.random() < 0.3 else None
        self.client.write(name, step, since=since)
        self.get(name, {"low": low, "count": count + 2})

    def _recent(self, name, versions):
        return max(1, self.client.table(name).version() - random.randrange(versions))

    def retag(self, name):
        """An upsert that leaves out the balances, which transfers are changing meanwhile."""
        count = random.randint(1, 3)
        low = random.randint(0, ACCOUNTS - count)
        since = self._recent(name, 8) if random.random() < 0.2 else None
        self.client.write(name, ["retag", low, count], since=since)
        self.get(name, {"low": low, "count": count})

    def clobber(self, name):
        """A stale upsert of an appended key. A large append does not list its keys."""
        since, tag, (_, lane, count) = self.client.table(name).version(), new_tag(), self.append()
        if self.client.write(name, ["append", lane, random.choice([count, 3000])], tag) == "saved":
            self.client.write(name, ["clobber", lane, tag], since=since)

    def get(self, name, part):
        keys = {"id": np.random.permutation(part["count"]) + part["low"]}
        facts = {"asked": self._recent(name, 50)} if random.random() < 0.5 else {}
        with self.client.doing("read", table=name, **facts):
            began, view = now(), self.client.table(name).at(facts.get("asked"))
            how = "version" if facts else "latest"
            self.client.read(name, lambda where: view.get(keys), part, began, how=how, **facts)
            self.client.note("got", table=name)


class Sharer(Actor):
    """Streams so many keys into a large table that maintainers with little memory must share it."""

    pace = 0.5
    timeouts = (None,)
    ROWS, KEYS = 300_000, 8000
    is_filled = is_shared = False

    def turn(self) -> None:
        name = HOT[self.number % len(HOT)]
        if not self.is_filled:
            self.is_filled = self.client.write(name, ["put", ACCOUNTS, self.ROWS, 0]) == "saved"
            return
        low, count = ACCOUNTS + random.randrange(self.ROWS), random.randint(1, 2 * self.KEYS)
        step = [random.choice(["put", "put", "apply"]), low, count, random.randrange(100)]
        self.client.write(name, step)
        with self.client.doing("read", table=name):
            self.client.count(name, self.client.table(name).scan, now(), how="latest")
        if not self.is_shared and self._has_been_shared():
            self.is_shared = True
            self.client.note("shared", table=name)

    def _has_been_shared(self) -> bool:
        logs = Path(self.options.out).glob("maintainer*.log")
        said = "".join(log.read_text(errors="replace") for log in logs)
        return any(
            int(count) < SHARDS for count in re.findall(r"read the keys.*shards=(\d+)", said)
        )
