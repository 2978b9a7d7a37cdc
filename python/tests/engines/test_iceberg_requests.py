"""Each field of an engine's request is honoured or refused."""

from pathlib import Path

import pytest
import requests
from conftest import SCHEMA, ids, rows
from pyiceberg.exceptions import RESTError
from pyiceberg.types import LongType

from engines import TOKEN
from engines.test_iceberg_write import prepare, send

COLUMN = {"id": 1, "name": "id", "required": False, "type": "long"}


@pytest.mark.parametrize(
    "name",
    [
        "kafka.connect.offsets.control.group",
        "flink.max-committed-checkpoint-id",
    ],
)
def test_a_snapshot_property_in_which_a_sink_keeps_its_place_is_refused(catalog, name):
    native = catalog.lake.create_table("t", SCHEMA)
    with pytest.raises(RESTError, match="would not be kept"):
        catalog.load("t").append(rows(7), {name: "7"})
    assert native.version() == 0
    with catalog.load("t").transaction() as transaction:
        transaction.set_properties({name: "7"}).append(rows(7))
    assert (catalog.load("t").properties[name], native.version()) == ("7", 1)


@pytest.mark.parametrize("batch", ["seven", "1"], ids=["no number", "passed over"])
def test_a_streams_batch_that_cannot_be_saved_once_is_refused(catalog, batch):
    native = catalog.lake.create_table("t", SCHEMA)

    def append(id, batch):
        summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": batch}
        return send(catalog, prepare(catalog, "t", lambda t: t.append(rows(id), summary)))

    assert [append(0, "0"), append(2, "2"), append(1, batch)] == [204, 204, 400]
    assert ids(native.scan()) == [0, 2]


def test_a_default_is_refused(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    with pytest.raises(RESTError, match="cannot have a default"):
        catalog.load("t").update_schema().add_column("n", LongType(), default_value=1).commit()
    with pytest.raises(RESTError, match="columns can only be"):
        catalog.load("t").update_schema().set_default_value("id", 1).commit()
    nested = {"type": "struct", "fields": [COLUMN | {"id": 2, "write-default": 1}]}
    body = {"name": "u", "schema": {"type": "struct", "fields": [COLUMN | {"type": nested}]}}
    url = f"{catalog.url}/v1/namespaces/default/tables"
    assert "cannot have a default" in catalog.pyiceberg()._session.post(url, json=body).text
    assert (native.version(), catalog.lake.tables()) == (0, ["t"])


BY_ID = {"source-id": 1, "transform": "identity", "direction": "asc", "null-order": "nulls-last"}


@pytest.mark.parametrize(
    "spoil",
    [
        lambda updates: updates[1].update({"type": "tag"}),
        lambda updates: updates[1].update({"max-snapshot-age-ms": 1}),
        lambda updates: updates.append({"action": "remove-properties", "removals": ["gc.enabled"]}),
        lambda updates: updates.append(
            {"action": "add-schema", "schema": {"type": "struct", "fields": [COLUMN]}}
        ),
        lambda updates: updates.append(
            {"action": "add-sort-order", "sort-order": {"order-id": 1, "fields": [BY_ID]}}
        ),
    ],
    ids=["tag", "age", "fixed property", "unused schema", "unused order"],
)
def test_an_update_that_would_be_dropped_is_refused(catalog, spoil):
    native = catalog.lake.create_table("t", SCHEMA)
    change = prepare(catalog, "t", lambda t: t.append(rows(1)))
    spoil(change["updates"])
    assert (send(catalog, change), native.version()) == (406, 0)


@pytest.mark.parametrize(
    "costly", ["depot <> repeat('x', 500000000)", "id <> cardinality(range(60000000))"]
)
def test_a_range_takes_little_memory_and_what_is_plain_in_it_counts(catalog, costly):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1, depot="bern"))
    said = {"ledgerline.replaces": f"depot = 'bern' AND {costly}"}
    change = prepare(catalog, "t", lambda t: t.overwrite(rows(2, depot="bern"), "id = 1", said))
    native.upsert(rows(3))
    assert (send(catalog, change), ids(native.scan())) == (204, [2, 3])
    status = Path(f"/proc/{catalog.process.pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 400_000


def test_an_engine_may_send_back_all_the_properties_that_it_was_shown(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    engine = catalog.load("t")
    with pytest.raises(RESTError, match="the catalog decides"), engine.transaction() as transaction:
        transaction.set_properties({"write.update.isolation-level": "serializable"})
    with engine.transaction() as transaction:
        transaction.set_properties(engine.properties | {"team": "north"})
    assert catalog.lake.table("t").settings().properties == {"team": "north"}


def test_java_before_iceberg_1_10_is_told_to_read_a_lone_long_key_row_by_row(catalog):
    def is_vectorized(table, release):
        headers = {
            "Authorization": f"Bearer {TOKEN}",
            "X-Client-Version": f"Apache Iceberg {release} (commit 0)",
        }
        url = f"{catalog.url}/v1/namespaces/default/tables/{table}"
        properties = requests.get(url, headers=headers).json()["metadata"]["properties"]
        return properties.get("read.parquet.vectorization.enabled") != "false"

    for key in "id", "depot":
        catalog.lake.create_table(key, SCHEMA, key=[key]).append(rows(1))
    assert not is_vectorized("id", "1.9.2") and not is_vectorized("id", "unspecified")
    assert is_vectorized("id", "1.10.0") and is_vectorized("depot", "1.9.2")
