"""`ledgerline backup` and `Lake.backup`, with real processes."""

import json
import random
import subprocess
import threading
import time

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, run_json, wait_until


def test_the_copy_has_history_pins_and_places_and_can_take_over(lake, table, tmp_path):
    for n in 1, 2, 3:
        table.append(rows(n), writer="feed", sequence=n)
    lake.snapshot().pin("march")
    next(iter(table.subscribe(name="billing", after=2))).done()
    table.delete("id = 1")
    report = lake.backup(tmp_path / "copy")
    assert (report.tables, report.outside) == (1, []) and report.objects > 5

    copy = ll.open(tmp_path / "copy", create=False)
    copied = copy.table("shipments")
    assert copy.verify().commits == 5
    assert copied.history() == table.history()
    assert ids(copy.snapshot(pin="march").table("shipments").scan()) == [1, 2, 3]
    assert ids(copied.scan(as_of=report.time)) == [2, 3]
    assert lake.backup(tmp_path / "copy").objects == 0, "to read it does not end it"

    assert next(iter(copied.subscribe(name="billing"))).to_arrow()["id"].to_pylist() == [1]
    assert copied.append(rows(3), writer="feed", sequence=3).replayed
    copied.append(rows(4), writer="feed", sequence=4)
    with pytest.raises(ll.AlreadyExistsError, match="has been written to"):
        lake.backup(tmp_path / "copy")
    assert (ids(table.scan()), ids(copied.scan())) == ([2, 3], [2, 3, 4])


def test_it_names_the_tables_whose_files_it_leaves_outside(lake, folder, table, tmp_path):
    (tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2), tmp_path / "old/0.parquet")
    lake.import_files("old", tmp_path / "old")
    lake.adopt("hive", tmp_path / "old")
    for _ in range(2):
        with pytest.raises(ll.InvalidInputError, match="leave_outside"):
            lake.backup(tmp_path / "copy")
        report = run_json("--lake", folder, "backup", tmp_path / "copy", "--leave-outside")
        assert report["outside"] == ["hive", "old"]
    assert not list((tmp_path / "copy").rglob("*.parquet"))
    for name in "hive", "old":
        assert ids(ll.open(tmp_path / "copy").table(name).scan()) == [1, 2]


def test_a_place_within_the_lake_or_a_rate_of_zero_is_refused(lake, folder, table, tmp_path):
    for place in folder, f"file://{folder}/", folder / "tables/copy", tmp_path, "memory://":
        with pytest.raises(ll.InvalidInputError, match="a place of its own"):
            lake.backup(place)
    with pytest.raises(ll.InvalidInputError, match="above zero"):
        lake.backup(tmp_path / "copy", bytes_per_second=0)


def test_a_follower_that_is_killed_again_and_again_tears_no_transaction(cluster, tmp_path):
    lake, place, done = ll.open("s3://corvid/lake"), tmp_path / "copy", threading.Event()
    for name in "ab":
        lake.create_table(name, SCHEMA)
    lake.backup(place)

    def write():
        for id in range(10**6):
            with lake.transaction() as transaction:
                for name in "ab":
                    transaction.table(name).append(rows(id))
            if done.wait(0.05):
                return

    def follow():
        words = [command(), "--json", "--lake", lake.uri, "backup", place, "--follow"]
        return subprocess.Popen(words, stdout=subprocess.PIPE)

    def copied(copy):
        snapshot = copy.snapshot()
        a, b = (ids(snapshot.table(name).scan()) for name in "ab")
        assert a == b == list(range(len(a)))
        return len(a)

    writer, counts = threading.Thread(target=write), []
    writer.start()
    try:
        for _ in range(6):
            with follow() as follower:
                before = set(place.glob("backup/rounds/*"))
                wait_until(lambda: set(place.glob("backup/rounds/*")) > before)  # noqa: B023
                time.sleep(random.choice([0, 0, random.uniform(0, 3)]))
                follower.kill()
            counts.append(copied(ll.open(place)))
            ll.open(place).verify()
    finally:
        done.set()
        writer.join()
    assert counts == sorted(counts) and counts[0] < counts[-1]

    copy = ll.open(place)
    with follow() as follower:
        try:
            assert json.loads(follower.stdout.readline())["tables"] == 2
            assert copied(copy) == lake.table("a").scan().count()
        finally:
            follower.terminate()
    assert follower.returncode == 0
    copy.backup("s3://corvid/restored")
    assert copied(ll.open("s3://corvid/restored")) == copied(copy)


@pytest.mark.parametrize("mode", [["--once"], ["--listen", "127.0.0.1:0"]], ids=["once", "server"])
def test_a_maintainer_takes_a_backup_over_only_if_told_to(lake, table, tmp_path, mode):
    for n in range(20):
        table.append(rows(n))
    lake.backup(tmp_path / "copy")
    maintain = [command(), "--lake", str(tmp_path / "copy"), "maintain"]
    refused = subprocess.run([*maintain, *mode], capture_output=True, text=True, timeout=60)
    assert refused.returncode != 0 and "--take-over" in refused.stderr
    lake.backup(tmp_path / "copy")
    subprocess.run([*maintain, "--once", "--take-over"], check=True, capture_output=True)
