"""Tables that deltalake, PyIceberg and pyarrow wrote, against those libraries' own readers."""

from datetime import datetime

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows
from deltalake import DeltaTable, write_deltalake
from engines import by_id
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform, DayTransform, TruncateTransform
from pyiceberg.types import FixedType, LongType, NestedField, StringType, TimeType, UUIDType

from adopt import (
    FREIGHT,
    assert_same,
    delta_rows,
    edit_log,
    freight,
    iceberg_table,
    inline_vector,
    parquet_files,
)


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.mark.parametrize("by", [[], ["depot", "day"], ["seen", "fee", "kg", "boxes", "late"]])
def test_a_delta_table_is_followed_through_its_changes(lake, folder, source, by):
    write_deltalake(source, freight(*range(12)), partition_by=by)
    report = lake.adopt("t", source)
    assert (report.version, report.created, report.format, report.rows) == (1, True, "delta", 12)
    assert "vacuum" in report.warnings[0]
    table = lake.table("t")
    assert_same(table, freight(*range(12)))
    assert len(table.scan(where="id = 99").files()) == 0
    assert table.settings().partition_by == [name for name in by if name != "kg"]

    wider = freight(20).append_column("extra", [[7]])
    for version, change in enumerate(
        [
            lambda: write_deltalake(source, freight(12, 13), mode="append"),
            lambda: DeltaTable(source).delete("id in (1, 12)"),
            lambda: (DeltaTable(source).create_checkpoint(), DeltaTable(source).delete("id = 2")),
            lambda: write_deltalake(source, wider, mode="append", schema_mode="merge"),
            lambda: DeltaTable(source).restore(1),
        ],
        start=2,
    ):
        change()
        assert lake.adopt("t", source).version == version
        assert_same(table, delta_rows(source))
    assert lake.adopt("t", source).version == table.version() == 6
    assert ids(table.scan(version=1)) == list(range(12))
    assert parquet_files(folder) == set()


@pytest.mark.parametrize("mode", ["name", "id"])
def test_a_delta_tables_columns_are_found_by_their_mapping(lake, source, mode):
    settings = {"delta.columnMapping.mode": mode}
    write_deltalake(source, freight(*range(12)), partition_by=["depot"], configuration=settings)
    lake.adopt("t", source)
    assert_same(lake.table("t"), freight(*range(12)))
    assert len(lake.table("t").scan(where="id = 99").files()) == 0


def test_an_iceberg_table_is_followed_through_renames_and_new_partitions(lake, source):
    theirs = iceberg_table(source.as_uri(), FREIGHT)
    assert lake.adopt("t", theirs.metadata_location).rows == 0
    table = lake.table("t")

    def follow():
        assert lake.adopt("t", theirs.metadata_location).format == "iceberg"
        assert_same(table, theirs.scan().to_arrow())

    theirs.append(freight(*range(6)))
    theirs.update_spec().add_identity("depot").add_identity("day").commit()
    theirs.append(freight(*range(6, 12)))
    follow()
    assert len(table.scan(where="id = 99").files()) == 0
    theirs.delete("id = 7")
    with theirs.update_schema() as schema:
        schema.rename_column("note", "memo").delete_column("tags")
        schema.update_column("boxes", LongType()).rename_column("stops.element.town", "city")
    theirs.update_schema().add_column("note", StringType()).commit()
    follow()
    with theirs.update_spec() as spec:
        spec.add_field("id", BucketTransform(4)).add_field("seen", DayTransform())
        spec.add_field("memo", TruncateTransform(2))
    theirs.overwrite(theirs.scan().to_arrow())
    follow()
    assert "memo" in lake.adopt("anew", theirs.metadata_location).warnings[1]
    anew = lake.table("anew")
    assert anew.settings().partition_by == ["depot", "day", "bucket(4, id)", "day(seen)"]
    assert_same(anew, theirs.scan().to_arrow())
    assert all(ids(anew.scan(where=f"id = {id}")) == [id] for id in range(7))


