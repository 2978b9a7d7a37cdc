"""Statements that stand alone, among streams that move rows into and out of their conditions."""

import random
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from time import monotonic

import ledgerline as ll

from ..record import sleep
from .client import Client, new_tag, patiently
from .rows import COLUMNS
from .scenes import Director

KEYS, LASTING, LANES = 24, 4, 3  # the first few keys always have a row
SECONDS = 6
# A condition and an assignment, which is None for a delete. Python reads them as SQL does.
STATEMENTS = {
    "count": ("lane = 1", ("n", "n + 1")),
    "count one": ("id = 5", ("n", "n + 1")),
    "shift": ("n % 2 = 0", ("lane", "(lane + 1) % 3")),
    "purge": (f"lane = 2 and id >= {LASTING}", None),
}
MERGE = """MERGE INTO {name} t USING (VALUES {values}) s(id, tag, n, lane) ON t.id = s.id
    WHEN MATCHED AND t.lane = 0 THEN DELETE
    WHEN MATCHED AND t.lane = 1 THEN UPDATE SET n = t.n + s.n
    WHEN NOT MATCHED THEN INSERT *"""
# It does what "count" does, by a source that keeps getting more rows of the same lane.
SOURCED = "UPDATE {name} SET n = n + 1 WHERE lane IN (SELECT lane FROM {source})"


def random_row(key):
    return {
        "id": key,
        "tag": new_tag(),
        "n": random.randrange(100),
        "lane": random.randrange(LANES),
    }


def some_rows(low=0):
    return [random_row(key) for key in random.sample(range(low, KEYS), random.randint(1, 4))]


def effect_of(table, step, later):
    """The row that each changed key gets, or None. `later` has the steps that changed each key."""
    match step:
        case ["put" | "append", rows]:
            return {it["id"]: it for it in rows}
        case ["remove", keys]:
            return dict.fromkeys(keys)
        case ["retag", key, tag]:
            return {key: table[key] | {"tag": tag}}
        case ["yield", rows, saw]:
            missed = {it["id"]: {v for at, v in later[it["id"]] if at > saw} for it in rows}
            if any(verbs and not verbs & {"put", "remove"} for verbs in missed.values()):
                raise ValueError(f"it was saved, though it missed {missed}")
            return {it["id"]: it for it in rows if not missed[it["id"]]}
        case ["merge", rows]:
            old = [(table[it["id"]], it) for it in rows if it["id"] in table]
            found = {it["id"]: it for it in rows if it["id"] not in table}
            found |= {it["id"]: None for it, _ in old if it["lane"] == 0}
            return found | {a["id"]: a | {"n": a["n"] + b["n"]} for a, b in old if a["lane"] == 1}
        case [verb]:
            where, values = STATEMENTS[verb]
            rows = [it for it in table.values() if eval(where.replace(" = ", " == "), {}, it)]
            return {it["id"]: values and it | {values[0]: eval(values[1], {}, it)} for it in rows}


def effects_ahead(past, floor):
    """What SOURCED may do. It ran on one version from `floor` on, and the later steps follow it.

    `past` has each version's step, its effect and its table."""
    for read in (it for it in past if it >= floor):
        effect = effect_of(past[read][2], ["count"], {})
        for step, theirs, _ in (it for version, it in past.items() if version > read):
            shared = effect.keys() & theirs.keys()
            if step[0] == "retag" and shared:
                effect[step[1]] |= {"tag": step[2]}
            elif step[0] in ("put", "remove"):
                effect = {key: it for key, it in effect.items() if key not in shared}
            elif shared:
                break
        else:
            yield effect


def _applied(table, effect):
    return {key: it for key, it in (table | effect).items() if it}


def _bag(rows):
    return Counter(tuple(it[column] for column in COLUMNS) for it in rows)


def differences(steps, changes, scans):
    """Runs the steps in the order of their versions. `changes` and `scans` go by version too."""
    table, shown, later, past = {}, Counter(), defaultdict(list), {}
    for version in sorted({*steps, *changes, *scans}):
        for it in changes.get(version, []):
            came = it["_change_type"] in ("insert", "update_postimage")
            (shown.update if came else shown.subtract)(_bag([it]))
        if step := steps.get(version):
            try:
                if step[0] == "sourced":
                    effects = list(effects_ahead(past, max(it for it in past if it <= step[1])))
                else:
                    effects = [effect_of(table, step, later)]
            except ValueError as error:
                return [f"{version}: {step}: {error}"]
            fitting = (it for it in effects if _bag(_applied(table, it).values()) == shown)
            effect = next(fitting, effects[-1])
            for key in effect:
                later[key].append((version, step[0]))
            table = _applied(table, effect)
            past[version] = step, effect, table
        due = _bag(table.values())
        for how, found in ("changes", shown), ("scan", _bag(scans.get(version, table.values()))):
            if found != due:
                lacking, spare = list(due - found), list(found - due)
                return [f"{version}: {steps.get(version)}: {how} lacks {lacking}, and has {spare}"]
    return []


