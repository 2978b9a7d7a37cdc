"""What a name means after `USING` or `NATURAL`, in a correlated subquery, and in a merge."""

from collections import Counter

import duckdb
import ledgerline as ll
import pytest
from refusals import refused, refused_case

TABLES = """
    CREATE TABLE a (k INT, x INT);
    INSERT INTO a VALUES (1, 50), (2, 40), (2, 35), (4, 30), (NULL, 20), (7, 10);
    CREATE TABLE b (k INT, y INT);
    INSERT INTO b VALUES (2, 1), (3, 2), (4, 3), (5, 4), (NULL, 5), (0, 6);
    CREATE TABLE c (k INT, z INT);
    INSERT INTO c VALUES (3, 7), (4, 8), (9, 9), (1, 2);
    CREATE TABLE d (j INT, l INT[]);
    INSERT INTO d VALUES (3, [1]), (4, [2]), (-2, [3]), (7, [4]);
"""
MERGE = "MERGE INTO a USING b ON a.k = b.k"


@pytest.fixture
def lake():
    lake = ll.open("memory://")
    lake.sql(TABLES)
    return lake


def rows(table):
    return list(zip(*table.to_pydict().values(), strict=True))


@pytest.mark.parametrize(
    "tables",
    [
        "a LEFT JOIN b USING (k)",
        "a NATURAL RIGHT JOIN b",
        "a FULL JOIN b USING (k) NATURAL FULL JOIN c",
        "c, a NATURAL FULL JOIN b",
    ],
)
@pytest.mark.parametrize(
    "script",
    [
        "SELECT -k, NOT k > 2, [k][1], k || 'x' FROM @ ORDER BY 1",
        "SELECT b.k, x, y FROM @ ORDER BY k, x, y",
        "SELECT b.k, x, y FROM @ ORDER BY k + 1, x, y",
        "(SELECT b.k, x, y FROM @) ORDER BY -k, x, y",
        "SELECT -k AS k, x, y FROM @ ORDER BY k, x, y",
        "SELECT -k AS k, x, y FROM @ ORDER BY abs(k - 3), x, y",
        "SELECT DISTINCT ON (k) -k AS k, x, y FROM @ ORDER BY k, x, y",
        "SELECT count(*) FROM @ GROUP BY -k ORDER BY 1",
        "SELECT k + 10 AS k FROM @ GROUP BY k HAVING k > 2 ORDER BY 1",
        "SELECT -k AS k FROM @ GROUP BY ROLLUP (k) HAVING sum(k) > 3 ORDER BY 1",
        "SELECT x AS k FROM @ QUALIFY row_number() OVER (ORDER BY k, x, y) <= 2 ORDER BY 1",
        "SELECT sum(-k) OVER w FROM @ WINDOW w AS (ORDER BY -k) ORDER BY 1",
        "SELECT x FROM @ WHERE (k, y) IN (SELECT k, z - 5 FROM c) ORDER BY 1",
        "SELECT y FROM @ WHERE EXISTS (SELECT 1 FROM d WHERE j = -k) ORDER BY 1",
        "SELECT y FROM @ WHERE k IN (SELECT d.l[1] FROM d) ORDER BY 1",
        "SELECT y FROM @ WHERE k IN (SELECT -j AS k FROM d ORDER BY k LIMIT 4) ORDER BY 1",
        "SELECT z FROM c u WHERE k IN (SELECT k FROM @ ORDER BY k LIMIT 6) ORDER BY 1",
        "SELECT z FROM c u WHERE EXISTS (SELECT 1 FROM @ WHERE k = u.k) ORDER BY 1",
        """SELECT z FROM c u WHERE z IN (SELECT y FROM @ WHERE EXISTS (SELECT 1 FROM d WHERE j = k))
           ORDER BY 1""",
        """DELETE FROM d WHERE j IN (SELECT k + 1 AS k FROM @ GROUP BY k HAVING k > 2);
           SELECT j FROM d ORDER BY 1""",
    ],
)
def test_a_shared_column_is_found_as_any_other_is(lake, script, tables):
    script = script.replace("@", tables)
    expected = duckdb.connect().execute(TABLES + script).fetchall()
    assert rows(lake.sql(script).to_arrow()) == expected


