"""Columns keep their values and their order on the way in and out, or are refused."""

import subprocess

import ledgerline as ll
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import command, ids


@pytest.mark.parametrize("frame", ["to_polars", "to_lazy_polars"])
def test_polars_finds_a_uuid_by_its_text(lake, frame):
    parcel = "6f1c2a9e-3b7d-4c55-8a10-52d9e0b47c31"
    table = lake.create_table("t", pa.schema({"id": pa.uuid()}))
    table.append({"id": [parcel]})
    found = getattr(table.scan(), frame)().lazy().filter(pl.col("id") == parcel)
    assert found.collect().height == 1


def test_a_list_of_rows_may_hold_any_unsigned_integer(lake):
    table = lake.create_table("t", pa.schema({"id": pa.uint64()}))
    table.append([{"id": 2**63 + 1}])
    assert ids(table.scan()) == [2**63 + 1]


def test_columns_that_disagree_on_an_order_are_refused(table):
    frame = pd.DataFrame({"id": [1, 2], "kg": [20, 10]})
    with pytest.raises(ll.InvalidInputError, match="different indexes"):
        table.append({"id": frame.id, "kg": frame.sort_values("kg").kg})
    with pytest.raises(ll.InvalidInputError, match="no order"):
        table.append({"id": [1, 2], "kg": {20, 10}})
    assert table.append({"id": frame.id, "kg": frame.kg}).version == 1
    table.delete(keys={"id": {1, 3}})
    assert ids(table.scan()) == [2]


@pytest.mark.parametrize("again", ["kg", r"\u006bg"])
def test_a_json_row_that_gives_a_column_twice_is_refused(table, folder, tmp_path, again):
    def append(text):
        (file := tmp_path / "rows.jsonl").write_text(text)
        line = [command(), "--lake", folder, "append", "shipments", file]
        return subprocess.run(line, capture_output=True, text=True)

    refused = append(f'{{"id": 1, "kg": 5, "{again}": 7}}\n')
    assert refused.returncode == 2 and '"kg" twice' in refused.stderr
    append('{"id": 2, "depot": "kg", "kg": 5}\n{"id": 3, "depot": "\\"id\\":"}').check_returncode()
    assert ids(table.scan()) == [2, 3]


def test_pandas_is_given_no_time_that_was_cut(lake):
    kind = pa.struct({"kg": pa.int64(), "at": pa.time64("ns")})
    table = lake.create_table("t", pa.schema({"scan": kind}))
    table.append(pa.table({"scan": pa.array([{"kg": None, "at": 1001}], kind)}))
    with pytest.raises(ValueError, match="lose data"):
        table.scan().to_pandas()


@pytest.mark.parametrize(
    "kind, value",
    [
        (lambda it: pa.map_(pa.string(), it), [("kg", 2.755)]),
        (lambda it: pa.list_(it, 1), [2.755]),
        (pa.list_view, [2.755]),
    ],
)
def test_a_frame_in_parts_rounds_no_nested_float(lake, kind, value):
    parts = [pa.table({"c": pa.array([value], kind(it))}) for it in (pa.float32(), pa.float64())]
    with pytest.raises(ll.InvalidInputError):
        lake.sql("SELECT * FROM f", tables={"f": parts})
    assert lake.sql("SELECT * FROM f", tables={"f": [parts[1]] * 2}).count() == 2
