"""Random writes race on a few keys, which appends keep doubling, and are held against a list."""

import random
import threading
from collections import Counter

import ledgerline as ll
import pyarrow as pa
import pytest

SCHEMA = pa.schema({name: pa.int64() for name in ("id", "a", "b")})
MERGE = (
    "MERGE INTO t USING (VALUES ({id})) s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET a = {a}"
)
BLIND = ["append"] * 4 + ["partial"] * 5 + ["upsert", "delete_key"]
READING = ["update", "merge", "delete"]


def draw(dice, kinds):
    row = {"id": dice.randrange(3), "a": dice.randrange(2), "b": dice.randrange(2)}
    if (kind := dice.choice(kinds)) == "partial":
        del row[dice.choice("ab")]
    return kind, row


def perform(scope, table, kind, row):
    return {
        "append": lambda: table.append([row]),
        "partial": lambda: table.upsert([row]),
        "upsert": lambda: table.upsert([row]),
        "delete_key": lambda: table.delete(keys={"id": [row["id"]]}),
        "update": lambda: table.update({"a": row["a"]}, f"id = {row['id']}"),
        "merge": lambda: scope.sql(MERGE.format(**row)),
        "delete": lambda: table.delete("id = {id} AND b = {b}".format(**row)),
    }[kind]()


def after(rows, writes):
    """The rows after some writes, or None if one of them would have to choose."""
    for kind, row in writes:
        own = [it for it in rows if it["id"] == row["id"]]
        rows = [it for it in rows if it["id"] != row["id"]]
        if kind == "append":
            rows += [*own, row]
        elif kind in ("partial", "upsert"):
            filled = [it | row for it in own or [dict.fromkeys(SCHEMA.names)]]
            if any(it != filled[0] for it in filled):
                return None
            rows.append(filled[0])
        elif kind in ("update", "merge"):
            rows += [it | {"a": row["a"]} for it in own]
        elif kind == "delete":
            rows += [it for it in own if it["b"] != row["b"]]
    return rows


def bag(rows):
    return Counter(tuple(row[name] for name in SCHEMA.names) for row in rows)


def race(uri, proxy, seed, steps, partition_by):
    """Yields each job, the outcomes that the model allows it, and the one that it had."""
    dice, rows, due, rivals, alone = random.Random(seed), [], [], [], threading.Lock()
    lake = ll.open(uri, via="direct")
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=partition_by)

    def overtake():
        with alone:
            if due:
                rivals.append(perform(lake, table, *due.pop()).version)

    def hook(method, path, forward):
        if method == "PUT" and "/log/" in path:
            overtake()
        return forward()

    racer = ll.open(uri, proxy(hook), via="direct", hedge=False)
    for _ in range(steps):
        job = [draw(dice, BLIND + READING) for _ in range(dice.choice([1, 1, 2]))]
        rival = [draw(dice, ["append", "append", "upsert"])] * (dice.random() < 0.5)
        due.extend(rival)
        try:
            if len(job) == 1:
                perform(racer, racer.table("t"), *job[0])
            else:
                with racer.transaction() as transaction:
                    for write in job:
                        perform(transaction, transaction.table("t"), *write)
            outcome = "saved"
        except ll.ConflictError:
            outcome = "conflict"
        except ll.InvalidInputError as error:
            assert "several rows" in str(error)
            outcome = "refused"
        overtake()
        is_rival_last = table.version() in rivals

        # A job that reads may count as first, though its rival was saved before it.
        reads = any(kind in READING for kind, _ in job)
        orders = [job + rival] * (is_rival_last or reads)
        orders += [rival + job] * (not is_rival_last or reads or outcome != "saved")
        allowed = [("conflict", bag(after(rows, rival)))] if reads and rival else []
        for order in orders:
            result = after(rows, order)
            refusal = ("refused", bag(after(rows, rival)))
            allowed.append(refusal if result is None else ("saved", bag(result)))
        rows = table.scan().to_arrow().to_pylist()
        yield (job, rival), allowed, (outcome, bag(rows))
        if dice.random() < 0.1:
            table.compact(sort_by=[dice.choice("ab")])
    table.verify()


@pytest.mark.parametrize("seed, partition_by", [(0, []), (1, ["b"]), (2, ["a"])])
def test_no_write_chooses_among_a_keys_rows(uri, proxy, seed, partition_by):
    outcomes = Counter()
    for job, allowed, found in race(uri, proxy, seed, 60, partition_by):
        assert found in allowed, job
        outcomes[found[0]] += 1
    assert outcomes["refused"] and outcomes["saved"]
