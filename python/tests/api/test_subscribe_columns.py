"""A subscriber knows columns by their names, which another column may take."""

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import wait_until

SCHEMA = pa.schema({"id": pa.int64(), "kg": pa.int32()})
SIGNS = {"insert": 1, "upsert": 1, "update_postimage": 1, "delete": -1, "update_preimage": -1}


def weigh(subscription, through, weight=lambda row: row.get("kg")):
    """What the changes up to a version add to the sum of a column."""
    total = 0
    while True:
        changes = subscription.poll(60)
        given = changes.to_arrow().to_pylist()
        total += sum(SIGNS[row["_change_type"]] * (weight(row) or 0) for row in given)
        if changes.through == through:
            return total


def skip_to(table, version):
    subscription = table.subscribe(1, name="scale")
    wait_until(lambda: subscription.poll(0.05) or table.subscribers() == {"scale": version})


@pytest.mark.parametrize("key", [None, ["id"]])
@pytest.mark.parametrize(
    "alters",
    [
        ["DROP COLUMN kg, ADD COLUMN kg INT"],
        ["DROP COLUMN kg", "ADD COLUMN z INT", "ADD COLUMN kg INT"],
        ["DROP COLUMN kg", "ADD COLUMN z INT", "RENAME COLUMN z TO kg"],
        ["DROP COLUMN kg", "ADD COLUMN kg INT"] * 2,
        ["DROP COLUMN kg"],
    ],
)
def test_values_are_seen_to_go_when_a_new_column_takes_their_name(lake, alters, key):
    table = lake.create_table("t", SCHEMA, key=key)
    table.append({"id": [1, 2], "kg": [20, None]})
    subscription = table.subscribe(1, old_rows=True)
    for alter in alters:
        lake.sql(f"ALTER TABLE t {alter}")
    last = lake.table("t").append(pa.table({"id": [3], "kg": [5]}, SCHEMA), merge_schema=True)
    assert 20 + weigh(subscription, last.version) == 5
    assert 5 + weigh(subscription, table.restore(1).version) == 20


def test_so_they_are_when_an_upsert_brings_that_column_with_a_wider_type(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    table.append({"id": [1, 2], "kg": [20, 7]})
    table.drop_column("kg")
    last = table.upsert(pa.table({"id": [2], "kg": [5]}), merge_schema=True).version
    assert 27 + weigh(table.subscribe(1, old_rows=True), last) == 5


@pytest.mark.parametrize(
    ("kind", "value", "weight"),
    [
        (pa.struct({"kg": pa.int64()}), {"kg": 20}, lambda row: (row["box"] or {}).get("kg")),
        (pa.list_(pa.int64()), [20], lambda row: sum(row["box"] or [])),
        (pa.list_(pa.int64(), 1), [20], lambda row: sum(row["box"] or [])),
        (pa.map_(pa.int64(), pa.int64()), [(1, 20)], lambda row: dict(row["box"] or []).get(1)),
    ],
)
def test_so_are_nested_values(lake, kind, value, weight):
    schema = pa.schema({"id": pa.int64(), "box": kind})
    table = lake.create_table("t", schema)
    table.append(pa.table({"id": [1], "box": [value]}, schema))
    table.drop_column("box")
    table.add_column(pa.field("box", kind))
    assert weigh(table.subscribe(1, old_rows=True), 3, weight) == -20


@pytest.mark.parametrize(
    ("old", "value", "new"),
    [
        (pa.string(), "heavy", pa.int64()),
        (pa.list_(pa.string()), ["heavy"], pa.list_(pa.int64())),
        (pa.list_(pa.int64(), 1), [20], pa.list_(pa.int64(), 2)),
    ],
)
def test_a_column_that_comes_back_with_another_type_holds_up_nobody(lake, old, value, new):
    schema = pa.schema({"id": pa.int64(), "kg": old})
    table = lake.create_table("t", schema)
    table.append(pa.table({"id": [1], "kg": [value]}, schema))
    table.drop_column("kg")
    table.add_column(pa.field("kg", new))
    table.append({"id": [2]})
    assert table.subscribe(1, old_rows=True).poll(60).to_arrow()["id"].to_pylist() == [2]


def test_a_subscriber_that_is_started_again_is_told_of_them_once(lake):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    table.drop_column("kg")
    skip_to(table, 2)
    table.add_column(pa.field("kg", pa.int32()))
    changes = table.subscribe(name="scale", old_rows=True).poll(60)
    assert changes.to_arrow()["kg"].to_pylist() == [20, None]
    changes.done()
    table.append({"id": [2], "kg": [5]})
    assert weigh(table.subscribe(name="scale", old_rows=True), 4) == 5


@pytest.mark.parametrize("then", ["restore", "kg", "other"])
def test_one_that_can_no_longer_be_told_is_refused_only_if_the_name_returns(lake, then):
    table = lake.create_table("t", SCHEMA, retention=0)
    table.append({"id": [1], "kg": [20]})
    lake.snapshot().pin("before")
    table.add_column(pa.field("a", pa.int32()))
    table.drop_column("kg")
    skip_to(table, 3)
    wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) == 3)
    table.add_column(pa.field("b", pa.int32()))
    skip_to(table, 4)
    table.restore(1) if then == "restore" else table.add_column(pa.field(then, pa.int32()))
    table.append({"id": [2]})
    subscription = table.subscribe(name="scale", old_rows=True)
    if then == "other":
        assert subscription.poll(60).to_arrow()["id"].to_pylist() == [2]
    else:
        with pytest.raises(ll.ExpiredError, match="not seen go"):
            subscription.poll(60)


