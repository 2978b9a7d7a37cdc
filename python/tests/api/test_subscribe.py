"""Following a table from a loop, from an event loop and from a shell."""

import asyncio
import json
import signal
import subprocess

import child
import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, command, ids, rows, run_json, wait_until


def test_changes_come_in_order_and_in_the_columns_of_their_own_version(lake, table):
    table.append(rows(1))
    subscription = table.subscribe()
    assert subscription.poll(0.05) is None
    table.upsert(rows(1, 2))
    table.rename_column("kg", "weight")
    table.delete(keys={"id": [2]})
    lake.drop_table("shipments")
    first, second = next(subscription), next(subscription)
    assert (first.after, first.through, second.after, second.through) == (1, 2, 2, 4)
    assert first.to_arrow().select(["kg", "_change_type"]).to_pydict() == {
        "kg": [10.0, 20.0],
        "_change_type": ["upsert"] * 2,
    }
    deleted = second.to_arrow().select(["id", "weight", "_change_type"]).to_pylist()
    assert deleted == [{"id": 2, "weight": None, "_change_type": "delete"}]
    with pytest.raises(ll.NotFoundError, match="dropped"):
        list(subscription)


@pytest.mark.parametrize("old_rows", [False, True])
def test_a_commit_may_bring_both_rows_and_columns(table, old_rows):
    table.append(rows(1))
    table.append({"id": [2], "note": ["a"]}, merge_schema=True)
    table.upsert({"id": [2], "note": ["b"], "late": [True]}, merge_schema=True)
    subscription = table.subscribe(1, old_rows=old_rows)
    appended, upserted = (next(subscription).to_arrow().to_pydict() for _ in range(2))
    assert (appended["note"], "late" in appended) == (["a"], False)
    expected = (["a", "b"], [None, True]) if old_rows else (["b"], [True])
    assert (upserted["note"], upserted["late"]) == expected
    assert table.changes(0).to_arrow()["note"].to_pylist() == [None, "a", "a", "b"]


def test_a_deleted_key_is_null_even_in_required_columns(lake):
    schema = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in ("id", "n")])
    table = lake.create_table("t", schema, key=["id"])
    table.append({"id": [1], "n": [5]})
    table.delete(keys={"id": [1]})
    for old_rows, n in [(False, None), (True, 5)]:
        assert next(table.subscribe(1, old_rows=old_rows)).to_arrow()["n"].to_pylist() == [n]


def test_an_event_loop_goes_on_meanwhile_and_a_cancelled_wait_loses_nothing(table):
    async def write():
        for id in range(30):
            await asyncio.to_thread(table.append, rows(id))

    async def impatient(subscription, got):
        while len(got) < 30:
            try:
                async with asyncio.timeout(0.001):
                    got += ids(await anext(subscription))
            except TimeoutError:
                pass
        return got

    async def patient(subscription, got):
        async for changes in subscription:
            got += ids(changes)
            if changes.through == 30:
                return got

    async def main():
        readers = [read(table.subscribe(), []) for read in [impatient] + [patient] * 40]
        return await asyncio.wait_for(asyncio.gather(write(), *readers), 120)

    assert asyncio.run(main())[1:] == [list(range(30))] * 41


@pytest.mark.parametrize("wait", ["next(subscription)", "asyncio.run(anext(subscription))"])
def test_ctrl_c_ends_a_wait_and_loses_nothing(wait):
    program = f"""
    import asyncio
    signal.signal(signal.SIGINT, signal.default_int_handler)
    subscription = lake.table("t").subscribe()
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        {wait}
    except KeyboardInterrupt:
        lake.table("t").append({{"kg": [2]}})
        print({wait}.to_arrow()["kg"][0])
    """
    assert child.output(program) == "2"


