"""Engines' commits become ordinary commits, and conflict as those do."""

import time

import ledgerline as ll
import pyarrow as pa
import pytest
import requests
from conftest import SCHEMA, ids, rows, wait_until
from pyiceberg.exceptions import (
    BadRequestError,
    NamespaceAlreadyExistsError,
    NamespaceNotEmptyError,
    NoSuchNamespaceError,
    RESTError,
    TableAlreadyExistsError,
)
from pyiceberg.table import CommitTableRequest
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType, StringType

from engines import TOKEN, by_id, racing


def prepare(catalog, name, write):
    """The request that `write(transaction)` would send, with its files written."""
    transaction = catalog.load(name).transaction()
    write(transaction)
    request = CommitTableRequest(
        identifier={"namespace": ["default"], "name": name},
        requirements=transaction._requirements,
        updates=transaction._updates,
    )
    return request.model_dump(mode="json")


def send(catalog, *changes):
    """Commits with no help from the engine's own retries and checks."""
    url, headers = f"{catalog.url}/v1/transactions/commit", {"Authorization": f"Bearer {TOKEN}"}
    return requests.post(url, json={"table-changes": changes}, headers=headers).status_code


def test_create_write_rename_drop(catalog):
    client, lake = catalog.pyiceberg(), catalog.lake
    client.create_namespace("sales")
    table = client.create_table("sales.t", SCHEMA, properties={"team": "north"})
    with pytest.raises(TableAlreadyExistsError):
        client.create_table("sales.t", SCHEMA)
    native = lake.table("sales.t")
    table.append(rows(1, 2, 3))
    table.append(rows(4, 5, depot="bern"))
    native.delete("id = 1")
    table.refresh().delete("id = 2")
    assert ids(native.scan()) == [3, 4, 5]
    table = catalog.load("t", "sales")
    table.overwrite(rows(6, depot="bern"), "depot = 'bern'")
    table.upsert(rows(3, 7, depot="riga"), join_cols=["id"])
    assert ids(native.scan(where="depot = 'riga'")) == [3, 7]
    catalog.check("t", native.scan(), namespace="sales")
    native.compact()
    table.refresh().overwrite(rows(9))
    assert (ids(native.scan()), native.scan().count()) == ([9], 1)
    native.vacuum(full=True)
    native.verify()
    assert native.settings().properties == {"team": "north"}

    client.rename_table("sales.t", "default.u")
    assert lake.tables() == ["u"]
    client.purge_table("default.u")
    assert lake.tables() == []


def test_namespaces_outlive_the_server(catalog):
    catalog.pyiceberg().create_namespace("sales.north", {"owner": "ada", "floor": "2"})
    catalog.lake.create_table("native.t", SCHEMA)
    catalog.restart()
    client = catalog.pyiceberg()
    assert client.list_namespaces() == [("default",), ("native",), ("sales",)]
    assert client.list_namespaces("sales") == [("sales", "north")]
    report = client.update_namespace_properties("sales.north", {"floor", "x"}, {"owner": "bo"})
    assert (report.removed, report.missing) == (["floor"], ["x"])
    assert client.load_namespace_properties("sales.north") == {"owner": "bo"}
    with pytest.raises(NamespaceAlreadyExistsError):
        client.create_namespace("native")
    for name in ["sales", "native"]:
        with pytest.raises(NamespaceNotEmptyError):
            client.drop_namespace(name)
    client.drop_namespace("sales.north")
    with pytest.raises((NoSuchNamespaceError, RESTError), match="Namespace does not exist"):
        client.create_table("sales.north.t", SCHEMA)


