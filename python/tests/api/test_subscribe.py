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
