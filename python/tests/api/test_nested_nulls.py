"""Every nesting of structs, lists and maps, required or not, with a null at each level."""

import itertools
import subprocess

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from refusals import refused, refused_case

# How each holds a field, and a value of that field.
HOLDERS = {
    "struct": (lambda field: pa.struct([field]), lambda value: {"item": value}),
    "list": (pa.list_, lambda value: [value, value]),
    "fixed": (lambda field: pa.list_(field, 2), lambda value: [value, value]),
    "map": (lambda field: pa.map_(pa.string(), field), lambda value: [("a", value)]),
}


def column(holders, nullables):
    """Its field, and eight rows: one with a null at each level that takes one, and whole ones."""
    kind, values = pa.int64(), [7]
    for holder, nullable in zip(reversed(holders), nullables, strict=True):
        hold, wrap = HOLDERS[holder]
        kind = hold(pa.field("item", kind, nullable))
        values = [wrap(value) for value in values + [None] * nullable]
    return pa.field(f"{holders}{nullables}", kind), ([*values, None] * 4)[:8]


def nestings(outermost):
    inner = itertools.product(HOLDERS, repeat=2)
    shapes = itertools.product(inner, itertools.product([False, True], repeat=3))
    fields, values = zip(*(column((outermost, *a), b) for a, b in shapes), strict=True)
    return pa.table([range(8), *values], pa.schema([("id", pa.int64()), *fields]))


def rows_of(result):
    return sorted(result.to_arrow().to_pylist(), key=lambda row: row["id"])


@pytest.mark.parametrize("outermost", HOLDERS)
def test_what_lies_under_a_null_is_read_and_rewritten(outermost):
    lake, given = ll.open("memory://"), nestings(outermost)
    table = lake.create_table("nested", given.schema)
    table.append(given.slice(0, 5))
    table.append(given.slice(5))
    assert rows_of(table.scan()) == given.to_pylist()
    table.update({"id": "id"}, where="id % 2 = 0")
    lake.sql("UPDATE nested SET id = id WHERE id % 3 = 0")
    table.compact(sort_by=["id"])
    assert rows_of(lake.sql("SELECT * FROM nested")) == given.to_pylist()


@pytest.mark.parametrize("outermost", HOLDERS)
def test_what_lies_under_a_null_is_imported(outermost, tmp_path):
    lake, given = ll.open("memory://"), nestings(outermost)
    pq.write_table(given, tmp_path / "rows.parquet")
    lake.import_files("nested", str(tmp_path))
    assert rows_of(lake.table("nested").scan()) == given.to_pylist()


@pytest.mark.parametrize(
    "value", [{"part": None}, {"part": {"pair": None}}, {"part": {"pair": [1]}}]
)
def test_a_null_beside_it_excuses_nothing(value):
    part = pa.struct([pa.field("pair", pa.list_(pa.int64(), 2), nullable=False)])
    schema = pa.schema([("whole", pa.struct([pa.field("part", part, nullable=False)]))])
    table = ll.open("memory://").create_table("nested", schema)
    with pytest.raises(ll.InvalidInputError):
        table.append({"whole": [None, value, {"part": {"pair": [1, 2]}}]})
    assert table.version() == 0


@pytest.mark.parametrize("outermost", HOLDERS)
def test_what_lies_under_a_null_is_read_from_json(outermost, lake, folder, tmp_path):
    given, file = nestings(outermost), tmp_path / "rows.jsonl"
    lake.create_table("nested", given.schema).append(given)
    copy, run = lake.create_table("copy", given.schema), [command(), "--lake", folder]
    file.write_bytes(subprocess.check_output([*run, "scan", "nested", "--format", "jsonl"]))
    subprocess.run([*run, "append", "copy", file], check=True)
    assert rows_of(copy.scan()) == given.to_pylist()


@pytest.mark.parametrize("outermost", HOLDERS)
def test_a_scalar_with_nulls_is_a_value_of_update(outermost):
    given = nestings(outermost)
    table = ll.open("memory://").create_table("nested", given.schema)
    table.append(given.slice(0, 1))
    for row, expected in enumerate(given.to_pylist()[:5]):
        table.update({name: given[name][row] for name in given.column_names})
        assert rows_of(table.scan()) == [expected]


REQUIRED = pa.field("item", pa.float64(), nullable=False)
POINTS = pa.table(
    {
        "id": [1, 2],
        "pair": pa.array([[1, -0.0], None], pa.list_(REQUIRED, 2)),
        "free": pa.array([[1, 2], None], pa.list_(pa.int64(), 2)),
        "many": pa.array([[1, 0], None], pa.list_(REQUIRED)),
        "one": pa.array([{"item": 1}, None], pa.struct([REQUIRED])),
    }
)


@pytest.fixture
def points(lake):
    table = lake.create_table("points", POINTS.schema)
    table.append(POINTS)
    return table


