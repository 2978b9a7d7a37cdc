"""Iceberg's `uuid`, which its Java library orders as signed numbers and all others as bytes."""

from uuid import UUID

import pyarrow as pa
from pyiceberg.expressions import EqualTo
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField, UUIDType

from engines import TOKEN, by_id
from engines.test_spark import start_spark

IDS = [UUID(f"{it}eebc99-9c0b-4ef8-bb6d-6bb9bd380a11") for it in ("10", "70", "a0", "f0")]
ROWS = [{"id": id, "kg": kg} for kg, id in enumerate(IDS)]
SCHEMA = pa.schema([("id", pa.uuid()), ("kg", pa.int64())])


def test_pyiceberg_creates_alters_writes_and_filters_uuids(catalog):
    schema = Schema(NestedField(1, "id", UUIDType()), NestedField(2, "kg", LongType()))
    theirs = catalog.pyiceberg().create_table(("default", "t"), schema)
    theirs.append(pa.Table.from_pylist(ROWS[::2], SCHEMA))
    table = catalog.lake.table("t")
    table.append(ROWS[1::2])
    assert by_id(table.scan().to_arrow()) == ROWS
    for row in ROWS:
        assert catalog.load("t").scan(EqualTo("id", row["id"])).to_arrow().to_pylist() == [row]
        assert table.scan(where=f"id = '{row['id']}'").count() == 1
    catalog.load("t").update_schema().add_column("owner", UUIDType()).commit()
    assert table.schema == SCHEMA.append(pa.field("owner", pa.uuid()))


def test_duckdb_writes_and_filters_uuids(catalog):
    table, db = catalog.lake.create_table("t", SCHEMA), catalog.duckdb(TOKEN)
    table.append(ROWS[1:])
    db.sql(f"INSERT INTO lake.default.t VALUES ('{IDS[0]}', 0)")
    assert by_id(table.scan().to_arrow()) == ROWS
    for kg, id in enumerate(IDS):
        assert db.sql(f"FROM lake.default.t WHERE id = '{id}'").fetchall() == [(id, kg)]
        assert len(db.sql(f"FROM lake.default.t WHERE id < '{id}'").fetchall()) == kg


def test_spark_writes_and_filters_uuids_on_both_sides_of_the_sign_bit(catalog, tmp_path):
    def kgs(where):
        return [
            it["kg"] for it in spark.sql(f"SELECT kg FROM lake.default.t WHERE {where} ORDER BY kg")
        ]

    table = catalog.lake.create_table("t", SCHEMA)
    table.append(ROWS)
    table.append([ROWS[1]] * 100)
    catalog.load("t").append(pa.Table.from_pylist(ROWS[::2], SCHEMA))
    with start_spark(catalog, tmp_path) as spark:
        spark.sql(f"INSERT INTO lake.default.t VALUES ('{IDS[0]}', 0), ('{IDS[3]}', 3)")
        all = sorted([0, 1, 2, 3, *[1] * 100, 0, 2, 0, 3])
        for kg, id in enumerate(IDS):
            assert kgs(f"id = '{id}'") == [it for it in all if it == kg]
            assert kgs(f"id < '{id}'") == [it for it in all if it < kg]
            assert table.scan(where=f"id = '{id}'").count() == all.count(kg)
        assert spark.sql("SELECT max(id) id FROM lake.default.t") == [{"id": str(IDS[3])}]
        spark.sql(f"DELETE FROM lake.default.t WHERE id <> '{IDS[2]}'")
    assert by_id(table.scan().to_arrow()) == [ROWS[2]] * 2
