"""Pins, backups and reports of health."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows, wait_until
from storage.test_subscribers_after_losses import begin, copy_one, segments

from known_issues import known, run


@pytest.mark.xfail(reason="only the damaged segment had it", raises=ll.ExpiredError, strict=True)
def test_a_place_outlasts_an_output_that_is_dropped_as_damaged(folder):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
    segments(folder, output)[-1].write_bytes(b"damaged")
    ll.open(folder).drop_table("output")
    assert ll.open(folder).table("source").subscribe(name="copy").poll(0.2) is None


@known("the backup has it only within a segment", FileNotFoundError)
def test_a_small_file_that_a_vacuum_has_copied_out_can_be_put_back_from_a_backup(folder, tmp_path):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        table.append(rows(1))
        lake.backup(tmp_path / "backup")
        wait_until(lambda: table.vacuum().versions_expired)
    (file,) = folder.glob("tables/*/data/*/*")
    file.unlink()
    shutil.copy(tmp_path / "backup" / file.relative_to(folder), file)
    assert run(folder, "verify").returncode == 0
