"""UUIDs in SQL. DuckDB is the reference for values and for the types of results."""

from uuid import UUID

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest

IDS = {
    name: UUID(f"{it}eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
    for name, it in zip("abc", ("10", "a0", "f0"), strict=True)
}
SETUP = """
    CREATE TABLE t (id UUID, kg INT, ids UUID[]);
    INSERT INTO t VALUES (@a, 1, [@a, @b]), (@B::UUID, 2, [@c::UUID]), (NULL, 3, NULL);
    CREATE TABLE s (id TEXT, kg INT);
    INSERT INTO s VALUES (@B, 20), (@c, 30)"""


def spelt(sql):
    """`@a` stands for a UUID in quotes, and `@A` for the same in capitals."""
    for name, id in IDS.items():
        sql = sql.replace(f"@{name}", f"'{id}'").replace(f"@{name.upper()}", f"'{id}'".upper())
    return sql


def answer(lake, sql):
    columns = lake.sql(spelt(sql)).to_arrow().columns
    return sorted(zip(*(it.to_pylist() for it in columns), strict=True), key=repr)


VALUES = """
    id
    id = @A, @a <> id, id < @b, id >= @B::UUID, id = UUID @a
    id IS DISTINCT FROM @a, id IS NOT DISTINCT FROM @A
    id IN (@A, @c), id NOT IN (@a, @c, @c, @c, @C), id IN (@a, NULL)
    id BETWEEN @a AND @a, id NOT BETWEEN @b AND @c
    CASE id WHEN @A THEN 1 ELSE 0 END
    CASE WHEN kg = 1 THEN @c ELSE id END
    CASE WHEN kg = 1 THEN id ELSE @c END
    coalesce(id, @c), ifnull(id, @b), nullif(id, @A)
    greatest(id, @b), least(id, @b)
    id::TEXT, id::TEXT::UUID AS u, 'x' || id, concat(id, '/', kg)
    id::TEXT LIKE 'a0%', id::TEXT = @B
    TRY_CAST('junk' AS UUID), TRY_CAST(kg::TEXT AS UUID), TRY_CAST(@A AS UUID), NULL::UUID
    id = uuid(), id <> uuid()
    (id, kg) = (@A, 1), (id, kg) IN ((@A, 1), (@b, 5))
    ids, ids[1], ids[1] = @A, ids::TEXT[] AS a, ids::TEXT AS b
    [id], [id, @c], {'k': id}
    ids = [@A, @b]::UUID[], coalesce(ids, [id])
    array_has(ids, @B), array_position(ids, @B), array_has(ids, id)
    array_to_string(ids, ','), array_concat(ids, [id])
    id = ANY (ids), @B = ANY (ids)
    lag(id) OVER (ORDER BY kg), lead(id, 1, @c) OVER (ORDER BY kg), max(id) OVER ()
    min(id), max(id), count(DISTINCT id), array_agg(id ORDER BY kg), max(id) = @B
    (SELECT max(id) FROM t), id = (SELECT min(id) FROM s WHERE kg = 20)
    unnest(ids)"""
STATEMENTS = """
    SELECT id, count(*) FROM t GROUP BY ROLLUP (id)
    SELECT coalesce(id, @a), count(*) FROM t GROUP BY 1
    SELECT DISTINCT id FROM t ORDER BY id DESC NULLS LAST LIMIT 1
    SELECT t.id, s.kg FROM t JOIN s ON t.id = s.id
    SELECT t.kg, s.kg FROM t LEFT JOIN s USING (id)
    SELECT id FROM t FULL JOIN t AS u USING (id)
    SELECT kg FROM t WHERE EXISTS (SELECT 1 FROM s WHERE s.id = t.id)
    SELECT id FROM t UNION SELECT id::UUID FROM s
    SELECT id FROM t UNION ALL SELECT NULL UNION ALL SELECT min(id) FROM t
    SELECT ids FROM t UNION ALL SELECT [id] FROM t
    SELECT id FROM t EXCEPT SELECT id::UUID FROM s
    SELECT * FROM (VALUES (@a::UUID), (NULL)) AS v (id)
    WITH m AS (SELECT max(id) AS id FROM t) SELECT a.id FROM m a, m b WHERE b.id = @B
    WITH RECURSIVE r AS (SELECT id, kg FROM t UNION ALL SELECT @c::UUID, kg + 1 FROM r \
        WHERE kg < 2) SELECT * FROM r
    WITH RECURSIVE r AS (SELECT @a::UUID AS id UNION SELECT t.id FROM t, r WHERE t.id > r.id) \
        SELECT * FROM r
    CREATE TABLE u AS SELECT min(id) AS id, array_agg(id ORDER BY kg) AS ids FROM t; SELECT * FROM u
    ALTER TABLE s ADD COLUMN u UUID; UPDATE s SET u = id; SELECT * FROM s
    INSERT INTO s SELECT id, kg FROM t; SELECT * FROM s
    INSERT INTO t (id, kg) SELECT * FROM s; SELECT * FROM t
    INSERT INTO t (id) VALUES (uuid()), (uuid()); SELECT count(DISTINCT id) FROM t
    UPDATE t SET id = uuid(); SELECT count(DISTINCT id) FROM t
    UPDATE t SET id = @C, ids = [id] WHERE id = @a; SELECT * FROM t
    DELETE FROM t WHERE id <> @A; SELECT * FROM t
    MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = s.kg \
        WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id); SELECT * FROM t"""


def lines(text):
    return [line.strip() for line in text.strip().splitlines()]


@pytest.mark.parametrize("sql", [f"SELECT {it} FROM t" for it in lines(VALUES)] + lines(STATEMENTS))
def test_sql_on_uuids_gives_what_duckdb_gives(lake, sql):
    expected = duckdb.connect().sql(spelt(f"{SETUP}; {sql}")).fetchall()
    assert answer(lake, f"{SETUP}; {sql}") == sorted(expected, key=repr)


MEETINGS = [
    "id <> ?",
    "id NOT IN (?)",
    "id NOT IN (SELECT ?)",
    "id <> ALL (SELECT ?)",
    "id <> ALL (string_to_array(?, ','))",
    "id <> lower(?)",
    "id NOT BETWEEN ? AND ?",
    "NOT array_has([?], id)",
    "[id] <> [?]",
    "(id, 1) <> (?, 1)",
    "map([id], [1])[?] IS NULL",
    "id IN (SELECT id FROM t EXCEPT SELECT ?)",
    "id NOT IN (SELECT ? UNION SELECT id FROM t WHERE false)",
]


@pytest.mark.parametrize("kind", [pa.uuid(), pa.binary(16)], ids=["uuid", "bytes"])
@pytest.mark.parametrize("condition", MEETINGS)
def test_a_delete_of_all_but_one_uuid_keeps_that_one_or_refuses_bad_text(lake, kind, condition):
    table = lake.create_table("t", pa.schema({"id": kind, "kg": pa.int64()}), key=["id"])
    table.append({"id": list(IDS.values()), "kg": [1, 2, 3]})
    with pytest.raises(ll.InvalidInputError, match="no UUID"):
        lake.sql("DELETE FROM t WHERE " + condition.replace("?", "'junk'"))
    delete = "DELETE FROM t WHERE " + condition.replace("?", "@B")
    assert answer(lake, f"{delete}; SELECT kg FROM t") == [(2,)]


@pytest.mark.parametrize("value", ["id LIKE 'a0%'", "starts_with(id, 'a0')", "id = 5", "id ~ 'a'"])
def test_a_uuid_is_not_taken_for_letters_or_a_number(lake, value):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(spelt(SETUP))
        answer(lake, f"SELECT {value} FROM t")


def test_plain_bytes_stay_bytes_beside_uuids(lake):
    schema = pa.schema({"id": pa.uuid(), "digest": pa.binary(16), "code": pa.binary(2)})
    id, digest = IDS["a"], b"sixteen letters!"
    lake.create_table("t", schema).append([{"id": id, "digest": digest, "code": b"NO"}])
    query = "SELECT min(id), min(digest), min(digest)::UUID AS u FROM t"
    where = "WHERE digest = 'sixteen letters!' AND code = 'NO' AND code > 'A'"
    assert answer(lake, f"{query} {where}") == [(id, digest, UUID(bytes=digest))]
    assert answer(lake, "CREATE TABLE u AS SELECT * FROM t; SELECT * FROM u") == [
        (id, digest, b"NO")
    ]
    with pytest.raises(ll.InvalidInputError, match="X'"):
        lake.sql("DELETE FROM t WHERE code <> '4e4f'")


def test_a_merge_finds_a_uuid_key_by_its_text(lake):
    script = """
        CREATE TABLE k (id UUID PRIMARY KEY, kg INT, owner STRUCT<id UUID>);
        INSERT INTO k VALUES (@a, 1, {'id': @C}), (@b, 2, NULL);
        MERGE INTO k USING s ON k.id = s.id WHEN MATCHED THEN UPDATE SET kg = s.kg
        WHEN NOT MATCHED THEN INSERT (id, kg) VALUES (s.id, s.kg);
        SELECT id, kg, owner.id AS owner FROM k"""
    a, b, c = IDS.values()
    assert answer(lake, f"{SETUP}; {script}") == [(a, 1, c), (b, 20, None), (c, 30, None)]


@pytest.mark.parametrize(
    ("wrapped", "unwrapped"),
    [
        ("{'a': $id}", "y.a"),
        ("{'a': {'b': $id}}", "y['a']['b']"),
        ("[{'a': $id}]", "y[1]['a']"),
        ("map(['a'], [$id])", "y['a']"),
        ("map(['a'], [$id])", "map_values(y)[1]"),
        ("array_sort([$id])", "y[1]"),
        ("[[$id]]", "flatten(y)[1]"),
        ("coalesce($id, $id)", "y"),
        ("[$id]", "arrays_zip(y, y)[1]['1']"),
    ],
)
def test_a_wrapped_uuid_is_not_taken_for_its_text_beside_plain_bytes(lake, wrapped, unwrapped):
    id = IDS["a"]
    lake.create_table("t", pa.schema({"v": pa.binary()})).append({"v": [id.bytes, b"text"]})
    query = f"SELECT v FROM t, (SELECT {wrapped} AS y) s WHERE v = {unwrapped}"
    with pytest.raises(ll.InvalidInputError, match="plain bytes"):
        lake.sql(query, params={"id": id}).to_arrow()
    for given, found in (id.bytes, id.bytes), ("text", b"text"):
        assert lake.sql(query, params={"id": given}).to_arrow()["v"].to_pylist() == [found]
