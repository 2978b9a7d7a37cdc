"""A write of a key's several rows leaves the same one the newest."""

import random

import child
import ledgerline as ll
import pyarrow as pa
import pytest

SCHEMA = pa.schema([(name, pa.int64()) for name in ("id", "depot", "age", "kg")])


def in_a_transaction(lake, table):
    with lake.transaction() as job:
        job.table("t").update({"kg": 2})


UPDATES = {
    "alone": lambda lake, table: table.update({"kg": 2}),
    "transaction": in_a_transaction,
    "moving": lambda lake, table: lake.sql("UPDATE t SET kg = 2, depot = (age * 7) % 5"),
    "merge": lambda lake, table: lake.sql(
        "MERGE INTO t USING (VALUES (0), (1), (2), (3), (4)) s(id) ON t.id = s.id "
        "WHEN MATCHED THEN UPDATE SET kg = 2"
    ),
}


@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("partition_by", [None, ["depot"]])
@pytest.mark.parametrize("update", UPDATES)
def test_an_update_keeps_the_order_of_a_keys_rows(lake, update, partition_by, is_sorted):
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=partition_by)
    chance, newest = random.Random(update), {}
    for age in range(20):
        row = {"id": chance.randrange(5), "depot": chance.randrange(3), "age": age, "kg": -age}
        table.append([row])
        newest[row["id"]] = age
    if is_sorted:
        table.compact(sort_by=["kg"])
    UPDATES[update](lake, table)
    found = table.scan().to_arrow().sort_by("age")
    assert (found["age"].to_pylist(), set(found["kg"].to_pylist())) == (list(range(20)), {2})
    table.upsert({"id": list(newest)})
    assert {it["id"]: it["age"] for it in table.scan().to_arrow().to_pylist()} == newest
    table.verify()


@pytest.mark.parametrize("count", [8, 3000])
@pytest.mark.parametrize("write", ["append", "overwrite", "merge_schema"])
def test_a_keys_last_row_in_one_write_is_its_newest(lake, write, count):
    grows = write == "merge_schema"
    schema = SCHEMA.remove(2) if grows else SCHEMA
    table = lake.create_table("t", schema, key=["id"], partition_by=["depot"])
    chance = random.Random(count)
    ids, depots = ([chance.randrange(3) for _ in range(count)] for _ in range(2))
    given = {"id": ids, "depot": depots, "age": range(count)}
    if write == "overwrite":
        table.overwrite(given)
    else:
        table.append(given, merge_schema=grows)
    assert table.scan().to_arrow().sort_by("age")["depot"].to_pylist() == depots
    table.upsert({"id": list(set(ids))})
    newest = {key: age for age, key in enumerate(ids)}
    assert {it["id"]: it["age"] for it in table.scan().to_arrow().to_pylist()} == newest
    table.verify()


def test_an_order_that_would_take_hundreds_of_files_is_refused(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    table.append({"id": [1] * 300, "kg": range(300, 0, -1)})
    table.update({"age": 1})
    table.compact(sort_by=["kg"])
    with pytest.raises(ll.InvalidInputError, match="upsert that key first"):
        table.update({"age": 2})
    assert table.scan(where="age = 1").count() == 300


def test_a_write_that_is_too_large_to_follow_keeps_a_keys_rows_in_order(lake):
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    others = range(2, 2_300_000)
    table.append({"id": [0, 1, 1, *others, 0], "depot": [2, 2] + [1] * (2 + len(others))})
    table.upsert({"id": [0, 1], "kg": [5, 5]})
    assert table.get({"id": [0, 1]}).to_arrow()["depot"].to_pylist() == [1, 1]


@pytest.mark.parametrize("is_doubled", [False, True])
def test_an_update_that_is_too_large_to_follow_is_refused_if_a_key_is_doubled(
    lake, folder, is_doubled
):
    lake.sql("CREATE TABLE big (id INT PRIMARY KEY, kg TINYINT)")
    lake.table("big").append({"id": [*range(6_000_000), *[0] * is_doubled]})
    program = """
        table = ll.open(sys.argv[1]).table("big")
        resource.setrlimit(resource.RLIMIT_DATA, (256 * 5_500_000,) * 2)
        try:
            print(table.update({"kg": 1}).rows_added)
        except ll.InvalidInputError as error:
            print(error)
    """
    assert ("keep their order" if is_doubled else "6000000") in child.output(program, folder)
    assert lake.table("big").scan(where="kg = 1").count() == (0 if is_doubled else 6_000_000)
