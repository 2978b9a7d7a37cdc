"""The 22 TPC-H queries beside DuckLake, on the store that the AWS_* variables name.

In each round, each format opens a new handle and runs the queries twice. Every answer is held
against DuckDB's on its own tables. `make bench-queries` starts a store and runs this.
"""

import argparse
import os
import sys
import uuid
from collections.abc import Callable
from pathlib import Path

import duckdb
import ledgerline as ll
import postgres
import pyarrow as pa
from duckdb_extensions import import_extension
from formats import Place, duck
from meter import Cost, measure

sys.path.append(str(Path(__file__).parents[1]))
from tpch import same

Engine = Callable[[str], pa.Table]


def load(source: duckdb.DuckDBPyConnection, ours: Place, theirs: Place) -> None:
    with ll.open(ours.uri, create=True) as lake, duck.attached(theirs) as db:
        for (name,) in source.sql("SHOW TABLES").fetchall():
            rows = source.table(name).to_arrow_table()
            lake.create_table(name, rows.schema).append(rows)
            db.register("given", rows).execute(f"CREATE TABLE {name} AS FROM given")


def open_ours(place: Place, **options: int) -> Engine:
    lake = ll.open(place.uri, **options)
    return lambda query: lake.sql(query).to_arrow()


def open_theirs(place: Place) -> Engine:
    db = duck.attached(place)
    return lambda query: db.execute(query).to_arrow_table()


def run_all(label: str, engine: Engine, answers: dict[str, list[tuple]], each: bool) -> None:
    costs = []
    for number, (query, expected) in enumerate(answers.items(), 1):
        answer, cost = measure(engine, query)
        if not same(answer, expected):
            sys.exit(f"{label}: query {number} gave a wrong answer")
        costs.append(cost)
    ms, requests, read = Cost(*map(sum, zip(*costs, strict=True)))
    times = "".join(f"{cost.ms:5.0f}" for cost in costs) if each else ""
    print(f"{label:17}{ms:6.0f} ms{requests:6.0f} requests{read:7.1f} MB {times}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--each", action="store_true", help="also print each query's time")
    parser.add_argument("--uncached", action="store_true", help="also run with no cache")
    options = parser.parse_args()
    source = duckdb.connect()
    import_extension("tpch", con=source)
    source.execute("LOAD tpch; CALL dbgen(sf = ?)", [options.scale])
    queries = [query for _, query in source.sql("FROM tpch_queries()").fetchall()]
    answers = {query: source.sql(query).fetchall() for query in queries}
    with postgres.running() as port:
        uri = f"{os.environ['LEDGERLINE_LAKE']}/tpch_{uuid.uuid4().hex[:8]}"
        ours, theirs = Place(f"{uri}_ours", None), Place(f"{uri}_theirs", port)
        load(source, ours, theirs)
        engines = {"ledgerline": lambda: open_ours(ours), "ducklake": lambda: open_theirs(theirs)}
        if options.uncached:
            engines["uncached"] = lambda: open_ours(ours, cache=0)
        for _ in range(options.rounds):
            for name, start in engines.items():
                engine = start()
                for turn in "first", "again":
                    run_all(f"{name} {turn}", engine, answers, options.each)


if __name__ == "__main__":
    main()
