"""Adopting, importing and exporting files."""

import contextlib
import json
import re

import ledgerline as ll
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from adopt import iceberg_table, put
from conftest import endpoint

from known_issues import known, or_refused, values


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@known("its seal covers only its last 128 KiB")
def test_damage_to_a_file_adopted_by_its_end_gives_no_wrong_row(uri, proxy, source, monkeypatch):
    """Earlier releases adopted every file so."""
    monkeypatch.setenv("LEDGERLINE_ADOPT_ENDS_ONLY", "1")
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


@known("a table does not remember which metadata file it followed")
def test_an_older_iceberg_metadata_file_does_not_take_a_table_backwards(lake, source):
    theirs = iceberg_table(source, pa.schema({"id": pa.int64()}))
    older = theirs.metadata_location
    theirs.append(pa.table({"id": [1]}))
    lake.adopt("t", theirs.metadata_location)
    with or_refused():
        lake.adopt("t", older)
    assert values(lake.table("t"), "id") == [1]


@known("a listing that shows the marker at once is taken to show everything")
def test_an_import_misses_no_file_that_alone_is_hidden(uri, proxy, source):
    def shown(entry):
        return b"" if b"2.parquet<" in entry[0] else entry[0]

    def hide(method, path, forward):
        status, headers, body = forward()
        return status, headers, re.sub(rb"(?s)<Contents>.*?</Contents>", shown, body)

    lake = ll.open(uri, proxy(hide))
    store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    for id in 1, 2:
        with store.open_output_stream(f"{uri.removeprefix('s3://')}-old/{id}.parquet") as stream:
            stream.write(put(source / "a.parquet", {"id": [id]}).read_bytes())
    with or_refused():
        assert lake.import_files("t", f"{uri}-old").rows == 2


@known("only Delta's log is asked for defaults")
def test_older_rows_have_the_default_that_spark_gave_a_parquet_table(lake, source):
    field = {"name": "state", "type": "string", "metadata": {"EXISTS_DEFAULT": "'open'"}}
    spark = json.dumps({"type": "struct", "fields": [field]})
    put(source / "a.parquet", {"id": [1]})
    newer = pa.table({"id": [2], "state": ["shut"]})
    notes = {"org.apache.spark.sql.parquet.row.metadata": spark}
    pq.write_table(newer.replace_schema_metadata(notes), source / "b.parquet")
    with or_refused():
        lake.adopt("t", source)
        assert values(lake.table("t"), "state") == ["open", "shut"]


@known("a type that a file gave is not checked against later folders")
def test_catching_up_keeps_the_zeros_of_a_partition_that_a_file_stored(lake, source):
    put(source / "bay=7/a.parquet", {"id": [1]})
    lake.adopt("t", source)
    put(source / "bay=007/a.parquet", {"id": [2]})
    put(source / "bay=0/a.parquet", {"id": [3], "bay": [0]})
    with or_refused():
        lake.adopt("t", source)
        assert len(set(values(lake.table("t"), "bay"))) == 3


@known("it is taken for another system's", ll.InvalidInputError)
@pytest.mark.parametrize(
    "file, marker", [("a", "_committed_1"), ("delta_2027_01_05/a", "_SUCCESS")]
)
def test_an_ordinary_folder_is_imported(lake, source, file, marker):
    put(source / f"{file}.parquet", {"id": [1]})
    (source / marker).touch()
    lake.import_files("t", source)
    assert values(lake.table("t"), "id") == [1]
