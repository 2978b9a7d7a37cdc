"""What counts as JSON, and what its casts give, against DuckDB."""

import random

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest

VALUES = ["true", "false", "0", "2", "1.5", "2.5", "-0.2", "1e2", "null", "[1]", '"5"', '"true"']


def compare(query, docs):
    tables = {"t": pa.table({"id": range(len(docs)), "doc": docs})}
    ours = ll.open("memory://").sql(query, tables=tables).to_arrow()
    theirs = duckdb.connect().register("t", tables["t"]).execute(query).fetchall()
    assert list(zip(*ours.to_pydict().values(), strict=True)) == theirs
    return theirs


def test_json_is_valid_where_duckdb_says_so():
    words = ["NaN", "-inf", "Infinity", "+inf", "infinit", "1", "-", "null", "é", '"a":', '"nan,]"']
    words += [r'"\""', r'"\\"', r'"\ud800"', r'"\\ud800"', " ", '"', *"[]{},,"]
    draw = random.Random(0)
    docs = [
        form % "".join(draw.choices(words, k=draw.randrange(5)))
        for form in ["%s", "[%s]", "{%s}", '{"a":%s}', '{"b":nan,"a":[%s],}'] * 1000
    ]
    compare("SELECT doc, json_valid(doc) FROM t ORDER BY id", docs)
    parts = "doc->'$', doc->>'a', doc->'$.a[0]', json_type(doc), json_array_length(doc)"
    valid = [it for it in docs if duckdb.execute("SELECT json_valid(?)", [it]).fetchone()[0]]
    assert len(compare(f"SELECT {parts} FROM t ORDER BY id", valid)) > 500


@pytest.mark.parametrize("kind", ["INT", "DOUBLE", "DECIMAL(5, 1)", "BOOLEAN"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT TRY_CAST(doc->'a' AS {}) FROM t",
        "SELECT TRY_CAST(coalesce(doc->'b', doc->'a') AS {}) FROM t",
        "SELECT TRY_CAST(CASE WHEN id >= 0 THEN doc->'a' END AS {}) FROM t",
        "SELECT TRY_CAST(j AS {}) FROM s",
        "SELECT TRY_CAST([j] AS {}[]) FROM s",
        "SELECT TRY_CAST(max(j) AS {}) FROM s GROUP BY id",
        "SELECT max(TRY_CAST(j AS {})) FROM s GROUP BY id",
        "SELECT TRY_CAST(doc->'a' AS {}) FROM t GROUP BY id, doc->'a'",
        "SELECT TRY_CAST(j AS {}) FROM s GROUP BY id, 1",
        "SELECT TRY_CAST(lag(j) OVER (ORDER BY id) AS {}) FROM s",
        "SELECT TRY_CAST(j AS {}) FROM (SELECT * FROM s UNION SELECT * FROM s) u",
        "SELECT TRY_CAST(j AS {}) FROM (SELECT id, unnest([j]) AS j FROM s) u",
        ", h AS (SELECT * FROM s LIMIT 99) SELECT TRY_CAST(h.j AS {}) FROM h JOIN h g USING (id)",
    ],
)
def test_json_is_cast_as_in_duckdb_however_it_arrives(query, kind):
    named = "WITH s AS (SELECT id, doc->'a' AS j FROM t)"
    compare(f"{named} {query.format(kind)} ORDER BY id", [f'{{"a": {it}}}' for it in VALUES])


def test_plain_text_is_not_cast_as_json():
    named = "WITH s AS (SELECT id, doc, doc->>'$' AS a, (doc->'$')::TEXT AS b FROM t)"
    casts = ", ".join(f"TRY_CAST({it} AS INT) AS {it}" for it in ["doc", "a", "b"])
    compare(f"{named} SELECT {casts} FROM s ORDER BY id", ['"5"', "true", r'"\"5\""', "7"])


def test_a_condition_casts_json_as_a_statement_does(lake):
    lake.sql("""CREATE TABLE t AS SELECT '{"a": "5"}' AS doc""")
    where = "TRY_CAST(coalesce(doc->'b', doc->'a') AS INT) = 5"
    assert lake.table("t").scan(where=where).count() == 1


@pytest.mark.parametrize(
    ("number", "kind", "expected"),
    [
        ("1.234567890123456789E+3", "DECIMAL(38, 15)", "1234.567890123456789"),
        ("1234567890123456789.0", "BIGINT", "1234567890123456789"),
        ("-9.223372036854775807e18", "BIGINT", "-9223372036854775807"),
        ("9007199254740993.5", "BIGINT", "9007199254740994"),
        ("2.5000000000000000001", "INT", "3"),
        ("-0.5", "INT UNSIGNED", "0"),
        ("1e-999999999", "INT", "0"),
        ("1e300", "BIGINT", "None"),
    ],
)
def test_a_cast_of_json_keeps_every_digit(lake, number, kind, expected):
    found = lake.sql(f"SELECT TRY_CAST('[{number}]'->0 AS {kind})").to_arrow()
    assert str(found[0][0].as_py()) == expected


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    "use",
    [
        "WHERE EXISTS (SELECT 1 FROM t WHERE t.id = TRY_CAST(x.s AS INT))",
        ", LATERAL (SELECT doc FROM t WHERE t.id = TRY_CAST(x.s AS INT)) y",
    ],
)
def test_an_outer_column_is_json_only_in_its_own_branch(use, order):
    branches = [
        f"SELECT x.id FROM (SELECT {columns} AS s FROM t) x {use}"
        for columns in ["id, doc", "id + 10 AS id, doc->'$'"]
    ]
    query = " UNION ALL ".join(branches[::order]) + " ORDER BY 1"
    assert compare(query, ['"1"', "0"]) == [(1,), (10,), (11,)]
