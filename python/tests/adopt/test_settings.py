"""An adopted table does what its source's settings ask, or refuses the writes that they concern."""

import json
from datetime import timedelta

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import ids
from deltalake import DeltaTable, write_deltalake
from pyiceberg.transforms import TruncateTransform
from pyiceberg.types import LongType

from adopt import edit_log, iceberg_table, put

ROWS = pa.table({"id": [1, 2], "depot": ["oslo", "lyon"]})
MORE = {"id": [3], "depot": ["riga"]}


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


def other_partitions(lake):
    return lake.table("t").settings().properties.get("adopted-partitions")


def test_a_table_notes_while_its_partitions_are_not_its_iceberg_sources(lake, source):
    theirs = iceberg_table(source, ROWS.schema)
    theirs.update_spec().add_identity("depot").commit()
    for change, noted in [
        (lambda spec: spec, None),
        (lambda spec: spec.add_identity("id"), "depot, id"),
        (lambda spec: spec.remove_field("id"), None),
        (lambda spec: spec.remove_field("depot"), "none"),
        (lambda spec: spec.add_field("depot", TruncateTransform(2), "d"), "truncate[2] as d"),
    ]:
        change(theirs.update_spec()).commit()
        warnings = lake.adopt("t", theirs.metadata_location).warnings
        assert other_partitions(lake) == noted
        assert any("dynamic overwrites" in it for it in warnings) == bool(noted)


def test_a_table_notes_that_its_delta_source_was_partitioned_anew(lake, source):
    write_deltalake(source, ROWS)
    lake.adopt("t", source)
    assert other_partitions(lake) is None
    write_deltalake(source, ROWS, partition_by=["depot"], mode="overwrite", schema_mode="overwrite")
    lake.adopt("t", source)
    assert other_partitions(lake) == "depot"


def test_a_table_notes_a_partition_that_it_cannot_have(lake, source):
    put(source / "kg=1.5" / "a.parquet", {"id": [1]})
    lake.adopt("t", source, partition_types={"kg": pa.float64()})
    assert other_partitions(lake) == "kg"


@pytest.mark.parametrize("name", ["logRetentionDuration", "deletedFileRetentionDuration"])
def test_history_is_kept_for_as_long_as_delta_was_asked_to(lake, source, name):
    write_deltalake(source, ROWS)
    for asked, days in [("interval 1 hours", 62), ("interval 100 weeks", 700)]:
        DeltaTable(source).alter.set_table_properties({f"delta.{name}": asked})
        assert f"{days}.0 days" in lake.adopt("t", source).warnings[1]
        assert lake.table("t").settings().retention == timedelta(days=days)


def adopt_as_an_older_release(lake, source):
    write_deltalake(source, ROWS)
    lake.adopt("t", source)
    table = lake.table("t")
    table.append(MORE)
    table.rename_column("depot", "town")
    table.configure(properties={"adopted-settings": None})
    return table


def test_an_older_releases_table_takes_its_sources_settings_though_it_has_been_written_to(
    lake, source
):
    table = adopt_as_an_older_release(lake, source)
    asked = {"delta.appendOnly": "true", "delta.logRetentionDuration": "interval 100 weeks"}
    DeltaTable(source).alter.set_table_properties(asked)
    write_deltalake(source, pa.table({"id": [9], "depot": ["bern"]}), mode="append")
    table.compact()
    assert "700.0 days" in lake.adopt("t", source, settings_only=True).warnings[1]
    assert table.settings().retention == timedelta(days=700)
    with pytest.raises(ll.UnsupportedError, match="appendOnly"):
        lake.sql("DELETE FROM t WHERE id = 1")
    table.append({"id": [4], "town": ["graz"]})
    assert ids(table.scan()) == [1, 2, 3, 4]


def test_only_a_tables_own_source_gives_it_settings(lake, source, tmp_path):
    table = adopt_as_an_older_release(lake, source)
    write_deltalake(tmp_path / "other", ROWS)
    with pytest.raises(ll.AlreadyExistsError, match="adopted another table"):
        lake.adopt("t", tmp_path / "other", settings_only=True)
    with pytest.raises(ll.NotFoundError):
        lake.adopt("u", source, settings_only=True)
    lake.create_table("u", ROWS.schema)
    with pytest.raises(ll.InvalidInputError, match="not adopted"):
        lake.adopt("u", source, settings_only=True)
    table.append({"id": [4], "town": ["graz"]})
    assert ids(table.scan()) == [1, 2, 3, 4]


def test_icebergs_retention_and_isolation_are_kept(lake, source):
    theirs = iceberg_table(source, ROWS.schema)
    asked = {
        "history.expire.max-snapshot-age-ms": 400 * 86_400_000,
        "write.merge.isolation-level": "serializable",
    }
    theirs.transaction().set_properties(asked).commit_transaction()
    lake.adopt("t", theirs.metadata_location)
    settings = lake.table("t").settings()
    assert (settings.retention, settings.isolation) == (timedelta(days=400), "serializable")


