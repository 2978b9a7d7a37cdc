"""Of a key that appends have put in two rows, the newer gives the values that an upsert keeps."""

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
