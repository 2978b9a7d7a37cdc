"""Handles that work through a relay."""

import contextlib
import datetime as dt
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, ids, rows
from gateway import s3_error


def test_a_read_at_a_past_time_is_repeatable_for_the_handle_that_began_the_lake(uri, relay):
    holding, held, released = (threading.Event() for _ in range(3))

    def stall_the_verdict(method, path, forward):
        if method == "PUT" and "/lake/log/" in path and holding.is_set():
            held.set()
            released.wait(3)
            released.set()
        return forward()

    def read():
        with contextlib.suppress(ll.NotFoundError):
            return lake.snapshot(["final"], as_of=moment).table("final").scan().count()

    relay(stall_the_verdict)
    lake = ll.open(uri, via="relay")
    lake.create_table("draft", SCHEMA).append(rows(1))
    other = ll.open(uri, via="relay")
    other.table("draft").append(rows(2))
    lake.table("draft").scan().count()
    holding.set()
    with ThreadPoolExecutor() as pool:
        rename = pool.submit(other.rename_table, "draft", "final")
        held.wait(20)
        time.sleep(0.1)
        moment = dt.datetime.now().astimezone()
        time.sleep(0.1)
        first = read()
        released.set()
        rename.result()
    assert read() == first


def test_a_table_can_be_pinned_as_soon_as_it_is_undropped(uri, relay):
    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)
    relay()
    analyst, operator = ll.open(uri), ll.open(uri, via="direct")
    analyst.table("t").append(rows(1))
    for attempt in range(3):
        operator.drop_table("t")
        operator.undrop_table("t")
        analyst.snapshot(["t"]).pin(f"safe-{attempt}")
    assert len(operator.pins()) == 3


def test_commits_go_past_a_relay_whose_puts_fail(uri, relay):
    sick = threading.Event()

    def fail_puts(method, path, forward):
        return s3_error(500, "InternalError") if sick.is_set() and method == "PUT" else forward()

    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)
    relay(fail_puts)
    table = ll.open(uri, timeout=20).table("t")
    table.append(rows(1))
    sick.set()
    table.append(rows(2))
    table.append(rows(3))
    assert ids(table.scan()) == [1, 2, 3]


@pytest.mark.parametrize("part", ["/", "/log/"])
@pytest.mark.parametrize("hangs", [False, True])
def test_a_relay_whose_puts_stall_is_left_and_says_so(uri, relay, part, hangs):
    sick, over = threading.Event(), threading.Event()

    def stall_puts(method, path, forward):
        if not (sick.is_set() and method == "PUT" and part in path):
            return forward()
        over.wait(60 if hangs else 0)
        return s3_error(503, "SlowDown")

    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)
    server = relay(stall_puts)
    table = ll.open(uri, timeout=25).table("t")
    table.append(rows(1))
    sick.set()
    try:
        table.append(rows(2))
        table.append(rows(3))
        assert requests.get(f"{server.url}/health").status_code == 503
    finally:
        over.set()
    assert ids(table.scan()) == [1, 2, 3]


@pytest.mark.parametrize("error", [(403, "AccessDenied"), (500, "InternalError")])
@pytest.mark.parametrize("whose", ["writer", "relay", "both"])
def test_commits_go_to_the_bucket_if_only_requests_for_permits_fail(
    uri, relay, proxy, whose, error
):
    def fail_permits(method, path, forward):
        return s3_error(*error) if "/permits/" in path else forward()

    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)
    relay(None if whose == "writer" else fail_permits)
    options = {} if whose == "relay" else proxy(fail_permits)
    table = ll.open(uri, timeout=25, storage_options=options).table("t")
    table.append(rows(1))
    table.append(rows(2))
    assert ids(table.scan()) == [1, 2]


@pytest.mark.parametrize("checks", [False, True])
def test_a_relay_takes_no_voucher_if_its_store_checks_no_signature(uri, proxy, monkeypatch, checks):
    """The gateway stands for one that signs every request anew, with the relay's rights.

    With `checks` it differs only in passing on the store's refusals, and its vouchers are taken.
    """

    def accept_any_voucher(method, path, forward):
        status, headers, body = forward()
        if "ledgerline-voucher" not in forward.headers or status != 403 or checks:
            return status, headers, body
        headers = [it for it in headers if it[0].lower() in ("server", "x-amz-request-id")]
        headers.append(("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT"))
        return 200, headers, b"x" * (method == "GET")

    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    monkeypatch.setenv("AWS_ENDPOINT_URL", proxy(accept_any_voucher)["endpoint"])
    with Server("--lake", uri, "relay", "--listen", "127.0.0.1:0") as server:
        server.wait_until_healthy()
        assert ll.open(uri, via="relay").table("t").append(rows(2)).version == 2
        counts = requests.get(f"{server.url}/metrics").text.splitlines()
        assert f"ledgerline_relay_own_permits_total {0 if checks else 1}" in counts
