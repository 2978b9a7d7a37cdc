"""Tables whose files an engine should skip, and a check that it finds the right rows in few."""

import datetime as dt
import uuid
from decimal import Decimal

import pyarrow as pa
from conftest import UPLOADING

COUNT = 16
EPOCH = dt.datetime(1970, 1, 1)
# For each type: a value for each number, and its literal.
TYPES = {
    "long": (pa.int64(), lambda n: (n - 8) * 7**n, "{}"),
    "int": (pa.int32(), lambda n: n - 8, "{}"),
    "text": (pa.string(), lambda n: "é" * n + "x" * (n % 3), "'{}'"),
    "day": (pa.date32(), lambda n: EPOCH.date() + dt.timedelta(n - 8), "DATE '{}'"),
    "price": (pa.decimal128(9, 2), lambda n: Decimal(64 * (n - 8)) / 100, "{:.2f}"),
    "sum": (
        pa.decimal128(30, 2),
        lambda n: Decimal((n - 8) << 5 * n) / 100,
        "CAST('{:.2f}' AS DECIMAL(30, 2))",
    ),
    "local": (pa.timestamp("ms"), lambda n: EPOCH + dt.timedelta(0, n - 8, 1000), "TIMESTAMP '{}'"),
    "seen": (
        pa.timestamp("us", "UTC"),
        lambda n: EPOCH + dt.timedelta(0, n - 8, 1000),
        "CAST('{}+00:00' AS TIMESTAMP WITH TIME ZONE)",
    ),
    # Engines are not shown its buckets.
    "uuid": (pa.uuid(), lambda n: uuid.UUID(int=n << 124), "UUID '{}'"),
}


def beside_nulls(*columns):
    """Without this, only Trino and DuckDB skip by a column that has a null in the file."""
    return {"ledgerline.skip-beside-nulls": ", ".join(columns)}


def bucketed(lake, name, properties):
    """Each value is in the row of its number, then comes a null, and then a dead row."""
    kind, value, literal = TYPES[name]
    values = [value(n) for n in range(COUNT)]
    column = [getattr(it, "bytes", it) for it in [*values, None, values[0]]]
    column = pa.array(column, getattr(kind, "storage_type", kind)).cast(kind)
    rows = pa.table({"id": range(COUNT + 2), "v": column, "bucket_1000": range(COUNT + 2)})
    options = {"partition_by": ["bucket(4, v)"], "properties": properties}
    table = lake.create_table(f"by_{name}", rows.schema, **options)
    table.append(rows)
    table.delete(f"id = {COUNT + 1}")
    return table, [f"v = {literal.format(it)}" for it in values]


def wide_with_nulls(lake, **options):
    """Each of its ten files has a range of its own in every column, and a null."""
    names = ["id", *(f"c{number}" for number in range(30))]
    table = lake.create_table("wide", pa.schema(dict.fromkeys(names, pa.int64())), **options)
    for n in range(0, 100, 10):
        table.append(dict.fromkeys(names, (n, n + 1, None)) | {"id": [n, n + 1, n + 2]})
    return table


def cases(lake, types, names_columns):
    """Each table, some conditions, the ids that meet any, and how many files hold those."""
    wide, narrow = (beside_nulls("c0", "c29"), beside_nulls("v")) if names_columns else ({}, {})
    table = wide_with_nulls(lake, properties=UPLOADING | wide)
    yield table, ["c0 = 31"], [31], 1
    yield table, ["c29 > 80"], [81, 90, 91], 2
    yield table, ["c29 IS NULL AND id < 20"], [2, 12], 2
    for name in types:
        table, each = bucketed(lake, name, UPLOADING | narrow)
        yield table, each[8:9], [8], 5 if name == "uuid" else 1
        yield table, each, list(range(COUNT)), 4 + (name == "uuid")
        yield table, ["v IS NULL"], [COUNT], 1


class Reads:
    """Stands before the store, and notes the data files that are read."""

    def __init__(self):
        self.files = set()

    def __call__(self, method, path, forward):
        if "/data/" in path and "-deletes." not in path:
            self.files.add(path.split("?")[0])
        return forward()


def check(engine, lake, reads, types=TYPES, names_columns=False):
    for table, conditions, ids, most_files in cases(lake, types, names_columns):
        reads.files.clear()
        each = [f"SELECT id FROM lake.default.{table.name} WHERE {it}" for it in conditions]
        found = engine.sql(" UNION ALL ".join(each))
        assert sorted(it["id"] if isinstance(it, dict) else it[0] for it in found) == ids, each
        # Engines cache files, but have yet to see those of a table's first case.
        assert (ids in ([31], [8])) <= len(reads.files) <= most_files, each
