"""A subscriber knows columns by their names, so it stops where their values go or come."""

import asyncio
import json
import pickle
import subprocess

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import command, wait_until

SCHEMA = pa.schema(
    {"id": pa.int64(), "kg": pa.int32(), "box": pa.struct({"w": pa.int32(), "h": pa.int32()})}
)


@pytest.fixture
def table(lake):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20], "box": [{"w": 1, "h": 2}]})
    return table


def stop_of(subscription):
    with pytest.raises(ll.ColumnsChangedError) as stop:
        subscription.poll(60)
    return stop.value.version, stop.value.columns


def stops(subscription, through):
    """Accepts each stop up to a version that has rows. Each must come as a batch of its own."""
    found = []
    while True:
        try:
            changes = subscription.poll(60)
        except ll.ColumnsChangedError as stop:
            found.append((stop.version, stop.columns))
            assert stop_of(subscription) == found[-1]
            subscription.accept(stop.version)
            changes = subscription.poll(60)
            assert (changes.through, changes.changed_columns) == found[-1]
        else:
            assert changes.changed_columns == []
        if changes.through == through:
            return found


def change(lake, table, steps):
    for step in steps:
        table.restore(step) if isinstance(step, int) else lake.sql(f"ALTER TABLE t {step}")


@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize(
    "steps, expected",
    [
        (["DROP COLUMN kg"], {2: ["kg"]}),
        (["DROP COLUMN kg, ADD COLUMN z INT"], {2: ["kg"]}),
        (["DROP COLUMN kg, ADD COLUMN kg INT"], {2: ["kg"]}),
        (["DROP COLUMN kg", "ADD COLUMN kg TEXT"], {2: ["kg"], 3: ["kg"]}),
        (["DROP COLUMN kg", "ADD COLUMN z INT", "RENAME z TO kg"], {2: ["kg"], 4: ["kg"]}),
        (["RENAME kg TO z", "DROP COLUMN z", "ADD COLUMN kg INT"], {3: ["z"], 4: ["kg"]}),
        (["RENAME kg TO z", "ADD COLUMN kg INT"], {3: ["kg"]}),
        (["RENAME kg TO z, RENAME box TO kg, RENAME z TO box"], {2: ["box", "kg"]}),
        (["DROP COLUMN kg", 1], {2: ["kg"], 3: ["kg"]}),
        (["DROP COLUMN kg, ADD COLUMN kg INT", 1], {2: ["kg"], 3: ["kg"]}),
        (["DROP COLUMN kg", "ADD COLUMN z STRUCT<kg INT>"], {2: ["kg"]}),
        (["ADD COLUMN z INT", 1], {3: ["z"]}),
        (["RENAME kg TO z", "RENAME z TO kg", "ADD COLUMN y INT"], {}),
        (["RENAME kg TO z", "ALTER COLUMN z TYPE BIGINT", 1, 1], {}),
    ],
)
def test_it_stops_at_just_the_versions_where_values_go_or_come(
    lake, table, steps, expected, old_rows
):
    subscription = table.subscribe(1, old_rows=old_rows)
    change(lake, table, steps)
    last = lake.table("t").append({"id": [2]}).version
    assert dict(stops(subscription, last)) == expected


@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize("kind", ["INT", "TEXT"])
def test_a_copy_gets_no_row_again_when_a_new_column_takes_a_name(lake, table, kind, old_rows):
    change(lake, table, ["DROP COLUMN kg", f"ADD COLUMN kg {kind}"])
    lake.table("t").append({"id": [2]})
    subscription = table.subscribe(1, old_rows=old_rows)
    subscription.accept(3)
    assert [subscription.poll(60).to_arrow()["id"].to_pylist() for _ in range(3)] == [[], [], [2]]


def test_the_fields_of_a_struct_count_too(lake, table):
    table.rename_column("box.h", "height")
    table.drop_column("box.w")
    table.restore(2)
    last = table.append({"id": [2]}).version
    for columns in None, ["box"]:
        assert stops(table.subscribe(1, columns=columns), last) == [(3, ["box.w"]), (4, ["box.w"])]
    assert stops(table.subscribe(1, columns=["kg"]), last) == []


def test_a_write_that_reuses_a_name_gives_its_rows_once_it_is_accepted(table):
    table.drop_column("kg")
    subscription = table.subscribe()
    table.append({"id": [2], "kg": [5]}, merge_schema=True)
    assert stop_of(subscription) == (3, ["kg"])
    subscription.accept(2)
    assert stop_of(subscription) == (3, ["kg"])
    subscription.accept(3)
    assert subscription.poll(60).to_arrow()["kg"].to_pylist() == [5]


def test_a_restore_gives_the_values_that_it_brings_back(table):
    subscription = table.subscribe(1, old_rows=True)
    table.drop_column("kg")
    table.append({"id": [2]})
    table.restore(1)
    subscription.accept(4)
    drop, append, restore = (subscription.poll(60).to_arrow() for _ in range(3))
    assert (drop.num_rows, "kg" in drop.column_names, append["id"].to_pylist()) == (0, False, [2])
    assert [tuple(it.values()) for it in restore.select(["_change_type", "kg"]).to_pylist()] == [
        ("delete", None),
        ("update_preimage", None),
        ("update_postimage", 20),
    ]


