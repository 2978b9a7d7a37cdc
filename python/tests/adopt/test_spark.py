"""Tables that Spark wrote, with deleted rows, column mapping and newer checkpoints."""

import os
import sys
import tempfile
from pathlib import Path

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import ids
from engines import JVM, ROOT, Engine, by_id

ROWS = """SELECT id, concat('d ', id % 3) depot, id / 2 kg, cast(id * 1.11 as decimal(9, 2)) fee,
    date_add(date '2027-01-01', int(id % 2)) day, named_struct('w', int(id), 'h', 1) box,
    array(id) stops, timestamp_micros(1800000000000000 + id) seen FROM range({}, {}, 1, 2)"""


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    return tmp_path_factory.mktemp("spark")


@pytest.fixture(scope="module")
def spark(home):
    jars = [
        jar for kind in ("spark", "delta") for jar in (ROOT / ".tools/jars" / kind).glob("*.jar")
    ]
    settings = {
        "ui.enabled": "false",
        "sql.shuffle.partitions": 2,
        "databricks.delta.snapshotPartitions": 2,
        "sql.warehouse.dir": home,
        "sql.extensions": "io.delta.sql.DeltaSparkSessionExtension,"
        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
        "sql.catalog.ice.type": "hadoop",
        "sql.catalog.ice.warehouse": home,
    }
    tools = Path(sys.executable).parent
    run = [tools / "spark-submit", "--master", "local[2]", "--jars", ",".join(map(str, jars))]
    run += [f"--conf=spark.{key}={value}" for key, value in settings.items()]
    variables = {"SPARK_LOCAL_IP": "127.0.0.1", "PATH": f"{tools}:{os.environ['PATH']}"}
    with Engine([*run, JVM / "spark_driver.py"], home, variables) as spark:
        yield spark


def follow(spark, lake, name, place, steps):
    """After each step, the table has Spark's rows, and its changes lead to them."""
    seen, version = set(), 0
    for step in steps:
        spark.sql(step.replace("%T", name))
        lake.adopt("t", place)
        table = lake.table("t")
        with tempfile.TemporaryDirectory() as copy:
            spark.sql(f"INSERT OVERWRITE DIRECTORY '{copy}' USING parquet SELECT * FROM {name}")
            theirs = pq.read_table(copy, coerce_int96_timestamp_unit="us")
        ours = table.scan().to_arrow()
        assert by_id(ours) == by_id(theirs.cast(ours.schema)), step
        where = "fee >= 43.29 or day = '2027-01-02' and id < 4"
        theirs = spark.sql(f"SELECT id FROM {name} WHERE {where} ORDER BY id")
        assert ids(table.scan(where=where)) == [row["id"] for row in theirs], step
        for change in table.changes(version).to_arrow().to_pylist():
            seen ^= {change["id"]}
        assert sorted(seen) == ids(table.scan()), step
        assert table.scan().count() == len(seen)
        version = table.version()
    table.verify()


@pytest.mark.parametrize(
    ("mapping", "checkpoints"),
    [
        ("name", "'delta.checkpointPolicy' = 'v2'"),
        ("id", "'delta.checkpoint.writeStatsAsJson' = false"),
    ],
)
def test_delta(spark, lake, home, mapping, checkpoints):
    settings = f"""'delta.enableDeletionVectors' = true, 'delta.columnMapping.mode' = '{mapping}',
        'delta.checkpointInterval' = 3, 'delta.checkpoint.writeStatsAsStruct' = true,
        {checkpoints}"""
    name = f"by_{mapping}"
    steps = [
        f"CREATE TABLE %T USING delta PARTITIONED BY (depot) TBLPROPERTIES ({settings}) AS "
        + ROWS.format(0, 40),
        "DELETE FROM %T WHERE id % 7 = 0",
        "UPDATE %T SET kg = -1 WHERE id % 5 = 0",
        "ALTER TABLE %T RENAME COLUMN depot TO hub",
        "ALTER TABLE %T RENAME COLUMN box.w TO width",
        "ALTER TABLE %T DROP COLUMN kg",
        "ALTER TABLE %T ADD COLUMN kg double",
        "RESTORE TABLE %T TO VERSION AS OF 1",
    ]
    follow(spark, lake, name, home / name, steps)
    assert list((home / name).rglob("deletion_vector*"))
    lake.adopt("whole", home / name)
    assert lake.table("whole").scan().count() == 34
    assert len(lake.table("whole").scan(where="id = 99").files()) == 0


@pytest.mark.parametrize("version", [1, 2, 3])
def test_iceberg(spark, lake, home, version):
    mode = "merge-on-read" if version > 1 else "copy-on-write"
    settings = f"""'format-version' = {version}, 'write.delete.mode' = '{mode}',
        'write.update.mode' = '{mode}', 'write.metadata.compression-codec' = 'gzip'"""
    steps = [
        "CREATE TABLE %T USING iceberg PARTITIONED BY (depot, bucket(2, id), day) "
        f"TBLPROPERTIES ({settings}) AS {ROWS.format(0, 40)}",
        "DELETE FROM %T WHERE id % 7 = 0",
        "UPDATE %T SET kg = -1 WHERE id % 5 = 0",
        "ALTER TABLE %T RENAME COLUMN kg TO weight",
        "ALTER TABLE %T ALTER COLUMN box.w TYPE bigint",
        "ALTER TABLE %T DROP PARTITION FIELD depot",
        "ALTER TABLE %T ADD PARTITION FIELD fee",
        "UPDATE %T SET weight = 0 WHERE id < 9",
    ]
    follow(spark, lake, f"ice.db.v{version}", home / f"db/v{version}", steps)
    assert ids(lake.table("t").scan(where="id = 13")) == [13]
    assert (
        len(lake.table("t").scan(where="id = 13").files()) < len(lake.table("t").scan().files()) / 2
    )


def test_delta_that_takes_up_column_mapping_meanwhile(spark, lake, home):
    steps = [
        f"CREATE TABLE %T USING delta PARTITIONED BY (day) AS {ROWS.format(0, 40)}",
        "ALTER TABLE %T SET TBLPROPERTIES ('delta.columnMapping.mode' = 'name')",
        "ALTER TABLE %T RENAME COLUMN kg TO weight",
        "ALTER TABLE %T ADD COLUMN kg double",
        "UPDATE %T SET kg = 7 WHERE id = 3",
    ]
    follow(spark, lake, "later", home / "later", steps)


def test_hive(spark, lake, home):
    steps = [
        f"CREATE TABLE %T USING parquet PARTITIONED BY (depot, day) AS {ROWS.format(0, 40)}",
        f"INSERT INTO %T BY NAME {ROWS.format(40, 50)}",
    ]
    follow(spark, lake, "plain", home / "plain", steps)


def test_files_of_another_kind_are_refused(spark, lake, home):
    orc = "TBLPROPERTIES ('write.format.default' = 'orc')"
    spark.sql(f"CREATE TABLE ice.db.orc USING iceberg {orc} AS SELECT 1 id")
    with pytest.raises(ll.UnsupportedError, match="ORC"):
        lake.adopt("t", home / "db/orc")
