"""Subqueries give each outer row one answer, of one run of their rows."""

from collections import Counter

import duckdb
import ledgerline as ll
import pytest
from refusals import refused

from sql.test_sql_names import TABLES, rows

# Sixteen files, each with one value of `x`, which are read side by side.
FILES = 16
RUNS = 30


@pytest.fixture
def lake():
    lake = ll.open("memory://")
    lake.sql(TABLES)
    return lake


def check(lake, script):
    expected = duckdb.connect().execute(TABLES + script).fetchall()
    assert Counter(rows(lake.sql(script).to_arrow())) == Counter(expected)


@pytest.mark.parametrize(
    "equal",
    [
        "b.k::BOOLEAN IN (c.k > 1)",
        "NOT b.k::BOOLEAN <> (c.k > 1)",
        "b.k::BOOLEAN = (c.k > 1) AND b.k::BOOLEAN IN (z > 2)",
        "b.k::BOOLEAN = (z > 2) OR 1 = 0",
    ],
)
@pytest.mark.parametrize(
    "script",
    [
        "SELECT k, (SELECT count(*) FROM b WHERE @) FROM c",
        "DELETE FROM c WHERE 1 = (SELECT count(*) FROM b WHERE @); SELECT * FROM c",
    ],
)
def test_a_cast_is_a_key_however_its_equation_is_written(lake, script, equal):
    check(lake, script.replace("@", equal))


@pytest.mark.parametrize(
    "value",
    [
        "SELECT max(y) FROM b GROUP BY k HAVING b.k > c.k",
        "SELECT max(x) FROM a WHERE a.k = c.k OR true GROUP BY a.k",
        "SELECT max(y) FROM b WHERE b.k = c.k GROUP BY GROUPING SETS ((b.k), (b.k))",
        "SELECT max(x) FROM (SELECT x AS k, x FROM a WHERE a.k = c.z) a GROUP BY a.k",
        "SELECT max(x) FROM a WHERE a.k = c.z AND EXISTS (SELECT 1 FROM b WHERE y < x) GROUP BY x",
        "SELECT y FROM (SELECT y FROM (SELECT y FROM b LIMIT 1) GROUP BY ROLLUP (y)) WHERE c.k > 0",
    ],
)
def test_a_scalar_subquery_of_several_rows_does_not_repeat_the_outer_row(lake, value):
    query = f"SELECT k, ({value}) FROM c"
    with pytest.raises(duckdb.InvalidInputException, match="More than one row"):
        duckdb.connect().execute(TABLES + query).fetchall()
    # A debug build has a check of DataFusion's that comes first for one of them.
    with pytest.raises(ll.InvalidInputError, match="GROUP BY"):
        lake.sql(query).to_arrow()


@pytest.mark.parametrize(
    "value",
    [
        "SELECT max(y) FROM b GROUP BY k HAVING b.k IS NOT DISTINCT FROM c.k",
        "SELECT max(x) FROM a WHERE a.k = c.k GROUP BY a.k + 1 HAVING count(*) > 0",
        "SELECT max(x) FROM a FULL JOIN b USING (k) WHERE k = c.k GROUP BY k",
        "SELECT y FROM (SELECT * FROM b ORDER BY y LIMIT 1) s WHERE s.k < c.k",
        "SELECT max(x) - min(x) FROM a WHERE a.k = c.k "
        "AND EXISTS (SELECT 1 FROM b WHERE y = a.k LIMIT 1)",
        "SELECT m FROM (SELECT max(y) m FROM b) s, (SELECT count(*) n FROM a) t WHERE n > c.k",
    ],
)
def test_a_scalar_subquery_of_one_row_is_answered(lake, value):
    check(lake, f"SELECT k, ({value}) FROM c")


@pytest.mark.parametrize(
    "condition",
    [
        "k IN (SELECT a.k FROM a WHERE a.k = c.k QUALIFY count(*) OVER () = 1)",
        "k NOT IN (SELECT a.k FROM a WHERE a.k = c.k GROUP BY GROUPING SETS ((a.k), (x)))",
    ],
)
def test_a_condition_that_repeats_its_in_is_kept(lake, condition):
    check(lake, f"DELETE FROM c WHERE {condition}; SELECT * FROM c")