@pytest.mark.parametrize(
    "script",
    [
        "DELETE FROM c WHERE NOT EXISTS (SELECT 1 FROM a, b WHERE a.k = c.k AND b.k = c.k + 1)",
        "DELETE FROM c WHERE EXISTS (SELECT 1 FROM a JOIN b ON y < 4 WHERE a.k = c.k "
        "AND b.k > c.k)",
        "DELETE FROM c WHERE EXISTS (SELECT 1 FROM a FULL JOIN b USING (k) WHERE k = c.k "
        "AND b.k = c.k)",
        "DELETE FROM c WHERE EXISTS (SELECT 1 FROM (SELECT x FROM a WHERE a.k = c.k) c)",
        "DELETE FROM c WHERE EXISTS (SELECT 1 FROM (SELECT x FROM a WHERE a.k = c.k) p, "
        "(SELECT x FROM a WHERE a.k = c.k) q WHERE p.x = q.x)",
        "DELETE FROM c WHERE k + 1 IN (SELECT b.k FROM a, b WHERE a.k = c.k)",
        "DELETE FROM c WHERE k > ALL (SELECT b.k FROM a, b WHERE a.k = c.k AND y < 3)",
        "DELETE FROM c WHERE k + 0 NOT IN (SELECT a.k FROM a WHERE a.k = c.k)",
        "DELETE FROM c WHERE k * 50 IN (SELECT x AS k FROM a WHERE a.k = c.k)",
        "UPDATE c SET z = (SELECT count(*) FROM a, b WHERE a.k = c.k AND b.k = c.k + 1)",
        "INSERT INTO c SELECT c.k, s.k FROM c, LATERAL (SELECT b.k FROM a, b WHERE a.k = c.k) s",
        "UPDATE c SET z = (SELECT max(x) AS k FROM a WHERE a.k = c.k GROUP BY a.k)",
        "UPDATE c SET z = (SELECT max(x) AS k FROM a WHERE a.k = c.k GROUP BY a.k, a.k)",
        "UPDATE c SET z = (SELECT count(*) FROM a JOIN b ON a.k = b.k AND b.y = c.k)",
        "DELETE FROM c WHERE EXISTS (SELECT 1 FROM a JOIN b ON a.k = c.k AND b.k = c.z)",
        "UPDATE c SET z = (SELECT sum(p.x) FROM (SELECT DISTINCT x FROM a WHERE a.k = c.z) p, b "
        "WHERE b.k = c.k + 1)",
    ],
)
def test_a_subquery_meets_the_outer_row_by_the_columns_that_it_names(lake, script):
    script += "; SELECT * FROM c ORDER BY k, z"
    expected = duckdb.connect().execute(TABLES + script).fetchall()
    assert rows(lake.sql(script).to_arrow()) == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a.k, count(*) FROM a JOIN b USING (k) GROUP BY k",
        "SELECT k, count(*) FROM a NATURAL LEFT JOIN b GROUP BY a.k",
        "SELECT b.k, count(a.k) FROM a RIGHT JOIN b USING (k) GROUP BY k",
        "SELECT a.k FROM a LEFT JOIN b USING (k) GROUP BY 1 HAVING k > 2",
        "SELECT a.k FROM a LEFT JOIN b USING (k) GROUP BY a.k HAVING a.k > 0 ORDER BY -k LIMIT 2",
        "SELECT a.k, max(z) FROM a LEFT JOIN b USING (k) NATURAL LEFT JOIN c GROUP BY k",
        "SELECT (SELECT sum(k) FROM a JOIN b USING (k) WHERE a.k = c.k GROUP BY a.k) FROM c",
        "SELECT -b.k AS k FROM a JOIN b USING (k) GROUP BY b.k, a.k ORDER BY -k LIMIT 1",
    ],
)
def test_groups_of_a_shared_column_are_groups_of_its_source(lake, query):
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    assert Counter(rows(lake.sql(query).to_arrow())) == Counter(expected)


