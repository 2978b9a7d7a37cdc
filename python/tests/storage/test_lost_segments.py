"""What may still take lost segments for the end of a log. Cleanup's tests have the rest."""

import os
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, run_json, wait_until
from pyarrow.fs import FileSelector, LocalFileSystem, S3FileSystem


def append_and_lose(folder, lost, has_witness=False):
    """Another handle appends, and its first segments go, as do their witnesses and the hint."""
    before = set(folder.glob("tables/*/log/*/*"))
    with ll.open(folder, via="direct") as lake:
        table = lake.table("t")
        for id in range(lost + 3):
            table.append(rows(id))
    new = sorted(set(folder.glob("tables/*/log/*/*")) - before, key=lambda file: file.name)
    witnesses = [file.parents[2] / "ends" / file.parent.name / file.name for file in new[:lost]]
    for file in [*new[:lost], *witnesses[int(has_witness) :], *folder.glob("tables/*/hint")]:
        file.unlink()


@pytest.fixture
def table(folder):
    lake = ll.open(folder, via="direct")
    table = lake.create_table("t", SCHEMA)
    table.append(rows(-1))
    return table


def test_a_new_reader_notices_a_long_gap_with_no_hint(table, folder):
    append_and_lose(folder, 60)
    with pytest.raises(ll.CorruptError):
        ll.open(folder).table("t").scan().count()


def test_and_one_whose_bookmark_was_put_back(table, folder):
    bookmark = next(folder.glob("tables/*/end"))
    old = bookmark.read_bytes()
    append_and_lose(folder, 60, has_witness=True)
    bookmark.write_bytes(old)
    with pytest.raises(ll.CorruptError):
        ll.open(folder).table("t").scan().count()


