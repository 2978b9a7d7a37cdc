"""The cache and the memory limit, as `open` and the command take them."""

import os
import subprocess
import sys
import time

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import command
from gateway import gateway

ROWS = pa.table({"id": range(20_000), "code": [os.urandom(200) for _ in range(20_000)]})
READS = {
    "scan": lambda lake: lake.table("t").scan(),
    "sql": lambda lake: lake.sql("SELECT * FROM t"),
    "changes": lambda lake: lake.table("t").changes(0),
}


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("options", [{}, {"cache": 0}, {"cache": "1kB"}], ids=str)
def test_a_second_read_fetches_no_data_unless_there_is_no_room(shared_cluster, read, options):
    uri, paths = f"s3://corvid/{os.urandom(8).hex()}", []
    ll.open(uri).create_table("t", ROWS.schema).append(ROWS)

    def note(method, path, forward):
        paths.append(path)
        return forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], note) as url:
        lake = ll.open(uri, {"endpoint": url}, **options)
        for fetches in True, bool(options):
            paths.clear()
            assert READS[read](lake).to_arrow().select(["id", "code"]).sort_by("id") == ROWS
            assert any("/data/" in path for path in paths) == fetches


def test_a_sort_spills_by_the_memory_limit(tmp_path):
    query = "SELECT count(*) FROM (SELECT value FROM range(6000000) ORDER BY -value OFFSET 1)"
    words = [command(), "--lake", tmp_path, "sql", "--format", "csv", query]
    nowhere = {"env": os.environ | {"TMPDIR": str(tmp_path / "none")}, "capture_output": True}
    assert b"5999999" in subprocess.run(words, **nowhere).stdout
    words += ["--memory-limit", "80MB"]
    assert b"No such file" in subprocess.run(words, **nowhere).stderr
    assert b"5999999" in subprocess.run(words, capture_output=True).stdout


@pytest.mark.parametrize("name", ["cache", "memory_limit"])
@pytest.mark.parametrize("size", ["", "much", "4 gallons", -1, True])
def test_a_bad_size_is_refused(name, size):
    with pytest.raises(ll.InvalidInputError, match="is no size"):
        ll.open("memory://", **{name: size})


def test_a_query_that_starts_early_still_sees_all_that_was_saved(shared_cluster):
    uri = f"s3://corvid/{os.urandom(8).hex()}"
    writer = ll.open(uri)
    writer.sql("CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT 10 AS y")
    writer.sql("CREATE TABLE c AS SELECT 500 AS y")

    def slowly(method, path, forward):
        time.sleep(0.1)
        return forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], slowly) as url:
        reader = ll.open(uri, {"endpoint": url})
        for change, expected in [
            ("SELECT 1", {"x": [1], "y": [10]}),
            ("DROP TABLE b; ALTER TABLE c RENAME TO b", {"x": [1], "y": [500]}),
            ("UPDATE a SET x = 2", {"x": [2], "y": [500]}),
            ("BEGIN; UPDATE a SET x = 3; UPDATE b SET y = 4; COMMIT", {"x": [3], "y": [4]}),
            ("ALTER TABLE a RENAME COLUMN x TO z", {"z": [3], "y": [4]}),
        ]:
            writer.sql(change)
            # After a pause, the reader takes the tables for quiet ones.
            for pause in 0, 1.1, 0:
                time.sleep(pause)
                result = reader.sql("SELECT * FROM a, b")
                assert [result.to_arrow().to_pydict() for _ in range(2)] == [expected] * 2


GIVING_WAY = """
import mmap, os, resource, sys
import ledgerline as ll

def held():
    with open("/proc/self/status") as lines:
        return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmData"))

def is_cached():
    try:
        return len(lake.table("t").scan().to_arrow()) == 20_000
    except ll.CorruptError:
        return False

lake, query = ll.open(sys.argv[1], cache="1GB"), "SELECT value FROM range(3000000)"
lake.sql(query).to_arrow()
lake.table("t").scan().to_arrow()
os.remove(*lake.table("t").scan().files())
if not (child := os.fork()):
    os._exit(is_cached())
assert os.waitpid(child, 0)[1] == 0 and is_cached()

ballast = mmap.mmap(-1, 4 << 30, mmap.MAP_PRIVATE)
resource.setrlimit(resource.RLIMIT_DATA, (held() + (900 << 20), resource.RLIM_INFINITY))
lake.sql(query).to_arrow()
assert not is_cached()
"""


def test_a_child_starts_with_none_and_it_gives_way_when_memory_is_short(tmp_path):
    ll.open(tmp_path).create_table("t", ROWS.schema).append(ROWS)
    subprocess.run([sys.executable, "-c", GIVING_WAY, tmp_path], check=True)
