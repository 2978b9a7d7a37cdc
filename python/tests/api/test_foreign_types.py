"""Parquet files whose types or footers go beyond what a table knows."""

import subprocess

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command


def load(lake, folder, way, path):
    if way == "import":
        lake.import_files("t", str(path.parent))
        return
    line = [command(), "--lake", folder, "create", "t", "--from", path]
    if (done := subprocess.run(line, capture_output=True, text=True)).returncode:
        raise ll.InvalidInputError(done.stderr)


def written(tmp_path, extension):
    field = pa.field("shape", pa.binary(), metadata={"ARROW:extension:name": extension})
    (path := tmp_path / "in" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table({"shape": [b"\x01\x01"]}, pa.schema([field])), path)
    return path


@pytest.mark.parametrize("way", ["import", "command"])
def test_a_geometry_is_its_bytes(lake, folder, tmp_path, way):
    load(lake, folder, way, written(tmp_path, "geoarrow.wkb"))
    assert lake.table("t").scan().to_arrow().to_pylist() == [{"shape": b"\x01\x01"}]


@pytest.mark.parametrize("way", ["import", "command"])
def test_another_extension_type_says_what_to_do_with_a_file(lake, folder, tmp_path, way):
    with pytest.raises(ll.InvalidInputError, match=r"shape.*own\.kind.*must be written again"):
        load(lake, folder, way, written(tmp_path, "own.kind"))


@pytest.mark.parametrize("way", ["import", "command"])
def test_a_footer_that_breaks_the_format_says_how_to_mend_the_file(lake, folder, tmp_path, way):
    (path := tmp_path / "in" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table({"n": pa.array([7], pa.date32())}), path, store_schema=False)
    # In Thrift: the logical type DATE becomes UUID, which 32 bits cannot have.
    date, uuid = b"\x4c\x6c\x00\x00", b"\x4c\xec\x00\x00"
    assert path.read_bytes().count(date) == 1
    path.write_bytes(path.read_bytes().replace(date, uuid))
    with pytest.raises(ll.InvalidInputError, match=r"breaks Parquet's format.*write it again"):
        load(lake, folder, way, path)
    pq.write_table(pq.read_table(path), path)
    load(lake, folder, way, path)
    assert lake.table("t").scan().count() == 1
