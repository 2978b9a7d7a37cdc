"""What SQL reads beside tables, its parameters, its JSON, and how it words its errors."""

from __future__ import annotations

import re
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import ledgerline as ll
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


def rows(result: ll.Result) -> list[tuple[Any, ...]]:
    return list(zip(*(column.to_pylist() for column in result.to_arrow().columns), strict=True))


@pytest.fixture
def lake() -> ll.Lake:
    lake = ll.open("memory://")
    lake.sql("""
        CREATE TABLE t (id BIGINT PRIMARY KEY, s TEXT, day DATE, kg DOUBLE);
        INSERT INTO t VALUES (1, 'a', '2027-01-01', 1.5), (2, 'b', '2027-01-02', 2)
    """)
    return lake


FIXES = {"id": [1, 2, 3], "s": ["x", "y", "z"]}


@pytest.mark.parametrize(
    "fixes",
    [
        lambda: FIXES,
        lambda: pl.DataFrame(FIXES),
        lambda: pd.DataFrame(FIXES).astype({"s": "category"}),
        lambda: pa.table(FIXES).to_reader(max_chunksize=1),
        lambda: (pa.table(FIXES).slice(at, 1) for at in range(3)),
        lambda: ll.open("memory://").sql("SELECT * FROM f", tables={"f": FIXES}),
    ],
)
def test_a_merge_reads_a_frame_of_any_kind(lake: ll.Lake, fixes: Any) -> None:
    lake.sql(
        "MERGE INTO t USING fixes ON t.id = fixes.id AND t.day > $day"
        " WHEN MATCHED THEN UPDATE SET s = fixes.s",
        tables={"fixes": fixes()},
        params={"day": date(2027, 1, 1)},
    )
    assert rows(lake.sql("SELECT s FROM t ORDER BY id")) == [("a",), ("y",)]


def test_a_frame_hides_a_table_from_its_statement_but_not_from_a_view(lake: ll.Lake) -> None:
    lake.sql("CREATE VIEW v AS SELECT id FROM t")
    query = "SELECT (SELECT count(*) FROM t) AS given, (SELECT count(*) FROM v) AS stored"
    empty = pa.table(FIXES).schema.empty_table()
    for place in [lake, lake.snapshot(), lake.transaction()]:
        assert rows(place.sql(query, tables={"t": FIXES})) == [(3, 2)]
        assert rows(place.sql(query, tables={"t": empty})) == [(0, 2)]
    with pytest.raises(ll.InvalidInputError, match="can only be read"):
        lake.sql("DELETE FROM t", tables={"t": FIXES})
    with pytest.raises(ll.InvalidInputError, match="not of one type"):
        lake.sql("SELECT * FROM f", tables={"f": iter([{"n": [1]}, {"n": [1.5]}])})


def test_a_view_and_a_history_keep_to_their_time_and_their_pin(lake: ll.Lake) -> None:
    lake.sql("CREATE VIEW v AS SELECT max(id) AS id FROM t")
    lake.snapshot().pin("then")
    then = lake.table("t").append({"id": [3]}).timestamp
    lake.sql("INSERT INTO t (id) VALUES (4); CREATE OR REPLACE VIEW v AS SELECT 0 AS id")
    assert rows(lake.sql("SELECT * FROM v TIMESTAMP AS OF ?", params=[then])) == [(3,)]
    query = "SELECT v.id, version FROM v, table_history('t', 1)"
    assert rows(lake.snapshot(pin="then").sql(query)) == [(2, 1)]


def test_parameters_are_values_and_never_sql(lake: ll.Lake) -> None:
    values = [
        *(None, True, -1, 2**64, Decimal("-1.50"), 0.1, float("inf"), "'); DROP TABLE t; --\\"),
        *(b"\0'", date(2027, 1, 1), time(1, 2), timedelta(days=1), [1, None], {"a'\"": 1}),
        *(datetime(2027, 1, 1, 5), datetime(2027, 1, 1, tzinfo=timezone(timedelta(hours=2)))),
    ]
    for value in values:
        assert rows(lake.sql("SELECT ? AS v", params=[value])) == [(value,)]
    query = "SELECT id FROM t VERSION AS OF :v WHERE id IN ($ids) ORDER BY id LIMIT $n"
    for ids, found in [([2, 1, 9], [(1,)]), ([], [])]:
        assert rows(lake.sql(query, params={"v": 1, "ids": ids, "n": 1})) == found
    assert rows(lake.sql("SELECT 1; SELECT $2 - $1, '?'", params=(1, 5))) == [(4, "?")]
    for params in [None, [], [1, 2], {"other": 1}, "1", [object()]]:
        with pytest.raises(ll.InvalidInputError):
            lake.sql("DELETE FROM t WHERE id = ?", params=params)


CSV = """id,zip,day,seen,kg,ok,none
1,00456,2027-01-01,2027-01-01 01:02:03,1.5,true,
2,12345,,2027-01-02 00:00:00,2,false,
"""


