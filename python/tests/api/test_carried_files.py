"""Small writes ride in the log."""

import pyarrow.parquet as pq
from conftest import rows


def test_the_files_of_a_scan_can_be_opened_by_any_reader(table, folder):
    table.append(rows(1, 2))
    assert not list(folder.glob("tables/*/data/*/*"))
    [path] = table.scan().files()
    assert pq.read_table(path)["id"].to_pylist() == [1, 2]
