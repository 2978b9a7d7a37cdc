"""Rights through a relay, where a gateway before the store tells its callers by `Authorization`."""

import contextlib
import os
import re
from email.utils import formatdate

import ledgerline as ll
import pyarrow.fs
import pytest
import requests
from conftest import SCHEMA, Server, endpoint, ids, rows, running_cluster
from gateway import s3_error


def key(name):
    """The test store takes its key with any name added."""
    names = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
    return {it.lower(): f"{os.environ[it]}-{name}" for it in names}


def is_by(name, forward):
    return f"-{name}/" in forward.headers.get("authorization", "")


def own_permits(relay):
    page = requests.get(f"{relay.url}/metrics").text
    return int(re.findall(r"(?m)^ledgerline_relay_own_permits_total (\d+)", page)[0])


@pytest.fixture
def behind(uri, proxy, monkeypatch):
    """Makes the tables `t` and `u`, and gives a relay. From then on all pass through the hook."""
    with contextlib.ExitStack() as stack:

        def start(hook):
            with ll.open(uri, via="direct") as lake:
                for name in "tu":
                    lake.create_table(name, SCHEMA).append(rows(1))
            monkeypatch.setenv("AWS_ENDPOINT_URL", proxy(hook)["endpoint"])
            relay = stack.enter_context(Server("--lake", uri, "relay", "--listen", "127.0.0.1:0"))
            relay.wait_until_healthy()
            return relay

        yield start


def test_what_a_gateway_denies_a_key_a_relay_denies_too(uri, behind):
    def guard(method, path, forward):
        is_denied = is_by("outsider", forward) and "/tables/" in path
        return s3_error(403, "AccessDenied") if is_denied else forward()

    relay = behind(guard)
    insider = ll.open(uri, key("insider"), via="relay").table("t")
    insider.append(rows(2))
    for call in lambda it: it.scan().count(), lambda it: it.append(rows(3)):
        with pytest.raises(ll.InvalidInputError, match="the bucket refused"):
            call(ll.open(uri, key("outsider"), via="relay", timeout=20).table("t"))
    assert (ids(insider.scan()), own_permits(relay)) == ([1, 2], 0)


def files():
    """The store that the variables now name."""
    id, secret = key("files").values()
    return pyarrow.fs.S3FileSystem(
        access_key=id, secret_key=secret, endpoint_override=endpoint(), region="us-east-1"
    )


@pytest.mark.parametrize(
    ("server", "doors"), [(None, "copied"), ("AmazonS3", "copied"), ("AmazonS3", "alike")]
)
def test_a_key_that_leads_to_a_copy_in_another_store_has_no_right_here(
    uri, behind, tmp_path, monkeypatch, server, doors
):
    """The objects that readers' vouchers get are alike if they were copied within their second."""
    if doors == "copied":
        monkeypatch.setenv("LEDGERLINE_TRUST_READ_VOUCHERS", "1")

    def route(method, path, forward):
        status, headers, body = forward(elsewhere) if is_by("copy", forward) else forward()
        if doors == "alike" and status == 206 and "ledgerline-voucher" in forward.headers:
            date = formatdate(source.get_file_info(path[1:]).mtime.timestamp(), usegmt=True)
            headers = [(k, date if k == "last-modified" else v) for k, v in headers]
            body = source.open_input_file(path[1:]).read(256)
        return status, [(k, server or v) if k == "server" else (k, v) for k, v in headers], body

    source = files()
    behind(route)
    address = {"endpoint": endpoint()}
    original = ll.open(uri, address)
    with running_cluster(tmp_path) as run, contextlib.ExitStack() as stack:
        stack.callback(run, "down")
        elsewhere, target = endpoint(), files()
        for it in source.get_file_info(pyarrow.fs.FileSelector(uri[5:], recursive=True)):
            if it.is_file:
                with contextlib.suppress(FileNotFoundError):
                    content = source.open_input_file(it.path).read()
                    with target.open_output_stream(it.path, compression=None) as file:
                        file.write(content)
        original.table("t").append(rows(2))
        with ll.open(uri, address | key("copy")) as copy:
            assert copy.table("t").scan().version == 1
        with ll.open(uri, address | key("copy")) as copy:
            copy.table("t").append(rows(3))
            assert [ids(it.table("t").scan()) for it in (copy, original)] == [[1, 3], [1, 2]]


def test_one_signer_whom_the_store_fails_turns_no_other_to_permits(uri, behind):
    def fail_one(method, path, forward):
        if is_by("unlucky", forward) and "/permits/" in path:
            return s3_error(500, "InternalError")
        return forward()

    relay = behind(fail_one)
    ll.open(uri, key("unlucky"), timeout=60).table("t").append(rows(2))
    table = ll.open(uri, key("other"), via="relay").table("t")
    table.append(rows(3))
    assert (ids(table.scan()), own_permits(relay)) == ([1, 2, 3], 0)


def test_a_writer_signs_again_after_a_voucher_that_got_nowhere(uri, behind):
    is_failing = True

    def fail_vouchers(method, path, forward):
        if is_failing and method == "PUT" and "ledgerline-voucher" in forward.headers:
            return s3_error(500, "InternalError")
        return forward()

    relay = behind(fail_vouchers)
    lake = ll.open(uri, via="relay", timeout=60)
    lake.table("t").append(rows(2))
    is_failing = False
    lake.table("u").append(rows(2))
    assert own_permits(relay) == 1
