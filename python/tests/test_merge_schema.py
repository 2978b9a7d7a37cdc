"""Writes that bring their own columns."""

from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pyarrow as pa
import pytest

NARROW = pa.schema([("id", pa.int32()), ("box", pa.struct([("w", pa.float32())]))])


def found(table, *columns):
    return [tuple(row.values()) for row in table.scan(columns).to_arrow().sort_by("id").to_pylist()]


@pytest.mark.parametrize("write", ["append", "upsert", "apply"])
def test_columns_are_added_and_widened_in_the_commit_of_the_rows(lake, write):
    table = lake.create_table("t", NARROW, key=["id"])
    table.append([{"id": 1, "box": {"w": 0.5}}])
    new = [{"id": 2**40, "box": {"w": 0.1, "h": 3}, "tags": ["a"]}]
    with pytest.raises(ll.InvalidInputError):
        getattr(table, write)(new)
    assert getattr(table, write)(new, merge_schema=True).version == 2
    assert table.scan().to_arrow().to_pylist() == [
        {"id": 1, "box": {"w": 0.5, "h": None}, "tags": None},
        *new,
    ]
    assert table.at(1).schema == NARROW
    assert table.changes(1).to_arrow()["tags"].to_pylist() == [["a"]]
    table.upsert([{"id": 1, "tags": ["b"]}], merge_schema=True)
    assert found(table, "id", "tags") == [(1, ["b"]), (2**40, ["a"])]
    table.verify()


def test_an_overwrite_and_an_apply_take_only_the_columns_meant(lake):
    table = lake.create_table("t", NARROW, key=["id"])
    table.append([{"id": 1}])
    table.overwrite([{"id": 2, "zone": "n"}], merge_schema=True)
    table.apply([{"id": 3, "kg": 1.5, "gone": False}], deleted="gone", merge_schema=True)
    assert table.schema.names == ["id", "box", "zone", "kg"]
    assert found(table, "id", "zone", "kg") == [(2, "n", None), (3, None, 1.5)]


def test_a_write_that_fails_leaves_the_columns_alone(lake):
    table = lake.create_table("t", NARROW)
    bad = [{"id": "one", "extra": 1}]
    with pytest.raises(ll.InvalidInputError):
        table.append(bad, merge_schema=True)
    with lake.transaction() as tx:
        with pytest.raises(ll.InvalidInputError):
            tx.table("t").overwrite(bad, merge_schema=True)
        tx.table("t").append([{"id": 1, "a": "x"}], merge_schema=True)
        tx.table("t").append([{"id": 2, "b": "y"}], merge_schema=True)
        tx.table("t").update({"b": "a"}, where="id = 1")
        with pytest.raises(ll.InvalidInputError):
            tx.table("t").append(bad, merge_schema=True)
    assert (table.version(), table.schema.names) == (1, ["id", "box", "a", "b"])
    assert found(table, "id", "a", "b") == [(1, "x", "x"), (2, None, "y")]


def test_racing_writers_each_find_their_values_in_their_own_column(tmp_path):
    table = ll.open(tmp_path).create_table("t", NARROW)
    writers = [ll.open(tmp_path).table("t") for _ in range(12)]

    def write(id):
        writers[id].append([{"id": id, f"c{id % 4}": id}], merge_schema=True)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(write, range(12)))
    assert table.version() == 12
    for column in range(4):
        expected = [(id, id if id % 4 == column else None) for id in range(12)]
        assert found(table, "id", f"c{column}") == expected


@pytest.mark.parametrize("theirs", ["a", "b"])
def test_a_transaction_is_refused_only_if_another_added_something_else(lake, theirs):
    table, tx = lake.create_table("t", NARROW), lake.transaction()
    tx.table("t").append([{"id": 1, "a": 1}], merge_schema=True)
    table.append([{"id": 2, theirs: 2}], merge_schema=True)
    if theirs == "a":
        tx.commit()
        assert found(table, "id", "a") == [(1, 1), (2, 2)]
    else:
        with pytest.raises(ll.ConflictError):
            tx.commit()
        assert found(table, "id", "b") == [(2, 2)]
