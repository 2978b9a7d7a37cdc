"""An engine's write takes no row that it never read, and leaves no key twice."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from conftest import SCHEMA, ids, rows
from gateway import gateway
from pyiceberg.exceptions import BadRequestError, CommitFailedException, ValidationException
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField

from engines import READ_TOKEN, TOKEN, Catalog
from engines.test_iceberg_write import prepare, send

NO_UPSERTS = {"ledgerline.blind-appends": "true"}


def moved(read, write):
    """As Spark writes: its files rest on the load `read`, and its snapshot on a later one."""

    def both(transaction):
        transaction._table.metadata.properties.update(read.properties)
        write(transaction)

    return both


@pytest.mark.parametrize("key", [[], ["id"]])
@pytest.mark.parametrize("before", [[], [1, 2]], ids=["empty", "filled"])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_an_append_survives_an_overwrite_that_was_moved_past_it(catalog, key, before, is_compacted):
    native = catalog.lake.create_table("t", SCHEMA, key=key)
    native.append(rows(*before))
    read = catalog.load("t")
    native.append(rows(3))
    if is_compacted:
        native.compact(effort="full")
    change = prepare(catalog, "t", moved(read, lambda t: t.overwrite(rows(7))))
    assert (send(catalog, change), ids(native.scan())) == (204, [3, 7])
    catalog.check("t", native.scan())


def test_a_rewrite_that_may_have_read_an_append_is_refused(catalog):
    """To spare the appended rows would leave them twice."""
    native = catalog.lake.create_table("t", SCHEMA)
    read = catalog.load("t")
    native.append(rows(1, 2))

    def write(transaction):
        transaction.delete("id = 1")
        moved(read, lambda t: t.append(rows(3)))(transaction)

    change = prepare(catalog, "t", write)
    assert (send(catalog, change), ids(native.scan())) == (409, [1, 2])


def insert_as_trino(catalog, id, between, has_token=True):
    """It plans by the load that opens the table, and writes by the next. Gives the status."""
    headers = {"x-ledgerline-client": "7", "x-client-version": "Apache Iceberg"}
    headers["Authorization"] = f"Bearer {TOKEN}"
    url = f"{catalog.url}/v1/namespaces/default/tables/t"
    first = requests.get(f"{url}?snapshots=all", headers=headers).json()
    if has_token:
        headers["Authorization"] = f"Bearer {first['config']['token']}"
    between()
    second = requests.get(url, headers=headers).json()
    # Iceberg's library keeps what it has, if it is shown the same version again.
    kept = first if first["metadata-location"] == second["metadata-location"] else second

    def write(transaction):
        transaction._table.metadata.properties.update(kept["metadata"]["properties"])
        transaction.append(rows(id).select(["id"]), {"trino_query_id": "q"})

    return requests.post(url, json=prepare(catalog, "t", write), headers=headers).status_code


def test_rows_that_trino_planned_for_other_columns_are_refused(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    assert insert_as_trino(catalog, 1, lambda: native.drop_column("depot")) == 409
    assert insert_as_trino(catalog, 2, lambda: native.configure(properties={"a": "b"})) == 200
    assert insert_as_trino(catalog, 3, lambda: native.drop_column("kg"), has_token=False) == 400
    assert insert_as_trino(catalog, 4, lambda: None, has_token=False) == 400
    assert ids(native.scan()) == [2]


def test_trino_inserts_into_a_table_that_has_been_altered(catalog):
    def insert(between=lambda: None):
        return insert_as_trino(catalog, 1, between)

    def append():
        native.append({"id": [2]})

    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.upsert(rows(1))
    assert insert() == 400, "it has seen that key, so this is no conflict"
    for change in [
        lambda: native.configure(properties={"a": "b"}),
        lambda: native.add_column(pa.field("later", pa.int32())),
        lambda: native.rename_column("kg", "weight"),
        lambda: native.widen_column("later", pa.int64()),
    ]:
        native.delete("true")
        change()
        assert insert(append) == 200
    native.delete("true")
    assert insert(lambda: catalog.load("t").update_schema().move_first("later").commit()) == 409
    assert insert() == 200
    assert ids(native.scan()) == [1]


def test_trino_doubles_no_key_that_came_while_it_planned(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    assert insert_as_trino(catalog, 1, lambda: native.upsert(rows(1))) == 409
    assert insert_as_trino(catalog, 2, lambda: native.upsert(rows(3))) == 200
    assert ids(native.scan()) == [1, 2, 3]


@pytest.mark.parametrize("server", ["same", "another"])
def test_a_note_of_loads_that_lands_late_hides_no_later_load(shared_cluster, folder, server):
    """The job writes by one load and reads by the next, so it has written row 2 again."""
    headers = {"Authorization": f"Bearer {TOKEN}", "x-ledgerline-client": "7"}
    headers["x-client-version"] = "Apache Iceberg"
    with Catalog(str(folder)) as catalog:
        native = catalog.lake.create_table("t", SCHEMA)
        url = f"{catalog.url}/v1/namespaces/default/tables/t"

        def append_and_load(id):
            native.append(rows(id))
            return requests.get(url, headers=headers).json()["metadata"]["properties"]

        def write(transaction):
            transaction._table.metadata.properties.update(folders)
            transaction.overwrite(rows(1, 2))

        written = append_and_load(1)["write.data.path"]
        notes = {path: path.read_bytes() for path in folder.glob("tables/*/iceberg/*/clients/*")}
        append_and_load(2)
        for path, first in notes.items():
            path.write_bytes(first)
        if server == "another":
            catalog.restart()
        folders = append_and_load(3) | {"write.data.path": written}
        change = prepare(catalog, "t", write)
        status = requests.post(url, json=change, headers=headers).status_code
        assert (len(notes), status, ids(native.scan())) == (1, 409, [1, 2, 3])


@pytest.mark.parametrize("threads", [1, 2])
def test_an_append_survives_an_overwrite_of_sparks_that_writes_no_rows(catalog, threads):
    """The job reads by its first load, finds nothing to keep, and loads again to commit."""
    headers = {"Authorization": f"Bearer {TOKEN}", "x-ledgerline-client": "7"}
    headers |= {"x-client-version": "Apache Iceberg", "x-ledgerline-cache-enabled": "false"}
    native = catalog.lake.create_table("t", SCHEMA)
    url = f"{catalog.url}/v1/namespaces/default/tables/t"

    def write(transaction):
        transaction._table.metadata.properties.update(loads[-1]["metadata"]["properties"])
        transaction.delete("true", {"spark.app.id": "job"})

    native.append(rows(1))
    token = requests.get(f"{url}?snapshots=all", headers=headers).json()["config"]["token"]
    job = headers | {"Authorization": f"Bearer {token}"}
    native.append(rows(2))
    loads = [requests.get(url, headers=it).json() for it in [headers, job][-threads:]]
    status = requests.post(url, json=prepare(catalog, "t", write), headers=job).status_code
    assert (status, ids(native.scan())) in [(200, [2]), (400, [1, 2]), (409, [1, 2])]


@pytest.mark.parametrize("has_token", [True, False])
def test_an_append_that_another_thread_of_sparks_saw_survives_beside_later_ones(catalog, has_token):
    """A client that was given no token of its own takes none for a table."""
    headers = {"Authorization": f"Bearer {TOKEN}", "x-ledgerline-client": "7"}
    headers |= {"x-client-version": "Apache Iceberg", "x-ledgerline-cache-enabled": "false"}
    native = catalog.lake.create_table("t", SCHEMA)
    url = f"{catalog.url}/v1/namespaces/default/tables/t"

    def write(transaction):
        transaction._table.metadata.properties.update(moved["metadata"]["properties"])
        transaction.delete("true", {"spark.app.id": "job"})

    native.append(rows(1))
    token = requests.get(f"{url}?snapshots=all", headers=headers).json()["config"]["token"]
    job = headers | {"Authorization": f"Bearer {token if has_token else TOKEN}"}
    native.append(rows(2))
    requests.get(f"{url}?snapshots=all", headers=headers)
    native.append(rows(3))
    moved = requests.get(url, headers=job).json()
    status = requests.post(url, json=prepare(catalog, "t", write), headers=job).status_code
    assert (status, ids(native.scan())) in [(200, [2, 3]), (400, [1, 2, 3]), (409, [1, 2, 3])]


def test_a_tables_token_may_do_only_what_its_clients_may(catalog):
    headers = {"Authorization": f"Bearer {READ_TOKEN}", "x-ledgerline-client": "7"}
    headers["x-client-version"] = "Apache Iceberg"
    catalog.lake.create_table("t", SCHEMA)
    url = f"{catalog.url}/v1/namespaces/default/tables/t"
    token = requests.get(f"{url}?snapshots=all", headers=headers).json()["config"]["token"]
    for given, statuses in (token, [200, 403]), (token.replace(READ_TOKEN, "other"), [401, 401]):
        headers["Authorization"] = f"Bearer {given}"
        replies = [requests.request(it, url, headers=headers) for it in ["GET", "DELETE"]]
        assert [reply.status_code for reply in replies] == statuses


@pytest.mark.parametrize("key", [[], ["id"]])
def test_overwrites_that_matched_nothing_conflict_only_within_a_range(catalog, key):
    native = catalog.lake.create_table("t", SCHEMA, key=key, properties=NO_UPSERTS)
    native.append(rows(1))
    first, same, other, of_the_key, appender = (catalog.load("t") for _ in range(5))
    first.overwrite(rows(7, depot="bern"), "depot = 'bern'")
    with pytest.raises((CommitFailedException, ValidationException)):
        same.overwrite(rows(8, depot="bern"), "depot = 'bern'")
    other.overwrite(rows(9, depot="riga"), "depot = 'riga'")
    appender.append(rows(10, depot="bern"))
    if key:
        with pytest.raises(CommitFailedException):
            of_the_key.overwrite(rows(7, depot="turku"), "depot = 'turku'")
    assert ids(native.scan()) == [1, 7, 9, 10]
    catalog.check("t", native.scan())


@pytest.mark.parametrize("old", [[], [1]], ids=["new table", "old table"])
def test_overwrites_that_name_their_ranges_conflict_only_within_them_without_a_key(catalog, old):
    def overwrite(engine, id, depot):
        where = f"depot = '{depot}'"
        engine.overwrite(rows(id, depot=depot), where, {"ledgerline.replaces": where})

    native = catalog.lake.create_table("t", SCHEMA)
    for id in old:
        native.append(rows(id))
    upserter, of_its_row, first, same, other, late = (catalog.load("t") for _ in range(6))
    upserter.upsert(rows(6, depot="turku"), ["id"])
    overwrite(first, 7, "bern")
    overwrite(other, 9, "riga")
    for engine, id, depot in (same, 8, "bern"), (of_its_row, 6, "turku"):
        with pytest.raises((CommitFailedException, ValidationException)):
            overwrite(engine, id, depot)
    with pytest.raises(CommitFailedException):
        late.upsert(rows(7, depot="bern"), ["id"])
    assert ids(native.scan()) == [*old, 6, 7, 9]


@pytest.mark.parametrize("is_first", [False, True])
def test_an_overwrite_of_an_empty_range_conflicts_with_a_native_one_of_it(catalog, is_first):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    engine, transaction = catalog.load("t"), catalog.lake.transaction()
    transaction.table("t").overwrite(rows(8, depot="bern"), where="depot = 'bern'")
    writes = [transaction.commit, lambda: engine.overwrite(rows(7, depot="bern"), "depot = 'bern'")]
    writes.pop(is_first)()
    with pytest.raises((ll.ConflictError, CommitFailedException, ValidationException)):
        writes[0]()
    assert ids(native.scan()) == [1, 7 if is_first else 8]


def test_two_deletes_of_an_empty_range_that_then_append_to_it_conflict(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    first, second = (catalog.load("t").transaction() for _ in range(2))
    for transaction, id in (first, 7), (second, 8):
        transaction.delete("depot = 'bern'")
        transaction.append(rows(id, depot="bern"))
    first.commit_transaction()
    with pytest.raises((CommitFailedException, ValidationException)):
        second.commit_transaction()
    assert ids(native.scan()) == [1, 7]


def test_a_delete_that_matched_nothing_makes_no_version(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    version = native.append(rows(1)).version
    engine = catalog.load("t")
    engine.delete("id = 7")
    assert (native.version(), engine.scan().count()) == (version, 1)
    paths = engine.inspect.files()["file_path"].to_pylist()
    files = [pq.read_table(it.removeprefix("s3://"), filesystem=catalog.store()) for it in paths]
    assert [id for file in files for id in file["id"].to_pylist()] == [1]


def test_two_upserts_of_one_new_row_conflict_though_the_table_has_no_key(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    first, second = (prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"])) for _ in range(2))
    send(catalog, first)
    send(catalog, second)
    assert ids(native.scan()) == [1, 7]


@pytest.mark.parametrize("first", [[7], [1, 7]])
@pytest.mark.parametrize("second", [[7], [6, 7, 8], [2, 7]])
def test_an_upsert_without_a_key_is_refused_however_it_retries(catalog, first, second):
    native = catalog.lake.create_table("t", SCHEMA)
    for id in 1, 2:
        native.append(rows(id))
    stale = catalog.load("t")
    catalog.load("t").upsert(rows(*first, depot="bern"), ["id"])
    with pytest.raises((CommitFailedException, ValidationException)):
        stale.upsert(rows(*second, depot="riga"), ["id"])
    catalog.load("t").upsert(rows(*second, depot="riga"), ["id"])
    assert ids(native.scan()) == sorted({1, 2, *second})


def test_of_upserts_through_two_catalogs_at_one_moment_one_is_saved(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    changes = [prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"])) for _ in range(6)]
    with Catalog(catalog.uri) as other, ThreadPoolExecutor(6) as pool:
        statuses = sorted(pool.map(send, [catalog, other] * 3, changes))
    assert (statuses, ids(native.scan())) == ([204, *[409] * 5], [1, 7])


def test_racing_appends_without_a_key_pass_beside_blind_writes_or_by_a_property(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1, 2))
    beside_blind, beside_an_engine = catalog.load("t"), catalog.load("t")
    native.append(rows(3))
    native.commit([native.stage(rows(4))])
    native.delete("id = 1")
    native.compact(effort="full")
    beside_blind.append(rows(3))
    with pytest.raises(CommitFailedException, match=r"ledgerline\.blind-appends"):
        beside_an_engine.append(rows(5))
    native.configure(properties={"ledgerline.blind-appends": "true"})
    beside_an_engine.append(rows(5))
    assert ids(native.scan()) == [2, 3, 3, 4, 5]


@pytest.mark.parametrize("isolation", [None, "serializable"])
@pytest.mark.parametrize("reads", [True, False])
def test_a_transactions_append_refuses_an_upsert_only_if_it_had_read(catalog, isolation, reads):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    late = prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"]))
    catalog.lake.sql("INSERT INTO t (id) VALUES (7)")
    with catalog.lake.transaction(*filter(None, [isolation])) as transaction:
        if reads:
            transaction.table("t").scan().to_arrow()
        transaction.table("t").append(rows(7))
    assert send(catalog, late) == (409 if reads else 204)


def test_an_upsert_conflicts_with_a_native_insert_of_a_missing_row(catalog):
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    late = prepare(catalog, "t", lambda t: t.upsert(rows(7), ["id"]))
    catalog.lake.sql(
        "INSERT INTO t SELECT 7, 'bern', 1.0 WHERE NOT EXISTS (SELECT 1 FROM t WHERE id = 7)"
    )
    assert send(catalog, late) == 409


def race(catalog, old, first, second, by=None):
    """Two engines' writes of rows that are spelt as words, with a letter for each column.

    A hyphen is a null, and a comma parts the first engine's writes.
    """

    def write(words, by=by):
        cells = [zip("xyz", word, strict=True) for word in words.split()]
        new = pa.Table.from_pylist([{k: v for k, v in row if v != "-"} for row in cells], schema)
        return lambda table: table.upsert(new, list(by)) if by else table.append(new)

    schema = pa.schema(dict.fromkeys("xyz", pa.string()))
    native = catalog.lake.create_table("t", schema)
    native.append({"x": ["gone"]})
    native.delete("true")
    if old:
        write(old, by=None)(catalog.load("t"))
    late = prepare(catalog, "t", write(second))
    for words in first.split(","):
        write(words)(catalog.load("t"))
    return send(catalog, late)


@pytest.mark.parametrize(
    ("old", "first", "second", "by"),
    [
        ("1aa 2ab", "3ac", "4bc", "z"),
        ("", "1aa 2ab", "3bb 4bc", "z"),
        ("1aa 1ab 3ba", "4bb 5ca", "6bb 7bc", "yz"),
        ("1aa 2ab 3ba", "4bb 5ca", "6bb 6bc", "yz"),
        ("1aa 2ab", "3ac, 5ac", "4bc", "z"),
        ("1aa 2ab 8a- 9a-", "3ac", "4bc", "z"),
        ("1aa 1ab 3ba 8a- 9a-", "4bb", "6bb", "yz"),
        ("1aa 2ab 3ba", "4bb 5ca", "6bb 7bc", "yz"),
        ("", "1aa", "2ba", "z"),
        ("1aa 2aa", "3bb", "4cb", "z"),
    ],
)
def test_upserts_conflict_whatever_columns_they_go_by(catalog, old, first, second, by):
    assert race(catalog, old, first, second, by) == 409


def test_upserts_by_three_later_columns_conflict(catalog):
    by = ["day", "depot", "lane"]
    catalog.lake.sql("CREATE TABLE t (entry BIGINT, day BIGINT, depot BIGINT, lane BIGINT)")
    catalog.lake.sql("INSERT INTO t SELECT value, value & 1, value & 2, value & 4 FROM range(7)")
    first, second = catalog.load("t"), catalog.load("t")
    first.upsert(pa.table({"entry": [8], "day": [1], "depot": [2], "lane": [4]}), by)
    with pytest.raises(CommitFailedException):
        second.upsert(pa.table({"entry": [9], "day": [1], "depot": [2], "lane": [4]}), by)
    assert catalog.lake.table("t").scan().count() == 8


def test_two_upserts_by_a_later_column_conflict_though_the_table_has_no_key(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    late = prepare(catalog, "t", lambda t: t.upsert(rows(7, depot="bern"), ["depot"]))
    catalog.load("t").upsert(rows(8, depot="bern"), ["depot"])
    assert send(catalog, late) == 409


@pytest.mark.parametrize("key", [[], ["id"]])
def test_overwrites_of_a_new_table_conflict_only_within_a_range(catalog, key):
    native = catalog.lake.create_table("t", SCHEMA, key=key, properties=NO_UPSERTS)
    first, same, other, appender = (catalog.load("t") for _ in range(4))
    first.overwrite(rows(7, depot="bern"), "depot = 'bern'")
    with pytest.raises((CommitFailedException, ValidationException)):
        same.overwrite(rows(8, depot="bern"), "depot = 'bern'")
    other.overwrite(rows(9, depot="riga"), "depot = 'riga'")
    appender.append(rows(10, depot="bern"))
    assert ids(native.scan()) == [7, 9, 10]


@pytest.mark.parametrize("limit", ["num-retries", "total-timeout-ms"])
def test_overwrites_of_a_new_table_conflict_though_it_allows_no_retry(catalog, limit):
    native = catalog.lake.create_table("t", SCHEMA, properties={f"commit.retry.{limit}": "0"})
    first, second, appender = (catalog.load("t") for _ in range(3))
    first.overwrite(rows(7))
    for write in second.overwrite, appender.append:
        with pytest.raises(CommitFailedException):
            write(rows(8))
    appender.refresh().append(rows(9))
    assert ids(native.scan()) == [7, 9]


@pytest.mark.parametrize("key", [[], ["id"]])
def test_appends_to_a_new_table_at_one_moment_all_pass(catalog, key):
    native = catalog.lake.create_table("t", SCHEMA, key=key, properties=NO_UPSERTS)
    engines = [catalog.load("t") for _ in range(8)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda id: engines[id].append(rows(id)), range(8)))
    assert ids(native.scan()) == list(range(8))


@pytest.mark.parametrize("before", [[1], []], ids=["used", "new"])
def test_two_overwrites_of_one_range_that_matched_nothing_conflict(catalog, before):
    native = catalog.lake.create_table("t", SCHEMA)
    for id in before:
        native.append(rows(id))
    first, second = (
        prepare(catalog, "t", lambda t: t.overwrite(rows(7), "id = 7")) for _ in range(2)
    )
    for change in first, second:
        url = f"{catalog.url}/v1/namespaces/default/tables/t"
        catalog.pyiceberg()._session.post(url, json=change)
    assert ids(native.scan()) == [*before, 7]


@pytest.mark.parametrize("partition_by", [[], ["bucket(2, depot)"]])
def test_a_delete_is_not_retried_past_a_restore(catalog, partition_by):
    native = catalog.lake.create_table("t", SCHEMA, partition_by=partition_by)
    whole = native.append(rows(1, 2, 3)).version
    native.delete("id = 2")
    stale = catalog.load("t")
    native.restore(whole)
    with pytest.raises((CommitFailedException, ValidationException)):
        stale.delete("id in (1, 3)")
    catalog.check("t", native.scan())
    assert ids(native.scan()) == [1, 2, 3]
    catalog.load("t").delete("id in (1, 3)")
    assert ids(native.scan()) == [2]


@pytest.mark.parametrize("isolation", ["write-serializable", "serializable"])
@pytest.mark.parametrize(
    ("rival", "status", "left"),
    [
        (lambda t: t.upsert(rows(7)), 409, [1, 2, 7]),
        (lambda t: t.overwrite(rows(7)), 409, [7]),
        (lambda t: t.restore(2), 409, [1, 2, 7]),
        (lambda t: t.append(rows(7)), 204, [1, 2, 7, 7]),
        (lambda t: t.upsert(rows(6, 8)), 204, [1, 2, 6, 7, 8]),
        (lambda t: t.append(rows(6, 8)), 204, [1, 2, 6, 7, 8]),
        (lambda t: t.overwrite(rows(6, 8)), 204, [6, 7, 8]),
        (lambda t: t.restore(1), 204, [1, 7]),
        (lambda t: t.delete("id = 7"), 204, [1, 2, 7]),
    ],
)
def test_an_append_is_refused_only_for_a_key_that_came_meanwhile(
    catalog, isolation, rival, status, left
):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"], isolation=isolation)
    native.append(rows(1))
    native.append(rows(2, 7))
    native.delete("id = 7")
    change = prepare(catalog, "t", lambda t: t.upsert(rows(7), join_cols=["id"]))
    version = native.version()
    rival(native)
    if isolation == "serializable" and native.version() > version:
        status, left = 409, ids(native.scan())
    assert (send(catalog, change), ids(native.scan())) == (status, left)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upsert sends the same")
def test_an_engines_append_is_not_refused_for_a_racing_write_of_its_key(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1))
    change = prepare(catalog, "t", lambda t: t.append(rows(7)))
    native.upsert(rows(7))
    assert (send(catalog, change), ids(native.scan())) == (200, [1, 7, 7])


def test_of_two_engines_that_upsert_a_new_key_one_is_refused_however_it_retries(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    first, second = catalog.load("t"), catalog.load("t")
    first.upsert(rows(7), join_cols=["id"])
    with pytest.raises(CommitFailedException, match="same key"):
        second.upsert(rows(7, depot="bern"), join_cols=["id"])
    assert native.scan().to_arrow() == rows(7)
    assert native.history()[0].operation == "append"
    assert native.changes(0).to_arrow()["id"].to_pylist() == [7]


@pytest.mark.parametrize(
    ("seconds", "properties", "attempts"),
    [(1, {}, 5), (30, {}, 1), (30, {"commit.retry.total-timeout-ms": "80000"}, 3)],
)
def test_an_append_that_lost_a_key_is_not_retried_for_long(
    catalog, monkeypatch, seconds, properties, attempts
):
    """By the engine's clock, each attempt takes `seconds`."""
    native = catalog.lake.create_table("t", SCHEMA, key=["id"], properties=properties)
    native.append(rows(1))
    stale, waits = catalog.load("t"), []
    native.upsert(rows(7))
    clock = SimpleNamespace(monotonic=itertools.count(0, seconds).__next__, sleep=waits.append)
    monkeypatch.setattr("pyiceberg.table.time", clock)
    with pytest.raises(CommitFailedException, match="same key"):
        stale.append(rows(7))
    assert (len(waits) + 1, ids(native.scan())) == (attempts, [1, 7])


