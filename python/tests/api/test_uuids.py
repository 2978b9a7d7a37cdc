"""UUID columns in Python, in files and in the command, and Arrow's other extension types."""

import json
import subprocess
from uuid import UUID

import duckdb
import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command, run_json

ONE, TWO, THREE = (UUID(f"{it}eebc99-9c0b-4ef8-bb6d-6bb9bd380a11") for it in ("10", "a0", "f0"))
SCHEMA = pa.schema([("id", pa.uuid()), ("kg", pa.int64())])
NESTED = pa.schema(
    {
        "items": pa.list_(pa.uuid()),
        "pair": pa.struct({"id": pa.uuid(), "digest": pa.binary(16)}),
        "links": pa.map_(pa.uuid(), pa.uuid()),
    }
)
NESTED_ROW = {"items": [ONE, None], "pair": {"id": TWO, "digest": None}, "links": None}
FORMS = {
    "objects": lambda ids: ids,
    "text": lambda ids: [str(id) for id in ids],
    "capitals": lambda ids: [id.hex.upper() for id in ids],
    "mixed": lambda ids: [ids[0], *map(str, ids[1:])],
    "bytes": lambda ids: [id.bytes for id in ids],
    "arrow": lambda ids: pa.array([id.bytes for id in ids], pa.uuid()),
    "dictionary": lambda ids: pa.array(map(str, ids)).dictionary_encode(),
    "pandas": lambda ids: pd.Series([str(ids[0]), *ids[1:]]),
}


def found(rows):
    return rows.to_arrow().to_pylist()


@pytest.mark.parametrize("partition", [[], ["id"], ["bucket(64, id)"]])
@pytest.mark.parametrize("form", FORMS)
def test_every_form_of_a_uuid_names_the_same_key(lake, form, partition):
    table, given = lake.create_table("t", SCHEMA, key=["id"], partition_by=partition), FORMS[form]
    table.append({"id": [ONE, TWO], "kg": [1, 2]})
    table.upsert({"id": given([TWO, THREE]), "kg": [20, 30]})
    table.upsert({"id": given([TWO])})
    assert found(table.get({"id": given([TWO])})) == [{"id": TWO, "kg": 20}]
    table.delete(keys={"id": given([ONE, THREE])})
    table.compact(effort="full")
    assert found(table.scan()) == [{"id": TWO, "kg": 20}]
    assert {row["id"] for row in found(table.changes(0))} == {ONE, TWO, THREE}
    assert table.schema == SCHEMA
    table.verify()


@pytest.mark.parametrize("text", ["", "not-a-valid-uuid", f"{ONE}0", str(ONE)[:-1] + "g"])
def test_text_that_is_no_uuid_is_refused_as_a_value_a_key_and_in_a_condition(lake, text):
    table = lake.create_table("t", SCHEMA, key=["id"])
    for call in [
        lambda: table.append({"id": [text]}),
        lambda: table.upsert({"id": [ONE, text]}),
        lambda: table.get({"id": [text]}),
        lambda: table.delete(keys={"id": [text]}),
        lambda: table.delete(f"id <> '{text}'"),
        lambda: table.update({"id": ll.lit(text)}),
    ]:
        with pytest.raises(ll.InvalidInputError, match="no UUID"):
            call()


@pytest.mark.parametrize(
    "value", [TWO, ll.lit(str(TWO)), f"'{TWO}'", pa.scalar(TWO.bytes, pa.uuid())]
)
def test_an_update_stores_a_uuid(lake, value):
    table = lake.create_table("t", SCHEMA)
    table.append({"id": [ONE, THREE]})
    table.update({"id": value}, f"id = '{ONE}'")
    assert {row["id"] for row in found(table.scan())} == {TWO, THREE}


@pytest.mark.parametrize("partition", ["id", "bucket(64, id)"])
def test_the_text_of_a_uuid_skips_files(lake, partition):
    table = lake.create_table("t", SCHEMA, partition_by=[partition])
    table.append({"id": [ONE, TWO, THREE]})
    for where in f"id = '{TWO}'", f"id IN ('{TWO}'::UUID)", f"id > '{TWO}'":
        assert (len(table.scan(where=where).files()), table.scan(where=where).count()) == (1, 1)


def test_uuids_pass_through_frames_and_back(lake):
    table = lake.create_table("t", SCHEMA)
    table.append(given := [{"id": ONE, "kg": 1}, {"id": None, "kg": 2}, {"id": TWO, "kg": 3}])
    scan = table.scan()
    for frame in (
        ll.Scan.to_pandas,
        ll.Scan.to_polars,
        lambda fresh: fresh.to_lazy_polars().collect(),
        ll.Scan.to_duckdb,
    ):
        table.overwrite(frame(table.scan()))
        assert found(table.scan()) == given
    for where, kgs in (
        (f"id = '{TWO}'", [3]),
        (f"id < '{TWO}'", [1]),
        (f"id IN ('{ONE}', '{TWO}')", [1, 3]),
    ):
        assert [kg for _, kg in scan.to_duckdb().filter(where).fetchall()] == kgs


