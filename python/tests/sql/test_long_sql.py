"""However long a statement is, it gets an answer or an error, and the process lives."""

import subprocess
import sys

import pytest

# On a thread with as little stack as any of the library's own.
PROGRAM = """
import sys, threading, ledgerline as ll, pyarrow as pa
lake, rows = ll.open("memory://"), pa.table({"a": [1, 2, 3], "b": [1, 2, 4]})
table = lake.create_table("t", rows.schema)
table.append(rows)
def run(text):
    try:
        scan = lake.sql(text) if text.startswith("SELECT") else table.scan(where=text)
        print(scan.to_arrow().num_rows)
    except ll.InvalidInputError as error:
        print(error)
threading.stack_size(2 << 20)
threading.Thread(target=run, args=[sys.stdin.read()]).start()
"""


def pairs(count):
    return " OR ".join(f"(a = {n} AND b = {n})" for n in range(count))


def unions(count):
    return " UNION ALL ".join(f"SELECT {n} AS a" for n in range(count))


SELECT = "SELECT * FROM t WHERE "
CASES = {
    "pairs": (SELECT + pairs(1000), "2\n"),
    "pairs in where": (pairs(5000), "2\n"),
    "too many pairs": (SELECT + pairs(5000), "ANDs and ORs"),
    "conditions": (SELECT + " AND ".join(f"a + b <> {n + 7}" for n in range(1000)), "2\n"),
    "unions": (unions(500), "500\n"),
    "too many unions": (unions(1000), "set operations"),
    "far too many unions": (unions(30_000), "set operations"),
    "unions in where": (f"a IN ({unions(30_000)})", "set operations"),
    "too many joins": ("SELECT 1 FROM t" + "".join(f", t t{n}" for n in range(1000)), "tables"),
}


@pytest.mark.parametrize("case", CASES)
def test_a_long_statement_crashes_nothing(case):
    text, expected = CASES[case]
    run = subprocess.run(
        [sys.executable, "-c", PROGRAM], input=text, capture_output=True, text=True, check=True
    )
    assert run.stdout == expected or (expected[0].isalpha() and expected in run.stdout), run
