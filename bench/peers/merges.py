"""What `INSERT`, `MERGE` and `changes` cost on a large table. Every answer is checked.

`small` needs a store: `LEDGERLINE_LAKE`, `AWS_ENDPOINT_URL` and `LEDGERLINE_ADMIN_KEY`.
`large FOLDER` merges 30 million rows into as many, on one core and then on four.
"""

import os
import shutil
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from functools import partial
from typing import Any

import ledgerline as ll
import numpy as np
import pyarrow as pa
from meter import measure

ROWS, LARGE_ROWS, KEYS = 10_000_000, 30_000_000, 1000
MERGE = (
    "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * "
    "WHEN NOT MATCHED THEN INSERT *"
)
DICE = np.random.default_rng()


def new_keys(count: int) -> pa.Array:
    ends = pa.py_buffer(np.arange(count + 1, dtype=np.int32) * 32)
    return pa.StringArray.from_buffers(
        count, ends, pa.py_buffer(DICE.bytes(16 * count).hex().encode())
    )


def narrow(keys: pa.Array) -> pa.Table:
    """Twelve columns, with a random text for the key."""
    count = len(keys)

    def text(kinds: int) -> pa.Array:
        return pa.array(f"name {n}" for n in range(kinds)).take(DICE.zipf(1.3, count) % kinds)

    numbers = {name: DICE.integers(0, 300_000, count) for name in ("customer", "price", "qty")}
    rising = {
        "seq": np.arange(count),
        "seen": pa.array(np.arange(count), pa.timestamp("ms", "UTC")),
    }
    texts = {"depot": text(40), "status": text(6), "city": text(5000)}
    floats = {name: DICE.random(count) for name in ("kg", "lat", "lon")}
    return pa.table({"id": keys} | numbers | rising | texts | floats)


def show(label: str, calls: list[Callable[[], Any]]) -> None:
    costs = [measure(call)[1] for call in calls]
    print(f"{label}, ms/requests/MB:", *("{:.0f}/{:.0f}/{:.1f}".format(*it) for it in costs))


def small() -> None:
    uri, keys = f"{os.environ['LEDGERLINE_LAKE'].rstrip('/')}{uuid.uuid4().hex}", new_keys(ROWS)
    rows = narrow(keys)
    table = ll.open(uri, create=True).create_table("t", rows.schema, key=["id"])
    table.append(rows)
    table.compact()

    def old() -> pa.Table:
        return narrow(keys.take(DICE.choice(ROWS, KEYS, replace=False)))

    def run(lake: ll.Lake, statement: str, source: pa.Table) -> None:
        assert lake.sql(statement, tables={"s": source}).to_arrow()["rows"][0].as_py() == KEYS

    def changes(after: int, count: int, **options: Any) -> None:
        assert len(ll.open(uri).table("t").changes(after, **options).to_arrow()) == count

    insert = partial(run, ll.open(uri), "INSERT INTO t SELECT * FROM s")
    show("INSERT", [partial(insert, narrow(new_keys(KEYS))) for _ in range(7)])
    merge, sources = partial(run, ll.open(uri), MERGE), [old() for _ in range(5)]
    show("MERGE", [partial(merge, source) for source in sources])
    assert table.scan().count() == ROWS + 7 * KEYS
    found = table.get(sources[-1].select(["id"]), columns=["id", "kg"]).to_arrow()
    assert found.sort_by("id")["kg"].equals(sources[-1].sort_by("id")["kg"])
    read = partial(changes, table.upsert(old()).version - 1)
    show("changes", [partial(read, 2 * KEYS)])
    show("of one column", [partial(read, 2 * KEYS, columns=["qty"])])
    show("with no old rows", [partial(read, KEYS, old_rows=False)])


def large(folder: str) -> None:
    """A tenth of the source's keys are new, and they come in no order."""
    lake = ll.open(f"{folder}/given", create=True)
    for name, ids in ("t", np.arange(LARGE_ROWS)), ("s", DICE.permutation(LARGE_ROWS)):
        values = DICE.integers(0, 10**6, LARGE_ROWS, np.int32)
        rows = pa.table({"id": ids + (name == "s") * LARGE_ROWS // 10, "v": values})
        lake.create_table(name, rows.schema, key=["id"]).append(rows)
    for cores, limit in (1, "4GB"), (4, "4GB"), (4, "64GB"):
        copy = shutil.copytree(f"{folder}/given", f"{folder}/copy")
        words = ["taskset", "-c", f"0-{cores - 1}", sys.executable, __file__, "merge", copy, limit]
        subprocess.run(words, check=True)
        shutil.rmtree(copy)
    shutil.rmtree(f"{folder}/given")


def merge(folder: str, limit: str) -> None:
    lake, start = ll.open(folder, memory_limit=limit), (time.perf_counter(), time.process_time())
    own = time.thread_time()
    lake.sql(MERGE)
    wall, work = time.perf_counter() - start[0], time.process_time() - start[1]
    with open("/proc/self/status") as status:
        held = int(status.read().split("VmHWM:")[1].split()[0]) * 1024 / 1e9
    print(
        f"{len(os.sched_getaffinity(0))} cores, limit {limit}: {wall:.1f} s, {held:.1f} GB,",
        f"{work:.1f} s of processor, {time.thread_time() - own:.1f} on the caller's thread",
    )
    new = f"sum(v) FILTER (WHERE id >= {LARGE_ROWS // 10}) - (SELECT sum(v) FROM s)"
    found = lake.sql(f"SELECT count(*) AS n, {new} AS off FROM t").to_arrow().to_pylist()
    assert found == [{"n": LARGE_ROWS * 11 // 10, "off": 0}]


if __name__ == "__main__":
    MODES: dict[str, Callable[..., None]] = {"small": small, "large": large, "merge": merge}
    MODES[sys.argv[1]](*sys.argv[2:])
