"""Spark's write from a cache, a checkpoint or an RDD of its own table undoes no other write."""

import itertools
import threading

import pytest
from conftest import ids, rows
from gateway import gateway

from engines import EngineError, is_load_or_commit
from engines.row_changes import contents
from engines.test_iceberg_sources import RIVALS, filled, plus_one
from engines.test_spark import start_spark

ADD_ONE = "SELECT id, depot, kg + 1 AS kg FROM {}"
NUMBERS = itertools.count()


def fresh(lake, **options):
    table = filled(lake, f"t{next(NUMBERS)}", **options)
    return table, f"lake.default.{table.name}"


def check_copies(spark, catalog):
    writes = itertools.cycle(["INSERT OVERWRITE {} ", "CREATE OR REPLACE TABLE {} AS "])
    for way, rival in itertools.product(["cache", "checkpoint"], ["append", "upsert", "delete"]):
        (table, name), write = fresh(catalog.lake, key=["id"]), next(writes)
        source = spark.call("copy", name, way)
        RIVALS[rival](table)
        expected = contents(table)
        if rival == "upsert":
            catalog.restart()
        try:
            spark.sql(write.format(name) + ADD_ONE.format(source))
        except EngineError as error:
            assert "newSession" in str(error) and contents(table) == expected
            spark.call("in_new_session", write.format(name) + ADD_ONE.format(name))
        assert contents(table) == plus_one(expected)


def check_a_cache_of_the_catalogs(spark, catalog):
    """It sends the header, and leaves the cache on."""
    spark.call("add_catalog", "cached", catalog.url)
    spark.sql("SET `spark.sql.catalog.cached.cache-enabled` = true")
    table, _ = fresh(catalog.lake)
    name = f"cached.default.{table.name}"
    spark.sql(f"FROM {name}")
    table.append(rows(3))
    with pytest.raises(EngineError, match="newSession"):
        spark.sql(f"CREATE OR REPLACE TABLE {name} AS FROM {name}")
    assert ids(table.scan()) == [1, 2, 3]


def check_everyday_jobs(spark, catalog):
    """A session that only writes, or that scans as it writes, is refused for nothing earlier."""
    table, name = fresh(catalog.lake, key=["id"])
    for statement in [
        *[f"INSERT OVERWRITE {name} VALUES (1, 'oslo', 1)"] * 2,
        f"FROM {name}",
        f"INSERT OVERWRITE {name} {ADD_ONE.format(name)}",
        f"UPDATE {name} SET kg = kg + 1",
        f"DELETE FROM {name} WHERE id = 3",
        f"INSERT INTO {name} VALUES (4, 'oslo', 1)",
    ]:
        table.upsert(rows(3))
        spark.sql(statement)
    assert contents(table) == [(1, "oslo", 3), (3, "oslo", 30), (4, "oslo", 1)]
    with pytest.raises(EngineError, match="duplicate key"):
        spark.sql(f"""MERGE INTO {name} t USING (SELECT 4L id, 'bern' depot, 1D kg) s
            ON t.depot = s.depot WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *""")


@pytest.mark.timeout(600)
def test_spark_writes_from_no_copy_that_is_out_of_date(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[2]")
    with start_spark(catalog, tmp_path) as spark:
        check_copies(spark, catalog)
        check_a_cache_of_the_catalogs(spark, catalog)
        check_everyday_jobs(spark, catalog)


class LateReports:
    """Stands before the catalog. Once armed, it holds a report until the next load is answered."""

    def __init__(self):
        self.is_armed, self.is_held = False, threading.Event()
        self.is_loaded, self.is_noted = threading.Event(), threading.Event()

    def __call__(self, method, path, forward):
        if self.is_armed and path.endswith("/metrics") and not self.is_held.is_set():
            self.is_held.set()
            self.is_loaded.wait(60)
            reply = forward()
            self.is_noted.set()
            return reply
        reply = forward()
        if self.is_held.is_set() and is_load_or_commit(path):
            self.is_loaded.set()
            self.is_noted.wait(60)
        return reply


@pytest.mark.timeout(600)
def test_a_late_report_of_a_query_does_not_pass_for_a_scan_by_the_next_write(
    catalog, tmp_path, monkeypatch
):
    monkeypatch.setenv("MASTER", "local[2]")
    (table, name), reports = fresh(catalog.lake, key=["id"]), LateReports()
    with gateway(catalog.url, reports) as catalog.url, start_spark(catalog, tmp_path) as spark:
        source = spark.call("copy", name, "checkpoint")
        table.append(rows(3))
        reports.is_armed = True
        spark.sql(f"FROM {name}")
        assert reports.is_held.wait(60)
        with pytest.raises(EngineError, match="newSession"):
            spark.sql(f"INSERT OVERWRITE {name} {ADD_ONE.format(source)}")
    assert reports.is_noted.is_set() and ids(table.scan()) == [1, 2, 3]
