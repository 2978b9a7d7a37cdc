"""PyIceberg mistakes nulls in its filters and in lists of structs. It is right, or refused."""

import pyarrow as pa
import pytest
from conftest import ids
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import BadRequestError, RESTError

from engines import by_id

REPLACES = "ledgerline.replaces"
NUMBERS = pa.table({"id": [1, 2, 3], "v": pa.array([1, None, 3], pa.int32())})
STRUCT = pa.struct({"n": pa.int64()})
OUTER = pa.struct({"in": pa.list_(STRUCT)})
LISTS = pytest.mark.parametrize(
    "values",
    [
        pa.array([[{"n": 1}], [], None], pa.list_(STRUCT)),
        pa.array([[("a", {"n": 1})], [], None], pa.map_(pa.string(), STRUCT)),
        pa.array([[{"in": [{"n": 1}]}], [{"in": []}], [{"in": None}]], pa.list_(OUTER)),
        pa.array([{"in": [{"n": 1}]}, {"in": []}, {"in": None}], OUTER),
    ],
    ids=["list", "map", "in a list", "in a struct"],
)


def filled(catalog, rows, rows_per_file=3, **settings):
    table = catalog.lake.create_table("t", rows.schema, **settings)
    for batch in rows.to_batches(rows_per_file):
        table.append(batch)
    return table


@pytest.mark.parametrize("rows_per_file", [1, 3])
@pytest.mark.parametrize(
    "where", ["v = 1 or (v is null and id = 0)", "v = 1 or id = 2", f"v < {2**40}", "v != 1"]
)
def test_a_delete_beside_a_null_takes_just_its_rows_or_is_refused(catalog, where, rows_per_file):
    table = filled(catalog, NUMBERS, rows_per_file)
    left = sorted({1, 2, 3} - set(ids(table.scan(where=where))))
    with pytest.raises(BadRequestError, match=f"Repeat the filter.*{REPLACES}"):
        catalog.load("t").delete(where)
    try:
        catalog.load("t").delete(where, {REPLACES: where})
    except BadRequestError as error:
        assert "did not take just the rows" in str(error)
        left = [1, 2, 3]
    assert ids(table.scan()) == left


def test_a_delete_that_misses_its_only_row_beside_a_null_is_refused(catalog):
    table, where = filled(catalog, NUMBERS), "v = 7 or id = 2"
    for given in {}, {REPLACES: "false"}, {REPLACES: where}, {REPLACES: "abs(id) = 7"}:
        with pytest.raises(BadRequestError, match="beside a null"):
            catalog.load("t").delete(where, given)
    assert table.version() == 1


def test_a_null_member_of_a_struct_calls_for_the_filter_too(catalog):
    table = filled(catalog, pa.table({"id": [1, 2], "s": [{"n": 1}, {"n": None}]}))
    with pytest.raises(BadRequestError, match="Repeat the filter"):
        catalog.load("t").delete("id = 1")
    catalog.load("t").delete("id = 1", {REPLACES: "s.n = 1"})
    assert ids(table.scan()) == [2]


def test_writes_that_give_their_filter_pass_beside_a_null(catalog):
    table = filled(catalog, NUMBERS)
    table.append({"id": [4, 5, 6]})
    table.delete("id = 4")
    engine = catalog.load("t")
    engine.delete("id = 7", {REPLACES: "id = 7"})
    engine.delete("id in (1, 4, 5)", {REPLACES: "id in (1, 4, 5)"})
    assert ids(table.scan()) == [2, 3, 6]
    engine.overwrite(NUMBERS.slice(0, 2), "id < 3", {REPLACES: "id < 3"})
    assert ids(table.scan()) == [1, 2, 3, 6]
    with engine.transaction() as transaction:
        for where in "v = 1", "id = 2":
            transaction.delete(where, {REPLACES: where})
    assert ids(table.scan()) == [3, 6]
    engine.overwrite(NUMBERS, snapshot_properties={REPLACES: "true"})
    table.delete("v is null")
    engine.refresh().delete("id = 1")
    assert ids(table.scan()) == [3]


@pytest.fixture(params=["sqlite", "ledgerline"])
def anywhere(request, tmp_path):
    """A table with a null, in PyIceberg's own catalog and in a lake."""
    if request.param == "ledgerline":
        catalog = request.getfixturevalue("catalog")
        filled(catalog, NUMBERS, key=["id"])
        return catalog.load("t")
    own = SqlCatalog("own", uri=f"sqlite:///{tmp_path}/own.db", warehouse=tmp_path.as_uri())
    own.create_namespace("default")
    table = own.create_table("default.t", NUMBERS.schema)
    table.append(NUMBERS)
    return table


@pytest.mark.parametrize(
    ("where", "wrong"), [("v not in (1, 2)", [2, 3]), (f"v < {2**40}", [1, 2, 3])]
)
def test_pyicebergs_scan_gives_a_null_that_its_filter_leaves_out(anywhere, where, wrong):
    """The row 2 has the null. No filter of a scan reaches a catalog."""
    assert ids(anywhere.scan(row_filter=where)) == wrong