@pytest.mark.parametrize(
    "lateral",
    [
        "JOIN LATERAL (SELECT a.k AS n FROM a WHERE a.k = c.k) s ON a.k = 7",
        "JOIN LATERAL (SELECT a.k, x AS n FROM a WHERE a.k = c.k) s ON a.k = s.k",
        "LEFT JOIN LATERAL (SELECT count(*) AS n FROM a WHERE a.k = c.k) s ON a.k = n",
    ],
)
def test_the_condition_of_a_lateral_join_reads_its_left_side(lake, lateral):
    check(lake, f"SELECT a.k, n FROM a CROSS JOIN c {lateral}")


@pytest.mark.parametrize(
    "value",
    [
        "(SELECT min(y) FROM b WHERE b.k = a.k) = ANY (SELECT k FROM c a)",
        "(SELECT count(*) FROM b WHERE b.k = a.k) >= ALL (SELECT z - 8 FROM c a)",
        "EXISTS (SELECT 1 FROM b WHERE b.k = a.k) > ANY (SELECT z > 7 FROM c a)",
        "(k > ALL (SELECT y FROM b)) > ANY (SELECT z > 7 FROM c a)",
    ],
)
def test_a_subquery_before_any_or_all_reads_the_outer_row(lake, value):
    check(lake, f"SELECT k, {value} FROM a")


@pytest.mark.parametrize(
    "inner",
    [
        "SELECT 1 FROM b, LATERAL (SELECT z FROM c WHERE c.k = a.k) a",
        "SELECT 1 FROM b, LATERAL (SELECT z FROM c WHERE c.k = a.k AND z > y) s, c a",
        "WITH w AS (SELECT z FROM c WHERE c.k = a.k) "
        "SELECT 1 FROM b a WHERE y + 6 IN (SELECT z FROM w)",
        "WITH w AS (SELECT z FROM c WHERE c.k = a.k) "
        "SELECT 1 FROM b a, LATERAL (SELECT z FROM w) s",
    ],
)
def test_a_row_two_levels_out_is_not_taken_for_a_nearer_one(lake, inner):
    with pytest.raises(ll.InvalidInputError, match="just around it"):
        lake.sql(f"DELETE FROM a WHERE NOT EXISTS ({inner})")


def test_a_lateral_join_reads_what_stands_before_a_comma(lake):
    check(lake, "SELECT x, y, z FROM a, b JOIN LATERAL (SELECT z FROM c WHERE c.k = a.k) s ON true")


@pytest.mark.parametrize(
    "pairs",
    [
        "SELECT count(*) FROM w u JOIN w v ON u.r = v.r",
        "SELECT count(*) FROM w WHERE r = ANY (SELECT r FROM w)",
        "SELECT count(*) FROM (SELECT * FROM w) w JOIN w v USING (r)",
        ", n AS (SELECT r, random() AS q FROM w) "
        "SELECT count(*) FROM w JOIN n u ON w.r = u.r JOIN n v ON u.q = v.q",
    ],
)
def test_a_named_subquery_with_a_lateral_join_is_not_drawn_twice(lake, pairs):
    named = "SELECT random() AS r FROM a, LATERAL (SELECT z FROM c WHERE c.k = a.k) s"
    assert rows(lake.sql(f"WITH w AS ({named}) {pairs}").to_arrow()) == [(2,)]


DRAWN = "SELECT random() AS r FROM a, LATERAL (SELECT z FROM c WHERE c.k = a.k) s"
TWO_DRAWS = f"(SELECT r FROM ({DRAWN}) w UNION ALL SELECT r FROM ({DRAWN}) w) s"


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT count(DISTINCT r) FROM w u, w v, {TWO_DRAWS}",
        "SELECT w.z FROM w u, w v, LATERAL (SELECT any_value(z) AS z FROM c WHERE c.k = u.k) w",
    ],
)
def test_a_derived_table_is_not_the_named_subquery_of_its_alias(lake, query):
    check(lake, f"WITH w AS (SELECT * FROM a ORDER BY x LIMIT 3) {query}")


