"""Engines see a table's partitions, and write to them. test_spark.py overwrites some."""

import datetime as dt
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, rows
from engines import TOKEN, by_id

KINDS = pa.schema({
    "id": pa.int64(), "n": pa.int32(), "price": pa.decimal128(20, 2), "ok": pa.bool_(),
    "text": pa.string(), "day": pa.date32(), "local": pa.timestamp("us"),
    "seen": pa.timestamp("us", "UTC"),
})  # fmt: skip


def row(n):
    when = dt.datetime(1970, 1, 1, 5) + dt.timedelta(days=400 * n)
    return {
        "id": n, "n": n * 1000, "price": Decimal(n) * 64 / 100, "ok": n > 0, "text": f"å b/{n}",
        "day": when.date(), "local": when, "seen": when.replace(tzinfo=dt.UTC),
    }  # fmt: skip


@pytest.mark.parametrize(
    "partitions",
    [
        ["id", "n", "ok", "text", "day"],
        ["price", "local", "seen"],
        ["year(day)", "month(local)", "hour(seen)", "bucket(5, text)"],
        ["day(seen)", "bucket(7, id)"],
    ],
    ids=" ".join,
)
def test_both_sides_prune_by_the_values_that_the_other_wrote(catalog, partitions):
    table = catalog.lake.create_table("t", KINDS, partition_by=partitions)
    written = pa.Table.from_pylist([row(-2), row(0), row(3), {"id": 9}], KINDS)
    table.append(written)
    db = catalog.duckdb(TOKEN)
    db.execute("INSERT INTO lake.default.t FROM written")

    files = [task.file for task in catalog.load("t").scan().plan_files()]
    ours, theirs = (
        {repr(file.partition) for file in files if folder in file.file_path}
        for folder in ["/data/", "/foreign/"]
    )
    assert (len(ours), {file.spec_id for file in files}) == (4, {0})
    assert ours == theirs
    catalog.check("t", table.scan())
    for where in [
        "id = -2",
        "text = 'å b/3'",
        "price < 0.00",
        "seen is null",
        "day > '1971-01-01'",
    ]:
        found = by_id(catalog.load("t").scan(row_filter=where).to_arrow())
        assert (len(found), found) == (2, by_id(table.scan(where=where).to_arrow())), where


def test_a_file_without_a_partition_is_still_read(catalog, tmp_path):
    table = catalog.lake.create_table("t", SCHEMA, partition_by=["depot"])
    table.append(rows(1, 2, depot="bern"))
    (tmp_path / "old").mkdir()
    pq.write_table(
        pa.concat_tables([rows(3, 4), rows(5, depot="bern")]), tmp_path / "old/0.parquet"
    )
    catalog.lake.import_files("t", tmp_path / "old")
    table.delete("id in (1, 3)")
    catalog.restart("--allow-imports", tmp_path / "old")
    for depot, expected in ("bern", [(2,), (5,)]), ("oslo", [(4,)]):
        query = f"SELECT id FROM lake.default.t WHERE depot = '{depot}' ORDER BY id"
        assert catalog.duckdb().sql(query).fetchall() == expected
