"""Small writes ride in the log, except in a table that an older release must read."""

import pyarrow.parquet as pq
from conftest import SCHEMA, ids, rows, run_json


def uploads(folder):
    return len(list(folder.glob("tables/*/data/*/*")))


def test_a_compatible_table_uploads_its_files_until_it_is_upgraded(lake, folder):
    table = lake.create_table("t", SCHEMA, properties={"compatible-with": "0.1"})
    table.append(rows(1))
    assert uploads(folder) == 1
    assert (table.upgrade().version, table.upgrade()) == (2, None)
    table.append(rows(2))
    assert (uploads(folder), ids(table.scan())) == (1, [1, 2])


def test_the_command_upgrades_once(lake, folder):
    table = lake.create_table("t", SCHEMA, properties={"compatible-with": "0.1"})
    for _ in range(2):
        run_json("--lake", folder, "upgrade", "t")
    assert table.version() == 1


def test_the_files_of_a_scan_can_be_opened_by_any_reader(table, folder):
    table.append(rows(1, 2))
    assert uploads(folder) == 0
    [path] = table.scan().files()
    assert pq.read_table(path)["id"].to_pylist() == [1, 2]
