"""An import misses no file that a lagging listing hides."""

import os
import re

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows, run_json
from gateway import gateway, s3_error
from pyarrow.fs import S3FileSystem

OLD = "s3://corvid/old"
FILES = [f"{OLD}/deep/a.parquet", f"{OLD}/deeper/b.parquet"]


@pytest.fixture
def upload(cluster):
    """Uploads `FILES`, which listings then hide for some milliseconds."""
    store = S3FileSystem(
        endpoint_override=os.environ["AWS_ENDPOINT_URL"].split(",")[0], region="us-east-1"
    )

    def upload(lag):
        cluster("set", "--listing-lag-ms", lag)
        for id, file in enumerate(FILES):
            pq.write_table(rows(id), file.removeprefix("s3://"), filesystem=store)
        return store

    return upload


def through(hook):
    return gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hook)


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("call", ["import_files", "adopt"])
def test_a_prefix_in_an_unknown_store_needs_the_users_word(upload, folder, is_local, call):
    """The store shows every new object at once, and hides one older file. It takes no write."""

    def hide(method, path, forward):
        if method not in ("GET", "HEAD") and path.startswith("/corvid/old"):
            return s3_error(403, "AccessDenied")
        status, headers, body = forward()
        return status, headers, re.sub(rb"(?s)<Contents>.*?</Contents>", shown, body)

    def shown(entry):
        return b"" if is_hiding and b"b.parquet<" in entry[0] else entry[0]

    upload(lag=0)
    with through(hide) as url:
        lake, is_hiding = (
            ll.open(folder if is_local else "s3://corvid/lake", {"endpoint": url}),
            True,
        )
        with pytest.raises(ll.InvalidInputError, match=r"list of the files.*--trust-listing"):
            getattr(lake, call)("t", OLD)
        assert lake.tables() == []
        is_hiding = False
        assert getattr(lake, call)("t", OLD, trust_listing=True).files == 2
        assert ids(lake.table("t").scan()) == [0, 1]


def test_a_list_of_databricks_files_needs_a_listing_of_their_markers(upload):
    file = f"{OLD}/part-00000-tid-1-a-c000.parquet"
    pq.write_table(rows(7), file.removeprefix("s3://"), filesystem=upload(lag=600_000))
    lake = ll.open("s3://corvid/lake")
    with pytest.raises(ll.InvalidInputError, match="markers"):
        lake.import_files("t", [file])
    assert lake.import_files("t", [file], trust_listing=True).rows == 1


def test_a_list_of_files_needs_no_listing(upload, tmp_path):
    upload(lag=600_000)
    lake = ll.open(uri := "s3://corvid/lake")
    with pytest.raises(ll.NotFoundError, match="absent"):
        lake.import_files("a", [*FILES, f"{OLD}/absent.parquet"])
    assert lake.import_files("a", FILES * 2).files == 2
    run_json("--lake", uri, "import", "b", *FILES)
    (tmp_path / "list").write_text("\r\n".join(FILES) + "\n\n")
    run_json("--lake", uri, "import", "c", "--files-from", tmp_path / "list")
    assert [ids(lake.table(name).scan()) for name in "abc"] == [[0, 1]] * 3


def test_a_list_of_files_is_held_to_the_rules_of_a_folder(lake, tmp_path):
    paths = ["plain/a", "delta/part/b", "hive/day=1/batch/c"]
    plain, delta, hive = (tmp_path / f"{path}.parquet" for path in paths)
    for file in plain, delta, hive:
        file.parent.mkdir(parents=True)
        pq.write_table(rows(1), file)
    (tmp_path / "delta/_delta_log").mkdir()
    (tmp_path / "delta/_delta_log/0.json").touch()
    for files, why in ([], "empty"), ([plain, delta], "Delta"), ([plain, hive], "Hive"):
        with pytest.raises(ll.InvalidInputError, match=why):
            lake.import_files("t", files)
    with pytest.raises(ll.NotFoundError, match="no folders"):
        lake.import_files("t", [plain.parent])