@pytest.mark.parametrize(
    "tables",
    [
        "a RIGHT JOIN b USING (k)",
        "b LEFT JOIN a USING (k)",
        "a FULL JOIN b USING (k) JOIN c USING (k)",
    ],
)
def test_a_side_that_may_be_null_is_not_grouped_with_the_shared_column(lake, tables):
    with pytest.raises(ll.InvalidInputError, match="GROUP BY"):
        lake.sql(f"SELECT a.k FROM {tables} GROUP BY k")


@pytest.mark.parametrize("keys", ["ROLLUP (k)", "CUBE (k, x)", "GROUPING SETS ((k), ())"])
@pytest.mark.parametrize(
    "script",
    [
        "DELETE FROM c WHERE NOT EXISTS (SELECT k FROM a WHERE c.z > 7 GROUP BY @)",
        "SELECT z, n FROM c, LATERAL (SELECT count(*) n FROM a WHERE c.z > 7 GROUP BY @) s",
    ],
)
def test_a_subquery_does_not_lose_the_total_of_its_groups(lake, script, keys):
    with pytest.raises(ll.InvalidInputError, match="correlated aggregate"):
        lake.sql(script.replace("@", keys)).to_arrow()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k + 1, count(*) FROM a GROUP BY k ORDER BY 1",
        "SELECT k, -sum(x) FROM a GROUP BY k ORDER BY 2 LIMIT 3",
        "SELECT k, abs(sum(x) - 31) FROM a GROUP BY k ORDER BY abs(sum(x) - 31), max(x)",
        "SELECT DISTINCT -count(*) FROM a GROUP BY k ORDER BY 1",
        "SELECT rank() OVER (ORDER BY -sum(x)), k FROM a GROUP BY k ORDER BY 1",
        "SELECT -k, count(*) + 1 FROM a NATURAL FULL JOIN b GROUP BY k ORDER BY 2, 1",
    ],
)
def test_groups_are_sorted_by_a_value_that_has_no_name(lake, query):
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    assert rows(lake.sql(query).to_arrow()) == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (SELECT x FROM a WHERE a.k = c.k ORDER BY x LIMIT 1) FROM c",
        "SELECT (SELECT y FROM b WHERE b.k = c.k) FROM c",
        "SELECT bool_or(k > 2) OVER (ORDER BY x ROWS 1 PRECEDING) FROM a",
        "SELECT count(*) FROM c GROUP BY (SELECT min(x) FROM a WHERE a.k = c.k)",
        "SELECT sum((SELECT min(x) FROM a WHERE a.k = c.k)) FROM c",
        "SELECT (SELECT nullif(x, 40) FROM a WHERE a.k = c.k ORDER BY x DESC LIMIT 1) FROM c",
        "SELECT (SELECT coalesce(y, 0) FROM b WHERE b.k = c.k) FROM c",
        "SELECT (SELECT x FROM a WHERE a.k = c.k) FROM c",
        "UPDATE c SET z = (SELECT y FROM b WHERE b.k = c.k); SELECT * FROM c",
    ],
)
def test_what_datafusion_cannot_plan_is_answered_as_in_duckdb(lake, query):
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    assert Counter(rows(lake.sql(query).to_arrow())) == Counter(expected)


def test_a_correlated_subquery_that_gives_a_second_row_is_an_error(lake):
    with pytest.raises(ll.InvalidInputError, match="more than one row"):
        lake.sql("UPDATE b SET y = (SELECT x FROM a WHERE a.k = b.k)")