def test_a_staged_table_does_not_keep_the_limit_on_retries_as_its_own(catalog):
    schema = Schema(NestedField(1, "id", LongType(), required=True), identifier_field_ids=[1])
    catalog.pyiceberg().create_table_transaction("default.t", schema).commit_transaction()
    assert "commit.retry.total-timeout-ms" in catalog.load("t").properties
    assert catalog.lake.table("t").settings().properties == {}


def test_a_streams_batches_are_saved_again_once_a_restore_has_undone_them(catalog):
    native = catalog.lake.create_table("t", SCHEMA)

    def send_batches(*numbers):
        for n in numbers:
            summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": str(n)}
            catalog.load("t").append(rows(n), summary)
        return ids(native.scan())

    assert send_batches(0, 1, 2, 2, 1) == [0, 1, 2]
    native.restore(1)
    with pytest.raises(BadRequestError, match="must go on after batch 0"):
        send_batches(3)
    assert send_batches(0, 1, 1, 2, 3) == [0, 1, 2, 3]
    whole = native.version()
    native.restore(0)
    native.restore(whole)
    assert send_batches(0, 1, 2, 3) == [0, 1, 2, 3]
    native.restore(2)
    assert send_batches(0, 1, 2, 3, 3) == [0, 1, 2, 3]


