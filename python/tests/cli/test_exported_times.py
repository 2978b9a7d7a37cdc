"""Other readers find times in an exported Parquet file, and no bare integers."""

import subprocess
from datetime import date, datetime

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from conftest import command

NOON, SECONDS = datetime(2027, 1, 5, 12), pa.timestamp("s")


def exported(folder, *arguments):
    file = folder.parent / "out.parquet"
    subprocess.run([command(), "--lake", folder, *arguments, "--output", file], check=True)
    [row] = duckdb.read_parquet(str(file)).fetchall()
    assert tuple(pq.read_table(file).to_pylist(maps_as_pydicts="strict")[0].values()) == row
    return row


def test_seconds_are_exported_as_times_at_any_depth(lake, folder):
    stops = pa.list_(pa.struct({"at": SECONDS}))
    kinds = [SECONDS, pa.time32("s"), stops, pa.map_(pa.string(), SECONDS)]
    row = (NOON, NOON.time(), [{"at": NOON}, None], {"a": NOON})
    rows = pa.table(
        [pa.array([it], kind) for it, kind in zip(row, kinds, strict=True)], list("abcd")
    )
    lake.create_table("t", rows.schema).append(rows)
    assert exported(folder, "scan", "t") == row
    query = """SELECT '2027-01-05 12:00:00'::timestamp(0) x, arrow_cast(a::date, 'Date64') y,
        [a] z, arrow_cast(a, 'Dictionary(Int32, Timestamp(s))') w FROM t"""
    assert exported(folder, "sql", query) == (NOON, date(2027, 1, 5), [NOON], NOON)
