"""Spark sends the same for a TRUNCATE as for an overwrite with no rows. Neither may go wrong."""

import contextlib
import functools
import itertools
import threading

import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway

from engines import TOKEN, EngineError, is_load_or_commit, racing
from engines.test_iceberg_clients import names_the_settings
from engines.test_spark import start_spark


def check_settings(spark, catalog):
    """Without them it can neither read nor write. A token in a plain header only lets it read."""
    table, header = catalog.lake.create_table("t", SCHEMA), "header.x-ledgerline-cache-enabled"
    table.append(rows(1))
    lacks = {"cached": ["cache-enabled", header], "untold": [header]}
    for prefix, settings in (lacks | {"anonymous": ["token"], "bare": ["token"]}).items():
        spark.call("add_catalog", prefix, catalog.url)
        for setting in settings:
            spark.sql(f"RESET `spark.sql.catalog.{prefix}.{setting}`")
        statements = ["TRUNCATE TABLE {}", "INSERT INTO {} VALUES (2, 'bern', 1)", "FROM {}"]
        if prefix == "bare":
            spark.sql(f"SET `spark.sql.catalog.bare.header.Authorization` = Bearer {TOKEN}")
            assert len(spark.sql(statements.pop().format("bare.default.t"))) == 1
        for statement in statements:
            with pytest.raises(EngineError) as refusal:
                spark.sql(statement.format(f"{prefix}.default.t"))
            assert names_the_settings(str(refusal.value))
    assert table.version() == 1


def check_rivals(spark, catalog):
    """A write that adds no file has a rival at its first request, then at its second, and so on."""
    methods, turn, rival, numbers = [], 0, None, itertools.count()

    def meddle(method, path, forward):
        if is_load_or_commit(path) and "POST" not in methods:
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

    def race(prefix, later):
        table = catalog.lake.create_table(f"{prefix}{len(later)}", SCHEMA)
        name = f"{prefix}.default.{table.name}"
        table.append(rows(1))
        waiting.clear()
        resumed.clear()
        armed.append(True)
        spark.call("begin", f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE id > 1")
        assert waiting.wait(120)
        table.append(rows(2))
        assert len(spark.sql(f"FROM {name}")) == 2
        for id in later:
            table.append(rows(id))
        resumed.set()
        with pytest.raises(EngineError, match="may have read"):
            spark.call("finish")
        assert ids(table.scan()) == [1, 2, *later]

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
        spark.call("add_catalog", "held", url)
        race("held", [])
        race("held", [3])
        truncate_after_a_query("held")

    table = catalog.lake.create_table("busy", SCHEMA)
    with racing(lambda n: table.append(rows(n))) as done:
        for _ in range(3):
            spark.sql("FROM lake.default.busy")
            acknowledged = len(done)
            spark.sql("TRUNCATE TABLE lake.default.busy")
            assert min(ids(table.scan()), default=acknowledged) >= acknowledged


def check_order(spark, catalog):
    """Two columns change places before an overwrite's first request, its second and its third."""
    methods, turn = [], 0

    def meddle(method, path, forward):
        if is_load_or_commit(path):
            methods.append(method)
            if len(methods) == turn:
                catalog.load(table.name).update_schema().move_first("b").commit()
        return forward()

    with gateway(catalog.url, meddle) as url:
        spark.call("add_catalog", "reordered", url)
        for turn, source in itertools.product(range(1, 4), ["", " VERSION AS OF 'main'"]):
            row = pa.table({"a": [1], "b": [2]})
            table = catalog.lake.create_table(f"order{turn}_{len(source)}", row.schema)
            table.append(row)
            methods.clear()
            name = f"reordered.default.{table.name}"
            with contextlib.suppress(EngineError):
                spark.sql(f"INSERT OVERWRITE {name} SELECT * FROM {name}{source}")
            name = f"lake.default.{table.name}"
            spark.call("in_new_session", f"INSERT INTO {name} SELECT * FROM {name}")
            assert table.scan().to_arrow().to_pylist() == row.to_pylist() * 2, methods
    # The catalog leaves a change in the number of columns to Spark.
    for values in "1", "1, 2, 3":
        with pytest.raises(EngineError, match="INSERT_COLUMN_ARITY_MISMATCH"):
            spark.sql(f"INSERT INTO {name} VALUES ({values})")


def check_sink(spark, catalog):
    """After columns change places, only a merge that is sent as an append is refused."""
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
            spark.call("in_new_session", merge)
    assert ids(table.scan()) == [0, 1, 2, 3]
    assert table.scan(where="id > 0 AND depot = 'bern' AND kg = 1").count() == 3


@pytest.mark.timeout(600)
def test_spark_takes_the_rows_that_it_must_and_no_others(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[2]")
    with start_spark(catalog, tmp_path) as spark:
        check_settings(spark, catalog)
        check_rivals(spark, catalog)
        check_threads(spark, catalog)
        check_order(spark, catalog)
        check_sink(spark, catalog)
