"""All the tries of a write share one timeout."""

import threading
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows


def test_a_commit_that_yields_ends_by_its_timeout(uri, proxy):
    """A rival gets just ahead of its first two tries. Each is slow, but would fit the timeout."""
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

    lake = ll.open(uri, proxy(hook), via="direct", timeout=5, hedge=False)
    transaction = lake.transaction(on_conflict="yield")
    transaction.table("t").update({"kg": "kg + 1"}, "id <= 2")
    is_slow.set()
    began = time.monotonic()
    with pytest.raises((ll.UnavailableError, ll.CommitUnknownError)) as failure:
        transaction.commit()
    is_slow.clear()
    # Two slow puts use up the timeout, and a third may begin while it withdraws. That takes 8 s.
    # With a timeout for each try it makes five, and waits for four.
    assert len(slowed) <= 3
    assert time.monotonic() - began < 4 * 3.5
    if isinstance(failure.value, ll.CommitUnknownError):
        assert ll.open(uri).resolve(failure.value.commit_id) is None
    assert table.version() == 1 + len(taken)
