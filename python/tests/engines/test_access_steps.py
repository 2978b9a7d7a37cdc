"""Rights and the audit log, when something falls between the steps of a call."""

import contextlib
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows, wait_until
from gateway import gateway, s3_error

from engines.test_access_rights import COLUMNS, named
from engines.users import Guarded, guarded

__all__ = ["guarded"]

CREATE = "namespaces/hr/tables", {"name": "bonus", "schema": COLUMNS}
RENAME = "tables/rename", {"source": named("hr.pay"), "destination": named("hr.bonus")}


def appends_to_the_lake(method, path):
    return method == "PUT" and "/lake/lake/log/" in path and not path.endswith("0" * 20)


@contextlib.contextmanager
def stalling_catalog(guarded):
    """Gives two events: its requests to the store stall once `hr.bonus` exists, and they go on."""
    stalled, go, lock = threading.Event(), threading.Event(), threading.Lock()

    def hook(method, path, forward):
        with lock:
            if not stalled.is_set():
                reply = forward()
                if not appends_to_the_lake(method, path) or "hr.bonus" not in guarded.lake.tables():
                    return reply
                stalled.set()
        go.wait(60)
        return forward()

    with gateway(guarded.endpoint, hook) as store:
        guarded.server = guarded.serve("--via", "direct", AWS_ENDPOINT_URL=store)
        guarded.url = guarded.server.url
        try:
            yield stalled, go
        finally:
            go.set()


