"""Within a cell of a pandas frame, NaN and null stay what they are."""

import math

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

FLOAT, NAN = pa.float64(), math.nan
CELLS = {
    "list": (pa.list_(FLOAT), [[1.0, NAN], [], None]),
    "only NaN": (pa.list_(FLOAT), [[NAN]]),
    "beside null": (pa.list_(pa.float32()), [[NAN, None, 1.5], None]),
    "integers": (pa.list_(pa.int64()), [[2**60 + 1, None], [3]]),
    "fixed": (pa.list_(FLOAT, 2), [[1.0, NAN], [None, 2.0], None]),
    "deep": (pa.list_(pa.list_(FLOAT)), [[[NAN], None, [None, 1.0]]]),
    "map": (pa.map_(pa.string(), FLOAT), [[("a", NAN), ("b", None), ("c", 1.0)], None]),
    "struct": (
        pa.struct({"x": FLOAT, "all": pa.list_(FLOAT)}),
        [{"x": NAN, "all": [NAN]}, {"x": None, "all": None}, None],
    ),
}


def stored(table):
    return repr(table.scan().to_arrow().sort_by("id")["v"].to_pylist())


@pytest.mark.parametrize("as_series", [False, True])
@pytest.mark.parametrize(("kind", "cells"), CELLS.values(), ids=CELLS)
def test_a_round_trip_through_pandas_changes_neither(lake, kind, cells, as_series):
    given = pa.table({"id": range(len(cells)), "v": pa.array(cells, kind)})
    table = lake.create_table("t", given.schema, key=["id"])
    table.append(given)
    frame = table.scan().to_pandas()
    table.upsert(dict(frame.items()) if as_series else frame)
    assert stored(table) == repr(cells)


@pytest.mark.parametrize(
    ("kind", "cells", "expected"),
    [
        (FLOAT, [np.array([NAN]), NAN, [pd.NA, 1, NAN]], [[NAN], None, [None, 1.0, NAN]]),
        (pa.string(), [["a", NAN], NAN], [["a", None], None]),
    ],
)
def test_nan_stands_for_null_as_a_whole_cell_and_among_texts(lake, kind, cells, expected):
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "v": pa.list_(kind)}))
    table.append(pd.DataFrame({"id": range(len(cells)), "v": cells}))
    assert stored(table) == repr(expected)
