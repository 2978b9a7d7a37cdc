"""Of a key that appends have put in two rows, the newer gives the values that an upsert keeps."""

import threading
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows


@pytest.mark.parametrize("partition_by", [[], ["depot"]])
@pytest.mark.parametrize("appended", [[1], [1, 2]])
@pytest.mark.parametrize("older, newer", [("oslo", "rome"), ("rome", "oslo")])
def test_a_transaction_keeps_the_order_of_its_rows(lake, partition_by, appended, older, newer):
    table = lake.create_table("t", SCHEMA, key=["id"], partition_by=partition_by)
    with lake.transaction() as job:
        job.table("t").upsert(rows(1, 2, depot=older))
        job.table("t").append(rows(*appended, depot=newer))
        job.table("t").upsert(rows(2))
    table.upsert({"id": [1], "kg": [5]})
    assert table.scan(where="id = 1").to_arrow()["depot"].to_pylist() == [newer]


def test_so_does_one_whose_slow_upsert_is_redone(uri, proxy):
    table = ll.open(uri, via="direct").create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    table.append(rows(1, 2))
    due, alone = [rows(1, 2, depot="bern")], threading.Lock()

    def overtake(method, path, forward):
        with alone:
            if method == "PUT" and "/log/" in path and due:
                table.upsert(due.pop())
                time.sleep(4.2)
        return forward()

    with ll.open(uri, proxy(overtake), via="direct", hedge=False).transaction() as job:
        job.table("t").append({"id": [1, 1, 2, 2], "depot": ["oslo", "rome", "rome", "oslo"]})
        job.table("t").upsert({"id": [1, 2], "kg": [5, 5]})
    assert table.scan().to_arrow().sort_by("id")["depot"].to_pylist() == ["rome", "oslo"]
