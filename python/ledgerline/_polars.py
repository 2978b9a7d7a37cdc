"""Rows as a Polars frame, if it can hold them."""

import polars
import pyarrow
import pyarrow.compute

from . import _native
from ._convert import is_uuid
from ._read import _has_uuids_within, _Stream
from .errors import InvalidInputError


def frame(rows: pyarrow.Table | pyarrow.RecordBatch) -> polars.DataFrame:
    """Polars makes milliseconds of a duration's seconds, and lets those overflow in silence."""
    for name, values in zip(rows.schema.names, rows.columns, strict=True):
        if not all(map(_fits_polars, getattr(values, "chunks", [values]))):
            raise InvalidInputError(f"the column {name!r} has a duration too long for Polars")
    if any(map(_has_uuids, rows.schema.types)):
        # It has no type for them, and would compare their bytes with a filter's text.
        return polars.DataFrame(_Stream(_native.spell_uuids(rows.__arrow_c_stream__())))
    return polars.DataFrame(rows)


def needs_care(kind: pyarrow.DataType) -> bool:
    return has_seconds(kind) or _has_uuids(kind)


def _has_uuids(kind: pyarrow.DataType) -> bool:
    return is_uuid(kind) or _has_uuids_within(kind)


def has_seconds(kind: pyarrow.DataType) -> bool:
    children = (kind.field(at).type for at in range(kind.num_fields))
    return kind == pyarrow.duration("s") or any(map(has_seconds, children))


def _fits_polars(values: pyarrow.Array) -> bool:
    kind = values.type
    if not has_seconds(kind):
        return True
    if pyarrow.types.is_struct(kind):
        return all(map(_fits_polars, values.flatten()))
    if kind.num_fields:
        return _fits_polars(values.values if pyarrow.types.is_map(kind) else values.flatten())
    ends = pyarrow.compute.min_max(values.cast(pyarrow.int64())).as_py().values()
    return all(abs(end or 0) * 1000 < 2**63 for end in ends)
