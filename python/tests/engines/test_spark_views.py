"""Views and replaces, by Spark through the catalog."""

from pathlib import Path

import pytest

from engines import Catalog, EngineError, replacing
from engines.test_spark import start_spark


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
