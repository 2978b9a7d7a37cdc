"""Writes of rows that come lazily from their own table, or from a spent reader."""

import contextlib

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest

from known_issues import known, or_refused, values


@pytest.fixture
def t(lake):
    lake.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)")
    lake.sql("INSERT INTO t VALUES (1, 10), (2, 20)")
    return lake.table("t")


@known("the deleted row 2 is back")
def test_a_merge_from_a_scan_of_its_table_undoes_no_delete(lake, t):
    read = t.scan()
    t.delete("id = 2")
    with contextlib.suppress(ll.ConflictError):
        insert = "WHEN NOT MATCHED THEN INSERT VALUES (r.id, r.kg)"
        lake.sql(f"MERGE INTO t USING r ON t.id = r.id {insert}", tables={"r": read})
    assert values(t, "id") == [1]


@known("it ends with 21 and 11, which neither order gives")
def test_an_upsert_from_a_query_of_a_serializable_table_has_no_write_skew(lake, t):
    t.configure(isolation="serializable")
    read = lake.sql("SELECT 1 AS id, kg + 1 AS kg FROM t WHERE id = 2")
    lake.sql("UPDATE t SET kg = (SELECT kg + 1 FROM t WHERE id = 1) WHERE id = 2")
    with contextlib.suppress(ll.ConflictError):
        t.upsert(read)
    assert values(t, "kg") in ([10, 11], [12, 11])


@known("it saves no row")
def test_a_relation_over_a_reader_is_written_whole_after_a_look_at_it(t):
    relation = duckdb.connect().from_arrow(pa.table({"id": range(3, 5003)}).to_reader())
    relation.fetchone()
    with or_refused():
        assert t.append(relation).rows_added == 5000
