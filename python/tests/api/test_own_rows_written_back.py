"""Rows that come lazily from a table undo no commit when they are written back to it."""

import contextlib

import duckdb
import ledgerline as ll
import pytest


@pytest.fixture
def t(lake):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT, box STRUCT<side BIGINT>)")
    lake.sql("INSERT INTO t VALUES (1, 10, {side: 1}), (2, 20, {side: 2})")
    return lake.table("t")


def values(table, column):
    return table.scan().to_arrow().sort_by("id")[column].to_pylist()


def in_a_transaction(lake, rows):
    with lake.transaction() as transaction:
        transaction.table("t").upsert(rows)


def statement(text):
    return lambda lake, rows: lake.sql(f"{text} SELECT * FROM f", tables={"f": rows})


QUERIES = {
    "none": lambda lake, scan: scan,
    "tables": lambda lake, scan: lake.sql("SELECT * FROM r", tables={"r": scan}),
    "to_duckdb": lambda lake, scan: scan.to_duckdb(duckdb.connect()).filter("kg > 0"),
    "duckdb": lambda lake, scan: duckdb.connect().sql("SELECT * FROM scan"),
}
WRITES = {
    "upsert": lambda lake, rows: lake.table("t").upsert(rows),
    "overwrite": lambda lake, rows: lake.table("t").overwrite(rows),
    "transaction": in_a_transaction,
    "insert or replace": statement("INSERT OR REPLACE INTO t"),
    "insert overwrite": statement("INSERT OVERWRITE t"),
    "replace": statement("CREATE OR REPLACE TABLE t AS"),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("query", QUERIES)
def test_a_scan_that_has_passed_through_a_query_undoes_no_delete(lake, t, query, write):
    read = QUERIES[query](lake, t.scan())
    t.delete("id = 2")
    with pytest.raises(ll.ConflictError):
        WRITES[write](lake, read)
    WRITES[write](lake, QUERIES[query](lake, t.scan()))
    assert values(t, "id") == [1]


@pytest.mark.parametrize("query", QUERIES)
def test_neither_other_keys_nor_a_named_version_refuse_it(lake, t, query):
    read, version = QUERIES[query](lake, t.scan(where="id = 1")), t.version()
    t.delete("id = 2")
    t.upsert(read)
    t.upsert(QUERIES[query](lake, t.scan(version=version)))
    assert values(t, "id") == [1, 2]


@pytest.mark.parametrize("write", ["upsert", "overwrite", "transaction", "insert overwrite"])
def test_a_write_from_a_scan_minds_a_name_that_another_column_has_taken(lake, t, write):
    read = t.scan()
    lake.sql("ALTER TABLE t RENAME COLUMN kg TO net; ALTER TABLE t ADD COLUMN kg BIGINT")
    with pytest.raises((ll.ConflictError, ll.InvalidInputError)):
        WRITES[write](lake, read)
    assert (values(t, "net"), values(t, "kg")) == ([10, 20], [None, None])


def test_a_new_column_does_not_refuse_it(lake, t):
    read = t.scan()
    lake.sql("ALTER TABLE t ADD COLUMN net BIGINT")
    t.overwrite(read)
    assert values(t, "kg") == [10, 20]


MERGE = "MERGE INTO t USING r ON t.id = r.id WHEN MATCHED THEN UPDATE SET kg = r.kg + 1"
CHANGES = {
    "merge": f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (r.id, r.kg)",
    "update": "UPDATE t SET kg = r.kg + 1 FROM r WHERE t.id = r.id",
    "delete": "DELETE FROM t WHERE id IN (SELECT id FROM r WHERE kg = 20)",
}
RIVALS = {
    "update": lambda t, id: t.update({"kg": "99"}, f"id = {id}"),
    "update by value": lambda t, id: t.update({"kg": "99"}, f"kg = {id * 10}"),
    "upsert": lambda t, id: t.upsert({"id": [id], "kg": [99]}),
    "compacted": lambda t, id: (t.upsert({"id": [id], "kg": [99]}), t.compact(effort="full")),
}


def pairs(lake, key="PRIMARY KEY"):
    lake.sql(f"CREATE TABLE t (id BIGINT {key}, kg BIGINT); INSERT INTO t VALUES (1, 10), (2, 20)")
    return lake.table("t")


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("change", CHANGES)
def test_a_statement_from_a_scan_of_its_table_undoes_no_write(lake, change, rival):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    RIVALS[rival](t, 2)
    with pytest.raises(ll.ConflictError):
        lake.sql(CHANGES[change], tables={"r": read})
    assert values(t, "kg") == [10, 99]


@pytest.mark.parametrize("rival", RIVALS)
@pytest.mark.parametrize("change", CHANGES)
def test_a_write_of_another_key_does_not_refuse_such_a_statement(lake, change, rival):
    t = pairs(lake)
    read = t.scan(where="id = 2")
    RIVALS[rival](t, 1)
    lake.sql(CHANGES[change], tables={"r": read})
    assert values(t, "kg") == ([99] if change == "delete" else [99, 21])


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_merge_from_a_scan_of_its_table_undoes_no_delete(lake, key):
    t = pairs(lake, key)
    read = t.scan()
    t.delete("id = 2")
    with pytest.raises(ll.ConflictError):
        lake.sql(CHANGES["merge"], tables={"r": read})
    lake.sql(CHANGES["merge"], tables={"r": t.scan()})
    assert values(t, "kg") == [11]


@pytest.mark.parametrize("changed", [2, 3])
@pytest.mark.parametrize("write", ["upsert", "overwrite"])
@pytest.mark.parametrize("source", ["t", "r"])
def test_a_write_from_a_query_of_a_serializable_table_has_no_write_skew(
    lake, source, write, changed
):
    t = pairs(lake)
    t.append({"id": [3], "kg": [30]})
    t.configure(isolation="serializable")
    query = f"SELECT 1 AS id, kg + 1 AS kg FROM {source} WHERE id = 2"
    read = lake.sql(query, tables={"r": t.scan(where="id = 2")})
    lake.sql(f"UPDATE t SET kg = (SELECT kg + 1 FROM t WHERE id = 1) WHERE id = {changed}")
    with pytest.raises(ll.ConflictError) if changed == 2 else contextlib.nullcontext():
        t.upsert(read) if write == "upsert" else t.overwrite(read, "id = 1")
    assert values(t, "kg") == ([10, 11, 30] if changed == 2 else [21, 20, 11])


@pytest.mark.parametrize("changed", [2, 3])
@pytest.mark.parametrize("script", ["{}", "BEGIN; {}; COMMIT"])
@pytest.mark.parametrize(
    "write",
    [
        "UPDATE t SET kg = (SELECT kg + 1 FROM r) WHERE id = 1",
        "INSERT OR REPLACE INTO t SELECT 1, kg + 1 FROM r",
    ],
)
def test_a_statement_from_a_scan_of_its_serializable_table_has_no_write_skew(
    lake, write, script, changed
):
    t = pairs(lake)
    t.append({"id": [3], "kg": [30]})
    t.configure(isolation="serializable")
    read = t.scan(where="id = 2")
    lake.sql(f"UPDATE t SET kg = (SELECT kg + 1 FROM t WHERE id = 1) WHERE id = {changed}")
    with pytest.raises(ll.ConflictError) if changed == 2 else contextlib.nullcontext():
        lake.sql(script.format(write), tables={"r": read})
    assert values(t, "kg") == ([10, 11, 30] if changed == 2 else [21, 20, 11])


def test_a_transaction_depends_on_a_scan_of_the_version_that_it_reads(lake):
    t = pairs(lake)
    t.configure(isolation="serializable")
    transaction, read = lake.transaction(), t.scan(where="id = 2")
    transaction.sql("UPDATE t SET kg = (SELECT kg + 1 FROM r) WHERE id = 1", tables={"r": read})
    lake.sql("UPDATE t SET kg = (SELECT kg + 1 FROM t WHERE id = 1) WHERE id = 2")
    with pytest.raises(ll.ConflictError):
        transaction.commit()
