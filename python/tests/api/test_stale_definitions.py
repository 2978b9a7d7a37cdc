"""A write means what it would under the definition that it is saved on, or it is refused."""

import ledgerline as ll
import pyarrow as pa
import pytest


def held(table):
    return sorted(tuple(row.values()) for row in table.scan().to_arrow().to_pylist())


@pytest.fixture
def other(folder, lake):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)")
    lake.sql("INSERT INTO t VALUES (1, 'fragile'), (3, 'heavy')")
    return ll.open(folder)


def in_transaction(lake, table, rows):
    with lake.transaction() as transaction:
        transaction.table(table).upsert(rows)


WRITES = {
    "upsert": lambda lake, table, rows: table.upsert(rows),
    "apply": lambda lake, table, rows: table.apply(rows),
    "transaction": in_transaction,
    "append": lambda lake, table, rows: table.append(rows),
    "stage": lambda lake, table, rows: table.commit(table.stage(rows)),
    "overwrite": lambda lake, table, rows: table.overwrite(rows),
}


@pytest.mark.parametrize("write", ["upsert", "apply", "transaction"])
def test_a_null_under_a_reused_name_spares_the_renamed_column(lake, other, write):
    stale = lake.table("t")
    other.sql("ALTER TABLE t RENAME COLUMN note TO old, ADD COLUMN note TEXT")
    WRITES[write](lake, stale, [{"id": 1, "note": None}])
    assert held(stale) == [(1, "fragile", None), (3, "heavy", None)]


def test_a_null_under_a_reused_name_spares_the_renamed_field_of_a_struct(lake, other):
    schema = pa.schema([("id", pa.int64()), ("s", pa.struct([("x", pa.int64())]))])
    stale = lake.create_table("nested", schema, key=["id"])
    stale.upsert([{"id": 1, "s": {"x": 5}}])
    other.table("nested").rename_column("s.x", "old")
    other.table("nested").add_column(pa.field("x", pa.int64()), within="s")
    stale.upsert([{"id": 1, "s": {"x": None}}])
    assert held(stale) == [(1, {"old": 5, "x": None})]


def test_a_delete_takes_its_keys_from_the_present_name(lake, other):
    stale = lake.table("t")
    other.table("t").rename_column("id", "trip")
    stale.delete(keys=[{"id": 1, "trip": 3}])
    assert held(stale) == [(1, "fragile")]


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("is_nested", [False, True])
def test_no_number_is_rounded_for_a_field_that_has_been_widened(lake, other, write, is_nested):
    kind, value = (pa.list_(pa.float32()), [19.99]) if is_nested else (pa.float32(), 19.99)
    stale = lake.create_table("fares", pa.schema([("id", pa.int64()), ("f", kind)]), key=["id"])
    stale.delete(keys={"id": [0]})
    other.table("fares").widen_column("f.element" if is_nested else "f", pa.float64())
    WRITES[write](lake, stale, [{"id": 1, "f": value}])
    assert held(stale) == [(1, value)]


def test_a_widening_refuses_only_the_staged_rows_that_were_rounded(lake):
    table = lake.create_table("fares", pa.schema([("f", pa.float32())]))
    exact, rounded = table.stage({"f": [0.5]}), table.stage({"f": [19.99]})
    table.widen_column("f", pa.float64())
    table.commit(exact)
    with pytest.raises(ll.ConflictError, match="definition"):
        table.commit(rounded)
    assert held(table) == [(0.5,)]


def test_values_for_a_dropped_column_are_not_acknowledged(lake, other):
    stale = lake.table("t")
    other.table("t").drop_column("note")
    with pytest.raises(ll.LedgerlineError, match="note"):
        stale.append([{"id": 5, "note": "lost"}])
    assert held(stale) == [(1,), (3,)]


def test_a_worker_that_only_stages_goes_by_the_present_columns(lake, other):
    worker = lake.table("t")
    other.sql("ALTER TABLE t RENAME COLUMN note TO old, ADD COLUMN note TEXT")
    other.table("t").commit(worker.stage([{"id": 5, "note": "new"}]))
    assert held(worker)[-1] == (5, None, "new")


def test_merge_schema_that_meets_a_drop_is_refused(lake, other):
    with pytest.raises(ll.ConflictError, match="definition"), lake.transaction() as transaction:
        transaction.table("t").append([{"id": 5, "note": "lost"}], merge_schema=True)
        other.table("t").drop_column("note")


def test_a_null_for_a_column_that_another_adds_does_not_keep_its_value(lake, other):
    with pytest.raises(ll.ConflictError, match="definition"), lake.transaction() as transaction:
        transaction.table("t").upsert({"id": [1], "hold": [None]}, merge_schema=True)
        other.table("t").upsert({"id": [1], "hold": ["customs"]}, merge_schema=True)


@pytest.mark.parametrize("written", ["t", "log"])
def test_a_read_from_before_its_table_became_serializable_is_refused(lake, other, written):
    lake.sql("CREATE TABLE log (id BIGINT)")
    with pytest.raises(ll.ConflictError, match="definition"), lake.transaction() as transaction:
        assert transaction.table("t").scan().count() == 2
        other.table("t").configure(isolation="serializable")
        other.table("t").delete("id = 3")
        transaction.table(written).append({"id": [2]})
