"""Whatever overtakes a statement, it does what it would on one snapshot, or is refused."""

import random
import threading
from collections import Counter

import ledgerline as ll
import pytest

from .orders import Write, after, commit, create, draw, plus, read, without

JOIN = "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET a = t.a + s.a"
INSERT = "WHEN NOT MATCHED THEN INSERT (id, a, b) VALUES (s.id, s.a, s.b)"


def added(t, s):
    more = {id: a for id, a, _ in s}
    return [(id, plus(a, more[id]) if id in more else a, b) for id, a, b in t]


def keys_of(rows):
    return {row[0] for row in rows}


def merged(t, s):
    return added(t, s) + without(s, keys_of(t))


# Each has its text, its model, and whether it deletes.
STATEMENTS = {
    "update": ("UPDATE t SET a = t.a + s.a FROM s WHERE t.id = s.id", added, False),
    "merge": (f"{JOIN} {INSERT}", merged, False),
    "sync": (
        f"{JOIN} {INSERT} WHEN NOT MATCHED BY SOURCE THEN DELETE",
        lambda t, s: [row for row in merged(t, s) if row[0] in keys_of(s)],
        True,
    ),
    "purge": (
        "DELETE FROM t WHERE id NOT IN (SELECT id FROM s)",
        lambda t, s: [row for row in t if row[0] in keys_of(s)],
        True,
    ),
    "delete of matches": (
        "DELETE FROM t WHERE id IN (SELECT id FROM s WHERE a < 500)",
        lambda t, s: without(t, {id for id, a, _ in s if a is not None and a < 500}),
        True,
    ),
    "update of orphans": (
        "UPDATE t SET b = -1 WHERE id IN (SELECT value FROM range(100) EXCEPT SELECT id FROM s)",
        lambda t, s: [(id, a, b if id in keys_of(s) else -1) for id, a, b in t],
        False,
    ),
}
STREAMS = ["upsert", "upsert", "remove", "append"]
MIXES = [
    STREAMS,
    ["partial", "partial", "partial", "upsert"],
    [*STREAMS, "partial", "update", "delete", "empty", "overwrite", "alter"],
]


def draw_commits(dice, lake, tables):
    kinds, names = dice.choice(MIXES), dice.choice(["t", "st", "st", "st"])
    commits = []
    for number in range(dice.randint(3, 7)):
        now, kind = after(tables, commits), dice.choice(kinds)
        if kind == "alter":
            alter = f"ALTER TABLE t ADD COLUMN c{number} INT"
            commits.append([Write(kind, "t", [], lambda _, it=alter: lake.sql(it), list)])
        else:
            some = names if dice.random() < 0.2 else dice.choice(names)
            commits.append([draw(dice, kind, name, now[name]) for name in some])
    return commits


def outcomes(tables, commits, statement):
    """What it leaves if it reads after any number of the commits. It may be saved after later
    ones too, if those make no difference to what it does."""

    def effect(t, s):
        old, new = Counter(t), Counter(statement(t, s))
        return old - new, new - old

    states = [after(tables, commits[:count]) for count in range(len(commits) + 1)]
    for first, read_from in enumerate(states):
        for last, state in list(enumerate(states))[first:]:
            if effect(state["t"], read_from["s"]) == effect(read_from["t"], read_from["s"]):
                yield after(state | {"t": statement(state["t"], read_from["s"])}, commits[last:])


def must_land(tables, commits, deletes):
    writes = [write for it in commits for write in it]
    own = [it for it in writes if it.table == "t"]
    if len(own) == len(writes):
        return sum(it.kind in ("alter", "overwrite") for it in own) < 2
    offered = keys_of(tables["s"]) | {key for it in writes if it.table == "s" for key in it.keys}
    appended = {key for it in own if it.kind == "append" for key in it.keys}
    passed = {*STREAMS, *["partial"] * (not deletes)}
    may_double = appended & offered or (appended and any(it.kind == "partial" for it in own))
    return {it.kind for it in own} <= passed and not may_double


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("name", STATEMENTS)
def test_a_statement_has_one_snapshot(uri, proxy, name, seed):
    dice, lake = random.Random(f"{name} {seed}"), ll.open(uri, via="direct")
    (text, statement, deletes), tables = STATEMENTS[name], create(lake, dice, "st")
    commits = draw_commits(dice, lake, tables)
    # They come in two waves. A try that has lost makes a second put, of its refusal.
    split, done, turn = dice.randint(2, len(commits)), [], threading.Lock()
    waves = iter([commits[:split], [], commits[split:]])

    def overtake(method, path, forward):
        with turn:
            for writes in next(waves, []) if method == "PUT" and "/log/" in path else []:
                commit(lake, writes)
                done.append(writes)
        return forward()

    with ll.open(uri, storage_options=proxy(overtake), hedge=False, via="direct") as slow:
        try:
            slow.sql(text)
            refusal = None
        except ll.ConflictError as error:
            refusal = error
        # A put in the background may still let a wave in.
        with turn:
            waves = iter([])
    assert not (refusal and must_land(tables, done, deletes)), (done, refusal)
    allowed = [after(tables, done)] if refusal else list(outcomes(tables, done, statement))
    assert len(done) >= split
    assert read(lake, "st") in allowed, (tables, done)
