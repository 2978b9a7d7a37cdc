"""Files with the defects of those in apache/parquet-testing give every row, or are refused."""

import io
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command, ids

IDS = [10, 11, 12, 13, 14, 15]
# Thrift's compact form of a count of 6 in the next field, which is followed by a list in the
# footer, and by the file's offset in a row group.
FILE_ROWS, GROUP_ROWS = b"\x16\x0c\x19\x1c", b"\x16\x0c\x26\x08"


def parquet(old, new, metadata=None, **options):
    """Six rows, with some of the file's bytes replaced."""
    options |= {"compression": "none", "use_dictionary": False, "write_statistics": False}
    options |= {"data_page_version": "1.0"}
    pq.write_table(pa.table({"id": IDS}, metadata=metadata), out := io.BytesIO(), **options)
    assert out.getvalue().count(old) == 1
    return out.getvalue().replace(old, new)


def long(number):
    return number.to_bytes(8, "little")


@pytest.fixture(params=["create", "import"])
def load(request, lake, tmp_path):
    def run(data):
        (path := tmp_path / "odd.parquet").write_bytes(data)
        flags = ["--from"] if request.param == "create" else []
        arguments = [command(), "--lake", lake.uri, request.param, "t", *flags, path]
        return subprocess.run(arguments, capture_output=True, text=True)

    return run


@pytest.mark.parametrize("count", [0, 2, 60])
def test_a_wrong_count_of_the_files_rows_loses_none(lake, load, count):
    done = load(parquet(FILE_ROWS, bytes([0x16, 2 * count]) + FILE_ROWS[2:]))
    assert done.returncode == 0, done.stderr
    assert ids(lake.table("t").scan()) == IDS


DAMAGED = {
    "too few rows": lambda: parquet(GROUP_ROWS, b"\x16\x0e" + GROUP_ROWS[2:]),
    "too many rows": lambda: parquet(GROUP_ROWS, b"\x16\x0a" + GROUP_ROWS[2:]),
    "rows in an empty group": lambda: parquet(GROUP_ROWS, b"\x16\x00" + GROUP_ROWS[2:]),
    "too few levels": lambda: parquet(b"\x02\0\0\0\x0c\x01", b"\x02\0\0\0\x06\x01"),
    "levels past the page": lambda: parquet(b"\x02\0\0\0\x0c\x01", b"\x7f\0\0\0\x0c\x01"),
    "a wrong checksum": lambda: parquet(long(12), long(99), write_page_checksum=True),
}


@pytest.mark.parametrize("defect", DAMAGED)
def test_a_damaged_file_is_refused_and_makes_no_table(lake, load, defect):
    done = load(DAMAGED[defect]())
    assert done.returncode == 2, done.stderr
    assert "odd.parquet" in done.stderr
    assert lake.tables() == []


@pytest.mark.parametrize("load", ["import"], indirect=True)
def test_a_file_that_iceberg_wrote_is_not_imported_wherever_it_lies(load):
    done = load(parquet(long(12), long(12), metadata={"iceberg.schema": "{}"}))
    assert "belongs to a table of Iceberg" in done.stderr
