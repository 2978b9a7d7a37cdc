"""Random tables, each kept both in a lake and in DuckDB."""

import dataclasses
import math
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa

LONG = "x" * 120  # Longer than the bounds that a file keeps, and than pyarrow prints.
TEXTS = ["", "a", "A", "ab", "a b", "it's", 'q") or (', "é", "50%", "00456", LONG + "1", LONG + "2"]
DAYS = ["2027-01-01", "2027-01-02", "2027-01-11", "2027-01-31", "2027-03-14", "2028-02-29"]
DAYS = [date.fromisoformat(day) for day in [*DAYS, "1969-12-31", "2026-12-31"]]
HOURS = [timedelta(hours=hours) for hours in (0, 0, 2, 7, 23)]
TIMES = [datetime(day.year, day.month, day.day) + hours for day in DAYS for hours in HOURS]
FINE = [*TIMES, *(it + timedelta(microseconds=500_001) for it in TIMES[::4])]
FOR_EVER = datetime(9999, 12, 31)
SPANS = [timedelta(hours=hours) for hours in (0, 1, 23, 24, 36, 240, 24 * 31, -24, -1)]


def decimals(*texts):
    return [Decimal(text) for text in texts]


def instants(times):
    return [it.replace(tzinfo=UTC) for it in times]


@dataclasses.dataclass(frozen=True)
class Column:
    name: str
    kind: str
    type: pa.DataType
    values: list


COLUMNS = [
    Column("n", "int", pa.int32(), [-7, -1, 0, 1, 2, 3, 7, 100]),
    Column("big", "int", pa.int64(), [-3, 0, 1, 2, 7, 2**31, 2**53 + 1]),
    Column("price", "decimal", pa.decimal128(9, 2), decimals("-2.5", "0.0", "0.1", "1.0", "19.99")),
    Column("rate", "decimal", pa.decimal128(20, 6), decimals("-0.000001", "0.1", "1.005", "2.5")),
    Column("kg", "float", pa.float64(), [-2.5, 0.0, 1e-20, 0.1, 0.5, 1.0, 7.0, 1e6]),
    Column("name", "text", pa.string(), TEXTS),
    Column("ok", "bool", pa.bool_(), [True, False]),
    Column("due", "date", pa.date32(), [*DAYS, FOR_EVER.date()]),
    Column("shipped", "time", pa.timestamp("us"), [*FINE, FOR_EVER]),
    Column("logged", "time", pa.timestamp("ms"), TIMES),
    Column("seen", "instant", pa.timestamp("us", "UTC"), instants(FINE)),
    Column("landed", "instant", pa.timestamp("us", "America/New_York"), instants(FINE)),
    Column("ticked", "time", pa.timestamp("ns"), FINE),
    Column("took", "span", pa.duration("us"), SPANS),
]
# These are only compared with constants, which is what decides the files that are skipped.
COLUMNS += [
    Column("tiny", "other", pa.int8(), [-128, -1, 0, 127]),
    Column("huge", "other", pa.uint64(), [0, 1, 2**63, 2**64 - 1]),
    Column("wide", "other", pa.decimal128(38, 1), decimals("-1.5", "0.0", "9" * 30 + ".5")),
    Column("single", "other", pa.float32(), [-0.5, 0.0, 0.25, 1024.0]),
    Column("odd", "other", pa.float64(), [-math.inf, -0.0, 0.0, 1.0, math.inf, math.nan]),
    Column("url", "other", pa.string(), [f"{LONG}{n}" for n in range(4)]),
    Column("opens", "other", pa.time64("us"), [time(0), time(9, 30), time(23, 59, 59, 500)]),
]


def columns_without(*names):
    return [column for column in COLUMNS if column.name not in names]


PARTITIONINGS = [
    [],
    ["ok"],
    ["bucket(3, n)"],
    ["bucket(2, name)"],
    ["year(due)"],
    ["month(shipped)"],
    ["day(landed)"],
    ["name"],
]


@dataclasses.dataclass(frozen=True)
class Table:
    name: str
    columns: list
    partition_by: list
    appends: list
    dead: list

    @classmethod
    def random(cls, name, columns, size, chance, count=4):
        """Each append draws on a few values of each column, so that bounds can rule files out."""
        ids, appends = list(range(count * size)), []
        for first in ids[::size]:
            pools = {
                it.name: chance.choices([*it.values, None], k=chance.randint(1, 3))
                for it in columns
            }
            rows = [
                {name: chance.choice(pool) for name, pool in pools.items()} for _ in range(size)
            ]
            appends.append([{"id": id, **row} for id, row in enumerate(rows, first)])
        partition_by = chance.choice(PARTITIONINGS)
        return cls(name, columns, partition_by, appends, chance.sample(ids, len(ids) // 4))

    def rows(self):
        return [row for rows in self.appends for row in rows]

    def without(self, ids):
        appends = [[row for row in rows if row["id"] not in ids] for rows in self.appends]
        dead = [id for id in self.dead if id not in ids]
        return dataclasses.replace(self, appends=[rows for rows in appends if rows], dead=dead)

    def store(self, lake, oracle):
        schema = pa.schema([("id", pa.int64()), *((it.name, it.type) for it in self.columns)])
        table = lake.create_table(self.name, schema, partition_by=self.partition_by)
        for rows in self.appends:
            table.append(pa.Table.from_pylist(rows, schema))
        # An update leaves dead rows behind, and a file that spans the others.
        table.update({"id": "id"}, where="id % 16 = 5")
        if self.dead:
            table.delete(f"id IN ({', '.join(map(str, self.dead))})")
        live = pa.Table.from_pylist([r for r in self.rows() if r["id"] not in self.dead], schema)
        # DuckDB has few functions for its other units, and every value here fits in microseconds.
        times = ", ".join(
            f"{c.name}::TIMESTAMP AS {c.name}" for c in self.columns if c.kind == "time"
        )
        oracle.from_arrow(live).project(f"* REPLACE ({times})").create(self.name)


def connect():
    return duckdb.connect(config={"threads": 1}).execute("SET TimeZone = 'UTC'")
