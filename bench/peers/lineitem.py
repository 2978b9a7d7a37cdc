"""Bulk append and full scan of TPC-H lineitem, on the store that the AWS_* variables name.

Each round appends the same Arrow table to a new table of each format, opens that anew, and reads it
all back into memory. Plain Parquet is pyarrow with a thread for each file, and no table. Everything
is compressed with Snappy. `make bench-lineitem` starts a store and runs this.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

import deltalake
import formats
import ledgerline
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq


class Ledgerline:
    def __init__(self, uri: str, schema: pa.Schema):
        lake = ledgerline.open(uri, create=True)
        self.uri, self.table = uri, lake.create_table("lineitem", schema)

    def append(self, rows: pa.Table) -> None:
        self.table.append(rows)

    def open(self) -> ledgerline.Scan:
        return ledgerline.open(self.uri).table("lineitem").scan()

    def scan(self, opened: ledgerline.Scan) -> pa.Table:
        return opened.to_arrow()


class Delta:
    """It takes one endpoint. It scans through its own DataFusion, which beat pyarrow."""

    def __init__(self, uri: str, schema: pa.Schema):
        self.uri, self.options = uri, formats.object_store_options()
        self.table = deltalake.DeltaTable.create(uri, schema, storage_options=self.options)

    def append(self, rows: pa.Table) -> None:
        deltalake.write_deltalake(self.table, rows, mode="append")

    def open(self) -> deltalake.DeltaTable:
        return deltalake.DeltaTable(self.uri, storage_options=self.options)

    def scan(self, opened: deltalake.DeltaTable) -> pa.Table:
        engine = deltalake.QueryBuilder().register("t", opened)
        return pa.table(engine.execute("SELECT * FROM t").read_all())


class Plain:
    """It is told its files' names, and spreads them over the store's endpoints."""

    FILES = os.cpu_count()

    def __init__(self, uri: str, _schema: pa.Schema):
        self.paths = [f"{uri.removeprefix('s3://')}/{n}.parquet" for n in range(self.FILES)]
        self.stores = self.open()

    def append(self, rows: pa.Table) -> None:
        share = -(-len(rows) // self.FILES)

        def write(number: int, path: str, store: pa.fs.FileSystem) -> None:
            pq.write_table(rows.slice(number * share, share), path, filesystem=store)

        with ThreadPoolExecutor(self.FILES) as threads:
            list(threads.map(write, range(self.FILES), self.paths, cycle(self.stores)))

    def open(self) -> list[pa.fs.FileSystem]:
        store = formats.store()
        return [
            pa.fs.S3FileSystem(
                access_key=store["access_key_id"],
                secret_key=store["secret_access_key"],
                region=store["region"],
                endpoint_override=endpoint,
                allow_delayed_open=True,
                retry_strategy=pa.fs.AwsDefaultS3RetryStrategy(max_attempts=30),
            )
            for endpoint in os.environ["AWS_ENDPOINT_URL"].split(",")
        ]

    def scan(self, opened: list[pa.fs.FileSystem]) -> pa.Table:
        def read(path: str, store: pa.fs.FileSystem) -> pa.Table:
            return pq.ParquetFile(path, filesystem=store, pre_buffer=True).read()

        with ThreadPoolExecutor(self.FILES) as threads:
            return pa.concat_tables(threads.map(read, self.paths, cycle(opened)))


FORMATS = {"ledgerline": Ledgerline, "deltalake": Delta, "plain": Plain}


def lineitem(scale: float) -> pa.Table:
    with tempfile.TemporaryDirectory() as folder:
        generate = [Path(sys.executable).with_name("tpchgen-cli"), "parquet", "--tables=lineitem"]
        generate += [f"--scale-factor={scale}", f"--output-dir={folder}"]
        subprocess.run(generate, check=True, capture_output=True)
        rows = pq.read_table(f"{folder}/lineitem.parquet")
    fields = [f.with_type(pa.string()) if f.type == pa.string_view() else f for f in rows.schema]
    return rows.cast(pa.schema(fields))


def digest(rows: pa.Table) -> tuple:
    comments = pc.binary_length(rows["l_comment"].cast(pa.string()))
    return len(rows), pc.sum(rows["l_extendedprice"]), pc.sum(comments)


def timed(work, *arguments) -> tuple:
    """Its result, and its wall and processor time."""
    wall, cpu = time.perf_counter(), time.process_time()
    result = work(*arguments)
    return result, (time.perf_counter() - wall, time.process_time() - cpu)


def summary(runs: list[tuple]) -> dict:
    walls, cpus = ([round(seconds * 1000) for seconds in run] for run in zip(*runs, strict=True))
    return {
        "ms": [min(walls), statistics.median_low(walls), max(walls)],
        "cpu_ms": statistics.median_low(cpus),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=2)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=[*FORMATS])
    options = parser.parse_args()
    pa.set_io_thread_count(2 * Plain.FILES)
    rows, endpoints = lineitem(options.scale), os.environ["AWS_ENDPOINT_URL"]
    expected, times = digest(rows), {name: ([], [], []) for name in options.formats}
    for _ in range(options.rounds):
        for name, (appends, opens, scans) in times.items():
            # Readying deltalake narrows this to one endpoint.
            os.environ["AWS_ENDPOINT_URL"] = endpoints
            uri = f"{os.environ['LEDGERLINE_LAKE']}/{uuid.uuid4().hex[:8]}"
            table = FORMATS[name](uri, rows.schema)
            appends.append(timed(table.append, rows)[1])
            opened, took = timed(table.open)
            opens.append(took)
            found, took = timed(table.scan, opened)
            scans.append(took)
            if digest(found) != expected:
                sys.exit(f"{name} read back other rows")
            del found
    for name, steps in times.items():
        figures = dict(zip(["append", "open", "scan"], map(summary, steps), strict=True))
        print(json.dumps({"format": name, "rows": len(rows)} | figures))


if __name__ == "__main__":
    main()
