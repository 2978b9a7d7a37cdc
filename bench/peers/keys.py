"""Upserts and reads by UUID in one large table, on the store that the AWS_* variables name.

Each format loads the same rows and is then tuned for reads by key, which is not timed. Every step
is a new process, whose clock starts after its imports. Each row that is read back is checked.
Prints a JSON line for each format. `make bench-keys` starts a store and runs this.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
import uuid
from collections.abc import Iterator

import formats
import numpy as np
import postgres
import pyarrow as pa
from formats import Place

SCHEMA = pa.schema(
    [pa.field("id", pa.string(), False), *((name, pa.int64()) for name in ["number", "tag", "kg"])]
)
BATCH_ROWS = 1_000_000
DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)


def mixed(numbers: np.ndarray, salt: int) -> np.ndarray:
    bits = numbers.astype(np.uint64) * np.uint64(2) + np.uint64(salt)
    for factor in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        bits = (bits ^ bits >> np.uint64(30)) * np.uint64(factor)
    return bits


def rows(numbers: np.ndarray, tag: int) -> pa.Table:
    """The rows of the keys with these numbers. Neighbouring numbers are far apart as keys."""
    raw = np.stack([mixed(numbers, 1), mixed(numbers, 2)], axis=1).view(np.uint8)
    digits = DIGITS[np.stack([raw >> 4, raw & 15], axis=2).reshape(-1, 32)]
    text = np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1)
    offsets = np.arange(len(numbers) + 1, dtype=np.int32) * 36
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(text.tobytes())]
    ids = pa.Array.from_buffers(pa.string(), len(numbers), buffers)
    weights = (mixed(numbers, 3) % np.uint64(40_000)).astype(np.int64)
    return pa.table([ids, numbers, np.full(len(numbers), tag), weights], SCHEMA)


def everything(count: int) -> pa.RecordBatchReader:
    def batches() -> Iterator[pa.RecordBatch]:
        for first in range(0, count, BATCH_ROWS):
            yield from rows(np.arange(first, min(count, first + BATCH_ROWS)), 0).to_batches()

    return pa.RecordBatchReader.from_batches(SCHEMA, batches())


class Ledgerline:
    """It commits through the bucket alone, and no maintainer runs."""

    def __init__(self, place: Place):
        import ledgerline

        self.lake = lambda: ledgerline.open(place.uri)

    def load(self, source: pa.RecordBatchReader) -> None:
        table = self.lake().create_table("parcels", SCHEMA, key=["id"])
        table.append(source)
        table.compact()

    def open(self) -> None:
        self.table = self.lake().table("parcels")

    def upsert(self, changed: pa.Table) -> None:
        self.table.upsert(changed)

    def get(self, key: str) -> pa.Table:
        return self.table.get(pa.table({"id": [key]})).to_arrow()


class DuckLake:
    """Its file cache is on, and its Postgres is on loopback."""

    def __init__(self, place: Place):
        self.lake = formats.table_class("ducklake")(place)
        self.db = self.lake.db

    def load(self, source: pa.RecordBatchReader) -> None:
        self.open()
        self.db.register("source", source)
        self.db.execute("CREATE TABLE lake.parcels AS FROM source")

    def open(self) -> None:
        self.lake.attach()

    def upsert(self, changed: pa.Table) -> None:
        self.db.register("changed", changed)
        self.db.execute(
            """MERGE INTO lake.parcels USING changed USING (id)
            WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT"""
        )

    def get(self, key: str) -> pa.Table:
        return self.db.execute("FROM lake.parcels WHERE id = ?", [key]).to_arrow_table()


class Lance:
    """It has a B-tree on the key. An open dataset does not look for later versions."""

    def __init__(self, place: Place):
        import lance

        self.lance, self.uri, self.options = lance, place.uri, formats.object_store_options()

    def load(self, source: pa.RecordBatchReader) -> None:
        dataset = self.lance.write_dataset(source, self.uri, storage_options=self.options)
        os.environ["LANCE_BYPASS_SPILLING"] = "true"
        dataset.create_scalar_index("id", "BTREE")

    def open(self) -> None:
        self.dataset = self.lance.dataset(self.uri, storage_options=self.options)

    def upsert(self, changed: pa.Table) -> None:
        merge = self.dataset.merge_insert("id").when_matched_update_all()
        merge.when_not_matched_insert_all().execute(changed)

    def get(self, key: str) -> pa.Table:
        return self.dataset.to_table(filter=f"id = '{key}'")


class Paimon:
    """A table with a primary key in 16 buckets, loaded in one commit so that no files overlap.

    It commits by a rename, which the store lacks. A plain put stands in, which favours it.
    """

    def __init__(self, place: Place):
        import pypaimon
        from pypaimon.filesystem.pyarrow_file_io import PyArrowFileIO

        def put(files: PyArrowFileIO, path: str, content: str) -> bool:
            files.write_file(path, content, overwrite=True)
            return True

        PyArrowFileIO.try_to_write_atomic = put
        store = formats.store()
        self.paimon, self.options = (
            pypaimon,
            {
                "warehouse": place.uri,
                "fs.s3.endpoint": store["endpoint"],
                "fs.s3.accessKeyId": store["access_key_id"],
                "fs.s3.accessKeySecret": store["secret_access_key"],
                "fs.s3.region": store["region"],
                "fs.s3.path.style.access": "true",
            },
        )

    def load(self, source: pa.RecordBatchReader) -> None:
        catalog = self.paimon.CatalogFactory.create(self.options)
        catalog.create_database("corvid", True)
        schema = self.paimon.Schema.from_pyarrow_schema(
            SCHEMA, primary_keys=["id"], options={"bucket": "16"}
        )
        catalog.create_table("corvid.parcels", schema, False)
        self.open()
        self.upsert(source.read_all())

    def open(self) -> None:
        self.table = self.paimon.CatalogFactory.create(self.options).get_table("corvid.parcels")

    def upsert(self, changed: pa.Table) -> None:
        builder = self.table.new_batch_write_builder()
        write = builder.new_write()
        write.write_arrow(changed)
        builder.new_commit().commit(write.prepare_commit())
        write.close()

    def get(self, key: str) -> pa.Table:
        builder = self.table.new_read_builder()
        builder = builder.with_filter(builder.new_predicate_builder().equal("id", key))
        return builder.new_read().to_arrow(builder.new_scan().plan().splits())


FORMATS = {"ledgerline": Ledgerline, "ducklake": DuckLake, "pylance": Lance, "paimon": Paimon}


def bytes_served() -> int:
    """By the store's own counters."""
    headers, total = {"Authorization": f"Bearer {os.environ['LEDGERLINE_ADMIN_KEY']}"}, 0
    for node in os.environ["AWS_ENDPOINT_URL"].split(","):
        request = urllib.request.Request(f"{node}/_admin/counters", headers=headers)
        with urllib.request.urlopen(request) as reply:
            counts = json.load(reply)["rows"]
        total += sum(count["bytes"] for count in counts if count["verb"].lower() == "get")
    return total


