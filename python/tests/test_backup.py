"""Copies of a running lake. crates/backup/tests has the simulated faults."""

import random
import shutil
import subprocess
import time
from pathlib import Path

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, Server, command, ids, rows, run_json, wait_until
from deltalake import write_deltalake
from engines import racing


def test_a_copy_needs_neither_its_source_nor_the_files_that_that_adopted(lake, folder, tmp_path):
    write_deltalake(tmp_path / "delta", rows(1, 2), partition_by=["depot"])
    lake.adopt("adopted", tmp_path / "delta", own=True, retention=0)
    table = lake.create_table("orders", SCHEMA, key=["id"])
    table.append(rows(1, 2), labels={"job": "first"}, writer="job", sequence=1)
    lake.snapshot().pin("audit")
    table.upsert(rows(2, 3))
    lake.create_table("gone", SCHEMA).append(rows(7))
    lake.drop_table("gone")
    assert lake.backup(tmp_path / "copy").tables == 2
    assert run_json("--lake", folder, "backup", tmp_path / "copy")["bytes"] == 0
    history = table.history()
    lake.close()
    shutil.rmtree(folder)
    shutil.move(tmp_path / "delta", tmp_path / "elsewhere")

    copy = ll.open(shutil.move(tmp_path / "copy", tmp_path / "moved"))
    copy.verify()
    assert copy.table("adopted").scan().to_arrow() == rows(1, 2)
    assert all(Path(path).exists() for path in ll.open(copy.uri).table("adopted").scan().files())
    assert copy.table("orders").history() == history
    assert ids(copy.snapshot(pin="audit").table("orders").scan()) == [1, 2]
    assert copy.table("orders").append(rows(1, 2), writer="job", sequence=1).replayed
    assert ids(copy.undrop_table("gone").scan()) == [7]
    pq.write_table(rows(9), tmp_path / "later.parquet")
    copy.import_files("later", tmp_path / "later.parquet")
    assert ids(copy.table("later").scan()) == [9]
    copy.backup(tmp_path / "again")
    ll.open(tmp_path / "again").verify()


def test_a_file_that_was_written_over_and_adopted_again_is_copied_again(lake, tmp_path):
    file, lengths = tmp_path / "hive" / "part-0.parquet", set()
    file.parent.mkdir()
    for id in (1, 2):
        pq.write_table(rows(id), file)
        lengths.add(file.stat().st_size)
        lake.adopt("t", file.parent)
        lake.backup(tmp_path / "copy")
        assert ids(ll.open(tmp_path / "copy").table("t").scan()) == [id]
    assert len(lengths) == 1


def test_nothing_but_a_backup_of_the_same_lake_is_written_to(lake, table, folder, tmp_path):
    other = ll.open(tmp_path / "other")
    with pytest.raises(ll.NotFoundError):
        other.backup(tmp_path / "theirs")
    other.create_table("t", SCHEMA)
    other.backup(tmp_path / "theirs")
    lake.backup(tmp_path / "used")
    ll.open(tmp_path / "used").table("shipments").append(rows(1))
    for place in (folder, tmp_path / "other", tmp_path / "theirs", tmp_path / "used"):
        with pytest.raises(ll.AlreadyExistsError):
            lake.backup(place)


def test_a_copy_never_asks_the_relays_of_its_source(lake, table, folder, tmp_path):
    with Server("--lake", str(folder), "relay") as relay:
        relay.wait_until_healthy()
        ll.open(folder, via="relay").table("shipments").append(rows(1))
        lake.backup(tmp_path / "copy")
        ll.open(tmp_path / "copy").table("shipments").append(rows(2))
    assert not [
        path for path in (tmp_path / "copy").rglob("*") if path.name in ("relays", "passes")
    ]
    assert ids(table.scan()) == [1]


def test_a_follower_that_is_killed_leaves_every_transaction_whole(shared_cluster, tmp_path):
    uri, to = (f"s3://corvid/{tmp_path.name}-{side}" for side in ("lake", "copy"))
    lake = ll.open(uri)
    debit, credit = (lake.create_table(name, SCHEMA, retention=4) for name in ("debit", "credit"))

    def transfer(n):
        with lake.transaction() as tx:
            tx.table(debit).append(rows(n))
            tx.table(credit).append(rows(n))

    def transfers():
        copy = ll.open(to)
        found = [ids(copy.table(name).scan()) for name in copy.tables()] or [[], []]
        assert found[0] == found[1] == list(range(len(found[0])))
        copy.verify()
        return len(found[0])

    follow = [command(), "--lake", uri, "backup", to, "--follow"]
    with racing(transfer) as done, racing(lambda _: (debit.compact(), lake.vacuum())):
        for _ in range(4):
            with subprocess.Popen(follow) as follower:
                time.sleep(random.uniform(0.2, 3))
                assert follower.poll() is None
                follower.kill()
            # A put that was on its way may still land, and publish a round.
            time.sleep(0.3)
            transfers()
        with subprocess.Popen(follow) as follower:
            goal = len(done) + 5
            wait_until(
                lambda: ll.open(to).tables() and ll.open(to).table("credit").version() > goal
            )
            follower.terminate()
        assert follower.returncode == 0
    lake.backup(to)
    assert transfers() == len(done)
