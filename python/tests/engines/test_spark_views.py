"""Views and replaces, by Spark through the catalog."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway

from engines import Catalog, Engine, EngineError, is_load_or_commit, replacing
from engines.test_spark import start_spark


def check_that_a_replace_loses_no_row(spark: Engine, catalog: Catalog) -> None:
    """An append comes before its first request, then before its second, and so on."""
    methods: list[str] = []

    def meddle(method: str, path: str, forward: Callable[[], object]) -> object:
        if is_load_or_commit(path):
            methods.append(method)
            if len(methods) == turn:
                table.append(rows(2))
        return forward()

    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "raced", url)
        for turn in range(1, 7):
            table, name = catalog.lake.create_table(f"t{turn}", SCHEMA), f"raced.default.t{turn}"
            table.append(rows(1))
            methods.clear()
            with contextlib.suppress(EngineError):
                spark.sql(f"CREATE OR REPLACE TABLE {name} AS SELECT * FROM {name}")
            assert ids(table.scan()) == [1, 2], methods


@pytest.mark.timeout(900)
def test_views_and_replaces(catalog: Catalog, tmp_path: Path) -> None:
    with start_spark(catalog, tmp_path) as spark:
        replacing.check_a_replace(spark, catalog.lake, "lake.default.", "PARTITIONED BY (depot)")
        # A replace that moves columns is like any other move, for a write by position.
        spark.sql("CREATE TABLE lake.default.moved AS SELECT 1 AS a, 2 AS b")
        spark.sql("REPLACE TABLE lake.default.moved AS SELECT b, a FROM lake.default.moved")
        with pytest.raises(EngineError, match="changed places"):
            spark.sql("INSERT INTO lake.default.moved VALUES (4, 3)")
        spark.call("in_new_session", "INSERT INTO lake.default.moved VALUES (4, 3)")
        replacing.check_views(spark, catalog.lake, "lake.default.", "spark")
        check_that_a_replace_loses_no_row(spark, catalog)