@pytest.mark.parametrize("held", ["/log/", "/data/"], ids=["commit", "copy"])
def test_a_streams_batch_that_raced_a_restore_is_saved_once_when_it_is_replayed(catalog, held):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(8, 9))
    deleted = native.delete("id = 9").version
    native.compact(effort="full")
    is_held, is_let_go = threading.Event(), threading.Event()

    def send_batch(n):
        summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": str(n)}
        catalog.load("t").append(rows(n), summary)
        return ids(native.scan())

    def hold(method, path, forward):
        if method == "PUT" and held in path:
            is_held.set()
            is_let_go.wait(60)
        return forward()

    send_batch(0)
    with gateway(catalog.endpoint, hold) as url, ThreadPoolExecutor(1) as pool:
        slow = ll.open(catalog.uri, {"endpoint": url}, via="direct", timeout=60).table("t")
        restore = pool.submit(slow.restore, deleted)
        assert is_held.wait(60)
        send_batch(1)
        is_let_go.set()
        restore.result()
    assert ids(native.scan()) == [8]
    with pytest.raises(BadRequestError, match="has undone"):
        send_batch(1)
    assert [send_batch(n) for n in (0, 1, 0, 1)] == [[0, 8], *[[0, 1, 8]] * 3]
    catalog.check("t", native.scan())


