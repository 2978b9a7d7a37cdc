"""What the catalog's loads cost, and whether engines' changes of rows land beside a stream.

It uses the store that the AWS_* variables name, and starts a relay, a maintainer and a catalog:
`ledgerline-bench with-store -- .tools/bin/python bench/catalog.py --engines duckdb,trino`.
Trino needs what `make test-engines` installs, and JAVA25_HOME. Every answer is checked.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import ledgerline as ll
import numpy as np
import pyarrow as pa
import requests
from pyarrow.fs import FileSelector

sys.path.insert(0, str(Path(__file__).parent.parent / "python/tests"))
from conftest import command
from engines import TOKEN, Catalog
from engines.test_iceberg_sessions import TRINO, headers_of
from engines.test_trino import start_trino

SCHEMA = pa.schema({"id": pa.int64(), "n": pa.int64(), "label": pa.string()})
WRITERS, APPENDED_ROWS = 4, 100
FIRST_APPENDED = 1 << 40


def frame(ids: Any, n: int = 0) -> pa.Table:
    labels = [f"{id * 2654435761 % (1 << 32):x}" for id in map(int, ids)]
    return pa.table({"id": ids, "n": np.full(len(ids), n), "label": labels}, SCHEMA)


def write(uri: str, number: int, options: argparse.Namespace, stop: Any, results: Any) -> None:
    """Its share of the stream. Upserts go to ids that end in 99, and mostly to a few of those."""
    table, dice = ll.open(uri).table("hot"), np.random.default_rng(number)
    rate, start = (options.appends + options.upserts) / WRITERS, time.monotonic()

    def commit(due: float, call: Callable[[pa.Table], Any], rows: pa.Table) -> tuple[float, int]:
        call(rows)
        return time.monotonic() - due, len(rows) * (call == table.append)

    with ThreadPoolExecutor(128) as pool:
        calls = []
        for count in itertools.count():
            due = start + count / rate
            if stop.wait(max(0, due - time.monotonic())):
                break
            if dice.random() * rate * WRITERS < options.upserts:
                id = int(dice.zipf(1.2)) * 7919 % (options.rows // 100) * 100 + 99
                calls.append(pool.submit(commit, due, table.upsert, frame([id], count)))
            else:
                first = FIRST_APPENDED + (count * WRITERS + number) * APPENDED_ROWS
                rows = frame(np.arange(first, first + APPENDED_ROWS))
                calls.append(pool.submit(commit, due, table.append, rows))
    results.put([call.result() for call in calls])


@contextlib.contextmanager
def stream(catalog: Catalog, options: argparse.Namespace) -> Iterator[None]:
    spawn = multiprocessing.get_context("spawn")
    stop, results, table = spawn.Event(), spawn.Queue(), catalog.lake.table("hot")
    for number in range(WRITERS):
        spawn.Process(target=write, args=(catalog.uri, number, options, stop, results)).start()
    while table.version() < 8 * (options.appends + options.upserts):
        time.sleep(0.5)
    try:
        yield
    finally:
        stop.set()
    waits, rows = zip(*(call for _ in range(WRITERS) for call in results.get()), strict=True)
    assert table.scan(where=f"id >= {FIRST_APPENDED}").count() == sum(rows)
    p50, p99 = np.percentile(waits, [50, 99]) * 1000
    print(f"stream: {len(waits)} commits, p50 {p50:.0f} ms, p99 {p99:.0f} ms")


def timed(call: Callable[[], Any]) -> float:
    start = time.monotonic()
    call()
    return (time.monotonic() - start) * 1000


def report(what: str, millis: list[float]) -> None:
    print(f"{what}: median {statistics.median(millis):.0f} ms, worst {max(millis):.0f}", flush=True)


def loaders(catalog: Catalog) -> dict[str, Callable[[], Callable[[], Any]]]:
    """For each kind of client, what begins a query and gives its load."""
    url, session = f"{catalog.url}/v1/namespaces/default/tables/hot", requests.Session()
    bearer, trinos = {"Authorization": f"Bearer {TOKEN}"}, headers_of(catalog, TRINO)
    form = {"subject_token_type": "urn:ietf:params:oauth:token-type:jwt"}

    def load(headers: dict[str, str]) -> Callable[[], Any]:
        return lambda: session.get(f"{url}?snapshots=all", headers=headers).raise_for_status()

    def of_trino() -> Callable[[], Any]:
        named = session.post(f"{catalog.url}/v1/oauth/tokens", form, headers=trinos).json()
        return load(trinos | {"Authorization": f"Bearer {named['access_token']}"})

    duckdbs = bearer | {"User-Agent": "duckdb/v1.5.5", "x-ledgerline-client": "1"}
    return {
        "plain": lambda: load(bearer),
        "Trino": of_trino,
        "DuckDB": lambda: load(duckdbs),
        "PyIceberg": lambda: load(bearer | {"User-Agent": "PyIceberg/0.12"}),
    }


def time_loads(catalog: Catalog, state: str) -> None:
    for client, begin in loaders(catalog).items():
        report(f"{client} load, {state}", [timed(begin()) for _ in range(13)][3:])


def count_puts(catalog: Catalog) -> None:
    """By the objects that a crowd of Trino's queries leaves."""
    folder = f"{catalog.uri}/tables".removeprefix("s3://")

    def objects() -> int:
        found = catalog.store().get_file_info(FileSelector(folder, recursive=True))
        return sum(it.is_file and ("/iceberg/" in it.path or "/shown/" in it.path) for it in found)

    def crowd(_: int) -> list[float]:
        begin, millis = loaders(catalog)["Trino"], []
        while time.monotonic() < start + 8:
            millis.append(timed(begin()))
        return millis

    loaders(catalog)["Trino"]()()
    before, start = objects(), time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        report("Trino load, 8 at once", [*itertools.chain(*pool.map(crowd, range(8)))])
    lasted = time.monotonic() - start
    print(f"new objects a second: {(objects() - before) / lasted:.0f}")


