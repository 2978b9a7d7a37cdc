"""A MERGE of ten rows beside DuckLake, and then a large one in little memory.

Each runs in a new process, on tables that were just loaded with the same rows. Half of the source's
keys are scattered through the target, and half are new. The result is checked against DuckDB's
own answer. `make bench-merge` starts a store and runs this.
"""

import argparse
import json
import os
import re
import sys
import time
import uuid
from pathlib import Path

import duckdb
import ledgerline
import postgres
from analysts import DuckLake, fetched
from formats import Place
from run import alone

ROWS = """
    SELECT {id} AS id, md5('{salt}' || n) AS waybill, 'depot ' || hash(n) % 500 AS depot,
        DATE '2027-01-01' + (n % 365)::INT AS day, (hash(n, '{salt}') % 1000000)::BIGINT AS grams
    FROM range({count}) numbers(n)
"""
MERGE = """
    MERGE INTO shipments t USING {} s ON t.id = s.id
    WHEN MATCHED THEN UPDATE SET waybill = s.waybill, grams = t.grams + s.grams
    WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.waybill, s.depot, s.day, s.grams)
"""
SUMS = """
    SELECT count(*), sum(id), sum(grams * (id % 1009)), sum(ascii(waybill) * (id % 997)),
        sum(length(depot) * (id % 991)), sum((day - DATE '2027-01-01') * (id % 983))
    FROM shipments
"""
SOURCES = ["small", "large"]


def tables(target: int, source: int) -> dict[str, str]:
    # A large prime scatters the keys, and repeats none.
    keys = f"CASE WHEN n % 2 = 0 THEN n // 2 * 15485863 % {target} ELSE {target} + n END"
    return {
        "shipments": ROWS.format(id="n", salt="old", count=target),
        "large": ROWS.format(id=keys, salt="new", count=source),
        "small": ROWS.format(id=keys, salt="fix", count=10),
    }


class Ours:
    def __init__(self, place: Place, memory_limit: str | None = None):
        self.lake = ledgerline.open(place.uri, memory_limit=memory_limit)

    def load(self, name: str, rows) -> None:
        self.lake.create_table(name, rows.schema, key=["id"]).append(rows)

    def sql(self, query: str):
        return self.lake.sql(query).to_arrow()


class Theirs(DuckLake):
    def __init__(self, place: Place, memory_limit: str | None = None):
        super().__init__(place)
        self.db.execute("SET enable_progress_bar = false")
        if memory_limit:
            self.db.execute("SET memory_limit = ?", [memory_limit])

    def sql(self, query: str):
        return self.db.execute(query).to_arrow_table()


FORMATS = {"ledgerline": Ours, "ducklake": Theirs}


def connect() -> duckdb.DuckDBPyConnection:
    return duckdb.connect().execute("SET enable_progress_bar = false")


def as_numbers(row) -> list[int]:
    return [int(value) for value in row]


def expect(queries: dict[str, str]) -> dict[str, list[int]]:
    db, answers = connect(), {}
    for name, query in queries.items():
        db.execute(f"CREATE TABLE {name} AS {query}")
    for source in SOURCES:
        answers[source] = as_numbers(db.execute(MERGE.format(source)).sql(SUMS).fetchone())
    return answers


def load(name: str, place: Place, queries: dict[str, str]) -> None:
    for table, query in queries.items():
        FORMATS[name](place).load(table, connect().sql(query).to_arrow_reader())


def merge(name: str, place: Place, source: str, memory_limit: str) -> dict:
    engine = FORMATS[name](place, memory_limit)
    before, cpu, began = fetched(), time.process_time(), time.perf_counter()
    engine.sql(MERGE.format(source))
    seconds, cpu, after = time.perf_counter() - began, time.process_time() - cpu, fetched()
    [peak] = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
    return {
        "s": round(seconds, 2),
        "cpu_s": round(cpu, 1),
        "peak_mb": int(peak) * 1024 // 10**6,
        "fetched_mb": round((after[1] - before[1]) / 1e6, 1),
    }


def sums(name: str, place: Place) -> list[int]:
    return as_numbers(column[0].as_py() for column in FORMATS[name](place).sql(SUMS).columns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--target", type=int, default=10_000_000)
    parser.add_argument("--source", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--ledgerline", default="600MB", help="its default in a container of 1 GB")
    parser.add_argument("--ducklake", default="3GB", help="its memory limit")
    options = parser.parse_args()
    queries = tables(options.target, options.source)
    expected = alone(expect, queries)
    with postgres.running() as port:
        for name in list(FORMATS) * options.rounds:
            place = Place(f"{os.environ['LEDGERLINE_LAKE']}/merge_{uuid.uuid4().hex[:8]}", port)
            alone(load, name, place, queries)
            for source in SOURCES:
                figures = alone(merge, name, place, source, getattr(options, name))
                print(json.dumps({"format": name, "source": source} | figures), flush=True)
                if alone(sums, name, place) != expected[source]:
                    sys.exit(f"{name} gave a wrong answer")


if __name__ == "__main__":
    main()
