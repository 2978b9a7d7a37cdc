"""Any writer can import any address, so readers do not open just any."""

import os
import struct
import subprocess

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command, ids, rows
from gateway import gateway
from pyarrow.fs import FileSelector, S3FileSystem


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


def crc32c(content):
    crc = 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def forge(store, lake, old, new):
    """Edits the lake's segments, as any writer can."""
    for found in store.get_file_info(FileSelector(f"{lake}/tables", recursive=True)):
        if found.is_file and "/log/" in found.path:
            frame = store.open_input_stream(found.path).read()
            body = pa.input_stream(pa.py_buffer(frame[11:]), "zstd" if frame[10] else None).read()
            rest = frame[8:10] + b"\0" + body.replace(old, new)
            with store.open_output_stream(found.path) as out:
                out.write(b"LDGL" + crc32c(rest).to_bytes(4, "little") + rest)


def test_a_writer_cannot_make_a_reader_open_the_rest_of_its_bucket(shared_cluster):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    pq.write_table(rows(3, 4), "corvid/opened/rows.parquet", filesystem=store)
    pq.write_table(rows(1, 2), "corvid/closed/rows.parquet", filesystem=store)
    uri = "s3://corvid/beside"
    with ll.open(uri) as lake:
        lake.import_files("t", "s3://corvid/opened", trust_listing=True)
    assert ids(ll.open(uri).table("t").scan()) == [3, 4]

    # The writer names a file that it cannot read, and so cannot seal.
    forge(store, "corvid/beside", b"corvid/opened/", b"corvid/closed/")
    with pytest.raises(ll.CorruptError, match="changed since"):
        is_read(uri)
    forge(store, "corvid/beside", b"\xa4seal", b"\xa4none")
    assert not is_read(uri)
    assert is_read(uri, allow_imports=["s3://corvid/closed"])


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


def give_another_user(path, rights, kind="access"):
    """As `setfacl -m user:4321:RIGHTS` does."""
    owner, group, others = (path.stat().st_mode >> shift & 7 for shift in (6, 3, 0))
    entries = [(1, owner, -1), (2, rights, 4321), (4, group, -1), (16, group | rights, -1)]
    packed = b"".join(struct.pack("<HHi", *it) for it in [*entries, (32, others, -1)])
    os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + packed)


@pytest.mark.parametrize("listed", ["lake", "tables", "file", "home"])
def test_nor_a_file_that_an_access_list_keeps_from_a_writer(lake, folder, file, listed):
    lake.import_files("t", file)
    for path, mode in (folder, 0o775), (file.parent, 0o750), (file, 0o640):
        path.chmod(mode)
    give_another_user(folder, 5)
    give_another_user(file, 4)
    assert is_read(folder)
    lists = {"lake": (folder, 7), "tables": (folder, 7, "default")}
    give_another_user(*(lists | {"file": (file, 0), "home": (file.parent, 0)})[listed])
    assert not is_read(folder) and is_read(folder, allow_imports=[file.parent])


def test_a_file_that_cleanup_would_overwrite_is_not_imported(lake, folder, file):
    (folder / "lake/inbox/0").mkdir(parents=True)
    with pytest.raises(ll.InvalidInputError, match="the lake's own"):
        lake.import_files("t", file.rename(folder / "lake/inbox/0/5"))


@pytest.mark.parametrize("key", ["inbox/0/5", f"late/{1:020}", f"log/1/{1:020}", "passes/a/ab"])
def test_nor_is_one_that_another_lakes_cleanup_would_take(lake, file, key):
    place = file.parent / "other/lake" / key
    place.parent.mkdir(parents=True)
    with pytest.raises(ll.InvalidInputError, match="the lake's own"):
        lake.import_files("t", file.rename(place))
    assert lake.import_files("t", place.rename(place.with_suffix(".parquet"))).rows == 2


@pytest.mark.parametrize(
    "key", ["hint", "end", "relays", "inbox/board", "probes/starts", "probes/a/probe"]
)
def test_nor_one_that_its_writers_would_overwrite(lake, file, key):
    place = file.parent / "other/lake" / key
    place.parent.mkdir(parents=True)
    with pytest.raises(ll.InvalidInputError, match="the lake's own"):
        lake.import_files("t", file.rename(place))


def test_a_long_file_that_is_damaged_on_its_way_gives_no_wrong_row(shared_cluster):
    endpoint, values = os.environ["AWS_ENDPOINT_URL"].split(",")[0], list(range(400_000))
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    plain = {"compression": "none", "use_dictionary": False}
    pq.write_table(pa.table({"id": values}), "corvid/long/a.parquet", filesystem=store, **plain)
    uri = "s3://corvid/flipped"
    with ll.open(uri) as lake:
        lake.import_files("t", "s3://corvid/long/a.parquet")

    def flip(method, path, forward):
        status, headers, body = forward()
        old, new = (number.to_bytes(8, "little") for number in (200_000, 200_001))
        return status, headers, body.replace(old, new) if path.endswith("a.parquet") else body

    with gateway(endpoint, flip) as url, pytest.raises(ll.CorruptError, match=r"a\.parquet"):
        ll.open(uri, {"endpoint": url}).table("t").scan().to_arrow()
    assert ids(ll.open(uri).table("t").scan()) == values
