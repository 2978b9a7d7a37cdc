"""Random writes, made both in a lake and in DuckDB, must leave the same rows and counts."""

import random
from collections import Counter

import duckdb
import ledgerline as ll
import pytest

CONDITIONS = [
    "t.a {op} {n}",
    "t.a + t.b {op} {n}",
    "t.b IS NULL",
    "{n} {op} 3",
    "t.a IN ({n}, {m}, NULL)",
    "t.a {maybe} IN (SELECT a FROM s WHERE b {op} {n})",
    "t.b {maybe} IN (SELECT b FROM t WHERE a {op} {n})",
    "{maybe} EXISTS (SELECT * FROM s WHERE s.a = t.a AND s.b {op} t.b)",
    "{maybe} EXISTS (SELECT * FROM s WHERE b = {n})",
    "t.a {op} (SELECT max(b) FROM s WHERE s.a = t.b)",
    "(SELECT count(*) FROM s WHERE s.a = t.a) = 0",
]
VALUES = ["{n}", "NULL", "t.a", "(t.b + {n}) % 7", "(SELECT min(b) FROM s WHERE s.a = t.a)"]
CLAUSES = [
    "WHEN MATCHED AND u.b {op} {n} THEN DELETE",
    "WHEN MATCHED AND t.b {op} u.b THEN UPDATE SET a = t.b, b = u.b",
    "WHEN NOT MATCHED AND u.b {op} {n} THEN INSERT (b) VALUES (u.a)",
    "WHEN NOT MATCHED AND u.a {op} {n} THEN INSERT VALUES (u.a, u.b)",
    "WHEN NOT MATCHED BY SOURCE AND t.a = {n} THEN DELETE",
    "WHEN NOT MATCHED BY SOURCE AND t.b {op} {n} THEN UPDATE SET b = {m}",
]


def statement(chance):
    def fill(template):
        op, maybe = chance.choice(["=", "<", ">=", "<>"]), chance.choice(["", "NOT"])
        return template.format(op=op, maybe=maybe, n=chance.randrange(7), m=chance.randrange(7))

    def cell():
        return chance.choice([*range(7), "NULL"])

    terms = [f"({fill(term)})" for term in chance.sample(CONDITIONS, chance.randint(1, 2))]
    condition = chance.choice([" AND ", " AND NOT ", " OR "]).join(terms)
    rows = ", ".join(f"({cell()}, {cell()})" for _ in range(6))
    source = "(SELECT a, max(b) AS b FROM s GROUP BY a) u"
    on = fill(chance.choice(["t.a = u.a", "t.a = u.a AND t.b {op} {n}", "t.b = u.a AND u.b > {n}"]))
    clauses = " ".join(map(fill, chance.sample(CLAUSES, chance.randint(1, 4))))
    return chance.choice(
        [
            f"INSERT INTO t VALUES {rows}",
            f"INSERT INTO t SELECT a, a FROM s WHERE b < {cell()}",
            f"INSERT INTO s VALUES ({cell()}, {cell()})",
            f"DELETE FROM t WHERE {condition}",
            f"UPDATE t SET {chance.choice('ab')} = {fill(chance.choice(VALUES))} WHERE {condition}",
            f"MERGE INTO t USING {source} ON {on} {clauses}",
        ]
    )


def bag(result):
    return Counter(tuple(row.values()) for row in result.to_arrow().to_pylist())


@pytest.mark.parametrize("seed", range(4))
def test_writes_agree_with_duckdb(seed):
    chance, lake, duck = random.Random(seed), ll.open("memory://"), duckdb.connect()
    for engine in lake, duck:
        engine.sql("CREATE TABLE t (a INT, b INT); CREATE TABLE s (a INT, b INT)")
    for _ in range(20):
        with lake.transaction() as transaction:
            for sql in [statement(chance) for _ in range(chance.randint(1, 4))]:
                assert bag(transaction.sql(sql)) == Counter(duck.execute(sql).fetchall()), sql
                expected = Counter(duck.table("t").fetchall())
                assert bag(transaction.sql("SELECT * FROM t")) == expected, sql
        assert bag(lake.table("t").scan()) == expected