# Two are not strict, since an optimised build may answer a scalar subquery with groups.
@pytest.mark.parametrize(
    "query",
    [
        refused_case("SELECT (SELECT count(*) FROM a WHERE c.z > 7) FROM c", "ScalarSubquery"),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT k FROM a WHERE c.z > 7 GROUP BY ROLLUP (k))",
            "correlated aggregate is not supported",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT 1 FROM a LEFT JOIN "
            "(SELECT DISTINCT k FROM b WHERE b.k = c.k) s ON a.k = s.k)",
            "expression Exists",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT 1 FROM b, "
            "(SELECT DISTINCT x FROM a WHERE a.k < c.k) s WHERE b.k = c.k)",
            "@pulled_1",
        ),
        refused_case(
            "SELECT (SELECT max(x) FROM a JOIN b ON a.k < b.k AND c.z > 7 WHERE b.k = c.k "
            "GROUP BY b.k) FROM c",
            "ScalarSubquery",
            strict=False,
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT 1 FROM a, b WHERE a.k = c.k "
            "AND b.k IN (SELECT k FROM a))",
            "say whose it is",
        ),
        refused_case(
            "SELECT (SELECT max(y) FROM b WHERE b.k = c.k GROUP BY b.k, y) FROM c",
            "cannot contain non-correlated columns",
            strict=False,
        ),
        refused_case(
            "SELECT z FROM c WHERE z < ALL (SELECT x FROM a WHERE a.k = c.k "
            "QUALIFY row_number() OVER (ORDER BY x) = 1)",
            "draw or choose its rows twice",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (WITH w AS (SELECT row_number() OVER (ORDER BY x) AS n "
            "FROM a WHERE a.k = c.k) SELECT 1 FROM w u JOIN w v ON u.n = v.n)",
            "draw or choose its rows twice",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT 1 FROM a WHERE EXISTS "
            "(SELECT 1 FROM b WHERE b.k = a.k AND b.k = c.k))",
            "only the query just around it",
        ),
        refused_case(
            "SELECT z FROM c JOIN b ON (SELECT min(x) FROM a WHERE a.k = c.k) > "
            "ANY (SELECT y FROM b)",
            "before ANY or ALL",
        ),
        refused_case(
            "WITH w AS (SELECT z FROM a, LATERAL (SELECT z FROM c WHERE c.k = a.k) s LIMIT 9) "
            "SELECT * FROM (SELECT max(z) FROM w) w, w v",
            "rename one",
        ),
        refused_case(
            "SELECT max(y) AS k FROM a JOIN b USING (k) GROUP BY x HAVING k > 2",
            "must be in GROUP BY",
        ),
        refused_case("SELECT (k + 1, x) FROM a", "supported in tuples"),
        refused_case(
            "SELECT a.k FROM a JOIN b USING (k) GROUP BY ROLLUP (k)", "write either k or a.k"
        ),
        refused_case(
            "MERGE INTO c USING b ON c.k = b.k WHEN NOT MATCHED THEN INSERT VALUES (k, y); "
            "SELECT * FROM c",
            "Ambiguous reference",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT x FROM a WHERE a.k = c.k UNION SELECT y FROM b)",
            "expression Exists",
        ),
        refused_case(
            "SELECT z FROM c WHERE z IN (SELECT count(*) OVER () FROM a WHERE a.k < c.k)",
            "expression InSubquery",
        ),
        refused_case(
            "SELECT z FROM c JOIN b ON y = (SELECT count(*) FROM a WHERE a.k = c.k)",
            "can only be used in Projection",
        ),
        refused_case(
            "SELECT z FROM c WHERE z < ANY (SELECT x FROM a WHERE a.k = c.k AND random() < 2)",
            "draw or choose its rows twice",
        ),
        refused_case(
            "SELECT z FROM c WHERE EXISTS (SELECT 1 FROM (SELECT DISTINCT x "
            "FROM a WHERE a.k < c.k) s "
            "WHERE x IN (SELECT y * 10 FROM b))",
            "@pulled_1",
        ),
        refused_case(
            "SELECT k FROM a JOIN b USING (k) GROUP BY ROLLUP (a.k)", "write either k or a.k"
        ),
        refused_case("SELECT DISTINCT ON (k) k, x + 1 FROM a ORDER BY k, 2", "No field named"),
        refused_case(
            "SELECT k AS p, k AS q FROM a UNION ALL SELECT 1, 2 FROM b ORDER BY p, q",
            "SanityCheckPlan",
        ),
        refused_case(
            "SELECT -n FROM (SELECT rank() OVER (ORDER BY x) AS n FROM a) s", "only supports signed"
        ),
        refused_case(
            "WITH RECURSIVE r AS (SELECT (SELECT count(*) FROM a WHERE a.k = c.k) AS n FROM c "
            "UNION SELECT 1 FROM r WHERE n = 0) SELECT n FROM r",
            "field nullability differs",
        ),
        refused_case(
            "SELECT a.k AS p, a.x AS k, unnest([a.k, 1]) AS u FROM a", "would be ambiguous"
        ),
        refused_case(
            "SELECT sum((k + x) * 2) AS p, sum(k + x * 2) AS q FROM a",
            "duplicate unqualified field",
        ),
    ],
)
def test_what_duckdb_answers_is_not_refused(lake, query):
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    assert Counter(rows(lake.sql(query).to_arrow())) == Counter(expected)


