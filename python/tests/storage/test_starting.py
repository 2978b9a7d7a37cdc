"""A lake is started only when that is asked for."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, run_json
from gateway import gateway, s3_error

GOLDEN = Path(__file__).parents[3] / "tests/golden/0.2/lake"


@pytest.fixture(autouse=True)
def unasked(monkeypatch):
    monkeypatch.delenv("LEDGERLINE_CREATE")


class Watched:
    """A new prefix, behind a proxy that notes each request and may answer in the store's place."""

    def __init__(self, uri):
        self.uri, self.requests, self.answer = uri, [], lambda method, path: None

    def hook(self, method, path, forward):
        self.requests.append((method, path))
        return self.answer(method, path) or forward()


@pytest.fixture
def bucket(shared_cluster, tmp_path, monkeypatch):
    watched = Watched(f"s3://corvid/{tmp_path.name}")
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], watched.hook) as url:
        monkeypatch.setenv("AWS_ENDPOINT_URL", url)
        yield watched


@pytest.fixture(params=["folder", "bucket"])
def place(request, folder, bucket):
    return str(folder) if request.param == "folder" else bucket.uri


def test_no_call_takes_an_empty_place_for_a_lake(place, folder, bucket, tmp_path):
    pq.write_table(rows(1), tmp_path / "a.parquet")
    for call in [
        lambda lake: lake.tables(),
        lambda lake: lake.table("t"),
        lambda lake: lake.create_table("t", SCHEMA),
        lambda lake: lake.drop_table("t"),
        lambda lake: lake.rename_table("t", "u"),
        lambda lake: lake.sql("CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS id"),
        lambda lake: lake.sql("DROP TABLE IF EXISTS t"),
        lambda lake: lake.sql("SELECT * FROM t"),
        lambda lake: lake.snapshot(),
        lambda lake: lake.snapshot(as_of=datetime.now(UTC)),
        lambda lake: lake.snapshot(pin="p"),
        lambda lake: lake.transaction().table("t"),
        lambda lake: lake.import_files("t", tmp_path),
        lambda lake: lake.pins(),
        lambda lake: lake.unpin("p"),
        lambda lake: lake.vacuum(),
        lambda lake: lake.verify(),
    ]:
        with pytest.raises(ll.NotFoundError, match="create=True"):
            call(ll.open(place))
    assert not folder.exists() and all(method == "GET" for method, _ in bucket.requests)


def test_no_command_or_server_takes_an_empty_place_for_a_lake(place, folder, bucket):
    lines = ["tables", "vacuum", "pin p", "maintain --once"]
    for line in [*lines, "maintain", "relay", "iceberg", "console"]:
        words = [command(), "--lake", place, *line.split()]
        done = subprocess.run(words, capture_output=True, text=True, timeout=60)
        assert done.returncode == 6 and "--create" in done.stderr, line
    assert not folder.exists() and all(method == "GET" for method, _ in bucket.requests)


@pytest.mark.parametrize("way", ["argument", "flag", "variable"])
def test_a_lake_that_was_started_opens_before_it_has_a_table(place, way, monkeypatch):
    if way == "argument":
        ll.open(place, create=True)
    elif way == "flag":
        run_json("--lake", place, "--create", "tables")
    else:
        monkeypatch.setenv("LEDGERLINE_CREATE", "1")
        with pytest.raises(ll.NotFoundError):
            ll.open(place, create=False).tables()
        ll.open(place).tables()
        monkeypatch.delenv("LEDGERLINE_CREATE")
    assert ll.open(place).tables() == []
    ll.open(place).vacuum(full=True)
    ll.open(place).verify()
    ll.open(place).create_table("t", SCHEMA)


def test_racing_creators_start_one_lake(place):
    names = [f"t{number}" for number in range(6)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: ll.open(place, create=True).create_table(name, SCHEMA), names))
    assert ll.open(place).tables() == names


@pytest.mark.parametrize("create", [False, True])
def test_a_reader_needs_no_right_to_write_nor_a_marker(bucket, create):
    with ll.open(bucket.uri, create=True) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))

    def answer(method, path):
        if method != "GET":
            return s3_error(403, "AccessDenied")
        return path.endswith("/marker") and s3_error(404, "NoSuchKey")

    bucket.answer = answer
    assert ids(ll.open(bucket.uri, create=create).table("t").scan()) == [1]


def test_an_old_lake_with_a_trimmed_log_opens_and_one_with_none_is_damaged(folder):
    shutil.copytree(GOLDEN, folder)
    assert not list(folder.glob("lake/log/1/*1")) and not (folder / "lake/marker").exists()
    assert ll.open(folder).tables()
    shutil.rmtree(folder / "lake")
    with pytest.raises(ll.CorruptError):
        ll.open(folder).verify()


def test_the_folder_above_a_lake_is_no_lake(folder, tmp_path):
    ll.open(folder, create=True).create_table("t", SCHEMA)
    (tmp_path / "tables").mkdir()
    (tmp_path / "tables/prices.csv").touch()
    with pytest.raises(ll.NotFoundError):
        ll.open(tmp_path)


@pytest.mark.parametrize("create", [False, True])
@pytest.mark.parametrize(
    ("reply", "error"),
    [
        (s3_error(403, "AccessDenied"), ll.InvalidInputError),
        (s3_error(503, "SlowDown"), ll.UnavailableError),
        ((404, [], b""), ll.UnavailableError),
    ],
)
def test_a_refusal_or_an_outage_is_not_taken_for_an_empty_place(bucket, reply, error, create):
    bucket.answer = lambda method, path: reply
    timeout = 1 if error is ll.UnavailableError else None
    with pytest.raises(error):
        ll.open(bucket.uri, create=create, timeout=timeout).create_table("t", SCHEMA)
    assert all(method == "GET" for method, _ in bucket.requests)


def test_a_first_append_does_not_ask_whether_the_lake_is_there(bucket):
    with ll.open(bucket.uri, create=True, hedge=False) as lake:
        lake.create_table("t", SCHEMA)
    bucket.requests.clear()
    ll.open(bucket.uri).table("t").append(rows(1))
    assert [path for _, path in bucket.requests if "marker" in path or "list-type" in path] == []


@pytest.mark.parametrize("create", [False, True])
def test_a_link_that_leads_nowhere_is_not_read_as_an_empty_lake(tmp_path, create):
    (tmp_path / "data").symlink_to("mnt/data")
    with pytest.raises(ll.UnavailableError if create else ll.NotFoundError):
        ll.open(tmp_path / "data/lake", create=create).tables()
    assert not (tmp_path / "mnt").exists()
