"""Spark sees no half of a transaction, and its merges double no row."""

import re

import pytest
from conftest import SCHEMA, ids, rows

from engines import EngineError, racing, whole
from engines.test_spark import start_spark

pytestmark = pytest.mark.timeout(900)


@pytest.fixture
def meddler(catalog):
    with whole.meddled(catalog) as meddler:
        yield meddler


@pytest.fixture
def spark(catalog, meddler, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[2]")
    with start_spark(catalog, tmp_path) as spark:
        yield spark


def test_a_query_sees_all_of_a_transaction_or_none(spark, catalog, meddler):
    lake = catalog.lake
    whole.check_each_moment(spark, lake, meddler, may_refuse=True)
    whole.check_queries_in_turn(spark, lake)
    whole.check_beside_a_stream(spark, lake, may_refuse=True)

    orphans = lake.create_table("orphans", SCHEMA)
    for statement in [
        "INSERT INTO lake.default.orphans SELECT id, '', 0 FROM {0} a FULL JOIN {1} b USING (id) "
        "WHERE a.kg IS NULL OR b.kg IS NULL",
        "MERGE INTO {0} a USING {1} b ON a.id = b.id WHEN NOT MATCHED THEN INSERT *",
        "MERGE INTO {0} a USING {1} b ON a.id = b.id WHEN MATCHED THEN UPDATE SET kg = 0 "
        "WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE",
    ]:
        for arm in meddler.turns():
            pair = whole.Pair(lake)
            arm(pair.add)
            try:
                spark.sql(statement.format(*(f"lake.default.{name}" for name in pair.names)))
            except EngineError as error:
                assert re.search(f"{whole.REFUSAL}|may have read", str(error))
            assert [ids(it.scan()) for it in pair.tables] == [list(range(pair.count))] * 2
    assert ids(orphans.scan()) == []

    # A frame keeps its handle, and what that has read, for as long as its table does not change.
    for arm in meddler.turns():
        pair = whole.Pair(lake)
        spark.call("keep", whole.query(pair.names))
        spark.call("run_kept")
        arm(pair.add)
        try:
            [(a, b)] = spark.call("run_kept")
        except EngineError as error:
            assert re.search(whole.REFUSAL, str(error))
            [(a, b)] = spark.call("run_kept")
        assert a == b

    # A table that was opened and never read is in nobody's way.
    pair = whole.Pair(lake)
    for name in *pair.names, pair.names[0]:
        spark.sql(f"DESCRIBE lake.default.{name}")
    pair.add()
    assert whole.counts(spark, pair.names[1:]) == [2]


def test_statements_that_scan_nothing_hold_no_table_back(spark, catalog):
    merge = """MERGE INTO {} t USING (SELECT 1L id, 'bern' depot, 1D kg) s ON t.id = s.id
               WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
    for filled in 0, 1:
        for statement, expected in [
            ("DELETE FROM {} WHERE id = 1", [0]),
            ("UPDATE {} SET id = 7 WHERE id = 1", [0, 7]),
            ("TRUNCATE TABLE {}", []),
            ("INSERT OVERWRITE {} VALUES (9, 'bern', 1)", [9]),
            (merge, [0, 1]),
        ]:
            pair = whole.Pair(catalog.lake, filled)
            a, b = (f"lake.default.{name}" for name in pair.names)
            for name in b, a:
                spark.sql(f"SELECT * FROM {name} LIMIT 0")
            while pair.count < 2:
                pair.add()
            # An overwrite shows no scan, so it would answer for the loads above.
            spark.call("in_new_session" if "OVERWRITE" in statement else "sql", statement.format(b))
            assert ids(pair.tables[1].scan()) == expected, (statement, filled)


def test_a_table_that_a_transaction_only_read_stays_readable(spark, catalog):
    pair = whole.Pair(catalog.lake)
    a, b = pair.names
    assert whole.counts(spark, [a]) == [1]
    with catalog.lake.transaction(isolation="serializable") as transaction:
        transaction.table(a).scan().to_arrow()
        transaction.table(b).append(rows(1))
    assert whole.counts(spark, [b]) == [2]
    assert whole.counts(spark, [a]) == [1]
    assert whole.counts(spark, [a, b]) == [1, 2]


def test_threads_that_share_a_session_see_no_half_of_a_transaction(spark, catalog):
    pair = whole.Pair(catalog.lake)
    with racing(pair.add):
        for _ in range(5):
            acknowledged = pair.count
            for names in pair.names, pair.names[::-1], pair.names:
                spark.call("begin", whole.query(names))
            for _ in range(3):
                try:
                    [(a, b)] = map(dict.values, spark.call("finish"))
                    assert a == b >= acknowledged
                except EngineError as error:
                    assert re.search(whole.REFUSAL, str(error))


def test_a_merge_doubles_no_row_of_a_table_without_a_key(spark, catalog, meddler):
    """It goes by a column that is not the first."""
    merge = """MERGE INTO lake.default.{} t USING (SELECT -7L id, 'bern' depot, 1D kg) s
               ON t.depot = s.depot {} WHEN NOT MATCHED THEN INSERT *"""
    for before, matched in ([], ""), ([1], ""), ([1], "WHEN MATCHED THEN UPDATE SET kg = 2"):
        for arm in meddler.turns():
            table = catalog.lake.create_table(f"t{next(whole.NUMBERS)}", SCHEMA)
            for id in before:
                table.append(rows(id))
            arm(lambda t=table: catalog.load(t.name).upsert(rows(8, depot="bern"), ["depot"]))
            try:
                spark.sql(merge.format(table.name, matched))
            except EngineError as error:
                assert "CommitFailed" in str(error)
                spark.sql(merge.format(table.name, matched))
            assert table.scan(where="depot = 'bern'").count() == 1

    table = catalog.lake.create_table("busy", SCHEMA)
    with racing(lambda n: table.append(rows(n))):
        spark.sql(merge.format("busy", ""))
    table.configure(properties={"ledgerline.blind-appends": "true"})
    with racing(lambda n: catalog.load("busy").append(rows(-1))):
        spark.sql("INSERT INTO lake.default.busy VALUES (-2, 'bern', 1)")
    assert ids(table.scan(where="depot = 'bern'")) == [-7, -2]
