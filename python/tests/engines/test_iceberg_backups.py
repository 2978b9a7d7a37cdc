"""A backup answers an engine for no time that a later round could change."""

import time
from datetime import UTC, datetime

import duckdb
import pytest
from conftest import SCHEMA, ids, rows

from engines import Catalog, EngineError
from engines.test_clickhouse import open_clickhouse
from engines.test_spark import start_spark
from engines.test_trino import start_trino


@pytest.fixture
def backup(catalog):
    """`t` and `empty` have each got a row since the last round, and before the time `late`."""
    tables = [catalog.lake.create_table(name, SCHEMA) for name in ["t", "empty"]]
    first = tables[0].append(rows(1)).timestamp
    catalog.lake.backup(f"{catalog.uri}-backup")
    for table in tables:
        table.append(rows(2))
    time.sleep(0.002)
    with Catalog(f"{catalog.uri}-backup") as backup:
        backup.first, backup.late = first, datetime.now(UTC)
        yield backup


def test_pyiceberg_finds_no_rows_for_a_time_until_the_backup_is_taken_over(backup):
    table = backup.load("t")
    found = table.snapshot_as_of_timestamp(int(backup.late.timestamp() * 1000))
    with pytest.raises(FileNotFoundError, match="time-in-the-name"):
        table.scan(snapshot_id=found.snapshot_id).to_arrow()
    for name in "t", "empty":
        backup.check(name, backup.lake.table(name).scan())
    backup.check(f"t@{backup.first:%Y-%m-%dT%H:%M:%S.%fZ}", backup.lake.table("t").scan())

    table.append(rows(3))
    backup.load("empty").append(rows(3))
    table = backup.load("t")
    found = table.snapshot_as_of_timestamp(table.metadata.last_updated_ms)
    assert sorted(table.scan(snapshot_id=found.snapshot_id).to_arrow()["id"].to_pylist()) == [1, 3]
    assert ids(backup.lake.table("empty").scan()) == [3]


@pytest.mark.parametrize(("name", "latest"), [("t", [(1,)]), ("empty", [])])
def test_duckdb_is_refused_a_time(backup, name, latest):
    db, query = backup.duckdb(), f"SELECT id FROM lake.default.{name}"
    with pytest.raises(duckdb.Error, match=r"HTTP 409|time-in-the-name"):
        db.sql(f"{query} AT (TIMESTAMP => TIMESTAMPTZ '{backup.late}')").fetchall()
    assert db.sql(query).fetchall() == latest


@pytest.mark.timeout(600)
def test_spark_is_refused_a_time(backup, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    with start_spark(backup, tmp_path) as spark:
        for name, latest in ("t", [{"id": 1}]), ("empty", []):
            query = f"SELECT id FROM lake.default.{name}"
            with pytest.raises(EngineError, match="time-in-the-name"):
                spark.sql(f"{query} TIMESTAMP AS OF '{backup.late}'")
            assert spark.sql(query) == latest


@pytest.mark.engines
@pytest.mark.timeout(600)
def test_trino_is_refused_a_time(backup, tmp_path):
    late = f"TIMESTAMP '{backup.late:%Y-%m-%d %H:%M:%S.%f} UTC'"
    with start_trino(backup, tmp_path) as trino:
        for name, latest in ("t", [[1]]), ("empty", []):
            query = f"SELECT id FROM {name}"
            with pytest.raises(EngineError, match="time-in-the-name"):
                trino.sql(f"{query} FOR TIMESTAMP AS OF {late}")
            assert trino.sql(query) == latest


@pytest.mark.engines
def test_clickhouse_is_refused_a_time(backup, monkeypatch):
    late = int(backup.late.timestamp() * 1000)
    with open_clickhouse(backup, monkeypatch) as clickhouse:
        for name, latest in ("t", [{"id": 1}]), ("empty", []):
            query = f"SELECT id FROM lake.`default.{name}`"
            with pytest.raises(RuntimeError, match=r"No snapshot found|time-in-the-name"):
                clickhouse(f"{query} SETTINGS iceberg_timestamp_ms = {late}")
            assert clickhouse(query).to_pylist() == latest
