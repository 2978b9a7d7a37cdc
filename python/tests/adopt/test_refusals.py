"""What `adopt` refuses, notices and leaves alone."""

import os
import time
from datetime import datetime

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows, run_json
from deltalake import write_deltalake
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from adopt import (
    edit_log,
    iceberg_table,
    inline_vector,
    parquet_files,
)


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


def test_a_name_is_for_one_source(lake, table, tmp_path):
    for name in "ab":
        write_deltalake(tmp_path / name, rows(1))
    lake.adopt("a", tmp_path / "a")
    for name in ("a", "shipments"):
        with pytest.raises(ll.AlreadyExistsError):
            lake.adopt(name, tmp_path / "b")


def future(kind, action):
    if kind == "protocol":
        action.update(minReaderVersion=3, readerFeatures=["catalogManaged"])


def variant(kind, action):
    if kind == "metaData":
        action["schemaString"] = action["schemaString"].replace("double", "variant")


def narrower(kind, action):
    if kind == "metaData":
        action["schemaString"] = action["schemaString"].replace("long", "integer")


def elsewhere(kind, action):
    if kind == "add":
        action["path"] = "gone.parquet"


@pytest.mark.parametrize(
    ("edit", "named"),
    [(future, "catalogManaged"), (variant, "variant"), (narrower, "Int64"), (elsewhere, "gone")],
)
def test_what_cannot_be_represented_is_refused_by_name(lake, folder, source, edit, named):
    write_deltalake(source, rows(1))
    edit_log(source, edit)
    with pytest.raises((ll.InvalidInputError, ll.UnsupportedError), match=named):
        lake.adopt("t", source)
    assert not (folder / "tables").exists()


def test_a_source_that_could_be_misread_is_refused(lake, source, tmp_path):
    theirs = iceberg_table(source.as_uri(), rows().schema)
    theirs.append(rows(1))
    for _ in range(3):
        write_deltalake(tmp_path / "gap", rows(1), mode="append")
    (tmp_path / "gap" / "_delta_log" / f"{1:020}.json").unlink()
    pq.write_to_dataset(rows(1), tmp_path / "mixed", partition_cols=["depot"])
    pq.write_table(rows(2), tmp_path / "mixed" / "top.parquet")
    for place, named in [
        (theirs.location(), "metadata file"),
        (tmp_path / "gap", "lacks a commit"),
        (tmp_path / "mixed", "different partitions"),
    ]:
        with pytest.raises((ll.InvalidInputError, ll.UnsupportedError), match=named):
            lake.adopt("t", place)
    assert lake.tables() == []


@pytest.mark.parametrize(
    "change",
    [
        lambda table: table.append(rows(9)),
        lambda table: table.delete("id = 1"),
        lambda table: table.delete(keys={"id": [1]}),
        lambda table: table.rename_column("kg", "weight"),
        lambda table: table.add_column(pa.field("more", pa.int64())),
        lambda table: table.restore(0),
    ],
)
def test_a_table_that_was_changed_here_takes_no_more(lake, source, change):
    write_deltalake(source, rows(1, 2))
    lake.adopt("t", source, key=["id"])
    change(lake.table("t"))
    version = lake.table("t").version()
    write_deltalake(source, rows(3), mode="append")
    with pytest.raises(ll.AlreadyExistsError, match="changed in this lake"):
        lake.adopt("t", source)
    assert lake.table("t").version() == version


def write(path, rows, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows, path, **options)


def times(unit, count):
    return pa.table({"at": pa.array([count], pa.timestamp(unit))})


def test_a_folder_that_could_be_misread_is_refused(lake, source):
    write(source / "folder's" / "depot=lyon" / "a.parquet", rows(1))
    write(source / "transactional" / "delta_0000001_0000001_0000" / "a", rows(1))
    write(source / "not Timestamp" / "a", times("ms", 1))
    write(source / "not Timestamp" / "b", times("us", 1))
    old = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    write(source / "nanoseconds" / "a", times("ns", 1), **old)
    legacy = {"org.apache.spark.legacyDateTime": ""}
    write(source / "legacy" / "a", pa.table({"at": [datetime(1500, 1, 1)]}, metadata=legacy))
    for index, place in enumerate(sorted(source.iterdir())):
        moved = place.rename(source / str(index))
        with pytest.raises(ll.UnsupportedError, match=place.name):
            lake.adopt("t", moved)
    write(source / "nulls" / "a", rows(1, depot=None))
    with pytest.raises(ll.UnsupportedError, match="key's column"):
        lake.adopt("t", source / "nulls", key=["depot"])
    assert lake.tables() == []