@refused("While casting struct field 'a'")
def test_a_struct_is_not_cast_in_a_row_that_is_left_out(lake):
    lake.sql("CREATE TABLE s (i INT, v DOUBLE, l INT[])")
    lake.sql("INSERT INTO s VALUES (1, 1, [1]), (2, 'NaN'::DOUBLE, [2])")
    value = "CAST({'a': v, 'b': l} AS STRUCT<a INT, b TEXT[]>)"
    found = lake.sql(f"SELECT {value} AS r FROM s WHERE i <> 2 ORDER BY i").to_arrow()
    assert rows(found) == [({"a": 1, "b": ["1"]},)]


@refused("expression Exists")  # DuckDB refuses it too.
def test_a_subquery_may_read_the_outer_row_in_the_on_of_an_outer_join(lake):
    joined = "SELECT 1 FROM a LEFT JOIN b ON a.k = b.k AND b.k = c.k WHERE y > 1"
    assert rows(lake.sql(f"SELECT z FROM c WHERE EXISTS ({joined})").to_arrow()) == [(8,)]


def test_a_name_that_two_joins_share_is_ambiguous(lake):
    with pytest.raises(ll.InvalidInputError, match="Ambiguous"):
        lake.sql("SELECT k FROM a JOIN b USING (k), c JOIN c e USING (k)")


