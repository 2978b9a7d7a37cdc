"""A dry run counts what a vacuum would delete."""

import time

import ledgerline as ll
from conftest import SCHEMA, UPLOADING, rows, wait_until


def test_a_full_dry_run_takes_no_expiring_file_for_an_orphan(folder):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0, properties=UPLOADING)
        table.append(rows(1))
        table.configure(grace=1)
        # A full sweep lists only the files that an earlier fence has passed.
        time.sleep(6)
        table.vacuum(full=True)
        table.configure(grace=3600)
        table.delete("id = 1")
        table.compact(effort="full")
        wait_until(lambda: table.vacuum(full=True, dry_run=True).data_files)
        assert table.vacuum(full=True, dry_run=True).orphan_files == 0
