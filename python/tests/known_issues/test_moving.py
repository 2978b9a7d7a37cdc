"""Adopting, importing and exporting files."""

import contextlib

import ledgerline as ll
import pyarrow as pa
import pyarrow.fs
import pytest
from adopt import put
from adopt.test_settings import adopt_as_an_older_release
from conftest import endpoint, ids, rows
from deltalake import DeltaTable, write_deltalake

from known_issues import known, or_refused, values


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@known("its seal covers only its last 128 KiB")
def test_damage_to_a_file_adopted_by_its_end_gives_no_wrong_row(uri, proxy, source, monkeypatch):
    """Earlier releases adopted every file so."""
    monkeypatch.setenv("LEDGERLINE_ADOPT_ENDS_ONLY", "1")
    ids, is_damaged = range(10**12, 10**12 + 100_000), []
    good, bad = (it.to_bytes(8, "little") for it in (ids[500], ids[500] ^ 1 << 20))
    file = put(source / "a.parquet", {"id": ids}, compression="none", use_dictionary=False)

    def rot(method, path, forward):
        status, headers, body = forward()
        is_hit = is_damaged and path.endswith("/a.parquet")
        return status, headers, body.replace(good, bad) if is_hit else body

    options = proxy(rot)
    store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    with store.open_output_stream(f"{uri.removeprefix('s3://')}-old/a.parquet") as stream:
        stream.write(file.read_bytes())
    ll.open(uri, options).adopt("t", f"{uri}-old", trust_listing=True)
    is_damaged.append(True)
    with contextlib.suppress(ll.CorruptError):
        assert set(values(ll.open(uri, options, cache=0).table("t"), "id")) - set(ids) == set()


@known("the old row has null, where Spark reads 'open'")
def test_a_default_that_only_sparks_metastore_has_does_not_become_null(lake, source):
    """Spark has added `state` with the default 'open', and has written no file since."""
    notes = {"org.apache.spark.sql.parquet.row.metadata": '{"type": "struct", "fields": []}'}
    put(source / "a.parquet", {"id": [1]}, notes)
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "state": pa.string()}))
    with or_refused():
        lake.import_files("t", source)
        assert values(table, "state") == ["open"]


@known("the delete is saved")
def test_a_table_that_an_older_release_adopted_keeps_its_sources_rules(lake, source):
    table = adopt_as_an_older_release(lake, source)
    DeltaTable(source).alter.set_table_properties({"delta.appendOnly": "true"})
    with contextlib.suppress(ll.UnsupportedError):
        lake.sql("DELETE FROM t WHERE id = 1")
    assert ids(table.scan()) == [1, 2]


@known("it asks for the folder's parent", ll.InvalidInputError)
def test_the_very_folder_that_imports_are_allowed_from_can_be_adopted(folder, source):
    write_deltalake(source, rows(1))
    assert ll.open(folder, allow_imports=[source]).adopt("t", source).rows == 1


@known("every new row is refused", ll.UnsupportedError)
def test_an_adopted_table_with_a_varchar_takes_a_value_that_fits(lake, source):
    field = pa.field("depot", pa.string(), metadata={"__CHAR_VARCHAR_TYPE_STRING": "varchar(20)"})
    given = pa.table({"depot": ["oslo"]}, pa.schema([field]))
    write_deltalake(source, given)
    lake.adopt("t", source)
    lake.table("t").append({"depot": ["riga"]})
