"""Other engines' filters, as SQL conditions that let a scan skip files and rows.

A condition may keep rows that its filter does not, as the engine's own filter is applied after it.
None stands for "every row", and is the answer to whatever is not understood for certain.
"""

from __future__ import annotations

import io
import json
from collections.abc import Iterable, Iterator
from decimal import Decimal
from typing import TYPE_CHECKING, Any

import pyarrow
import pyarrow.ipc

from . import _native

if TYPE_CHECKING:
    import polars

_POLARS_OPERATORS = {"Eq": "=", "NotEq": "<>", "Lt": "<", "LtEq": "<=", "Gt": ">", "GtEq": ">="}
_ARROW_OPERATORS = {
    "equal": "=",
    "not_equal": "<>",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
}
_UNITS = {"s": "Second", "ms": "Millisecond", "us": "Microsecond", "ns": "Nanosecond"}
_UNKNOWN_FORM = (ArithmeticError, LookupError, RecursionError, TypeError, ValueError)


def of_polars(predicate: polars.Expr, schema: pyarrow.Schema) -> str | None:
    """Polars shows an expression only as JSON, whose form it may change in any release."""
    import polars

    try:
        return _of_polars(json.loads(predicate.meta.serialize(format="json")), schema)
    except (*_UNKNOWN_FORM, polars.exceptions.PolarsError):
        return None


def _of_polars(node: Any, schema: pyarrow.Schema) -> str | None:
    match node:
        case {"BinaryExpr": {"left": left, "op": "And" | "Or" as op, "right": right}}:
            sides = _of_polars(left, schema), _of_polars(right, schema)
            return _all(sides) if op == "And" else _any(sides)
        case {"BinaryExpr": {"left": {"Column": name}, "op": op, "right": value}}:
            return _compare(schema.field(name), _POLARS_OPERATORS.get(op), _polars_value(value))
        case {"Function": {"input": [{"Column": name}, *rest], "function": {"Boolean": test}}}:
            return _polars_test(schema.field(name), test, rest)
    return None


def _polars_test(field: pyarrow.Field, test: Any, arguments: list[Any]) -> str | None:
    import polars

    match test, arguments:
        case "IsNull", []:
            return f"{quote(field.name)} IS NULL"
        case {"IsBetween": _}, [low, high]:
            ends = (">=", low), ("<=", high)
            return _all(_compare(field, op, _polars_value(end)) for op, end in ends)
        case {"IsIn": _}, [{"Literal": {"Scalar": {"List": list(stream)}}}]:
            values = polars.read_ipc_stream(io.BytesIO(bytes(stream))).to_series().to_arrow()
            return _any(_compare(field, "=", value) for value in values)
    return None


def _polars_value(node: Any) -> pyarrow.Scalar | None:
    match node.get("Literal", {}).get("Scalar") if isinstance(node, dict) else None:
        case {"String": str(value)} | {"Boolean": bool(value)}:
            return pyarrow.scalar(value)
        case {"Int8": int(n)} | {"Int16": int(n)} | {"Int32": int(n)} | {"Int64": int(n)}:
            return pyarrow.scalar(n)
        case {"Date": int(days)}:
            return pyarrow.scalar(days, pyarrow.date32())
        case {"Datetime": [int(ticks), str(unit), zone]}:
            unit = {f"{long}s": short for short, long in _UNITS.items()}[unit]
            return pyarrow.scalar(ticks, pyarrow.timestamp(unit, zone and "UTC"))
        case {"Decimal": [int(digits), _, int(scale)]}:
            return pyarrow.scalar(Decimal(f"{digits}e{-scale}"))
    return None


def of_arrow(expression: Any, schema: pyarrow.Schema) -> tuple[str | None, list[str]]:
    """The condition, and the columns that the filter reads.

    pyarrow opens an expression only to pickle it. That gives an Arrow file whose metadata lists the
    calls, columns and literals in prefix order, and whose one row holds the literals' exact values.
    """
    try:
        _, (file,) = expression.__reduce__()
        nodes = _native.schema_metadata(file.to_pybytes())
        values = [column[0] for column in pyarrow.ipc.open_file(file).get_batch(0).columns]
        (tree,) = _arrow_operands(iter(nodes), values)
        read = {name for kind, name in nodes if kind == "field_ref"}
        return _of_arrow(tree, schema), [name for name in schema.names if name in read]
    except (*_UNKNOWN_FORM, pyarrow.ArrowException):
        return None, schema.names


def _arrow_operands(nodes: Iterator[tuple[str, str]], values: list[pyarrow.Scalar]) -> list[Any]:
    """Up to the end of a call: a column as its name, a value, or a call as a list."""
    operands: list[Any] = []
    for kind, text in nodes:
        match kind:
            case "end":
                break
            case "call":
                operands.append([text, *_arrow_operands(nodes, values)])
            case "field_ref":
                operands.append(text)
            case "literal" | "options":
                operands.append(values[int(text)])
            case _:
                raise ValueError(kind)
    return operands


def _of_arrow(node: Any, schema: pyarrow.Schema) -> str | None:
    match node:
        case ["and_kleene", *sides]:
            return _all(_of_arrow(side, schema) for side in sides)
        case ["or_kleene", *sides]:
            return _any(_of_arrow(side, schema) for side in sides)
        case ["is_in", str(name), options]:
            field, values = schema.field(name), options["value_set"].values
            return _any(_compare(field, "=", value) for value in values)
        case [op, str(name), pyarrow.Scalar() as value]:
            return _compare(schema.field(name), _ARROW_OPERATORS.get(op), value)
    return None


def _compare(field: pyarrow.Field, op: str | None, value: pyarrow.Scalar | None) -> str | None:
    literal = _literal(value, field.type) if value is not None and value.is_valid else None
    return f"{quote(field.name)} {op} {literal}" if op and literal else None


def _literal(value: pyarrow.Scalar, kind: pyarrow.DataType) -> str | None:
    """Never a float, as engines disagree on NaN, nor anything that would be rounded."""
    types = pyarrow.types
    if types.is_string(kind) and isinstance(value.as_py(), str):
        return "'{}'".format(value.as_py().replace("'", "''"))
    if types.is_timestamp(kind) and types.is_timestamp(value.type):
        if kind.unit != value.type.unit or bool(kind.tz) != bool(value.type.tz):
            return None
        zone = f'Some("{kind.tz}")' if kind.tz else "None"
        return f"arrow_cast({value.value}, 'Timestamp({_UNITS[kind.unit]}, {zone})')"
    if types.is_date32(kind) and types.is_date32(value.type):
        return f"arrow_cast({value.value}, 'Date32')"
    if types.is_decimal(kind) and types.is_decimal(value.type):
        return f"{value.as_py():f}"
    if any(test(kind) and test(value.type) for test in (types.is_integer, types.is_boolean)):
        return str(value.as_py())
    return None


def quote(name: str) -> str:
    return '"{}"'.format(name.replace('"', '""'))


def _all(conditions: Iterable[str | None]) -> str | None:
    return " AND ".join(f"({condition})" for condition in conditions if condition) or None


def _any(conditions: Iterable[str | None]) -> str | None:
    conditions = list(conditions)
    return " OR ".join(f"({c})" for c in conditions) if conditions and all(conditions) else None
