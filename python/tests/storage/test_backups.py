"""`verify` passes only a lake that can be read in full."""

import os
import shutil
import subprocess
import sys
import time

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows


def assert_fails(folder, naming):
    with pytest.raises(ll.CorruptError, match=naming):
        ll.open(folder).verify()


def lose(folder, pattern):
    files = list(folder.glob(pattern))
    assert files
    for file in files:
        shutil.rmtree(file) if file.is_dir() else file.unlink()


@pytest.mark.parametrize(("lost", "naming"), [("tables/*", "tables/"), ("lake/log", "lake/log/")])
def test_a_whole_log_is_missing(lake, table, folder, lost, naming):
    table.append(rows(1))
    lake.close()
    lake.verify()
    lose(folder, lost)
    assert_fails(folder, naming)
    with pytest.raises(ll.CorruptError):
        lake.verify()


@pytest.mark.parametrize("has_bookmark", [True, False])
def test_the_last_segment_of_the_lake_log_held_a_rename(lake, table, folder, has_bookmark):
    lake.close()
    before = set(folder.glob("lake/log/*/*"))
    with ll.open(folder) as lake:
        lake.rename_table("shipments", "loads")
    for segment in set(folder.glob("lake/log/*/*")) - before:
        segment.unlink()
    if not has_bookmark:
        (folder / "lake/end").unlink()
        lose(folder, "lake/ends/*/*")
    assert_fails(folder, "lake/log/")


def test_the_last_segment_of_a_table_is_lost(lake, table, folder):
    table.append(rows(1))
    lake.close()
    max(folder.glob("tables/*/log/*/*"), key=lambda file: file.name).unlink()
    assert_fails(folder, "tables/.*/log/")
    with pytest.raises(ll.CorruptError, match="ledgerline repair"):
        ll.open(folder).table("shipments").scan().count()
    lose(folder, "tables/*/end")
    with pytest.raises(ll.CorruptError, match="ledgerline repair"):
        ll.open(folder).table("shipments").scan().count()
    # Whoever accepts the loss says so.
    assert ll.open(folder).repair().repaired
    assert ll.open(folder).table("shipments").append(rows(2)).version == 1


def test_an_empty_place_is_no_backup(tmp_path, monkeypatch):
    monkeypatch.delenv("LEDGERLINE_CREATE")
    with pytest.raises(ll.NotFoundError):
        ll.open(tmp_path).verify()


@pytest.mark.parametrize(("early", "late"), [("tables", "lake"), ("lake", "tables")])
def test_half_of_a_copy_was_taken_before_a_transaction(lake, folder, tmp_path, early, late):
    for name in "ab":
        lake.create_table(name, SCHEMA)
    lake.close()
    shutil.copytree(folder / early, tmp_path / "copy" / early)
    with ll.open(folder) as lake, lake.transaction() as txn:
        for name in "ab":
            txn.table(name).append(rows(1))
    with ll.open(folder) as lake:
        lake.table("a").append(rows(2))
    shutil.copytree(folder / late, tmp_path / "copy" / late)
    assert_fails(tmp_path / "copy", f"{early}/")


def test_a_dropped_table_is_checked(lake, table, folder):
    table.commit(table.stage(rows(1)))
    lake.drop_table("shipments")
    assert lake.verify().files == 1
    lose(folder, "tables/*/data")
    assert_fails(folder, "parquet")


def test_so_is_a_transaction_whose_writer_died(folder):
    job = "import ledgerline, os, sys; ledgerline.open(sys.argv[1]).sql(sys.argv[2]); os._exit(0)"
    create = "CREATE TABLE t AS SELECT 1 AS id"
    subprocess.run([sys.executable, "-c", job, folder, create], check=True, timeout=60)
    assert ll.open(folder).verify().files == 1
    lose(folder, "tables/*/data")
    assert_fails(folder, "parquet")


@pytest.mark.parametrize("floor", [0, 1])
def test_a_floor_is_lost(lake, folder, floor):
    table = lake.create_table("t", SCHEMA, retention=0)
    while len(list(folder.glob("tables/*/floor/*"))) < 2:
        table.append(rows(1))
        table.vacuum()
    lake.close()
    floors = sorted(folder.glob("tables/*/floor/*"))
    floors[-floor].unlink()
    assert_fails(folder, "floor/")


def export(path, values, **options):
    plain = {"compression": "none", "use_dictionary": False}
    pq.write_table(pa.table({"id": values}), path, **plain, **options)


@pytest.mark.parametrize("count", [10, 400_000])
def test_an_imported_file_may_be_touched_but_not_rewritten(lake, folder, tmp_path, count):
    file, values = tmp_path / "a.parquet", list(range(count))
    export(file, values)
    lake.import_files("t", file)
    before = file.stat()
    os.utime(file, (time.time() + 5,) * 2)
    assert ids(lake.table("t").scan()) == values
    lake.verify()

    # Its length, its footer and its bounds stay as they were.
    export(file, [0, 2, *values[2:]])
    assert file.stat().st_size == before.st_size
    with pytest.raises(ll.CorruptError, match="changed since"):
        lake.table("t").scan().to_arrow()
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert_fails(folder, "changed since")
    with pytest.raises(ll.CorruptError, match="changed since"):
        lake.table("t").scan().to_arrow()


def test_a_flipped_bit_in_an_imported_file_is_found(lake, folder, tmp_path):
    export(file := tmp_path / "a.parquet", range(1000), write_page_checksum=True)
    lake.import_files("t", file)
    content = bytearray(file.read_bytes())
    content[500] ^= 1
    file.write_bytes(content)
    assert_fails(folder, "a.parquet")
