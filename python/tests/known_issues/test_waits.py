"""Calls that take far longer than they should. Each has a time limit, so none is strict."""

import contextlib
import threading
import time

import ledgerline as ll
from conftest import SCHEMA, rows

from known_issues import known


@known("it takes 14 s, as each try has a timeout of its own", strict=False)
def test_a_commit_that_yields_ends_by_its_timeout(uri, proxy):
    """Its puts are slow, and a rival gets just ahead of each of its first two tries."""
    table = ll.open(uri, via="direct").create_table("t", SCHEMA, key=["id"])
    table.append(rows(1, 2))
    is_slow, lock, taken, slowed = threading.Event(), threading.Lock(), set(), set()

    def hook(method, path, forward):
        if is_slow.is_set() and method == "PUT" and "/tables/" in path and "/log/" in path:
            with lock:
                if path not in taken | slowed and len(taken) == len(slowed) < 2:
                    table.upsert(rows(1))
                    taken.add(path)
                elif path not in taken:
                    slowed.add(path)
            time.sleep(3.5 * (path in slowed))
        return forward()

    began = time.monotonic()
    with contextlib.suppress(ll.LedgerlineError):
        lake = ll.open(uri, proxy(hook), via="direct", timeout=5, hedge=False)
        transaction = lake.transaction(on_conflict="yield")
        transaction.table("t").update({"kg": "kg + 1"}, "id <= 2")
        is_slow.set()
        began = time.monotonic()
        transaction.commit()
    # It may take three seconds more to withdraw.
    assert time.monotonic() - began < 5 + 3 + 2
