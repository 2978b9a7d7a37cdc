"""Changes by key that read nothing, and reads by key, among everyone else's writes."""

import random

import numpy as np

from ..record import now
from .actors import Actor
from .tables import COUNTERS, HOT, YARDS


class Changer(Actor):
    """Half of its keys are among the first few, so that changes often meet."""

    pace = 0.25

    def turn(self):
        name = random.choice(HOT + HOT + YARDS)
        keys = self.options.merge_keys if name in HOT and random.random() < 0.5 else 12
        low, count = COUNTERS + random.randrange(4 * keys), int(min(keys, 2000) ** random.random())
        table, n = self.client.table(name), random.randrange(100)
        step = random.choice([["put", low, count, n], ["apply", low, count, n]])
        step = ["remove", low, count] if random.random() < 0.25 else step
        if random.random() < 0.3:
            self.client.write(name, step, since=max(1, table.version() - random.randrange(8)))
        else:
            self.client.write(name, step)
        self.get(name, {"low": low, "count": count + 2})

    def get(self, name, part):
        table, began = self.client.table(name), now()
        keys = {"id": np.random.permutation(part["count"]) + part["low"]}
        facts = {"asked": max(1, table.version() - random.randrange(50))}
        facts = random.choice([facts, {}])
        with self.client.doing("read", table=name, **facts):
            view, how = table.at(facts.get("asked")), "version" if facts else "latest"
            self.client.read(name, lambda where: view.get(keys), part, began, how=how, **facts)
            self.client.note("got", table=name)