def test_a_streams_batch_that_outlived_a_racing_restore_is_not_saved_again(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": "0"}
    native.append(rows(8))
    native.append(rows(9))
    batches, lock = [rows(0)], threading.Lock()

    def send_first(method, path, forward):
        with lock:
            if method == "PUT" and "/log/" in path and batches:
                catalog.load("t").append(batches.pop(), summary)
        return forward()

    with gateway(catalog.endpoint, send_first) as url:
        slow = ll.open(catalog.uri, {"endpoint": url}, via="direct", timeout=60).table("t")
        assert slow.restore(1).stopped == ()
    assert ids(native.scan()) == [0, 8]
    catalog.load("t").append(rows(0), summary)
    assert ids(native.scan()) == [0, 8]


@pytest.mark.parametrize("target", ["before", "after"])
def test_a_batch_that_is_saved_again_is_not_doubled_by_a_racing_restore(catalog, target):
    """That restore would bring back the first copy, or hide the second from the next replay."""
    native = catalog.lake.create_table("t", SCHEMA)
    summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": "0"}
    is_held, is_let_go = threading.Event(), threading.Event()

    def hold(method, path, forward):
        if method == "PUT" and "/log/" in path:
            is_held.set()
            is_let_go.wait(60)
        return forward()

    versions = {"before": native.append(rows(8)).version}
    catalog.load("t").append(rows(0), summary)
    versions["after"] = native.version()
    native.restore(versions["before"])
    with gateway(catalog.endpoint, hold) as url, ThreadPoolExecutor(1) as pool:
        slow = ll.open(catalog.uri, {"endpoint": url}, via="direct", timeout=60).table("t")
        restore = pool.submit(slow.restore, versions[target])
        assert is_held.wait(60)
        catalog.load("t").append(rows(0), summary)
        is_let_go.set()
        refusal = restore.exception()
    catalog.load("t").append(rows(0), summary)
    assert ids(native.scan()) == [0, 8]
    assert isinstance(refusal, ll.ConflictError)
    catalog.check("t", native.scan())


def test_a_batch_is_not_saved_again_past_a_restore_that_brings_it_back(catalog, monkeypatch):
    native = catalog.lake.create_table("t", SCHEMA)
    summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": "0"}
    before = native.append(rows(8)).version
    catalog.load("t").append(rows(0), summary)
    targets, lock = [native.version()], threading.Lock()
    native.restore(before)

    def restore_first(method, path, forward):
        if method == "PUT" and "/log/" in path:
            with lock:
                if targets:
                    native.restore(targets.pop())
        return forward()

    with gateway(catalog.endpoint, restore_first) as url:
        monkeypatch.setenv("AWS_ENDPOINT_URL", url)
        catalog.restart()
        catalog.load("t").append(rows(0), summary)
    assert (targets, ids(native.scan())) == ([], [0, 8])


def test_the_batches_before_a_restore_that_came_during_a_replay_are_saved_again(catalog):
    native = catalog.lake.create_table("t", SCHEMA)

    def send_batches(*numbers):
        for n in numbers:
            summary = {"spark.sql.streaming.queryId": "q", "spark.sql.streaming.epochId": str(n)}
            catalog.load("t").append(rows(n), summary)
        return ids(native.scan())

    assert send_batches(0, 1, 2, 0, 1) == [0, 1, 2]
    native.restore(0)
    for later in (2, 1):
        with pytest.raises(BadRequestError, match="must go on from its beginning"):
            send_batches(later)
    assert send_batches(0, 1, 2, 0, 1, 2) == [0, 1, 2]
    native.restore(native.version() - 1)
    assert send_batches(0, 1, 2, 0) == [0, 1, 2]