def test_nested_and_added_uuids_keep_their_type(lake):
    table = lake.create_table("t", NESTED)
    table.append([NESTED_ROW])
    table.append(table.scan().to_pandas())
    assert (table.schema, found(table.scan())) == (NESTED, [NESTED_ROW] * 2)
    assert table.scan().to_lazy_polars().collect().equals(table.scan().to_polars())
    assert table.scan().to_duckdb().fetchall() == [tuple(NESTED_ROW.values())] * 2
    table.add_column(pa.field("later", pa.uuid()), within="pair")
    table.overwrite([{"pair": {"later": THREE}}])
    assert found(table.scan(["pair"])) == [{"pair": {"id": None, "digest": None, "later": THREE}}]


def test_a_column_does_not_change_between_bytes_and_uuids_in_place(lake):
    table = lake.create_table("t", NESTED)
    for path, to in ("pair.id", pa.binary(16)), ("pair.digest", pa.uuid()):
        with pytest.raises(ll.InvalidInputError, match="new column"):
            table.widen_column(path, to)


def test_parquets_uuid_type_is_written_and_imported(lake, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    duckdb.sql(f"COPY (SELECT '{ONE}'::UUID id, [id] ids, '1'::JSON j) TO '{outside}/0.parquet'")
    lake.import_files("t", outside)
    table = lake.table("t")
    assert found(table.scan(where=f"id = '{ONE}'")) == [{"id": ONE, "ids": [ONE], "j": "1"}]
    table.overwrite(table.scan())
    stored = pq.ParquetFile(*table.scan().files()).schema
    assert [column.logical_type.type for column in stored] == ["UUID", "UUID", "STRING"]


@pytest.mark.parametrize(
    ("form", "schema", "row"),
    [("csv", SCHEMA, {"id": ONE, "kg": 1}), ("jsonl", NESTED, NESTED_ROW)],
)
def test_the_command_prints_uuids_as_text_and_loads_that(lake, folder, tmp_path, form, schema, row):
    def printed(*arguments):
        return subprocess.check_output([command(), "--lake", folder, *arguments], text=True)

    table = lake.create_table("t", schema)
    table.append(given := [row, dict.fromkeys(row)])
    (file := tmp_path / f"rows.{form}").write_text(printed("scan", "t", "--format", form))
    for text in file.read_text(), printed("scan", "t"), printed("sql", "SELECT * FROM t"):
        assert str(ONE) in text
    assert "uuid" in json.dumps(run_json("--lake", folder, "describe", "t")["columns"]).lower()
    printed("append", "t", file)
    assert found(table.scan()) == given * 2


class Grams(pa.ExtensionType):
    def __init__(self):
        super().__init__(pa.int64(), "corvid.grams")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, *_):
        return cls()


EXTENSIONS = {
    "bool8": pa.array([1], pa.bool8()),
    "tensor": pa.array([[1, 2]], pa.fixed_shape_tensor(pa.int64(), [2])),
    "opaque": pa.array([ONE.bytes], pa.opaque(pa.binary(16), "hugeint", "DuckDB")),
    "period": pa.array(pd.period_range("2027-01", periods=1, freq="M").array),
    "interval": pa.array(pd.interval_range(0, 1).array),
    "own": pa.array([1], Grams()),
}
PLACES = {
    "column": lambda values: values,
    "list": lambda values: pa.ListArray.from_arrays([0, 1], values),
    "struct": lambda values: pa.StructArray.from_arrays([values], ["member"]),
    "map": lambda values: pa.MapArray.from_arrays([0, 1], pa.array(["key"]), values),
    "dictionary": lambda values: pa.DictionaryArray.from_arrays([0], values),
    "runs": lambda values: pa.RunEndEncodedArray.from_arrays([1], values),
}


@pytest.mark.parametrize(
    ("kind", "place"),
    [(kind, "column") for kind in EXTENSIONS] + [("bool8", it) for it in list(PLACES)[1:]],
)
def test_an_extension_type_that_would_not_come_back_is_refused(lake, kind, place):
    rows = pa.table({"x": PLACES[place](EXTENSIONS[kind])})
    plain = pa.table({"x": PLACES[place](EXTENSIONS[kind].storage)})
    table = lake.create_table("t", plain.schema)
    for call in [
        lambda: lake.create_table("other", rows.schema),
        lambda: table.add_column(rows.field(0).with_name("y")),
        lambda: table.append(rows),
    ]:
        with pytest.raises(ll.InvalidInputError, match=r"extension type .* cast it"):
            call()
    assert table.append(plain).rows_added == 1


def test_an_update_refuses_a_value_of_an_extension_type(lake):
    with pytest.raises(ll.InvalidInputError, match="extension type"):
        lake.create_table("t", SCHEMA).update({"kg": EXTENSIONS["period"][0]})


def test_json_is_no_type_of_a_column_but_fits_one_of_text(lake):
    rows = pa.table({"x": pa.array(["{}"], pa.json_())})
    with pytest.raises(ll.InvalidInputError, match="storage type"):
        lake.create_table("t", rows.schema)
    lake.sql("CREATE TABLE t AS SELECT '1'::JSON AS x; ALTER TABLE t ADD COLUMN y JSON[]")
    lake.table("t").append(rows)
    assert found(lake.table("t").scan(["x"])) == [{"x": "1"}, {"x": "{}"}]
