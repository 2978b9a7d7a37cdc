"""The 22 TPC-H queries beside DuckLake, on the store that the AWS_* variables name.

Both formats are loaded with the same rows, and keep their default settings. In each round a new
process of each runs the queries, and then runs them again. Every answer is checked against DuckDB's
on local files. `make bench-analysts` starts a store and runs this.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from pathlib import Path

import duckdb
import ledgerline
import postgres
import pyarrow as pa
from duckdb_extensions import import_extension
from formats import Place, duck
from run import alone

sys.path.append(str(Path(__file__).parents[1]))
from tpch import same

PASSES = ["first", "repeated"]


class Ledgerline:
    def __init__(self, place: Place):
        self.lake = ledgerline.open(place.uri)

    def load(self, name: str, rows: pa.RecordBatchReader) -> None:
        self.lake.create_table(name, rows.schema).append(rows)

    def sql(self, query: str) -> pa.Table:
        return self.lake.sql(query).to_arrow()


class DuckLake:
    def __init__(self, place: Place):
        table = duck.Table(place)
        table.attach()
        self.db = table.db.execute("USE lake")

    def load(self, name: str, rows: pa.RecordBatchReader) -> None:
        self.db.execute(f"CREATE TABLE {name} AS FROM rows")

    def sql(self, query: str) -> pa.Table:
        return self.db.sql(query).to_arrow_table()


FORMATS = {"ledgerline": Ledgerline, "ducklake": DuckLake}


def load(places: dict[str, Place], scale: float) -> list[tuple[str, list]]:
    """Fills each format's tables, and gives the queries with their answers."""
    db = duckdb.connect().execute("SET enable_progress_bar = false")
    import_extension("tpch", con=db)
    with tempfile.TemporaryDirectory() as folder:
        generate = [Path(sys.executable).with_name("tpchgen-cli"), "parquet"]
        generate += [f"--scale-factor={scale}", f"--output-dir={folder}"]
        subprocess.run(generate, check=True, capture_output=True)
        for file in Path(folder).glob("*.parquet"):
            db.execute(f"CREATE VIEW {file.stem} AS FROM '{file}'")
            for name, place in places.items():
                FORMATS[name](place).load(file.stem, db.table(file.stem).to_arrow_reader())
        queries = db.sql("LOAD tpch; SELECT query FROM tpch_queries()").fetchall()
        return [(query, db.sql(query).fetchall()) for (query,) in queries]


def fetched() -> tuple[int, int]:
    """How many gets the store has answered, and with how many bytes."""
    counts = []
    for endpoint in os.environ["AWS_ENDPOINT_URL"].split(","):
        key = {"Authorization": f"Bearer {os.environ['LEDGERLINE_ADMIN_KEY']}"}
        request = urllib.request.Request(f"{endpoint}/_admin/counters", headers=key)
        with urllib.request.urlopen(request) as reply:
            counts += [it for it in json.load(reply)["rows"] if it["verb"] == "get"]
    return sum(it["requests"] for it in counts), sum(it["bytes"] for it in counts)


def run_passes(name: str, place: Place, queries: list[tuple[str, list]]) -> dict:
    engine, figures = FORMATS[name](place), {"format": name}
    for label in PASSES:
        before, cpu, waits, answers = fetched(), time.process_time(), [], []
        for query, _ in queries:
            began = time.perf_counter()
            answers.append(engine.sql(query))
            waits.append(time.perf_counter() - began)
        cpu, after = time.process_time() - cpu, fetched()
        pairs = enumerate(zip(answers, queries, strict=True), 1)
        figures[label] = {
            "s": round(sum(waits), 2),
            "cpu_s": round(cpu, 1),
            "gets": after[0] - before[0],
            "mb": round((after[1] - before[1]) / 1e6, 1),
            "wrong": [number for number, (got, (_, right)) in pairs if not same(got, right)],
            "each_ms": [round(wait * 1000) for wait in waits],
        }
    return figures | {"peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with postgres.running() as port:
        root = f"{os.environ['LEDGERLINE_LAKE']}/tpch_{uuid.uuid4().hex[:8]}"
        places = {name: Place(f"{root}_{name}", port) for name in FORMATS}
        queries = alone(load, places, options.scale)
        for _ in range(options.rounds):
            for name, place in places.items():
                figures = alone(run_passes, name, place, queries)
                print(json.dumps(figures), flush=True)
                if any(figures[label]["wrong"] for label in PASSES):
                    sys.exit(f"{name} gave a wrong answer")


if __name__ == "__main__":
    main()
