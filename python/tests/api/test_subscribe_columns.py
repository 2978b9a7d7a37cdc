"""A subscriber knows columns by their names, which another column may take."""

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import wait_until

SCHEMA = pa.schema({"id": pa.int64(), "kg": pa.int32()})
SIGNS = {"insert": 1, "upsert": 1, "update_postimage": 1, "delete": -1, "update_preimage": -1}


def weigh(subscription, through):
    """What the changes up to a version add to the sum of a column."""
    total = 0
    while True:
        changes = subscription.poll(60)
        given = changes.to_arrow().to_pylist()
        total += sum(SIGNS[row["_change_type"]] * (row.get("kg") or 0) for row in given)
        if changes.through == through:
            return total


def skip_to(table, version):
    subscription = table.subscribe(1, name="scale")
    wait_until(lambda: subscription.poll(0.05) or table.subscribers() == {"scale": version})


@pytest.mark.xfail(strict=True, reason="no batch tells that a new column has taken a name")
@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize(
    "alters",
    [
        ["DROP COLUMN kg, ADD COLUMN kg INT"],
        ["DROP COLUMN kg", "ADD COLUMN z INT", "RENAME COLUMN z TO kg"],
        ["RENAME COLUMN kg TO mass", "DROP COLUMN mass", "ADD COLUMN kg INT"],
        ["DROP COLUMN kg"],
    ],
)
def test_values_are_seen_to_go_when_a_new_column_takes_their_name(lake, alters, old_rows):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1, 2], "kg": [20, None]})
    subscription = table.subscribe(1, old_rows=old_rows)
    for alter in alters:
        lake.sql(f"ALTER TABLE t {alter}")
    last = lake.table("t").append(pa.table({"id": [3], "kg": [5]}, SCHEMA), merge_schema=True)
    assert 20 + weigh(subscription, last.version) == 5


@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize("kind", [pa.int32(), pa.string()])
def test_a_copy_gets_no_row_again_when_a_new_column_takes_a_name(lake, kind, old_rows):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    table.drop_column("kg")
    table.add_column(pa.field("kg", kind))
    table.append({"id": [2]})
    assert table.subscribe(1, old_rows=old_rows).poll(60).to_arrow()["id"].to_pylist() == [2]


@pytest.mark.parametrize("then", ["restore", "kg", "other"])
def test_one_that_can_no_longer_be_told_is_refused_only_if_the_column_returns(lake, then):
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
    if then == "restore":
        with pytest.raises(ll.ExpiredError, match="not seen go"):
            subscription.poll(60)
    else:
        assert subscription.poll(60).to_arrow()["id"].to_pylist() == [2]


@pytest.mark.parametrize("old_rows", [False, True])
@pytest.mark.parametrize(
    "added",
    [
        pa.field("kg", pa.int32()),
        pa.field("kg", pa.string()),
        pa.field("box", pa.struct({"kg": pa.int32()})),
        pa.field("scores", pa.list_(pa.int32())),
    ],
)
def test_a_new_column_may_follow_an_expired_drop(lake, old_rows, added):
    schema = SCHEMA.append(pa.field("tags", pa.list_(pa.int32())))
    table = lake.create_table("t", schema, retention=0)
    table.append({"id": [1], "kg": [20]})
    table.drop_column("kg")
    table.drop_column("tags")
    skip_to(table, 3)
    wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) == 3)
    table.add_column(added)
    table.append({"id": [2]})
    changes = table.subscribe(name="scale", old_rows=old_rows).poll(60)
    assert changes.to_arrow()["id"].to_pylist() == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="old rows show the restored column")
def test_values_are_seen_to_go_when_a_restored_column_takes_their_name(lake):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [1], "kg": [20]})
    lake.sql("ALTER TABLE t DROP COLUMN kg, ADD COLUMN kg INT; INSERT INTO t VALUES (2, 5)")
    subscription = table.subscribe(table.version(), old_rows=True)
    assert 5 + weigh(subscription, table.restore(1).version) == 20
