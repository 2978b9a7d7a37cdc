"""Writes the golden lake `e26faa0a`, with that release. See tests/golden/README.md."""

import contextlib
import itertools
import json
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
from conftest import Server, rows, run_json, running_cluster
from gateway import gateway, s3_error
from pyarrow.fs import FileSelector

from golden import BACKUP, GOLDEN, IMPORTS, PREFIX, TAKEN, URI, store, transcript, write
from golden import write_features as features
from golden.write import LISTING_LAG, create


def take_over(lake):
    """Leaves a backup of the backup, which has become a lake of its own."""
    with ll.open(BACKUP) as backup:
        backup.backup(TAKEN)
    with ll.open(TAKEN) as taken:
        taken.table("trimmed").append(rows(77))


def drop_an_output(lake):
    """Leaves a place in a dropped output, and its copy in the source's record."""
    create(lake, "old_output")
    batch = lake.table("source").subscribe(after=0, name="orphaned").poll()
    with lake.transaction() as transaction:
        transaction.table("old_output").append(rows(1, 2, 3))
        batch.done(transaction)
    lake.drop_table("old_output")


def stay_compatible(lake):
    """Leaves a table with no feature, and one that has outgrown the writers of 0.1.0."""
    for name in "compatible", "outgrown":
        create(lake, name, key=["id"], properties={"compatible-with": "0.1"}).upsert(rows(1, 2))
    lake.table("outgrown").add_column(pa.field("note", pa.string()))


def adopt_a_long_file(lake):
    """Leaves a seal with the checksums of a file's parts."""
    noise = pa.table({"id": [1, 2], "noise": [random.Random(1).randbytes(140_000).hex(), None]})
    path = f"{PREFIX}/imports/long/0.parquet"
    pq.write_table(noise, path, filesystem=store(), compression="zstd", write_statistics=["id"])
    lake.adopt("long", f"{IMPORTS}/long", trust_listing=True)
    lake.table("long").drop_column("noise")
    lake.table("long").configure(retention=write.CENTURY)


def open_parts(lake):
    """Leaves transactions' parts that were open to appends, and what a relay stores."""
    create(lake, "busy", properties={"open-parts": "true"})
    create(lake, "beside")
    next_id = itertools.count()

    def transact(own, tables):
        with own.transaction() as transaction:
            for table in tables:
                transaction.table(table).append(rows(next(next_id)))

    with Server("--lake", URI, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()
        with ll.open(URI, via="relay") as own, ThreadPoolExecutor(64) as pool:
            tables = own.table("busy"), own.table("beside")
            made = [pool.submit(transact, own, tables) for _ in range(192)]
            while not all(it.done() for it in made):
                tables[0].append(rows(next(next_id)))


def drop_a_damaged_table(lake):
    """Leaves a log that is shut, and in the backup a copy that has stopped."""
    create(lake, "damaged").append(rows(1))
    lake.backup(BACKUP, leave_outside=True)
    time.sleep(LISTING_LAG)
    id = run_json("--lake", URI, "describe", "damaged")["id"]
    log = FileSelector(f"{PREFIX}/lake/tables/{id}/log", recursive=True)
    for segment in filter(lambda it: it.size, store().get_file_info(log)):
        with store().open_output_stream(segment.path) as stream:
            stream.write(b"damaged")
    lake.drop_table("damaged")


def leave_in_doubt(lake):
    """Leaves a transaction that has its parts and no verdict."""

    def hook(method, path, forward):
        is_verdict = method == "PUT" and "/lake/lake/log/" in path
        return s3_error(503, "SlowDown") if is_verdict else forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hook) as url:
        cut_off = ll.open(URI, {"endpoint": url}, via="direct", timeout=6)
        with contextlib.suppress(ll.CommitUnknownError), cut_off.transaction() as transaction:
            transaction.table("undropped").append(rows(4))
            transaction.table("compatible").append(rows(4))
        time.sleep(LISTING_LAG)
        return write.download()


def main():
    folder = GOLDEN / "e26faa0a"
    folder.mkdir()
    steps = [write.expire_some, take_over, write.change_rows, features.subscribe, drop_an_output]
    steps += [features.drop_tables, features.undo_and_keep, stay_compatible, features.adopt_folder]
    steps += [adopt_a_long_file, open_parts, drop_a_damaged_table]
    with tempfile.TemporaryDirectory() as scratch, running_cluster(Path(scratch)):
        with ll.open(URI, allow_imports=[IMPORTS]) as lake:
            for step in steps:
                step(lake)
                lake.backup(BACKUP, leave_outside=True)
            expected = transcript(lake)
        write.save(folder, leave_in_doubt(lake))
        for name, said in ("expected", expected), ("taken", transcript(ll.open(TAKEN))):
            (folder / f"{name}.json").write_text(json.dumps(said, indent=1) + "\n")


if __name__ == "__main__":
    main()
