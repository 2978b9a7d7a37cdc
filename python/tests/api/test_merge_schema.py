"""Writes that bring their own columns, and creating a table that may exist."""

import pickle
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import ledgerline as ll
import polars as pl
import pyarrow as pa
import pytest
from conftest import SCHEMA, command, rows, run_json

WRITES = {
    "append": lambda t, new: t.append(new, merge_schema=True),
    "upsert": lambda t, new: t.upsert(new, merge_schema=True),
    "apply": lambda t, new: t.apply(
        [it | {"gone": False} for it in new], "gone", merge_schema=True
    ),
    "overwrite": lambda t, new: t.overwrite(new, f"id = {new[0]['id']}", merge_schema=True),
    "stage": lambda t, new: t.commit(pickle.loads(pickle.dumps(t.stage(new, merge_schema=True)))),
}
each_write = pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
FIRST = {"id": 1, "depot": "oslo", "kg": 10}


def content(result):
    found = sorted(result.to_arrow().to_pylist(), key=lambda row: row["id"])
    return [{k: v for k, v in row.items() if v is not None and k[0] != "_"} for row in found]


@each_write
def test_a_write_adds_its_columns_in_its_own_commit(table, write):
    table.append([FIRST])
    new = {"id": 2, "tag": uuid.uuid4(), "stops": [{"at": "a"}]}
    assert write(table, [new]).version == 2
    assert content(table.scan()) == content(table.changes(0)) == [FIRST, new]
    assert content(table.changes(1)) == [new]
    assert table.at(1).schema == SCHEMA
    table.compact(effort="full")
    assert content(table.scan()) == [FIRST, new]
    table.verify()


@each_write
@pytest.mark.parametrize("reads", ["never", "before", "after", "after the rival"])
@pytest.mark.parametrize("theirs", [{"a": "x"}, {"b": "x"}, {"b": 7, "a": "x"}], ids=str)
def test_a_transaction_that_loses_a_race_for_columns_still_lands(
    lake, folder, table, write, reads, theirs
):
    mine, theirs = [{"id": 1, "a": "mine"}, {"id": 2, "c": 2}], {"id": 3} | theirs
    with lake.transaction() as tx:
        own = tx.table("shipments")
        if reads == "before":
            assert content(own.scan()) == []
        write(own, mine[:1]), write(own, mine[1:])
        if reads == "after":
            assert content(tx.sql("SELECT * FROM shipments")) == mine
        assert table.schema == SCHEMA
        ll.open(folder).table("shipments").append([theirs], merge_schema=True)
        if reads == "after the rival":
            assert content(own.scan()) in (mine, [*mine, theirs])
    assert (table.version(), content(table.scan())) == (2, [*mine, theirs])
    assert content(table.scan(where="a = 'mine'")) == mine[:1]
    table.verify()


def test_a_transaction_goes_on_with_its_new_columns_or_aborts_without_them(lake, table):
    table.append(rows(1))
    for end in "abort", "commit":
        assert table.schema == SCHEMA
        tx = lake.transaction()
        own = tx.table(table)
        own.append({"id": [2]})
        own.upsert({"id": [1, 3, 4], "n": [1, 3, 4]}, merge_schema=True)
        with pytest.raises(ll.InvalidInputError):
            own.append({"id": [9], "kg": ["heavy"], "never": [1]}, merge_schema=True)
        own.upsert({"id": [3], "kg": [0.5]})
        own.append({"id": [5], "n": [5]})
        tx.sql("UPDATE shipments SET n = n * 10; DELETE FROM shipments WHERE n = 40")
        if end == "commit":
            table.add_column(pa.field("other", pa.int64()))
        getattr(tx, end)()
    rest = [{"id": 2}, {"id": 3, "kg": 0.5, "n": 30}, {"id": 5, "n": 50}]
    assert content(table.scan()) == [FIRST | {"n": 10}, *rest]
    assert table.schema.names == [*SCHEMA.names, "other", "n"]


