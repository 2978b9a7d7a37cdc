"""Compaction, import and the maintainer, from Python and from the command."""

import json
import subprocess
import sys
from datetime import datetime

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from conftest import Server, ids, rows, run_json, wait_until
from pyarrow.fs import FileSelector, S3FileSystem

COMPACTOR = """
import dataclasses, json, sys
import ledgerline as ll
table = ll.open(sys.argv[1]).table("shipments")
print(flush=True)
sys.stdin.readline()
print(json.dumps(dataclasses.asdict(table.compact(target_bytes=20_000))))
"""


def test_compaction_keeps_the_rows_and_can_sort_them(table, folder):
    for id in (3, 1, 2, 4):
        table.append(rows(id))
    table.delete("id = 2")
    report = table.compact()
    assert (report.files_removed, report.files_added, report.rows_dropped) == (4, 1, 1)
    assert table.scan().to_arrow()["id"].to_pylist() == [3, 1, 4]
    assert table.compact().version is None

    sorted_at = run_json("--lake", folder, "compact", "shipments", "--sort-by", "depot,kg")
    assert sorted_at["version"] == table.version()
    assert table.scan().to_arrow()["id"].to_pylist() == [1, 3, 4]
    for bad in ({"target_bytes": 0}, {"target_bytes": -1}, {"sort_by": "no"}, {"effort": "no"}):
        with pytest.raises(ll.InvalidInputError):
            table.compact(**bad)


def test_forty_processes_share_one_table_while_rows_are_deleted(table, folder):
    table.commit([table.stage(rows(id)) for id in range(800)])
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    crowd = [
        subprocess.Popen([sys.executable, "-c", COMPACTOR, folder], **pipes) for _ in range(40)
    ]
    for process in crowd:
        process.stdout.readline()
    for process in crowd:
        print(file=process.stdin, flush=True)
    for id in range(0, 800, 80):
        table.delete(f"id = {id}")
    reports = [json.loads(process.communicate()[0]) for process in crowd]

    wasted, written = (sum(r[what] for r in reports) for what in ("bytes_wasted", "bytes_written"))
    assert wasted < written / 10
    assert len(table.scan().files()) < 20
    assert ids(table.scan()) == [id for id in range(800) if id % 80]
    table.verify()


def test_import_in_place(lake, folder, tmp_path):
    (old := tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2), old / "a.parquet")
    assert run_json("--lake", folder, "import", "t", old, "--key", "id")["created"]
    pq.write_table(rows(3), old / "b.parquet")
    with pytest.raises(ll.AlreadyExistsError, match=r"a\.parquet"):
        lake.import_files("t", old)
    report = lake.import_files("t", old, only_new=True)
    assert (report.files, report.skipped, report.version) == (1, 1, 2)
    lake.table("t").upsert(rows(3, 4))
    assert ids(lake.table("t").scan()) == [1, 2, 3, 4]


def test_sparks_old_timestamps_keep_their_dates(lake, tmp_path):
    first, last = datetime(1, 1, 1), datetime(9999, 12, 31, 23, 59, 59, 999_999)
    nested = {"stops": [{"n": 1, "at": first}], "due": [("a", last)]}
    expected = [{"id": 1, **nested, "until": last}]
    at = pa.timestamp("us")
    kinds = {"stops": pa.list_(pa.struct({"n": pa.int8(), "at": at})), "due": pa.map_("string", at)}
    old = pa.Table.from_pylist(expected, pa.schema({"id": pa.int8(), **kinds, "until": at}))
    path = tmp_path / "old.parquet"
    pq.write_table(old, path, use_deprecated_int96_timestamps=True, store_schema=False)

    lake.import_files("imported", path)
    run_json("--lake", lake.uri, "create", "copied", "--from", path)
    for name in "imported", "copied":
        scan = lake.table(name).scan(where="until > '9000-01-01'::timestamp(6)")
        assert scan.to_arrow().to_pylist() == expected


def test_import_from_another_prefix_of_a_bucket(cluster):
    status = cluster("status")
    store = S3FileSystem(endpoint_override=status["nodes"][0]["endpoint"], region="us-east-1")
    pq.write_table(rows(1, 2), f"{status['bucket']}/old/a.parquet", filesystem=store)
    wait_until(lambda: store.get_file_info(FileSelector(f"{status['bucket']}/old", True)))
    lake = ll.open(f"s3://{status['bucket']}/lake")
    lake.import_files("t", f"s3://{status['bucket']}/old", trust_listing=True)
    assert ids(lake.table("t").scan()) == [1, 2]


@pytest.mark.parametrize("count", [2, 3_000_000])
def test_a_file_is_imported_by_name_before_any_listing_shows_it(cluster, count):
    cluster("set", "--listing-lag-ms", 600_000)
    status = cluster("status")
    store = S3FileSystem(endpoint_override=status["nodes"][0]["endpoint"], region="us-east-1")
    path, data = f"{status['bucket']}/old/a.parquet", pa.table({"id": range(count)})
    pq.write_table(data, path, filesystem=store, compression="none")
    lake = ll.open(f"s3://{status['bucket']}/lake")
    # A name that is no file's may be that of a folder which the listing hides.
    with pytest.raises(ll.InvalidInputError, match="may lag"):
        ll.open(lake.uri, timeout=5).import_files("t", f"s3://{status['bucket']}/old/b.parquet")
    lake.import_files("t", f"s3://{path}")
    assert lake.table("t").scan().to_arrow().equals(data)


def test_no_file_of_any_lake_is_imported(table, folder, tmp_path):
    """It may hold deleted rows, and that lake's cleanup may delete it."""
    table.append(rows(1, 2))
    table.delete("id = 1")
    (file,) = table.scan().files()
    itself = ll.open(folder.as_uri().replace("/lake", "/%6cake"))
    for lake in itself, ll.open(tmp_path / "other"):
        for place in folder, file:
            with pytest.raises(ll.InvalidInputError, match="cleanup may delete"):
                lake.import_files("copy", place)


def test_maintain_once(table, folder):
    table.append(rows(1))
    table.append(rows(2))
    report = run_json("--lake", folder, "maintain", "--once")
    assert (report["tables"], report["compaction"]["commits"]) == (1, 1)


def test_maintain_reports_its_work_and_stops_when_told(table, folder):
    table.commit([table.stage(rows(id)) for id in range(130)])
    with Server("--lake", folder, "maintain") as server:
        done = "ledgerline_maintain_compacted_files_total 130"
        wait_until(lambda: done in requests.get(f"{server.url}/metrics").text)
    assert json.loads(server.output)["compaction"]["files_added"] == 1