@pytest.mark.parametrize(
    "value",
    [
        "flatten([free, free])",
        "flatten([pair])",
        "array_has(pair, 0e0)",
        "array_sort(pair)",
        "array_resize(many, 3)[1:2]",
        "pair = many",
        "free::TEXT",
        "[one, {'item': 2e0}]",
        "coalesce(one, {'item': 2e0})",
    ],
)
def test_a_null_over_fixed_or_required_parts_gives_what_duckdb_does(lake, points, value):
    query, db = f"SELECT {value} AS it FROM points ORDER BY id", duckdb.connect()
    db.register("points", POINTS)
    assert lake.sql(query).to_arrow().to_pylist() == db.sql(query).to_arrow_table().to_pylist()


@pytest.mark.parametrize("first", ["many", "array_reverse(many)"])
def test_a_recursive_query_carries_required_parts(lake, points, first):
    query = f"""WITH RECURSIVE steps AS (
        SELECT 1 AS step, id, {first} AS rest, one FROM points UNION ALL
        SELECT step + 1, id, array_reverse(rest), coalesce(one, one) FROM steps WHERE step < 3
    ) SELECT * FROM steps ORDER BY step, id"""
    db = duckdb.connect()
    db.register("points", POINTS)
    assert lake.sql(query).to_arrow().to_pylist() == db.sql(query).to_arrow_table().to_pylist()


def test_sql_stores_a_null_list_where_items_are_required(lake, points):
    lake.sql("INSERT OVERWRITE points (id, many) SELECT id, pair FROM points")
    assert [row["many"] for row in rows_of(points.scan())] == [[1, 0], None]


def test_sql_writes_a_struct_with_a_required_field(lake, points):
    lake.sql("INSERT INTO points (id, one) VALUES (3, {'item': 3}), (4, NULL)")
    points.update({"one": "CASE WHEN id = 2 THEN {'item': id} ELSE one END"})
    found = [row["one"] for row in rows_of(points.scan())]
    assert found == [{"item": 1}, {"item": 2}, {"item": 3}, None]


@pytest.mark.parametrize(
    ("name", "value", "text"),
    [
        ("one", "{'item': nullif(id, 2)}", "{}"),
        ("pair", "[1, nullif(id, 2)]", "[1, null]"),
        ("many", "array_append(many, NULL)", "[null]"),
    ],
)
def test_a_null_in_a_required_part_is_refused(lake, points, folder, tmp_path, name, value, text):
    with pytest.raises(ll.InvalidInputError, match="null"):
        lake.sql(f"UPDATE points SET {name} = {value}")
    (tmp_path / "row.jsonl").write_text(f'{{"{name}": {text}}}')
    append = [command(), "--lake", folder, "append", "points", tmp_path / "row.jsonl"]
    assert "null" in subprocess.run(append, capture_output=True, text=True).stderr
    assert points.version() == 1


@refused("Cannot cast to FixedSizeList(2)")
def test_sql_stores_a_null_list_as_a_fixed_one_with_another_within(lake):
    values = [None, [{"pair": [1, 2]}]]
    lake.create_table("free", pa.table({"v": values}).schema).append({"v": values})
    kind = pa.list_(pa.struct({"pair": pa.list_(pa.int64(), 2)}), 1)
    table = lake.create_table("fixed", pa.schema({"v": kind}))
    lake.sql("INSERT INTO fixed SELECT * FROM free")
    assert table.scan().to_arrow()["v"].to_pylist() == values


@pytest.mark.parametrize(
    "condition",
    [
        refused_case("(MAP {1: 7})[id] = 7", "arguments to be scalars"),
        refused_case("{'a': id, 'b': 2} = (1, 2)", "Unsupported CAST from Struct"),
        refused_case("array_has(free, '1')", "Failed to coerce arguments"),
        refused_case("array_remove([{'a': id}], {'a': 1}) = []", "Nested comparison"),
        refused_case("map_extract(MAP {1: 7}, id = 1) = [7]", "cast the Boolean"),
    ],
)
def test_a_condition_on_parts_that_duckdb_answers_is_not_refused(points, condition):
    assert points.scan(where=condition).count() == 1


@refused("Unsupported CAST from Map")
def test_sql_casts_a_map_of_structs(lake):
    kind = pa.map_(pa.int32(), pa.struct({"a": pa.int64()}))
    table = lake.create_table("maps", pa.schema({"v": kind}))
    lake.sql("INSERT INTO maps SELECT MAP {1: {'a': 2}}")
    assert table.scan().to_arrow()["v"].to_pylist() == [[(1, {"a": 2})]]


@refused("cast the non-recursive term")
@pytest.mark.parametrize(
    ("first", "then"), [("many", "array_append(v, id)"), ("one", "{'item': id::DOUBLE}")]
)
def test_a_recursive_query_builds_new_values_for_required_parts(lake, points, first, then):
    query = f"""WITH RECURSIVE steps AS (
        SELECT 1 AS step, id, {first} AS v FROM points UNION ALL
        SELECT step + 1, id, {then} FROM steps WHERE step < 3
    ) SELECT * FROM steps ORDER BY step, id"""
    db = duckdb.connect()
    db.register("points", POINTS)
    expected = db.sql(query).to_arrow_table().to_pylist()
    assert lake.sql(query).to_arrow().to_pylist() == expected
