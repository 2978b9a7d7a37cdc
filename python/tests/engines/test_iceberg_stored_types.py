"""An engine is shown another writer's file only if each leaf is stored as its column's type."""

import base64
import json
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from engines import by_id
from engines.test_iceberg_forms import local, old  # noqa: F401

NOON = datetime(2027, 1, 1, 12)
INSTANT = pa.timestamp("us", "UTC")


def check(catalog, value, is_copied=True):
    db = catalog.duckdb()
    db.sql("SET TimeZone = 'America/New_York'")
    engine, rows = catalog.load("t"), [{"id": 1, "v": value}]
    assert by_id(catalog.lake.table("t").scan().to_arrow()) == rows
    assert by_id(db.sql("FROM lake.default.t").to_arrow_table()) == rows
    assert by_id(engine.scan().to_arrow()) == rows
    assert ["-copies/" in it.file.file_path for it in engine.scan().plan_files()] == [is_copied]


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    ("noted", "column", "value"),
    [
        (pa.timestamp("s", "UTC"), INSTANT, NOON.replace(tzinfo=UTC)),
        (pa.date64(), pa.date32(), date(2027, 1, 1)),
    ],
)
def test_a_type_that_only_arrow_s_note_tells(local, old, noted, column, value, is_nested):  # noqa: F811
    """Rust's Parquet writer stores these as bare integers."""
    counts = pa.array([value], noted).view(pa.int64())
    if is_nested:
        counts, value = pa.StructArray.from_arrays([counts], ["at"]), {"at": value}
        noted, column = pa.struct({"at": noted}), pa.struct({"at": column})
    rows = pa.table({"id": [1], "v": counts})
    note = base64.b64encode(pa.schema({"id": pa.int64(), "v": noted}).serialize())
    with pq.ParquetWriter(old / "t", rows.schema, store_schema=False) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({"ARROW:schema": note})
    local.lake.create_table("t", pa.schema({"id": pa.int64(), "v": column}))
    local.lake.import_files("t", old / "t")
    check(local, value)


@pytest.mark.parametrize(
    ("stored", "kind", "value", "is_copied"),
    [
        (pa.array([NOON]), "timestamp", NOON.replace(tzinfo=UTC), True),
        (pa.array([NOON], INSTANT), "timestamp", NOON.replace(tzinfo=UTC), False),
        (pa.array(["Malmö".encode()]), "string", "Malmö", True),
        (pa.array(["Malmö"], pa.large_string()), "string", "Malmö", False),
        (pa.array([Decimal("7.50")]), "decimal(20,2)", Decimal("7.5"), False),
    ],
)
def test_an_adopted_column(local, old, stored, kind, value, is_copied):  # noqa: F811
    pq.write_table(pa.table({"id": [1], "v": stored}), file := old / "0.parquet")
    kinds = {"id": "long", "v": kind}.items()
    fields = [{"name": name, "type": it, "nullable": True, "metadata": {}} for name, it in kinds]
    schema = json.dumps({"type": "struct", "fields": fields})
    table = {"id": "x", "format": {"provider": "parquet"}, "schemaString": schema}
    add = {"path": file.name, "size": file.stat().st_size, "partitionValues": {}}
    log = [
        {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
        {"metaData": table | {"partitionColumns": [], "configuration": {}}},
        {"add": add | {"modificationTime": 0, "dataChange": True}},
    ]
    (old / "_delta_log").mkdir()
    (old / "_delta_log" / f"{0:020}.json").write_text("\n".join(map(json.dumps, log)))
    local.lake.adopt("t", old)
    check(local, value, is_copied)
