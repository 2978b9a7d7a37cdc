"""Callers who reach further than their rights, and values that outlast their erasure."""

import contextlib
import signal
import subprocess
import sys
import time
import uuid

import ledgerline as ll
import pyarrow as pa
import pytest
from child import output
from conftest import SCHEMA, Server, endpoint, ids, rows, wait_until
from engines.test_access_budget import parquet
from engines.test_access_keys import lent, listing
from engines.users import guarded
from gateway import s3_error
from pyarrow.fs import FileType, S3FileSystem
from storage.test_late_copies import COPY

from known_issues import known

__all__ = ["guarded"]


@known("its row is saved", strict=False)
def test_a_policy_that_denies_one_table_to_a_network_holds_through_a_relay(uri, proxy, monkeypatch):
    """The relay spells the endpoint as the caller does, but comes by another way."""
    with ll.open(uri) as lake:
        lake.create_table("t", SCHEMA)

    def deny(method, path, forward):
        is_denied = method == "PUT" and "/tables/" in path
        return s3_error(403, "AccessDenied") if is_denied else forward()

    outside, inside = proxy(deny), proxy(lambda method, path, forward: forward())
    with monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", outside["endpoint"])
        patch.setenv("http_proxy", inside["endpoint"])
        for name in "no_proxy", "NO_PROXY", "HTTP_PROXY":
            patch.delenv(name, raising=False)
        relay = Server("--lake", uri, "relay", "--listen", "127.0.0.1:0")
    with relay, contextlib.suppress(ll.InvalidInputError):
        relay.wait_until_healthy()
        ll.open(uri, outside, via="relay").table("t").append(rows(1))
    assert ids(ll.open(uri, via="direct").table("t").scan()) == []


@known("the store answers 200")
def test_a_writer_cannot_overwrite_anothers_delete_file(guarded):
    guarded.lake.grant("write", tables="sales.orders", users=["ada", "eve"])
    (adas, own), (eves, _) = (lent(guarded, it) for it in ("ada", "eve"))
    file = f"{own.split('/foreign/')[0]}/data/{uuid.uuid4()}-deletes.parquet"
    if guarded.store(adas, "PUT", file)[0] != 200:
        pytest.fail("DuckDB could not write its delete file")
    assert guarded.store(eves, "PUT", file)[0] != 200


@known("the store answers 200")
def test_lent_keys_end_with_their_grant(guarded):
    guarded.lake.grant("read", tables="sales.orders", users="eve")
    keys, _ = lent(guarded, "eve")
    file = guarded.lake.table("sales.orders").scan().files()[0]
    guarded.lake.revoke("read", tables="sales.orders", users="eve")
    assert guarded.store(keys, "GET", file)[0] == 403


@known("the object `a//b` stays")
def test_a_purge_deletes_an_upload_whatever_its_name(guarded):
    lake = guarded.lake
    lake.create_table("sales.brief", SCHEMA, retention=1, grace=1)
    lake.grant("write", tables="sales.brief", users="eve")
    keys, own = lent(guarded, "eve", "sales.brief")
    for name in "a//b", "plain":
        guarded.store(keys, "PUT", f"{own}/{name}")
    wait_until(lambda: len(listing(guarded, None, f"{own}/")[1]) == 2)
    lake.drop_table("sales.brief")

    def is_purged():
        lake.vacuum(full=True)
        return guarded.store(None, "GET", f"{own}/plain")[0] == 404

    wait_until(is_purged)
    assert guarded.store(None, "GET", f"{own}/a//b")[0] == 404


@known("the copy of the erased row is in the bucket", strict=False)
def test_a_reader_that_was_paused_past_the_retention_puts_no_erased_row_back(uri, proxy):
    lake, late = ll.open(uri, via="direct"), []
    table = lake.create_table("t", SCHEMA, retention=0, grace=1)
    table.append(rows(1))

    def hold(method, path, forward):
        if method != "PUT" or "/data/" not in path or late:
            return forward()
        late.append(path.lstrip("/"))
        reader.send_signal(signal.SIGSTOP)
        try:
            table.overwrite(rows(2))
            for pause in 6, 2:
                time.sleep(pause)
                lake.vacuum()
            return forward()
        finally:
            reader.kill()

    with subprocess.Popen(
        [sys.executable, "-c", COPY, uri, proxy(hold)["endpoint"], "reader"]
    ) as reader:
        reader.wait()
    store = S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    assert store.get_file_info(late[0]).type == FileType.NotFound


@known("the reader fails to allocate memory, and is ended")
def test_a_small_file_that_inflates_does_not_end_its_reader(lake, folder, tmp_path):
    lists = pa.ListArray.from_arrays([0, 40_000_000], pa.nulls(40_000_000, pa.int64()))
    (tmp_path / "old").mkdir()
    (tmp_path / "old/a.parquet").write_bytes(parquet({"a": lists}))
    lake.create_table("notes", pa.schema({"a": lists.type}))
    lake.import_files("notes", tmp_path / "old")
    program = """
        table = ll.open(sys.argv[1]).table("notes")
        allow(200)
        try:
            for batch in table.scan().to_batches():
                pass
        except ll.LedgerlineError:
            pass
        """
    output(program, folder)