@pytest.mark.xfail(
    reason="nothing is left that a reader could find without a listing",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_and_one_that_has_taken_the_bookmark_too(table, folder):
    append_and_lose(folder, 60)
    next(folder.glob("tables/*/end")).unlink()
    with pytest.raises(ll.CorruptError):
        ll.open(folder).table("t").scan().count()


@pytest.mark.parametrize("lost", [1, 2, 20])
@pytest.mark.parametrize("call", ["append", "scan"])
def test_a_recent_handle_on_a_folder_notices_a_gap(table, folder, lost, call):
    append_and_lose(folder, lost)
    segments = set(folder.glob("tables/*/log/*/*"))
    # Longer than a handle on a folder relies on what it has read.
    time.sleep(0.05)
    with pytest.raises(ll.CorruptError):
        table.append(rows(-2)) if call == "append" else table.scan().count()
    assert set(folder.glob("tables/*/log/*/*")) == segments


def test_a_recent_writer_does_not_commit_into_a_gap_in_a_bucket(shared_cluster):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")

    def segments():
        found = store.get_file_info(FileSelector("corvid/gap/tables", recursive=True))
        return {(it.base_name, it.path) for it in found if it.is_file and "/log/" in it.path}

    table = ll.open("s3://corvid/gap", via="direct").create_table("t", SCHEMA)
    table.append(rows(-1))
    before = segments()
    with ll.open("s3://corvid/gap", via="direct") as lake:
        for id in range(5):
            lake.table("t").append(rows(id))
    for _, path in sorted(segments() - before)[:2]:
        store.delete_file(path)
    with pytest.raises(ll.LedgerlineError):
        table.append(rows(-2))


@pytest.mark.parametrize("call", ["append", "scan"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_process_notices_that_a_bucket_was_rolled_back(
    shared_cluster, tmp_path, call, is_emptied
):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    prefix = f"corvid/{tmp_path.name}"

    def objects():
        found = store.get_file_info(FileSelector(prefix, recursive=True))
        return {it.path: store.open_input_stream(it.path).read() for it in found if it.is_file}

    with ll.open(f"s3://{prefix}", via="direct") as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    backup = {} if is_emptied else objects()
    table = ll.open(f"s3://{prefix}", via="direct").table("t")
    for id in 2, 3:
        table.append(rows(id))

    def is_bookmarked():
        found = objects()
        last = max(int(path[-20:]) for path in found if "/tables/" in path and "/log/" in path)
        end = next(
            body for path, body in found.items() if "/tables/" in path and path.endswith("/end")
        )
        return b"position" + bytes([last]) in end

    wait_until(is_bookmarked)
    assert table.scan().count() == 3
    for path in objects().keys() - backup.keys():
        store.delete_file(path)
    for path, body in backup.items():
        with store.open_output_stream(path) as file:
            file.write(body)
    # Longer than a committer relies on what it has read.
    time.sleep(0.05)
    with pytest.raises(ll.LedgerlineError) as raised:
        table.append(rows(4)) if call == "append" else table.scan().count()
    # After a rest, a committer looks before it claims.
    has_claimed = any("/log/" in path for path in objects().keys() - backup.keys())
    assert raised.type is (ll.CommitUnknownError if has_claimed else ll.CorruptError)


@pytest.fixture(params=["folder", "bucket"])
def short_lake(request, tmp_path):
    """Ids 0 to 8 are in `a` and `b`, and the lake log has gone on without its last verdicts."""
    store, prefix, uri = LocalFileSystem(), str(tmp_path), tmp_path
    if request.param == "bucket":
        request.getfixturevalue("shared_cluster")
        endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
        store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
        prefix = f"corvid/{tmp_path.name}"
        uri = f"s3://{prefix}"
    with ll.open(uri, via="direct") as lake:
        tables = [lake.create_table(name, SCHEMA) for name in "ab"]
        for id in range(8):
            with lake.transaction() as transaction:
                for name in "ab":
                    transaction.table(name).append(rows(id))
        for table in tables:
            table.append(rows(8))
    # No bucket loses a segment sooner.
    time.sleep(0 if request.param == "folder" else 5)
    found = store.get_file_info(FileSelector(f"{prefix}/lake", recursive=True))
    keys = sorted((it.path for it in found if it.is_file), key=os.path.basename)
    segments = [key for key in keys if key.startswith(f"{prefix}/lake/log/")]
    for key in [*segments[-4:], *(key for key in keys if key.startswith(f"{prefix}/lake/end"))]:
        store.delete_file(key)
    return ll.open(uri, via="direct")


def test_a_lost_verdict_hides_no_commit_from_a_transaction(short_lake):
    lake = short_lake
    with pytest.raises(ll.CorruptError, match="lake/log/"):
        lake.sql("DELETE FROM a WHERE id = 7")
    with pytest.raises(ll.CorruptError, match="lake/log/"):
        lake.transaction().sql("SELECT id FROM a JOIN b USING (id)").count()

    lake.table("a").append(rows(9))
    with pytest.raises(ll.CorruptError, match="lake/log/"):
        lake.transaction().table("a").scan().count()

    for number in range(4):
        lake.snapshot().pin(f"filler{number}")
    lake.sql("DELETE FROM a WHERE id = 7")
    assert ids(lake.transaction().table("a").scan()) == [0, 1, 2, 3, 4, 5, 6, 8, 9]
    lake.verify()


def test_a_pin_of_a_lost_version_is_not_read_from_its_successor(folder):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA)
        table.append(rows(1))
        first, before = lake.snapshot(), set(folder.glob("tables/*/log/*/*"))
        table.append(rows(2))
        first.pin("kept")
        lake.snapshot().pin("lost")
    lost = set(folder.glob("tables/*/log/*/*")) - before
    for file in [*lost, *folder.glob("tables/*/end"), *folder.glob("tables/*/ends/*/*")]:
        file.unlink()
    lake = ll.open(folder)
    assert lake.table("t").append(rows(3)).version == 2
    with pytest.raises(ll.ExpiredError):
        lake.snapshot(pin="lost")
    assert ids(lake.snapshot(pin="kept").table("t").scan()) == [1]


def lose_all_but(log, kept):
    """A log's other segments are lost, and it goes on without them as the error advises."""
    for file in [*set(log.glob("log/*/*")) - kept, *log.glob("end"), *log.glob("ends/*/*")]:
        file.unlink()


def append_to_both(folder):
    """Saves id 1 in `a` and `b`. Gives the segments that the logs had before, and `b`'s folder."""
    with ll.open(folder, via="direct") as lake:
        lake.create_table("b", SCHEMA).append(rows(0))
        (b,) = folder.glob("tables/*")
        for name in "ac":
            lake.create_table(name, SCHEMA).append(rows(0))
        before = set(folder.glob("**/log/*/*"))
        with lake.transaction() as transaction:
            for name in "ab":
                transaction.table(name).append(rows(1))
        lake.table("a").append(rows(2))
    return before, b


def test_a_lost_verdict_hides_no_commit_once_the_lake_log_has_grown_again(folder):
    before, _ = append_to_both(folder)
    lose_all_but(folder / "lake", before)
    lake = ll.open(folder, via="direct")
    transaction = lake.transaction()
    transaction.table("c").scan().count()
    lake.create_table("d", SCHEMA)
    with pytest.raises(ll.CorruptError, match="begin another"):
        transaction.table("a").scan().count()
    assert ids(lake.transaction().table("a").scan()) == [0, 1, 2]


def test_a_lost_verdict_that_one_table_has_noted_leaves_no_half_of_a_transaction(folder):
    before, b = append_to_both(folder)
    # As if its writer had died before `b` noted the verdict.
    *segments, _note = sorted(b.glob("log/*/*"), key=lambda file: file.name)
    lose_all_but(b, set(segments))
    assert ids(ll.open(folder).table("b").scan()) == [0, 1]

    lose_all_but(folder / "lake", before)
    with pytest.raises(ll.CorruptError, match="ledgerline repair"):
        ll.open(folder).snapshot()
    run_json("--lake", folder, "repair")
    snapshot = ll.open(folder).snapshot()
    assert [1 in ids(snapshot.table(name).scan()) for name in "ab"] == [True, True]
