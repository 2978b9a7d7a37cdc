"""Spark, with two executor processes, beside native writers. One test, as a JVM starts slowly."""

import itertools
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway

from engines import JVM, ROOT, TOKEN, Engine, EngineError, by_id, is_load_or_commit, racing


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
    with pytest.raises(EngineError, match="give a filter"):
        spark.sql("SET spark.sql.sources.partitionOverwriteMode = dynamic")
        spark.sql("INSERT OVERWRITE lake.default.history VALUES (1, 'bern', 1)")
    spark.sql("RESET spark.sql.sources.partitionOverwriteMode")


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
    for change in ["ADD COLUMN slip string", "DROP COLUMN slip"]:
        spark.sql(f"ALTER TABLE lake.default.made {change}")
    assert table.schema.names == ["id", "n", "note"]
    spark.sql("INSERT OVERWRITE lake.default.made VALUES (8, 8, '')")
    assert ids(table.scan()) == [8]
    replacements = {"AS FROM lake.default.made": [8], "AS SELECT 1L AS id": [1]}
    for replacement, left in (replacements | {"(id long, n long)": []}).items():
        spark.sql(f"REPLACE TABLE lake.default.made {replacement}")
        assert ids(table.scan()) == left
    for statement in ["TRUNCATE TABLE", "DELETE FROM"]:
        table.append({"id": [9]})
        spark.sql(f"{statement} lake.default.made")
        assert ids(table.scan()) == []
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
    spark.sql("SET `spark.sql.iceberg.snapshot-property.ledgerline.replaces` = false")
    with racing(lambda n: table.upsert(rows(1 + n))):
        spark.sql("UPDATE lake.default.days SET kg = 2 WHERE depot = 'bern'")
    spark.sql("RESET `spark.sql.iceberg.snapshot-property.ledgerline.replaces`")
    assert ids(table.scan(where="kg = 2")) == [-1]

    # This rewrites no file, so Spark calls it an append.
    merge = """MERGE INTO lake.default.days t USING (SELECT 9000L id, 'bern' depot, 1D kg) s
               ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *"""
    with pytest.raises(ll.ConflictError), lake.transaction() as transaction:
        transaction.table("days").upsert(rows(9000), since=table.version())
        spark.sql(merge)


def check_rivals(spark, catalog):
    """A write has a rival at its first request to the catalog, then at its second, and so on."""
    methods, turn, rival = [], 0, None

    def meddle(method, path, forward):
        if is_load_or_commit(path) and "POST" not in methods:
            methods.append(method)
            if len(methods) == turn:
                rival()
        return forward()

    def race(statement, prepare):
        nonlocal turn, rival
        for turn in itertools.count(1):
            name = f"raced{next(numbers)}"
            table = catalog.lake.create_table(name, SCHEMA)
            rival = prepare(table)
            methods.clear()
            try:
                spark.sql(statement.replace("{}", f"meddled.default.{name}"))
                is_saved = True
            except EngineError as error:
                assert re.search("Validation|CommitFailed", str(error))
                is_saved = False
            yield is_saved, ids(table.scan())
            if len(methods) <= turn:
                return

    def appending(table):
        table.append(rows(1, 1, 2))
        return lambda: table.append(rows(3))

    def restoring(table):
        table.append(rows(1, 2, 3))
        table.delete("id = 2")
        return lambda: table.restore(1)

    numbers = itertools.count()
    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "meddled", url)
        found = list(race("INSERT OVERWRITE {} SELECT DISTINCT * FROM {}", appending))
        # It is refused only if the append came between its loads to write and to read.
        assert sorted(found) == [(False, [1, 1, 2, 3]), *[(True, [1, 2, 3])] * (len(found) - 1)]
        found = list(race("INSERT OVERWRITE {} SELECT * FROM {} WHERE id > 2", appending))
        assert sorted(found)[1:] == [(True, [3])] * (len(found) - 1) and 3 in min(found)[1], found
        found = list(race("DELETE FROM {} WHERE id IN (1, 3)", restoring))
        assert len(found) > 1 and all(it in [(True, [2]), (False, [1, 2, 3])] for it in found), (
            found
        )


def check_merge(spark, lake):
    """Rows of the very file that it rewrites are deleted meanwhile, and must stay deleted."""
    shipments = lake.create_table("shipments", SCHEMA, key=["id"])
    shipments.append(rows(*range(1000)))
    corrections = rows(1, 1, 2, 2000, depot="bern").append_column("issued", [[1, 2, 1, 1]])
    corrections = corrections.append_column("cancelled", [[True, False, True, False]])
    lake.create_table("corrections", corrections.schema).append(corrections)

    def delete(n):
        shipments.delete(f"id = {999 - n}")

    with racing(delete) as deleted, pytest.raises(EngineError, match=r"Validation|CommitFailed"):
        spark.sql("UPDATE lake.default.shipments SET kg = 0 WHERE id = 1")

    def append_or_delete(n):
        shipments.delete(f"id = {3000 + n - 1}") if n % 2 else shipments.append(rows(3000 + n))

    with racing(append_or_delete) as done:
        assert spark.call("job", ROOT / "examples/nightly_merge.py") == 1
    last = [3000 + done[-1]] if done[-1] % 2 == 0 else []
    assert ids(shipments.scan()) == [0, 1, *range(3, 1000 - len(deleted)), 2000, *last]
    assert ids(shipments.scan(where="depot = 'bern'")) == [1, 2000]
    shipments.verify()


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
        check_rivals(spark, catalog)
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
