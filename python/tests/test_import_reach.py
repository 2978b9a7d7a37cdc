"""Any writer can import any address, so readers do not open just any."""

import os
import subprocess

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import command, ids, rows
from pyarrow.fs import S3FileSystem


@pytest.fixture
def file(tmp_path):
    (tmp_path / "home").mkdir()
    pq.write_table(rows(1, 2), tmp_path / "home/rows.parquet")
    return tmp_path / "home/rows.parquet"


def is_read(uri, **options):
    try:
        return ids(ll.open(uri, **options).table("t").scan()) == [1, 2]
    except ll.InvalidInputError as error:
        assert "may not read" in str(error)
        return False


def test_a_writer_cannot_make_a_reader_open_its_local_files(shared_cluster, file):
    uri = "s3://corvid/reach"
    writer = ll.open(uri)
    writer.import_files("t", file)
    assert ids(writer.table("t").scan()) == [1, 2]
    assert not is_read(uri)
    assert is_read(uri, allow_imports=[file.parent])

    writer.table("t").delete("id = 1")
    copy = "CREATE TABLE c AS SELECT * FROM t"
    for words in ["scan", "t"], ["compact", "t", "--full"], ["sql", copy]:
        done = subprocess.run([command(), "--lake", uri, *words], capture_output=True, text=True)
        assert done.returncode != 0 and "--allow-imports" in done.stderr
    ll.open(uri).table("t").compact()
    assert writer.table("t").scan().files() == [str(file)]


@pytest.mark.xfail(reason="a reader cannot know what its lake's writers may read in the bucket")
def test_a_writer_cannot_make_a_reader_open_the_rest_of_its_bucket(shared_cluster):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    pq.write_table(rows(1, 2), "corvid/private/rows.parquet", filesystem=store)
    ll.open("s3://corvid/beside").import_files("t", "s3://corvid/private")
    assert not is_read("s3://corvid/beside")


@pytest.mark.parametrize(
    ("lake_mode", "home_mode", "file_mode", "is_allowed"),
    [
        (0o755, 0o700, 0o600, True),
        (0o775, 0o750, 0o640, True),
        (0o775, 0o755, 0o600, False),
        (0o777, 0o755, 0o644, True),
        (0o777, 0o755, 0o640, False),
        (0o777, 0o700, 0o644, False),
    ],
)
def test_a_shared_folder_lends_its_writers_no_private_file(
    lake, folder, file, lake_mode, home_mode, file_mode, is_allowed
):
    lake.import_files("t", file)
    for path, mode in (folder, lake_mode), (file.parent, home_mode), (file, file_mode):
        path.chmod(mode)
    assert is_read(folder) == is_allowed
    assert is_read(folder, allow_imports=[file.parent])
