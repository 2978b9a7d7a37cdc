"""Corvid's nightly merge, as a Spark job: the day's corrections go into `shipments`.

Scanners go on appending to `shipments` while it runs. Start it with `examples/spark-submit`:

    export LEDGERLINE_ICEBERG_TOKEN=$(openssl rand -hex 16)
    ledgerline --lake s3://corvid/lake iceberg --listen 127.0.0.1:8181 &
    CATALOG=http://127.0.0.1:8181 examples/spark-submit examples/nightly_merge.py

It expects `shipments (id, depot, kg)` and `corrections (id, depot, kg, cancelled, issued)`.
"""

from py4j.protocol import Py4JJavaError
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

ATTEMPTS = 5

MERGE = """
MERGE INTO lake.default.shipments AS shipment
USING (
    SELECT *, row_number() OVER (PARTITION BY id ORDER BY issued DESC) AS age
    FROM lake.default.corrections
) AS correction
ON shipment.id = correction.id AND correction.age = 1
WHEN MATCHED AND correction.cancelled THEN DELETE
WHEN MATCHED THEN UPDATE SET depot = correction.depot, kg = correction.kg
WHEN NOT MATCHED AND correction.age = 1 AND NOT correction.cancelled
    THEN INSERT (id, depot, kg) VALUES (correction.id, correction.depot, correction.kg)
"""


def is_conflict(error):
    """Whether another writer changed a file that the merge rewrote. Nothing was saved."""
    return any(name in str(error) for name in ["ValidationException", "CommitFailedException"])


def merge(spark):
    """Says how many attempts it took."""
    for attempt in range(1, ATTEMPTS + 1):
        try:
            spark.sql(MERGE)
            return attempt
        except (Py4JJavaError, PySparkException) as error:
            if attempt == ATTEMPTS or not is_conflict(error):
                raise


if __name__ == "__main__":
    attempts = merge(SparkSession.builder.appName("nightly merge").getOrCreate())
    print(f"merged, at attempt {attempts}")
