"""Beside a stream of upserts and its maintainer, every interface reads a large table exactly."""

import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pyarrow as pa
import pyarrow.compute as pc
from conftest import Server, wait_until

from engines import Catalog

# Enough for readers to wait for resolves.
ROWS = 300_000


def test_every_interface_has_each_key_once_and_the_sum_that_every_upsert_keeps(
    catalog: Catalog,
) -> None:
    lake, loaded = catalog.lake, pa.table({"id": range(ROWS), "kg": [0] * ROWS})
    table, stop = lake.create_table("t", loaded.schema, key=["id"]), Event()
    table.append(loaded)

    def stream() -> None:
        dice = random.Random(1)
        while not stop.wait(0.02):
            pairs = {0, *dice.sample(range(0, ROWS, 2), 20)}
            kg = dice.randrange(1000)
            ids = [id for first in pairs for id in (first, first + 1)]
            table.upsert(pa.table({"id": ids, "kg": [kg, -kg] * len(pairs)}))

    def resolves() -> int:
        return sum(entry.operation == "resolve" for entry in table.history(limit=1000))

    with Server("--lake", catalog.uri, "maintain"), ThreadPoolExecutor(1) as pool:
        streaming = pool.submit(stream)
        try:
            wait_until(lambda: resolves() > 10)
            duckdb = catalog.duckdb()
            for _ in range(5):
                assert table.scan().count() == ROWS
                for kg in [
                    table.scan(columns=["kg"]).to_arrow()["kg"],
                    lake.sql("SELECT kg FROM t").to_arrow()["kg"],
                    catalog.load("t").scan(selected_fields=("kg",)).to_arrow()["kg"],
                ]:
                    assert (len(kg), pc.sum(kg).as_py()) == (ROWS, 0)
                hot = lake.sql("SELECT count(*) AS n, sum(kg) AS kg FROM t WHERE id IN (0, 1)")
                assert hot.to_arrow().to_pylist() == [{"n": 2, "kg": 0}]
                totals = duckdb.sql("SELECT count(*), sum(kg) FROM lake.default.t")
                assert totals.fetchall() == [(ROWS, 0)]
        finally:
            stop.set()
        streaming.result()
    table.verify()
