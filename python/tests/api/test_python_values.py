"""Python's values that pyarrow, pandas or Polars would refuse or misread by themselves."""

import subprocess
import sys
import uuid
from collections import deque
from datetime import UTC, datetime

import ledgerline as ll
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

LARGE, NAN, U64 = 2**64 - 1, float("nan"), pa.uint64()
ID = uuid.UUID("123e4567-e89b-12d3-a456-426614174000")


def table_of(lake, kind):
    return lake.create_table("t", pa.schema({"v": kind}))


def stored(table):
    return table.scan().to_arrow()["v"].to_pylist()


@pytest.mark.parametrize(
    "shape",
    [
        lambda values: [{"v": it} for it in values],
        lambda values: {"v": deque(values)},
        lambda values: {"v": iter(values)},
        lambda values: {"v": np.array(values, dtype=object)},
        lambda values: {"v": pd.Series(values, dtype=object)},
        lambda values: pd.DataFrame({"v": pd.Series(values, dtype=object)}),
    ],
)
@pytest.mark.parametrize(
    ("kind", "values"),
    [
        (U64, [1, LARGE, None]),
        (pa.list_(U64), [[1, None, LARGE], None]),
        (
            pa.struct({"u": U64, "s": pa.int64(), "id": pa.uuid()}),
            [{"u": LARGE, "s": -1, "id": ID}, None],
        ),
        (pa.map_(U64, pa.list_(U64)), [[(LARGE, [LARGE])], None]),
    ],
)
def test_an_integer_over_63_bits_is_stored_in_any_shape(lake, shape, kind, values):
    table = table_of(lake, kind)
    table.append(shape(values))
    assert stored(table) == values


@pytest.mark.parametrize("other", [-1, 2**64, 1.5, True])
def test_what_cannot_stand_beside_such_an_integer_is_refused(lake, other):
    with pytest.raises(ll.InvalidInputError):
        table_of(lake, pa.list_(U64)).append({"v": [[LARGE, other]]})


def test_such_integers_may_be_a_range_an_index_or_a_parameter(lake):
    table = table_of(lake, U64)
    table.append({"v": range(LARGE - 2, LARGE)})
    table.append(pd.DataFrame(index=pd.Index([LARGE], dtype=object, name="v")))
    found = lake.sql("SELECT v FROM t WHERE v IN ($1) ORDER BY v", params=[[1, LARGE - 1, LARGE]])
    assert found.to_arrow()["v"].to_pylist() == [LARGE - 1, LARGE]


@pytest.mark.parametrize("kind", ["Int64", "int64[pyarrow]", "category", "float64", object])
def test_series_are_paired_if_their_indexes_differ_only_in_type(table, kind):
    ids = pd.Series([7, 8], [1, 2])
    assert table.append({"id": ids, "kg": pd.Series([0.5, 1.5], pd.Index([1, 2], kind))}).rows_added
    with pytest.raises(ll.InvalidInputError, match="different indexes"):
        table.append({"id": ids, "kg": pd.Series([0.5, 1.5], pd.Index([2, 1], kind))})


def test_text_that_is_nan_in_every_row_of_a_frame_is_null(lake):
    members = {"zip": pa.string(), "tags": pa.list_(pa.string()), "kg": pa.float64()}
    table = table_of(lake, pa.struct(members | {"map": pa.map_(pa.string(), pa.date32())}))
    table.append(
        pd.DataFrame({"v": [{"zip": NAN, "tags": [NAN], "kg": NAN, "map": {"a": NAN}}, NAN]})
    )
    assert repr(stored(table)) == repr(
        [{"zip": None, "tags": [None], "kg": NAN, "map": [("a", None)]}, None]
    )


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
@pytest.mark.parametrize("zone", ["UTC", "Asia/Tokyo"])
def test_a_list_of_instants_comes_back_from_pandas(lake, unit, zone):
    table, noon = (
        table_of(lake, pa.list_(pa.timestamp(unit, zone))),
        datetime(2027, 1, 5, 12, tzinfo=UTC),
    )
    table.append({"v": [[noon, None], None]})
    frame = table.scan().to_pandas()
    table.overwrite(frame)
    assert list(frame["v"]) == stored(table) == [[noon, None], None]