def test_nor_does_it_share_the_draws_of_one_with_a_lateral_join(lake):
    with pytest.raises(ll.InvalidInputError, match="rename one"):
        lake.sql(f"WITH w AS ({DRAWN}) SELECT count(DISTINCT s.r) FROM w u, w v, {TWO_DRAWS}")


@pytest.mark.parametrize("inner", ["w", "w JOIN w v USING (r)"])
def test_two_named_subqueries_of_one_name_are_not_taken_for_each_other(lake, inner):
    named = f"WITH o AS (WITH w AS ({DRAWN}) SELECT r FROM {inner}), w AS ({DRAWN})"
    with pytest.raises(ll.InvalidInputError, match="rename one"):
        lake.sql(f"{named} SELECT * FROM w u, w v, o")


@refused("w names two WITH queries")
@pytest.mark.parametrize("inner", ["w", "w JOIN w v USING (r)"])
def test_two_named_subqueries_of_one_name_keep_their_own_draws(lake, inner):
    named = f"WITH o AS (WITH w AS ({DRAWN}) SELECT r FROM {inner}), w AS ({DRAWN})"
    uses = " UNION ALL ".join(f"SELECT r FROM {name}" for name in "wwo")
    assert rows(lake.sql(f"{named} SELECT count(DISTINCT r) FROM ({uses}) u").to_arrow()) == [(4,)]


def test_a_named_subquery_that_reads_the_outer_row_is_not_drawn_twice(lake):
    named = "WITH w AS (SELECT random() AS r FROM a WHERE a.k = c.k)"
    with pytest.raises(ll.InvalidInputError, match="twice"):
        lake.sql(f"SELECT EXISTS ({named} SELECT 1 FROM w u JOIN w v ON u.r = v.r) FROM c")


def test_distinct_rows_under_lateral_are_not_repeated(lake):
    lateral = "SELECT DISTINCT 1 FROM a WHERE greatest(a.k, c.k) = c.k::BIGINT"
    with pytest.raises(ll.InvalidInputError, match="only by ="):
        lake.sql(f"SELECT * FROM c, LATERAL ({lateral}) s")


@pytest.fixture(scope="module")
def tied():
    lake = ll.open("memory://")
    lake.sql("CREATE TABLE c AS SELECT 1 AS k; CREATE TABLE a (k BIGINT, x BIGINT)")
    for x in range(FILES):
        lake.table("a").append({"k": [1] * 2000, "x": [x] * 2000})
    return lake


@pytest.mark.parametrize(
    "row",
    [
        "SELECT * FROM a LIMIT 1",
        "SELECT * FROM a ORDER BY k LIMIT 1",
        "SELECT DISTINCT ON (k) * FROM a",
        "SELECT k, any_value(x) AS x FROM a GROUP BY k",
        "SELECT a.* FROM a, LATERAL (SELECT 1 FROM c d WHERE d.k = a.k) e LIMIT 1",
        "SELECT k, (random() * 100)::BIGINT AS x FROM c",
    ],
)
@pytest.mark.parametrize(
    "truth",
    [
        "(SELECT max(x) = min(x) FROM (@) s WHERE s.k = c.k)",
        "coalesce(1 > ANY (SELECT nullif(x % 2, 1) FROM (@) s), true)",
        "coalesce((SELECT max(nullif(x % 2, 1)) = 0 FROM (@) s WHERE s.k = c.k), true)",
    ],
)
def test_a_subquery_draws_or_chooses_its_rows_once(tied, truth, row):
    query = f"SELECT {truth.replace('@', row)} FROM c"
    assert [rows(tied.sql(query).to_arrow()) for _ in range(RUNS)] == [[(True,)]] * RUNS


@pytest.mark.parametrize(
    "value",
    [
        "SELECT max(CASE WHEN random() < 0.5 THEN 0 END) FROM c d WHERE d.k = c.k",
        "k - 1 IN (SELECT CASE WHEN random() < 0.5 THEN 0 END)",
        "(random() < 0.5) IN (SELECT k > 0 FROM c)",
    ],
)
def test_a_subquery_that_is_read_twice_is_drawn_once(tied, value):
    query = f"SELECT coalesce(({value})::INT, 7) < 9 FROM c"
    assert [rows(tied.sql(query).to_arrow()) for _ in range(RUNS)] == [[(True,)]] * RUNS