def test_pyicebergs_overwrite_leaves_a_row_that_it_should_take(anywhere):
    """The row 2 should go. It keeps every key that it takes, so it looks like an upsert."""
    anywhere.overwrite(NUMBERS.slice(0, 1).cast(anywhere.schema().as_arrow()), "v = 1 or id = 2")
    assert ids(anywhere.scan()) == [1, 2, 3]


def test_an_upsert_by_key_needs_no_filter_beside_a_null(catalog):
    table = filled(catalog, NUMBERS, key=["id"])
    catalog.load("t").upsert(pa.table({"id": [1, 4], "v": [7, None]}, table.schema), ["id"])
    assert [row["v"] for row in by_id(table.scan().to_arrow())] == [7, None, 3, None]
    with pytest.raises(BadRequestError, match="Repeat the filter"):
        catalog.load("t").delete("id = 2")


@LISTS
def test_a_table_is_refused_just_while_it_has_a_null_list_of_structs(catalog, values):
    rows = pa.table({"id": [1, 2, 3], "v": values})
    table = filled(catalog, rows)
    for name in "t", "t@v1":
        with pytest.raises(RESTError, match="would read the nulls"):
            catalog.load(name)
        table.delete("id = 3")
    catalog.load("t").delete("id = 1")
    assert by_id(table.scan().to_arrow()) == by_id(rows)[1:2]
    assert by_id(catalog.load("t").scan().to_arrow()) == by_id(rows)[1:2]
    table.restore(1)
    with pytest.raises(RESTError, match="would read the nulls"):
        catalog.load("t")
    assert by_id(catalog.duckdb().sql("FROM lake.default.t").to_arrow_table()) == by_id(rows)


@LISTS
@pytest.mark.parametrize("end", ["delete", "compact", "drop"])
def test_an_older_snapshot_with_a_null_list_of_structs_cannot_be_read(catalog, values, end):
    rows = pa.table({"id": [1, 2, 3], "v": values})
    table = filled(catalog, rows.slice(0, 2))
    catalog.load("t")
    table.append(rows.slice(2))
    catalog.duckdb().sql("SELECT id FROM lake.default.t").fetchall()
    table.drop_column("v") if end == "drop" else table.delete("id = 3")
    if end == "compact":
        table.compact(effort="full")
    engine = catalog.load("t")
    assert by_id(engine.scan().to_arrow()) == by_id(table.scan().to_arrow())
    assert by_id(engine.scan(snapshot_id=1).to_arrow()) == by_id(rows)[:2]
    with pytest.raises(FileNotFoundError, match="null-lists"):
        engine.scan(snapshot_id=2).to_arrow()


@LISTS
def test_nor_can_an_append_of_one_that_was_deleted_since(catalog, values):
    rows = pa.table({"id": [1, 2, 3], "v": values})
    table = filled(catalog, rows.slice(0, 1))
    catalog.load("t")
    table.append(rows.slice(1, 1))
    assert ids(catalog.load("t").incremental_append_scan(from_snapshot_id_exclusive=1)) == [2]
    table.append(rows.slice(2))
    table.delete("id = 3")
    with pytest.raises(FileNotFoundError, match="null-lists"):
        catalog.load("t").incremental_append_scan(from_snapshot_id_exclusive=1).to_arrow()


@LISTS
def test_the_answer_to_a_commit_shows_no_null_list_that_raced_it(catalog, values):
    rows = pa.table({"id": [1, 2, 3], "v": values})
    table = filled(catalog, rows.slice(0, 1))
    engine = catalog.load("t")
    table.append(rows.slice(2))
    engine.append(rows.take([0]))
    assert ids(table.scan()) == [1, 1, 3]
    with pytest.raises(FileNotFoundError, match="null-lists"):
        engine.scan().to_arrow()


@LISTS
def test_a_null_list_of_structs_is_not_saved_as_an_empty_one(catalog, values):
    rows = pa.table({"id": [1, 2, 3], "v": values})
    table = filled(catalog, rows.slice(0, 1))
    with pytest.raises(BadRequestError, match=r"ledgerline\.empty-lists"):
        catalog.load("t").append(rows.take([2]))
    creation = catalog.pyiceberg().create_table_transaction("default.u", rows.schema)
    creation.append(rows.take([2]))
    with pytest.raises(BadRequestError, match=r"ledgerline\.empty-lists"):
        creation.commit_transaction()
    catalog.load("t").append(rows.take([1]), {"ledgerline.empty-lists": "true"})
    assert by_id(table.scan().to_arrow()) == by_id(rows)[:2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it also gives the row 1")
def test_pyiceberg_leaves_out_the_nulls_of_a_column_that_a_file_lacks(catalog):
    table = catalog.lake.create_table("t", pa.schema({"id": pa.int64()}))
    table.append({"id": [1]})
    table.add_column(pa.field("w", pa.int64()))
    table.append({"id": [2, 3], "w": [1, 5]})
    assert ids(catalog.load("t").scan("w <> 1")) == [3]
