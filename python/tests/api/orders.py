"""Random writes with a plain model of each, for tests that look for an order which explains a race.

A table is a sorted list of rows `(id, a, b)`, and a lake is a dict of tables.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

import ledgerline as ll

KEYS = range(8)
NAMES = "wxyz"
COLUMNS = ("id", "a", "b")


@dataclass
class Write:
    kind: str
    table: str
    keys: list[int]
    make: Callable  # takes a table, or one of a transaction
    model: Callable  # takes rows, and gives rows

    def __repr__(self):
        return f"{self.kind} {self.table} {self.keys}"


def create(lake, dice, names):
    tables = {}
    for name in names:
        lake.sql(f"CREATE TABLE {name} (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT)")
        tables[name] = sorted(new_rows(dice, dice.sample(KEYS, 6)))
        lake.table(name).append(as_dicts(tables[name]))
    return tables


def read(lake, names):
    found = {name: lake.table(name).scan(columns=list(COLUMNS)).to_arrow() for name in names}
    return {
        name: in_order(zip(*it.to_pydict().values(), strict=True)) for name, it in found.items()
    }


def in_order(rows):
    return sorted(rows, key=repr)


def as_dicts(rows):
    return [dict(zip(COLUMNS, row, strict=True)) for row in rows]


def new_rows(dice, keys):
    return [(key, dice.randrange(1000), dice.randrange(1000)) for key in keys]


def without(rows, keys):
    return [row for row in rows if row[0] not in keys]


def plus(value, more):
    return None if None in (value, more) else value + more


def draw(dice, kind, name, rows):
    """A write of this kind. An append gives only keys that `rows` lack."""
    keys = dice.sample(KEYS, dice.randint(1, 2))
    if kind == "append":
        keys = [dice.choice([it for it in range(100) if it not in {row[0] for row in rows}][:3])]
    new, key = new_rows(dice, keys), keys[0]
    parts = [{"id": id, dice.choice("ab"): value} for id, value, _ in new]

    def lay_over(rows):
        old = {row[0]: it for row, it in zip(rows, as_dicts(rows), strict=True)}
        both = [old.get(it["id"], dict.fromkeys(COLUMNS)) | it for it in parts]
        return without(rows, keys) + [tuple(it.values()) for it in both]

    def bump(holds):
        return lambda rows: [(id, plus(a, 1) if holds(id) else a, b) for id, a, b in rows]

    make, model = {
        "append": (lambda it: it.append(as_dicts(new)), lambda rows: rows + new),
        "upsert": (lambda it: it.upsert(as_dicts(new)), lambda rows: without(rows, keys) + new),
        "partial": (lambda it: it.upsert(parts), lay_over),
        "remove": (lambda it: it.delete(keys={"id": keys}), lambda rows: without(rows, keys)),
        "update": (lambda it: it.update({"a": "a + 1"}, f"id = {key}"), bump(key.__eq__)),
        "update all": (lambda it: it.update({"a": "a + 1"}), bump(lambda _: True)),
        "delete": (
            lambda it: it.delete(f"id > {key}"),
            lambda rows: [row for row in rows if row[0] <= key],
        ),
        "empty": (lambda it: it.delete("true"), lambda _: []),
        "overwrite": (lambda it: it.overwrite(as_dicts(new)), lambda _: new),
    }[kind]
    return Write(kind, name, keys, make, model)


def commit(lake, writes):
    """Saves one write alone, or several as a transaction."""
    if len(writes) == 1:
        return writes[0].make(lake.table(writes[0].table))
    with lake.transaction() as transaction:
        for write in writes:
            write.make(transaction.table(write.table))


def after(tables, commits):
    tables = dict(tables)
    for write in (write for writes in commits for write in writes):
        tables[write.table] = write.model(tables[write.table])
    return {name: in_order(rows) for name, rows in tables.items()}


class Race:
    """A lake, a second handle for the job, and the commits that have overtaken the job."""

    def __init__(self, folder, seed):
        self.dice, self.lake = random.Random(seed), ll.open(folder)
        self.tables, self.commits = create(self.lake, self.dice, NAMES), []
        self.own, self.opens_first = ll.open(folder), self.dice.random() < 0.7
        self.most_tables = self.dice.choice([1, 2, 2])

    def begin(self, **options):
        job = self.own.transaction(**options)
        for name in NAMES * self.opens_first:
            job.table(name)
        return job

    def overtake(self, kinds, count):
        for _ in range(count):
            now = after(self.tables, self.commits)
            names = self.dice.sample(NAMES, self.dice.randint(1, self.most_tables))
            self.commits.append(
                [draw(self.dice, self.dice.choice(kinds), it, now[it]) for it in names]
            )
            commit(self.lake, self.commits[-1])

    def places(self):
        return [(self.commits[:at], self.commits[at:]) for at in range(len(self.commits) + 1)]
