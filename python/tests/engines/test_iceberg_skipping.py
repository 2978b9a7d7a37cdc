"""Engines skip files by their buckets, beside a null, and by late columns."""

import contextlib

import pyarrow as pa
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows
from gateway import gateway

from engines import EngineError, row_changes, skipping
from engines.test_duckdb_row_changes import DuckDb
from engines.test_spark import start_spark


def test_duckdb_reads_only_the_files_that_may_match(catalog):
    with gateway(catalog.endpoint, reads := skipping.Reads()) as catalog.endpoint:
        skipping.check(DuckDb(catalog), catalog.lake, reads)


def test_pyiceberg_plans_only_the_files_that_may_match(catalog):
    cases = skipping.cases(catalog.lake, ["long", "text"], names_columns=True)
    for table, conditions, found, most_files in cases:
        scan = catalog.load(table.name).scan(" OR ".join(conditions))
        assert ids(scan) == found and len(scan.plan_files()) <= most_files, conditions


def test_duckdb_and_pyiceberg_are_told_each_files_true_count_of_nulls(catalog):
    table = skipping.wide_with_nulls(catalog.lake, properties=skipping.beside_nulls("c0"))
    with catalog.lake.transaction() as transaction:
        for n in range(100, 106):
            transaction.table("wide").append(
                {"id": [n, -n], "c0": pa.array([n if n % 2 else None, None], pa.int64())}
            )
    for step in lambda: None, table.compact:
        step()
        files = [task.file for task in catalog.load("wide").scan().plan_files()]
        assert sum(file.null_value_counts[2] for file in files) == 19
        for where in "c0 is null", "c0 is not null", "c0 >= 0":
            catalog.check("wide", table.scan(where=where), where)


def test_duckdb_changes_the_rows_of_buckets(catalog):
    options = {"key": ["id"], "partition_by": ["bucket(3, depot)", "bucket(2, id)"]}
    with row_changes.rivalled(catalog) as rivals:
        row_changes.check_against_a_model(DuckDb(catalog), catalog, rivals, 3, **options)


@pytest.mark.parametrize("by", ["id", "depot"])
def test_pyiceberg_rewrites_the_files_of_buckets(catalog, by):
    options = {"key": ["id"], "partition_by": [f"bucket(4, {by})"], "properties": UPLOADING}
    table = catalog.lake.create_table("t", SCHEMA, **options)
    table.append(rows(*range(20)))
    table.delete("id = 0")
    catalog.load("t").delete("id in (1, 2, 3)")
    catalog.load("t").overwrite(rows(30, depot="bern"), "id > 8")
    catalog.load("t").append(rows(31))
    assert ids(table.scan()) == [4, 5, 6, 7, 8, 30, 31]
    catalog.check("t", table.scan())


def with_nulls(lake, name, **options):
    """A file that has only the value, one with others and a null, and one of nulls."""
    table = lake.create_table(name, SCHEMA, **options)
    for new in {1: "bern"}, {2: "oslo", 3: None}, {4: None}:
        table.append({"id": list(new), "depot": pa.array(new.values(), pa.string())})
    return table


@pytest.mark.parametrize("properties", [{}, skipping.beside_nulls("depot")])
def test_pyiceberg_counts_no_null_as_unequal(catalog, properties):
    with_nulls(catalog.lake, "t", partition_by=["bucket(16, depot)"], properties=properties)
    assert catalog.load("t").scan("depot != 'bern'").count() == 1


def test_pyiceberg_is_shown_nulls_only_while_the_table_allows_it_or_by_a_version(catalog):
    table = with_nulls(catalog.lake, "t")
    for name, allows, files in ("t", "depot", 1), ("t", "kg", 3), ("t@v3", "", 1):
        table.configure(properties=skipping.beside_nulls(allows))
        assert len(catalog.load(name).scan("depot = 'bern'").plan_files()) == files


def check_nulls_are_not_unequal(spark, lake):
    for number, partition_by in enumerate([[], ["depot"], ["bucket(16, depot)"]]):
        for name, condition in ("unequal", "<> 'bern'"), ("unlike", "NOT LIKE 'b%'"):
            table = with_nulls(lake, f"{name}{number}", partition_by=partition_by)
            spark.sql(f"DELETE FROM lake.default.{table.name} WHERE depot {condition}")
            assert ids(table.scan()) == [1, 3, 4]

    table = with_nulls(lake, "days", partition_by=["depot"])
    overwrite = "overwrite", "lake.default.days", "SELECT 5L id, 'oslo' depot, 0D kg"
    with pytest.raises(EngineError, match="some, but not all"):
        spark.call(*overwrite, "depot <> 'bern'")
    table.configure(properties=skipping.beside_nulls("depot"))
    with pytest.raises(EngineError, match='a file in which "depot" is null'):
        spark.call(*overwrite, "depot <> 'bern'")
    for condition in "<> 'bern'", "NOT LIKE 'b%'":
        with pytest.raises(EngineError, match='a file in which "depot" is null'):
            spark.sql(f"DELETE FROM lake.default.days WHERE depot {condition}")
    assert ids(table.scan()) == [1, 2, 3, 4]
    spark.call(*overwrite, "depot = 'oslo'")
    merge = "MERGE INTO lake.default.days t USING (SELECT 3L id) s ON t.id = s.id"
    spark.sql(f"{merge} WHEN MATCHED THEN DELETE")
    assert ids(table.scan()) == [1, 4, 5]


@pytest.mark.timeout(900)
def test_spark_skips_files_and_rewrites_those_of_buckets(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[2]")
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(gateway(catalog.endpoint, reads := skipping.Reads()))
        monkeypatch.setenv("AWS_ENDPOINT_URL", store)
        spark = stack.enter_context(start_spark(catalog, tmp_path))
        check_nulls_are_not_unequal(spark, catalog.lake)
        types = ["long", "text", "day", "price"]
        skipping.check(spark, catalog.lake, reads, types, names_columns=True)
        assert spark.sql("SELECT count(c29) AS n FROM lake.default.wide") == [{"n": 20}]
        for name in "wide", "by_text":
            catalog.lake.table(name).configure(properties=skipping.beside_nulls())
        spark.sql("DELETE FROM lake.default.wide WHERE c0 >= 10")
        spark.sql("UPDATE lake.default.by_text SET id = id + 100 WHERE id > 3")
    assert ids(catalog.lake.table("wide").scan()) == [0, 1, *range(2, 100, 10)]
    assert ids(catalog.lake.table("by_text").scan()) == [0, 1, 2, 3, *range(104, 117)]
