"""Rows of many types, and the tables of other formats that hold them."""

import json
import string
import struct
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from conftest import ids
from deltalake import DeltaTable
from engines import by_id
from pyiceberg.catalog.sql import SqlCatalog

FREIGHT = pa.schema(
    [
        ("id", pa.int64()),
        ("depot", pa.string()),
        ("day", pa.date32()),
        ("seen", pa.timestamp("us", "UTC")),
        ("fee", pa.decimal128(9, 2)),
        ("kg", pa.float64()),
        ("boxes", pa.int32()),
        ("late", pa.bool_()),
        ("note", pa.string()),
        ("stops", pa.list_(pa.struct([("town", pa.string())]))),
        ("tags", pa.map_(pa.string(), pa.int64())),
    ]
)
DEPOTS = ["oslo", "a b/c=d%20é", None]
# Each names a value at the very end of some file's range, which wrong statistics would skip.
CONDITIONS = [
    "depot = 'a b/c=d%20é'",
    "depot is null",
    "day = date '2027-01-02'",
    "seen >= timestamp '2027-01-01 00:00:11.000999+00:00'",
    "seen <= timestamp '2027-01-01 00:00:00.000999+00:00'",
    "fee = 12.21",
    "fee = 0",
    "kg > 1000",
    "boxes = -11 or not late",
    f"note = '{'z' * 70}11'",
]


def freight(*numbers):
    def row(n):
        return {
            "id": n,
            "depot": DEPOTS[n % 3],
            "day": date(2027, 1, 1 + n % 2),
            "seen": datetime(2027, 1, 1, 0, 0, n, 999, UTC),
            "fee": Decimal("1.11") * n,
            "kg": float("inf") if n == 4 else n / 2,
            "boxes": -n,
            "late": n % 4 > 0,
            "note": f"{'z' * 70}{n:02}",
            "stops": [{"town": f"t{n}"}],
            "tags": [("a", n)],
        }

    return pa.Table.from_pylist([row(n) for n in numbers], FREIGHT)


def assert_same(table, theirs):
    assert by_id(table.scan().to_arrow()) == by_id(theirs)
    assert table.scan().count() == len(theirs)
    for where in CONDITIONS if "fee" in theirs.column_names else []:
        expected = duckdb.from_arrow(theirs).filter(where.replace("timestamp", "timestamptz"))
        assert ids(table.scan(where=where)) == sorted(id for id, *_ in expected["id"].fetchall())
    table.verify()


def parquet_files(folder):
    return {path for path in folder.rglob("*.parquet") if "_delta_log" not in path.parts}


def delta_rows(source, **options):
    return DeltaTable(source, **options).to_pyarrow_table(engine="datafusion")


def iceberg_table(warehouse, schema, **options):
    catalog = SqlCatalog("theirs", uri="sqlite://", warehouse=str(warehouse), **options)
    catalog.create_namespace("db")
    return catalog.create_table("db.t", schema)


def edit_log(source, edit):
    first = source / "_delta_log" / f"{0:020}.json"
    actions = [json.loads(line) for line in first.read_text().splitlines()]
    for action in actions:
        edit(*next(iter(action.items())))
    first.write_text("\n".join(map(json.dumps, actions)))


def inline_vector(*positions):
    """One Roaring container of up to 4,096 positions, in Z85."""
    head = struct.pack("<IQIIIHHI", 1681511377, 1, 0, 12346, 1, 0, len(positions) - 1, 16)
    vector = head + struct.pack(f"<{len(positions)}H", *positions)
    z85 = string.digits + string.ascii_letters + ".-:+=^!/*?&<>()[]{}@%$#"
    words = struct.unpack(f">{len(vector) // 4}I", vector)
    text = "".join(z85[word // 85**place % 85] for word in words for place in (4, 3, 2, 1, 0))
    sizes = {"sizeInBytes": len(vector), "cardinality": len(positions)}
    return {"storageType": "i", "pathOrInlineDv": text, **sizes}


def put(path, columns, notes=None, row_group_size=None, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = pa.table(columns)
    with pq.ParquetWriter(path, rows.schema, **options) as writer:
        writer.write_table(rows, row_group_size)
        writer.add_key_value_metadata(notes or {})
    return path


def values(table, column, **options):
    return table.scan(**options).to_arrow().sort_by("id")[column].to_pylist()