@pytest.mark.parametrize("change", [CREATE, RENAME], ids=["create", "rename"])
def test_a_change_is_named_before_it_begins_and_ends_though_its_client_hangs_up(guarded, change):
    guarded.lake.grant("create", namespaces="hr", users="ada")
    guarded.lake.grant("manage", tables="hr.pay", users="ada")
    path, body = change[0], json.dumps(change[1])
    head = f"POST /v1/{path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n"
    head += f"authorization: Bearer {guarded.issuer.token('ada')}\r\ncontent-length: {len(body)}"
    with stalling_catalog(guarded) as (stalled, go):
        with socket.create_connection(("127.0.0.1", guarded.url.rsplit(":", 1)[1])) as client:
            client.sendall(f"{head}\r\n\r\n{body}".encode())
            assert stalled.wait(60)
        [begun] = guarded.audit()
        assert begun["names"] == (["bonus"] if change is CREATE else ["hr.pay", "hr.bonus"])
        time.sleep(0.5)
        go.set()
        wait_until(lambda: len(guarded.audit()) == 2)
        ended = guarded.audit()[1]
        assert (ended["named"], ended["status"] // 100) == ("hr.bonus", 2)
        assert guarded.load("ada", "hr.bonus").ok


def test_a_stalled_catalog_does_not_grant_a_creator_what_was_revoked(guarded):
    lake = guarded.lake
    lake.grant("create", namespaces="hr", users="ada")
    with stalling_catalog(guarded) as (stalled, go), ThreadPoolExecutor() as pool:
        creating = pool.submit(guarded.ask, "ada", "POST", CREATE[0], json=CREATE[1])
        assert stalled.wait(60)
        lake.grant("manage", tables="hr.bonus", users="ada")
        lake.revoke("manage", tables="hr.bonus", users="ada")
        go.set()
        assert "has been revoked since" in creating.result().text
        assert guarded.load("ada", "hr.bonus").status_code == 404


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its creator gets 404 for it")
def test_a_table_is_its_creators_though_the_catalog_dies_after_the_create(guarded):
    guarded.lake.grant("create", namespaces="hr", users="ada")
    other = guarded.url
    with stalling_catalog(guarded) as (stalled, _), ThreadPoolExecutor() as pool:
        pool.submit(guarded.ask, "ada", "POST", CREATE[0], json=CREATE[1])
        if not stalled.wait(60):
            pytest.fail("the table was not created")
        guarded.server.process.kill()
        guarded.server.process.wait()
    guarded.url = other
    assert guarded.load("ada", "hr.bonus").status_code == 200


def test_history_has_the_revocation_of_a_grant_that_landed_just_before_it(guarded):
    guarded.lake.grant("read", tables="hr.pay", users="bob")
    is_first = threading.Lock()

    def hook(method, path, forward):
        if appends_to_the_lake(method, path) and is_first.acquire(blocking=False):
            guarded.lake.grant("read", tables="hr.pay", users="ada")
        return forward()

    with (
        guarded.as_owner(),
        gateway(guarded.endpoint, hook) as store,
        ll.open(guarded.uri, {"endpoint": store}, via="direct", hedge=False) as lake,
        pytest.raises(ll.NotFoundError),
    ):
        lake.revoke("read", tables="hr.pay", users=["ada", "eve"])
    assert len(guarded.lake.grants()) == 1
    assert [it.operation for it in guarded.lake.grant_history()] == ["revoke", "grant", "grant"]


def test_the_audit_log_has_each_commits_own_version(guarded):
    guarded.lake.grant("write", whole_lake=True, users="ada")
    rival, has_appended = guarded.lake.table("sales.orders"), threading.Event()
    # A put that is held is sent again, and its copies come here at once.
    one_at_a_time = threading.Lock()

    def hook(method, path, forward):
        reply = forward()
        if method == "PUT" and "/log/" in path:
            with one_at_a_time:
                if not has_appended.is_set() and rival.history()[0].user == "ada":
                    has_appended.set()
                    rival.append(rows(9))
        return reply

    with gateway(guarded.endpoint, hook) as store:
        guarded.url = guarded.serve("--via", "direct", AWS_ENDPOINT_URL=store).url
        table = guarded.pyiceberg("ada").load_table("sales.orders")
        table.append(rows(3).cast(table.schema().as_arrow()))
    assert [it.user == "ada" for it in rival.history(limit=2)] == [False, True]
    line = guarded.audit()[-1]
    assert (line["version"], line["versions"]) == (2, {"sales.orders": 2})


def test_it_has_the_version_of_the_rows_that_a_table_was_created_with(guarded):
    guarded.lake.grant("create", namespaces="hr", users="ada")
    with guarded.pyiceberg("ada").create_table_transaction("hr.bonus", SCHEMA) as transaction:
        transaction.append(rows(1))
    assert guarded.audit()[-1]["version"] == guarded.lake.table("hr.bonus").version() == 1


def lose(guarded, uris):
    assert {guarded.store(None, "DELETE", it)[0] for it in uris} == {204}


def test_no_grant_holds_while_a_repair_of_the_lakes_log_has_not_ended(guarded):
    guarded.server.process.kill()
    guarded.lake.grant("read", tables="hr.pay", users=["ada", "bob"])
    guarded.lake.close()
    uri, segments = f"{guarded.root}/lake", []

    def note(method, path, forward):
        segments.extend([f"s3:/{path}"] * appends_to_the_lake(method, path))
        return forward()

    def refuse(method, path, forward):
        return s3_error(403, "AccessDenied") if appends_to_the_lake(method, path) else forward()

    with guarded.as_owner():
        with (
            gateway(guarded.endpoint, note) as store,
            ll.open(uri, {"endpoint": store}, via="direct") as lake,
        ):
            lake.revoke("read", tables="hr.pay", users="ada")
        lose(guarded, segments)
        with (
            gateway(guarded.endpoint, refuse) as store,
            ll.open(uri, {"endpoint": store}, via="direct") as lake,
        ):
            assert "run it again" in str(lake.repair())
        lake = ll.open(uri, via="direct")
    assert len(lake.grants()) == 2, "the revocation is lost"
    guarded.url = guarded.serve("--via", "direct").url
    assert "suspended" in guarded.load("ada", "hr.pay").text
    with pytest.raises(ll.InvalidInputError, match="repair"):
        lake.confirm_grants()
    lake.repair()
    assert "suspended" in guarded.load("bob", "hr.pay").text
    lake.confirm_grants()
    assert guarded.load("bob", "hr.pay").ok


@pytest.mark.parametrize("was_a_backup", [False, True])
def test_a_backup_that_takes_its_lakes_address_serves_no_user(guarded: Guarded, was_a_backup):
    uri, backup = guarded.uri, f"{guarded.root}/backup"
    with guarded.as_owner():
        if was_a_backup:
            guarded.lake.backup(uri := f"{guarded.root}/second")
        with ll.open(uri, via="direct") as lake:
            lake.grant("read", tables="hr.pay", users=["ada", "bob"])
            lake.backup(backup)
    guarded.server.process.kill()
    guarded.lake.close()
    cut_off = threading.Lock()

    def hook(_, __, forward):
        with cut_off:
            return forward()

    with gateway(guarded.endpoint, hook) as store:
        guarded.url = guarded.serve("--via", "direct", uri=uri, AWS_ENDPOINT_URL=store).url
        assert guarded.load("ada", "hr.pay").ok
        with cut_off, guarded.as_owner():
            with ll.open(uri, via="direct") as lake:
                lake.revoke("read", tables="hr.pay", users="ada")
            time.sleep(2)
            lose(guarded, guarded.keys_within(f"{uri}/"))
            wait_until(lambda: not guarded.keys_within(f"{uri}/"))
            ll.open(backup, via="direct").backup(uri)
        assert "suspended" in guarded.load("ada", "hr.pay").text
