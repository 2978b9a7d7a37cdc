"""The catalog checks each requirement, and honours or refuses each update and property."""

import threading
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pyarrow as pa
import pytest
import requests
from conftest import SCHEMA, ids, rows
from gateway import gateway
from pyiceberg.exceptions import RESTError

from engines import TOKEN, Catalog
from engines.test_iceberg_write import prepare, send

MARK = {"action": "set-properties", "updates": {"checked": "yes"}}


def change(name, requirements=(), updates=()):
    identifier = {"namespace": ["default"], "name": name}
    return {"identifier": identifier, "requirements": requirements, "updates": updates}


def main_is(snapshot):
    return {"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": snapshot}


@pytest.fixture
def tables(catalog):
    rates, bills = (catalog.lake.create_table(name, SCHEMA) for name in ("rates", "bills"))
    rates.append(rows(1))
    return rates, bills


def test_each_requirement_is_checked(catalog, tables):
    uuid = str(catalog.load("rates").metadata.table_uuid)
    for kind, field, right, wrong in [
        ("table-uuid", "uuid", uuid, uuid[::-1]),
        ("ref-snapshot-id", "snapshot-id", 1, None),
        ("ref-snapshot-id", "snapshot-id", 1, 2),
        ("ref-snapshot-id", "snapshot-id", 1, -1),
        ("current-schema-id", "current-schema-id", 0, 1),
        ("last-assigned-field-id", "last-assigned-field-id", 3, 4),
        ("default-sort-order-id", "default-sort-order-id", 0, 1),
        ("last-assigned-partition-id", "last-assigned-partition-id", 999, 1000),
        ("default-spec-id", "default-spec-id", 0, 1),
    ]:
        for value, status in (wrong, 409), (right, 204):
            before = tables[1].version()
            required = change("rates", [{"type": f"assert-{kind}", "ref": "main", field: value}])
            mark = {"action": "set-properties", "updates": {"my.version": str(before)}}
            assert send(catalog, required) == status, (kind, value)
            assert send(catalog, required, change("bills", [], [mark])) == status, (kind, value)
            assert tables[1].version() == before + (status == 204)
    assert tables[0].version() == 1
    assert send(catalog, change("rates", [{"type": "assert-the-weather"}])) == 400


def test_a_change_of_properties_may_require_main(catalog, tables):
    tables[0].append(rows(2))
    assert send(catalog, change("rates", [main_is(1)], [MARK])) == 409
    assert send(catalog, change("rates", [main_is(2)], [MARK])) == 204


@pytest.mark.parametrize(
    ("requirement", "rival"),
    [
        (main_is(1), lambda table: table.append(rows(2))),
        (
            {"type": "assert-current-schema-id", "current-schema-id": 0},
            lambda table: table.add_column(pa.field("new", pa.int64())),
        ),
    ],
)
def test_a_requirement_holds_when_the_transaction_is_saved(
    catalog, tables, monkeypatch, requirement, rival
):
    """The rival comes once the catalog has looked at both tables, and before it has saved any."""
    begun, let_through = threading.Event(), threading.Event()

    def hold(method, path, forward):
        if method == "PUT" and "/tables/" in path:
            begun.set()
            let_through.wait(60)
        return forward()

    with gateway(catalog.endpoint, hold) as url, ThreadPoolExecutor(1) as pool:
        monkeypatch.setenv("AWS_ENDPOINT_URL", url)
        with Catalog(catalog.uri) as held:
            changes = change("rates", [requirement]), change("bills", [], [MARK])
            status = pool.submit(send, held, *changes)
            assert begun.wait(60)
            rival(tables[0])
            let_through.set()
            assert (status.result(), tables[1].version()) == (409, 0)


def test_a_write_may_require_its_parent_though_a_stream_has_moved_on(catalog, tables):
    append = prepare(catalog, "rates", lambda it: it.append(rows(2)))
    assert main_is(1) in append["requirements"]
    tables[0].append(rows(3))
    assert (send(catalog, append), ids(tables[0].scan())) == (204, [1, 2, 3])


