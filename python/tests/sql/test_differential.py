"""Every way into a lake against DuckDB. For more seeds: SEEDS=100-200 pytest -k differential"""

import os
import random
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import Server
from differential import grammar, ways
from differential.filters import Filter
from differential.search import search
from differential.tables import COLUMNS, Table, connect

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-2").split("-"))
SEEDS = pytest.mark.parametrize("seed", range(FIRST, LAST + 1))


def most(count):
    """How many cases one engine alone may refuse. Most overflow, as 9999 does in nanoseconds."""
    return 5 + count // 20


def check(way, seed, count, lake, url=None):
    report = search(way, seed, count, lake, url)
    assert not report.differences, "\n\n".join(report.differences)
    assert len(report.refused) <= most(count), "\n".join(report.refused)
    assert len(report.unanswered) <= most(count), "\n".join(report.unanswered)


@SEEDS
@pytest.mark.parametrize(
    ("way", "count"),
    [
        (ways.Query, 300),
        (ways.Select, 150),
        (ways.Change, 60),
        (ways.Where, 400),
        (ways.Delete, 80),
        (ways.Update, 80),
        (ways.CornerQuery, 300),
        (ways.AlikeQuery, 150),
        (ways.FirstRows, 200),
        (ways.CornerChange, 60),
        (ways.CornerDelete, 100),
        (ways.FunctionQuery, 300),
        (ways.FunctionChange, 40),
        (ways.FunctionDelete, 80),
        (ways.Polars, 150),
        (ways.DuckDB, 300),
    ],
)
def test_answers_are_duckdbs(way, count, seed):
    check(way, seed, count, ll.open("memory://"))


@SEEDS
@pytest.mark.parametrize(
    ("way", "count"),
    [(ways.PyIceberg, 50), (ways.PyIcebergDelete, 10), (ways.DuckDBByCatalog, 100)],
)
def test_answers_through_the_catalog_are_duckdbs(way, count, seed, lake, folder):
    with Server("--lake", folder, "iceberg", "--listen", "127.0.0.1:0") as catalog:
        check(way, seed, count, lake, catalog.url)


def test_every_excused_difference_is_in_the_documents():
    page = " ".join((Path(__file__).parents[3] / "spec/sql.md").read_text().split())
    excuses = {rule.excuse for rules in grammar.RULES.values() for rule in rules if rule.theirs}
    assert excuses
    assert {words for words in excuses if words not in page} == set()


def test_the_fuzzers_filters_skip_files():
    chance, lake = random.Random(1), ll.open("memory://")
    Table.random("t", COLUMNS, 8, chance).store(lake, connect())
    table, filters = lake.table("t"), [Filter.random(chance, COLUMNS) for _ in range(100)]
    files = [len(table.scan(where=it.sql()).files()) for it in filters]
    assert sum(0 < count < len(table.scan().files()) for count in files) > 40
