"""What queries fetch from the store: the cache, and the filters that joins hand to scans."""

import json
import multiprocessing
import subprocess

import duckdb
import ledgerline as ll
import pytest
from conftest import command, running_cluster

TOTAL = "SELECT count(*), sum(kg), max(note) FROM legs"


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """DuckDB and a lake with the same rows, and a count of the bytes of data fetched so far."""
    duck = duckdb.connect()
    duck.execute(
        """CREATE TABLE legs AS SELECT range AS id, (hash(range) % 1000)::BIGINT AS kg,
               CASE WHEN range % 97 > 0 THEN (hash(range) % 50000)::BIGINT END AS truck,
               md5(range::TEXT) AS note
           FROM range(400000);
           CREATE TABLE wanted AS FROM (VALUES (7, 'a'), (20, 'b'), (NULL, 'c')) AS it (id, why)"""
    )
    with running_cluster(tmp_path_factory.mktemp("reads")) as cluster:
        lake = ll.open("s3://corvid/reads")
        for name in ["legs", "wanted"]:
            rows = duck.table(name).to_arrow_table()
            table = lake.create_table(name, rows.schema)
            for start in range(0, len(rows), 100_000):
                table.append(rows.slice(start, 100_000))
        for engine in [duck, lake]:
            engine.sql("DELETE FROM legs WHERE id % 10 = 0")
        yield duck, lambda: cluster("counters")["bytes"]["get"]["data"]


def cost(store, query, **options):
    """How many bytes of data a new handle fetches for a query. Checks its answer.

    On a busy machine a request may go twice, so limits on this are loose.
    """
    duck, fetched = store
    lake, before = ll.open("s3://corvid/reads", hedge=False, **options), fetched()
    answer = lake.sql(query).to_arrow()
    rows = zip(*(column.to_pylist() for column in answer.columns), strict=True)
    assert sorted(rows, key=str) == sorted(duck.sql(query).fetchall(), key=str)
    return fetched() - before


def test_handles_share_a_cache_unless_it_is_turned_off(store):
    assert cost(store, TOTAL) > 10_000_000
    assert cost(store, TOTAL) < 5_000_000
    assert all(cost(store, TOTAL, cache=0) > 10_000_000 for _ in range(2))


def test_a_forked_child_has_a_cache_of_its_own(store):
    lake = ll.open("s3://corvid/reads", cache="1GB")
    expected = lake.sql(TOTAL).to_arrow()

    def check():
        assert lake.sql(TOTAL).to_arrow() == expected

    child = multiprocessing.get_context("fork").Process(target=check)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_a_folder_serves_the_next_process(store, tmp_path):
    assert cost(store, TOTAL, cache="200MB", cache_dir=tmp_path) > 10_000_000
    before = store[1]()
    flags = ["--json", "--lake", "s3://corvid/reads", "--cache-dir", tmp_path]
    printed = subprocess.run([command(), *flags, "sql", TOTAL], capture_output=True, check=True)
    assert "360000" in json.dumps(json.loads(printed.stdout))
    assert store[1]() - before < 5_000_000


@pytest.mark.parametrize(
    "options", [{"cache": "plenty"}, {"cache": -1}, {"cache": True}, {"cache_dir": "/dev/null/x"}]
)
def test_a_bad_size_or_folder_is_refused(options):
    with pytest.raises(ll.InvalidInputError, match="cache"):
        ll.open("memory://", **options)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT why, note FROM legs JOIN wanted USING (id)",
        "SELECT note FROM legs WHERE id IN (SELECT id FROM wanted)",
        "SELECT note FROM legs WHERE id % 400000 = 123",
    ],
)
def test_a_scan_fetches_little_more_than_the_rows_that_the_query_needs(store, query):
    assert cost(store, query, cache=0) < cost(store, TOTAL, cache=0) / 2


@pytest.mark.parametrize(
    "query",
    [
        *(
            f"SELECT count(*), count(why), sum(kg) FROM {tables} ON truck {equals} wanted.id"
            for join in ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
            for tables in [f"legs {join} wanted", f"wanted {join} legs"]
            for equals in ["=", "IS NOT DISTINCT FROM"]
        ),
        "SELECT count(*) FROM legs WHERE truck NOT IN (SELECT id FROM wanted)",
        "SELECT count(*) FROM legs WHERE truck NOT IN (SELECT id FROM wanted WHERE id > 0)",
        "SELECT why FROM wanted WHERE id + 100000 NOT IN (SELECT truck FROM legs)",
        "SELECT why FROM wanted WHERE NOT EXISTS (SELECT 1 FROM legs WHERE legs.id = wanted.id)",
        "SELECT why, id IN (SELECT id FROM legs) OR why = 'z' FROM wanted WHERE id > 0",
        "SELECT count(*) FROM legs a JOIN legs b ON a.id = b.truck WHERE a.kg < 300",
        "SELECT count(*) FROM (SELECT * FROM legs LIMIT 1000) WHERE kg >= 0",
        "SELECT id FROM legs ORDER BY truck NULLS FIRST, id DESC LIMIT 5",
        "SELECT id FROM legs ORDER BY truck DESC NULLS LAST, note LIMIT 5",
        "SELECT min(id), max(truck) FROM legs WHERE kg = 3",
        "SELECT min(id), max(id), min(kg + 1), count(*) FROM legs",
        "SELECT min(id), max(kg + id) FROM legs",
    ],
)
def test_filters_from_joins_sorts_and_aggregates_change_no_answer(store, query):
    cost(store, query, cache="500MB")
