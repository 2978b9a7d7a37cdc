"""What a user can get of the catalog, by any name and any route."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, ids, rows
from pyiceberg.exceptions import ForbiddenError, NoSuchTableError
from pyiceberg.types import StringType

from engines import TOKEN
from engines.users import Guarded, Json, guarded

__all__ = ["guarded"]

COLUMNS = {"type": "struct", "fields": [{"id": 1, "name": "id", "type": "long", "required": False}]}
SELECT = {"type": "sql", "dialect": "trino", "sql": "SELECT id FROM hr.pay"}
VIEW = {
    "schema": COLUMNS,
    "view-version": {
        "version-id": 1,
        "timestamp-ms": 0,
        "schema-id": 0,
        "summary": {},
        "representations": [SELECT],
        "default-namespace": ["hr"],
    },
}
SET = [{"action": "set-properties", "updates": {"seen": "yes"}}]


def named(name: str) -> Json:
    return {"namespace": name.split(".")[:-1], "name": name.split(".")[-1]}


def now() -> str:
    return datetime.now(UTC).isoformat().replace("+00:00", "Z")


def listed(guarded: Guarded, user: str, namespace: str, kind: str = "tables") -> list[str] | None:
    answer = guarded.ask(user, "GET", f"namespaces/{namespace}/{kind}")
    return [it["name"] for it in answer.json()["identifiers"]] if answer.ok else None


def test_no_route_gives_or_changes_what_is_not_granted(guarded: Guarded) -> None:
    lake = guarded.lake
    assert guarded.call(TOKEN, "POST", "namespaces/hr/views", json=VIEW | {"name": "top"}).ok
    lake.grant("manage", namespaces="sales", users="eve")
    java = {"x-client-version": "Apache Iceberg", "x-ledgerline-cache-enabled": "false"}
    endpoints = guarded.ask("eve", "GET", "config", headers=java).json()["endpoints"]
    change = {"requirements": [], "updates": SET}
    bodies = {
        "namespaces": {"namespace": ["hr", "new"]},
        "namespaces/hr/properties": {"updates": {"seen": "yes"}},
        "namespaces/hr/tables": {"name": "new", "schema": COLUMNS},
        "namespaces/hr/tables/pay": change,
        "namespaces/hr/tables/pay/metrics": {"report-type": "scan-report"},
        "namespaces/hr/views": VIEW | {"name": "new"},
        "namespaces/hr/views/top": change,
        "tables/rename": {"source": named("hr.pay"), "destination": named("sales.pay")},
        "views/rename": {"source": named("hr.top"), "destination": named("sales.top")},
        "transactions/commit": {
            "table-changes": [
                change | {"identifier": named(it)} for it in ("sales.orders", "hr.pay")
            ]
        },
    }
    for endpoint in endpoints:
        method, path = endpoint.replace("/v1/{prefix}/", "").split()
        path = path.format(namespace="hr", table="pay", view="top")
        answer = guarded.ask("eve", method, path, json=bodies[path] if method == "POST" else None)
        if (method, path) == ("GET", "namespaces"):
            assert answer.json() == {"namespaces": [["default"], ["sales"]]}
        else:
            assert answer.status_code in (403, 404), endpoint
    assert len(endpoints) >= 23
    assert [lake.table(it).version() for it in ("sales.orders", "hr.pay")] == [1, 1]
    assert guarded.call(TOKEN, "GET", "namespaces/hr").json()["properties"] == {}


def test_a_hidden_table_is_answered_for_as_a_missing_one(guarded: Guarded) -> None:
    guarded.lake.snapshot().pin("all")
    guarded.lake.grant("read", tables="sales.orders", users="eve")
    for suffix in "", "@v1", "@v99", "@pin-all", "@pin-none", f"@{now()}", "@1999-01-01T00:00:00Z":
        for name in f"hr.NAME{suffix}", f"hr{suffix}.NAME".replace(".", "%2E", suffix.count(".")):
            namespace, table = name.split(".", 1)
            hidden, missing = (
                guarded.ask(
                    "eve", "GET", f"namespaces/{namespace}/tables/{table.replace('NAME', it)}"
                )
                for it in ("pay", "pax")
            )
            assert (hidden.status_code, hidden.text.replace("pay", "pax")) == (404, missing.text)
    for suffix in "", "@pin-all", f"@{now()}":
        assert listed(guarded, "eve", f"hr{suffix}") is None
        assert listed(guarded, "eve", f"sales{suffix}") == ["orders"]


def test_a_load_at_a_time_does_not_tell_that_a_hidden_table_had_the_name(guarded: Guarded) -> None:
    then = guarded.lake.table("hr.pay").history()[0].timestamp.isoformat().replace("+00:00", "Z")
    guarded.lake.rename_table("hr.pay", "hr.secret")
    answers = set()
    for name in "pay", "pax":
        guarded.lake.create_table(f"hr.{name}", SCHEMA)
        guarded.lake.grant("read", tables=f"hr.{name}", users="eve")
        answer = guarded.ask("eve", "GET", f"namespaces/hr/tables/{name}@{then}")
        answers.add((answer.status_code, answer.text.replace(name, "NAME")))
    assert [status for status, _ in answers] == [404]


def test_todays_grants_judge_every_version_under_every_name(guarded: Guarded) -> None:
    lake = guarded.lake
    lake.create_table("sales.leads", SCHEMA).append(rows(7))
    lake.grant("read", namespaces="sales", groups="crew")
    lake.add_members("crew", "ada")
    lake.grant("read", tables="sales.orders", users="bob")
    lake.snapshot().pin("then")
    then = now()

    def readers(name: str) -> list[str]:
        path = "namespaces/{}/tables/{}".format(*name.split(".", 1))
        return [user for user in ("ada", "bob") if guarded.ask(user, "GET", path).ok]

    old_names = ["sales.orders@pin-then", f"sales.orders@{then}"]
    assert [readers(it) for it in old_names] == [["ada", "bob"]] * 2
    lake.rename_table("sales.orders", "hr.orders")
    lake.create_table("sales.orders", SCHEMA)
    assert (readers("hr.orders"), readers("sales.orders")) == (["bob"], ["ada"])
    assert [readers(it) for it in old_names] == [["bob"]] * 2
    assert listed(guarded, "ada", "sales@pin-then") == ["leads"]

    lake.drop_table("hr.orders")
    lake.undrop_table("hr.orders")
    lake.remove_members("crew", "ada")
    assert [readers(it) for it in ("hr.orders", "sales.leads@v1", *old_names)] == [[]] * 4


def test_each_right_allows_its_own_and_no_more(guarded: Guarded) -> None:
    lake = guarded.lake
    for right in "read", "write", "manage":
        lake.grant(right, tables="sales.orders", users=right)
    reader, writer, manager = map(guarded.pyiceberg, ("read", "write", "manage"))

    with pytest.raises(OSError, match="ACCESS_DENIED"):
        reader.load_table("sales.orders").append(rows(3).cast(lake.table("sales.orders").schema))
    table = writer.load_table("sales.orders")
    table.append(rows(4).cast(table.schema().as_arrow()))
    snapshot = {"action": "add-snapshot", "snapshot": table.current_snapshot().model_dump()}
    path = "namespaces/sales/tables/orders"
    assert guarded.ask("read", "POST", path, json={"updates": [snapshot]}).status_code == 403
    for deed in [
        lambda it: (
            it.load_table("sales.orders").update_schema().add_column("c", StringType()).commit()
        ),
        lambda it: (
            it.load_table("sales.orders").transaction().set_properties(a="b").commit_transaction()
        ),
        lambda it: it.rename_table("sales.orders", "sales.mine"),
        lambda it: it.drop_table("sales.orders"),
        lambda it: it.create_table("sales.new", SCHEMA),
    ]:
        for catalog in reader, writer:
            with pytest.raises(ForbiddenError):
                deed(catalog)
    manager.load_table("sales.orders").update_schema().add_column("c", StringType()).commit()
    with pytest.raises(ForbiddenError, match="create on the namespace"):
        manager.rename_table("sales.orders", "sales.mine")
    assert ids(lake.table("sales.orders").scan()) == [1, 2, 4]
    manager.drop_table("sales.orders")


def test_a_creator_manages_its_own_tables_and_sees_no_others(guarded: Guarded) -> None:
    guarded.lake.grant("create", namespaces="hr", users=["ada", "eve"])
    ada, eve = guarded.pyiceberg("ada"), guarded.pyiceberg("eve")
    assert listed(guarded, "ada", "hr") == []
    ada.create_table("hr.plain", SCHEMA).append(rows(1))
    with ada.create_table_transaction("hr.staged", SCHEMA) as staged:
        staged.append(rows(2))
    assert (listed(guarded, "ada", "hr"), listed(guarded, "eve", "hr")) == (["plain", "staged"], [])
    with pytest.raises(NoSuchTableError):
        eve.drop_table("hr.plain")
    ada.rename_table("hr.staged", "hr.kept")
    ada.drop_table("hr.plain")
    names = [it["named"] for it in guarded.audit() if "named" in it]
    assert names == ["hr.plain", "hr.staged", "hr.kept"]
    assert ada.load_table("hr.kept").scan().to_arrow()["id"].to_pylist() == [2]
    assert [it.user for it in guarded.lake.table("hr.kept").history()] == ["ada", "ada"]


def test_no_commit_takes_anothers_staged_table_or_reaches_its_log(guarded: Guarded) -> None:
    guarded.lake.grant("create", namespaces="sales", users=["ada", "eve"])
    staged = guarded.pyiceberg("ada").create_table_transaction("sales.secret", SCHEMA)
    staged.append(rows(5))
    updates = [it.model_dump(mode="json") for it in staged._updates]
    theft = {"requirements": [{"type": "assert-create"}], "updates": updates}
    home = staged.table_metadata.location.split("/")[-2]
    assert guarded.ask("eve", "POST", "namespaces/sales/tables/loot", json=theft).status_code == 404
    assert guarded.ask("eve", "GET", f"tables/{home}/credentials?writes=true").status_code == 404
    assert guarded.ask("ada", "GET", f"tables/{home}/credentials?writes=true").ok
    staged.commit_transaction()

    # A repeat of a saved commit is answered with its table, whatever name it gives.
    guarded.pyiceberg("eve").create_table("sales.own", SCHEMA)
    for name, body in ("loot", theft), ("own", {"updates": updates}):
        answer = guarded.ask("eve", "POST", f"namespaces/sales/tables/{name}", json=body)
        assert 400 <= answer.status_code < 500 and "storage-credentials" not in answer.text
    guarded.lake.revoke("manage", tables="sales.secret", users="ada")
    assert not guarded.ask("ada", "POST", "namespaces/sales/tables/secret", json=theft).ok
    assert guarded.load("ada", "sales.secret").status_code == 404


def test_a_view_gives_no_right_on_its_tables_and_names_no_owner(guarded: Guarded) -> None:
    guarded.lake.grant("create", namespaces="sales", users="eve")
    forged = VIEW | {"name": "peek", "properties": {"trino.run-as-owner": "boss"}}
    assert guarded.ask("eve", "POST", "namespaces/sales/views", json=forged).ok
    change = [{"action": "set-properties", "updates": forged["properties"]}]
    assert guarded.ask("eve", "POST", "namespaces/sales/views/peek", json={"updates": change}).ok
    shown = guarded.ask("eve", "GET", "namespaces/sales/views/peek")
    assert shown.ok and "boss" not in shown.text
    assert guarded.load("eve", "hr.pay").status_code == 404
    id = next(
        it["checks"][-1]["id"] for it in guarded.audit()[::-1] if it["path"].endswith("/peek")
    )
    assert guarded.ask("eve", "GET", f"tables/{id}/credentials?writes=true").status_code == 404
    assert (listed(guarded, "eve", "sales", "views"), listed(guarded, "bob", "sales", "views")) == (
        ["peek"],
        None,
    )


def test_a_grant_and_a_revocation_bind_the_next_load_of_every_catalog(guarded: Guarded) -> None:
    urls, stop = [guarded.url, guarded.serve().url], threading.Event()
    guarded.lake.grant("read", tables="hr.pay", users="bob")

    def statuses(user: str, name: str) -> set[int]:
        path = "v1/namespaces/{}/tables/{}".format(*name.split("."))
        headers = {"authorization": f"Bearer {guarded.issuer.token(user)}"}
        return {requests.get(f"{url}/{path}", headers=headers).status_code for url in urls}

    def keep_the_leases_warm() -> None:
        while not stop.wait(0.02):
            assert statuses("bob", "hr.pay") == {200}

    with ThreadPoolExecutor(1) as pool:
        other = pool.submit(keep_the_leases_warm)
        try:
            for _ in range(4):
                guarded.lake.grant("read", tables="sales.orders", users="ada")
                assert statuses("ada", "sales.orders") == {200}
                guarded.lake.revoke("read", tables="sales.orders", users="ada")
                assert statuses("ada", "sales.orders") == {404}
        finally:
            stop.set()
        other.result()


def test_a_name_that_passes_between_tables_gives_nothing_of_the_other(guarded: Guarded) -> None:
    lake, stop = guarded.lake, threading.Event()
    lake.grant("write", tables="sales.orders", users="eve")
    own = guarded.load("eve", "sales.orders").json()["metadata"]["table-uuid"]

    def load() -> set[str]:
        seen = set()
        while not stop.is_set():
            if (answer := guarded.load("eve", "sales.orders")).ok:
                seen.add(answer.json()["metadata"]["table-uuid"])
        return seen

    with ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        loads = [pool.submit(load) for _ in range(2)]
        stack.callback(stop.set)
        for _ in range(6):
            lake.rename_table("sales.orders", "aside")
            lake.rename_table("hr.pay", "sales.orders")
            lake.rename_table("aside", "hr.pay")
    assert set().union(*(it.result() for it in loads)) <= {own}


def test_a_backup_serves_no_user_until_its_grants_are_confirmed(guarded: Guarded) -> None:
    guarded.lake.grant("read", tables="sales.orders", users=["ada", "bob"])
    with guarded.as_owner():
        guarded.lake.backup(f"{guarded.root}/backup")
        backup = ll.open(f"{guarded.root}/backup")
    guarded.lake.revoke("read", tables="sales.orders", users="bob")
    guarded.url = guarded.serve(uri=backup.uri).url
    for answer in guarded.load("bob", "sales.orders"), guarded.ask("bob", "GET", "namespaces"):
        assert answer.status_code == 403 and "suspended" in answer.text
    backup.revoke("read", tables="sales.orders", users="bob")
    backup.confirm_grants()
    assert [guarded.load(it, "sales.orders").status_code for it in ("ada", "bob")] == [200, 404]


def test_the_audit_log_tells_who_loaded_changed_and_was_refused(guarded: Guarded) -> None:
    guarded.lake.grant("write", tables="sales.orders", users="ada")
    table = guarded.pyiceberg("ada").load_table("sales.orders")
    table.append(rows(3).cast(table.schema().as_arrow()))
    guarded.load("ada", "hr.pay")
    guarded.call(guarded.issuer.token("ada", exp=1), "GET", "namespaces")
    guarded.call(TOKEN, "DELETE", "namespaces/hr/tables/pay")

    *_, load, begun, commit, hidden, expired, _, drop = guarded.audit()
    assert (begun["user"], begun["path"], begun["status"]) == ("ada", commit["path"], None)
    assert (load["user"], load["status"], load["version"]) == ("ada", 200, 1)
    assert load["lent"] == table.io.properties["s3.access-key-id"]
    assert (commit["user"], commit["method"], commit["version"]) == ("ada", "POST", 2)
    assert ("write", "sales.orders") in [(it["right"], it["on"]) for it in commit["checks"]]
    assert hidden["checks"] == [{"right": "read", "on": "hr.pay", "granted": False}]
    assert expired["status"] == 401 and "expired" in expired["refused"] and "user" not in expired
    assert (drop["shared_token"], drop["path"]) == ("write", "/v1/namespaces/hr/tables/pay")
    for secret in "s3.secret-access-key", "s3.session-token":
        assert table.io.properties[secret] not in guarded.audit_log.read_text()
    assert guarded.lake.table("sales.orders").history()[0].user == "ada"


def test_nothing_is_given_out_that_the_audit_log_cannot_take(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    guarded.audit_log = Path("/dev/full")
    guarded.url = guarded.serve().url
    answer = guarded.load("ada", "sales.orders")
    assert answer.status_code == 503 and "audit log" in answer.text
    assert not guarded.call(TOKEN, "DELETE", "namespaces/hr/tables/pay").ok
    assert "hr.pay" in guarded.lake.tables()


def test_a_create_that_passes_for_a_repeat_grants_nothing(guarded: Guarded) -> None:
    guarded.lake.create_table("hr.events", SCHEMA)
    guarded.lake.grant("write", tables="hr.events", users="eve")
    guarded.lake.grant("create", namespaces="sales", users="eve")
    table = guarded.pyiceberg("eve").load_table("hr.events")
    batch = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": "1"}
    again = table.transaction()
    again.append(rows(1), snapshot_properties=batch)
    table.append(rows(1), snapshot_properties=batch)
    updates = [
        {"action": "assign-uuid", "uuid": str(table.metadata.table_uuid)},
        {"action": "add-schema", "schema": table.schema().model_dump(mode="json")},
        {"action": "set-current-schema", "schema-id": -1},
        *(it.model_dump(mode="json") for it in again._updates),
    ]
    create = {"requirements": [{"type": "assert-create"}], "updates": updates}
    answer = guarded.ask("eve", "POST", "namespaces/sales/tables/mine", json=create)
    assert {it.privilege for it in guarded.lake.grants()} == {"write", "create"}, answer.text[:300]


def test_history_tells_users_with_long_names_apart(guarded: Guarded) -> None:
    users = [f"spiffe://corvid.example/{'analytics/' * 9}{it}" for it in ("ada", "bob")]
    guarded.lake.grant("manage", tables="hr.pay", users=users)
    for user in users:
        change = {"requirements": [], "updates": [SET[0] | {"updates": {"by": user}}]}
        assert guarded.ask(user, "POST", "namespaces/hr/tables/pay", json=change).ok
    assert [it.user for it in guarded.lake.table("hr.pay").history(limit=2)] == users[::-1]
