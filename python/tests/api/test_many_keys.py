"""More keys than memory takes are refused, and the process lives."""

import ledgerline as ll
import pyarrow as pa
import pytest
from child import output

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False)])
PROGRAM = """
    import numpy
    def batches(count):
        each = (pa.record_batch([numpy.arange(n << 16, n + 1 << 16)], ["id"]) for n in range(count))
        return pa.RecordBatchReader.from_batches(pa.schema([("id", pa.int64())]), each)
    table = ll.open(sys.argv[1]).table("k")
    table.upsert(batches(1))
    allow(int(sys.argv[2]))
    try:
        eval(sys.argv[3])
    except ll.InvalidInputError as error:
        print(error)
"""


@pytest.mark.parametrize("call", ["table.upsert({})", "table.delete(keys={})"])
def test_a_change_of_too_many_keys_is_refused(lake, folder, call):
    table = lake.create_table("k", SCHEMA, key=["id"])
    assert "more memory" in output(PROGRAM, folder, 150, call.format("batches(400)"))
    assert table.version() == 1


def test_a_read_past_too_many_unresolved_keys_is_refused(lake, folder):
    lake.create_table("k", SCHEMA, key=["id"])
    assert output(PROGRAM, folder, 2000, "table.upsert(batches(14))") == ""
    assert "more memory" in output(PROGRAM, folder, 40, "table.scan().count()")
    assert ll.open(folder).table("k").scan().count() == 14 << 16