def test_comments_and_an_order_follow_their_columns(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    catalog.load("t").update_schema().update_column("kg", doc="gross").commit()
    order = catalog.load("t").update_sort_order()
    order.asc("kg", IdentityTransform()).desc("depot", IdentityTransform()).commit()
    native.rename_column("kg", "weight")
    native.drop_column("depot")
    table = catalog.load("t")
    weight = table.schema().find_field("weight")
    assert weight.doc == "gross"
    assert [by.source_id for by in table.sort_order().fields] == [weight.field_id]


def test_create_with_rows(catalog):
    with catalog.pyiceberg().create_table_transaction("default.t", SCHEMA) as transaction:
        transaction.append(rows(1, 2))
        assert catalog.lake.tables() == []
    assert ids(catalog.lake.table("t").scan()) == [1, 2]
    assert [entry.operation for entry in catalog.lake.table("t").history()] == ["append", "create"]


def test_duckdb_creates_and_inserts(catalog):
    catalog.lake.create_table("a", SCHEMA).append(rows(1))
    catalog.duckdb(TOKEN, ", STAGE_CREATE_TABLES false").execute("""
        CREATE TABLE lake.default.b AS SELECT 2 AS id;
        BEGIN;
        INSERT INTO lake.default.a VALUES (3, 'oslo', 1);
        INSERT INTO lake.default.b VALUES (4);
        COMMIT""")
    assert [ids(catalog.lake.table(name).scan()) for name in "ab"] == [[1, 3], [2, 4]]


def test_schema_changes(catalog):
    native = catalog.lake.create_table(
        "t", pa.schema({"id": pa.int32(), "a": pa.string(), "b": pa.string()})
    )
    native.append(pa.table({"id": [1], "a": ["x"], "b": ["y"]}))
    with catalog.load("t").update_schema() as schema:
        schema.rename_column("a", "c").delete_column("b").add_column("d", StringType())
        schema.update_column("id", LongType())
    assert native.scan().to_arrow().to_pylist() == [{"id": 1, "c": "x", "d": None}]
    assert native.schema.field("id").type == pa.int64()


@pytest.mark.parametrize(
    "change, undo",
    [
        (lambda it: it.add_column("n", LongType()), lambda it: it.delete_column("n")),
        (lambda it: it.rename_column("kg", "n"), lambda it: it.rename_column("n", "kg")),
        (lambda it: it.move_first("kg"), lambda it: it.move_after("kg", "depot")),
    ],
    ids=["added", "renamed", "moved"],
)
def test_a_change_of_columns_can_be_undone(catalog, change, undo):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    for step in [change, undo]:
        step(catalog.load("t").update_schema()).commit()
    catalog.load("t").append(rows(2))
    assert by_id(native.scan().to_arrow()) == rows(1, 2).to_pylist()
    assert native.schema.names == SCHEMA.names
    catalog.check("t", native.scan())


def test_an_earlier_schema_brings_back_no_dropped_column_and_replaces_no_table(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))

    def go_back(to, asserted):
        known = [{"type": "assert-current-schema-id", "current-schema-id": id} for id in asserted]
        updates = [{"action": "set-current-schema", "schema-id": to}]
        name = {"namespace": ["default"], "name": "t"}
        catalog.load("t")
        return send(catalog, {"identifier": name, "requirements": known, "updates": updates})

    catalog.load("t")
    native.rename_column("kg", "n")
    assert [go_back(0, []), go_back(1, [1])] == [406, 406]
    native.drop_column("n")
    assert [go_back(0, [1]), go_back(0, [2])] == [409, 406]
    assert native.schema.names == ["id", "depot"]


@pytest.mark.parametrize("part", ["element", "value"])
def test_members_change_within_lists_and_maps(catalog, part):
    def holding(item):
        return [item] if part == "element" else [("k", item)]

    item = pa.struct({"a": pa.int32(), "b": pa.string(), "c": pa.string()})
    kind = pa.list_(item) if part == "element" else pa.map_(pa.string(), item)
    native = catalog.lake.create_table("t", pa.schema({"id": pa.int64(), "v": kind}))
    row = {"id": 1, "v": holding({"a": 1, "b": "x", "c": "y"})}
    native.append(pa.Table.from_pylist([row], native.schema))
    with catalog.load("t").update_schema() as schema:
        schema.update_column(("v", part, "a"), LongType()).rename_column(("v", part, "b"), "d")
        schema.delete_column(("v", part, "c")).add_column(("v", part, "e"), StringType())
    row["v"] = holding({"a": 1, "d": "x", "e": None})
    assert native.scan().to_arrow().to_pylist() == [row]
    assert catalog.load("t").scan().to_arrow().to_pylist() == [row]


def test_one_commit_adds_columns_at_several_depths(catalog):
    place = pa.struct({"x": pa.int64()})
    native = catalog.lake.create_table("t", pa.schema({"id": pa.int64(), "a": place, "b": place}))
    native.append([{"id": 1, "a": {"x": 2}, "b": {"x": 3}}])
    with catalog.load("t").update_schema() as schema:
        for path in ["n", ("b", "y"), ("a", "z")]:
            schema.add_column(path, LongType())
        schema.delete_column("b.x")
    row = {"id": 1, "a": {"x": 2, "z": None}, "b": {"y": None}, "n": None}
    assert native.scan().to_arrow().to_pylist() == [row]
    catalog.check("t", native.scan())


