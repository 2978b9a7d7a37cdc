"""Adopting, importing and exporting files."""

import contextlib
import json
from datetime import date, datetime
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from conftest import endpoint
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import StringType

from known_issues import known, or_refused, run, values

NOON = datetime(2027, 1, 5, 12)


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


def put(path, columns, notes=None, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns).replace_schema_metadata(notes), path, **options)
    return path


def adopted(lake, source, column):
    lake.adopt("t", source)
    return values(lake.table("t"), column)


def iceberg_table(source, schema):
    catalog = SqlCatalog("source", uri="sqlite://", warehouse=str(source))
    catalog.create_namespace("db")
    return catalog.create_table("db.t", schema)


@known("the old way to find the columns in the files is not restored")
def test_a_restore_gives_the_old_values_after_the_source_reused_a_name(lake, source):
    rows = pa.table({"id": [1, 2], "town": ["Oslo", "Lyon"]})
    theirs = iceberg_table(source, rows.schema)
    theirs.add_files([str(put(Path(theirs.location()) / "data/old.parquet", rows))])
    first = lake.adopt("t", theirs.metadata_location).version
    theirs.update_schema().rename_column("town", "former_town").commit()
    theirs.update_schema().add_column("town", StringType()).commit()
    lake.adopt("t", theirs.metadata_location)
    with or_refused():
        lake.table("t").restore(first)
        assert values(lake.table("t"), "town") == ["Oslo", "Lyon"]


@known("the text is cast to the type that was guessed at first")
def test_catching_up_keeps_a_partitions_leading_zeros(lake, source):
    put(source / "store=7/a.parquet", {"id": [1]})
    lake.adopt("t", source)
    put(source / "store=007/a.parquet", {"id": [2]})
    with or_refused():
        assert list(map(str, adopted(lake, source, "store"))) == ["7", "007"]


@known("the folder's value replaces them")
def test_floats_that_contradict_their_folder_are_kept(lake, source):
    put(source / "lat=59/a.parquet", {"id": [1, 2], "lat": [59.1, 59.9]})
    with or_refused():
        assert adopted(lake, source, "lat") == [59.1, 59.9]


@known("it becomes two half-empty columns")
def test_a_hive_column_in_two_spellings_is_one_column(lake, source):
    put(source / "a.parquet", {"id": [1], "Amount": [100]})
    put(source / "b.parquet", {"id": [2], "amount": [20]})
    with or_refused():
        lake.adopt("t", source)
        assert lake.sql("SELECT sum(amount) FROM t").to_arrow().column(0).to_pylist() == [120]


@known("they are merged into one type")
def test_times_with_and_without_a_zone_clash(lake, source):
    in_tokyo = pa.array([NOON.replace(hour=3)], pa.timestamp("us", "Asia/Tokyo"))
    put(source / "a.parquet", {"id": [1], "seen": [NOON]})
    put(source / "b.parquet", {"id": [2], "seen": in_tokyo})
    with or_refused():
        assert adopted(lake, source, "seen") == [NOON, NOON]


@known("its Julian days are read as Gregorian ones")
@pytest.mark.parametrize(
    "call, notes",
    [("adopt", {"version": "2.4.8"}), ("import_files", {"version": "4.1.0", "legacyDateTime": ""})],
)
def test_an_early_date_in_sparks_legacy_calendar_is_kept(lake, source, call, notes):
    notes = {f"org.apache.spark.{name}": value for name, value in notes.items()}
    put(source / "a.parquet", {"id": [1], "since": pa.array([-719160], pa.date32())}, notes)
    with or_refused():
        getattr(lake, call)("t", source)
        assert values(lake.table("t"), "since") == [date(1, 1, 5)]


@known("Impala's names for its folders are not recognised")
def test_a_transactional_table_gives_no_overwritten_rows(lake, source):
    put(source / "delta_1_1/a_data.0.parq", {"id": [1]})
    put(source / "base_2/b_data.0.parq", {"id": [2]})
    with or_refused():
        assert adopted(lake, source, "id") == [2]


@known("Databricks' markers are not followed")
def test_the_files_of_a_job_that_never_committed_are_not_adopted(lake, source):
    for job in 111, 222:
        name = f"part-00000-tid-{job}-0c1d-1-1-c000.snappy.parquet"
        put(source / name, {"id": [1]})
        (source / f"_started_{job}").touch()
    (source / "_committed_222").write_text(json.dumps({"added": [name], "removed": []}))
    with or_refused():
        assert adopted(lake, source, "id") == [1]


@known("its seal covers only its last 128 KiB")
def test_a_damaged_adopted_file_gives_no_wrong_row(uri, proxy, source):
    ids, is_damaged = range(10**12, 10**12 + 100_000), []
    good, bad = (it.to_bytes(8, "little") for it in (ids[500], ids[500] ^ 1 << 20))
    file = put(source / "a.parquet", {"id": ids}, compression="none", use_dictionary=False)

    def rot(method, path, forward):
        status, headers, body = forward()
        is_hit = is_damaged and path.endswith("/a.parquet")
        return status, headers, body.replace(good, bad) if is_hit else body

    options = proxy(rot)
    store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    with store.open_output_stream(f"{uri.removeprefix('s3://')}-old/a.parquet") as stream:
        stream.write(file.read_bytes())
    ll.open(uri, options).adopt("t", f"{uri}-old")
    is_damaged.append(True)
    with contextlib.suppress(ll.CorruptError):
        assert set(values(ll.open(uri, options, cache=0).table("t"), "id")) - set(ids) == set()


@known("they are written as bare integers")
def test_times_in_seconds_are_exported_as_times(lake, folder, tmp_path):
    lake.create_table("t", pa.schema({"seen": pa.timestamp("s")})).append({"seen": [NOON]})
    run(folder, "scan", "t", "--output", tmp_path / "out.parquet").check_returncode()
    assert pq.read_table(tmp_path / "out.parquet")["seen"].to_pylist() == [NOON]


@known("the rows are read as if the column had always been required", ll.CorruptError)
def test_the_changes_of_a_restore_may_hold_a_null_in_a_column_that_is_required_again(lake, source):
    schema = pa.schema([pa.field(name, pa.int64(), False) for name in ("id", "kg")])
    theirs = iceberg_table(source, schema)
    theirs.append(pa.table({"id": [1], "kg": [10]}, schema))
    first = lake.adopt("t", theirs.metadata_location).version
    theirs.update_schema().make_column_optional("kg").commit()
    theirs.append(pa.table({"id": [2], "kg": [None]}, theirs.schema().as_arrow()))
    second = lake.adopt("t", theirs.metadata_location).version
    lake.table("t").restore(first)
    changes = lake.table("t").changes(second).to_arrow().select(["id", "kg", "_change_type"])
    assert changes.to_pylist() == [{"id": 2, "kg": None, "_change_type": "delete"}]