def test_iceberg_files_without_ids_go_by_the_name_mapping(lake, source):
    source.mkdir()
    pq.write_table(rows(1, 2), source / "old.parquet")
    theirs = iceberg_table(source.as_uri(), rows().schema)
    theirs.add_files([str(source / "old.parquet")])
    theirs.update_schema().rename_column("kg", "weight").commit()
    lake.adopt("t", theirs.metadata_location)
    assert_same(lake.table("t"), theirs.scan().to_arrow())
    assert lake.table("t").scan(["weight"]).to_arrow()[0].to_pylist() == [10.0, 20.0]


@pytest.mark.parametrize("parent", ["", "s."])
@pytest.mark.parametrize("catches_up", [False, True])
def test_a_file_with_two_of_a_columns_mapped_names_is_refused(lake, source, parent, catches_up):
    data = pa.table({"a": [10], "b": [20], "s": [{"a": 10, "b": 20}]})
    source.mkdir()
    pq.write_table(data, source / "old.parquet")
    theirs = iceberg_table(source.as_uri(), data.schema)
    theirs.add_files([str(source / "old.parquet")])
    if catches_up:
        lake.adopt("t", theirs.metadata_location)
    theirs.update_schema().delete_column(f"{parent}a").commit()
    theirs.update_schema().rename_column(f"{parent}b", "a").commit()
    with pytest.raises(ll.InvalidInputError, match='both "a" and "b"'):
        lake.adopt("t", theirs.metadata_location)
    theirs.overwrite(theirs.scan().to_arrow())
    lake.adopt("t", theirs.metadata_location)
    assert lake.table("t").scan().to_arrow().to_pylist() == theirs.scan().to_arrow().to_pylist()


def test_a_hive_folder_gives_its_partitions_values(lake, source):
    def write(rows, name):
        by = ["depot", "day", "boxes"]
        pq.write_to_dataset(rows, source, partition_cols=by, basename_template=name + "{i}.parquet")

    write(freight(*range(12)), "a")
    assert lake.adopt("t", source).format == "hive"
    table = lake.table("t")
    assert_same(table, freight(*range(12)))
    assert len(table.scan(where="day = '2027-01-01' and depot is null").files()) == 2

    write(freight(12).append_column("extra", [[7]]), "b")
    next(source.rglob("boxes=-3/*")).unlink()
    report = lake.adopt("t", source)
    assert (report.files_added, report.files_removed) == (1, 1)
    assert ids(table.scan(where="extra is null")) == [n for n in range(12) if n != 3]
    lake.adopt("oslo", source / "depot=oslo")
    assert lake.table("oslo").scan(["depot"]).to_arrow()[0].unique().to_pylist() == ["oslo"]


def test_a_large_file_is_filtered_by_a_column_that_it_lacks(lake, source):
    data = pa.table(
        {"id": range(400_000), "kg": [1.5, 2.5] * 200_000, "depot": ["a", "b"] * 200_000}
    )
    pq.write_to_dataset(data, source, partition_cols=["depot"])
    lake.adopt("t", source)
    for where in ["upper(depot) = 'B'", "depot = 'b' or id = 8", "depot <> 'a' and id % 1000 = 1"]:
        expected = duckdb.from_arrow(data).filter(where).order("id").to_arrow_table()
        assert lake.table("t").scan(where=where).to_arrow().sort_by("id") == expected
        summary = lake.sql(f"SELECT count(*) n, max(depot) hub FROM t WHERE {where}").to_arrow()
        assert summary.to_pylist() == [{"n": len(expected), "hub": "b"}]


def test_a_partition_is_text_unless_it_can_be_spelt_again(lake, source):
    data = pa.table({"id": [1, 2], "zip": ["007", "12"], "bay": ["1", "2"]})
    ds.write_dataset(
        data, source, format="parquet", partitioning=["zip", "bay"], partitioning_flavor="hive"
    )
    lake.adopt("guessed", source)
    assert lake.table("guessed").schema.types == [pa.int64(), pa.string(), pa.int64()]
    lake.adopt("told", source, partition_types={"bay": pa.string()})
    assert_same(lake.table("told"), data)


