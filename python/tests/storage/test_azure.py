"""A whole lake on Azure. `make test-buckets` runs it under scripts/with-azurite."""

import os
import secrets
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

pytestmark = pytest.mark.azure
WRITERS, COMMITS = 6, 6


def test_racing_writers_lose_nothing_beside_compaction_and_cleanup():
    uri = f"az://{os.environ['LEDGERLINE_TEST_CONTAINER']}/{secrets.token_hex(8)}"
    lake = ll.open(uri)
    orders, items = (lake.create_table(it, SCHEMA, key=["id"]) for it in "ab")

    def write(number):
        own, versions = ll.open(uri, via=["direct", "inbox", "auto"][number % 3]), []
        for id in range(number * COMMITS, (number + 1) * COMMITS):
            if id % 3:
                versions.append(own.table("a").upsert(rows(id)).version)
                continue
            with own.transaction() as tx:
                tx.table("a").append(rows(id))
                tx.table("b").append(rows(id))
            versions.append(tx.versions["a"])
        return versions

    with ThreadPoolExecutor(WRITERS) as pool:
        writers = [pool.submit(write, number) for number in range(WRITERS)]
        orders.compact()
        lake.vacuum()
        versions = [version for writer in writers for version in writer.result()]
    assert len(set(versions)) == WRITERS * COMMITS
    orders.compact()
    lake.vacuum(full=True)
    lake.verify()
    assert ids(orders.scan()) == list(range(WRITERS * COMMITS))
    assert ids(items.scan()) == list(range(0, WRITERS * COMMITS, 3))
    lake.backup(f"{uri}-copy")
    assert ids(ll.open(f"{uri}-copy").table("a").scan()) == ids(orders.scan())
