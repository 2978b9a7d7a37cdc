"""Every way into a lake against DuckDB. For more seeds: SEEDS=100-200 pytest -k differential"""

import os
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import Server
from differential import grammar, ways
from differential.search import search

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-3").split("-"))
SEEDS = pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
# Most refusals are overflows, such as of the year 9999 in nanoseconds.
MOST_REFUSED, MOST_UNANSWERED = 0.08, 0.08


def check(way, seed, count, lake, url=None):
    report = search(way, seed, count, lake, url)
    assert not report.differences, "\n\n".join(report.differences)
    assert len(report.refused) <= MOST_REFUSED * count, "\n".join(report.refused)
    assert len(report.unanswered) <= MOST_UNANSWERED * count, "\n".join(report.unanswered)


@SEEDS
@pytest.mark.parametrize(
    ("way", "count"),
    [
        (ways.Query, 400),
        (ways.Change, 100),
        (ways.Where, 400),
        (ways.Delete, 100),
        (ways.Update, 100),
        (ways.Polars, 150),
        (ways.DuckDB, 150),
    ],
)
def test_answers_are_duckdbs(way, count, seed):
    check(way, seed, count, ll.open("memory://"))


@SEEDS
@pytest.mark.parametrize("way", [ways.PyIceberg, ways.DuckDBByCatalog])
def test_answers_through_the_catalog_are_duckdbs(way, seed, lake, folder):
    with Server("--lake", folder, "iceberg", "--listen", "127.0.0.1:0") as catalog:
        check(way, seed, 50, lake, catalog.url)


def test_every_excused_difference_is_in_the_documents():
    page = " ".join((Path(__file__).parents[2] / "docs/sql.md").read_text().split())
    rules = [rule for it in (grammar.EXPRESSIONS | grammar.STATEMENTS).values() for rule in it]
    excuses = {rule.words for rule in rules if isinstance(rule, grammar.Listed)}
    assert {words for words in excuses if words not in page} == set()
