"""What may still take lost segments for the end of a log. Cleanup's tests have the rest."""

import os
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows
from pyarrow.fs import FileSelector, S3FileSystem


def append_and_lose(folder, lost):
    """Another handle appends, and the first of its segments go, as does the hint."""
    before = set(folder.glob("tables/*/log/*/*"))
    with ll.open(folder, via="direct") as lake:
        table = lake.table("t")
        for id in range(lost + 3):
            table.append(rows(id))
    new = sorted(set(folder.glob("tables/*/log/*/*")) - before, key=lambda file: file.name)
    for file in [*new[:lost], *folder.glob("tables/*/hint")]:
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


@pytest.mark.xfail(reason="nothing is left that a reader could find without a listing", strict=True)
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
