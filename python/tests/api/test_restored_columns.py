"""A copy that follows `changes` ends with the table's rows, though restores bring back columns."""

import itertools
import random

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

PAIR = pa.struct([("a", pa.int64()), ("b", pa.int64())])
SHAPES = {
    "c": (pa.int64(), lambda n: n),
    "c.b": (PAIR, lambda n: {"a": -n, "b": n}),
    "c.element.b": (pa.list_(PAIR), lambda n: [{"a": -n, "b": n}]),
    "c.value.b": (pa.map_(pa.int64(), PAIR), lambda n: [(0, {"a": -n, "b": n})]),
}


def create(lake, path):
    kind, value = SHAPES[path]
    schema = pa.schema([("id", pa.int64()), ("c", kind)])

    def rows(*ids):
        return pa.table({"id": ids, "c": [value(id) if id else None for id in ids]}, schema)

    return lake.create_table("t", schema, key=["id"]), rows


def feed(table, after, through=None):
    rows = table.changes(after, through).to_arrow().to_pylist()
    return [(row["_change_type"], row["id"], row["c"]) for row in rows]


@pytest.mark.parametrize("path", SHAPES)
@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_restore_updates_the_rows_whose_values_it_brings_back(lake, path, is_compacted):
    table, rows = create(lake, path)
    table.append(rows(0, 1))
    whole = table.append(rows(2, 3)).version
    table.drop_column(path)
    table.delete("id = 3")
    table.delete(keys={"id": [2]})
    if is_compacted:
        table.compact(effort="full")
    restored = table.restore(whole).version

    value = SHAPES[path][1]
    blank = {
        "c": lambda n: None,
        "c.b": lambda n: {"a": -n, "b": None},
        "c.element.b": lambda n: [{"a": -n, "b": None}],
        "c.value.b": lambda n: [(0, {"a": -n, "b": None})],
    }[path]
    assert feed(table, whole) == [
        *[("update_preimage", id, value(id)) for id in (1, 2, 3)],
        *[("update_postimage", id, blank(id)) for id in (1, 2, 3)],
        ("delete", 3, blank(3)),
        ("delete", 2, blank(2)),
        ("update_preimage", 1, blank(1)),
        ("update_postimage", 1, value(1)),
        ("insert", 2, value(2)),
        ("insert", 3, value(3)),
    ]
    assert feed(table, restored - 1) == feed(table, whole)[8:]
    assert table.changes(whole, whole + 1).to_arrow().num_rows == 0


@pytest.mark.parametrize("path", SHAPES)
def test_a_copy_that_goes_by_whole_rows_keeps_up_over_any_range(lake, path):
    table, rows = create(lake, path)
    whole = table.append(rows(0, 1, 2)).version
    table.drop_column(path)
    table.delete("id = 2")
    rewritten = table.compact(effort="full").version
    for version in [whole, rewritten, whole, 0, whole]:
        table.restore(version)

    def scan(version):
        return table.scan(version=version).to_arrow().sort_by("id").to_pylist()

    with_column = [v for v in range(table.version() + 1) if table.at(v).schema == table.schema]
    for after, through in itertools.combinations(with_column, 2):
        copy = scan(after)
        for kind, id, value in feed(table, after, through):
            change = copy.append if kind in ("insert", "update_postimage") else copy.remove
            change({"id": id, "c": value})
        assert sorted(copy, key=lambda row: row["id"]) == scan(through), (after, through)


def test_a_new_row_shows_no_value_that_its_version_lacked(lake):
    table, rows = create(lake, "c")
    staged = table.stage(rows(1))
    dropped = table.drop_column("c").version
    table.commit(staged)
    table.restore(0)
    assert feed(table, dropped) == [("insert", 1, None), ("delete", 1, None)]


def test_an_imported_file_is_refilled_too(lake, tmp_path):
    table, rows = create(lake, "c")
    pq.write_table(rows(1), tmp_path / "old.parquet")
    whole = lake.import_files("t", tmp_path / "old.parquet").version
    table.rename_column("c", "d")
    dropped = table.drop_column("d").version
    table.restore(whole)
    assert feed(table, dropped) == [("update_preimage", 1, None), ("update_postimage", 1, 1)]


@pytest.mark.parametrize("seed", range(5))
def test_a_copy_keeps_up(seed):
    chance = random.Random(seed)
    table, _ = create(ll.open("memory://"), "c")
    copy, after, whole = {}, 0, []
    for step in range(1, 100):
        names = table.schema.names
        if "c" in names:
            whole.append(table.version())
        match chance.randrange(6):
            case 0 if "c" in names:
                table.drop_column("c")
            case 1:
                table.restore(chance.choice([*whole[-3:], chance.randint(0, table.version())]))
            case 2:
                table.compact(effort="full")
            case 3:
                table.delete(keys={"id": [chance.randrange(8)]})
            case _:
                table.upsert(pa.table({"id": [chance.randrange(8)], "c": [step]}).select(names))
        if chance.random() < 0.5:
            changes = table.changes(after)
            if "c" not in changes.schema.names:
                copy = dict.fromkeys(copy)
            for row in changes.to_arrow().to_pylist():
                if row["_change_type"] in ("insert", "update_postimage"):
                    copy[row["id"]] = row.get("c")
                else:
                    del copy[row["id"]]
            after = changes.through
            assert copy == {row["id"]: row.get("c") for row in table.scan().to_arrow().to_pylist()}


def test_a_restore_brings_back_no_values_of_a_column_that_stays_dropped(lake):
    table = lake.create_table("t", pa.schema([("id", pa.int64()), ("secret", pa.string())]))
    table.append([{"id": 1, "secret": "erase me"}])
    version = table.drop_column("secret").version
    table.overwrite([{"id": 2}])
    table.restore(version)
    assert table.scan().to_arrow().to_pylist() == [{"id": 1}]
    (file,) = table.scan().files()
    assert "secret" not in pq.read_schema(file).names
