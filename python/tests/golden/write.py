"""Adds a golden lake, written by the release that this Python has. See tests/golden/README.md."""

import contextlib
import json
import os
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from conftest import SCHEMA, Server, rows, running_cluster
from engines import TOKEN, Catalog
from gateway import gateway, s3_error
from pyarrow.fs import FileSelector

from golden import GOLDEN, IMPORTS, PREFIX, URI, store, transcript

CENTURY = timedelta(days=36_500)
LISTING_LAG = 6


def create(lake, name, schema=SCHEMA, **settings):
    return lake.create_table(name, schema, retention=CENTURY, **settings)


def expire_some(lake):
    """Leaves a fence, a floor, a pin that is under both, and what stays of a purged table."""
    table = lake.create_table("trimmed", SCHEMA, key=["id"], retention=1, grace=5)
    table.append(rows(1, 2))
    lake.snapshot().pin("opening", ttl=CENTURY)
    for id in range(3, 40):
        table.overwrite(rows(3, id + 1))
    lake.create_table("purged", SCHEMA, retention=1, grace=5).append(rows(1))
    lake.drop_table("purged")
    for _ in range(3):
        time.sleep(2 * LISTING_LAG)
        lake.vacuum()
    table.configure(retention=CENTURY, grace=timedelta(hours=6))


def change_rows(lake):
    table = create(lake, "shipments", key=["id"], partition_by=["depot", "bucket(2, id)"])
    epoch = table.claim_writer("gps-7").epoch
    table.append(rows(1, 2, 3, 4), writer="gps-7", epoch=epoch, sequence=812)
    kept = table.upsert(rows(4, 5, depot="lyon")).version
    table.overwrite(rows(7), where="depot = 'oslo'")
    table.restore(kept)
    # Enough keys that they go in files of their own.
    table.upsert(rows(*range(1000, 3200)), since=table.version())
    table.delete(keys={"id": list(range(1000, 3200))})
    table.update({"kg": "kg * 2"}, where="id = 1")
    table.compact()
    with lake.transaction(isolation="serializable") as transaction:
        transaction.table("trimmed").append(rows(9))
        transaction.sql("""
            MERGE INTO shipments s USING trimmed t ON s.id = t.id
            WHEN MATCHED THEN UPDATE SET kg = 0.5
            WHEN NOT MATCHED THEN INSERT VALUES (t.id, t.depot, t.kg)""")
    table.add_column(pa.field("note", pa.string()))
    table.rename_column("kg", "weight")
    table.upsert({"id": [8], "depot": [None], "weight": [5e9], "note": ["fragile"]})
    lake.snapshot().pin("noted", ttl=CENTURY)
    table.drop_column("note")
    table.apply({"id": [2, 5], "weight": [0.0, 1.0], "gone": [True, False]}, deleted="gone")


def use_many_types(lake):
    columns = {
        "id": pa.array([2**31 - 1, 3], pa.int32()),
        "count": pa.array([2**64 - 1, None], pa.uint64()),
        "open": [True, None],
        "ratio": [float("nan"), -0.0],
        "price": pa.array([Decimal("12345678901234567890.25"), None], pa.decimal128(30, 2)),
        "due": [date(1969, 12, 31), None],
        "seen": [datetime(2025, 3, 1, 0, 30, tzinfo=UTC), None],
        "tag": pa.array([uuid.UUID(int=7).bytes, None], pa.uuid()),
        "stops": [["Gdańsk", None], None],
        "size": [{"w": -3}, None],
        "marks": pa.array([[("a", 1), ("b", None)], None], pa.map_(pa.string(), pa.int8())),
    }
    table = create(lake, "draft", pa.table(columns).schema, partition_by=["day(seen)"])
    table.append(pa.table(columns))
    table.widen_column("id", pa.int64())
    lake.rename_table("draft", "types")


