"""Spark sends the same for a TRUNCATE as for an overwrite with no rows. Neither may go wrong."""

import itertools

import pytest
from conftest import SCHEMA, ids, rows
from engines import EngineError
from gateway import gateway
from test_spark import start_spark


def check_cached(spark, catalog):
    """With Spark's defaults, a statement rests on the load of an earlier one."""
    spark.call("add_catalog", "cached", catalog.url)
    for setting in "cache-enabled", "header.x-ledgerline-cache-enabled":
        spark.sql(f"RESET `spark.sql.catalog.cached.{setting}`")
    table, name = catalog.lake.create_table("t", SCHEMA), "cached.default.t"
    for statement, left in [
        (f"TRUNCATE TABLE {name}", []),
        (f"DELETE FROM {name}", []),
        (f"DELETE FROM {name} WHERE id > 0", []),
        (f"INSERT OVERWRITE {name} VALUES (7, 'bern', 1)", [7]),
        (f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE id = 2", [2]),
    ]:
        table.overwrite(rows(1))
        spark.sql(f"REFRESH TABLE {name}")
        spark.sql(f"FROM {name}")
        table.append(rows(2))
        try:
            spark.sql(statement)
        except EngineError as error:
            assert ("may have cached" in str(error), ids(table.scan())) == (True, [1, 2])
            spark.sql(statement)
        assert ids(table.scan()) == left, statement


def check_empty_overwrite_of_a_part(spark, catalog):
    """An append that it would keep comes before each of its requests in turn."""
    methods, saved = [], 0

    def meddle(method, path, forward):
        if "/tables/" in path and "POST" not in methods:
            methods.append(method)
            if len(methods) == turn:
                table.append(rows(3))
        return forward()

    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "meddled", url)
        for turn in itertools.count(1):
            table, name = catalog.lake.create_table(f"t{turn}", SCHEMA), f"meddled.default.t{turn}"
            table.append(rows(1))
            table.append(rows(100))
            methods.clear()
            try:
                spark.call("overwrite", name, f"SELECT * FROM {name} WHERE id = 3", "id < 50")
                assert ids(table.scan()) == [3, 100], turn
                saved += 1
            except EngineError as error:
                assert ("CommitFailed" in str(error), ids(table.scan())) == (True, [1, 3, 100])
            if len(methods) <= turn:
                break
    assert saved >= turn - 1 > 1


@pytest.mark.timeout(600)
def test_spark_takes_the_rows_that_it_must_and_no_others(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    with start_spark(catalog, tmp_path) as spark:
        check_cached(spark, catalog)
        check_empty_overwrite_of_a_part(spark, catalog)