def test_an_age_below_zero_asks_for_no_history(lake, source):
    theirs = iceberg_table(source, ROWS.schema)
    asked = {"history.expire.max-snapshot-age-ms": -1}
    theirs.transaction().set_properties(asked).commit_transaction()
    lake.adopt("t", theirs.metadata_location)
    assert lake.table("t").settings().retention == timedelta(days=62)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("delta.logRetentionDuration", "30d"),
        ("delta.deletedFileRetentionDuration", ""),
        ("delta.appendOnly", "1"),
        ("history.expire.max-snapshot-age-ms", "1y"),
        ("history.expire.min-snapshots-to-keep", "all"),
    ],
)
def test_a_setting_that_cannot_be_read_is_a_rule(lake, source, name, value):
    if name.startswith("delta."):
        write_deltalake(source, ROWS, configuration={name: value})
    else:
        theirs = iceberg_table(source, ROWS.schema)
        theirs.append(ROWS)
        theirs.transaction().set_properties({name: value}).commit_transaction()
        source = theirs.metadata_location
    assert name in lake.adopt("t", source).warnings[1]
    with pytest.raises(ll.UnsupportedError, match=name):
        lake.table("t").overwrite(MORE)
    assert ids(lake.table("t").scan()) == [1, 2]


def in_a_transaction(lake):
    with lake.transaction() as tx:
        tx.table("t").delete("id = 1")


@pytest.mark.parametrize(
    "write",
    [
        lambda lake: lake.table("t").delete("id = 1"),
        lambda lake: lake.table("t").delete("id > 0"),
        lambda lake: lake.table("t").delete(keys={"id": [1]}),
        lambda lake: lake.table("t").upsert(ROWS),
        lambda lake: lake.table("t").overwrite(ROWS),
        lambda lake: lake.table("t").restore(1),
        lambda lake: lake.sql("UPDATE t SET depot = 'riga'"),
        in_a_transaction,
    ],
)
def test_a_source_that_takes_only_appends_gives_a_table_that_does(lake, source, write):
    write_deltalake(source, ROWS, configuration={"delta.appendOnly": "true"})
    lake.adopt("t", source, key=["id"])
    table = lake.table("t")
    table.append(MORE)
    assert table.compact(effort="full").files_removed == 2
    with pytest.raises(ll.UnsupportedError, match=r"adopted-rule\.delta\.appendOnly"):
        write(lake)
    assert ids(table.scan()) == [1, 2, 3]
    table.configure(properties={"adopted-rule.delta.appendOnly": None})
    write(lake)


def of_a_column(**metadata):
    def edit(kind, action):
        if kind == "metaData":
            schema = json.loads(action["schemaString"])
            schema["fields"][1]["metadata"] = metadata
            action["schemaString"] = json.dumps(schema)

    return edit


def constraint(kind, action):
    if kind == "metaData":
        action["configuration"]["delta.constraints.small"] = "id < 3"


def feature(kind, action):
    if kind == "protocol":
        action.update(minWriterVersion=7, writerFeatures=["invariants", "rowFilters"])


@pytest.mark.parametrize(
    ("edit", "rule"),
    [
        (constraint, "delta.constraints.small"),
        (feature, "delta.feature.rowFilters"),
        (of_a_column(CURRENT_DEFAULT="'oslo'"), "CURRENT_DEFAULT.depot"),
        (of_a_column(**{"delta.generationExpression": "id"}), "delta.generationExpression.depot"),
    ],
)
def test_new_rows_wait_until_a_rule_that_a_table_cannot_apply_is_given_up(lake, source, edit, rule):
    write_deltalake(source, ROWS)
    edit_log(source, edit)
    assert rule in lake.adopt("t", source).warnings[1]
    table = lake.table("t")
    with pytest.raises(ll.UnsupportedError, match=rule):
        table.append(MORE)
    table.delete("id = 1")
    table.configure(properties={f"adopted-rule.{rule}": None})
    table.append(MORE)
    assert ids(table.scan()) == [2, 3]


def test_a_table_with_rules_still_catches_up_and_follows_them(lake, source):
    write_deltalake(source, ROWS, configuration={"delta.appendOnly": "true"})
    DeltaTable(source).alter.add_constraint({"small": "id < 9"})
    lake.adopt("t", source)
    write_deltalake(source, pa.table(MORE), mode="append")
    assert lake.adopt("t", source).rows == 3
    DeltaTable(source).alter.set_table_properties({"delta.appendOnly": "false"})
    DeltaTable(source).alter.drop_constraint("small")
    DeltaTable(source).delete("id = 1")
    assert lake.adopt("t", source).rows == 2
    assert list(lake.table("t").settings().properties) == ["adopted-metadata", "adopted-settings"]


def test_a_key_and_a_required_column_that_the_source_gains_are_rules(lake, source):
    theirs = iceberg_table(source, ROWS.schema)
    lake.adopt("t", theirs.metadata_location)
    with theirs.update_schema(allow_incompatible_changes=True) as schema:
        schema.add_column("serial", LongType(), required=True).set_identifier_fields("serial")
    lake.adopt("t", theirs.metadata_location)
    rules = {"adopted-rule.identifier-field-ids": "serial", "adopted-rule.not-null.serial": "true"}
    assert rules.items() <= lake.table("t").settings().properties.items()
    with pytest.raises(ll.UnsupportedError, match="adopted-rule"):
        lake.table("t").append(MORE)
