"""A value that cannot be carried exactly is refused."""

import subprocess
from datetime import datetime

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command


def run(folder, *arguments):
    line = [command(), "--lake", folder, *arguments]
    return subprocess.run(line, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "value", [f"{2**128 - 1}::UHUGEINT", "'12:00:00+05'::TIMETZ", "[{'a': '12:00:00+05'::TIMETZ}]"]
)
def test_what_duckdb_would_change_on_its_way_to_arrow_is_refused(lake, table, value):
    relation = duckdb.connect().sql(f"SELECT 1 AS id, {value} AS v")
    with pytest.raises(ll.InvalidInputError, match="cast the column 'v'"):
        table.append(relation, merge_schema=True)
    with pytest.raises(ll.InvalidInputError, match="cast the column 'v'"):
        lake.sql("SELECT v FROM r", tables={"r": relation})


def test_two_spellings_of_a_maps_key_are_refused(lake, folder, tmp_path):
    table = lake.create_table("t", pa.schema({"m": pa.map_(pa.int64(), pa.int64())}))
    (file := tmp_path / "a.jsonl").write_text('{"m": {"1": 1, "01": 2}}')
    assert "two spellings" in run(folder, "append", "t", file).stderr
    file.write_text('{"m": {"1": 1}}\n{"m": {"1": 2, "2": 3}}')
    assert run(folder, "append", "t", file).returncode == 0
    assert table.scan().to_arrow()["m"].to_pylist() == [[(1, 1)], [(1, 2), (2, 3)]]


def test_seconds_in_a_list_view_are_exported_as_times(lake, table, folder, tmp_path):
    query = "SELECT arrow_cast([TIMESTAMP '2027-01-01'], 'ListView(Timestamp(s))') AS t"
    assert run(folder, "sql", query, "--output", tmp_path / "a.parquet").returncode == 0
    assert pq.read_table(tmp_path / "a.parquet")["t"].to_pylist() == [[datetime(2027, 1, 1)]]


WIDEN = "ALTER TABLE t ALTER COLUMN f TYPE DOUBLE"


@pytest.mark.parametrize("key, verb", [("", "INSERT"), ("PRIMARY KEY", "INSERT OR REPLACE")])
def test_an_insert_that_was_planned_before_a_widening_is_refused(lake, folder, key, verb):
    lake.sql(f"CREATE TABLE t (id INT {key}, f FLOAT)")
    with pytest.raises(ll.ConflictError), lake.transaction() as job:
        job.table("t")
        assert run(folder, "sql", WIDEN).returncode == 0
        job.sql(f"{verb} INTO t VALUES (1, 19.99)")


@pytest.mark.parametrize("how", ["INSERT", "INSERT OR REPLACE", "append", "upsert"])
def test_a_write_that_a_widening_overtakes_is_not_rounded(uri, proxy, tmp_path, how):
    lake, due = ll.open(uri, via="direct"), [WIDEN]
    lake.sql("CREATE TABLE t (id INT PRIMARY KEY, f FLOAT)")

    def overtake(method, path, forward):
        if method == "PUT" and "/log/" in path and due:
            lake.sql(due.pop())
        return forward()

    through = ["--no-hedge", "--storage-option", f"endpoint={proxy(overtake)['endpoint']}"]
    (file := tmp_path / "a.csv").write_text("id,f\n1,19.99\n")
    if how.isupper():
        assert run(uri, *through, "sql", f"{how} INTO t VALUES (1, 19.99)").returncode == 0
    else:
        assert "definition changed" in run(uri, *through, how, "t", file).stderr
        assert run(uri, *through, how, "t", file).returncode == 0
    assert lake.table("t").scan().to_arrow()["f"].to_pylist() == [19.99]
