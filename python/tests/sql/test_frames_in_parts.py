"""No part of a frame changes the values of another."""

from decimal import Decimal

import ledgerline as ll
import pyarrow as pa
import pytest

LONG = Decimal("1" * 40 + ".125")


def read(lake, values):
    parts = iter([{"v": it if isinstance(it, pa.Array) else [it]} for it in values])
    return lake.sql("SELECT v FROM f", tables={"f": parts}).to_arrow()["v"].to_pylist()


@pytest.mark.parametrize(
    "values",
    [
        [{"kg": 2.75, "note": None}, {"kg": 3, "note": "wet"}],
        [{"kg": 2.75, "tags": []}, {"tags": ["a"], "kg": 3}],
        [[{"kg": 2.75, "note": None}], None, [{"kg": 3, "note": "wet"}]],
        [{"a": None, "b": None}, {"a": 1.5, "b": None}, {"b": "x", "a": 2}],
        [LONG, Decimal("1" * 40 + ".5")],
    ],
)
def test_a_member_with_no_type_takes_that_of_a_later_part(lake, values):
    assert read(lake, values) == values


def test_members_go_by_their_names(lake):
    found = read(lake, [{"x": 1, "n": None}, {"y": 2, "n": None}])
    assert found == [{"x": 1, "n": None, "y": None}, {"x": None, "n": None, "y": 2}]


@pytest.mark.parametrize(
    "values",
    [
        [{"kg": 3, "note": None}, {"kg": 2.75, "note": None}],
        [{"code": 7, "note": None}, {"code": "007", "note": "a"}],
        [Decimal("1" * 40 + ".5"), LONG],
        [pa.array([1.5], pa.float32()), 19.99],
        [pa.array([[1.5]], pa.list_(pa.float32())), [19.99]],
    ],
)
def test_a_value_that_the_first_type_cannot_hold_is_refused(lake, values):
    with pytest.raises(ll.InvalidInputError):
        read(lake, values)
