"""A copy of a lake in another store, at the same endpoint, lists the relays of its original."""

import os
import shutil
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, Server, ids, rows, run_json
from gateway import gateway
from pyarrow.fs import FileSelector, S3FileSystem

PREFIX = "corvid/twin"
URI = f"s3://{PREFIX}"


@pytest.fixture
def second_store(cluster, tmp_path):
    folder = tmp_path / "second"
    folder.mkdir()
    shutil.copy(tmp_path / "cluster/secret", folder)
    yield run_json("cluster", "up", "--dir", folder, "--nodes", 1, "--store-only")["endpoint"]
    run_json("cluster", "down", "--dir", folder)


def first_endpoint():
    return os.environ["AWS_ENDPOINT_URL"].split(",")[0]


def copy_lake(source, target):
    old, new = (S3FileSystem(endpoint_override=it, region="us-east-1") for it in (source, target))
    found = {it.path for it in old.get_file_info(FileSelector(PREFIX, True, True)) if it.is_file}
    # Last, so that its nonces are fresh.
    for path in *found, f"{PREFIX}/lake/relays":
        with new.open_output_stream(path) as stream:
            stream.write(old.open_input_file(path).read())


def test_a_copy_neither_commits_to_its_original_nor_reads_it(second_store):
    first_store = first_endpoint()
    original = ll.open(URI, create=True).create_table("t", SCHEMA)
    original.append(rows(1))
    with (
        Server("--lake", URI, "relay", "--listen", "127.0.0.1:0") as relay,
        gateway(second_store, lambda method, path, forward: forward()) as other_site,
    ):
        relay.wait_until_healthy()
        # Listings lag.
        time.sleep(6)
        copy_lake(first_store, second_store)
        ll.open(URI, via="relay").table("t").append(rows(2))
        options = {"proxy_url": other_site}
        assert ids(ll.open(URI, options).table("t").scan()) == [1]
        ll.open(URI, options).table("t").append(rows(3))
        assert ids(ll.open(URI, options, via="direct").table("t").scan()) == [1, 3]
        assert ids(original.scan()) == [1, 2]


def test_relays_go_on_serving_a_lake_whose_marker_is_put_again(cluster):
    ll.open(URI, create=True).create_table("t", SCHEMA)
    store = S3FileSystem(endpoint_override=first_endpoint(), region="us-east-1")
    with Server("--lake", URI, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()
        # Dates are in seconds.
        time.sleep(2)
        with store.open_output_stream(f"{PREFIX}/lake/marker") as stream:
            stream.write(b"This is a Ledgerline lake.\n")
        assert ll.open(URI, via="relay", timeout=90).table("t").append(rows(1)).version == 1


@pytest.mark.xfail(
    reason="the copy has [1], and the original [1, 2]", raises=AssertionError, strict=False
)
def test_an_open_handle_follows_its_endpoint_to_a_copy(second_store):
    ll.open(URI, create=True).create_table("t", SCHEMA)
    stores = [first_endpoint()]
    with (
        Server("--lake", URI, "relay", "--listen", "127.0.0.1:0") as relay,
        gateway(stores[0], lambda method, path, forward: forward(stores[-1])) as way,
    ):
        relay.wait_until_healthy()
        table = ll.open(URI, {"proxy_url": way}).table("t")
        table.append(rows(1))
        time.sleep(6)
        copy_lake(stores[0], second_store)
        stores.append(second_store)
        table.append(rows(2))
        assert ids(ll.open(URI, {"proxy_url": way}, via="direct").table("t").scan()) == [1, 2]
