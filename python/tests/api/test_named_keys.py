"""A delete or an update that names a key is not saved after an upsert of it that it missed."""

import datetime as dt
import decimal

import ledgerline as ll
import pyarrow as pa
import pytest

MANY = ", ".join(map(str, range(100, 3000)))
DEEP = "".join(f"kg > {n} AND (id = {100 + n} OR " for n in range(14)) + "id = 7" + ")" * 14
CDC = (
    "WHEN MATCHED AND s.gone THEN DELETE WHEN MATCHED THEN UPDATE SET kg = 0 "
    "WHEN NOT MATCHED AND NOT s.gone THEN INSERT (id, depot) VALUES (s.id, s.depot)"
)


def lake_with(key):
    lake = ll.open("memory://")
    lake.sql(f"CREATE TABLE t (id INT, depot TEXT, kg BIGINT, PRIMARY KEY ({key}))")
    lake.sql("INSERT INTO t VALUES (1, 'oslo', 10)")
    lake.sql("CREATE TABLE s (id BIGINT, depot TEXT, gone BOOLEAN)")
    lake.sql("INSERT INTO s VALUES (7, 'oslo', true), (1, 'oslo', true), (NULL, NULL, true)")
    return lake


def is_refused(key, write, id):
    """Whether `write` is refused after an upsert of a row that it did not see."""
    lake = lake_with(key)
    late = lake.transaction()
    write(late)
    lake.table("t").upsert({"id": [id], "depot": ["oslo"], "kg": [70]})
    try:
        late.commit()
    except ll.ConflictError as error:
        assert "same key" in str(error)
        return True
    return False


def forms(condition):
    return [
        lambda tx: tx.table("t").delete(condition),
        lambda tx: tx.table("t").update({"kg": "kg + 1"}, where=condition),
        lambda tx: tx.sql(f"DELETE FROM t WHERE {condition}"),
        lambda tx: tx.sql(f"UPDATE t AS u SET kg = kg + 1 WHERE {condition}"),
    ]


@pytest.mark.parametrize(
    ("key", "condition"),
    [
        ("id", "id = 7"),
        ("id", "7 = id"),
        ("id", "id = 3 + 4"),
        ("id", "CASE id WHEN 7 THEN true WHEN 8 THEN false END"),
        ("id", "id IN (1, 7)"),
        pytest.param("id", f"id IN (7, {MANY})", id="many"),
        pytest.param("id", DEEP, id="deep"),
        ("id", "id = 7 AND kg > 5"),
        ("id", "id = 7 OR kg < 0"),
        ("id", "id IN (7, 8, 20, 21) AND id IN (7, 9, 22, 23)"),
        ("id, depot", "depot = 'oslo' AND id = 7"),
        ("id, depot", "id IN (1, 5, 6, 7) AND depot IN ('oslo', 'rome')"),
        ("id, depot", "(id = 7 AND depot = 'oslo') OR (id = 8 AND depot = 'rome')"),
        ("id, depot", "(id, depot) = (7, 'oslo')"),
        ("id, depot", "{'a': id, 'b': depot} = {'a': 7, 'b': 'oslo'}"),
        ("id, depot", "(id, depot) IN ((7, 'oslo'), (8, 'rome'), (9, 'rome'), (10, 'rome'))"),
    ],
)
def test_a_condition_claims_the_keys_that_it_names_and_no_others(key, condition):
    for write in forms(condition):
        assert [is_refused(key, write, id) for id in (7, 8)] == [True, False]


@pytest.mark.parametrize(
    ("key", "sql"),
    [
        ("id", "DELETE FROM t WHERE id IN (SELECT id FROM s)"),
        ("id", "DELETE FROM t WHERE EXISTS (SELECT 1 FROM s WHERE s.id = t.id)"),
        ("id", "DELETE FROM t USING s WHERE t.id = s.id"),
        ("id", "UPDATE t SET kg = 0 FROM s WHERE s.id = t.id"),
        ("id", "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE"),
        ("id", "MERGE INTO t USING (SELECT 7 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE"),
        ("id", f"MERGE INTO t USING s ON t.id = s.id {CDC}"),
        ("id, depot", "DELETE FROM t WHERE depot = 'oslo' AND id IN (SELECT id FROM s)"),
        ("id, depot", f"MERGE INTO t USING s ON t.id = s.id AND t.depot = s.depot {CDC}"),
        (
            "id, depot",
            "MERGE INTO t USING s ON (t.id, t.depot) = (s.id, s.depot) WHEN MATCHED THEN DELETE",
        ),
        ("id, depot", "DELETE FROM t USING s WHERE (t.id, s.depot) = (s.id, t.depot)"),
        ("id, depot", "DELETE FROM t USING s, s AS r WHERE t.id = s.id AND t.depot = r.depot"),
        ("id", "DELETE FROM t USING s WHERE t.id = s.id OR t.id = s.id + 100"),
        ("id", "DELETE FROM t USING s WHERE t.id IN (s.id, s.id + 100)"),
        (
            "id",
            "MERGE INTO t USING (SELECT 1 AS id) s ON t.id = s.id "
            "WHEN NOT MATCHED BY SOURCE AND t.id = 7 THEN DELETE",
        ),
        (
            "id, depot",
            "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND t.depot = s.depot THEN DELETE",
        ),
    ],
)
def test_a_join_claims_the_keys_that_it_looks_for_and_no_others(key, sql):
    assert [is_refused(key, lambda tx: tx.sql(sql), id) for id in (7, 8)] == [True, False]


