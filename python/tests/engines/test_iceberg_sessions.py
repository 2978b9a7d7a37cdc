"""What the catalog makes of a Java client's loads, in orders that an engine seldom sends."""

import pytest
import requests
from conftest import SCHEMA, ids, rows, wait_until

from engines import TOKEN, Catalog
from engines.test_iceberg_write import prepare
from engines.whole import Pair

SPARK, TRINO = 17, 25


def headers_of(catalog, java):
    headers = {"Authorization": f"Bearer {TOKEN}", "x-client-version": "Apache Iceberg 1.12.0"}
    headers["User-Agent"] = f"Apache-HttpClient/5.6 (Java/{java})"
    if java == SPARK:
        headers["x-ledgerline-cache-enabled"] = "false"
    given = requests.get(f"{catalog.url}/v1/config", headers=headers).json()["overrides"]
    return headers | {key[7:]: value for key, value in given.items() if key.startswith("header.")}


def connect(catalog, java, is_named=False):
    """Gives a function that opens a table, and gives its version or None if it is refused."""
    headers = headers_of(catalog, java)
    if is_named:
        form = {"subject_token_type": "urn:ietf:params:oauth:token-type:jwt"}
        named = requests.post(f"{catalog.url}/v1/oauth/tokens", form, headers=headers)
        headers["Authorization"] = f"Bearer {named.json()['access_token']}"

    def load(name, scans=False, refusal="might see a transaction"):
        url = f"{catalog.url}/v1/namespaces/default/tables/{name}"
        reply = requests.get(f"{url}?snapshots=all", headers=headers)
        if not reply.ok:
            assert refusal in reply.text
            return None
        if scans:
            handle = headers | {"Authorization": f"Bearer {reply.json()['config']['token']}"}
            requests.post(f"{url}/metrics", json={"report-type": "scan-report"}, headers=handle)
        return reply.json()["metadata"]["last-sequence-number"]

    return load


def test_a_query_that_follows_a_refused_one_is_shown_the_latest_on_any_server(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    assert (load(a, scans=True), load(a)) == (1, 1)
    pair.add()
    catalog.restart()
    assert load(b) is None
    catalog.restart()
    assert [load(name) for name in (a, b, a, b)] == [2] * 4


@pytest.mark.parametrize("fault", ["lost", "restart", "failure"])
def test_an_append_may_be_a_merge_though_no_scan_was_reported(catalog, fault):
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(1))
    url, headers = f"{catalog.url}/v1/namespaces/default/tables/t", headers_of(catalog, SPARK)
    token = requests.get(f"{url}?snapshots=all", headers=headers).json()["config"]["token"]
    headers["Authorization"] = f"Bearer {token}"
    change = prepare(catalog, "t", lambda t: t.append(rows(7)))
    if fault == "restart":
        catalog.restart()
    if fault == "failure":
        catalog.lake.rename_table("t", "away")
        report = {"report-type": "scan-report"}
        assert not requests.post(f"{url}/metrics", json=report, headers=headers).ok
        catalog.lake.rename_table("away", "t")
    catalog.load("t").upsert(rows(7), ["id"])
    assert requests.post(url, json=change, headers=headers).status_code == 409
    assert ids(table.scan()) == [1, 7]


def test_the_notes_of_earlier_days_are_deleted(shared_cluster, folder):
    with Catalog(str(folder)) as catalog:
        pair, old = Pair(catalog.lake), folder / "lake/iceberg/000007/clients/1"
        old.parent.mkdir(parents=True)
        old.write_text("note")
        connect(catalog, SPARK)(pair.names[0])
        wait_until(lambda: not old.exists())
        assert list(folder.glob("lake/iceberg/*/clients/*"))
        catalog.lake.verify()


def test_trino_is_refused_the_latest_version_unless_it_names_its_queries(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, TRINO)
    for name in pair.names[0], "missing":
        assert load(name, refusal="session=USER") is None
    assert load(f"{pair.names[0]}@v1") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second is shown version 2")
def test_the_statements_of_trinos_transaction_see_no_half_of_another(catalog):
    """Each statement has its own name, and keeps the tables of earlier ones."""
    pair = Pair(catalog.lake)
    first, (a, b) = connect(catalog, TRINO, True), pair.names
    assert first(a) == 1
    pair.add()
    assert connect(catalog, TRINO, True)(b) in (1, None)


def test_a_named_query_has_all_from_before_it_and_no_later_transaction_on_any_server(catalog):
    pair = Pair(catalog.lake)
    (a, b), (one, other) = pair.names, pair.tables
    one.append(rows(7))
    load = connect(catalog, TRINO, True)
    for _ in range(40):
        other.append(rows(8))
    pair.add()
    other.append(rows(9))
    pair.add()
    catalog.lake.create_table("new", SCHEMA).append(rows(1))
    assert load(b) == 41
    catalog.restart()
    assert [load(a), load(b), load("new")] == [2, 41, 1]


def test_a_table_that_spark_scans_and_then_describes_refuses_one_load(catalog):
    """A false error: a reused frame of both tables sends the same."""
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    load(a, scans=True)
    load(a)
    pair.add()
    assert [load(b), load(b)] == [None, 2]


@pytest.mark.parametrize("others", [[False], [True, False, True]], ids=["lost", "another_thread"])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is shown version 2")
def test_sparks_reused_frame_sees_no_half_of_a_transaction(catalog, others):
    """A frame has kept the list of `a` at version 1.

    In one case its report of a scan was lost. In the other, a report does not say which thread
    scanned. Iceberg's protocol names no query.
    """
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    assert {load(a, scans=scans) for scans in others} == {1}
    pair.add()
    assert load(b) in (1, None)


def test_four_statements_of_sparks_that_scan_nothing_are_not_taken_for_one_query(catalog):
    pair, load = Pair(catalog.lake), connect(catalog, SPARK)
    a, b = pair.names
    for name in a, b, a:
        load(name)
    pair.add()
    assert load(b) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the table has only 1")
def test_a_write_from_both_a_scan_and_a_checkpoint_undoes_nothing(catalog):
    """A query, and later an overwrite from a scan alone, send the same."""
    table = catalog.lake.create_table("t", SCHEMA)
    url, headers = f"{catalog.url}/v1/namespaces/default/tables/t", headers_of(catalog, SPARK)
    for id in 1, 2:
        table.append(rows(id))
        token = requests.get(f"{url}?snapshots=all", headers=headers).json()["config"]["token"]
        handle = headers | {"Authorization": f"Bearer {token}"}
        requests.post(f"{url}/metrics", json={"report-type": "scan-report"}, headers=handle)
    requests.post(url, json=prepare(catalog, "t", lambda t: t.overwrite(rows(1))), headers=handle)
    assert ids(table.scan()) == [1, 2]
