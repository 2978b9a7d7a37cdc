"""Values that lose their type or their digits."""

import uuid

import pyarrow as pa

from known_issues import known, or_refused, run, values


@known("it gives null")
def test_json_that_was_stored_is_cast_as_json(lake):
    lake.sql("""CREATE TABLE t AS SELECT json_extract('{"boxes": "5"}', '$.boxes') AS boxes""")
    with or_refused():
        assert lake.sql("SELECT TRY_CAST(boxes AS INT) n FROM t").to_arrow()["n"].to_pylist() == [5]


@known("it finds no row")
def test_a_uuid_that_has_passed_a_function_finds_its_bytes(lake):
    id = uuid.UUID(int=7)
    lake.create_table("t", pa.schema({"id": pa.binary()})).append({"id": [id.bytes]})
    with or_refused():
        assert len(lake.sql("SELECT * FROM t WHERE id = lower($1)", params=[id]).to_arrow()) == 1


@known("the four letters are taken for hex, and stored as two bytes")
def test_a_json_string_for_a_binary_column_is_not_taken_for_hex(lake, folder, tmp_path):
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "seal": pa.binary()}))
    (tmp_path / "a.jsonl").write_text('{"id": 1, "seal": "abcd"}\n')
    run(folder, "append", "t", tmp_path / "a.jsonl")
    assert values(table, "seal") != [b"\xab\xcd"]
