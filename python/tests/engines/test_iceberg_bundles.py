"""Many small commits, which engines are shown as a few files."""

import random

import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows

from engines import by_id


def shown(catalog, name="t"):
    return [task.file.file_path for task in catalog.load(name).scan().plan_files()]


def append_at_once(lake, new, depot=lambda id: "oslo"):
    """One commit, with a file for each row."""
    with lake.transaction() as transaction:
        for id in new:
            transaction.table("t").append(rows(id, depot=depot(id)))


@pytest.mark.parametrize("seed", range(3))
def test_duckdb_and_pyiceberg_read_and_rewrite_bundles_whatever_befalls_their_files(catalog, seed):
    dice, lake = random.Random(seed), catalog.lake
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"] if seed else [])
    append_at_once(lake, appended := list(range(12)))
    start, bundled = catalog.load("t").current_snapshot().snapshot_id, 0

    def append():
        new = range(len(appended), len(appended) + dice.randint(1, 20))
        append_at_once(lake, new, lambda id: ["oslo", "bern"][id % 2])
        appended.extend(new)

    def upsert():
        for id in dice.choices(appended, k=7):
            table.upsert(rows(id, depot="riga"))

    def rewrite():
        id = dice.choice(appended)
        left = [row for row in by_id(table.scan().to_arrow()) if row["id"] != id]
        catalog.load("t").delete(f"id = {id}", {"ledgerline.replaces": f"id = {id}"})
        assert by_id(table.scan().to_arrow()) == left

    steps = [append, append, upsert, rewrite, table.compact, catalog.restart]
    steps += [lambda: table.delete(f"id % 7 = {dice.randrange(7)}")]
    steps += [lambda: table.restore(max(1, table.version() - dice.randrange(3)))]
    for _ in range(10):
        for step in dice.choices(steps, k=3):
            step()
        catalog.check("t", table.scan())
        bundled += any(path.endswith(".bundle.parquet") for path in shown(catalog))
    later = catalog.load("t").incremental_append_scan(from_snapshot_id_exclusive=start)
    assert bundled and ids(later) == appended[12:]


def test_duckdb_and_pyiceberg_read_a_bundle_after_its_columns_have_changed(catalog):
    table = catalog.lake.create_table("t", SCHEMA.append(pa.field("n", pa.int32())))
    for step in [
        lambda: table.add_column(pa.field("later", pa.string())),
        lambda: table.rename_column("kg", "weight"),
        lambda: table.widen_column("n", pa.int64()),
        lambda: table.drop_column("later"),
    ]:
        with catalog.lake.transaction() as transaction:
            for id in range(6 * table.version(), 6 * table.version() + 6):
                transaction.table("t").append({"id": [id], "n": [id]})
        catalog.check("t", table.scan())
        step()
        catalog.check("t", table.scan(where="n > 7"), "n > 7")


def test_an_engine_that_rewrites_files_is_shown_no_bundle_of_several_partitions(catalog):
    catalog.lake.create_table("t", SCHEMA, partition_by=["depot"])
    append_at_once(catalog.lake, range(20), lambda id: ["oslo", "bern"][id % 2])
    assert len(shown(catalog)) == 2
    assert len(catalog.load("t").scan("depot = 'bern'").plan_files()) == 1
