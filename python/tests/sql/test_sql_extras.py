"""Hashes, JSON, the information schema and long texts."""

import hashlib
import random

import ledgerline as ll
import pyarrow as pa
import pytest
from child import output


def rows(source, query):
    return [tuple(row.values()) for row in source.sql(query).to_arrow().to_pylist()]


def test_hashes_are_as_datafusion_documents_them(lake):
    query = "SELECT md5('ø'), sha256('ø'), encode(digest('ø', 'sha512'), 'hex'), md5(NULL)"
    md5, sha256, sha512 = (hashlib.new(name, "ø".encode()) for name in ("md5", "sha256", "sha512"))
    assert rows(lake, query) == [(md5.hexdigest(), sha256.digest(), sha512.hexdigest(), None)]
    escape, byte = rows(lake, r"SELECT sha256('\xFF'), md5(X'FF')")[0]
    assert (escape, byte) == (hashlib.sha256(rb"\xFF").digest(), hashlib.md5(b"\xff").hexdigest())


def test_json_is_read_in_statements_conditions_and_new_values(lake):
    lake.sql("""
        CREATE TABLE t (doc JSON, port TEXT);
        INSERT INTO t (doc)
        VALUES ('{"legs": [{"port": "Oslo"}], "n": 12345678901234567890123}'), (NULL)
    """)
    lake.table("t").update({"port": "doc->'legs'->0->>'port' || '!'"}, "json_exists(doc, '$.n')")
    query = "SELECT port, doc->>'n' FROM t WHERE doc->>'$.legs[0].port' = 'Oslo'"
    assert rows(lake, query) == [("Oslo!", "12345678901234567890123")]
    assert rows(lake, "SELECT json_valid(repeat('[', 1000000)), '[1]'::JSON->>0") == [(False, "1")]
    for bad, cause in ("'{' -> 'a'", "is not JSON"), ("'{}' -> '$.*'", "is no JSON path"):
        with pytest.raises(ll.InvalidInputError, match=cause):
            rows(lake, f"SELECT {bad}")


def test_the_information_schema_tells_of_the_lake_or_of_a_snapshot(lake):
    assert rows(lake, "SELECT * FROM information_schema.columns") == []
    lake.sql("CREATE TABLE tables (id UUID NOT NULL, kg DOUBLE)")
    snapshot = lake.snapshot()
    lake.sql("ALTER TABLE tables DROP COLUMN kg; CREATE TABLE u (name TEXT)")
    lake.sql("INSERT INTO u SELECT tables.table_name FROM INFORMATION_SCHEMA.tables")
    assert sorted(rows(lake, "SELECT * FROM u")) == [("tables",), ("u",)]
    query = """
        SELECT column_name, ordinal_position, is_nullable, data_type FROM information_schema.columns
        WHERE table_schema = 'public' AND table_name LIKE 't%' ORDER BY 2"""
    assert rows(lake, query) == [("id", 1, "NO", "UUID")]
    assert rows(snapshot, query) == [("id", 1, "NO", "UUID"), ("kg", 2, "YES", "Float64")]
    either = "table_name = 'u' OR column_name = 'id'"
    assert rows(lake, f"SELECT count(*) FROM information_schema.columns WHERE {either}") == [(2,)]
    assert rows(lake, "SELECT schema_name FROM information_schema.schemata") == [("public",)]
    with pytest.raises(ll.NotFoundError, match="has only"):
        lake.sql("SELECT * FROM information_schema.views")
    for write in "DELETE FROM information_schema.tables", "DROP TABLE information_schema.tables":
        with pytest.raises(ll.InvalidInputError):
            lake.sql(write)


def test_with_before_a_write_is_refused_with_the_form_that_works(lake):
    lake.sql("CREATE TABLE t (id BIGINT)")
    named, merge = (
        "WITH s AS (SELECT 1 AS id)",
        "MERGE INTO t USING {} ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
    )
    for write in (
        merge.format("s"),
        "INSERT INTO t SELECT * FROM s",
        "DELETE FROM t",
        "UPDATE t SET id = 2",
    ):
        with pytest.raises(ll.InvalidInputError, match="WITH before a write"):
            lake.sql(f"{named} {write}")
    lake.sql(merge.format(f"({named} SELECT * FROM s) AS s"))
    lake.sql(f"INSERT INTO t {named} SELECT * FROM s")
    assert rows(lake, "SELECT * FROM t") == [(1,), (1,)]


@pytest.mark.parametrize(
    ("length", "query"),
    [
        (10_000, "SELECT id, doc, count(*) OVER () AS n FROM t"),
        (1_000_000, "SELECT id, doc, count(*) OVER () AS n FROM t"),
        (1_000_000, "SELECT id, doc FROM t ORDER BY id DESC"),
    ],
)
def test_a_window_or_a_sort_passes_on_over_2_gib_of_text(lake, length, query):
    docs = pa.chunked_array([pa.array(["x" * length] * (10_000_000 // length))] * 220)
    found = []
    for batch in lake.sql(
        query, tables={"t": pa.table({"id": range(len(docs)), "doc": docs})}
    ).to_batches():
        assert batch["doc"].unique().to_pylist() == ["x" * length]
        found += batch["id"].to_pylist()
    assert sorted(found) == list(range(len(docs)))


def test_long_rows_are_joined_in_small_batches(lake):
    docs = pa.table({"id": range(400), "doc": [random.randbytes(100_000) for _ in range(400)]})
    lake.create_table("t", docs.schema).append(docs)
    query = "SELECT doc FROM t JOIN range(400) ON id = value ORDER BY id DESC"
    batches = list(lake.sql(query).to_batches())
    assert max(batch.num_rows for batch in batches) < 200
    assert pa.Table.from_batches(batches)["doc"].to_pylist() == docs["doc"].to_pylist()[::-1]


@pytest.mark.parametrize("source", ["(SELECT s, upper(s) AS u FROM t) x", "t WHERE u = upper(s)"])
def test_a_window_passes_on_a_text_that_equals_its_key(lake, source):
    lake.sql("CREATE TABLE t (s TEXT, u TEXT)")
    lake.sql("INSERT INTO t VALUES ('a', 'A'), ('b', 'B'), ('A', 'A')")
    query = f"SELECT u, count(*) OVER (PARTITION BY upper(s)) FROM {source}"
    assert sorted(rows(lake, query)) == [("A", 2), ("A", 2), ("B", 1)]


def test_a_sort_after_a_window_needs_no_disk_if_its_rows_fit(tmp_path, monkeypatch):
    ids = pa.array(range(2_000_000))
    given = pa.table({"a": ids, "b": ids, "c": ids, "d": ids, "s": ["x"] * len(ids)})
    ll.open(tmp_path, create=True).create_table("t", given.schema).append(given)
    program = """
        import ledgerline
        lake = ledgerline.open(sys.argv[1], memory_limit=350 << 20)
        result = lake.sql("SELECT *, count(*) OVER () FROM t ORDER BY a DESC")
        print(sum(map(len, result.to_batches())))
    """
    monkeypatch.setenv("TMPDIR", "/dev/null/nowhere")
    assert output(program, tmp_path) == str(len(ids))
