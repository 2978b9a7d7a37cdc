"""Any request to the catalog may arrive twice: at once, or after others.

An engine deletes its files after any 4xx. So a second copy of a commit with a snapshot must get
the first copy's answer, and no second copy of anything may change the lake.
"""

import pyarrow as pa
import requests
from conftest import SCHEMA, ids, rows
from pyiceberg.types import StringType

from engines import TOKEN
from engines.test_iceberg_write import prepare, send

TRINO = {"X-Client-Version": "Apache Iceberg 1.10.0", "User-Agent": "HttpClient/5.6 (Java/25.0.3)"}


def contents(catalog):
    lake, client = catalog.lake, catalog.pyiceberg()
    tables = {
        name: (lake.table(name).version(), ids(lake.table(name).scan())) for name in lake.tables()
    }
    tables |= {name: lake.view(name).version for name in lake.views()}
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
        only_reads = request.path_url.endswith(("/metrics", "/oauth/tokens"))
        assert second == first or not (has_snapshot(request) or only_reads), request.url


def has_snapshot(request):
    return "add-snapshot" in str(request.body)


def report_and_name_a_query(catalog, session):
    """Only Java's clients make these requests."""
    headers = TRINO | {"X-Ledgerline-Reports": "true"}
    url = f"{catalog.url}/v1/namespaces/default/tables/t/metrics"
    for kind in "scan-report", "commit-report":
        assert session.post(url, json={"report-type": kind}, headers=headers).status_code == 204
    form = {"subject_token_type": "urn:ietf:params:oauth:token-type:jwt"}
    assert session.post(f"{catalog.url}/v1/oauth/tokens", form, headers=headers).status_code == 200


def use_a_view(catalog, session):
    url = f"{catalog.url}/v1/namespaces/default/views"
    column = {"id": 1, "name": "n", "required": False, "type": "long"}
    schema = {"type": "struct", "schema-id": 0, "fields": [column]}

    def version(number):
        text = {"type": "sql", "dialect": "ledgerline", "sql": f"SELECT {number} AS n"}
        ids = {"version-id": number, "schema-id": 0, "default-namespace": ["default"]}
        return ids | {"representations": [text]}

    def replace(number):
        updates = [{"action": "add-schema", "schema": schema}]
        updates += [{"action": "add-view-version", "view-version": version(number)}]
        updates += [{"action": "set-current-view-version", "view-version-id": -1}]
        return session.post(f"{url}/v", json={"updates": updates})

    assert session.post(url, json={"name": "v", "schema": schema, "view-version": version(1)}).ok
    assert [replace(number).status_code for number in (2, 3, 2)] == [200, 200, 409]
    note = {"action": "set-properties", "updates": {"team": "north"}}
    assert session.post(f"{url}/v", json={"updates": [note]}).ok
    assert session.get(url).ok and session.head(f"{url}/v").ok and session.get(f"{url}/v").ok
    assert catalog.lake.sql("SELECT * FROM v").to_arrow().to_pylist() == [{"n": 3}]
    source, destination = ({"namespace": ["default"], "name": name} for name in "vw")
    move = {"source": source, "destination": destination}
    assert session.post(f"{catalog.url}/v1/views/rename", json=move).ok
    assert session.delete(f"{url}/w").ok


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
    given = {"ledgerline.replaces": "id = 7"}
    changes = [prepare(catalog, "t", lambda transaction: transaction.delete("id = 7", given))]
    url = f"{catalog.url}/v1/transactions/commit"
    assert client._session.post(url, json={"table-changes": changes}).status_code == 204
    report_and_name_a_query(catalog, client._session)
    use_a_view(catalog, client._session)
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

    offered = {"POST /v1/{prefix}/oauth/tokens"}  # Iceberg's protocol never lists it.
    for headers in {}, TRINO:
        headers = headers | {"Authorization": f"Bearer {TOKEN}"}
        offered.update(
            requests.get(f"{catalog.url}/v1/config", headers=headers).json()["endpoints"]
        )
    assert {endpoint(request) for request, _ in repeater.sent} == offered


def test_a_commit_that_was_refused_for_a_drop_is_not_saved_after_an_undrop(catalog):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    change = prepare(catalog, "t", lambda transaction: transaction.append(rows(2)))
    catalog.lake.drop_table("t")
    assert send(catalog, change) == 404
    catalog.lake.undrop_table("t")
    assert (send(catalog, change), ids(catalog.lake.table("t").scan())) == (409, [1])


def endpoint(request):
    parts = request.path_url.split("?")[0].split("/")[2:]
    if parts[0] == "namespaces":
        member = "{view}" if "views" in parts else "{table}"
        parts[1::2] = ["{namespace}", member][: len(parts[1::2])]
    return f"{request.method} /v1/{{prefix}}/{'/'.join(parts)}"
