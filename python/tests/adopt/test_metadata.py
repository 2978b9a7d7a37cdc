"""What cannot be read of a source's metadata is refused, and never taken for absent."""

import json
import re
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import ids
from deltalake import write_deltalake

from adopt import edit_log, iceberg_table, values

ROWS = pa.table({"id": [1, 2], "depot": ["oslo", "lyon"]})


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


def edited(theirs, edit):
    """A copy of the table's metadata file, as `edit` leaves it."""
    path = Path(theirs.metadata_location)
    metadata = json.loads(path.read_text())
    edit(metadata)
    copy = path.with_name("edited.metadata.json")
    copy.write_text(json.dumps(metadata))
    return copy


def setting(*path, to):
    def edit(metadata):
        for name in path[:-1]:
            metadata = metadata[name]
        metadata[path[-1]] = to

    return edit


@pytest.mark.parametrize(
    ("edit", "named"),
    [
        (setting("current-snapshot-id", to="7"), "current-snapshot-id"),
        (setting("current-snapshot-id", to=7.5), "current-snapshot-id"),
        (setting("current-snapshot-id", to=2**70), "current-snapshot-id"),
        (setting("current-snapshot-id", to=None), "branch main"),
        (setting("snapshots", to={}), "snapshots"),
        (setting("snapshots", to=[]), "current snapshot"),
        (setting("current-schema-id", to="0"), "current-schema-id"),
        (setting("current-schema-id", to=9), "current schema"),
        (setting("default-spec-id", to="0"), "default-spec-id"),
        (setting("default-spec-id", to=9), "partitions"),
        (setting("last-sequence-number", to="9"), "last-sequence-number"),
        (setting("table-uuid", to=5), "table-uuid"),
        (setting("schemas", 0, "identifier-field-ids", to=["1"]), "identifier-field-ids"),
        (setting("schemas", 0, "fields", 0, "required", to="true"), "required"),
        (setting("properties", "schema.name-mapping.default", to='[{"names": "id"}]'), "names"),
    ],
)
def test_an_unreadable_field_of_iceberg_changes_no_row(lake, source, edit, named):
    theirs = iceberg_table(source, ROWS.schema)
    theirs.append(ROWS)
    version = lake.adopt("t", theirs.metadata_location).version
    with pytest.raises(ll.InvalidInputError, match=named):
        lake.adopt("t", edited(theirs, edit))
    assert lake.table("t").version() == version


@pytest.mark.parametrize("id", [2**63, 2**64 - 1, -5])
def test_a_snapshot_may_have_any_id_of_64_bits(lake, source, id):
    theirs = iceberg_table(source, ROWS.schema)
    theirs.append(ROWS)
    path, old = Path(theirs.metadata_location), theirs.current_snapshot().snapshot_id
    path.write_text(re.sub(rf"(?<=:){old}\b", str(id), path.read_text()))
    assert lake.adopt("t", path).source_version == id
    assert ids(lake.table("t").scan()) == [1, 2]


def test_a_manifest_that_is_cut_after_a_block_is_refused(lake, source):
    theirs = iceberg_table(source, ROWS.schema)
    theirs.append(ROWS)
    [manifest] = source.rglob("*-m0.avro")
    whole = manifest.read_bytes()
    manifest.write_bytes(whole[: whole.index(whole[-16:]) + 16])
    with pytest.raises(ll.InvalidInputError, match="cut short"):
        lake.adopt("t", theirs.metadata_location)


@pytest.mark.parametrize("name", ["dépôt", "倉庫", "é t"])
def test_an_iceberg_partition_may_have_any_name(lake, source, name):
    rows = ROWS.rename_columns(["id", name])
    theirs = iceberg_table(source, rows.schema)
    theirs.update_spec().add_identity(name).commit()
    theirs.append(rows)
    lake.adopt("t", theirs.metadata_location)
    assert values(lake.table("t"), name) == ["oslo", "lyon"]
    assert lake.table("t").settings().partition_by == [name]


def test_a_void_column_is_left_out_until_it_has_a_type(lake, source):
    nested = pa.array([{"kg": 1, "seal": None}] * 2)
    write_deltalake(source, ROWS.append_column("note", pa.nulls(2)).append_column("box", nested))
    assert '["note", "seal"]' in lake.adopt("t", source).warnings[1]
    assert lake.table("t").schema.names == ["id", "depot", "box"]
    assert values(lake.table("t"), "box") == [{"kg": 1}] * 2
    typed = pa.table({"id": [3], "note": ["late"]})
    write_deltalake(source, typed, mode="overwrite", schema_mode="overwrite")
    lake.adopt("t", source)
    assert values(lake.table("t"), "note") == ["late"]


def test_only_the_last_metadata_of_a_delta_log_needs_a_schema(lake, source):
    write_deltalake(source, ROWS.select(["id"]))
    write_deltalake(source, ROWS, mode="overwrite", schema_mode="overwrite")
    edit_log(source, lambda kind, it: kind == "metaData" and it.pop("schemaString"))
    assert lake.adopt("t", source).rows == 2
    (source / "_delta_log" / f"{1:020}.json").unlink()
    with pytest.raises(ll.InvalidInputError, match="no schema"):
        lake.adopt("other", source)


def test_a_value_under_another_name_does_not_make_a_partition_null(lake, source):
    write_deltalake(source, ROWS, partition_by=["depot"])
    edit_log(source, lambda kind, it: kind == "add" and it.update(partitionValues={"col-1": "a"}))
    with pytest.raises(ll.InvalidInputError, match="col-1"):
        lake.adopt("t", source)


def test_an_empty_delta_commit_is_not_taken_for_one_that_did_nothing(lake, source):
    for _ in range(3):
        write_deltalake(source, ROWS, mode="append")
    (source / "_delta_log" / f"{1:020}.json").write_text("")
    with pytest.raises(ll.InvalidInputError, match="empty"):
        lake.adopt("t", source)
