"""Arrays from other libraries arrive unchecked. What is wrong here can end the process."""

import struct
import time

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

GIVEN = pytest.mark.parametrize("given", [lambda rows: rows, lambda rows: iter([rows])])
TEXT, ITEMS = pa.py_buffer(b"abcd" * 20), pa.array([1, 2, 3])
FIRST_ONLY, PREFIX = pa.py_buffer(b"\1"), int.from_bytes(b"abcd", "little")
LIST = pa.list_(pa.int64())


def two(kind, buffers, *children):
    return pa.Array.from_buffers(kind, 2, buffers, children=children or None)


def views(numbers, nulls=None):
    return two(pa.string_view(), [nulls, numbers, TEXT])


def list_views(numbers):
    sizes = pa.array([1, 2], pa.int32()).buffers()[1]
    return two(pa.list_view(pa.int64()), [None, numbers, sizes], ITEMS)


def keys(numbers):
    return pa.DictionaryArray.from_arrays(two(pa.int32(), [None, numbers]), ITEMS)


def runs(numbers):
    ends = pa.Array.from_buffers(pa.int32(), 3, [None, numbers])
    return pa.RunEndEncodedArray.from_arrays(ends, ITEMS)


# The column's type, a maker of arrays, the numbers of a sound one, and the place of one to spoil.
FORMS = {
    "bytes": (pa.binary(), lambda it: two(pa.binary(), [None, it, TEXT]), [0, 1, 3], 1),
    "list": (LIST, lambda it: two(LIST, [None, it], ITEMS), [0, 1, 3], 1),
    "list view": (LIST, list_views, [0, 1], 1),
    "key": (pa.int64(), keys, [0, 1], 1),
    "run": (pa.int64(), runs, [1, 2, 3], 1),
    "view's length": (pa.string(), views, [20, PREFIX, 0, 0] * 2, 4),
    "view's buffer": (pa.string(), views, [20, PREFIX, 0, 0] * 2, 6),
    "view's offset": (pa.string(), views, [20, PREFIX, 0, 0] * 2, 7),
}
WITHIN = {
    "list": lambda array: pa.ListArray.from_arrays([0, 0, len(array)], array)[1:],
    "struct": lambda array: pa.StructArray.from_arrays([array], ["a"]),
    "dictionary": lambda array: pa.DictionaryArray.from_arrays([0, 1], array),
    "list view": lambda array: pa.ListViewArray.from_arrays([0], [len(array)], array),
    "run ends": lambda array: pa.RunEndEncodedArray.from_arrays([1, 2], array[:2]),
}


def table_for(within, kind):
    kinds = {"list": pa.list_(kind), "list view": pa.list_(kind), "struct": pa.struct({"a": kind})}
    return ll.open("memory://").create_table("t", pa.schema({"v": kinds.get(within, kind)}))


@GIVEN
@pytest.mark.parametrize("within", WITHIN)
@pytest.mark.parametrize("form", FORMS)
def test_an_array_that_points_beyond_its_buffers_is_refused(form, within, given):
    kind, make, numbers, place = FORMS[form]
    memory = bytearray(struct.pack(f"{len(numbers)}i", *numbers))
    rows = pa.table({"v": WITHIN[within](make(pa.py_buffer(memory)))})
    table, sound = table_for(within, kind), rows.to_pylist()
    table.append(given(rows))
    for wrong in -5, 81, 2**30:
        struct.pack_into("i", memory, 4 * place, wrong)
        with pytest.raises(ll.InvalidInputError, match="malformed"):
            table.append(given(rows))
    assert table.scan().to_arrow().to_pylist() == sound


@GIVEN
@pytest.mark.parametrize("within", WITHIN)
@pytest.mark.parametrize("view", [(20, 0, 2**28, 0), (2**30, 0, 0, 0), (1, -1, -1, -1)])
def test_the_view_of_a_null_may_point_anywhere(view, within, given):
    texts = views(pa.py_buffer(struct.pack("8i", 20, PREFIX, 0, 0, *view)), FIRST_ONLY)
    table, rows = table_for(within, pa.string()), pa.table({"v": WITHIN[within](texts)})
    rows.validate(full=True)
    table.append(given(rows))
    assert table.scan().to_arrow().to_pylist() == rows.to_pylist()


@GIVEN
@pytest.mark.parametrize("within", WITHIN)
def test_only_the_table_says_which_members_are_required(within, given):
    required = [pa.field("kg", pa.int64(), nullable=False)]
    values = pa.StructArray.from_arrays([pa.array([1, None])], fields=required)
    rows = pa.table({"v": WITHIN[within](values)})
    table = table_for(within, pa.struct({"kg": pa.int64()}))
    table.append(given(rows))
    assert table.scan().to_arrow().to_pylist() == rows.to_pylist()
    with pytest.raises(ll.InvalidInputError, match="null"):
        table_for(within, values.type).append(given(rows))


def slices(form, values):
    """A hundred short batches, which all draw on the same values."""
    numbers = pa.array(np.arange(len(values)))
    if form == "dictionary":
        array = pa.DictionaryArray.from_arrays(numbers, values)
    else:
        array = pa.RunEndEncodedArray.from_arrays(pc.add(numbers, 1), values)
    return pa.table({"v": array[:100]}).to_batches(1)


@pytest.mark.parametrize("given", [pa.Table.from_batches, iter])
@pytest.mark.parametrize("form", ["dictionary", "run ends"])
def test_values_that_many_batches_share_are_checked_once(form, given):
    table = table_for(form, pa.binary())
    texts = pa.repeat(pa.scalar(b"a", pa.binary_view()), 2_000_000)

    def work(batches):
        start = time.thread_time()
        table.append(given(batches))
        return time.thread_time() - start

    # To copy a part costs by its dictionary's length, even if the values need no check.
    plain = pa.repeat(pa.scalar(b"a", pa.binary(1)), len(texts) if form == "dictionary" else 100)
    batches = slices(form, texts)
    cases = batches, batches[:1], slices(form, plain)
    rounds = [[work(it) for it in cases] for _ in range(3)]
    many, one, unchecked = map(min, zip(*rounds, strict=True))
    assert many < 10 * one + 2 * unchecked


@pytest.mark.parametrize("given", [pa.Table.from_batches, iter])
@pytest.mark.parametrize("spoilt", ["key", "values"])
def test_a_later_batch_is_checked_though_it_is_like_the_last(spoilt, given):
    memory = bytearray(struct.pack("4i", 0, 1, 2, 3))
    sound, other = (
        pa.Array.from_buffers(pa.binary(), 3, [None, pa.py_buffer(it), TEXT])
        for it in (bytes(memory), memory)
    )
    arrays = [(0, sound), (3, sound) if spoilt == "key" else (0, other)]
    arrays = [pa.DictionaryArray.from_arrays([key], it, safe=False) for key, it in arrays]
    rows = given([pa.record_batch({"v": it}) for it in arrays])
    struct.pack_into("i", memory, 4, 2**30)
    with pytest.raises(ll.InvalidInputError, match="malformed"):
        table_for("dictionary", pa.binary()).append(rows)
