"""Runs a seed's cases, and makes a small reproduction of any that differs."""

import collections
import contextlib
import dataclasses
import math
import random
import re

import duckdb
import ledgerline as ll
import pyarrow as pa

from .tables import Table, connect

NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
# Other errors, such as an overflow, depend on the rows that an engine happens to look at.
MISTYPED = re.compile("Binder Error|Parser Error|Conversion Error: Unimplemented type for cast")
DAY = 86_400 * 10**9


@dataclasses.dataclass
class Report:
    agreed: int = 0
    refused: list = dataclasses.field(default_factory=list)
    """What DuckDB answers and Ledgerline does not."""
    unanswered: list = dataclasses.field(default_factory=list)
    """What Ledgerline answers and DuckDB does not."""
    differences: list = dataclasses.field(default_factory=list)


def search(way, seed, count, lake, url=None):
    """`lake` must have no tables `t` and `s`, and is left so. `url` is that of its catalog."""
    chance, report, differing = random.Random(f"{way.__name__} {seed}"), Report(), []
    tables = [
        Table.random("t", way.columns, 8, chance, way.appends),
        Table.random("s", way.columns, 4, chance),
    ]

    @contextlib.contextmanager
    def stored(tables):
        # DuckDB's optimiser has faults of its own.
        with connect().execute("PRAGMA disable_optimizer") as oracle:
            for table in tables:
                table.store(lake, oracle)
            yield way(lake, oracle, url)
        for table in tables:
            lake.drop_table(table.name)

    with stored(tables) as opened:
        for case in (way.case(chance) for _ in range(count)):
            match compare(opened, case):
                case "agreed", _:
                    report.agreed += 1
                case "refused", why:
                    report.refused.append(f"{case.sql()}: {why}")
                case "unanswered", why:
                    report.unanswered.append(f"{case.sql()}: {why}")
                case _:
                    differing.append(shrink_case(opened, case))
    for case in differing[:3]:
        fewer = shrink_rows(stored, tables, case)
        with stored(fewer) as opened:
            report.differences.append(describe(way, fewer, case, compare(opened, case)[1]))
    return report


def compare(way, case):
    """How a case came out, and why."""
    expected, found = attempt(way.expected, case), attempt(way.found, case)
    match expected, found:
        case duckdb.Error(), ll.InvalidInputError() | duckdb.Error():
            return "agreed", None
        case duckdb.Error(), collections.Counter() if not MISTYPED.match(str(expected)):
            return "unanswered", str(expected).splitlines()[0]
        case collections.Counter(), ll.InvalidInputError():
            return "refused", str(found)
        case collections.Counter(), duckdb.ConversionException() if MISTYPED.match(str(found)):
            return "refused", str(found)
        case (Exception(), _) | (_, Exception()):
            return "differed", f"here:      {found!r:.300}\nin DuckDB: {expected!r:.300}"
    extra, missing = list((found - expected).elements()), list((expected - found).elements())
    for row in list(extra):
        if close := next((other for other in missing if are_close(row, other)), None):
            extra.remove(row)
            missing.remove(close)
    if extra or missing:
        return "differed", f"only here:      {extra}\nonly in DuckDB: {missing}"
    return "agreed", None


def attempt(run, case):
    """The bag of rows that a case gives, or its error."""
    try:
        return collections.Counter(zip(*map(values_of, run(case).columns), strict=True))
    except Exception as error:
        return error


def values_of(column):
    """A column's values in a form that does not depend on the unit or the zone that shows them."""
    kind = column.type
    if pa.types.is_interval(kind):
        return [
            it and f"{(it.months * 30 + it.days) * DAY + it.nanoseconds} ns"
            for it in column.to_pylist()
        ]
    if pa.types.is_duration(kind):
        label, tick = "{} ns", NANOSECONDS[kind.unit]
    elif pa.types.is_timestamp(kind):
        label, tick = "instant {}" if kind.tz else "time {}", NANOSECONDS[kind.unit]
    elif pa.types.is_date32(kind):
        label, tick = "day {}", 1
    else:
        return [it if it == it else "nan" for it in column.to_pylist()]
    return [label.format(it.value * tick) if it.is_valid else None for it in column]


def are_close(one, other):
    """Floats may differ in their last digits, as sums do in another order."""

    def same(a, b):
        return a == b or (type(a) is type(b) is float and math.isclose(a, b, rel_tol=1e-12))

    return len(one) == len(other) and all(map(same, one, other))


def differs(way, case):
    return compare(way, case)[0] == "differed"


def shrink_case(way, case):
    while smaller := next((other for other in case.smaller() if differs(way, other)), None):
        case = smaller
    return case


def shrink_rows(stored, tables, case):
    for at in reversed(range(len(tables))):
        for step in (32, 8, 2, 1):
            ids = [row["id"] for row in tables[at].rows()]
            for first in range(0, len(ids), step):
                fewer = [
                    *tables[:at],
                    tables[at].without(ids[first : first + step]),
                    *tables[at + 1 :],
                ]
                with stored(fewer) as opened:
                    tables = fewer if differs(opened, case) else tables
    return tables


def describe(way, tables, case, outcome):
    lines, named = [way.__doc__.format(sql=case.sql())], {"id", *re.findall(r"\w+", case.sql())}
    for table in (table for table in tables if table.appends):
        lines.append(
            f"{table.name}, partitioned by {table.partition_by}, less the ids {table.dead}:"
        )
        for rows in table.appends:
            shown = [
                {name: str(value) for name, value in row.items() if name in named} for row in rows
            ]
            lines.append(f"    append({shown})")
    return "\n".join([*lines, str(outcome)])