def test_a_write_that_is_under_way_while_its_transaction_is_outrun(lake, table):
    def source():
        yield {"id": [2], "a": [2]}
        table.append({"id": [3], "b": [3]}, merge_schema=True)
        own.scan().count()

    with lake.transaction() as tx:
        own = tx.table(table)
        own.append({"id": [1], "a": [1]}, merge_schema=True)
        own.append(source())
    assert content(table.scan()) == [{"id": 1, "a": 1}, {"id": 2, "a": 2}, {"id": 3, "b": 3}]


def test_staged_writes_with_different_columns_are_committed_together_and_once(table):
    staged = [table.stage([{"id": id, c: id}], merge_schema=True) for id, c in enumerate("ab")]
    table.add_column(pa.field("c", pa.int64()))
    table.commit([*staged, table.stage([{"id": 2, "c": 2}])])
    for one in staged:
        with pytest.raises(ll.AlreadyExistsError):
            table.commit(one)
    assert content(table.scan()) == [{"id": id, c: id} for id, c in enumerate("abc")]


def test_an_upsert_keeps_required_columns_through_a_race(lake):
    lake.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL); INSERT INTO t VALUES (1, 1)")
    with lake.transaction() as tx:
        tx.table("t").upsert([{"id": 1, "a": "a"}], merge_schema=True)
        lake.table("t").upsert([{"id": 1, "b": "b"}], merge_schema=True)
    assert content(lake.table("t").scan()) == [{"id": 1, "n": 1, "a": "a", "b": "b"}]


def test_what_cannot_be_carried_past_a_rival_is_refused(lake, table):
    def race(write, rival, error):
        tx = lake.transaction()
        write(tx.table(table))
        version = rival().version
        with pytest.raises(error):
            tx.commit()
        assert table.version() == version

    def add(name, value):
        return lambda to=table: to.append([{"id": 1, name: value}], merge_schema=True)

    def by_new_column(to):
        to.overwrite([{"id": 2, "c": 1}], "c = 1", merge_schema=True)

    race(add("a", 1), add("a", "text"), ll.InvalidInputError)
    race(add("b", 1), lambda: table.rename_column("kg", "b"), ll.ConflictError)
    race(by_new_column, add("d", 1), ll.ConflictError)


@each_write
def test_a_name_that_was_given_up_becomes_a_new_column(table, folder, write):
    table.append([FIRST])
    other = ll.open(folder).table("shipments")
    other.drop_column("kg"), other.rename_column("depot", "port")
    new = {"id": 2, "depot": "rome", "kg": 5}
    write(table, [new])
    assert content(table.scan()) == [{"id": 1, "port": "oslo"}, new]


@pytest.mark.parametrize(
    ("own", "given", "expected"),
    [
        (pa.int32(), pa.int64(), pa.int64()),
        (pa.int64(), pa.int8(), pa.int64()),
        (pa.uint16(), pa.int8(), pa.int32()),
        (pa.float32(), pa.float64(), pa.float64()),
        (pa.int32(), pa.float64(), pa.int32()),
        (pa.decimal128(5, 2), pa.decimal128(9, 1), pa.decimal128(10, 2)),
    ],
    ids=str,
)
def test_columns_widen_and_never_narrow(lake, own, given, expected):
    table = lake.create_table("t", pa.schema([("id", own)]))
    table.append({"id": [Decimal(1) if pa.types.is_decimal(own) else 1]})
    table.append({"id": pa.array([2], given)}, merge_schema=True)
    assert table.scan().to_arrow() == pa.table({"id": pa.array([1, 2], expected)})


def test_nested_fields_are_added_and_widened(lake):
    def nested(id, point):
        kind = pa.struct(dict.fromkeys(point, pa.int8() if id == 1 else pa.int64()))
        kinds = {"id": pa.int8(), "s": kind, "l": pa.list_(kind), "m": pa.map_(pa.string(), kind)}
        row = {"id": id, "s": point, "l": [point], "m": [("k", point)]}
        return pa.Table.from_pylist([row], pa.schema(kinds))

    table = lake.create_table("t", nested(1, {"x": 1}).schema)
    table.append(nested(1, {"x": 1}))
    with lake.transaction() as tx:
        tx.table(table).append(nested(2, {"y.y": 2, "x": 2**40}), merge_schema=True)
        table.append(nested(3, {"z": 3}), merge_schema=True)
    points = [(1, None, None), (2**40, None, 2), (None, 3, None)]
    points = [dict(zip(["x", "z", "y.y"], it, strict=True)) for it in points]
    assert content(table.scan()) == [nested(*it).to_pylist()[0] for it in enumerate(points, 1)]


