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


@known("it saves no row")
def test_a_relation_over_a_reader_is_written_whole_after_a_look_at_it(t):
    relation = duckdb.connect().from_arrow(pa.table({"id": range(3, 5003)}).to_reader())
    relation.fetchone()
    with or_refused():
        assert t.append(relation).rows_added == 5000


@known("it ends with 21 and 11, which neither order gives")
def test_an_update_from_a_scan_of_its_serializable_table_has_no_write_skew(lake, t):
    t.configure(isolation="serializable")
    read = t.scan(where="id = 2")
    lake.sql("UPDATE t SET kg = (SELECT kg + 1 FROM t WHERE id = 1) WHERE id = 2")
    with contextlib.suppress(ll.ConflictError):
        lake.sql("UPDATE t SET kg = (SELECT kg + 1 FROM r) WHERE id = 1", tables={"r": read})
    assert values(t, "kg") in ([10, 11], [12, 11])


@known("the delete conflicts with the update, which stays saved", ll.IndeterminateError)
def test_a_script_that_is_given_a_scan_of_its_table_does_not_conflict_with_itself(lake, t):
    script = """UPDATE t SET kg = 0 FROM r WHERE t.id = r.id;
        DELETE FROM t WHERE id IN (SELECT id FROM r)"""
    lake.sql(script, tables={"r": t.scan(where="id = 2")})
    assert values(t, "id") == [1]