@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize("key", [[], ["id"]])
def test_one_that_lists_its_columns_gets_them_and_stops_only_for_them(lake, key, old_rows):
    schema = pa.schema({name: pa.int64() for name in ("id", "day", "kg", "other")})
    table = lake.create_table("t", schema, key=key, partition_by=["day"])
    assert table.subscribe(columns=["kg"]).poll(0) is None
    table.append({"id": [1], "day": [1], "kg": [20], "other": [7]})
    subscription = table.subscribe(1, old_rows=old_rows, columns=["kg"])
    change(lake, table, ["DROP COLUMN other", 1])
    assert subscription.poll(60).to_arrow().num_rows == 0
    table.update({"kg": 21})
    given = subscription.poll(60).to_arrow()
    assert (given.column_names[:-3], given["kg"].to_pylist()) == ([*key, "kg"], [20, 21])
    change(lake, table, ["RENAME kg TO mass", "RENAME mass TO kg", "DROP COLUMN kg"])
    last = table.delete("id = 1").version
    assert stops(subscription, last) == [(5, ["kg"]), (6, ["kg"]), (7, ["kg"])]
    assert table.subscribe(last - 1, columns=["kg"]).poll(60).to_arrow().num_rows == 1
    with pytest.raises(ll.NotFoundError, match='never had a column "gk"'):
        table.subscribe(columns=["gk"])


def test_it_stops_where_the_columns_of_the_key_swap_names_though_it_lists_neither(lake):
    lake.sql("CREATE TABLE t (a INT, b INT, kg INT, PRIMARY KEY (a, b))")
    table = lake.table("t")
    subscription = table.subscribe(columns=["kg"])
    change(
        lake,
        table,
        ["RENAME a TO z", "RENAME z TO a", "RENAME a TO z, RENAME b TO a, RENAME z TO b"],
    )
    table.upsert([{"a": 1, "b": 2, "kg": 3}])
    assert stops(subscription, 4) == [(3, ["a", "b"])]


@pytest.mark.parametrize("has_output", [False, True])
def test_a_name_stops_again_until_that_version_is_done(lake, table, has_output):
    output = lake.create_table("output", SCHEMA, retention=0)

    def finish(changes):
        with lake.transaction() as transaction:
            if has_output:
                transaction.table(output).append({"id": [changes.through]})
            changes.done(transaction)

    def resume():
        return table.subscribe(0, name="scale")

    finish(resume().poll(60))
    table.configure(retention=0)
    passing = resume()
    wait_until(lambda: passing.poll(0.05) or table.subscribers() == {"scale": 2})
    table.drop_column("kg")
    table.add_column(pa.field("b", pa.int32()))
    # It needs no version before its place.
    wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) == 2)

    dying, twin, living = resume(), resume(), resume()
    for subscription in dying, twin, living:
        assert stop_of(subscription) == (3, ["kg"])
        subscription.accept(3)
    dying.poll(60)
    assert dying.poll(0.5) is None
    assert stop_of(resume()) == (3, ["kg"])
    late = twin.poll(60)
    finish(living.poll(60))
    if has_output:
        with pytest.raises(ll.FencedError):
            finish(late)
        lake.drop_table("output")
        wait_until(lambda: lake.vacuum().tables_purged)
    assert stops(resume(), table.append({"id": [2]}).version) == []


def test_an_event_loop_stops_and_goes_on(table):
    async def follow(subscription):
        with pytest.raises(ll.ColumnsChangedError) as stop:
            await anext(subscription)
        copy = pickle.loads(pickle.dumps(stop.value))
        assert (copy.table, copy.version, copy.columns) == ("t", 2, ["kg"])
        subscription.accept(copy.version)
        return (await anext(subscription)).through

    table.drop_column("kg")
    assert asyncio.run(follow(table.subscribe(1))) == 2


def test_tail_stops_until_it_is_told_to_accept(lake, table, folder):
    table.drop_column("kg")
    table.append({"id": [2]})
    lake.drop_table("t")
    lake.undrop_table("t")
    table.drop_column("box")

    def tail(*flags):
        line = [command(), "--lake", folder, "--json", "tail", "t", "--after", "0", *flags]
        done = subprocess.run(line, capture_output=True, text=True, timeout=60)
        error = json.loads(done.stderr.splitlines()[-1])
        ids = [json.loads(it).get("id") for it in done.stdout.splitlines()]
        return done.returncode, ids, error["columns"]

    assert tail("--name", "n") == (12, [1], ["kg"])
    assert tail("--name", "n") == (12, [], ["kg"])
    assert tail("--name", "n", "--accept", "2") == (12, [2], ["box"])
    assert tail("--name", "n") == (12, [], ["box"])
    assert tail("--columns", "id,box") == (12, [1, 2], ["box"])


def test_a_range_names_the_columns_whose_values_its_rows_do_not_account_for(lake, table):
    change(lake, table, ["DROP COLUMN kg", 1, "DROP COLUMN kg", "ADD COLUMN kg INT"])
    ranges = [(1, 2), (2, 3), (1, 3), (1, 5), (0, 5), (5, 5)]
    found = [table.changes(*it).changed_columns for it in ranges]
    assert found == [["kg"], ["kg"], [], ["kg"], [], []]
