"""A partial upsert that is slow, and has to be redone, gives the changes that a fast one does."""

import threading
import time

import ledgerline as ll
import pyarrow as pa
import pytest

SCHEMA = pa.schema({name: pa.int64() for name in "kab"})
GIVEN = {"k": [1, 7], "a": [2, 2]}


def upsert(lake):
    return lake.table("t").upsert(GIVEN).version


def mixed(lake):
    with lake.transaction() as transaction:
        table = transaction.table("t")
        table.upsert(GIVEN)
        table.delete(keys={"k": [2, 8]})
        table.append({"k": [9], "a": [9], "b": [9]})
    return transaction.versions["t"]


@pytest.mark.parametrize(
    ("write", "more"), [(upsert, []), (mixed, [("delete", 2, None, None), ("insert", 9, 9, 9)])]
)
def test_a_redone_upsert_reaches_subscribers_as_an_upsert(uri, proxy, write, more):
    table = ll.open(uri).create_table("t", SCHEMA, key=["k"], properties={"carry-files": "false"})
    table.append({"k": [1, 2], "a": [0, 0], "b": [0, 0]})
    uploads, turn = set(), threading.Lock()

    def overtake_slowly(method, path, forward):
        with turn:
            if method == "PUT" and "/data/" in path and path not in uploads and len(uploads) < 3:
                uploads.add(path)
                table.upsert({"k": [1], "a": [1], "b": [len(uploads)]})
                time.sleep(4.5)
        return forward()

    def changes(**options):
        given = table.subscribe(version - 1, **options).poll(60).to_arrow()
        return sorted(
            zip(*given.select(["_change_type", *"kab"]).to_pydict().values(), strict=True)
        )

    version = write(ll.open(uri, storage_options=proxy(overtake_slowly), via="direct", hedge=False))
    (kept,) = table.scan(version=version - 1, where="k = 1").to_arrow()["b"].to_pylist()
    assert kept > 0
    assert changes() == [*more, ("upsert", 1, 2, kept), ("upsert", 7, 2, None)]
    assert changes(old_rows=True)[-2:] == [
        ("update_postimage", 1, 2, kept),
        ("update_preimage", 1, 1, kept),
    ]
