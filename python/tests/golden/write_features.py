"""Adds a golden lake with the format's features, and its backup. See tests/golden/README.md."""

import json
import sys
import tempfile
import time
import uuid
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
from conftest import rows, running_cluster

from golden import BACKUP, GOLDEN, IMPORTS, PREFIX, URI, store, transcript, write
from golden.write import LISTING_LAG, create


def subscribe(lake):
    """Leaves a place in the source's own log, and one in an output's. Each has a version to go."""
    source, _ = create(lake, "source"), create(lake, "output")
    alone, staged = (source.subscribe(after=0, name=name) for name in ("alone", "staged"))
    for id in 1, 2:
        source.append(rows(id))
        alone.poll().done()
        with lake.transaction() as transaction:
            transaction.table("output").append(rows(id))
            staged.poll().done(transaction)
    source.append(rows(3))


def drop_tables(lake):
    for name in "undropped", "dropped":
        create(lake, name).append(rows(1))
        lake.drop_table(name)
    lake.undrop_table("undropped").append(rows(2))


def undo_and_keep(lake):
    """Leaves a commit that kills its own row, kept values, a merged schema and a reused name."""
    table = create(lake, "parcels", key=["id"])
    table.append(rows(1, 2, 3))
    with lake.transaction(on_conflict="yield") as transaction:
        transaction.table("parcels").update({"kg": "kg + 1"})
        table.upsert(rows(2, depot="lyon"))
    table.upsert({"id": [1], "depot": ["rome"]}, labels={"job": "nightly"})
    tags = pa.array([uuid.UUID(int=7).bytes], pa.uuid())
    table.upsert({"id": [3], "tag": tags}, merge_schema=True)
    table.rename_column("depot", "first_depot")
    table.add_column(pa.field("depot", pa.string()))
    table.upsert({"id": [3], "depot": ["busan"]})


def adopt_folder(lake):
    for day in 1, 2:
        pq.write_table(rows(day), f"{PREFIX}/imports/hive/day={day}/0.parquet", filesystem=store())
    time.sleep(LISTING_LAG)
    lake.adopt("adopted", f"{IMPORTS}/hive")
    lake.table("adopted").configure(retention=write.CENTURY)


def main(name):
    folder = GOLDEN / name
    folder.mkdir()
    with tempfile.TemporaryDirectory() as scratch, running_cluster(Path(scratch)):
        with ll.open(URI, allow_imports=[IMPORTS]) as lake:
            steps = write.expire_some, write.change_rows, write.use_many_types, write.import_files
            for step in *steps, write.race, subscribe, drop_tables, undo_and_keep, adopt_folder:
                step(lake)
                lake.backup(BACKUP, leave_outside=True)
            (folder / "expected.json").write_text(json.dumps(transcript(lake), indent=1) + "\n")
        time.sleep(LISTING_LAG)
        write.save(folder, write.download())


if __name__ == "__main__":
    main(sys.argv[1])