def test_without_old_rows_a_name_that_is_taken_again_gives_no_rows(lake):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    table.drop_column("kg")
    table.add_column(pa.field("kg", pa.int32()))
    table.append({"id": [2]})
    assert table.subscribe(1).poll(60).to_arrow()["id"].to_pylist() == [2]


def known(*values, reason):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize(
    ("old_rows", "added"),
    [
        (False, pa.field("kg", pa.int32())),
        (True, pa.field("box", pa.struct({"kg": pa.int32()}))),
        (True, pa.field("scores", pa.list_(pa.int32()))),
        known(True, pa.field("kg", pa.string()), reason="the dropped type has expired"),
    ],
)
def test_a_new_column_that_changes_no_sum_may_follow_an_expired_drop(lake, old_rows, added):
    table = lake.create_table(
        "t", SCHEMA.append(pa.field("tags", pa.list_(pa.int32()))), retention=0
    )
    table.append({"id": [1], "kg": [20]})
    table.drop_column("kg")
    table.drop_column("tags")
    skip_to(table, 3)
    wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) == 3)
    table.add_column(added)
    table.append({"id": [2]})
    changes = table.subscribe(name="scale", old_rows=old_rows).poll(60)
    assert changes.to_arrow()["id"].to_pylist() == [2]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", ["mass", known("kg", reason="no batch tells of a rename")])
def test_values_leave_only_the_sum_that_counted_them(lake, name, restarts):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    lake.sql("ALTER TABLE t RENAME COLUMN kg TO mass; ALTER TABLE t DROP COLUMN mass")
    if restarts:
        skip_to(table, 3)
    lake.sql(f"ALTER TABLE t ADD COLUMN {name} INT; INSERT INTO t VALUES (2, 5)")
    subscription = table.subscribe(1, name="scale" if restarts else None, old_rows=True)
    counted = {"kg": 20, "mass": 0}[name]
    assert counted + weigh(subscription, 5, lambda row: row[name]) == 5


def test_a_renamed_columns_values_are_seen_to_go_once_a_batch_has_shown_its_name(lake):
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "mass": pa.int32()}))
    subscription = table.subscribe(name="scale", old_rows=True)
    lake.sql("ALTER TABLE t RENAME COLUMN mass TO kg; INSERT INTO t VALUES (1, 20)")
    lake.sql("ALTER TABLE t DROP COLUMN kg, ADD COLUMN kg INT; INSERT INTO t VALUES (2, 5)")
    assert weigh(subscription, table.version()) == 5


@pytest.mark.xfail(strict=True, reason="only a subscriber with old rows is told")
def test_a_sum_without_old_rows_loses_the_values_of_a_replaced_column(lake):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    lake.sql("ALTER TABLE t DROP COLUMN kg, ADD COLUMN kg INT; INSERT INTO t VALUES (2, 5)")
    assert weigh(table.subscribe(0), table.version()) == 5
