"""The 22 TPC-H queries through `lake.sql`: checked against DuckDB, and timed beside DataFusion.

DuckDB makes the data and the answers. DataFusion reads the lake's own data files as plain Parquet,
so that both sides decode the same bytes. Exits with 1 if any answer differs.
"""

import argparse
import math
import sys
import tempfile
import time
from decimal import Decimal
from functools import partial
from pathlib import Path

import duckdb
import duckdb_extensions
import ledgerline as ll


def load(folder, scale):
    """DuckDB and a lake, with the same tables."""
    duck = duckdb.connect(folder / "duck.db", config={"extension_directory": str(folder)})
    duckdb_extensions.import_extension("tpch", con=duck)
    if (folder / "lake").exists():
        return duck.execute("LOAD tpch"), ll.open(folder / "lake")
    duck.execute("LOAD tpch; CALL dbgen(sf = ?)", [scale])
    lake = ll.open(folder / "lake", create=True)
    for (name,) in duck.sql("SHOW TABLES").fetchall():
        rows = duck.table(name).to_arrow_reader()
        lake.create_table(name, rows.schema).append(rows)
    return duck, lake


def plain_parquet(folder, lake):
    """A function that runs a query in DataFusion's own Python package."""
    import datafusion

    context = datafusion.SessionContext()
    for name in lake.tables():
        if not (folder / name).exists():
            (folder / name).mkdir()
            for file in map(Path, lake.table(name).scan().files()):
                (folder / name / file.name).hardlink_to(file)
        context.register_parquet(name, folder / name)
    return lambda query: context.sql(query).collect()


def same_value(ours, theirs):
    # DataFusion cuts the average of decimals off at six places, and DuckDB makes it a float.
    if isinstance(theirs, float) and isinstance(ours, float | Decimal):
        slack = 1e-6 if isinstance(ours, Decimal) else 0
        return math.isclose(ours, theirs, rel_tol=1e-12, abs_tol=slack)
    return ours == theirs


def same(table, expected):
    rows = list(zip(*(column.to_pylist() for column in table.columns), strict=True))
    return len(rows) == len(expected) and all(
        same_value(*pair)
        for ours, theirs in zip(rows, expected, strict=True)
        for pair in zip(ours, theirs, strict=True)
    )


def timed(run, query):
    start = time.perf_counter()
    result = run(query)
    return time.perf_counter() - start, result


def compare(folder, options):
    duck, lake = load(folder, options.scale)
    engines = [lambda query: lake.sql(query).to_arrow()]
    engines += [] if options.no_baseline else [plain_parquet(folder, lake)]
    print("query   rows answer  ledgerline" + "  datafusion   ratio" * (len(engines) - 1))
    totals, wrong = [0.0] * len(engines), 0
    for number, query in duck.sql("FROM tpch_queries()").fetchall():
        rounds = [list(map(partial(timed, query=query), engines)) for _ in range(options.repeats)]
        expected = duck.sql(query).fetchall()
        is_right = all(same(round[0][1], expected) for round in rounds)
        best = [min(seconds for seconds, _ in runs) for runs in zip(*rounds, strict=True)]
        totals, wrong = list(map(sum, zip(totals, best, strict=True))), wrong + (not is_right)
        show(f"{number:5} {len(expected):6} {'same' if is_right else 'WRONG':>6}", best)
    show(f"{'all':>5} {22 - wrong:10}/22", totals)
    return 1 if wrong else 0


def show(label, seconds):
    ratio = "".join(f"{seconds[0] / other:8.2f}" for other in seconds[1:])
    print(label + "".join(f"{each:10.3f} s" for each in seconds) + ratio, flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--repeats", type=int, default=3, help="the best time counts")
    parser.add_argument("--no-baseline", action="store_true", help="leave DataFusion out")
    parser.add_argument("--keep", type=Path, help="a folder that keeps the data for the next run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(compare(options.keep or Path(folder), options))
