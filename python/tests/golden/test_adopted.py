"""A folder that an earlier release adopted catches up, though its files are refused today."""

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import ids

from golden import IMPORTS, PREFIX, URI, objects_of, put_back, store
from golden.write_adopted import FILES


def test_it_catches_up_with_a_warning_and_takes_no_more_such_files(cluster):
    put_back(objects_of("adopted"))
    lake, new = ll.open(URI), f"{PREFIX}/imports/day=1/new.parquet"
    assert lake.upgrade(dry_run=True).adopted == lake.upgrade().adopted == ["t"]
    assert "adopted-settings" not in lake.table("t").settings().properties
    for rows in FILES:
        pq.write_table(rows, new, filesystem=store())
        with pytest.raises(ll.UnsupportedError, match=r"new\.parquet"):
            lake.adopt("t", IMPORTS, trust_listing=True)
    pq.write_table(pa.table({"id": [5], "kg": [4]}), new, filesystem=store())
    assert "misreads 3 of the files" in lake.adopt("t", IMPORTS, trust_listing=True).warnings[-1]
    assert ids(lake.table("t").scan()) == [1, 2, 3, 4, 5]
    assert "adopted-settings" in lake.table("t").settings().properties
    assert lake.upgrade().adopted == []
