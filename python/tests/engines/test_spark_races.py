"""Spark sends the same for a TRUNCATE as for an overwrite with no rows. Neither may go wrong."""

import contextlib
import functools
import itertools
import threading

import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows, wait_until
from gateway import gateway

from engines import TOKEN, EngineError, racing
from engines.test_spark import start_spark


def cache_tables(spark, prefix):
    """As by default, but that no slow statement lets the cache lapse."""
    for setting in "cache-enabled", "header.x-ledgerline-cache-enabled":
        spark.sql(f"RESET `spark.sql.catalog.{prefix}.{setting}`")
    spark.sql(f"SET `spark.sql.catalog.{prefix}.cache.expiration-interval-ms` = -1")


def check_cached(spark, catalog):
    """With Spark's defaults, a statement rests on the load of an earlier one."""
    spark.call("add_catalog", "cached", catalog.url)
    cache_tables(spark, "cached")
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

    # The cached handle moves on with its own commit. A table's snapshots are read through another.
    spark.sql(f"INSERT INTO {name} VALUES (7, 'bern', 1)")
    spark.sql(f"SELECT snapshot_id FROM {name}.snapshots")
    spark.sql(f"TRUNCATE TABLE {name}")
    assert ids(table.scan()) == []


def check_rivals(spark, catalog):
    """A write that adds no file has a rival at its first request, then at its second, and so on."""
    methods, turn, rival, numbers = [], 0, None, itertools.count()

    def meddle(method, path, forward):
        if "/tables/" in path and "POST" not in methods:
            methods.append(method)
            if len(methods) == turn:
                rival()
        return forward()

    def race(write, other):
        """Gives whether each was saved, and the ids that it left."""
        nonlocal turn, rival
        for turn in itertools.count(1):
            table = catalog.lake.create_table(f"t{next(numbers)}", SCHEMA)
            table.append(rows(1, 2))
            table.append(rows(100))
            table.delete("id = 2")
            rival = functools.partial(other, table)
            methods.clear()
            try:
                write(f"meddled.default.{table.name}")
                yield True, ids(table.scan())
            except EngineError as error:
                assert "CommitFailed" in str(error)
                yield False, ids(table.scan())
            if len(methods) <= turn:
                return

    def keep_2_and_3_of_a_part(name):
        spark.call("overwrite", name, f"SELECT * FROM {name} WHERE id IN (2, 3)", "id < 50")

    def keep_2(name):
        spark.sql(f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE id = 2")

    def truncate(name):
        spark.sql(f"TRUNCATE TABLE {name}")

    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "meddled", url)
        for write, other, saved, refused in [
            (keep_2_and_3_of_a_part, lambda t: t.append(rows(3)), [3, 100], [1, 3, 100]),
            (keep_2, lambda t: t.restore(2), [2], [1, 2, 100]),
            (truncate, lambda t: t.update({"kg": "0"}, where="id = 100"), [], [1, 100]),
        ]:
            found = list(race(write, other))
            assert found[0] == (True, saved), found
            assert all(it in [(True, saved), (False, refused)] for it in found), found


