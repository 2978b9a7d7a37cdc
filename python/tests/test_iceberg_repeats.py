"""Any request to the catalog may arrive twice: at once, or after others.

An engine deletes its files after any 4xx. So a second copy of a commit with a snapshot must get
the first copy's answer, and no second copy of anything may change the lake.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow as pa
import pytest
import requests
from conftest import SCHEMA, ids, rows
from engines import TOKEN
from pyiceberg.table.snapshots import ancestors_of
from pyiceberg.types import StringType
from test_iceberg_write import prepare, send


def contents(catalog):
    lake, client = catalog.lake, catalog.pyiceberg()
    tables = {
        name: (lake.table(name).version(), ids(lake.table(name).scan())) for name in lake.tables()
    }
    return tables, {
        name: client.load_namespace_properties(name) for name in client.list_namespaces()
    }


class Repeater:
    """Sends each of a client's requests twice, and keeps them to send again."""

    def __init__(self, catalog):
        self.catalog, self.client, self.sent = catalog, catalog.pyiceberg(), []
        self.once, self.client._session.send = self.client._session.send, self.twice

    def twice(self, request, **options):
        first = self.once(request, **options)
        self.sent.append((request, first.status_code))
        self.repeat(request, first.status_code)
        return first

    def repeat(self, request, first):
        before = contents(self.catalog)
        second = self.once(request).status_code
        assert contents(self.catalog) == before, request.url
        assert second == first or not has_snapshot(request), request.url


def has_snapshot(request):
    return "add-snapshot" in str(request.body)


def use_a_view(session, url):
    def version(sql):
        query = {"type": "sql", "dialect": "spark", "sql": sql}
        ids = {"version-id": 1, "schema-id": 0, "timestamp-ms": 0}
        return ids | {"representations": [query], "default-namespace": []}

    views, schema = f"{url}/namespaces/default/views", {"type": "struct", "fields": []}
    schema["fields"] += [{"id": 0, "name": "n", "type": "int", "required": False}]
    assert session.post(
        views, json={"name": "v", "schema": schema, "view-version": version("SELECT 1")}
    ).ok
    add = {"action": "add-view-version", "view-version": version("SELECT 2")}
    choose = {"action": "set-current-view-version", "view-version-id": -1}
    assert session.post(f"{views}/v", json={"updates": [add, choose]}).ok
    assert session.get(f"{views}/v").json()["metadata"]["current-version-id"] == 2
    source, destination = ({"namespace": ["default"], "name": name} for name in "vw")
    assert session.post(
        f"{url}/views/rename", json={"source": source, "destination": destination}
    ).ok
    assert session.get(views).json()["identifiers"] == [destination]
    assert session.head(f"{views}/w").ok and session.delete(f"{views}/w").ok


def test_every_kind_of_request_twice(catalog):
    repeater = Repeater(catalog)
    client, lake = repeater.client, catalog.lake
    client.create_namespace("sales")
    client.update_namespace_properties("sales", updates={"owner": "ada"})
    assert client.namespace_exists("sales")
    assert client.load_namespace_properties("sales") == {"owner": "ada"}
    assert ("sales",) in client.list_namespaces()
    with client.create_table_transaction("sales.filled", SCHEMA) as transaction:
        transaction.append(rows(1, 2))
    client.create_table("sales.empty", SCHEMA)
    assert client.table_exists("sales.empty")
    assert len(client.list_tables("sales")) == 2

    lake.create_table("t", SCHEMA, key=["id"]).append(rows(*range(3000)))
    table = client.load_table("default.t")
    table.append(rows(-1))
    table.delete("id = -1")
    table.overwrite(
        rows(*range(3000), depot="bern"), snapshot_properties={"ledgerline.replaces": "false"}
    )
    table.overwrite(rows(7))
    with table.transaction() as transaction:
        transaction.update_schema().add_column("note", StringType()).commit()
        transaction.append(rows(8).append_column("note", pa.array(["x"])))
    table.transaction().set_properties(team="north").commit_transaction()
    changes = [prepare(catalog, "t", lambda transaction: transaction.delete("id = 7"))]
    url = f"{catalog.url}/v1/transactions/commit"
    assert client._session.post(url, json={"table-changes": changes}).status_code == 204
    use_a_view(client._session, f"{catalog.url}/v1")
    client.rename_table("default.t", "default.u")
    client.rename_table("sales.filled", "default.filled")
    client.drop_table("sales.empty")
    client.drop_namespace("sales")

    lake.table("u").compact()
    catalog.restart()
    for request, first in repeater.sent:
        if has_snapshot(request):
            repeater.repeat(request, first)
    assert {name: ids(lake.table(name).scan()) for name in lake.tables()} == {
        "filled": [1, 2],
        "u": [8],
    }
    lake.verify()

    offered = requests.get(f"{catalog.url}/v1/config", headers={"Authorization": f"Bearer {TOKEN}"})
    assert {endpoint(request) for request, _ in repeater.sent} == set(offered.json()["endpoints"])


def endpoint(request):
    parts = request.path_url.split("?")[0].split("/")[2:]
    if parts[0] == "namespaces":
        parts[1::2] = ["{namespace}", "{view}" if "views" in parts else "{table}"][
            : len(parts[1::2])
        ]
    return f"{request.method} /v1/{{prefix}}/{'/'.join(parts)}"


@pytest.mark.parametrize(
    "writer",
    [
        {"flink.job-id": "a1", "flink.operator-id": "b2"},
        {"kafka.connect.offsets.control.scans": "{}"},
        {"ledgerline.writer": "backfill"},
    ],
    ids=["flink", "kafka connect", "any other"],
)
def test_a_sink_finds_its_last_summary_and_cannot_commit_past_it(catalog, writer):
    native = catalog.lake.create_table("t", SCHEMA)

    def batch(id):
        return prepare(catalog, "t", lambda t: t.append(rows(id), writer | {"place": str(id)}))

    def place():
        table = catalog.load("t")
        summaries = (it.summary for it in ancestors_of(table.current_snapshot(), table.metadata))
        return next(it for it in summaries if it["place"]).additional_properties

    first, rivals = batch(1), [batch(2), batch(3)]
    assert [send(catalog, it) for it in [first, first, *rivals]] == [204, 204, 409, 409]
    assert place() == writer | {"place": "1"}
    rivals = {id: batch(id) for id in range(4, 10)}
    with ThreadPoolExecutor(len(rivals)) as pool:
        statuses = dict(zip(rivals, pool.map(partial(send, catalog), rivals.values()), strict=True))
    assert sorted(statuses.values()) == [204] + [409] * 5
    winner = min(statuses, key=statuses.get)
    for id in range(10, 50):
        native.append(rows(id))
    native.compact()
    catalog.forget("t")
    assert place() == writer | {"place": str(winner)}
    assert ids(native.scan(where="id < 10")) == [1, winner]
