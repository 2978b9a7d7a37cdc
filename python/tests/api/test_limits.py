"""Nothing is saved that a reader could not decode."""

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import ids, rows


def test_a_commit_that_is_too_large_is_refused_unsent(folder, table):
    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError, match="256 at most"):
        table.configure(properties={"note": "a" * (256 << 20)})
    assert ll.open(folder).table(table.name).version() == 1


def test_a_column_cannot_be_deepened_step_by_step(folder, table):
    table.append(rows(1))
    kind = pa.int64()
    for _ in range(16):
        kind = pa.struct([("s", kind)])
    table.add_column(pa.field("s", kind))
    table.add_column(pa.field("t", kind), within=".".join("s" * 16))
    with pytest.raises(ll.InvalidInputError, match="32 deep"):
        table.add_column(pa.field("u", kind), within=".".join("s" * 16 + "t"))
    assert ids(ll.open(folder).table(table.name).scan(["id"])) == [1]
