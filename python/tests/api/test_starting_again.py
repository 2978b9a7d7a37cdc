"""A statement that changes of columns keep overtaking is right at its own version, or refused."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import ledgerline as ll
import pyarrow as pa
import pytest

DELETES = {
    "python": lambda lake: lake.table("t").delete("lane = 2").version,
    "sql": lambda lake: lake.sql("DELETE FROM t WHERE lane = 2").to_arrow()["version"][0].as_py(),
}


@pytest.mark.parametrize("way", DELETES)
def test_a_delete_beside_new_columns_leaves_no_row_that_matches(lake, folder, way):
    table = lake.create_table("t", pa.schema([("id", pa.int64()), ("lane", pa.int64())]))
    table.append({"id": range(300_000), "lane": [1, 3] * 150_000})
    stop = threading.Event()

    def widen():
        own = ll.open(folder).table("t")
        for number in itertools.takewhile(lambda _: not stop.is_set(), range(60)):
            own.append([{"id": -number, "lane": 2, f"c{number}": 1}], merge_schema=True)

    def delete():
        table.append([{"id": 0, "lane": 2}])
        version = DELETES[way](lake)
        assert table.scan(version=version, where="lane = 2").count() == 0

    with ThreadPoolExecutor(1) as pool:
        widening = pool.submit(widen)
        try:
            while not widening.done():
                with suppress(ll.ConflictError):
                    delete()
        finally:
            stop.set()
    widening.result()
    delete()
