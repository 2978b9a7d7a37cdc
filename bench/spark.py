"""Spark's loads, scans and a merge, through our catalog and through Iceberg's own connector.

Both use the store that the AWS_* variables name, the same codec and one Spark, and take turns to go
first. Iceberg's catalog is a database in memory, so it pays the store only for its files. The
first round warms the JVM and is not counted. `make bench-spark` starts a store and runs this.
"""

import argparse
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from pyspark.sql import SparkSession

ROOT = Path(__file__).parent.parent
ROWS = """SELECT id, pmod(xxhash64(id, {seed}), 200000) AS customer,
    concat('depot-', int(pow(pmod(hash(id, 1, {seed}), 1000) / 1000, 3) * 400)) AS depot,
    hex(xxhash64(id, 2, {seed})) AS label, pmod(hash(id, 3, {seed}), 80000) / 1000D AS kg,
    CAST(pmod(hash(id, 4, {seed}), 50000) / 100D AS DECIMAL(12, 2)) AS price,
    timestamp_millis(1780000000000 + id * 50) AS seen
    FROM range(0, {end}, {step}, {tasks})"""
SCANS = {
    "scan all": "SELECT count(id), bit_xor(xxhash64(*)) FROM {table}",
    "scan two": "SELECT depot, sum(price) FROM {table} GROUP BY 1 ORDER BY 1",
    "scan filtered": "SELECT max(label) FROM {table} WHERE kg < 8 AND customer > 50000",
    "scan one": "SELECT * FROM {table} WHERE id = 4321",
}
MERGE = """MERGE INTO {table} t USING corrections s ON t.id = s.id
    WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""


def session(jar: Path, cores: int, folder: str) -> SparkSession:
    jars = [jar, *ROOT.glob(".tools/jars/spark/*.jar")]
    settings = {
        "master": f"local[{cores}]",
        "driver.memory": "8g",
        "driver.host": "127.0.0.1",
        "driver.extraClassPath": ":".join(map(str, jars)),
        "driver.extraJavaOptions": f"-Dderby.system.home={folder}",
        "ui.enabled": "false",
        "ui.showConsoleProgress": "false",
        "log.level": "ERROR",
        "sql.warehouse.dir": folder,
        "sql.catalog.lake": "dev.ledgerline.spark.LakeCatalog",
        "sql.catalog.lake.uri": os.environ["LEDGERLINE_LAKE"],
        "sql.catalog.lake.create": "true",
        "sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
        "sql.catalog.ice.type": "jdbc",
        "sql.catalog.ice.uri": "jdbc:derby:memory:ice;create=true",
        "sql.catalog.ice.warehouse": os.environ["LEDGERLINE_LAKE"] + "-iceberg",
        "sql.catalog.ice.io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "sql.catalog.ice.s3.endpoint": os.environ["AWS_ENDPOINT_URL"].split(",")[0],
        "sql.catalog.ice.s3.path-style-access": "true",
    }
    named = {f"spark.{name}": value for name, value in settings.items()}
    return SparkSession.builder.config(map={**named}).getOrCreate()


def tables(number: int) -> dict[str, tuple[str, dict[str, str]]]:
    """Each contender's table for a round, with its properties."""

    def iceberg(name: str, mode: str) -> tuple[str, dict[str, str]]:
        properties = {"write.parquet.compression-codec": "snappy"}
        return f"ice.default.{name}", {**properties, "write.merge.mode": mode}

    return {
        "ledgerline": (f"lake.default.plain{number}", {"comment": "no key"}),
        "ledgerline, keyed": (f"lake.default.keyed{number}", {"primary-key": "id"}),
        "iceberg": iceberg(f"copied{number}", "copy-on-write"),
        "iceberg, merge-on-read": iceberg(f"merged{number}", "merge-on-read"),
    }


def run_round(
    spark: SparkSession, number: int, rows: int, only: str
) -> dict[tuple[str, str], float]:
    """The seconds that each step took each contender. They must all give the same answers."""
    tasks = spark.sparkContext.defaultParallelism
    corrections = ROWS.format(seed=-number - 1, end=rows + rows // 50, step=200, tasks=1)
    spark.sql(corrections).createOrReplaceTempView("corrections")
    load = "INSERT INTO {table} " + ROWS.format(seed=number, end=rows, step=1, tasks=tasks)
    columns = spark.table("corrections").schema.toNullable().toDDL()
    contenders = list(tables(number).items())[:: -1 if number % 2 else 1]
    for _, (table, properties) in contenders:
        listed = ", ".join(f"'{name}' = '{value}'" for name, value in properties.items())
        spark.sql(f"CREATE TABLE {table} ({columns}) TBLPROPERTIES ({listed})")
    seconds = {}
    steps = {"load": load, **SCANS, "merge": MERGE, "scan merged": SCANS["scan all"]}
    for step, statement in steps.items():
        if step != "load" and only not in step:
            continue
        answers = []
        for name, (table, _) in contenders:
            start = time.perf_counter()
            answers.append(spark.sql(statement.format(table=table)).collect())
            seconds[step, name] = time.perf_counter() - start
        assert all(answer == answers[0] for answer in answers), (step, answers)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jar", type=Path)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--only", default="", help="a part of the names of the steps to run")
    given = parser.parse_args()
    seconds = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder, session(given.jar, given.cores, folder) as spark:
        run_round(spark, 0, given.rows // 5, given.only)
        for number in range(1, given.rounds + 1):
            for case, taken in run_round(spark, number, given.rows, given.only).items():
                seconds[case].append(taken)
    for (step, name), runs in sorted(seconds.items()):
        ratio = statistics.median(runs) / statistics.median(seconds[step, "iceberg"])
        each = " ".join(f"{run:5.2f}" for run in runs)
        print(f"{step:14} {name:23} {each} s   {ratio:.2f} of Iceberg's median")


if __name__ == "__main__":
    main()
