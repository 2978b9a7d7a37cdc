"""An engine's rewrite keeps all the rows that appends have given one key, and prefers none."""

import random

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, rows
from pyiceberg.exceptions import CommitFailedException

from engines.test_spark import start_spark

COLUMNS = pa.schema({name: pa.int64() for name in ("id", "tag", "day", "kg")})


def tags_by_key(table):
    found = table.scan(columns=["id", "tag"]).to_arrow().sort_by("tag")
    tags = {}
    for row in found.to_pylist():
        tags.setdefault(row["id"], []).append(row["tag"])
    return tags


def test_an_engines_delete_of_another_row_makes_no_row_of_a_doubled_key_win(catalog):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"])
    table.append(rows(1, 2, depot="old"))
    table.append(rows(1, depot="new"))
    catalog.load("t").delete("id = 2")
    with pytest.raises(ll.InvalidInputError, match="several rows"):
        table.upsert({"id": [1], "kg": [77]})
    assert sorted(table.scan().to_arrow()["depot"].to_pylist()) == ["new", "old"]


@pytest.mark.parametrize("partition_by", [[], ["day"]])
@pytest.mark.parametrize("seed", range(3))
def test_random_deletes_keep_every_keys_other_rows(catalog, seed, partition_by):
    dice, expected = random.Random(seed), {}
    table = catalog.lake.create_table("t", COLUMNS, key=["id"], partition_by=partition_by)
    for first in range(0, 60, 6):
        batch = [
            {"id": dice.randrange(12), "tag": tag, "day": dice.randrange(3), "kg": 0}
            for tag in range(first, first + 6)
        ]
        table.append(batch[1:])
        table.upsert(batch[:1])
        for row in batch[1:]:
            expected.setdefault(row["id"], []).append(row["tag"])
        expected[batch[0]["id"]] = [first]
        if dice.random() < 0.3:
            table.compact(effort="full")
        tags = dice.choice([tags for tags in expected.values() if tags])
        catalog.load("t").delete(f"tag = {tags.pop(dice.randrange(len(tags)))}")
        assert tags_by_key(table) == {id: tags for id, tags in expected.items() if tags}
    seen = catalog.load("t").scan().to_arrow()["tag"].to_pylist()
    assert sorted(seen) == sorted(tag for tags in expected.values() for tag in tags)


@pytest.mark.parametrize("how", ["delete", "overwrite"])
def test_a_row_that_was_removed_meanwhile_does_not_come_back(catalog, how):
    table = catalog.lake.create_table("t", COLUMNS, key=["id"], partition_by=["day"])
    table.append({"id": [1, 2], "tag": [1, 2], "day": [1, 1], "kg": [0, 0]})
    table.append({"id": [1], "tag": [3], "day": [2], "kg": [0]})
    transaction = catalog.load("t").transaction()
    transaction.delete("tag = 2", {"ledgerline.replaces": "tag = 2"})
    if how == "delete":
        table.delete("tag = 3")
    else:
        table.overwrite(COLUMNS.empty_table(), where="day = 2")
    with pytest.raises(CommitFailedException):
        transaction.commit_transaction()
    assert tags_by_key(table) == {1: [1], 2: [2]}
    catalog.load("t").delete("tag = 2")
    assert tags_by_key(table) == {1: [1]}


def test_an_overwrite_that_corrects_one_row_keeps_both(catalog):
    table = catalog.lake.create_table("t", COLUMNS, key=["id"])
    given = {"id": [1, 1], "tag": [1, 2], "day": [1, 1]}
    table.append(given | {"kg": [0, 5]})
    catalog.load("t").overwrite(pa.table(given | {"kg": [5, 5]}, table.schema))
    assert tags_by_key(table) == {1: [1, 2]}


def test_a_key_in_hundreds_of_rows_refuses_no_delete(catalog):
    table = catalog.lake.create_table("t", COLUMNS, key=["id"], partition_by=["day"])
    table.append({"id": [2], "tag": [-1], "day": [0], "kg": [0]})
    for tag in range(540):
        table.append({"id": [1], "tag": [tag], "day": [tag % 2], "kg": [0]})
    table.compact(effort="full")
    catalog.load("t").delete("id = 2")
    assert tags_by_key(table) == {1: list(range(540))}


def test_rows_with_nested_values_are_kept(catalog):
    nested = {"m": pa.map_(pa.string(), pa.int64()), "l": pa.list_(pa.float64())}
    schema = pa.schema({"id": pa.int64(), "tag": pa.int64(), **nested})
    table = catalog.lake.create_table("t", schema, key=["id"])
    for batch in [(1, 1), (2, 2)], [(1, 3)]:
        made = [{"id": id, "tag": tag, "m": [("a", tag)], "l": [0.5]} for id, tag in batch]
        table.append(pa.Table.from_pylist(made, schema))
    catalog.load("t").delete("tag = 2")
    assert tags_by_key(table) == {1: [1, 3]}


@pytest.mark.timeout(600)
@pytest.mark.parametrize("where", ["id = 9", "true"])
def test_sparks_update_makes_no_row_of_a_key_win(catalog, tmp_path, monkeypatch, where):
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", COLUMNS, key=["id"], partition_by=["day"])
    table.append({"id": [1, 2, 9], "tag": [1, 1, 1], "day": [1, 2, 1], "kg": [0, 0, 0]})
    table.append({"id": [1, 2], "tag": [2, 2], "day": [2, 1], "kg": [0, 0]})
    with start_spark(catalog, tmp_path) as spark:
        spark.sql(f"UPDATE lake.default.t SET kg = 1 WHERE {where}")
    assert table.scan(where="kg = 1").count() == table.scan(where=where).count()
    assert tags_by_key(table) == {1: [1, 2], 2: [1, 2], 9: [1]}
    for id in (1, 2):
        with pytest.raises(ll.InvalidInputError, match="several rows"):
            table.upsert({"id": [id], "kg": [5]})
