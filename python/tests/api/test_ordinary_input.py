"""Values and Parquet files as Python, pandas and Spark give them."""

from datetime import UTC, datetime

import ledgerline as ll
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

TAGS = pa.map_(pa.string(), pa.int64())


def stored(table):
    return sorted(table.scan().to_arrow().to_pylist(), key=lambda row: row.get("id", 0))


@pytest.mark.parametrize(
    ("kind", "given", "expected"),
    [
        (TAGS, {"b": None, "a": 1}, [("b", None), ("a", 1)]),
        (TAGS, [("a", 1)], [("a", 1)]),
        (TAGS, {}, []),
        (pa.map_(pa.int32(), TAGS), {7: {"a": 1}}, [(7, [("a", 1)])]),
        (pa.list_(TAGS), [{"a": 1}, None, {"b": 2}], [[("a", 1)], None, [("b", 2)]]),
        (pa.struct({"tags": TAGS}), {"tags": {"key": 1}}, {"tags": [("key", 1)]}),
    ],
    ids=range(6),
)
def test_dicts_and_pairs_go_into_maps(lake, kind, given, expected):
    table = lake.create_table("t", pa.schema({"id": pa.int64()}), key=["id"])
    table.append({"id": [0]})
    ll.open(lake.uri).table("t").add_column(pa.field("v", kind))
    table.append([{"id": 1, "v": given}, {"id": 2}])
    table.commit(table.stage({"id": [3], "v": [given]}))
    with lake.transaction() as tx:
        tx.table("t").upsert(pd.DataFrame({"id": [4], "v": [given]}))
    table.update({"v": given}, "id = 0")
    table.upsert(table.scan().to_pandas())
    assert [row["v"] for row in stored(table)] == [expected, expected, None, expected, expected]


def test_a_float32_takes_the_floats_whose_digits_it_keeps(lake):
    table = lake.create_table("t", pa.schema({"kg": pa.float32(), "all": pa.list_(pa.float32())}))
    table.append([{"kg": 19.99, "all": [0.1, None, float("nan"), 1e-7]}])
    table.append(table.scan().to_arrow().to_pylist())
    assert table.scan(where="kg = 19.99").count() == 2
    for changed in 16777217.0, 0.123456789, 1e-300, 1e300:
        with pytest.raises(ll.InvalidInputError, match="kg"):
            table.append({"kg": [19.99, changed]})


def test_an_import_has_the_columns_of_all_its_files(lake, tmp_path):
    (old := tmp_path / "old").mkdir()
    pd.DataFrame({"id": pd.array([1], "int32"), "note": [None], "none": [None]}).to_parquet(
        old / "a.parquet"
    )
    later = pd.DataFrame({"id": [2**40], "note": [0.5], "box": [{"w": 1}]}, index=["x"])
    later.to_parquet(old / "b.parquet")
    lake.import_files("t", str(old))
    assert stored(lake.table("t")) == [
        {"id": 1, "note": None, "none": None, "box": None},
        {"id": 2**40, "note": 0.5, "none": None, "box": {"w": 1}},
    ]


def test_sparks_times_are_imported_into_columns_with_a_zone(lake, tmp_path):
    seen, instant = datetime(2027, 1, 5, 8, 30, tzinfo=UTC), pa.timestamp("us", "Asia/Tokyo")
    rows, file = [{"seen": seen, "legs": [{"at": seen}]}], tmp_path / "a.parquet"
    int96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(pa.Table.from_pylist(rows), file, **int96)
    schema = pa.schema({"seen": instant, "legs": pa.list_(pa.struct({"at": instant}))})
    table = lake.create_table("t", schema)
    lake.import_files("t", [str(file)])
    assert stored(table) == rows
    assert table.scan(where="seen = '2027-01-05 08:30:00Z'").count() == 1


def test_frames_that_are_spread_over_many_partitions_give_each_one_row_group(lake):
    """Kept apart, their pieces of a row or two would take more room than a writer has."""
    draw, names = np.random.default_rng(0).integers, [f"c{at}" for at in range(60)]
    frames = [pa.table({name: draw(0, 50, 100) for name in names}) for _ in range(500)]
    table = lake.create_table("t", frames[0].schema, partition_by=["c0"])
    table.append(iter(frames))
    assert table.scan().to_arrow().sort_by("c0") == pa.concat_tables(frames).sort_by("c0")
    assert [pq.ParquetFile(it).num_row_groups for it in table.scan().files()] == [1] * 50
