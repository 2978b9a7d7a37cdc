"""What the catalog makes of a Java client's loads, in orders that an engine seldom sends."""

import pytest
import requests
from conftest import wait_until

from engines import TOKEN, Catalog
from engines.whole import Pair

SPARK, TRINO = 17, 25


def connect(catalog, java):
    """Gives a function that opens a table, and gives its version or None if it is refused."""
    headers = {"Authorization": f"Bearer {TOKEN}", "x-client-version": "Apache Iceberg 1.12.0"}
    headers["User-Agent"] = f"Apache-HttpClient/5.6 (Java/{java})"
    if java == SPARK:
        headers["x-ledgerline-cache-enabled"] = "false"
    given = requests.get(f"{catalog.url}/v1/config", headers=headers).json()["overrides"]
    headers |= {key[7:]: value for key, value in given.items() if key.startswith("header.")}

    def load(name, scans=False):
        url = f"{catalog.url}/v1/namespaces/default/tables/{name}"
        reply = requests.get(f"{url}?snapshots=all", headers=headers)
        if not reply.ok:
            assert "might see a transaction" in reply.text
            return None
        if scans:
            handle = headers | {"Authorization": f"Bearer {reply.json()['config']['token']}"}
            requests.post(f"{url}/metrics", json={"report-type": "scan-report"}, headers=handle)
        return reply.json()["metadata"]["last-sequence-number"]

    return load


def test_a_query_that_follows_a_refused_one_is_whole_on_any_server(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    assert (load(a, scans=True), load(a)) == (1, 1)
    pair.add()
    assert load(b) is None
    versions = []
    for name in a, b, a, b:
        pair.add()
        versions.append(load(name))
        if len(versions) == 3:
            catalog.restart()
    assert versions == [3, 4, 5, 5]


def test_the_notes_of_earlier_days_are_deleted(shared_cluster, folder):
    with Catalog(str(folder)) as catalog:
        pair, old = Pair(catalog.lake), folder / "lake/iceberg/000007/clients/1"
        old.parent.mkdir(parents=True)
        old.write_text("note")
        connect(catalog, SPARK)(pair.names[0])
        wait_until(lambda: not old.exists())
        assert list(folder.glob("lake/iceberg/*/clients/*"))
        catalog.lake.verify()


@pytest.mark.xfail(reason="an opening refuses only one load", strict=True)
def test_an_unnamed_query_of_trinos_is_not_torn_beside_another(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, TRINO)
    a, b = pair.names
    first = load(a)
    pair.add()
    load(b, scans=True)
    assert load(b) in (first, None)


@pytest.mark.xfail(reason="a reused frame of both tables sends the same", strict=True)
def test_a_table_that_spark_scans_and_then_describes_is_in_nobodys_way(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    load(a, scans=True)
    load(a)
    pair.add()
    assert load(b) == 2


@pytest.mark.xfail(reason="a report does not say which thread scanned", strict=True)
def test_a_reused_frame_is_not_torn_beside_a_thread_that_scans_its_table(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    load(a, scans=True)
    first = load(a)
    load(a, scans=True)
    pair.add()
    assert load(b) in (first, None)


@pytest.mark.xfail(reason="one query sends the same", strict=True)
def test_four_statements_of_sparks_that_scan_nothing_are_not_taken_for_one_query(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    for name in a, b, a:
        load(name)
    pair.add()
    assert load(b) == 2