def test_a_swap_of_names_is_not_called_a_race(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    swap = catalog.load("t").update_schema().rename_column("id", "kg").rename_column("kg", "id")
    with pytest.raises(RESTError, match="rename that one first"):
        swap.commit()
    assert native.version() == 0


@pytest.mark.parametrize(
    "how", [{"key": ["id"]}, {"properties": {"ledgerline.blind-appends": "true"}}]
)
def test_appends_are_never_refused(catalog, how):
    native = catalog.lake.create_table("t", SCHEMA, **how)
    changes = [prepare(catalog, "t", lambda t, n=n: t.append(rows(-n))) for n in range(1, 6)]
    with racing(lambda n: native.append(rows(n))) as done:
        assert [send(catalog, change) for change in changes] == [204] * 5
    assert ids(native.scan()) == [-5, -4, -3, -2, -1, *done]


def test_no_native_append_refuses_an_engines_in_a_table_without_a_key(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    with racing(lambda n: native.append(rows(n))) as done:
        for n in range(1, 6):
            change = prepare(catalog, "t", lambda t, n=n: t.append(rows(-n)))
            before = len(done)
            wait_until(lambda before=before: len(done) > before)
            assert send(catalog, change) == 204
    assert ids(native.scan()) == [-5, -4, -3, -2, -1, *done]


def test_a_repeated_commit_adds_nothing_and_is_not_called_a_failure(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    change = prepare(catalog, "t", lambda t: t.append(rows(1)))
    assert [send(catalog, change), send(catalog, change)] == [204, 204]
    assert ids(native.scan()) == [1]


def rewrite(transaction):
    """Replaces the file of rows 1 to 3, and brings in a new key. It claims no range."""
    transaction.overwrite(rows(8), "id = 1", {"ledgerline.replaces": "false"})


@pytest.mark.parametrize(
    ("isolation", "rival", "status", "left"),
    [
        ("write-serializable", lambda t: t.delete("id = 2"), 409, [1, 3, 4, 5]),
        ("write-serializable", lambda t: t.upsert(rows(8)), 409, [1, 2, 3, 4, 5, 8]),
        ("write-serializable", lambda t: t.restore(1), 409, [1, 2, 3]),
        ("write-serializable", lambda t: t.delete("id = 4"), 204, [2, 3, 5, 8]),
        ("write-serializable", lambda t: t.append(rows(6)), 204, [2, 3, 4, 5, 6, 8]),
        ("write-serializable", lambda t: t.compact(), 204, [2, 3, 4, 5, 8]),
        ("serializable", lambda t: t.append(rows(6)), 409, [1, 2, 3, 4, 5, 6]),
    ],
    ids=["same file", "same key", "restore", "other file", "append", "compact", "serializable"],
)
def test_a_rewrite_after_a_rival(catalog, isolation, rival, status, left):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"], isolation=isolation)
    native.append(rows(1, 2, 3))
    native.append(rows(4, 5))
    change = prepare(catalog, "t", rewrite)
    rival(native)
    catalog.restart()
    assert send(catalog, change) == status
    assert (ids(native.scan()), native.scan().count()) == (left, len(left))
    catalog.check("t", native.scan())


@pytest.mark.parametrize("says_range", [False, True])
@pytest.mark.parametrize(
    ("rival", "is_in_range"),
    [
        (lambda t: t.upsert(rows(6, depot="bern")), True),
        (lambda t: t.update({"depot": "'bern'"}, "id = 4"), True),
        (lambda t: t.upsert(rows(6)), False),
    ],
    ids=["new key", "moved in", "elsewhere"],
)
def test_an_overwrite_after_a_change_of_other_rows(catalog, rival, is_in_range, says_range):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1, 2, depot="bern"))
    native.append(rows(4))
    where = "depot = 'bern'"
    said = {"ledgerline.replaces": where} if says_range else {}
    change = prepare(catalog, "t", lambda t: t.overwrite(rows(3, depot="bern"), where, said))
    rival(native)
    is_saved = says_range and not is_in_range
    assert send(catalog, change) == (204 if is_saved else 409)
    assert (3 in ids(native.scan())) == is_saved


def test_upserts_that_match_nothing_claim_their_keys(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1))

    def upsert(id):
        return prepare(catalog, "t", lambda t: t.upsert(rows(id), join_cols=["id"]))

    upserts = [upsert(2), upsert(3), upsert(3), upsert(4)]
    native.upsert(rows(2))
    statuses = [send(catalog, change) for change in upserts]
    assert (statuses, ids(native.scan())) == ([409, 204, 409, 204], [1, 2, 3, 4])


