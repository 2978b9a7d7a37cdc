"""A tuple that is compared may begin with any expression."""

import random

import duckdb
import ledgerline as ll
import pytest
from api.test_named_keys import forms, is_refused

TABLE = """
    CREATE TABLE t (id INT, n INT, kg DOUBLE, due DATE, zip TEXT);
    INSERT INTO t VALUES (1, -1, 0.5, '2027-01-01', 'a'), (2, 1, 2, '2027-01-02', 'B'),
        (3, NULL, 'NaN', NULL, 'b'), (4, -2, NULL, '2027-01-01', NULL), (5, 0, -0e0, NULL, 'A');
"""
# For each type, members that read the row, and constants.
MEMBERS = [
    (["n", "-n", "n + 1", "abs(n)", "n::BIGINT", "(n)"], ["1", "-1", "1 - 3", "NULL::INT"]),
    (["kg", "kg * 2", "-kg"], ["0.5e0", "2e0", "-0e0", "'NaN'::DOUBLE"]),
    (["due", "coalesce(due, DATE '2027-01-02')"], ["DATE '2027-01-01'", "'2027-01-02'::DATE"]),
    (["zip", "lower(zip)", "zip || ''"], ["'a'", "upper('b')"]),
]
OPERATORS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
FORMS = [f"{{}} {operator} {{}}" for operator in OPERATORS]
FORMS += ["{} IN ({}, {})", "{} NOT IN ({}, {})", "{} BETWEEN {} AND {}"]


def random_condition(chance):
    kinds = chance.choices(MEMBERS, k=chance.choice([2, 3]))
    sides = [", ".join(chance.choice(kind[side]) for kind in kinds) for side in (0, 1, 1)]
    return chance.choice(FORMS).format(*(f"({side})" for side in sides))


def test_they_are_compared_as_in_duckdb():
    lake, oracle, chance = ll.open("memory://"), duckdb.connect(), random.Random(0)
    lake.sql(TABLE)
    oracle.execute(TABLE)
    for _ in range(200):
        condition = random_condition(chance)
        # Selected, since DuckDB cannot filter by BETWEEN of tuples.
        answers = oracle.execute(f"SELECT id, {condition} FROM t").fetchall()
        expected = [id for id, holds in answers if holds]
        query = lake.sql(f"SELECT id FROM t WHERE {condition}")
        for found in (query, lake.table("t").scan(where=condition)):
            assert sorted(found.to_arrow()["id"].to_pylist()) == expected, condition


@pytest.mark.parametrize(
    "condition", ["(id, depot) = (-7, 'oslo')", "(id, depot) IN ((3 - 10, 'oslo'), (-8, 'rome'))"]
)
def test_they_claim_their_keys(condition):
    for write in forms(condition):
        assert is_refused("id, depot", write, -7)
        assert not is_refused("id, depot", write, 7)