@pytest.mark.parametrize(
    ("change", "why"),
    [
        (f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (b.k, x)", "a.x has no row"),
        (f"{MERGE} WHEN NOT MATCHED BY SOURCE THEN UPDATE SET x = y", "b.y has no row"),
        (f"{MERGE} WHEN NOT MATCHED BY SOURCE AND y IS NULL THEN DELETE", "b.y has no row"),
        (f"{MERGE} WHEN NOT MATCHED THEN INSERT (k) VALUES (row_number() OVER ())", "window"),
        (
            f"{MERGE} WHEN NOT MATCHED BY SOURCE AND NOT EXISTS (SELECT 1 FROM c WHERE z = y) "
            "THEN DELETE",
            "b.y has no row",
        ),
        ("UPDATE a SET x = count(*) OVER () WHERE k = 2", "window"),
    ],
)
def test_a_change_reads_only_the_rows_that_its_clause_has(lake, change, why):
    with pytest.raises(duckdb.BinderException):
        duckdb.connect().execute(TABLES + change)
    with pytest.raises(ll.InvalidInputError, match=why):
        lake.sql(change)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT z FROM (SELECT z + 0 AS z FROM c) ORDER BY z::BOOLEAN::INT, z DESC",
        "SELECT sum(z) FROM c GROUP BY k ORDER BY sum(z)::BOOLEAN::INT, k",
        "SELECT (y * 3)::TEXT FROM (SELECT y FROM b) ORDER BY (y * 3)::TEXT::INT",
        "SELECT j::TEXT AS q FROM (SELECT j * 3 AS j FROM d) s GROUP BY q, j ORDER BY j",
        "SELECT j::TEXT AS q FROM (SELECT j * 3 AS j FROM d) s GROUP BY 1, j ORDER BY j",
        "SELECT k * (3 - z) AS q FROM c GROUP BY k * (3 - z), k, z ORDER BY k * 3 - z",
        "SELECT z AS k, k AS z FROM (SELECT k + 0 AS k, z + 0 AS z FROM c) ORDER BY k",
        "SELECT -k AS k, k AS was FROM (SELECT k + 0 AS k FROM c) ORDER BY 1 LIMIT 2",
        "SELECT k::BOOLEAN::INT, z FROM (SELECT k + 0 AS k, z FROM c) ORDER BY k * 2 - z",
        "SELECT sum(z * 2)::TEXT FROM c GROUP BY k ORDER BY sum(z * 2)",
        "SELECT k FROM c GROUP BY k, k + 1, k + z ORDER BY (k + z) * 2",
        "SELECT count(*) FROM c GROUP BY z::BOOLEAN::INT ORDER BY z::BOOLEAN::INT",
        "SELECT k * (3 - z) AS q FROM c GROUP BY k * (3 - z), ROLLUP (k, z) "
        "HAVING z > 0 ORDER BY k * 3 - z",
        "SELECT j::TEXT AS q FROM (SELECT j * 3 AS j FROM d) s GROUP BY 1, s.j ORDER BY j",
        "SELECT (sum(z) OVER (ORDER BY k))::TEXT FROM c ORDER BY sum(z) OVER (ORDER BY k)",
        "SELECT -k AS z, max(z * 2)::TEXT FROM c GROUP BY ALL ORDER BY max(z * 2)",
        "SELECT * FROM (SELECT sum(z * 2)::TEXT AS q FROM c GROUP BY k ORDER BY -sum(z) LIMIT 1)",
        "SELECT * FROM (SELECT z + 0 AS z FROM c) ORDER BY z::BOOLEAN::INT, z DESC",
        "SELECT k * (3 - z) AS q FROM c GROUP BY 1, k, z ORDER BY k * 3 - z + 0 * q",
        "SELECT k * (3 - z) AS q FROM c GROUP BY 1, k, z ORDER BY k * 3 - z + (SELECT 1)",
        "SELECT sum(z * 2)::TEXT, unnest([1]) FROM c GROUP BY k ORDER BY sum(z * 2)",
        "SELECT c.*, j::TEXT AS q, l FROM c, (SELECT j * 3 AS j, l FROM d) s "
        "GROUP BY q, j, k, z, l ORDER BY j, k",
        "SELECT k AS q, -k AS k FROM (SELECT k + 0 AS k FROM c) GROUP BY q ORDER BY -k + 0 * q",
        "SELECT z FROM c ORDER BY (SELECT min(x) FROM a WHERE a.k = c.k), z",
        "SELECT k, sum(z)::BOOLEAN::INT AS q FROM c GROUP BY k::BOOLEAN::INT, k ORDER BY -q, k",
        "SELECT -z AS q FROM c ORDER BY q + 1, k + 1",
        "SELECT z FROM c WHERE EXISTS (SELECT x FROM a WHERE a.k = c.k ORDER BY x - z) ORDER BY z",
        "SELECT count(*) FROM a JOIN b USING (k) GROUP BY a.k ORDER BY k",
    ],
)
def test_a_sort_key_is_not_taken_for_a_column_that_is_printed_alike(lake, query):
    assert rows(lake.sql(query).to_arrow()) == duckdb.connect().execute(TABLES + query).fetchall()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT sum(z * 2)::TEXT FROM c GROUP BY k ORDER BY sum(z * 2)",
        "SELECT sum(z * 2)::TEXT FROM c WHERE EXISTS (SELECT x FROM a WHERE a.k <= c.k "
        "ORDER BY x - z) GROUP BY k ORDER BY sum(z * 2)",
        "SELECT DISTINCT CAST(SUM(c.z) AS TEXT) FROM c GROUP BY k ORDER BY sum(z) DESC",
        "SELECT c.*, sum(j * 2)::TEXT, l FROM c, d GROUP BY k, z, l ORDER BY sum(j * 2), k",
        "SELECT k * (3 - z) AS q, k, z FROM c GROUP BY ALL ORDER BY k * 3 - z",
        "SELECT DISTINCT k * (3 - z), k, z FROM c GROUP BY 1, 2, 3 ORDER BY k * 3 - z",
        "SELECT DISTINCT z FROM (SELECT z + 0 AS z FROM c) GROUP BY z ORDER BY z::BOOLEAN::INT",
    ],
)
def test_a_sort_key_that_could_be_mistaken_is_refused(lake, query):
    with pytest.raises(ll.InvalidInputError, match="select it with AS"):
        lake.sql(query)


