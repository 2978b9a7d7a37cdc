"""A pin or an earlier version may be all that still holds an imported file."""

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, rows, wait_until


def test_a_backup_is_refused_if_a_pin_holds_an_import_that_a_restore_undid(folder, tmp_path):
    lake, file = ll.open(folder), tmp_path / "outside.parquet"
    table = lake.create_table("t", SCHEMA, retention=0)
    table.append(rows(1))
    pq.write_table(table.scan().to_arrow(), file)
    lake.import_files("t", [file])
    lake.snapshot().pin("p")
    table.restore(1)
    table.append(rows(3))
    wait_until(lambda: table.vacuum().versions_expired)
    with pytest.raises(ll.InvalidInputError, match="outside the lake"):
        lake.backup(tmp_path / "backup")
    assert list(lake.backup(tmp_path / "backup", leave_outside=True).outside) == ["t"]


def test_a_later_backup_names_an_import_that_only_a_retained_version_holds(folder, tmp_path):
    lake, file = ll.open(folder), tmp_path / "outside.parquet"
    table = lake.create_table("t", SCHEMA)
    table.append(rows(1))
    pq.write_table(table.scan().to_arrow(), file)
    lake.import_files("t", [file])
    table.restore(1)
    for _ in range(600):
        table.append(rows(3))
    lake.backup(tmp_path / "backup", leave_outside=True)
    assert list(lake.backup(tmp_path / "backup", leave_outside=True).outside) == ["t"]
    with pytest.raises(ll.InvalidInputError, match="outside the lake"):
        lake.backup(tmp_path / "backup")


def test_a_backup_that_was_refused_is_refused_again_when_it_resumes(folder, tmp_path):
    lake, file = ll.open(folder), tmp_path / "outside.parquet"
    table = lake.create_table("t", SCHEMA, retention=0)
    table.append(rows(1))
    lake.snapshot().pin("p")
    pq.write_table(table.scan().to_arrow(), file)
    lake.import_files("t", [file])
    for _ in range(300):
        last = table.append(rows(3)).version
    wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) == last)
    wait_until(lambda: table.vacuum() and len(list(folder.glob("tables/*/log/*/*"))) < 290)
    table.configure(retention=86400)
    table.restore(lake.snapshot(pin="p").table("t"))
    lake.unpin("p")
    for _ in range(400):
        table.append(rows(3))
    # The first is slow enough to note its progress.
    for rate in 150, None:
        with pytest.raises(ll.InvalidInputError, match="outside the lake"):
            lake.backup(tmp_path / "backup", requests_per_second=rate)