@pytest.mark.parametrize(
    "matched",
    [
        "WHEN MATCHED AND t.kg > 50 THEN DELETE",
        "WHEN MATCHED AND t.kg > 50 THEN UPDATE SET kg = 0",
        "WHEN MATCHED AND t.kg < 50 THEN DO NOTHING WHEN MATCHED THEN DELETE",
        "",
    ],
)
def test_a_merge_that_inserts_claims_the_keys_whose_rows_it_leaves_alone(matched):
    sql = (
        f"MERGE INTO t USING (VALUES (1), (7)) s (id) ON t.id = s.id {matched} "
        "WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"
    )
    assert [is_refused("id", lambda tx: tx.sql(sql), id) for id in (1, 7, 8)] == [True, True, False]


@pytest.mark.parametrize(
    ("key", "condition"),
    [
        ("id", "id = (SELECT max(id) FROM s)"),
        ("id", "id = ANY (SELECT id FROM s)"),
        ("id", "id IN (VALUES (7), (9))"),
        ("id", "id IN (SELECT id FROM s) OR kg < 0"),
        ("id", "id = 7 OR id IN (SELECT id + 100 FROM s)"),
        ("id", "id = 100 OR EXISTS (SELECT 1 FROM s WHERE s.id = t.id)"),
        ("id", "(id IN (SELECT id FROM s)) IS TRUE"),
        ("id", "id IN (SELECT id FROM s) AND id NOT IN (SELECT id + 1 FROM s WHERE id > 0)"),
        ("id, depot", "id IN (SELECT id FROM s) AND depot IN (SELECT depot FROM s)"),
        ("id, depot", "id = 7 AND depot = 'oslo' OR id IN (SELECT id + 1 FROM s)"),
        ("id, depot", "depot = 'oslo' AND id IN (SELECT id FROM s) OR kg < 0"),
        ("id, depot", "id IN (SELECT id FROM s WHERE s.depot = t.depot)"),
        ("id, depot", "EXISTS (SELECT 1 FROM s WHERE (s.id, s.depot) = (t.id, t.depot))"),
    ],
)
def test_subqueries_claim_the_keys_that_they_give_and_no_others(key, condition):
    sql = f"DELETE FROM t WHERE {condition}"
    assert [is_refused(key, lambda tx: tx.sql(sql), id) for id in (7, 8)] == [True, False]


@pytest.mark.parametrize(
    ("kind", "value", "text"),
    [
        (pa.timestamp("us"), dt.datetime(2027, 1, 1, 12), "'2027-01-01 12:00:00'"),
        (pa.timestamp("ms", "Asia/Tokyo"), dt.datetime(2027, 1, 1, 12), "'2027-01-01 12:00:00'"),
        (pa.timestamp("s"), dt.datetime(2027, 1, 1), "'2027-01-01'"),
        (pa.date32(), dt.date(2027, 1, 1), "'2027-01-01'"),
        (pa.uint64(), 7, "7"),
        (pa.int32(), 7, "7.0"),
        (pa.int8(), 7, "7"),
        (pa.decimal128(9, 2), decimal.Decimal("7.5"), "7.500"),
        (pa.binary(2), b"ab", "X'6162'"),
    ],
)
@pytest.mark.parametrize(
    "form", ["k = {} AND d = 'a'", "(k, d) = ({}, 'a')", "(k, d) IN (({0}, 'a'), ({0}, 'b'))"]
)
def test_a_key_is_claimed_whatever_the_type_of_its_constant(kind, value, text, form):
    lake, row = ll.open("memory://"), pa.table({"k": pa.array([value], kind), "d": ["a"]})
    table, condition = lake.create_table("t", row.schema, key=["k", "d"]), form.format(text)
    by_call, by_sql = lake.transaction(), lake.transaction()
    by_call.table("t").delete(condition)
    by_sql.sql(f"DELETE FROM t WHERE {condition}")
    table.upsert(row)
    assert table.scan(where=condition).count() == 1
    for late in (by_call, by_sql):
        with pytest.raises(ll.ConflictError):
            late.commit()


@pytest.mark.parametrize(
    "numbers",
    [str(tuple(range(1100))), "(SELECT * FROM generate_series(0, 20000))"],
    ids=["list", "subquery"],
)
def test_keys_that_are_too_many_to_list_are_claimed_as_a_range(lake, folder, numbers):
    lake.sql("CREATE TABLE t (id BIGINT, day BIGINT, PRIMARY KEY (id, day))")
    sql = f"DELETE FROM t WHERE id IN {numbers} AND day IN {tuple(range(1000))}"
    spared = lake.transaction()
    spared.sql(sql)
    lake.table("t").upsert({"id": [7], "day": [5000]})
    lake.table("t").append({"id": [8], "day": [7]})
    spared.commit()
    assert not list(folder.glob("tables/*/sets/*/*"))

    refused = lake.transaction()
    refused.sql(sql)
    lake.table("t").upsert({"id": [7], "day": [7]})
    with pytest.raises(ll.ConflictError):
        refused.commit()


@pytest.mark.parametrize(
    ("key", "condition"), [("id", "id > 5"), ("id", "id <> 1"), ("id, depot", "id = 7")]
)
def test_any_other_condition_counts_as_having_come_first(key, condition):
    assert not any(is_refused(key, write, 7) for write in forms(condition))


def test_a_lookup_by_a_struct_matches_its_members_by_name():
    lake = ll.open("memory://")
    lake.sql("CREATE TABLE t (x BIGINT, y BIGINT, PRIMARY KEY (x, y))")
    lake.sql("INSERT INTO t VALUES (1, 2), (2, 1)")
    for other in "{'a': 1, 'b': 2}", "{'b': 2, 'a': 1}":
        found = lake.table("t").scan(where="{'a': x, 'b': y} = " + other)
        assert found.to_arrow().to_pylist() == [{"x": 1, "y": 2}]