@pytest.mark.parametrize(
    "value",
    [
        "(SELECT r - r FROM (SELECT count(*) + random() AS r FROM a WHERE a.k = c.k) s)",
        "k > ANY (SELECT x FROM a WHERE a.k = c.k QUALIFY row_number() OVER () = 1)",
    ],
)
def test_what_is_drawn_or_chosen_for_the_outer_row_is_not_done_twice(lake, value):
    with pytest.raises(ll.InvalidInputError, match="twice"):
        lake.sql(f"SELECT {value} FROM c")


@pytest.mark.parametrize(
    "truth",
    [
        "(SELECT count(*) = count(x) FROM a WHERE a.k = c.k AND random() < 0.5)",
        "EXISTS (SELECT 1 FROM a WHERE a.k = c.k AND random() < 0.5 HAVING count(*) = count(x))",
        "(SELECT max(x) = min(x) FROM (SELECT x FROM a WHERE a.k = c.k @) s)",
        "coalesce(0 = ANY (SELECT nullif(x % 2, 1) FROM a WHERE a.k = c.k @), true)",
        "coalesce(NOT 0 <> ALL (SELECT nullif(x % 2, 1) FROM a WHERE a.k = c.k @), true)",
    ],
)
@pytest.mark.parametrize("query", ["SELECT # FROM c", "SELECT true FROM c WHERE #"])
def test_what_is_drawn_or_chosen_for_the_outer_row_is_done_once(tied, query, truth):
    query = query.replace("#", truth.replace("@", "QUALIFY row_number() OVER (ORDER BY k) = 1"))
    assert [rows(tied.sql(query).to_arrow()) for _ in range(RUNS)] == [[(True,)]] * RUNS


@pytest.mark.parametrize(
    "condition",
    [
        "(SELECT count(*) + coalesce(sum(d), 0) FROM "
        "(SELECT x - lag(x) OVER (ORDER BY x) AS d FROM a WHERE a.k = c.k) s) = 0",
        "8 = (SELECT max(x) - 22 FROM a WHERE a.k = c.k "
        "AND k = ANY (SELECT k FROM b ORDER BY y LIMIT 3) GROUP BY k)",
    ],
)
def test_a_subquery_that_numbers_or_limits_its_rows_is_answered(lake, condition):
    check(lake, f"DELETE FROM c WHERE {condition}; SELECT * FROM c")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(s['n']) FROM (SELECT {'n': coalesce(y, 0)} s FROM a LEFT JOIN b USING (k))",
        "CREATE TABLE t AS SELECT k, {'n': y} AS s FROM b; SELECT sum(s['n'])::INT "
        "FROM (SELECT coalesce(s, {'n': 100::INT}) AS s FROM a LEFT JOIN t ON a.k = t.k)",
    ],
)
def test_a_struct_that_is_made_after_an_outer_join_keeps_its_fields(lake, query):
    check(lake, query)


def test_a_held_part_may_read_a_named_subquery(lake):
    named = "WITH w AS (SELECT k AS j FROM b ORDER BY y LIMIT 3)"
    pairs = "SELECT j FROM w, (SELECT j AS i FROM w ORDER BY 1 LIMIT 1) WHERE j < c.z"
    check(lake, f"SELECT k FROM c WHERE k > ALL ({named} {pairs})")


def test_a_held_part_may_have_a_lateral_join(lake):
    held = "SELECT y FROM a, LATERAL (SELECT y FROM b WHERE b.k = a.k) s ORDER BY y LIMIT 2"
    inner = f"SELECT 1 FROM b WHERE b.k = c.k + 1 AND y = ANY ({held})"
    check(lake, f"SELECT k FROM c WHERE EXISTS ({inner})")


def test_a_change_by_key_may_hold_a_subquery(lake):
    lake.sql("""
        CREATE TABLE t (id INT PRIMARY KEY);
        INSERT INTO t VALUES (0), (2), (3), (4);
        DELETE FROM t WHERE id = ANY (SELECT k FROM b ORDER BY y LIMIT 2)
    """)
    assert sorted(rows(lake.sql("SELECT * FROM t").to_arrow())) == [(0,), (4,)]
