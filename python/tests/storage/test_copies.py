"""A copy of a lake has the same ids as its original, and soon other files."""

import shutil

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows


@pytest.fixture
def copy(table, folder, tmp_path):
    """The table in a copy. Both have the row 1 as version 1, and another row as version 2."""
    table.append(rows(1))
    shutil.copytree(folder, tmp_path / "copy")
    copy = ll.open(tmp_path / "copy").table("shipments")
    table.append(rows(2))
    copy.append(rows(3))
    return copy


def test_a_table_is_restored_only_to_a_version_that_it_has_had(table, copy):
    with pytest.raises(ll.InvalidInputError, match="of its own"):
        table.restore(copy.at(version=2))
    assert ids(table.scan()) == [1, 2]
    table.restore(copy.at(version=1))
    assert ids(table.scan()) == [1]


def test_rows_are_committed_only_to_the_lake_that_has_their_files(lake, folder, table, copy):
    staged = copy.stage(rows(4))
    with pytest.raises(ll.InvalidInputError, match="in this lake"):
        table.commit(staged)
    with pytest.raises(ll.InvalidInputError, match="in this lake"), lake.transaction() as txn:
        txn.table("shipments").commit(staged)
    table.commit(ll.open(folder).table("shipments").stage(rows(5)))
    assert ids(table.scan()) == [1, 2, 5]


def test_an_index_that_is_ahead_of_its_log_misplaces_no_key(lake, folder, tmp_path):
    table = lake.create_table("t", pa.schema([("id", pa.int64())]), key=["id"])
    table.append({"id": range(70_000)})
    shutil.copytree(folder, tmp_path / "copy")
    table.append({"id": range(70_000, 140_000)})
    table.compact(target_bytes=100)
    [index] = folder.glob("tables/*/index")
    shutil.copytree(index, tmp_path / "copy" / index.relative_to(folder))

    copy = ll.open(tmp_path / "copy").table("t")
    copy.append({"id": range(500_000, 570_000)})
    assert ids(copy.get({"id": [5, 70_005, 500_005]})) == [5, 500_005]
    copy.upsert({"id": [70_007, 500_009]})
    copy.compact(target_bytes=100)
    assert ids(copy.scan()) == [*range(70_000), 70_007, *range(500_000, 570_000)]
    copy.verify()


@pytest.mark.parametrize("place", ["export", "index", "."])
def test_nothing_is_imported_from_a_folder_that_a_purge_would_empty(lake, table, folder, place):
    [home] = (folder / "tables").iterdir()
    (home / place).mkdir(exist_ok=True)
    pq.write_table(rows(1), home / place / "a.parquet")
    with pytest.raises(ll.InvalidInputError, match="cleanup may delete"):
        lake.import_files("other", home / place / "a.parquet")