@pytest.mark.parametrize(
    "source",
    [
        "'rows.csv'",
        "read_csv('rows.csv', all_varchar = true)",
        "read_csv('bare.txt', header = false, delim = ';')",
        "read_json('rows.jsonl')",
        "'parts/*.parquet' WHERE n > 1",
        "read_parquet(['parts/1.parquet', 'parts/3.parquet'])",
    ],
)
def test_files_are_read_as_duckdb_reads_them(
    lake: ll.Lake, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("rows.csv").write_text(CSV)
    Path("bare.txt").write_text('1;"a;b"\n2;c\n')
    Path("rows.jsonl").write_text('{"a": 1, "b": {"c": [1, 2]}}\n{"a": 2.5}\n')
    Path("parts").mkdir()
    for n in range(4):
        pq.write_table(pa.table({"s": [f"row {n}"], "n": [n]}), f"parts/{n}.parquet")
    query = f"SELECT * FROM {source} ORDER BY 1"
    assert rows(lake.sql(query)) == duckdb.sql(query).fetchall()


def test_files_are_read_only_where_they_are_allowed(tmp_path: Path) -> None:
    pq.write_table(pa.table({"n": [1.5]}), tmp_path / "float.parquet")
    pq.write_table(pa.table({"n": [1]}), tmp_path / "whole.parquet")
    lake, given = ll.open("memory://"), {"f": tmp_path / "float.parquet"}
    assert rows(lake.sql("SELECT * FROM f", tables=given)) == [(1.5,)]
    with pytest.raises(ll.InvalidInputError, match="not of one type"):
        lake.sql(f"SELECT * FROM '{tmp_path}/*.parquet'")
    with pytest.raises(ll.NotFoundError):
        lake.sql(f"SELECT * FROM '{tmp_path}/none.parquet'")
    with pytest.raises(ll.InvalidInputError, match="allow_imports"):
        ll.open("memory://", allow_imports=[]).sql("SELECT * FROM f", tables=given)


DOCUMENT = r'{"b": [1, 2.5, {"x": null}, -3], "a": "té \"q\"", "a b": true, "0": 7}'


@pytest.mark.parametrize(
    "path",
    [
        *("'$'", "'$.b'", "'$.b[2].x'", "'$.b[#-1]'", "'$.b[1]'", "'$.b[9]'", "'$.\"a b\"'"),
        *("'/b/0'", "'/0'", "'a'", "'a b'", "'0'", "0", "'none'", "NULL::TEXT"),
    ],
)
def test_json_is_read_as_duckdb_reads_it(lake: ll.Lake, path: str) -> None:
    calls = [f"j -> {path}", f"j -> 'b' ->> {path}", "json_valid(j)", "json_valid(j || '}')"]
    if path != "0":
        names = ["extract", "extract_string", "type", "exists", "array_length", "keys"]
        calls += [f"json_{name}(j, {path})" for name in names]
    query = f"SELECT {', '.join(f'({it}) AS c{at}' for at, it in enumerate(calls))} FROM f"
    f = pa.table({"j": [DOCUMENT, "[[1], 2]", None]})
    assert rows(lake.sql(query, tables={"f": f})) == duckdb.sql(query).fetchall()


def test_a_condition_may_use_json_and_hashes(lake: ll.Lake) -> None:
    table = lake.table("t")
    table.update({"s": ll.lit('{"port": "Oslo"}'), "day": date(2027, 1, 5)}, where="id = 1")
    where = "json_valid(s) AND s->>'port' || '!' = 'Oslo!' AND hash(id) = hash(1::INT)"
    assert rows(table.scan(["id", "day"], where=where)) == [(1, date(2027, 1, 5))]
    alike = "SELECT hash(1, NULL) = hash(NULL, 1), hash(0e0) = hash(-0e0)"
    assert rows(lake.sql(alike)) == [(False, True)]


INTERNALS = re.compile(
    r"DataFusion|ParserError|Int64|Utf8|\w \{ |(?i:internal|arrow|plan)|@|_row_id"
)


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("SELEC 1", "syntax error"),
        ("SELECT ID FROM t", 'case-sensitive, and there is "id"'),
        ("SELECT nope FROM t VERSION AS OF 1", "among id, s, day, kg"),
        ("UPDATE t SET kg = nope", "among id, s, day, kg"),
        ("SELECT 1 + 'a'", r"BIGINT \+ VARCHAR"),
        ("SELECT s::INT FROM t", "'a' to value of INTEGER"),
        ("SELECT sum(s) FROM t", "'sum' cannot take VARCHAR$"),
        ("SELECT md5(id) FROM t", "md5 takes text or bytes$"),
        ("SELECT 1 AS a, 2 AS a", "use AS"),
        ("SELECT * FROM t PIVOT (sum(kg) FOR s IN ('a'))", "not supported"),
        ("SELECT (SELECT kg FROM t u WHERE u.id = t.id ORDER BY kg LIMIT 1) FROM t", "as a join"),
        ("SELECT s -> 'a' FROM t", "is not JSON"),
        ("SELECT '{}' -> '$.a[*]'", "no JSON path"),
        ("SELECT * FROM table_changes('t')", "first_version"),
    ],
)
def test_errors_speak_of_the_sql(lake: ll.Lake, sql: str, words: str) -> None:
    with pytest.raises(ll.InvalidInputError, match=words) as raised:
        lake.sql(sql).to_arrow()
    assert not INTERNALS.search(str(raised.value))
