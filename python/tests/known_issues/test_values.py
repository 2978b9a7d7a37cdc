"""Values that are changed or refused on their way in or out."""

import contextlib

import duckdb
import ledgerline as ll
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from known_issues import known, or_refused, run, values


def answer(lake, query, **params):
    return lake.sql(query, params=params or None).to_arrow().column(0).to_pylist()


@known("it is read as a decimal")
def test_a_negated_negative_parameter_is_an_integer(lake):
    assert answer(lake, "SELECT -$n / 2", n=-5) == answer(lake, "SELECT -(-5) / 2")


@known("the whole test is replaced by false")
def test_an_empty_list_keeps_the_aggregate_beside_it(lake):
    lake.sql("CREATE TABLE t (id BIGINT); INSERT INTO t VALUES (1), (2), (3)")
    with or_refused():
        assert answer(lake, "SELECT max(id) IN ($ids) FROM t", ids=[]) == [False]


@known("JSON is parsed strictly, and held as text")
@pytest.mark.parametrize(
    "value", ["""json_valid('{"a": NaN}')""", """TRY_CAST('{"a": "5"}'->'a' AS INT)"""]
)
def test_json_answers_are_duckdbs(lake, value):
    query = f"SELECT {value}"
    with or_refused():
        assert answer(lake, query) == list(duckdb.connect().execute(query).fetchone())


@known("Polars compares its 16 bytes with the text")
@pytest.mark.parametrize("frame", ["to_polars", "to_lazy_polars"])
def test_polars_finds_a_uuid_by_its_text(lake, frame):
    parcel = "6f1c2a9e-3b7d-4c55-8a10-52d9e0b47c31"
    table = lake.create_table("t", pa.schema({"id": pa.uuid()}))
    table.append({"id": [parcel]})
    with contextlib.suppress(pl.exceptions.PolarsError), or_refused():
        found = getattr(table.scan(), frame)().lazy().filter(pl.col("id") == parcel)
        assert found.collect().height == 1


@known("they are paired by position")
def test_a_dict_of_series_keeps_its_rows_together(table):
    frame = pd.DataFrame({"id": [1, 2], "kg": [20, 10]})
    with or_refused():
        table.append({"id": frame.id, "kg": frame.sort_values("kg").kg})
        assert values(table, "kg") == [20, 10]


@known("the last value is kept")
def test_a_json_row_that_gives_a_column_twice_is_refused(table, folder, tmp_path):
    (file := tmp_path / "rows.jsonl").write_text('{"id": 1, "kg": 5, "kg": 7}\n')
    assert (run(folder, "append", "shipments", file).returncode, values(table, "kg")) == (2, [])


@known("it is taken for a signed integer", ll.InvalidInputError)
def test_a_list_of_rows_may_hold_any_unsigned_integer(lake):
    table = lake.create_table("t", pa.schema({"id": pa.uint64()}))
    table.append([{"id": 2**63 + 1}])
    assert values(table, "id") == [2**63 + 1]