@pytest.mark.parametrize("read", [pl.DataFrame, lambda rows: pl.LazyFrame(rows).collect()])
def test_polars_finds_a_uuid_in_a_bare_scan(lake, read):
    table = table_of(lake, pa.uuid())
    table.append({"v": [ID]})
    for rows in table.scan(), lake.sql("SELECT * FROM t"):
        assert read(rows).filter(pl.col("v") == str(ID)).height == 1
        assert pa.table(rows).schema.types == [pa.uuid()]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT * FROM t WHERE v = $one",
        "SELECT * FROM t WHERE v IN ($many)",
        "SELECT * FROM t WHERE v = ANY($many)",
        "SELECT * FROM t WHERE [v] = $many",
        "DELETE FROM t WHERE v <> $one",
        "UPDATE t SET v = $one",
        "INSERT INTO t VALUES ($one)",
        "INSERT INTO t SELECT $one",
        "SELECT nullif(v, $one) FROM t",
        "SELECT v FROM t UNION SELECT $one",
        "SELECT v FROM t EXCEPT SELECT $one",
        "SELECT * FROM t WHERE v = (SELECT $one)",
        "SELECT * FROM t WHERE v IN (SELECT unnest($many))",
        "SELECT * FROM t JOIN (VALUES ($one)) x(i) ON v = i",
        "MERGE INTO t USING (SELECT $one AS i) x ON v = i WHEN MATCHED THEN DELETE",
    ],
)
def test_a_uuid_is_not_taken_for_its_text_beside_plain_bytes(lake, statement):
    table = table_of(lake, pa.binary())
    table.append({"v": [ID]})
    with pytest.raises(ll.InvalidInputError, match="plain bytes"):
        lake.sql(statement, params={"one": ID, "many": [ID]}).to_arrow()
    assert lake.sql("SELECT * FROM t WHERE v = $1", params=[ID.bytes]).count() == 1
    assert lake.sql("SELECT * FROM t WHERE v = $1::UUID", params=[ID]).count() == 1


@pytest.mark.parametrize(
    "condition",
    [
        "v = $one::TEXT",
        "v = ANY($many::TEXT[])",
        "v IN (SELECT $one::TEXT)",
        "v IN (SELECT i::TEXT FROM (SELECT $one AS i) x)",
        "$one IS NOT NULL AND v = $text",
        f"$one IS NOT NULL AND v = '{ID}'",
    ],
)
def test_the_text_of_a_uuid_meets_plain_bytes_if_it_is_asked_for(lake, condition):
    table_of(lake, pa.binary()).append({"v": [str(ID).encode()]})
    params = {"one": ID, "many": [ID], "text": str(ID)}
    assert lake.sql(f"SELECT * FROM t WHERE {condition}", params=params).count() == 1


def test_a_frame_may_have_a_memoryview_within_a_value(lake):
    table = table_of(lake, pa.struct({"b": pa.list_(pa.binary()), "s": pa.string()}))
    table.append(pd.DataFrame({"v": [{"b": [memoryview(b"a")], "s": NAN}]}))
    assert stored(table) == [{"b": [b"a"], "s": None}]


def test_a_nan_is_kept_by_a_handle_that_knew_the_column_as_text(tmp_path):
    schema = pa.schema({"id": pa.int64(), "v": pa.list_(pa.string())})
    table = ll.open(tmp_path, create=True).create_table("t", schema)
    table.append({"id": [0]})
    change = "ALTER TABLE t DROP COLUMN v; ALTER TABLE t ADD COLUMN v DOUBLE[]"
    program = "import sys, ledgerline; ledgerline.open(sys.argv[1]).sql(sys.argv[2])"
    subprocess.run([sys.executable, "-c", program, tmp_path, change], check=True)
    table.append(pd.DataFrame({"id": [1], "v": [[NAN]]}))
    assert sorted(map(repr, stored(table))) == ["None", "[nan]"]


def test_pandas_gets_an_instant_that_its_zone_puts_after_the_year_9999(lake):
    table = table_of(lake, pa.list_(pa.timestamp("us", "Europe/Berlin")))
    table.append({"v": [[datetime(9999, 12, 31, 23, 59, tzinfo=UTC)]]})
    assert list(table.scan().to_pandas()["v"][0]) == [np.datetime64("9999-12-31T23:59")]
