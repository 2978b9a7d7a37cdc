"""An adopted table's history, across changes to its source's columns."""

from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.types import StringType

from adopt import iceberg_table, put, values

MAPPING = "schema.name-mapping.default"


def reuse_a_name(theirs):
    theirs.update_schema().rename_column("town", "former_town").commit()
    theirs.update_schema().add_column("town", StringType()).commit()


def swap_the_mapping(theirs):
    swapped = theirs.properties[MAPPING].replace("town", "?").replace("port", "town")
    with theirs.transaction() as work:
        work.set_properties({MAPPING: swapped.replace("?", "port")})


def adopt_twice(lake, folder, change):
    rows = pa.table({"id": [1], "town": ["Oslo"], "port": ["Moss"]})
    theirs = iceberg_table(folder / "source", rows.schema)
    theirs.add_files([str(put(Path(theirs.location()) / "data/old.parquet", rows))])
    lake.adopt("t", theirs.metadata_location)
    change(theirs)
    lake.adopt("t", theirs.metadata_location)
    return lake.table("t")


@pytest.mark.parametrize("change", [reuse_a_name, swap_the_mapping])
def test_a_restore_finds_columns_as_its_version_did(lake, tmp_path, change):
    table = adopt_twice(lake, tmp_path, change)
    for version in 1, 2, 3:
        table.restore(version)
        assert table.scan().to_arrow() == table.scan(version=version).to_arrow()
    assert values(table, "town", where="town = 'Oslo'") == ["Oslo"]
    table.compact(effort="full")
    assert values(table, "town") == ["Oslo"]
    table.verify()


def test_changes_find_columns_as_each_version_did(lake, tmp_path):
    table = adopt_twice(lake, tmp_path, swap_the_mapping)
    assert table.changes(0).to_arrow()["town"].to_pylist() == ["Oslo", "Oslo", "Moss"]
    table.restore(1)
    changes = table.changes(0).to_arrow()
    assert changes["_change_type"].to_pylist() == ["insert", "delete", "insert", "delete", "insert"]
    assert changes["town"].to_pylist() == ["Oslo", "Oslo", "Moss", "Moss", "Oslo"]
    subscription = table.subscribe(after=0)
    towns = [subscription.poll(30).to_arrow()["town"].to_pylist() for _ in range(3)]
    assert towns == [["Oslo"], ["Oslo", "Moss"], ["Moss", "Oslo"]]


def test_the_changes_of_a_restore_may_hold_a_null_in_a_column_that_is_required_again(
    lake, tmp_path
):
    schema = pa.schema([pa.field(name, pa.int64(), False) for name in ("id", "kg")])
    theirs = iceberg_table(tmp_path / "source", schema)
    theirs.append(pa.table({"id": [1], "kg": [10]}, schema))
    first = lake.adopt("t", theirs.metadata_location).version
    theirs.update_schema().make_column_optional("kg").commit()
    theirs.append(pa.table({"id": [2], "kg": [None]}, theirs.schema().as_arrow()))
    second = lake.adopt("t", theirs.metadata_location).version
    table = lake.table("t")
    table.restore(first)
    for changes in table.changes(second), table.subscribe(after=second).poll(30):
        rows = changes.to_arrow().select(["id", "kg", "_change_type"])
        assert rows.to_pylist() == [{"id": 2, "kg": None, "_change_type": "delete"}]
    assert table.changes(0).to_arrow()["kg"].to_pylist() == [10, None, None]
