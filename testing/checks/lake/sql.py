"""Clients that speak SQL, on the same tables and rows as the others."""

import random
from functools import partial

import pyarrow.compute as pc

from ..record import now
from . import rows
from .actors import Actor
from .client import Client, digest_of_rows, new_tag
from .readers import Analyst
from .tables import ACCOUNTS, BANKS, BUSY, COUNTERS, HOT, YARDS

# Ways for a transaction to end with nothing saved.
DOOMS = ["ROLLBACK", "UPDATE bank0 SET n = n / (id - id); COMMIT", "DELETE FROM nowhere; COMMIT"]


def _values(columns):
    lines = zip(*(columns[column].tolist() for column in rows.COLUMNS), strict=True)
    return "VALUES " + ", ".join(map(str, lines))


def statement(name, tag, step):
    """A step as SQL. Where there are two ways to say it, either."""
    match step:
        case ["append", lane, count]:
            return f"INSERT INTO {name} {_values(rows.appended(tag, lane, count))}"
        case ["drop", lane, earlier]:
            return f"DELETE FROM {name} WHERE {rows.of_append(earlier, lane)}"
        case ["delete", low, count]:
            return f"DELETE FROM {name} WHERE {rows.in_range(low, count)}"
        case ["put", low, count, n]:
            new = _values(rows.keyed(tag, low, count, n))
            merge = f"""MERGE INTO {name} t USING ({new}) s(id, tag, n, lane) ON t.id = s.id
                WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
            return random.choice([merge, f"INSERT OR REPLACE INTO {name} {new}"])
        case ["add", key, 1, amount]:
            merge = f"""MERGE INTO {name} t USING (VALUES ({key}, {amount})) s(id, n) ON t.id = s.id
                WHEN MATCHED THEN UPDATE SET n = t.n + s.n, tag = {tag}"""
            update = f"UPDATE {name} SET n = n + ({amount}), tag = {tag} WHERE id = {key}"
            return random.choice([merge, update])


class SqlClient(Client):
    face = "sql"

    def write(self, name, step, tag=None):
        tag = tag or new_tag()

        def run():
            [result] = self.lake.sql(statement(name, tag, step)).to_arrow().to_pylist()
            return {name: result["version"]}

        return self._attempt(run, now(), {"tag": tag, "steps": {name: [step]}, "token": {}})

    def script(self, steps, doom=None):
        """BEGIN, the steps and COMMIT, in one call."""
        tag = new_tag()
        lines = [statement(name, tag, step) for name in steps for step in steps[name]]
        begin = random.choice(["BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE"])
        text = "; ".join([begin, *lines, doom or "COMMIT"])
        facts = {"tag": tag, "steps": steps, "token": {}, "doomed": bool(doom)}
        if doom == "ROLLBACK":
            attempt = self._sending(now(), facts)
            self.note("reply", attempt=attempt, outcome="refused")
            return self.lake.sql(text)

        def run():
            return {r["table"]: r["version"] for r in self.lake.sql(text).to_arrow().to_pylist()}

        return self._attempt(run, now(), facts)

    def _step(self, tx, name, tag, step):
        tx.sql(statement(name, tag, step))


class SqlWriter(Actor):
    pace = 0.4
    speaks = SqlClient

    def turn(self):
        ways = [self.insert, self.count_up, self.transfer, self.transfer, self.change, self.spoil]
        random.choice([*ways, lambda: self.client.script(self.appends())])()

    def insert(self):
        name, step, tag = self.some_stream(), self.append(), new_tag()
        if (
            self.client.write(name, step, tag) == "saved"
            and random.random() < 0.3
            and self.thorough()
        ):
            self.client.write(name, ["drop", step[1], tag])

    def count_up(self):
        name = self.affordable(random.choice(HOT + YARDS))
        self.client.write(name, ["add", random.randrange(COUNTERS), 1, 1])

    def _moves(self):
        amount = random.randint(1, 50)
        moves = zip(random.sample(BANKS, 2), [-amount, amount], strict=True)
        return {name: [["add", random.randrange(ACCOUNTS), 1, move]] for name, move in moves}

    def transfer(self):
        self.client.script(self._moves())

    def spoil(self):
        self.client.script(self._moves() | self.appends(), doom=random.choice(DOOMS))

    def change(self):
        """Merges and deletes on the keys that the tinkerers fight over."""
        low, count = COUNTERS + random.randrange(48), random.randint(1, 12)
        step = random.choice([["put", low, count, random.randrange(100)], ["delete", low, count]])
        steps = {random.choice(YARDS): [step, ["put", low + count, 1, 0]]}
        self.client.transact(steps, work=random.uniform(0, 0.2))


class Sentry(Actor):
    """Reads an account in one bank and writes it in another, while others do the reverse."""

    speaks = SqlClient

    def turn(self):
        (watched, written), key = random.sample(BANKS[:2], 2), ACCOUNTS - 1
        began, tx = now(), self.client.lake.transaction("serializable")
        tx.sql(f"SELECT n FROM {watched} WHERE id = {key}").to_arrow()
        only_read = {"table": watched, "key": key, "saw": tx.table(watched).version()}
        steps = {written: [["add", key, 1, 0]]}
        self.client.transact(steps, tx=tx, began=began, work=random.random(), only_read=only_read)


class Query:
    """A SELECT that looks like a scan of a known version."""

    def __init__(self, sql, source, version, where=None):
        self._sql, self._rest, self.version = sql, f"FROM {source} WHERE {where or True}", version

    def to_arrow(self):
        return self._sql(f"SELECT * {self._rest}").to_arrow()

    def count(self):
        return self._sql(f"SELECT count(*) {self._rest}").to_arrow()[0][0].as_py()


class SqlAnalyst(Analyst):
    speaks = SqlClient

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace = 0.5

    def turn(self):
        random.choice([self.all_banks, self.all_banks, self.by_version, self.in_snapshot])()

    def all_banks(self):
        """One statement, which does not say what versions it read."""
        query = " UNION ALL ".join(f"SELECT '{name}' AS bank, * FROM {name}" for name in BANKS)
        with self.client.doing("read"):
            began, found = now(), self.client.lake.sql(query).to_arrow()
            digests = {b: digest_of_rows(found.filter(pc.field("bank") == b)) for b in BANKS}
            self.client.note("statement", began=began, digests=digests)

    def by_version(self):
        name = self.affordable(self._table())
        version = max(0, self.client.table(name).version() - random.randrange(30))
        with self.client.doing("read", table=name, asked=version):
            scan = partial(Query, self.client.lake.sql, f"{name} VERSION AS OF {version}", version)
            self.client.read(name, scan, self._part(name), now(), how="version", asked=version)

    def in_snapshot(self):
        with self.client.doing("read"):
            began, snapshot = now(), self.client.lake.snapshot(BUSY)
            self.client.note("snapshot", versions=snapshot.versions, began=began, how="latest")
            for name in map(self.affordable, random.sample(BUSY, 2)):
                scan = partial(Query, snapshot.sql, name, snapshot.versions[name])
                self.client.read(name, scan, self._part(name), began, how="snapshot")