@pytest.mark.parametrize("count", [10, 100_000, 400_000])
def test_a_file_that_is_written_over_is_noticed(lake, folder, source, count):
    """The new file has the same length, and if it is long the same end."""
    plain, numbers = {"compression": "none", "use_dictionary": False}, list(range(count))
    write(source / "a.parquet", pa.table({"id": numbers}), **plain)
    lake.adopt("t", source)
    time.sleep(0.05)
    numbers[2] = 3
    write(source / "a.parquet", pa.table({"id": numbers}), **plain)
    table = ll.open(folder).table("t")
    for read in (table.scan().to_arrow, table.verify, table.changes(0).to_arrow):
        with pytest.raises(ll.CorruptError, match="changed"):
            read()
    report = lake.adopt("t", source)
    assert (report.files_added, report.files_removed) == (1, 1)
    assert ids(table.scan()) == numbers
    with pytest.raises(ll.CorruptError, match="changed"):
        table.scan(version=1).to_arrow()


def test_a_file_that_was_only_touched_can_be_trusted(lake, source, monkeypatch):
    write(source / "a.parquet", pa.table({"id": range(100_000)}))
    lake.adopt("t", source)
    time.sleep(0.05)
    os.utime(source / "a.parquet")
    with pytest.raises(ll.CorruptError, match="LEDGERLINE_TRUST_REDATED_FILES"):
        lake.table("t").scan().to_arrow()
    monkeypatch.setenv("LEDGERLINE_TRUST_REDATED_FILES", "1")
    assert ids(lake.table("t").scan()) == list(range(100_000))


def test_nothing_in_the_source_is_ever_written_or_deleted(lake, source):
    def contents():
        return {path: path.read_bytes() for path in source.rglob("*") if path.is_file()}

    for id in (1, 2, 3):
        write_deltalake(source, rows(id), mode="append")
    before = contents()
    lake.adopt("t", source)
    table = lake.table("t")
    table.configure(retention=0)
    assert table.compact(effort="full").files_removed == 3
    assert lake.vacuum(full=True).versions_expired
    lake.drop_table("t")
    assert lake.vacuum(full=True).tables_purged == 1
    assert contents() == before


def test_the_maintainer_leaves_a_table_able_to_catch_up(lake, folder, source):
    write_deltalake(source, rows(*range(6)), configuration={"delta.enableDeletionVectors": "true"})
    vector = inline_vector(0, 1, 2, 3)
    edit_log(source, lambda kind, action: kind == "add" and action.update(deletionVector=vector))
    lake.adopt("t", source)
    maintain = ("--lake", folder, "--allow-imports", source, "maintain", "--once")
    for version, id in enumerate([6, 7, 8], start=2):
        run_json(*maintain)
        write_deltalake(source, rows(id), mode="append")
        assert lake.adopt("t", source).version == version
    lake.table("t").delete("id = 4")
    run_json(*maintain)
    assert lake.table("t").history(1)[0].operation == "compact"
    assert ids(lake.table("t").scan()) == [5, 6, 7, 8]


@pytest.mark.parametrize("by_link", [False, True])
def test_a_log_cannot_lead_to_a_file_that_the_handle_may_not_read(folder, source, by_link):
    write_deltalake(source, rows(1))
    [file] = parquet_files(source)
    other = file.rename(source.with_name("other.parquet"))
    if by_link:
        file.symlink_to(other)
    else:
        edit_log(source, lambda kind, it: kind == "add" and it.update(path="../other.parquet"))
    with pytest.raises(ll.InvalidInputError, match="allow_imports"):
        ll.open(folder, allow_imports=[source]).adopt("t", source)
    assert ll.open(folder, allow_imports=[source.parent]).adopt("t", source).rows == 1
    with pytest.raises(ll.InvalidInputError, match="allow_imports"):
        ll.open(folder, allow_imports=[source]).table("t").scan().to_arrow()


def test_equality_deletes_are_refused(lake, source):
    theirs = iceberg_table(source.as_uri(), rows().schema)
    theirs.append(rows(1))
    deletes = DataFile.from_args(
        content=DataFileContent.EQUALITY_DELETES,
        file_path=str(source / "deletes.parquet"),
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=1,
        file_size_in_bytes=99,
    )
    deletes.spec_id = 0
    with theirs.transaction() as work, work.update_snapshot().fast_append() as append:
        append.append_data_file(deletes)
    with pytest.raises(ll.UnsupportedError, match="equality deletes"):
        lake.adopt("t", theirs.metadata_location)


def test_a_change_of_type_that_earlier_versions_do_not_fit_is_refused(lake, source):
    write_deltalake(source, rows(1))
    lake.adopt("t", source)
    write_deltalake(source, pa.table({"id": ["a"]}), mode="overwrite", schema_mode="overwrite")
    with pytest.raises(ll.UnsupportedError, match='"id" from Int64 to Utf8'):
        lake.adopt("t", source)
    assert ids(lake.table("t").scan()) == [1]