def test_an_overwrite_passes_appends_and_stops_a_stale_upsert(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1, 2))
    overwrite = prepare(catalog, "t", lambda t: t.overwrite(rows(3)))
    append = prepare(catalog, "t", lambda t: t.append(rows(5)))
    same_key = prepare(catalog, "t", lambda t: t.append(rows(3)))
    with pytest.raises(ll.ConflictError), catalog.lake.transaction() as transaction:
        transaction.table("t").upsert(rows(6), since=1)
        native.append(rows(4))
        statuses = send(catalog, overwrite), send(catalog, append), send(catalog, same_key)
    assert (statuses, ids(native.scan())) == ((204, 204, 409), [3, 4, 5])


def test_a_rewrite_is_judged_by_what_it_read_and_not_by_its_parent(catalog):
    """As from an engine that moves its snapshot past a delete, and checks nothing."""
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1, 2, 3))
    read = catalog.load("t").properties
    native.delete("id = 2")

    def moved(transaction):
        transaction._table.metadata.properties.update(read)
        rewrite(transaction)

    assert send(catalog, prepare(catalog, "t", moved)) == 409
    assert send(catalog, prepare(catalog, "t", rewrite)) == 204


def test_a_native_delete_after_a_rewrite_of_its_row(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1, 2, 3))
    native.append(rows(4))
    with pytest.raises(ll.ConflictError), catalog.lake.transaction() as transaction:
        transaction.table("t").delete("id = 2")
        catalog.load("t").delete("id = 1")
    assert ids(native.scan()) == [2, 3, 4]


def test_several_tables_commit_together_or_not_at_all(catalog):
    a, b = (catalog.lake.create_table(name, SCHEMA) for name in "ab")
    b.append(rows(1, 2, 3))

    def both():
        return prepare(catalog, "a", lambda t: t.append(rows(1))), prepare(catalog, "b", rewrite)

    changes = both()
    b.delete("id = 2")
    assert (send(catalog, *changes), ids(a.scan())) == (409, [])
    assert (send(catalog, *both()), ids(a.scan()), ids(b.scan())) == (204, [1], [3, 8])


def test_files_of_another_table_cannot_be_added(catalog):
    lake = catalog.lake
    lake.create_table("t", SCHEMA)
    lake.create_table("secret", SCHEMA)
    catalog.load("secret").append(rows(1))
    [task] = catalog.load("secret").scan().plan_files()

    def steal(transaction):
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(task.file)

    assert send(catalog, prepare(catalog, "t", steal)) == 400
    assert lake.table("t").version() == 0


def test_what_cannot_be_mapped_is_refused(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    native.append(rows(1))
    with pytest.raises(RESTError, match="no branches or tags"):
        catalog.load("t").manage_snapshots().create_tag(1, "first").commit()
    with pytest.raises(RESTError, match="partitions are fixed"):
        catalog.load("t").update_spec().add_identity("depot").commit()
    with pytest.raises(RESTError, match="decides the property"):
        catalog.load("t").transaction().set_properties({"gc.enabled": "true"}).commit_transaction()
    with pytest.raises(BadRequestError, match="read-only"):
        catalog.load("t@v1").append(rows(2))
    assert native.version() == 1


def test_a_rewrite_of_a_version_that_has_expired_is_a_conflict(catalog):
    native = catalog.lake.create_table("t", SCHEMA, key=["id"], retention=1)
    read = native.append(rows(1, 2, 3)).version
    change = prepare(catalog, "t", rewrite)
    native.upsert(rows(4))
    native.upsert(rows(5))
    for _ in range(60):
        time.sleep(1)
        native.vacuum()
        try:
            native.scan(version=read + 1)
        except ll.ExpiredError:
            break
    assert send(catalog, change) == 409
    assert ids(native.scan()) == [1, 2, 3, 4, 5]