class Redoer(Director):
    """Only one with a source may be refused. One maker is held up, at times past its lock."""

    scene = "redone statements"
    merge = MERGE
    refusals = (ll.UnavailableError,)

    def play(self):
        self._name, table = self.create(key=["id"])
        self._source, source = self.create()
        source.append([random_row(0) | {"lane": 1}])
        first = ["put", [random_row(key) for key in range(KEYS)]]
        self._saved, self._end = [(table.upsert(first[1]).version, first)], monotonic() + SECONDS
        roles = [self._stream] * 3 + [self._statement] * 2 + [self._yield, self._compact]
        roles.append(self._sourced)
        with ExitStack() as stack, ThreadPoolExecutor(len(roles) + 1) as pool:
            ways = random.choices(["auto", "auto", "inbox", "direct"], k=len(roles))
            lakes = [Client(self.place, self.recorder, via).lake for via in ways]
            lakes = map(stack.enter_context, [*lakes, self.behind_the_gate()])
            cast = zip([*roles, self._statement], lakes, strict=True)
            calls = [pool.submit(self._repeat, role, lake) for role, lake in cast]
            while monotonic() < self._end:
                sleep(random.random())
                with self.holding(lambda *_: True):
                    sleep(random.choice([0.1, 0.3, 1.5]))
        for call in calls:
            call.result()
        return patiently(lambda: self._judge(table)), [[]]

    def _repeat(self, role, lake):
        table = patiently(lambda: lake.table(self._name))
        while monotonic() < self._end:
            with suppress(*self.refusals):
                role(lake, table)
            sleep(random.random() / 20)

    def _send(self, step, call):
        if version := self.settled(call):
            self._saved.append((version, step))

    def _stream(self, lake, table):
        rows, new, tag = some_rows(), [random_row(KEYS + new_tag())], new_tag()
        keys, key = [it["id"] for it in some_rows(LASTING)], random.randrange(LASTING)
        put = ["put", rows], lambda: table.upsert(rows).version
        ways = [
            (["append", new], lambda: table.append(new).version),
            (["remove", keys], lambda: table.delete(keys={"id": keys}).version),
            (["retag", key, tag], lambda: table.upsert([{"id": key, "tag": tag}]).version),
        ]
        self._send(*random.choice([put, put, *ways]))

    def _statement(self, lake, table):
        def sql(text):
            return lambda: lake.sql(text).to_arrow()["version"][0].as_py()

        if random.random() < 0.3:
            rows = some_rows(LASTING)
            values = ", ".join(str(tuple(it.values())) for it in rows)
            return self._send(
                ["merge", rows], sql(self.merge.format(name=self._name, values=values))
            )
        verb, (where, values) = random.choice(list(STATEMENTS.items()))
        if values:
            column, value = values
            text = f"UPDATE {self._name} SET {column} = {value} WHERE {where}"
            ways = [sql(text), lambda: table.update({column: value}, where).version]
        else:
            text = f"DELETE FROM {self._name} WHERE {where}"
            ways = [sql(text), lambda: table.delete(where).version]
        return self._send([verb], random.choice(ways))

    def _sourced(self, lake, table):
        def run():
            text = SOURCED.format(name=self._name, source=self._source)
            return lake.sql(text).to_arrow()["version"][0].as_py()

        def feed():
            sleep(random.random() / 20)
            with suppress(ll.UnavailableError, ll.CommitUnknownError):
                lake.table(self._source).append([random_row(0) | {"lane": 1}])

        with ThreadPoolExecutor(1) as pool, suppress(ll.ConflictError):
            feeding = pool.submit(feed)
            self._send(["sourced", table.version()], run)
            feeding.result()

    def _yield(self, lake, table):
        tx, rows = lake.transaction(on_conflict="yield"), some_rows()
        joined = tx.table(table)
        joined.scan().count()
        joined.upsert(rows)
        with suppress(ll.ConflictError):
            self._send(["yield", rows, joined.version()], lambda: tx.commit()[self._name])

    def _compact(self, lake, table):
        sleep(random.random())
        with suppress(ll.CommitUnknownError):
            table.compact()

    def _judge(self, table):
        if len(steps := dict(self._saved)) < len(self._saved):
            return ["two writes were given one version"]
        last, changes = table.version(), defaultdict(list)
        for it in table.changes(0, last).to_arrow().to_pylist():
            changes[it["_commit_version"]].append(it)
        some = [last, *random.sample(range(last + 1), min(last, 10))]
        scans = {at: table.scan(version=at).to_arrow().to_pylist() for at in some}
        self.client.note(
            "tally", counts=Counter(f"among streams: {it[0]}" for it in steps.values())
        )
        return differences(steps, changes, scans)