@pytest.mark.parametrize("parent", [1, 77])
def test_a_write_may_require_no_other_snapshot(catalog, tables, parent):
    append = prepare(catalog, "rates", lambda it: it.append(rows(2)))
    append["updates"][0]["snapshot"]["parent-snapshot-id"] = parent
    append["requirements"] = [main_is(77)]
    assert (send(catalog, append), ids(tables[0].scan())) == (409, [1])


def test_a_new_table_meets_no_requirement_of_an_old_one(catalog):
    staged = catalog.pyiceberg().create_table_transaction("default.t", SCHEMA)
    updates = [update.model_dump(mode="json") for update in staged._updates]
    body = change("t", [{"type": "assert-create"}, main_is(1)], updates)
    url, headers = (
        f"{catalog.url}/v1/namespaces/default/tables/t",
        {"Authorization": f"Bearer {TOKEN}"},
    )
    assert requests.post(url, json=body, headers=headers).status_code == 409
    assert catalog.lake.tables() == []
    body["requirements"].pop()
    assert requests.post(url, json=body, headers=headers).status_code == 200


def test_an_update_that_names_what_the_table_lacks_is_refused(catalog, tables):
    for action, field in (
        ("set-default-spec", "spec-id"),
        ("set-default-sort-order", "sort-order-id"),
    ):
        for id, status in (0, 204), (1, 406):
            assert send(catalog, change("rates", [], [{"action": action, field: id}])) == status


def test_a_property_that_would_do_nothing_is_refused(catalog, tables):
    client = catalog.pyiceberg()
    for key, value, advice in [
        ("history.expire.max-snapshot-age-ms", "34560000000", "retention"),
        ("history.expire.min-snapshots-to-keep", "100", "retention"),
        ("history.expire.max-ref-age-ms", "1", "retention"),
        ("retention", "400d", "retention"),
        ("encryption.key-id", "mine", "bucket"),
        ("delta.constraints.positive", "kg > 0", "checks its rows"),
        ("DELTA.CONSTRAINTS.positive", "kg > 0", "checks its rows"),
        ("delta.isolationLevel", "Serializable", "`isolation`"),
        ("delta.feature.invariants", "supported", "no Delta table"),
        ("hoodie.datasource.write.recordkey.field", "id", "no Hudi table"),
        ("write.object-storage.path", "s3://elsewhere/", "catalog decides"),
        ("ledgerline.retention", "400d", "no effect"),
        ("ledgerline.blind-appends", "yes", "true or false"),
        ("format-version", "3", "always 2"),
    ]:
        with pytest.raises(RESTError, match=advice):
            catalog.load("rates").transaction().set_properties({key: value}).commit_transaction()
        with pytest.raises(RESTError, match=advice):
            client.create_table("default.new", SCHEMA, properties={key: value})
    mapping = {"schema.name-mapping.default": '[{"field-id": 1, "names": ["kg"]}]'}
    with pytest.raises(RESTError, match="catalog decides"):
        catalog.load("rates").transaction().set_properties(mapping).commit_transaction()
    with pytest.raises(RESTError, match="catalog decides"):
        client.create_namespace("sales", {"location": "s3://elsewhere/"})
    assert (tables[0].version(), sorted(catalog.lake.tables())) == (1, ["bills", "rates"])


def test_a_hint_about_the_layout_of_files_is_stored(catalog):
    hint = {"delta.autoOptimize.optimizeWrite": "true"}
    catalog.pyiceberg().create_table("default.t", SCHEMA, properties=hint)
    assert catalog.lake.table("t").settings().properties == hint


@pytest.mark.parametrize(
    "name", ["history.expire.max-snapshot-age-ms", "delta.appendOnly", "delta.constraints.small"]
)
def test_nor_can_a_native_writer_set_another_formats_setting(lake, name):
    with pytest.raises(ll.InvalidInputError, match="no effect"):
        lake.create_table("t", SCHEMA, properties={name: "1"})
    with pytest.raises(ll.InvalidInputError, match="no effect"):
        lake.create_table("t", SCHEMA).configure(properties={name: "1"})