def test_columns_may_come_late_in_a_stream_or_with_no_rows_or_no_type(table):
    parts = [{"id": [1], "a": [None], "b": [None]}, pl.DataFrame({"id": [2], "a": ["x"]})]
    table.append(iter(parts), merge_schema=True)
    table.append(pa.schema([pa.field("c", pa.int8(), False)]).empty_table(), merge_schema=True)
    assert table.schema.names == [*SCHEMA.names, "a", "c"]
    assert content(table.scan()) == [{"id": 1}, {"id": 2, "a": "x"}]
    with pytest.raises(ll.InvalidInputError, match="no column"):
        table.append({"id": [3], "d": [1]})


def test_a_repeated_batch_adds_no_column(table):
    for name, replayed in ("a", False), ("b", True):
        commit = table.append([{"id": 1, name: 1}], merge_schema=True, writer="w", sequence=1)
        assert (commit.version, commit.replayed) == (1, replayed)
    assert table.schema.names[3:] == ["a"]


def test_racing_creators_get_one_table_and_each_adds_its_column(lake, folder):
    barrier = threading.Barrier(6)

    def work(id):
        own = ll.open(folder)
        barrier.wait()
        table = own.create_table("t", SCHEMA, key=["id"], exist_ok=True)
        return table.upsert([{"id": id, f"c{id}": id}], merge_schema=True).version

    with ThreadPoolExecutor(6) as pool:
        assert sorted(pool.map(work, range(6))) == [1, 2, 3, 4, 5, 6]
    assert content(lake.table("t").scan()) == [{"id": id, f"c{id}": id} for id in range(6)]


@pytest.mark.parametrize(
    ("fields", "options", "why"),
    [
        ([("id", pa.int64())], {}, 'also requires "n"'),
        ([("n", pa.int32())], {}, '"n" cannot be null'),
        ([("n", pa.int64(), False)], {}, '"n" is Int32, not Int64'),
        ([("n", pa.int8(), False), ("x", pa.int8())], {}, 'no column "x"'),
        ([("n", pa.int8(), False)], {"key": ["n"]}, "its key"),
        ([("n", pa.int8(), False)], {"partition_by": ["n"]}, "its partitioning"),
    ],
)
def test_a_table_that_exists_must_fit(lake, fields, options, why):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, n INT NOT NULL)")
    with pytest.raises(ll.AlreadyExistsError, match=why):
        lake.create_table("t", pa.schema(fields), exist_ok=True, **options)
    fitting = pa.schema([("n", pa.int8(), False), ("id", pa.int64())])
    assert lake.create_table("t", fitting, key=["id"], exist_ok=True).version() == 0


def test_the_command_merges_schemas_and_minds_no_existing_table(lake, folder, tmp_path):
    texts = {
        "a.csv": "id,zip\n1,007\n",
        "b.csv": "id,zip,n\n2,123,5\n",
        "c.jsonl": '{"id":3,"s":{"x":1}}',
    }
    a, b, c = paths = [tmp_path / name for name in texts]
    for path in paths:
        path.write_text(texts[path.name])
    create = ["--lake", folder, "create", "t", "--exist-ok", "--from"]
    assert [run_json(*create, a)["version"] for _ in range(2)] == [1, 1]
    assert subprocess.run([command(), *create, b], capture_output=True).returncode == 7
    assert run_json("--lake", folder, "append", "t", b, c, "--merge-schema")["version"] == 2
    expected = [{"id": 1, "zip": "007"}, {"id": 2, "zip": "123", "n": 5}, {"id": 3, "s": {"x": 1}}]
    assert content(lake.table("t").scan()) == expected
