"""Bulk append and full scan of TPC-H lineitem, on the store that the AWS_* variables name.

Each round appends the same Arrow table to a new table of each format, and reads it all back into
memory through a new handle. Plain Parquet is pyarrow with a thread for each file, and no table.
Everything is compressed with Snappy. `make bench-lineitem` starts a store and runs this.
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
from pathlib import Path

import deltalake
import formats
import ledgerline
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq


class Ledgerline:
    def __init__(self, uri: str, schema: pa.Schema):
        self.uri = uri
        ledgerline.open(uri).create_table("lineitem", schema)

    def append(self, rows: pa.Table) -> None:
        ledgerline.open(self.uri).table("lineitem").append(rows)

    def scan(self) -> pa.Table:
        return ledgerline.open(self.uri).table("lineitem").scan().to_arrow()


class Delta:
    """Scans through its own DataFusion, with `pyarrow` false, or else through pyarrow."""

    pyarrow = False

    def __init__(self, uri: str, schema: pa.Schema):
        self.uri, self.options = uri, formats.object_store_options()
        deltalake.DeltaTable.create(uri, schema, storage_options=self.options)

    def append(self, rows: pa.Table) -> None:
        deltalake.write_deltalake(self.uri, rows, mode="append", storage_options=self.options)

    def scan(self) -> pa.Table:
        table = deltalake.DeltaTable(self.uri, storage_options=self.options)
        if self.pyarrow:
            return table.to_pyarrow_dataset().to_table()
        engine = deltalake.QueryBuilder().register("t", table)
        return pa.table(engine.execute("SELECT * FROM t").read_all())


class DeltaByPyarrow(Delta):
    pyarrow = True


class Plain:
    """It is told its files' names, so it lists nothing."""

    FILES = os.cpu_count()

    def __init__(self, uri: str, _schema: pa.Schema):
        self.paths = [f"{uri.removeprefix('s3://')}/{n}.parquet" for n in range(self.FILES)]

    def connect(self) -> pa.fs.FileSystem:
        store = formats.store()
        return pa.fs.S3FileSystem(
            access_key=store["access_key_id"],
            secret_key=store["secret_access_key"],
            region=store["region"],
            endpoint_override=store["endpoint"],
            allow_delayed_open=True,
            retry_strategy=pa.fs.AwsDefaultS3RetryStrategy(max_attempts=30),
        )

    def append(self, rows: pa.Table) -> None:
        store, share = self.connect(), -(-len(rows) // self.FILES)

        def write(number: int, path: str) -> None:
            pq.write_table(rows.slice(number * share, share), path, filesystem=store)

        with ThreadPoolExecutor(self.FILES) as threads:
            list(threads.map(write, range(self.FILES), self.paths))

    def scan(self) -> pa.Table:
        files = pa.dataset.dataset(self.paths, filesystem=self.connect())
        return files.to_table(fragment_readahead=self.FILES)


FORMATS = {
    "ledgerline": Ledgerline,
    "deltalake": Delta,
    "deltalake-pyarrow": DeltaByPyarrow,
    "plain": Plain,
}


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
    expected, times = digest(rows), {name: ([], []) for name in options.formats}
    for _ in range(options.rounds):
        for name, (appends, scans) in times.items():
            # Readying deltalake narrows this to one endpoint.
            os.environ["AWS_ENDPOINT_URL"] = endpoints
            uri = f"{os.environ['LEDGERLINE_LAKE']}/{uuid.uuid4().hex[:8]}"
            table = FORMATS[name](uri, rows.schema)
            appends.append(timed(table.append, rows)[1])
            found, took = timed(table.scan)
            scans.append(took)
            if digest(found) != expected:
                sys.exit(f"{name} read back other rows")
            del found
    for name, (appends, scans) in times.items():
        figures = {"rows": len(rows), "append": summary(appends), "scan": summary(scans)}
        print(json.dumps({"format": name} | figures))


if __name__ == "__main__":
    main()