@pytest.mark.parametrize("items", ["a.k, c.k", "a.*, c.*", "*", "unnest({'p': x, 'q': z}), k"])
def test_a_sort_key_leaves_the_columns_as_they_are(lake, items):
    query = f"SELECT {items} FROM a JOIN c USING (k)"
    assert (
        lake.sql(f"{query} ORDER BY x + z").to_arrow().schema == lake.sql(query).to_arrow().schema
    )


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(z)::TEXT, unnest([1]) FROM c",
        "SELECT (sum(z) OVER ())::BOOLEAN::INT, unnest([1]) FROM c",
        "SELECT (z + 1)::TEXT, unnest([1]) FROM c GROUP BY z + 1 ORDER BY 1",
        "SELECT z::TEXT, unnest([1]) FROM (SELECT z * 2 AS z FROM c) ORDER BY 1",
        "SELECT z::TEXT, unnest([1]) FROM c ORDER BY 1",
        "SELECT z::TEXT, unnest([1]) FROM c GROUP BY 1 HAVING z::TEXT > '7' ORDER BY 1",
        "SELECT -k AS z, z + 1, unnest([1]) FROM (SELECT k, z * 2 AS z FROM c) ORDER BY 1",
    ],
)
def test_a_value_beside_unnest_is_not_taken_for_what_it_reads(lake, query):
    assert rows(lake.sql(query).to_arrow()) == duckdb.connect().execute(TABLES + query).fetchall()


def test_a_result_beside_unnest_is_not_dropped_for_the_column_of_its_name(lake):
    with pytest.raises(ll.InvalidInputError, match="ambiguous"):
        lake.sql("SELECT -z AS z, unnest([1]) FROM (SELECT z * 2 AS z FROM c)").to_arrow()


@pytest.mark.parametrize("query", ["SELECT * FROM c", "SELECT * FROM c UNION ALL SELECT * FROM b"])
def test_a_number_in_brackets_is_a_place_to_sort_by(lake, query):
    query += " ORDER BY (2) DESC, 1"
    assert rows(lake.sql(query).to_arrow()) == duckdb.connect().execute(TABLES + query).fetchall()


def test_a_sort_key_does_not_copy_the_subquery_that_it_names(lake):
    query = "SELECT 1"
    for _ in range(6):
        query = f"SELECT ({query}) AS q FROM c ORDER BY {', '.join(['q + z'] * 20)} LIMIT 1"
    assert rows(lake.sql(query).to_arrow()) == [(1,)]


def test_a_random_result_within_a_sort_key_is_not_drawn_again(lake):
    drawn = rows(lake.sql("SELECT random() AS r FROM a, b ORDER BY r * 2").to_arrow())
    assert drawn == sorted(drawn)


def assert_as_in_duckdb(lake, query):
    columns = [column.to_pylist() for column in lake.sql(query).to_arrow().columns]
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    assert Counter(zip(*columns, strict=True)) == Counter(expected)


@pytest.mark.parametrize("alias", ["s", ""])
@pytest.mark.parametrize(
    "subquery", ["a.k, c.k FROM a JOIN c USING (k)", "k, x, a.k FROM a NATURAL FULL JOIN c"]
)
def test_a_wildcard_gives_every_column_of_a_subquery(lake, subquery, alias):
    assert_as_in_duckdb(lake, f"SELECT * FROM (SELECT {subquery}) {alias}")


