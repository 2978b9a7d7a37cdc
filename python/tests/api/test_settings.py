"""A setting takes effect or is refused."""

import ledgerline as ll
import pytest
from conftest import SCHEMA


@pytest.mark.parametrize(
    ("name", "value", "advice"),
    [
        ("partition_by", "depot", "PARTITION BY"),
        ("Partitioned-By", "depot", "PARTITION BY"),
        ("partitioning", "depot", "PARTITION BY"),
        ("key", "id, depot", "PRIMARY KEY"),
        ("primary_key", "id", "PRIMARY KEY"),
        ("retension", "7d", "`retention`"),
        ("retnetion", "7d", "`retention`"),
        ("retention_days", "7", "`retention`"),
        ("grace_period", "1h", "`grace`"),
        ("isolaton", "serializable", "`isolation`"),
        ("auto_compact", "false", '"auto-compact"'),
        ("Compression", "zstd", '"compression"'),
        ("auto-compact", "off", "true or false"),
        ("key-index", "no", "true or false"),
        ("erasure_age", "90d", '"erasure-age"'),
        ("erasure-age", "90", "span of time"),
        ("erasure-age", "0s", "span of time"),
        ("target-bytes", "128MB", "positive number"),
        ("sort-by", "id, dept", "columns"),
    ],
)
def test_a_property_that_would_do_nothing_is_refused(lake, table, name, value, advice):
    for call in [
        lambda: lake.sql(f"ALTER TABLE shipments SET (\"{name}\" = '{value}')"),
        lambda: lake.sql(f"CREATE TABLE u (id INT, depot TEXT) WITH (\"{name}\" = '{value}')"),
        lambda: table.configure(properties={name: value}),
        lambda: lake.create_table("u", SCHEMA, properties={name: value}),
    ]:
        with pytest.raises(ll.InvalidInputError, match=advice):
            call()
    assert (table.version(), lake.tables()) == (0, ["shipments"])


@pytest.mark.parametrize("value", ["7d", None])
def test_retention_is_neither_set_nor_removed_as_a_property(table, value):
    with pytest.raises(ll.InvalidInputError, match="no property"):
        table.configure(properties={"retention": value})


@pytest.mark.parametrize(
    "change",
    ["SET (retention = '7 dasy')", "SET (retention = 7)", "SET (grace = NULL)", "UNSET (grace)"],
)
def test_a_setting_that_cannot_be_read_is_refused(lake, table, change):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(f"ALTER TABLE shipments {change}")
    assert table.version() == 0


def test_other_properties_are_free_form(table):
    names = ["owner", "key", "trace", "grade", "attention", "region", "my.retention", "Größe", ""]
    table.configure(properties=dict.fromkeys(names, "x"))
    assert table.settings().properties == dict.fromkeys(names, "x")
    table.configure(properties=dict.fromkeys([*names, "absent"]))
    assert table.settings().properties == {}