def test_a_place_is_saved_with_a_transaction_or_not_at_all(lake, table):
    billed = lake.create_table("billed", SCHEMA)
    table.append(rows(1))
    changes = next(table.subscribe(0, name="billing"))

    def bill(fails):
        with lake.transaction() as transaction:
            changes.done(transaction)
            transaction.table(billed).append(changes.to_arrow().select(SCHEMA.names))
            if fails:
                raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        bill(fails=True)
    assert table.subscribers() == {"billing": 0}
    bill(fails=False)
    with pytest.raises(ll.FencedError):
        bill(fails=False)
    assert (table.subscribers(), ids(billed.scan())) == ({"billing": 1}, [1])
    assert table.subscribe(0, name="billing").poll(0.05) is None
    table.unsubscribe("billing")
    assert table.subscribers() == {}


def test_bad_input(table):
    table.append(rows(1))
    for call in [
        lambda: table.subscribe(-1),
        lambda: table.subscribe(name=""),
        lambda: table.subscribe().poll(-1),
        lambda: table.changes(0).done(),
        lambda: table.configure(properties={"subscriber-hold-seconds": "a week"}),
    ]:
        with pytest.raises(ll.InvalidInputError):
            call()
    with pytest.raises(TypeError):
        next(table.subscribe(0, name="n")).done(table)


def test_tail_prints_changes_as_they_come_and_goes_on_by_name(table, folder):
    def tail(*flags):
        words = [command(), "--lake", folder, "tail", "shipments", "--name", "n", *flags]
        return subprocess.Popen(words, stdout=subprocess.PIPE, text=True)

    table.append(rows(1))
    with tail("--after", "0", "--format", "csv") as process:
        try:
            lines = [process.stdout.readline() for _ in range(2)]
            table.upsert(rows(2))
            lines.append(process.stdout.readline())
            wait_until(lambda: table.subscribers() == {"n": 2})
        finally:
            process.send_signal(signal.SIGTERM)
    assert [line.split(",")[3] for line in lines] == ["_change_type", "insert", "upsert"]
    table.append(rows(3))
    with tail("--json") as process:
        line = process.stdout.readline()
        process.kill()
    assert json.loads(line)["id"] == 3
    assert run_json("--lake", folder, "unsubscribe", "shipments", "n") == {"unsubscribed": "n"}


@pytest.mark.parametrize("is_polled_between", [False, True])
def test_values_that_a_restore_brings_back_were_seen_to_go(table, is_polled_between):
    table.append({"id": [1], "kg": [20]})
    subscription = table.subscribe(1, old_rows=True)
    table.drop_column("kg")
    table.rename_column("depot", "place")
    assert not is_polled_between or subscription.poll(1) is None
    table.restore(1)
    given = subscription.poll(60).to_arrow()
    assert given == table.changes(1, 4).to_arrow()
    assert given["kg"].to_pylist() == [20, None, None, 20]


@pytest.mark.parametrize("has_output", [False, True])
def test_so_they_were_by_a_subscriber_that_is_started_again_in_between(lake, table, has_output):
    output = lake.create_table("output", SCHEMA)

    def resume():
        return table.subscribe(0, name="scale", old_rows=True)

    def weigh():
        changes = resume().poll(60)
        with lake.transaction() as transaction:
            if has_output:
                transaction.table(output).append(rows(1))
            changes.done(transaction)
        return changes.to_arrow()["kg"].to_pylist()

    def skip_to(version):
        subscription = resume()
        wait_until(lambda: subscription.poll(0.05) or table.subscribers() == {"scale": version})

    table.append({"id": [1], "kg": [20]})
    assert weigh() == [20]
    table.drop_column("kg")
    skip_to(2)
    table.rename_column("depot", "place")
    skip_to(3)
    table.restore(1)
    assert weigh() == [20, None, None, 20]
    table.append({"id": [2], "kg": [5]})
    assert weigh() == [5]


def test_a_drop_is_told_of_though_its_statement_adds_a_column(lake, table):
    table.append({"id": [1], "kg": [20]})
    subscription = table.subscribe(old_rows=True)
    lake.sql(f"ALTER TABLE {table.name} DROP COLUMN kg, ADD COLUMN z INT")
    table.restore(1)
    assert subscription.poll(60).to_arrow()["kg"].to_pylist() == [20, None, None, 20]
