"""Pins, backups and reports of health."""

import contextlib
import json
import shutil
import threading
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, UPLOADING, rows, wait_until
from gateway import s3_error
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


@pytest.fixture
def outage(uri, proxy):
    """Options that lead to a lake, and an event after which they lead only to 503s."""
    with ll.open(uri) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    down = threading.Event()
    return proxy(lambda _, __, go: s3_error(503, "SlowDown") if down.is_set() else go()), down


@known("it says that no answer came, and that no table is behind")
def test_status_gives_the_buckets_answer_in_an_outage(uri, outage, monkeypatch):
    options, down = outage
    down.set()
    monkeypatch.setenv("AWS_ENDPOINT_URL", options["endpoint"])
    said = run(uri, "status").stdout
    assert "SlowDown" in said and "None is behind" not in said


@known("it gives no cause", strict=False)
def test_an_unknown_outcome_gives_the_buckets_answer(uri, outage):
    options, down = outage
    with pytest.raises(ll.LedgerlineError, match="SlowDown"):
        table = ll.open(uri, options, timeout=3).table("t")
        table.append(rows(2))
        down.set()
        table.append(rows(3))


@known("the next backup is refused", ll.AlreadyExistsError)
@pytest.mark.parametrize(
    "statement", ["CREATE TABLE IF NOT EXISTS t (id BIGINT)", "DELETE FROM t WHERE id < 0"]
)
def test_a_statement_that_changes_nothing_does_not_end_a_backup(lake, tmp_path, statement):
    lake.create_table("t", SCHEMA).append(rows(1))
    lake.backup(tmp_path / "backup")
    with ll.open(tmp_path / "backup") as backup:
        backup.sql(statement)
    lake.table("t").append(rows(2))
    lake.backup(tmp_path / "backup")


@known("it says nothing of that")
def test_status_says_that_a_lake_is_a_backup(lake, tmp_path):
    lake.create_table("t", SCHEMA).append(rows(1))
    lake.backup(tmp_path / "copy")
    assert "is a backup" in run(tmp_path / "copy", "status").stdout


@known("it finds nothing wrong")
def test_repair_notices_a_damaged_file_of_a_dropped_table(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, properties=UPLOADING).append(rows(1))
        lake.drop_table("t")
    (file,) = folder.glob("tables/*/data/*/*")
    file.write_bytes(b"damaged")
    with contextlib.suppress(ll.CorruptError):
        assert ll.open(folder).repair() != ll.RepairReport([], [])


@known("a damaged round fails every later backup", ll.CorruptError)
def test_a_backup_goes_on_after_damage_to_a_round(lake, tmp_path):
    table = lake.create_table("t", SCHEMA)
    lake.backup(tmp_path / "backup")
    for round in tmp_path.glob("backup/backup/rounds/*"):
        round.write_bytes(b"damaged")
    table.append(rows(1))
    lake.backup(tmp_path / "backup")


@known("it prints a document for each write", json.JSONDecodeError)
def test_a_script_of_several_writes_prints_one_json_document(table, folder):
    script = "; ".join(f"INSERT INTO shipments (id) VALUES ({id})" for id in (1, 2))
    json.loads(run(folder, "--json", "sql", script).stdout)


@known("a dropped table is kept only for its retention", ll.NotFoundError, strict=False)
def test_a_pinned_table_can_be_brought_back_after_its_retention(lake):
    lake.create_table("t", SCHEMA, retention=0).append(rows(1))
    lake.snapshot().pin("kept")
    lake.drop_table("t")
    time.sleep(3)
    lake.vacuum()
    assert lake.undrop_table("t").scan().count() == 1
