"""The rows that appends have given one key have no order, so nothing chooses among them."""

import subprocess
import threading
import time

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, command, rows

DIFFER = 'several rows of "shipments" that differ .* id = 1. First upsert every column'
PART = {"id": [1, 2], "kg": [5.0, 5.0]}


def held(table):
    return sorted(tuple(row.values()) for row in table.scan().to_arrow().to_pylist())


def in_a_transaction(lake, reads=False, **options):
    with lake.transaction(**options) as job:
        if reads:
            job.table("shipments").scan().count()
        job.table("shipments").upsert(PART)


def by_the_command(folder):
    (part := folder.parent / "part.csv").write_text("id,kg\n1,5\n2,5\n")
    line = [command(), "--lake", folder, "upsert", "shipments", part]
    done = subprocess.run(line, capture_output=True, text=True)
    if done.returncode:
        raise ll.InvalidInputError(done.stderr)


WAYS = {
    "upsert": lambda lake, table, folder: table.upsert(PART),
    "dicts": lambda lake, table, folder: table.upsert([{"id": 1, "kg": 5}, {"id": 2, "kg": 5}]),
    "apply": lambda lake, table, folder: table.apply({"id": [1, 2, 1], "kg": [4, 5, 5]}),
    "since": lambda lake, table, folder: table.upsert(PART, since=table.version()),
    "merge_schema": lambda lake, table, folder: table.upsert(PART, merge_schema=True),
    "named": lambda lake, table, folder: table.upsert(PART, writer="scale", sequence=1),
    "transaction": lambda lake, table, folder: in_a_transaction(lake),
    "after a read": lambda lake, table, folder: in_a_transaction(lake, reads=True),
    "yielding": lambda lake, table, folder: in_a_transaction(lake, True, on_conflict="yield"),
    "sql": lambda lake, table, folder: lake.sql(
        "INSERT OR REPLACE INTO shipments (id, kg) VALUES (1, 5), (2, 5)"
    ),
    "command": lambda lake, table, folder: by_the_command(folder),
}


@pytest.mark.parametrize("other", ["rome", None])
@pytest.mark.parametrize("way", WAYS)
def test_a_partial_upsert_of_rows_that_differ_is_refused(lake, table, folder, way, other):
    table.append(rows(1, 2))
    version = table.append(rows(1, depot=other)).version
    with pytest.raises(ll.InvalidInputError, match=DIFFER):
        WAYS[way](lake, table, folder)
    assert table.version() == version
    table.upsert(rows(1, depot="bern"))
    WAYS[way](lake, table, folder)
    assert held(table) == [(1, "bern", 5), (2, "oslo", 5)]


@pytest.mark.parametrize("way", WAYS)
def test_rows_that_differ_only_in_what_is_given_become_one(lake, table, folder, way):
    table.append(rows(1, 2, 1, 3))
    table.append({"id": [1, 3], "depot": ["oslo", "rome"], "kg": [7, 30]})
    WAYS[way](lake, table, folder)
    assert held(table) == [(1, "oslo", 5), (2, "oslo", 5), (3, "oslo", 30), (3, "rome", 30)]


def test_each_row_is_judged_by_the_fields_that_it_keeps(lake):
    box = pa.struct({"w": pa.int64(), "tags": pa.map_(pa.string(), pa.list_(pa.int64()))})
    schema = pa.schema({"id": pa.int64(), "box": box})
    table = lake.create_table("t", schema, key=["id"])
    made = [(1, 1, 7), (1, 2, 7), (2, 1, 7), (2, 1, 8)]
    made = [{"id": id, "box": {"w": w, "tags": [("a", [tag])]}} for id, w, tag in made]
    table.append(pa.Table.from_pylist(made, schema))
    for refused in [{"id": 1, "box": {"tags": None}}, {"id": 2, "box": {"w": 9}}, {"id": 1}]:
        with pytest.raises(ll.InvalidInputError, match="several rows"):
            table.upsert([refused])
    table.upsert([{"id": 1, "box": {"w": 9}}, {"id": 2, "box": {"tags": None}}])
    boxes = table.scan().to_arrow().sort_by("id")["box"].to_pylist()
    assert boxes == [{"w": 9, "tags": [("a", [7])]}, {"w": 1, "tags": None}]