def timed(call) -> tuple[float, float]:
    """Milliseconds, and megabytes read."""
    served, began = bytes_served(), time.monotonic()
    call()
    return (time.monotonic() - began) * 1e3, (bytes_served() - served) / 1e6


def read_back(table, number: int, tag: int) -> None:
    due = rows(np.array([number]), tag).to_pylist()
    found = table.get(due[0]["id"]).to_pylist()
    assert found == due, f"{found} is not {due}"


def step(name: str, place: Place, work: str, count: int, keys: int, repeats: int) -> list:
    """Runs in a process of its own. Gives the cold call's figures, and then the warm ones'."""
    table, chance = FORMATS[name](place), np.random.default_rng()
    if work == "load":
        return [timed(lambda: table.load(everything(count)))]

    def measure(is_cold: bool) -> tuple[float, float]:
        numbers, tag = chance.choice(count, keys, replace=False), int(chance.integers(1, 2**40))
        changed = rows(numbers, tag)

        def call() -> None:
            if is_cold:
                table.open()
            table.upsert(changed) if work == "upsert" else read_back(table, numbers[0], 0)

        figures = timed(call)
        last[:] = numbers[0], tag
        return figures

    last: list = []
    figures = [measure(turn == 0) for turn in range(1 + repeats)]
    if work == "upsert":
        read_back(table, *last)
    return figures


def summary(figures: list) -> dict:
    waits, megabytes = zip(*figures, strict=True)
    spread = [round(pick(waits)) for pick in (min, statistics.median, max)]
    return {"ms": spread, "mb_read": round(statistics.median(megabytes), 2)}


def measure_all(name: str, place: Place, options: argparse.Namespace) -> Iterator[tuple[str, dict]]:
    def alone(work: str, keys: int = 1) -> list:
        python = options.paimon_python if name == "paimon" else sys.executable
        order = [name, place.uri, place.postgres_port, work, options.rows, keys, options.repeats]
        command = [python, __file__, "--step", json.dumps(order)]
        return json.loads(subprocess.check_output(command, text=True).splitlines()[-1])

    yield "load", summary(alone("load"))
    gets = [alone("get") for _ in range(options.repeats)]
    yield "get_cold", summary([figures[0] for figures in gets])
    yield "get_warm", summary([warm for figures in gets for warm in figures[1:]])
    for keys in options.keys:
        cold, *warm = alone("upsert", keys)
        yield f"upsert_{keys}", summary(warm) | {"cold_ms": round(cold[0])}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=[*FORMATS])
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--keys", type=int, nargs="+", default=[10, 1000, 100_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--paimon-python", default=sys.executable, help="it needs an older pyarrow")
    parser.add_argument("--step", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.step:
        name, uri, port, *rest = options.step
        return print(json.dumps(step(name, Place(uri, port), *rest)))

    for name in options.formats:
        server = postgres.running() if name in formats.NEED_POSTGRES else contextlib.nullcontext()
        figures: dict = {"format": name}
        with server as port:
            place = Place(f"{os.environ['LEDGERLINE_LAKE']}/{name}_{uuid.uuid4().hex[:8]}", port)
            try:
                figures.update(measure_all(name, place, options))
            except subprocess.CalledProcessError:
                figures["failed"] = True
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
