"""Stages keep sums by name beside random writes and changes of columns. They lag, die and race."""

import contextlib
import copy
import random

import ledgerline as ll
import pyarrow as pa
import pytest

SIGNS = {"insert": 1, "update_postimage": 1, "delete": -1, "update_preimage": -1}
# A rename never takes these names away, since a subscriber of all columns must follow that itself.
WATCHED = ["a", "b"]
NAMES = [*WATCHED, "c", "d"]


class Writer:
    """Changes the table, and notes each version as `{name: {id: value}}`."""

    def __init__(self, lake, dice):
        self.lake, self.dice, self.ids = lake, dice, iter(range(10**6))
        lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, c BIGINT)")
        self.now = {name: {} for name in ("id", "a", "b", "c")}
        self.versions = {0: copy.deepcopy(self.now)}

    def step(self):
        dice, table = self.dice, self.lake.table("t")
        name, free = dice.choice(NAMES), [it for it in NAMES if it not in self.now]
        match dice.choice(["rows", "rows", "transaction", "columns", "columns", "restore"]):
            case "rows":
                self.write(self.lake, table)
            case "transaction":
                with self.lake.transaction() as transaction:
                    for _ in range(2):
                        self.write(transaction, transaction.table(table))
            case "restore":
                version = dice.choice(list(self.versions)[-4:])
                table.restore(version)
                self.now = copy.deepcopy(self.versions[version])
            case _ if name in free:
                self.now[name] = {}
                if dice.random() < 0.5:
                    table.add_column(pa.field(name, pa.int64()))
                else:
                    table.append([self.put(next(self.ids))], merge_schema=True)
            case _ if name not in WATCHED and free:
                table.rename_column(name, new := dice.choice(free))
                self.now[new] = self.now.pop(name)
            case _ if dice.random() < 0.5:
                self.lake.sql(f"ALTER TABLE t DROP COLUMN {name}, ADD COLUMN {name} BIGINT")
                self.now[name] = {}
            case _:
                table.drop_column(name)
                del self.now[name]
        self.versions[table.version()] = copy.deepcopy(self.now)

    def put(self, id):
        row = {name: self.dice.randrange(1, 1000) for name in self.now} | {"id": id}
        for name, value in row.items():
            self.now[name][id] = value
        return row

    def write(self, scope, table):
        id, how = self.dice.choice([*self.now["id"], next(self.ids)]), self.dice.random()
        if id not in self.now["id"] or how < 0.3:
            table.append([self.put(next(self.ids))])
        elif how < 0.6:
            table.upsert([self.put(id)])
        elif how < 0.9:
            values = ", ".join(f"{name} = {it}" for name, it in self.put(id).items())
            scope.sql(f"UPDATE t SET {values} WHERE id = {id}")
        else:
            table.delete(keys={"id": [id]})
            for values in self.now.values():
                values.pop(id, None)


class Stage:
    """One process of a name. It saves its sums and its place together."""

    def __init__(self, lake, names, options):
        self.lake, self.names, self.options, self.subscription = lake, names, options, None

    def step(self, dies):
        """Gives the version that it has saved, if any."""
        table, stale = self.lake.table("t"), []
        if self.subscription is None:
            self.subscription = table.subscribe(0, name="sums", old_rows=True, **self.options)
        try:
            changes = self.subscription.poll(60)
        except ll.LedgerlineError as stop:
            stale = stop.columns
            self.subscription.accept(stop.version)
            changes = self.subscription.poll(60)
        sums = self.sums()
        for row in changes.to_arrow().to_pylist():
            for name in self.names:
                sums[name] += SIGNS[row["_change_type"]] * (row.get(name) or 0)
        for name in set(stale) & set(self.names):
            rows = table.at(changes.through).scan().to_arrow().to_pylist()
            sums[name] = sum(row.get(name) or 0 for row in rows)
        if not dies:
            with contextlib.suppress(ll.FencedError):
                with self.lake.transaction() as transaction:
                    transaction.table("sums").upsert({"name": list(sums), "n": list(sums.values())})
                    changes.done(transaction)
                return changes.through
        self.subscription = None

    def sums(self):
        saved = self.lake.table("sums").scan().to_arrow().to_pylist()
        return dict.fromkeys(self.names, 0) | {it["name"]: it["n"] for it in saved}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("listed", [None, ["a", "c"]])
def test_sums_by_name_are_right_at_every_place(lake, listed, seed):
    dice, place = random.Random(seed), 0
    writer, names = Writer(lake, dice), listed or WATCHED
    lake.sql("CREATE TABLE sums (name TEXT PRIMARY KEY, n BIGINT)")
    twins = [Stage(lake, names, {"columns": listed} if listed else {}) for _ in range(2)]
    for _ in range(20):
        for _ in range(dice.randint(1, 4)):
            writer.step()
        # With a last row to wait for, no poll depends on time.
        last = lake.table("t").append([writer.put(next(writer.ids))]).version
        writer.versions[last] = copy.deepcopy(writer.now)
        while place < last:
            stage = dice.choice(twins)
            if saved := stage.step(dies=dice.random() < 0.2):
                assert saved > place
                place, then = saved, writer.versions[saved]
                due = {name: sum(then[name].values()) for name in names if name in then}
                assert due.items() <= stage.sums().items(), place
