"""Times views, replaces and exports on small and large tables. Every answer is checked.

It uses the store that the AWS_* variables name, with no relay:
`ledgerline-bench with-store -- .venv/bin/python bench/views.py`. It needs NumPy and PyIceberg.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyiceberg.table import StaticTable

SCHEMA = pa.schema({"id": pa.int64(), "n": pa.int64()})
FILE_ROWS = 200


class Trial:
    """A new lake, and the times of the calls that were made on it."""

    def __init__(self) -> None:
        self.uri = f"{os.environ['LEDGERLINE_LAKE']}/{uuid.uuid4().hex[:8]}"
        self.lake = ll.open(self.uri, create=True)
        self.millis: dict[str, list[float]] = defaultdict(list)

    def timed(self, what: str, call: Callable[..., Any], *arguments: Any) -> Any:
        began = time.perf_counter()
        answer = call(*arguments)
        self.millis[what].append((time.perf_counter() - began) * 1000)
        return answer

    def command(self, *words: str) -> str:
        program = [str(Path(sys.executable).with_name("ledgerline")), "--lake", self.uri]
        return subprocess.check_output([*program, *words], text=True)

    def report(self, title: str) -> None:
        cells = [
            f"{what} {statistics.median(its):.0f}/{max(its):.0f}"
            for what, its in self.millis.items()
        ]
        print(f"{title}: {', '.join(cells)}", flush=True)


def frame(rows: int) -> pa.Table:
    values = np.random.default_rng().integers(1 << 30, size=rows)
    return pa.table({"id": np.arange(rows), "n": values}, SCHEMA)


def total(rows: pa.Table) -> int:
    return int(pc.sum(rows["n"]).as_py())


def through_sql(face: str, rows: pa.Table, repeats: int) -> None:
    trial = Trial()
    trial.lake.create_table("t", SCHEMA).append(rows)
    run = trial.lake.sql if face == "SQL" else partial(trial.command, "sql", "--format", "csv")

    def sum_of(name: str) -> int:
        answer = run(f"SELECT sum(n) FROM {name}")
        return int(answer.split()[1] if isinstance(answer, str) else answer.to_arrow()[0][0])

    for turn in range(repeats):
        trial.timed("create view", run, f"CREATE VIEW v{turn} AS SELECT * FROM t")
        assert trial.timed("sum", sum_of, "t") == total(rows)
        assert trial.timed("view's sum", sum_of, f"v{turn}") == total(rows)
        trial.timed("create as", run, f"CREATE TABLE c{turn} AS SELECT * FROM t")
        trial.timed("replace", run, f"CREATE OR REPLACE TABLE c{turn} AS SELECT n + 1 AS n FROM t")
        assert sum_of(f"c{turn}") == total(rows) + len(rows)
    trial.report(f"{face}, {len(rows)} rows")


def through_python(rows: pa.Table, repeats: int) -> None:
    trial = Trial()
    lake = trial.lake
    for turn in range(repeats):
        name, text = f"t{turn}", f"SELECT * FROM t{turn}"
        trial.timed("create", lake.create_table, name, SCHEMA).append(rows)
        trial.timed("create view", lake.create_view, f"v{turn}", text)
        assert total(lake.sql(f"SELECT n FROM v{turn}").to_arrow()) == total(rows)
        table = trial.timed("replace", partial(lake.create_table, replace=True), name, SCHEMA)
        assert table.scan().count() == 0
    trial.report(f"Python, {len(rows)} rows")


def exports(files: int, repeats: int) -> None:
    """Exports a table as it was loaded, and then with a key deleted in each file."""
    trial, rows = Trial(), frame(files * FILE_ROWS)
    rows = rows.append_column("part", pa.array(np.arange(len(rows)) // FILE_ROWS))
    table = trial.lake.create_table("t", rows.schema, key=["part", "id"], partition_by=["part"])
    step = 100 * FILE_ROWS
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(table.append, (rows.slice(at, step) for at in range(0, len(rows), step))))
    store = {"s3.endpoint": os.environ["AWS_ENDPOINT_URL"].split(",")[0], "s3.region": "us-east-1"}
    for what, dead in ("export", 0), ("with dead rows", files):
        if dead:
            table.delete(keys=rows.take(np.arange(files) * FILE_ROWS).select(["part", "id"]))
        for turn in range(repeats):
            printed = trial.timed(what, trial.command, "--json", "export", f"e{dead}_{turn}", "t")
        (exported,) = json.loads(printed)["tables"].values()
        tasks = StaticTable.from_metadata(exported["metadata"], store).scan().plan_files()
        deletes = {it.file_path: it.record_count for task in tasks for it in task.delete_files}
        live = sum(task.file.record_count for task in tasks) - sum(deletes.values())
        assert live == len(rows) - dead
    trial.report(f"{files} files")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Times are median/worst, in ms.")
    parser.add_argument("--rows", type=int, nargs="+", default=[100, 1_000_000, 30_000_000])
    parser.add_argument("--files", type=int, nargs="+", default=[1, 5000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    for rows in map(frame, options.rows):
        through_python(rows, options.repeats)
        for face in "SQL", "command":
            through_sql(face, rows, options.repeats)
    for files in options.files:
        exports(files, options.repeats)


if __name__ == "__main__":
    main()