def change_rows(name: str, sql: Callable[[str], Any], model: Any, turns: Iterator[int]) -> None:
    """Each statement changes the rows whose ids end in two digits of its own: one in a hundred."""
    table, end = "lake.default.hot", len(model)
    for verb in "UPDATE", "DELETE", "MERGE":
        millis = []
        for last in itertools.islice(turns, 5):
            where = f"id % 100 = {last} AND id < {end}"
            text = {
                "UPDATE": f"UPDATE {table} SET n = n + 1 WHERE {where}",
                "DELETE": f"DELETE FROM {table} WHERE {where}",
                "MERGE": f"""MERGE INTO {table} t USING (SELECT id FROM {table} WHERE {where}
                    UNION ALL SELECT {-1 - last}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET
                    n = t.n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, 'new')""",
            }[verb]
            millis.append(timed(partial(sql, text)))
            model[last::100] = -1 if verb == "DELETE" else 1
        report(f"{name} {verb}, 5 of 5 at the first try", millis)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engines", default="duckdb", help="of duckdb and trino, or none")
    parser.add_argument("--no-loads", action="store_true")
    for name, default in {"rows": 1_000_000, "appends": 280, "upserts": 20}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options, uri = parser.parse_args(), os.environ["LEDGERLINE_LAKE"]
    table = ll.open(uri, create=True).create_table("hot", SCHEMA, key=["id"])
    table.append(frame(np.arange(options.rows)))
    with contextlib.ExitStack() as stack:
        for verb in "relay", "maintain":
            server = [command(), "--lake", uri, verb, "--listen", "127.0.0.1:0"]
            stack.callback(subprocess.Popen(server, stdout=subprocess.DEVNULL).kill)
        time.sleep(5)
        catalog, engines = stack.enter_context(Catalog(uri)), {}
        if "duckdb" in options.engines:
            db = catalog.duckdb(TOKEN)
            engines["DuckDB"] = lambda text: db.execute(text).fetchall()
        if "trino" in options.engines:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            engines["Trino"] = stack.enter_context(start_trino(catalog, folder)).sql
        catalog.lake.create_table("small", SCHEMA, key=["id"]).append(frame([0]))
        ids = itertools.count(1)
        for name, sql in engines.items():
            inserts = [
                f"INSERT INTO lake.default.small VALUES ({next(ids)}, 0, '')" for _ in range(9)
            ]
            report(f"{name} INSERT", [timed(partial(sql, text)) for text in inserts][2:])
        if not options.no_loads:
            small = catalog.load("small")
            rows = [frame([next(ids)]).cast(small.schema().as_arrow()) for _ in range(7)]
            report("PyIceberg append", [timed(partial(small.append, it)) for it in rows])
            time_loads(catalog, "quiet")
        model, turns = np.zeros(options.rows, np.int64), itertools.count()
        with stream(catalog, options):
            for name, sql in engines.items():
                change_rows(name, sql, model, turns)
            if not options.no_loads:
                count_puts(catalog)
                time_loads(catalog, "hot")
        old = table.scan(where=f"id >= 0 AND id < {options.rows} AND id % 100 <> 99").to_arrow()
        kept = np.flatnonzero((model >= 0) & (np.arange(options.rows) % 100 != 99))
        assert old.sort_by("id").select(["id", "n"]) == pa.table({"id": kept, "n": model[kept]})
        assert table.scan(where="id < 0").count() == 5 * len(engines)
        assert (
            table.scan(where=f"id < {options.rows} AND id % 100 = 99").count()
            == options.rows // 100
        )
        print("the rows match the model")


if __name__ == "__main__":
    main()