def test_a_transactions_own_appends_count_too(lake, table):
    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError, match=DIFFER), lake.transaction() as job:
        job.table(table).append(rows(1, depot="rome"))
        job.table(table).upsert(PART)
    assert held(table) == [(1, "oslo", 10)]


def test_a_row_that_a_transaction_missed_counts_too(lake, table):
    table.append(rows(1))
    with lake.transaction() as transaction:
        transaction.table(table).update({"kg": 7})
        table.append(rows(1, depot="rome"))
    with pytest.raises(ll.InvalidInputError, match=DIFFER):
        table.upsert(PART)


def test_a_serializable_transaction_has_read_the_rows_that_refused_it(lake, table):
    table.append(pa.concat_tables([rows(1), rows(1, depot="rome")]))
    job = lake.transaction(isolation="serializable")
    job.table(table).scan(where="id = 7").count()
    with pytest.raises(ll.InvalidInputError, match=DIFFER):
        job.table(table).upsert(PART)
    job.table(table).append(rows(9))
    table.delete("depot = 'rome'")
    with pytest.raises(ll.ConflictError):
        job.commit()


@pytest.mark.parametrize("depot", ["oslo", "rome"])
def test_a_slow_upsert_that_is_redone_judges_the_rows_that_it_missed(uri, proxy, depot):
    table = ll.open(uri, via="direct").create_table("shipments", SCHEMA, key=["id"])
    table.append(rows(1, 2))
    due, alone = [rows(1, depot=depot)], threading.Lock()

    def overtake(method, path, forward):
        with alone:
            if method == "PUT" and "/log/" in path and due:
                table.append(due.pop())
                time.sleep(4.2)
        return forward()

    slow = ll.open(uri, proxy(overtake), via="direct", hedge=False).table("shipments")
    if depot == "oslo":
        slow.upsert(PART)
        assert held(table) == [(1, "oslo", 5), (2, "oslo", 5)]
    else:
        with pytest.raises(ll.InvalidInputError, match=DIFFER):
            slow.upsert(PART)
        assert held(table) == [(1, "oslo", 10), (1, "rome", 10), (2, "oslo", 20)]


def test_old_rows_that_come_in_many_batches_are_all_compared(lake):
    table = lake.create_table("shipments", SCHEMA, key=["id"], partition_by=["depot"])
    table.append(rows(*range(50_000)))
    table.append(rows(*range(50_000)))
    table.upsert({"id": range(50_000), "kg": [5.0] * 50_000})
    assert table.scan().count() == table.scan(where="kg = 5 AND depot = 'oslo'").count() == 50_000
    table.append(rows(1, depot="rome"))
    with pytest.raises(ll.InvalidInputError, match=DIFFER):
        table.upsert({"id": range(50_000), "kg": [6.0] * 50_000})


def test_reads_and_updates_take_every_row_of_a_key(lake, table):
    table.append({"id": [1] * 300, "kg": range(300, 0, -1)})
    table.compact(sort_by=["kg"])
    table.update({"depot": "'rome'"}, "id = 1")
    assert held(table) == [(1, "rome", kg) for kg in range(1, 301)]
    assert table.get({"id": [1]}).count() == 300
    assert lake.sql("SELECT * FROM shipments WHERE id = 1").to_arrow().num_rows == 300
    version = table.upsert(rows(1)).version
    kinds = table.changes(version - 1).to_arrow()["_change_type"].to_pylist()
    assert kinds == ["update_preimage"] * 300 + ["update_postimage"]


@pytest.mark.parametrize("rewrites", [False, True])
def test_no_order_comes_of_the_writes_within_a_transaction(lake, table, rewrites):
    with lake.transaction() as job:
        job.table(table).upsert(rows(1, 2))
        job.table(table).append(rows(1, depot="rome"))
        if rewrites:
            job.table(table).upsert(rows(2))
    with pytest.raises(ll.InvalidInputError, match=DIFFER):
        table.upsert(PART)
