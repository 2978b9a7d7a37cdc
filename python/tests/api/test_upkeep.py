"""Pins, vacuum and verify. Their rules are tested in Rust, where time can be moved."""

import os
import pty
import subprocess
from datetime import datetime, timedelta, timezone

import ledgerline as ll
import pytest
from conftest import command, ids, rows, run_json


def test_a_pin_outlives_its_table(lake, table):
    table.append(rows(1))
    pin = lake.snapshot().pin("march-close", ttl=timedelta(days=90))
    assert (pin.name, pin.versions, lake.pins()) == ("march-close", {"shipments": 1}, [pin])
    assert round((pin.expires - datetime.now(timezone.utc)) / timedelta(days=1)) == 90
    table.delete("true")
    table.restore(lake.snapshot(pin="march-close").table("shipments"))
    assert ids(table.scan()) == [1]
    lake.drop_table("shipments")
    assert ids(lake.snapshot(["shipments"], pin="march-close").table("shipments").scan()) == [1]
    lake.unpin("march-close")
    with pytest.raises(ll.NotFoundError):
        lake.snapshot(pin="march-close")


def test_vacuum_keeps_what_is_retained_or_staged(lake, table):
    table.append(rows(1))
    table.overwrite(rows(2))
    staged = table.stage(rows(3))
    for report in table.vacuum(dry_run=True), table.vacuum(full=True), lake.vacuum():
        assert (report.data_files, report.orphan_files) == (0, 0)
    table.commit(staged)
    assert (ids(table.scan(version=1)), ids(table.scan())) == ([1], [2, 3])


def test_verify_names_a_missing_file(lake, table, folder):
    table.commit(table.stage(rows(1)))
    assert table.verify().files == lake.verify().files == 1
    (file,) = folder.glob("tables/*/data/*/*")
    file.unlink()
    with pytest.raises(ll.CorruptError, match=file.name):
        lake.verify()


def test_the_commands(table, folder, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_LAKE", str(folder))
    table.append(rows(1))
    pin = run_json("pin", "close", "shipments", "--ttl", "7d")
    table.delete("true")
    assert pin.pop("by_dates") is False
    assert run_json("pins") == [pin]
    assert run_json("scan", "shipments", "--pin", "close", "--count") == {"version": 1, "rows": 1}
    assert run_json("restore", "shipments", "--pin", "close")["version"] == 3
    run_json("unpin", "close")
    assert run_json("pins") == []
    assert run_json("vacuum", "--dry-run")["data_files"] == run_json("vacuum", "shipments")["bytes"]
    assert run_json("verify")["files"] == run_json("verify", "shipments")["files"] == 1


def test_progress_shows_only_on_a_terminal(table, folder, monkeypatch):
    monkeypatch.setenv("TERM", "xterm")
    verify = [command(), "--lake", folder, "verify"]
    assert subprocess.run(verify, capture_output=True, check=True).stderr == b""
    screen, terminal = pty.openpty()
    subprocess.run(verify, stdout=subprocess.DEVNULL, stderr=terminal, check=True)
    os.close(terminal)
    assert b"verifying" in os.read(screen, 65536)


def test_settings_may_be_written_in_capitals(lake, folder):
    lake.sql("""
        CREATE TABLE t (id BIGINT) WITH (RETENTION = '365d', "auto-compact" = 'False');
        ALTER TABLE t SET (Grace = '2d', ISOLATION = 'SERIALIZABLE', Owner = 'Ada');
        INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)
    """)
    settings = lake.table("t").settings()
    assert (settings.retention.days, settings.grace.days) == (365, 2)
    assert settings.isolation == "serializable"
    assert settings.properties == {"auto-compact": "False", "Owner": "Ada"}
    run_json("--lake", folder, "maintain", "--once")
    assert len(lake.table("t").scan().files()) == 2


def test_a_restore_undoes_no_erasure_though_no_maintainer_runs(lake, table):
    table.append(rows(*range(10)))
    deleted = table.delete("id = 1").version
    table.compact(effort="full")
    table.restore(deleted)
    lake.vacuum(full=True)
    assert ids(table.scan()) == [0, *range(2, 10)]
    assert table.compact(effort="full").rows_dropped == 0
