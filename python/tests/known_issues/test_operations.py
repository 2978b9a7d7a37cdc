"""Pins, backups and reports of health."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows, wait_until
from storage.test_subscribers_after_losses import begin, copy_one, segments

from known_issues import known, run


@known("a backup numbers its floors anew", FileNotFoundError, strict=False)
def test_a_lost_floor_can_be_put_back_from_a_backup(folder, tmp_path):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        for id in range(3):
            table.append(rows(id))
            table.vacuum()
        lake.backup(tmp_path / "backup")
    floor = max(folder.glob("tables/*/floor/*"))
    floor.unlink()
    shutil.copy(tmp_path / "backup" / floor.relative_to(folder), floor)
    assert run(folder, "verify").returncode == 0


@pytest.mark.xfail(reason="only the damaged segment had it", raises=ll.ExpiredError, strict=True)
def test_a_place_outlasts_an_output_that_is_dropped_as_damaged(folder):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
    segments(folder, output)[-1].write_bytes(b"damaged")
    ll.open(folder).drop_table("output")
    assert ll.open(folder).table("source").subscribe(name="copy").poll(0.2) is None


@known("a run checks only the tables that the lake still knows")
def test_a_backup_gets_back_what_says_that_a_table_was_purged(folder, tmp_path):
    backup = tmp_path / "backup"
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        lake.backup(backup)
        lake.drop_table("t")
        wait_until(lambda: lake.vacuum().tables_purged)
        lake.backup(backup)
    shutil.rmtree(backup / f"tables/{table._id:016x}")
    assert run(folder, "backup", backup).returncode or run(backup, "verify").returncode == 0
