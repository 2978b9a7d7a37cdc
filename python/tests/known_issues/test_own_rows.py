"""Writes of rows that come from a spent reader."""

import duckdb
import pyarrow as pa
import pytest

from known_issues import known, or_refused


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