def import_files(lake):
    odd = pa.table({"id": [4, 5], "depot": ["lyon"] * 2, "kg": [float("nan"), -0.0]})
    for name, content in {"plain": rows(1, 2, 3), "odd": odd}.items():
        pq.write_table(content, f"{PREFIX}/imports/{name}.parquet", filesystem=store())
    time.sleep(LISTING_LAG)
    table = create(lake, "imported")
    lake.import_files("imported", IMPORTS)
    table.delete("id = 2")


def fill_large(lake):
    """Leaves a key index, and dead rows and keys in files of their own."""
    table = create(lake, "large", key=["id"])
    table.append({"id": list(range(140_000))})
    table.compact()
    table.delete("id >= 1000 AND id % 13 = 0")
    lake.sql("""
        MERGE INTO large USING (SELECT id FROM large WHERE id >= 133000) s ON large.id = s.id
        WHEN MATCHED THEN UPDATE SET kg = 1""")


def race(lake):
    """Leaves posts, a board, a summary, the list of relays and a pass."""
    create(lake, "busy", key=["id"])

    def stream(first, via):
        with ll.open(URI, via=via) as own:
            for id in range(first, first + 20):
                own.table("busy").append(rows(id))

    with Server("--lake", URI, "relay") as relay:
        relay.wait_until_healthy()
        stream(0, "relay")
        stream(20, "relay")
    with ThreadPoolExecutor() as pool:
        list(pool.map(stream, [40, 60, 80], ["inbox"] * 3))
    stream(100, "direct")


def serve_engines(lake):
    """Leaves a namespace, the cache, copies of files, streams' places, uploads and sightings."""
    with Catalog(URI) as catalog:
        catalog.pyiceberg().create_namespace("sales", {"owner": "Ada"})
        table = create(lake, "sales.orders")
        catalog.load("orders", "sales").append(rows(1, 2, 3))
        catalog.load("orders", "sales").delete("id = 1")
        as_java = {
            "authorization": f"Bearer {TOKEN}",
            "x-client-version": "Apache Iceberg 1.12.0",
            "x-ledgerline-client": "7",
        }
        for id in range(8, 72):
            table.append(rows(id))
            address = f"{catalog.url}/v1/namespaces/sales/tables/orders"
            requests.get(address, headers=as_java).raise_for_status()
        catalog.load("shipments")
        catalog.restart("--allow-imports", IMPORTS)
        catalog.load("imported")
    table.configure(grace=5)
    time.sleep(2 * LISTING_LAG)
    table.vacuum(full=True)
    table.configure(grace=timedelta(hours=6))


def meet_faults(lake):
    """Leaves the note of a segment that landed late, and a transaction that has no verdict."""
    tables = [create(lake, name) for name in ("debits", "credits")]

    def hook(method, path, forward):
        if method == "PUT" and "/lake/lake/log/" in path:
            return s3_error(503, "SlowDown")
        if method == "PUT" and "/log/" in path and tables[0].version() == 0:
            time.sleep(3)
        return forward()

    tables[1].append(rows(3))
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hook) as url:
        slow = ll.open(URI, {"endpoint": url}, via="direct", timeout=6)
        slow.table("debits").append(rows(3))
        with contextlib.suppress(ll.CommitUnknownError), slow.transaction() as transaction:
            transaction.table("debits").append(rows(4))
            transaction.table("credits").append(rows(4))
        time.sleep(LISTING_LAG)
        return download()


def download():
    found = store().get_file_info(FileSelector(PREFIX, recursive=True))
    return {it.path: store().open_input_file(it.path).read() for it in found if it.is_file}


def save(folder, objects):
    for key, data in objects.items():
        path = folder / "bucket" / key.removeprefix(f"{PREFIX}/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)


def main(name):
    folder = GOLDEN / name
    folder.mkdir()
    with tempfile.TemporaryDirectory() as scratch, running_cluster(Path(scratch)):
        lake = ll.open(URI, allow_imports=[IMPORTS])
        steps = expire_some, change_rows, use_many_types, import_files, fill_large, race
        for step in *steps, serve_engines:
            step(lake)
        save(folder, meet_faults(lake))
        (folder / "expected.json").write_text(json.dumps(transcript(lake), indent=1) + "\n")


if __name__ == "__main__":
    main(sys.argv[1])
