"""Subscriptions, and `ledgerline tail`."""

import asyncio
import json
import subprocess
import sys
import threading

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, Server, command, ids, rows, run_json, wait_until


def kinds(changes):
    found = changes.to_arrow()
    return list(zip(found["_change_type"].to_pylist(), found["id"].to_pylist(), strict=True))


def test_a_loop_gets_what_another_process_writes(folder, table):
    subscription, seen = table.subscribe(), []
    other = ll.open(folder).table(table.name)
    writer = threading.Thread(target=lambda: [other.append(rows(id)) for id in range(30)])
    writer.start()
    for changes in subscription:
        seen += kinds(changes)
        if changes.through == 30:
            break
    writer.join()
    assert seen == [("insert", id) for id in range(30)]
    assert subscription.poll(0.05) is None


def test_a_relay_brings_the_rows_and_its_death_loses_none(folder, table):
    with Server("--lake", str(folder), "relay") as relay:
        relay.wait_until_healthy()
        writer = ll.open(folder).table(table.name)
        subscription = ll.open(folder).table(table.name).subscribe()
        writer.append(rows(1))
        changes = next(subscription)

        assert subscription.poll(0.2) is None
        relay.process.kill()
        writer.append(rows(2))
        assert kinds(next(subscription)) == [("insert", 2)]
    folder.rename(folder.with_name("away"))
    assert kinds(changes) == [("insert", 1)], "they came with their commit"


def test_a_deleted_key_has_no_other_value_even_where_the_table_needs_one(lake):
    schema = pa.schema([("id", pa.string()), pa.field("kg", pa.float64(), nullable=False)])
    table = lake.create_table("t", schema, key=["id"])
    table.upsert(pa.table({"id": ["a"], "kg": [1.0]}))
    table.delete(keys=pa.table({"id": ["a"]}))
    assert next(table.subscribe(1)).to_arrow().select([0, 1, 2]).to_pylist() == [
        {"id": "a", "kg": None, "_change_type": "delete"}
    ]
    assert next(table.subscribe(1, old_rows=True)).to_arrow()["kg"].to_pylist() == [1.0]


def test_many_can_wait_on_one_event_loop_and_cancelling_loses_nothing(table):
    async def follow(subscription):
        seen = []
        while len(seen) < 20:
            try:
                seen += kinds(await asyncio.wait_for(anext(subscription), 0.02))
            except asyncio.TimeoutError:
                continue
        return seen

    async def first(subscription):
        async for changes in subscription:
            return changes.after

    async def main():
        tasks = [first(table.subscribe())] + [follow(table.subscribe()) for _ in range(50)]
        write = asyncio.to_thread(lambda: [table.upsert(rows(id)) for id in range(20)])
        return (await asyncio.gather(*tasks, write))[:-1]

    assert asyncio.run(main()) == [0] + [[("upsert", id) for id in range(20)]] * 50


COPIER = """
import sys, ledgerline as ll
lake = ll.open(sys.argv[1])
for changes in lake.table("shipments").subscribe(0, name="copier"):
    with lake.transaction() as tx:
        tx.table("copy").append(changes.to_arrow().select(["id", "depot", "kg"]))
        changes.done(tx)
    print(changes.through, flush=True)
"""


def test_a_copier_that_is_killed_again_and_again_copies_each_row_once(lake, folder, table):
    copy = lake.create_table("copy", SCHEMA)

    def start():
        return subprocess.Popen([sys.executable, "-c", COPIER, folder], stdout=subprocess.PIPE)

    for round in range(5):
        with start() as copier:
            table.append(rows(round * 10))
            assert copier.stdout.readline()
            for id in range(1, 2 + round * 2):
                table.append(rows(round * 10 + id))
            copier.kill()
    with start() as copier:
        wait_until(lambda: table.subscribers() == {"copier": table.version()})
        copier.kill()
    assert ids(copy.scan()) == ids(table.scan())


def test_a_transaction_saves_one_place(lake, table):
    subscription = table.subscribe(name="billing")
    table.append(rows(1))
    first = next(subscription)
    table.append(rows(2))
    with pytest.raises(ll.InvalidInputError, match="one place"), lake.transaction() as tx:
        first.done(tx)
        next(subscription).done(tx)
    assert table.subscribers() == {"billing": 0}


def test_tail(folder, table):
    def tail(*flags):
        words = [command(), "--lake", folder, "tail", table.name, *flags]
        return subprocess.Popen(words, stdout=subprocess.PIPE, text=True)

    table.append(rows(1))
    with tail("--after", "0", "--name", "shell", "--json", "--until", "2") as live:
        assert json.loads(live.stdout.readline())["id"] == 1
        table.delete(keys=rows(1))
        assert json.loads(live.stdout.readline())["_change_type"] == "delete"
    assert run_json("--lake", folder, "subscribers", table.name) == {"shell": 2}

    table.append(rows(2))
    table.configure(retention=3600)
    table.append(rows(3))
    table.drop_column("depot")
    table.append(rows(4).drop_columns("depot"))
    printed = tail("--name", "shell", "--format", "csv", "--until", "7").communicate()[0]
    assert [line.split(",")[0] for line in printed.splitlines()] == ["id", "2", "3", "id", "4"]
    run_json("--lake", folder, "unsubscribe", table.name, "shell")
    assert table.subscribers() == {}
