"""A parameter means what its constant would, and a cast reads JSON as DuckDB does."""

import duckdb
import pytest


def answer(lake, query, **params):
    return lake.sql(query, params=params or None).to_arrow().column(0).to_pylist()


@pytest.mark.parametrize("n, half", [(-5, 2), (5, -2)])
def test_a_negated_parameter_is_an_integer(lake, n, half):
    assert answer(lake, "SELECT -$n / 2", n=n) == [half]


def test_an_empty_list_keeps_what_is_sought_in_it(lake):
    lake.sql("CREATE TABLE t (id BIGINT); INSERT INTO t VALUES (1), (NULL)")
    assert answer(lake, "SELECT max(id) IN ($ids) FROM t", ids=[]) == [False]
    assert answer(lake, "SELECT id + $n NOT IN ($ids) FROM t", ids=[], n=1) == [True, True]
    assert answer(lake, "SELECT id FROM t WHERE id IN ($ids)", ids=[]) == []


@pytest.mark.parametrize("value", ['"5"', "5", "null", '"x"', "[5]"])
def test_a_cast_of_json_reads_a_strings_text(lake, value):
    query = f"""SELECT TRY_CAST('{{"a": {value}}}'->'a' AS INT)"""
    assert answer(lake, query) == list(duckdb.connect().execute(query).fetchone())