def test_an_adopted_table_is_a_table_like_any_other(lake, source):
    write_deltalake(source, rows(1, 2), partition_by=["depot"])
    write_deltalake(source, rows(3, depot="lyon"), mode="append")
    lake.adopt("t", source, key=["id"])
    table = lake.table("t")
    table.configure(grace=600)
    write_deltalake(source, rows(4), mode="append")
    lake.adopt("t", source)
    assert ids(table.changes(2)) == [4]
    table.upsert(rows(2, depot="bern"))
    table.update({"kg": 0.0}, where="depot = 'lyon'")
    table.rename_column("depot", "hub")
    table.drop_column("kg")
    table.add_column(pa.field("kg", pa.float64()))
    hubs = {1: "oslo", 2: "bern", 3: "lyon", 4: "oslo"}
    expected = [{"id": id, "hub": hub, "kg": None} for id, hub in hubs.items()]
    assert by_id(table.scan().to_arrow()) == expected
    assert table.get({"id": [4]}).to_arrow().to_pylist() == expected[3:]
    table.compact(effort="full")
    assert by_id(table.scan().to_arrow()) == expected
    table.restore(1)
    assert_same(table, delta_rows(source, version=1))


def test_deleted_rows_are_in_no_scan_and_no_change(lake, source):
    write_deltalake(source, rows(*range(6)), configuration={"delta.enableDeletionVectors": "true"})
    vector = inline_vector(1, 4)
    edit_log(source, lambda kind, action: kind == "add" and action.update(deletionVector=vector))
    assert lake.adopt("t", source).rows == 4
    table = lake.table("t")
    assert_same(table, delta_rows(source))
    assert ids(table.changes(0)) == ids(table.scan()) == [0, 2, 3, 5]
    assert table.compact(effort="full").rows_dropped == 2


def test_a_delta_log_that_begins_at_a_checkpoint_keeps_odd_partition_values(lake, source):
    data = pa.table(
        {
            "id": [1, 2, 3],
            "at": [datetime(1969, 12, 31, 23, 59, 59, 5), datetime(2027, 1, 1), None],
            "kg": pa.array([-0.5, 0.1, None], pa.float32()),
            "bay": pa.array([-128, 7, None], pa.int8()),
            "text": ["a+b #?:*", "NULL", "__"],
        }
    )
    for row in range(3):
        write_deltalake(
            source, data.slice(row, 1), partition_by=data.column_names[1:], mode="append"
        )
    DeltaTable(source).create_checkpoint()
    for commit in (source / "_delta_log").glob("*.json"):
        commit.unlink()
    assert lake.adopt("t", source).source_version == 2
    assert_same(lake.table("t"), data)
    assert ids(lake.table("t").scan(where="bay = -128 and kg < 0")) == [1]


def test_an_iceberg_table_brings_its_key_and_its_rarer_types(lake, source):
    kinds = {"id": LongType(), "tag": UUIDType(), "at": TimeType(), "code": FixedType(2)}
    fields = [NestedField(id, *it, required=id == 1) for id, it in enumerate(kinds.items(), 1)]
    theirs = iceberg_table(source.as_uri(), Schema(*fields, identifier_field_ids=[1]))
    theirs.update_spec().add_identity("at").add_identity("code").commit()
    data = {"id": [1, 2], "tag": [bytes(range(16)), None], "at": [5, None], "code": [b"ab", None]}
    theirs.append(pa.table(data, theirs.schema().as_arrow()))
    lake.adopt("t", theirs.metadata_location)
    table = lake.table("t")
    assert_same(table, theirs.scan().to_arrow())
    assert ids(table.get({"id": [2]})) == ids(table.scan(where="code is null")) == [2]
