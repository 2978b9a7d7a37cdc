"""What a user uploads is decoded within a budget."""

import gzip
import resource
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from engines.users import guarded

__all__ = ["guarded"]

MIB = 1 << 20


def parquet(columns, **options):
    fields = [
        pa.field(name, column.type, metadata={"PARQUET:field_id": str(n)})
        for n, (name, column) in enumerate(columns.items(), 1)
    ]
    file = pa.BufferOutputStream()
    options = {"compression": "zstd", "store_schema": False, "write_statistics": False} | options
    pq.write_table(pa.table(list(columns.values()), pa.schema(fields)), file, **options)
    return file.getvalue().to_pybytes()


def repeated(length, rows):
    return pa.DictionaryArray.from_arrays(pa.array([0] * rows, pa.int32()), ["x" * length])


def commit(guarded, schema, file, rows):
    """To a catalog that goes by 512 MB, and ends if it takes 2 GiB."""
    guarded.lake.create_table("hr.notes", schema).append(pa.Table.from_pylist([{}], schema))
    guarded.lake.grant("write", tables="hr.notes", users="ada")
    server = guarded.serve("--memory-limit", "512MB")
    guarded.url = server.url
    resource.prlimit(server.process.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    resource.prlimit(server.process.pid, resource.RLIMIT_CORE, (0, 0))
    table = guarded.pyiceberg("ada").load_table("hr.notes")
    uri = f"{table.properties['write.data.path']}/{uuid.uuid4()}.parquet"
    with table.io.new_output(uri).create(overwrite=True) as upload:
        upload.write(file)
    entry = DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=uri,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=rows,
        file_size_in_bytes=len(file),
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(entry)
    return guarded.lake.table("hr.notes").scan().to_arrow().slice(1)


def test_a_small_file_of_very_long_rows_is_refused(guarded):
    columns = dict.fromkeys("abcd", repeated(64 * MIB, 16))
    file = parquet(columns, dictionary_pagesize_limit=1 << 30)
    with pytest.raises(BadRequestError, match="to decode, and this server allows"):
        commit(guarded, pa.schema(dict.fromkeys(columns, pa.string())), file, 16)
    assert guarded.load("ada", "hr.notes").ok


def test_so_is_one_row_with_a_very_long_list(guarded):
    lists = pa.ListArray.from_arrays([0, 30_000_000], pa.nulls(30_000_000, pa.int64()))
    with pytest.raises(BadRequestError, match="to decode, and this server allows"):
        commit(guarded, pa.schema({"a": lists.type}), parquet({"a": lists}), 1)


def test_a_page_is_not_unpacked_beyond_the_size_that_it_states(guarded):
    value = pa.array(["".join(uuid.uuid4().hex for _ in range(6 * MIB // 32))], pa.binary())
    file = parquet({"a": value}, compression="gzip", use_dictionary=False)
    bomb, start = gzip.compress(bytes(64 * MIB)) * 40, file.index(b"\x1f\x8b\x08")
    file = file[:start] + bomb + file[start + len(bomb) :]
    with pytest.raises(BadRequestError, match="not as its header says"):
        commit(guarded, pa.schema({"a": pa.binary()}), file, 1)


@pytest.mark.parametrize(
    ("length", "rows", "options"),
    [
        (32 * MIB, 6, {"row_group_size": 1}),
        (MIB, 80, {"use_dictionary": False, "compression": "gzip"}),
        (100, 9000, {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"}),
        (100, 9000, {"use_dictionary": False, "column_encoding": "DELTA_LENGTH_BYTE_ARRAY"}),
    ],
)
@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_long_values_that_fit_are_taken(guarded, length, rows, options, version):
    texts = pa.array(f"{n:x<{length - n % 7}}" if n % 5 else None for n in range(rows))
    file = parquet({"a": texts}, data_page_version=version, **options)
    assert commit(guarded, pa.schema({"a": pa.string()}), file, rows)["a"].combine_chunks() == texts


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_many_short_lists_are_taken(guarded, version):
    lists = pa.ListArray.from_arrays(range(0, 30_000_001, 300), pa.repeat(1, 30_000_000))
    file = parquet({"a": lists}, data_page_version=version)
    assert len(commit(guarded, pa.schema({"a": lists.type}), file, len(lists))) == len(lists)
