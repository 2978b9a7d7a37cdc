"""Times `adopt` on a Delta table, an Iceberg table and a Hive-style folder of many files.

The files are copies of one, in the store that the AWS_* variables name. With `--folder` they are
hard links instead, so that they can be long. `make bench-adopt` starts a store and runs this.
Its listings must not lag, or deltalake cannot create its table.
"""

import argparse
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import Schema
from deltalake.transaction import AddAction, create_table_with_add_actions
from pyarrow.fs import S3FileSystem
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

DAYS = 1000
MOST_LINKS = 50_000


def endpoint() -> str:
    return os.environ.get("AWS_ENDPOINT_URL", "").split(",")[0]


def put_all(uris: list[str], content: bytes) -> None:
    if uris[0].startswith("/"):
        for index, path in enumerate(map(Path, uris)):
            path.parent.mkdir(parents=True, exist_ok=True)
            if index % MOST_LINKS:
                path.hardlink_to(uris[index - 1])
            else:
                path.write_bytes(content)
        return
    options = {"allow_delayed_open": True, "background_writes": False}
    store = S3FileSystem(endpoint_override=endpoint(), region="us-east-1", **options)

    def put(uri: str) -> None:
        with store.open_output_stream(uri.removeprefix("s3://")) as stream:
            stream.write(content)

    with ThreadPoolExecutor(pa.io_thread_count()) as pool:
        list(pool.map(put, uris))


def delta(root: str, uris: list[str], rows: pa.Table, length: int) -> str:
    stats = f'{{"numRecords": {len(rows)}}}'
    adds = [
        AddAction(uri, length, {"day": str(at % DAYS)}, 0, True, stats)
        for at, uri in enumerate(uris)
    ]
    schema = Schema.from_arrow(rows.schema.append(pa.field("day", pa.int64())))
    options = {"allow_http": "true", "region": "us-east-1", "endpoint": endpoint()}
    create_table_with_add_actions(root, schema, adds, partition_by=["day"], storage_options=options)
    return root


def iceberg(root: str, uris: list[str], rows: pa.Table, length: int) -> str:
    options = {"s3.endpoint": endpoint(), "s3.region": "us-east-1"}
    catalog = SqlCatalog("theirs", uri="sqlite://", warehouse=root, **options)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", rows.schema.append(pa.field("day", pa.int64())))
    table.update_spec().add_identity("day").commit()
    mapping = {"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()}
    table.transaction().set_properties(mapping).commit_transaction()
    for first in range(0, len(uris), 5000):
        with table.transaction() as work, work.update_snapshot().fast_append() as append:
            for at, uri in enumerate(uris[first : first + 5000], first):
                file = DataFile.from_args(
                    content=DataFileContent.DATA,
                    file_path=uri,
                    file_format=FileFormat.PARQUET,
                    partition=Record(at % DAYS),
                    record_count=len(rows),
                    file_size_in_bytes=length,
                )
                file.spec_id = table.spec().spec_id
                append.append_data_file(file)
    return table.metadata_location


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--rows", type=int, default=10, help="in each file, of 80 bytes each")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--folder", type=Path)
    given = parser.parse_args()
    base = given.folder.resolve() if given.folder else os.environ["LEDGERLINE_LAKE"] + "-adopt"
    home = f"{base}/{random.getrandbits(32):x}"
    pa.set_io_thread_count(256)

    numbers = np.random.default_rng().integers(1 << 62, size=(10, given.rows))
    rows, sink = pa.table({f"c{at}": it for at, it in enumerate(numbers)}), pa.BufferOutputStream()
    pq.write_table(rows, sink)
    content = sink.getvalue().to_pybytes()
    uris = [
        f"{home}/hive/day={at % DAYS}/{random.getrandbits(128):x}.parquet"
        for at in range(given.files)
    ]
    put_all(uris, content)
    places = {
        it.__name__: it(f"{home}/{it.__name__}", uris, rows, len(content))
        for it in (delta, iceberg)
    }

    print(f"{given.files} files of {len(content)} bytes", flush=True)
    for repeat in range(given.repeats):
        for name, place in (places | {"hive": f"{home}/hive"}).items():
            for call in ("first", "again"):
                lake = ll.open(f"{home}/lake", create=True, allow_imports=[home])
                began, used = time.perf_counter(), time.process_time()
                report = lake.adopt(f"{name}{repeat}", place, trust_listing=True)
                took, used = time.perf_counter() - began, time.process_time() - used
                print(f"{name:8}{call:6}{took:7.2f} s, {used:6.1f} s of processor time", flush=True)
                assert report.rows == given.files * given.rows
                found = lake.table(f"{name}{repeat}").scan(["c0"], where="day = 7").to_arrow()
                assert found["c0"].to_pylist() == numbers[0].tolist() * len(uris[7::DAYS])
                lake.close()


if __name__ == "__main__":
    main()