@pytest.mark.parametrize(
    "tables",
    [
        "(SELECT a.*, c.* FROM a JOIN c USING (k))",
        "(SELECT a.k FROM a JOIN c USING (k)), c",
        "a WHERE x IN (SELECT x FROM a JOIN c USING (k))",
        "a, c WHERE EXISTS (SELECT 1 FROM a p NATURAL JOIN c q) ORDER BY -x",
        "a JOIN c USING (k) WHERE x > (SELECT avg(x) FROM a JOIN c USING (k))",
    ],
)
def test_a_wildcard_takes_no_notice_of_the_joins_of_a_subquery(lake, tables):
    assert_as_in_duckdb(lake, f"SELECT * FROM {tables}")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM (a CROSS JOIN c), (SELECT 1 FROM a JOIN c USING (k)) s",
        "SELECT * FROM a, c WHERE EXISTS (SELECT 1 FROM a NATURAL JOIN c) ORDER BY -x",
        "SELECT * EXCLUDE (x) FROM a, c WHERE EXISTS (SELECT 1 FROM a NATURAL JOIN c)",
        "SELECT * FROM a JOIN b c ON a.k = c.k WHERE x IN (SELECT x FROM a JOIN c USING (k))",
        "SELECT * FROM a FULL JOIN b c ON a.k = c.k WHERE x IN (SELECT x FROM a JOIN c USING (k))",
        "SELECT * FROM a JOIN c ON a.k < c.k WHERE a.k IN (SELECT k FROM a JOIN c USING (k))",
        "SELECT * FROM a, c, (SELECT 1 FROM a JOIN c USING (k)) s",
        "SELECT * FROM a p JOIN a q USING (x) WHERE EXISTS (SELECT 1 FROM a p JOIN a q USING (k))",
        "WITH v AS (SELECT x FROM a JOIN c USING (k)), w AS (SELECT 1 FROM v) "
        "SELECT * FROM a, c, w",
    ],
)
def test_a_wildcard_that_would_drop_a_column_is_refused(lake, query):
    with pytest.raises(ll.InvalidInputError, match="give them aliases"):
        lake.sql(query)


def test_a_subquery_that_shows_one_side_of_a_join_is_filtered_by_its_alias(lake):
    query = "SELECT * FROM (SELECT a.*, d.* FROM a JOIN c USING (k), d)"
    assert rows(lake.sql(f"{query} s WHERE s.k = 4 AND j = 3").to_arrow()) == [(4, 30, 3, [1])]
    with pytest.raises(ll.InvalidInputError):
        lake.sql(f"{query} WHERE a.k = 4 AND j = 3")


@pytest.mark.parametrize("tables", ["a JOIN c USING (k)", "c NATURAL RIGHT JOIN a"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, a.k FROM @ GROUP BY ROLLUP (k), a.k",
        "SELECT k, a.k FROM @ GROUP BY CUBE (1, 2)",
        "SELECT a.k AS j, k FROM @ GROUP BY GROUPING SETS ((a.k), (k, a.k))",
        "SELECT count(*) FROM @ GROUP BY ROLLUP (a.k + 1) ORDER BY k + 1",
    ],
)
def test_grouping_sets_refuse_two_spellings_of_a_shared_column(lake, query, tables):
    with pytest.raises(ll.InvalidInputError, match=r"either k or a\.k throughout"):
        lake.sql(query.replace("@", tables))


@pytest.mark.parametrize(
    "source",
    [
        "(SELECT * FROM a ORDER BY x) s WHERE s.k = b.k",
        "(SELECT * FROM a WHERE a.k = b.k ORDER BY x) s WHERE x > 0",
    ],
)
def test_a_correlated_limit_is_refused_where_it_would_ignore_a_sort(lake, source):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(f"SELECT (SELECT x FROM {source} LIMIT 1) FROM b").to_arrow()
    query = f"SELECT (SELECT x FROM {source} ORDER BY x LIMIT 1) FROM b WHERE k = 2"
    assert rows(lake.sql(query).to_arrow()) == [(35,)]


def test_nothing_is_given_a_name_that_sql_would_take_for_another():
    lake = ll.open("memory://")
    lake.sql("CREATE TABLE default.orders (id BIGINT); CREATE VIEW v AS SELECT 1 AS id")
    for call in (
        lambda: lake.create_table("default.orders", lake.table("orders").schema, exist_ok=True),
        lambda: lake.create_view("default.w", "SELECT 1 AS id"),
        lambda: lake.rename_table("orders", "default.old"),
        lambda: lake.rename_view("v", "default.w"),
    ):
        with pytest.raises(ll.InvalidInputError, match="has no prefix"):
            call()
    assert lake.tables() == ["orders"]
