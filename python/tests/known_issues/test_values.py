"""Values that are changed or refused on their way in or out."""

import duckdb

from known_issues import known, or_refused


def answer(lake, query, **params):
    return lake.sql(query, params=params or None).to_arrow().column(0).to_pylist()


@known("JSON is parsed strictly")
def test_json_is_valid_where_duckdb_says_so(lake):
    query = """SELECT json_valid('{"a": NaN}')"""
    with or_refused():
        assert answer(lake, query) == list(duckdb.connect().execute(query).fetchone())