def check_threads(spark, catalog):
    """While an overwrite with no rows is about to commit, another thread's query sees an append."""
    armed, waiting, resumed = [], threading.Event(), threading.Event()

    def hold_the_load_to_commit(method, path, forward):
        if method == "GET" and "/tables/" in path and "?" not in path and armed and armed.pop():
            waiting.set()
            resumed.wait(120)
        return forward()

    def race(prefix, later, inserts=False):
        table = catalog.lake.create_table(f"{prefix}{len(later)}", SCHEMA)
        name = f"{prefix}.default.{table.name}"
        table.append(rows(1))
        waiting.clear()
        resumed.clear()
        armed.append(True)
        spark.call("begin", f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE id > 1")
        assert waiting.wait(120)
        table.append(rows(2))
        if inserts:
            spark.sql(f"INSERT INTO {name} VALUES ({later[0]}, 'bern', 1)")
        else:
            assert len(spark.sql(f"FROM {name}")) == 2
            for id in later:
                table.append(rows(id))
        resumed.set()
        with pytest.raises(EngineError, match=r"may have (read|cached)"):
            spark.call("finish")
        assert ids(table.scan()) == [1, 2, *later]

    def take_its_own_rows(prefix):
        """Neither another's rows that stay nor a compaction gets a cached handle refused."""
        table = catalog.lake.create_table(f"{prefix}_own", SCHEMA)
        name = f"{prefix}.default.{table.name}"
        for id in 1, 2:
            spark.sql(f"INSERT INTO {name} VALUES ({id}, 'bern', 1)")
        table.compact(effort="full")
        table.append(rows(3))
        spark.sql(f"INSERT INTO {name} VALUES (4, 'bern', 1)")
        spark.sql(f"DELETE FROM {name} WHERE depot = 'bern'")
        assert ids(table.scan()) == [3]
        with pytest.raises(EngineError, match="may have cached"):
            spark.sql(f"TRUNCATE TABLE {name}")
        spark.sql(f"TRUNCATE TABLE {name}")
        assert ids(table.scan()) == []

    def truncate_after_a_query(prefix):
        table = catalog.lake.create_table(f"{prefix}_emptied", SCHEMA)
        name = f"{prefix}.default.{table.name}"
        for last in f"FROM {name}", "SELECT 1":
            table.append(rows(1))
            spark.sql(f"FROM {name}")
            table.append(rows(2))
            spark.sql(last)
            spark.sql(f"TRUNCATE TABLE {name}")
            assert ids(table.scan()) == []

    with gateway(catalog.url, hold_the_load_to_commit) as url:
        for prefix in "told", "untold", "bare", "shared", "plain":
            spark.call("add_catalog", prefix, url)
        spark.sql("RESET `spark.sql.catalog.untold.header.x-ledgerline-cache-enabled`")
        # A client that has no token of its own takes none for a table.
        for prefix in "bare", "plain":
            spark.sql(f"RESET `spark.sql.catalog.{prefix}.token`")
            spark.sql(f"SET `spark.sql.catalog.{prefix}.header.Authorization` = Bearer {TOKEN}")
        # With the cache, the other thread's commit moves the job's own handle past the append.
        for prefix in "shared", "plain":
            cache_tables(spark, prefix)
            race(prefix, [3], inserts=True)
            take_its_own_rows(prefix)
        for prefix, later in (
            ("told", []),
            ("told", [3]),
            ("untold", [3]),
            ("bare", []),
            ("bare", [3]),
        ):
            race(prefix, later)
        for prefix in "told", "untold", "bare":
            truncate_after_a_query(prefix)

    table = catalog.lake.create_table("busy", SCHEMA)
    with racing(lambda n: table.append(rows(n))) as done:
        for _ in range(3):
            spark.sql("FROM lake.default.busy")
            acknowledged = len(done)
            spark.sql("TRUNCATE TABLE lake.default.busy")
            assert min(ids(table.scan()), default=acknowledged) >= acknowledged


def check_shared(spark, catalog, folder):
    """Between a job's read and its write, another thread's insert moves their cached table."""
    spark.call("define_hold", folder)
    for number, (statement, key) in enumerate([
        ("INSERT OVERWRITE {0} SELECT DISTINCT hold(id), depot, kg FROM {0}", []),
        ("INSERT INTO {0} SELECT 2L, '', 1D EXCEPT SELECT hold(id), '', 1D FROM {0}", ["id"]),
    ]):  # fmt: skip
        table = catalog.lake.create_table(f"moved{number}", SCHEMA, key=key)
        name = f"cached.default.{table.name}"
        table.append(rows(1))
        spark.call("begin", statement.format(name))
        wait_until((folder / "held").exists)
        (table.upsert if key else table.append)(rows(2))
        spark.sql(f"INSERT INTO {name} VALUES (3, 'bern', 1)")
        (folder / "held").unlink()
        with pytest.raises(EngineError, match="may have cached"):
            spark.call("finish")
        assert ids(table.scan()) == [1, 2, 3]

    # A merge names only files that it has read, so it may take the rows of others.
    table.upsert(rows(4))
    spark.sql(f"INSERT INTO {name} VALUES (5, 'bern', 1)")
    spark.sql(f"""MERGE INTO {name} t USING (SELECT id, '' depot, 1D kg FROM range(3, 7)) s
                  ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""")
    assert ids(table.scan()) == [1, 2, 3, 4, 5, 6]


def check_order(spark, catalog):
    """Two columns change places before an overwrite's first request, its second and its third."""
    methods, turn = [], 0

    def meddle(method, path, forward):
        if "/tables/" in path:
            methods.append(method)
            if len(methods) == turn:
                catalog.load(table.name).update_schema().move_first("b").commit()
        return forward()

    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "reordered", url)
        for turn in range(1, 4):
            row = pa.table({"a": [1], "b": [2]})
            table = catalog.lake.create_table(f"order{turn}", row.schema)
            table.append(row)
            methods.clear()
            name = f"reordered.default.{table.name}"
            with contextlib.suppress(EngineError):
                spark.sql(f"INSERT OVERWRITE {name} SELECT * FROM {name}")
            spark.sql(f"INSERT INTO {name} SELECT * FROM {name}")
            assert table.scan().to_arrow().to_pylist() == row.to_pylist() * 2, methods


def check_sink(spark, catalog):
    """After columns change places, only a merge that is sent as an append is refused, and once."""
    table, name = catalog.lake.create_table("sink", SCHEMA), "lake.default.sink"
    table.append(rows(0))
    new = f"(SELECT max(id) + 1 id, 'bern' depot, 1 kg FROM {name})"
    for first, matched in ("kg", ""), ("depot", ""), ("id", "WHEN MATCHED THEN DELETE"):
        catalog.load("sink").update_schema().move_first(first).commit()
        merge = f"""MERGE INTO {name} t USING {new} s ON t.id = s.id
                    {matched} WHEN NOT MATCHED THEN INSERT *"""
        try:
            spark.sql(merge)
        except EngineError as error:
            if matched or "changed places" not in str(error):
                raise
            spark.sql(merge)
    assert ids(table.scan()) == [0, 1, 2, 3]
    assert table.scan(where="id > 0 AND depot = 'bern' AND kg = 1").count() == 3


@pytest.mark.timeout(600)
def test_spark_takes_the_rows_that_it_must_and_no_others(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[2]")
    with start_spark(catalog, tmp_path) as spark:
        check_cached(spark, catalog)
        check_rivals(spark, catalog)
        check_threads(spark, catalog)
        check_shared(spark, catalog, tmp_path)
        check_order(spark, catalog)
        check_sink(spark, catalog)
