"""Spark, with two executor processes, beside native writers. Few tests, as a JVM starts slowly."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows
from engines import FORMATS, JVM, ROOT, TOKEN, Engine, EngineError, by_id, lengthen, racing


def start_spark(catalog, folder):
    settings = {"CATALOG": catalog.url, "LEDGERLINE_ICEBERG_TOKEN": TOKEN}
    settings |= {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_DIRS": str(folder)}
    flags = ["--conf", "spark.ui.enabled=false", "--conf", "spark.sql.shuffle.partitions=2"]
    return Engine(
        [ROOT / "examples/spark-submit", *flags, JVM / "spark_driver.py"], folder, settings
    )


def check_reads(spark, lake):
    table = lake.create_table("history", SCHEMA, key=["id"], partition_by=["depot"])
    table.append(rows(*range(10)))
    table.upsert(rows(3, 20))
    table.compact()
    table.delete("id in (5, 20)")
    table.rename_column("kg", "weight")
    assert spark.sql("FROM lake.default.history ORDER BY id") == by_id(table.scan().to_arrow())
    assert spark.sql("SELECT count(*) n FROM lake.default.history") == [{"n": 9}]
    then = spark.sql("FROM lake.default.`history@v1` ORDER BY id")
    assert then == by_id(table.scan(version=1).to_arrow())
    assert spark.call("executors") == 2
    then = spark.sql("FROM lake.default.history VERSION AS OF 2 ORDER BY id")
    assert then == by_id(table.scan(version=2).to_arrow())
    lake.snapshot().pin("audit")
    table.delete("id > 1")
    assert len(spark.sql("FROM lake.default.history VERSION AS OF 'audit'")) == 9


def check_partitions(spark, catalog):
    table = catalog.lake.create_table("depots", SCHEMA, key=["id"], partition_by=["depot"])
    table.append(rows(0, 1, depot="st. gallen"))
    table.append(rows(2, 3))
    table.delete("id = 0")
    overwrite = "INSERT OVERWRITE lake.default.depots VALUES (4, 'st. gallen', 1), (5, NULL, 1)"
    spark.sql("SET spark.sql.sources.partitionOverwriteMode = dynamic")
    with racing(lambda _: table.upsert(rows(3))):
        spark.sql(overwrite)
    assert (ids(table.scan()), ids(table.scan(where="depot is null"))) == ([2, 3, 4, 5], [5])
    inside = racing(lambda n: table.upsert(rows(10 + n, depot="st. gallen")))
    with inside, pytest.raises(EngineError, match="range"):
        spark.sql(overwrite)

    catalog.import_rows("depots", rows(-1, depot="st. gallen"), rows(-2))
    with pytest.raises(EngineError, match="give a filter"):
        spark.sql(overwrite)
    spark.sql("RESET spark.sql.sources.partitionOverwriteMode")


def check_deletion_vectors(spark, catalog):
    spark.sql("""CREATE TABLE lake.default.third TBLPROPERTIES ('format-version' = 3)
                 AS SELECT id, 0 AS n FROM range(0, 9, 1, 1)""")
    table = catalog.lake.table("third")
    table.delete("id = 1")
    spark.sql("UPDATE lake.default.third SET n = 1 WHERE id IN (1, 2, 3)")
    table.compact()
    table.delete("id = 3")
    spark.sql("DELETE FROM lake.default.third WHERE id % 2 = 0 AND n = 0")
    assert spark.sql("FROM lake.default.third ORDER BY id") == by_id(table.scan().to_arrow())
    assert (ids(table.scan()), ids(table.scan(where="n = 1"))) == ([2, 5, 7], [2])
    assert spark.sql("SELECT file_format f FROM lake.default.third.delete_files") == [
        {"f": "PUFFIN"}
    ]
    table.verify()


def check_version_2_of_a_busy_version_3(spark, lake):
    """Spark gives up if a vector that it replaces has changed, and so must ask for version 2."""
    table = lake.create_table("busy", SCHEMA, key=["id"], properties=FORMATS[3])
    table.append(rows(*range(2000)))
    table.upsert(rows(1))
    for name, value in (row.values() for row in spark.sql("SET")):
        if name.startswith("spark.sql.catalog.lake"):
            value = TOKEN if name.endswith("token") else value
            spark.sql(f"SET `{name.replace('lake', 'second')}` = {value}")
    spark.sql("SET `spark.sql.catalog.second.header.Ledgerline-Format-Version` = 2")
    with racing(lambda n: table.upsert(rows(2 + n))):
        with pytest.raises(EngineError, match="Missing required files"):
            spark.sql("UPDATE lake.default.busy SET depot = 'bern' WHERE id = 0")
        spark.sql("UPDATE second.default.busy SET depot = 'bern' WHERE id = 0")
    assert (ids(table.scan(where="depot = 'bern'")), table.scan().count()) == ([0], 2000)


def check_views(spark, lake):
    lake.create_table("parcels", SCHEMA).append(rows(1, 2, 3))
    lake.sql("CREATE VIEW heavy AS SELECT id, kg FROM parcels WHERE kg > 10")
    spark.sql("CREATE VIEW lake.default.elsewhere AS SELECT 1 AS n")
    with pytest.raises(ll.InvalidInputError, match="spark_catalog"):
        lake.sql("SELECT * FROM elsewhere").to_arrow()
    spark.sql("USE lake.default")
    spark.sql("CREATE VIEW lake.default.few AS SELECT id FROM lake.default.heavy WHERE id < 3")
    assert spark.sql("FROM lake.default.few") == [{"id": 2}]
    spark.sql("CREATE OR REPLACE VIEW lake.default.few AS SELECT max(id) n FROM heavy")
    assert lake.sql("SELECT * FROM few").to_arrow().to_pylist() == [{"n": 3}]


def check_incremental_reads(spark, catalog, folder):
    table, name = catalog.lake.create_table("events", SCHEMA), "lake.default.events"

    def follow(stream="first", **options):
        options = {key.replace("_", "-"): value for key, value in options.items()}
        return spark.call("follow", name, folder / stream, options)

    table.append(rows(0))
    table.append(rows(1))
    table.compact()
    assert follow() == [0, 1]
    start = table.version()
    for id in range(2, 6):
        table.append(rows(id))
        if id == 3:
            table.compact()
    assert follow(streaming_max_files_per_micro_batch=1) == [2, 3, 4, 5]
    table.append(rows(6))
    table.delete("id in (0, 6)")
    table.append(rows(7))
    assert spark.call("appended", name, start) == [2, 3, 4, 5, 6, 7]
    with pytest.raises(EngineError, match="Cannot process delete snapshot"):
        follow()
    assert follow(streaming_skip_delete_snapshots=True) == [6, 7]

    # The stream's place is good in a history that was made anew, from other loads.
    catalog.forget("events")
    assert follow() == []
    table.append(rows(8))
    assert follow() == [8]

    lengthen(table)
    assert follow() == []
    table.configure(properties={"ledgerline.incremental-commits": "1"})
    last = table.append(rows(9))
    with pytest.raises(EngineError, match="these-appends-are-unknown"):
        follow()
    with pytest.raises(EngineError, match="these-appends-are-unknown"):
        spark.call("appended", name, last.version - 2)
    since = table.append(rows(10)).timestamp - datetime.fromtimestamp(0, UTC)
    assert follow("second", stream_from_timestamp=since // timedelta(milliseconds=1)) == [10]


def check_imports(spark, catalog):
    for expected in catalog.import_and_alter("imported"):
        found = spark.sql("SELECT to_json(struct(*), map('ignoreNullFields', 'false')) AS row "
                          "FROM lake.default.imported ORDER BY id")  # fmt: skip
        assert [json.loads(it["row"]) for it in found] == expected


def check_statements(spark, lake):
    spark.sql("""CREATE TABLE lake.default.made USING iceberg PARTITIONED BY (bucket(4, id))
                 AS SELECT id, nullif(id, 2) AS n FROM range(0, 4, 1, 1)""")
    table = lake.table("made")
    assert table.settings().partition_by == ["bucket(4, id)"]
    spark.sql("DELETE FROM lake.default.made WHERE n >= 0")
    assert ids(table.scan()) == [2]
    spark.sql("ALTER TABLE lake.default.made ADD COLUMN note string")
    spark.sql("INSERT INTO lake.default.made VALUES (7, 7, 'new')")
    spark.sql("UPDATE lake.default.made SET note = 'old' WHERE id = 2")
    assert [row["note"] for row in by_id(table.scan().to_arrow())] == ["old", "new"]
    spark.sql("INSERT OVERWRITE lake.default.made VALUES (8, 8, '')")
    before = table.version()
    spark.sql("""REPLACE TABLE lake.default.made PARTITIONED BY (n)
                 AS SELECT 'x' AS n, id + 1 AS id, array(id) AS ids FROM lake.default.made""")
    replaced = [{"n": "x", "id": 9, "ids": [8]}]
    assert table.scan(where="n = 'x'").to_arrow().to_pylist() == replaced
    assert spark.sql("SELECT * FROM lake.default.made WHERE n = 'x'") == replaced
    assert (table.settings().partition_by, ids(table.scan(version=before))) == (["n"], [8])
    spark.sql("REPLACE TABLE lake.default.made (id long)")
    assert (table.schema.names, ids(table.scan())) == (["id"], [])
    spark.sql("DROP TABLE lake.default.made")


def check_overwrite(spark, lake):
    """A key that is upserted into its range, while it runs, must not be left beside its rows."""
    table = lake.create_table("days", SCHEMA, key=["id"])
    table.append(rows(0))
    overwrite = "INSERT OVERWRITE lake.default.days VALUES (-1, 'bern', 1)"
    with racing(lambda n: table.upsert(rows(1 + n))), pytest.raises(EngineError, match="range"):
        spark.sql(overwrite)
    with racing(lambda n: table.append(rows(-2 - n))):
        spark.sql(overwrite)
    assert max(ids(table.scan())) == -1
    with racing(lambda n: table.upsert(rows(1 + n))):
        spark.sql("UPDATE lake.default.days SET kg = 2 WHERE depot = 'bern'")
    assert ids(table.scan(where="kg = 2")) == [-1]

    # This rewrites no file, so Spark calls it an append.
    merge = """MERGE INTO lake.default.days t USING (SELECT 9000L id, 'bern' depot, 1D kg) s
               ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *"""
    with pytest.raises(ll.ConflictError), lake.transaction() as transaction:
        transaction.table("days").upsert(rows(9000), since=table.version())
        spark.sql(merge)


def check_merge(spark, lake):
    """Rows of the very file that it changes are deleted meanwhile, and must stay deleted."""
    shipments = lake.create_table("shipments", SCHEMA, key=["id"])
    shipments.append(rows(*range(1000)))
    corrections = rows(1, 1, 2, 2000, depot="bern").append_column("issued", [[1, 2, 1, 1]])
    corrections = corrections.append_column("cancelled", [[True, False, True, False]])
    lake.create_table("corrections", corrections.schema).append(corrections)

    update = "UPDATE lake.default.shipments SET kg = 0 WHERE id = 1"
    with racing(lambda _: shipments.upsert(rows(1))), pytest.raises(EngineError, match="same key"):
        spark.sql(update)

    def change_others(n):
        shipments.delete(f"id = {999 - n}")
        shipments.upsert(rows(3, 3000 + n))
        shipments.compact()

    with racing(change_others) as done:
        spark.sql(update)
        assert ids(shipments.scan(where="kg = 0")) == [0, 1]
        spark.sql("DELETE FROM lake.default.shipments WHERE id = 4")
        assert spark.call("job", ROOT / "examples/nightly_merge.py") == 1
    kept = range(5, 1000 - len(done))
    assert ids(shipments.scan()) == [0, 1, 3, *kept, 2000, *(3000 + n for n in done)]
    assert ids(shipments.scan(where="depot = 'bern'")) == [1, 2000]
    changes = "CALL lake.system.create_changelog_view('default.shipments')"
    with pytest.raises(EngineError, match="not supported in changelog scans"):
        spark.sql(changes)
        spark.sql("FROM shipments_changes")
    shipments.verify()


@pytest.mark.engines
@pytest.mark.timeout(900)
def test_partitions_vectors_and_views(catalog, tmp_path):
    with start_spark(catalog, tmp_path) as spark:
        check_deletion_vectors(spark, catalog)
        check_version_2_of_a_busy_version_3(spark, catalog.lake)
        check_partitions(spark, catalog)
        check_views(spark, catalog.lake)


@pytest.mark.timeout(900)
def test_spark(catalog, tmp_path):
    lake, source, checkpoint = catalog.lake, tmp_path / "source", tmp_path / "checkpoint"
    scans = lake.create_table("scans", SCHEMA)
    source.mkdir()
    for batch in range(8):
        pq.write_table(rows(-2 * batch - 1, -2 * batch - 2), source / f"{batch}.parquet")
    stream = ("stream", source, checkpoint, "lake.default.scans")

    with ThreadPoolExecutor(1) as pool, start_spark(catalog, tmp_path) as spark:
        check_reads(spark, lake)
        check_incremental_reads(spark, catalog, tmp_path / "follower")
        check_imports(spark, catalog)
        check_statements(spark, lake)
        check_overwrite(spark, lake)
        check_merge(spark, lake)
        streaming = pool.submit(spark.call, *stream)
        while not (checkpoint / "commits/2").exists():
            assert not streaming.done(), streaming.result()
            time.sleep(0.02)
    catalog.restart()

    # Make it the worst moment to have died: the table has a batch, and Spark's checkpoint does not.
    last = max(int(path.name) for path in (checkpoint / "offsets").glob("[0-9]*"))
    if (checkpoint / f"commits/{last}").exists() or scans.scan().count() == 2 * last:
        last -= not (checkpoint / f"commits/{last}").exists()
        for name in [f"commits/{last}", f"offsets/{last + 1}"]:
            path = checkpoint / name
            path.unlink(missing_ok=True)
            path.with_name(f".{path.name}.crc").unlink(missing_ok=True)
    assert scans.scan().count() == 2 * (last + 1) < 16

    with start_spark(catalog, tmp_path) as spark:
        spark.sql("FROM lake.default.scans")
        with racing(lambda n: scans.append(rows(n))) as done:
            spark.call(*stream)
    assert ids(scans.scan()) == [*range(-16, 0), *done]
