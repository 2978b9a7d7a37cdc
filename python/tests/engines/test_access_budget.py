"""What a user uploads is decoded within a budget."""

import gzip
import resource
import uuid
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import run_json
from pyiceberg.exceptions import BadRequestError, ServiceUnavailableError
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


def repeated(length, rows, letter="x"):
    return pa.DictionaryArray.from_arrays(pa.array([0] * rows, pa.int32()), [letter * length])


def send(guarded, schema, file, rows, **first):
    """To a catalog that goes by 512 MB, and may never hold 1.5 GiB."""
    guarded.lake.create_table("hr.notes", schema).append(pa.Table.from_pylist([first], schema))
    guarded.lake.grant("write", tables="hr.notes", users="ada")
    server = guarded.serve("--memory-limit", "512MB")
    guarded.url = server.url
    # This counts the addresses that the allocator only reserves, which can be over a GiB more.
    resource.prlimit(server.process.pid, resource.RLIMIT_DATA, (3 << 30, 3 << 30))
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
    try:
        with table.transaction() as within, within.update_snapshot().fast_append() as append:
            append.append_data_file(entry)
    finally:
        status = Path(f"/proc/{server.process.pid}/status").read_text()
        assert int(status.split("VmHWM:")[1].split()[0]) << 10 < 1536 * MIB
    return guarded.lake.table("hr.notes")


def commit(guarded, schema, file, rows):
    return send(guarded, schema, file, rows).scan().to_arrow().slice(1)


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


@pytest.mark.parametrize("letter", [b"x", b"\xff"], ids=["dictionaries", "greatest values"])
def test_rows_that_wait_for_their_file_keep_nothing_long(guarded, letter):
    columns = dict.fromkeys("abcd", repeated(3 * MIB, 200, letter))
    file = parquet(columns, dictionary_pagesize_limit=1 << 30)
    table = send(guarded, pa.schema(dict.fromkeys(columns, pa.binary())), file, 200)
    start = f"X'{(letter * 2000).hex()}'"
    assert table.scan(columns=["b"], where=f"b > {start}").count() == 200


def test_the_nulls_of_a_column_that_a_file_lacks_are_weighed(guarded):
    schema = pa.schema({"a": pa.int64(), "b": pa.binary(100_000)})
    table = send(guarded, schema, parquet({"a": pa.repeat(1, 30_000)}), 30_000)
    assert table.scan(columns=["a"], where="a = 1").count() == 30_000


@pytest.mark.xfail(
    strict=True,
    raises=ServiceUnavailableError,
    reason="the catalog asks for 3 GB at once, and answers that it failed to allocate memory",
)
def test_so_are_those_of_a_member_that_the_items_of_a_list_lack(guarded):
    member = pa.field("b", pa.int64(), metadata={"PARQUET:field_id": "3"})
    item = pa.field("element", pa.struct([member]), metadata={"PARQUET:field_id": "2"})
    file = parquet({"a": pa.array([[{"b": 1}] * 30_000], pa.list_(item))})
    schema = pa.schema({"a": pa.list_(pa.struct({"b": pa.int64(), "c": pa.binary(100_000)}))})
    with pytest.raises(BadRequestError, match="to decode, and this server allows"):
        send(guarded, schema, file, 1, a=[])


LINES = pa.array([["x" * 200_000], [f"line {n % 50}" for n in range(5000)], [], None])


def test_one_long_text_does_not_count_for_every_item_of_a_list(guarded):
    schema = pa.schema({"a": LINES.type})
    assert commit(guarded, schema, parquet({"a": LINES}), 4)["a"].to_pylist() == LINES.to_pylist()


def test_nor_does_it_stop_a_maintainer(folder):
    with ll.open(folder) as lake:
        table = lake.create_table("t", pa.schema({"a": LINES.type}))
        for _ in range(40):
            table.append(pa.table({"a": LINES}))
    run_json("--lake", folder, "--memory-limit", "512MB", "maintain", "--once")
    scan = ll.open(folder).table("t").scan()
    assert len(scan.files()) == 1
    assert scan.to_arrow()["a"].to_pylist() == LINES.to_pylist() * 40


def test_a_list_whose_items_all_are_that_text_is_refused(guarded):
    lists = pa.ListArray.from_arrays([0, 5000], repeated(200_000, 5000))
    with pytest.raises(BadRequestError, match="to decode, and this server allows"):
        send(guarded, pa.schema({"a": pa.list_(pa.string())}), parquet({"a": lists}), 1)
