"""Statements that DataFusion by itself gets wrong, against DuckDB."""

import math
import struct
from collections import Counter
from datetime import timedelta

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest
from differential.search import are_close, values_of

TABLES = """
    CREATE TABLE loads (id INT, depot INT, kg INT);
    INSERT INTO loads VALUES (1, 1, 10), (2, 1, NULL), (3, 2, 30), (4, 2, 40), (5, NULL, 50);
    CREATE TABLE bids (depot INT, kg INT, seen TIMESTAMP);
    INSERT INTO bids VALUES
        (1, 10, '2027-01-01 08:00:00'), (1, 5, '2027-01-01 09:00:00'), (2, 30, '2027-01-20');
    CREATE TABLE parcels (id BIGINT, kg DOUBLE, zip TEXT, light REAL);
    INSERT INTO parcels (id, kg) VALUES (1, 0), (2, 'inf'), (3, 'NaN'), (4, '-inf'), (5, 1e20),
        (6, 1), (7, 2), (8, NULL), (9, 4), (10, -0e0);
"""
OWN = "FROM bids WHERE bids.depot = loads.depot"
NEGATIVE_NAN = struct.unpack("<d", struct.pack("<Q", 0xFFF8_0000_0000_0001))[0]


def filled():
    lake = ll.open("memory://")
    lake.sql(TABLES)
    return lake


@pytest.fixture
def lake():
    return filled()


def rows(table):
    return sorted(zip(*map(values_of, table.columns), strict=True), key=str)


def check(lake, script):
    oracle = duckdb.connect().execute("SET TimeZone = 'UTC'")
    expected = rows(oracle.execute(TABLES + script).to_arrow_table())
    found = rows(lake.sql(script).to_arrow())
    if not (len(found) == len(expected) and all(map(are_close, found, expected))):
        assert Counter(found) == Counter(expected)


@pytest.mark.parametrize(
    "script",
    [
        "DELETE FROM parcels WHERE kg / kg < 0; SELECT id FROM parcels",
        "SELECT id FROM parcels WHERE -kg < 0",
        "SELECT kg - kg, count(*) FROM parcels GROUP BY 1",
        "SELECT min(kg * 0), max(kg * 0), count(DISTINCT kg - kg) FROM parcels",
        "SELECT sum(kg) < 0 FROM parcels WHERE id IN (2, 4)",
        "SELECT id, sum(kg) OVER (ORDER BY id) < 0 FROM parcels WHERE id IN (2, 4)",
        "SELECT id, rank() OVER (ORDER BY -kg), count(*) OVER (PARTITION BY kg) FROM parcels",
        "SELECT a.id, b.id FROM parcels a JOIN parcels b ON a.kg - a.kg = b.kg",
        "SELECT '-nan'::DOUBLE < 0",
        "SELECT id, kg > '-nan', kg IN ('-nan', '1'), coalesce(kg, '-nan') < 0 FROM parcels",
    ],
)
def test_there_is_one_nan_and_it_is_greatest(lake, script):
    check(lake, script)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, nullif(kg, 0), CASE kg WHEN 0 THEN 1 END, array_has([0e0], kg) FROM parcels",
        "SELECT count(DISTINCT kg), count(DISTINCT id) FROM parcels",
        "SELECT kg FROM parcels EXCEPT ALL SELECT 0e0",
        "SELECT id, 1 / greatest(kg, -kg), 1 / least(kg, -kg) FROM parcels",
        "SELECT id FROM parcels WHERE kg = 0 ORDER BY kg, id LIMIT 1",
    ],
)
def test_the_two_zeros_are_equal(lake, query):
    check(lake, query)


@pytest.mark.parametrize("condition", ["x < 0", "x <> 'NaN'::DOUBLE", "xs[1] < 0", "xs < [0e0]"])
def test_a_stored_nan_is_greatest_whatever_its_bits(lake, condition):
    given = pa.table({"x": [NEGATIVE_NAN], "xs": [[NEGATIVE_NAN]]})
    table = lake.create_table("t", given.schema)
    table.append(given)
    assert table.delete(condition).rows_removed == 0
    lake.sql(f"DELETE FROM t WHERE {condition}")
    (kept,) = table.scan(where="x > 0").to_arrow()["x"].to_pylist()
    assert math.copysign(1, kept) == -1


@pytest.mark.parametrize(
    "condition",
    [
        "(depot, kg) < (1, 10)",
        "(depot, kg) >= (2, 35)",
        "(depot, kg) NOT BETWEEN (0, 0) AND (1, 10)",
        "[depot, kg] <= [1, 10]",
        "{'a': depot, 'b': kg} < {'a': 1, 'b': 10}",
        "least((depot, kg), (1, 20)) = (1, 20)",
        "NOT (kg = ANY([10, NULL]))",
        "NOT (kg > ANY([35, NULL]))",
        "NOT (10 = ANY([kg, depot]))",
        "kg <> ALL([10, 30])",
        "NOT (kg >= ALL([depot, 35]))",
        "kg = ANY(CAST([10, 40] AS BIGINT[]))",
        "kg < 1_0 + 2_5",
    ],
)
def test_a_delete_takes_the_rows_that_its_condition_names(lake, condition):
    check(lake, f"DELETE FROM loads WHERE {condition}; SELECT * FROM loads")
    table = filled().table("loads")
    table.delete(condition)
    assert rows(table.scan().to_arrow()) == rows(lake.table("loads").scan().to_arrow())


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM loads ORDER BY (depot, kg) NULLS FIRST LIMIT 1",
        "SELECT id, rank() OVER (ORDER BY [depot, kg] DESC NULLS LAST) FROM loads",
        "SELECT min((kg, depot)) = (10, 1), max((depot, id)) = (2, 4) FROM loads",
        "SELECT id, (max({'a': depot, 'b': kg}) OVER (ORDER BY id))['b'] FROM loads",
        "SELECT id, min([depot, kg]) OVER (ORDER BY id ROWS 1 PRECEDING) FROM loads",
        "SELECT id FROM loads WHERE (depot, kg) < ANY (SELECT (depot, kg) FROM bids WHERE kg = 10)",
    ],
)
def test_a_null_member_comes_last(lake, query):
    check(lake, query)


@pytest.mark.parametrize(
    "script",
    [
        """MERGE INTO loads USING (SELECT max(kg) AS most FROM bids) b ON loads.id = NULL
           WHEN MATCHED THEN DELETE; SELECT * FROM loads""",
        "SELECT count(*) FROM loads WHERE id > 1 HAVING (SELECT false)",
        "SELECT * FROM (SELECT count(*) n FROM loads) WHERE n > 0 AND (SELECT 1) = 0",
        "SELECT depot, count(*) FROM loads GROUP BY ROLLUP (depot) HAVING (SELECT false)",
        "SELECT count(*) FROM loads HAVING random() > 2",
    ],
)
def test_a_condition_that_names_no_column_drops_a_total(lake, script):
    check(lake, script)


@pytest.mark.parametrize(
    "condition",
    [
        f"kg = (SELECT max(kg) {OWN} HAVING count(*) < 2)",
        f"(SELECT count(*) {OWN} HAVING count(*) > 0) IS NULL",
        f"(SELECT 1 {OWN} HAVING count(*) = 0 OR max(kg) > loads.id * 8) = 1",
        f"EXISTS (SELECT 1 {OWN} HAVING count(*) < 2)",
        f"NOT EXISTS (SELECT max(kg) {OWN})",
        f"EXISTS (SELECT 1 FROM (SELECT count(*) AS n {OWN}) c WHERE n < loads.id - 2)",
        f"0 IN (SELECT count(*) {OWN})",
        f"kg NOT IN (SELECT max(kg) {OWN} HAVING count(*) = 1)",
        f"id > ALL (SELECT count(*) + 3 {OWN})",
        f"(SELECT count(*) {OWN} LIMIT 1) = 0",
        f"kg IN (SELECT kg FROM (SELECT * {OWN} ORDER BY kg))",
        f"2 = (SELECT count(*) {OWN}::BIGINT GROUP BY depot)",
        "1 = (SELECT count(*) FROM bids WHERE seen::DATE = DATE '2026-12-31' + loads.id)",
    ],
)
def test_a_correlated_total_has_one_row_less_its_having(lake, condition):
    check(lake, f"DELETE FROM loads WHERE {condition}; SELECT * FROM loads")


@pytest.mark.parametrize(
    "insert",
    [
        "(id, kg) SELECT id, kg FROM (VALUES (7.5, 11)) v (kg, id)",
        "(id, zip) SELECT id, zip FROM (VALUES ('00456', 11)) v (zip, id)",
        "(id, kg) WITH r (rate, base) AS (VALUES (0.25, 100)) SELECT 11, base * rate FROM r",
        "(id, kg) VALUES (11, (SELECT a FROM (VALUES (7.5, 1)) v (a, b))), (12, 1), (13, 2)",
        "(id, zip) VALUES ((SELECT max(id) + 1 FROM parcels), 'a'), (9007199254740993, NULL)",
        "(id) VALUES (9007199254740993), (1e0)",
        "(id, kg) SELECT id, kg * 1_000.0_5 FROM loads",
        "(id) SELECT * FROM (VALUES (0), ((SELECT count(*) FROM bids)), ((3 IN (SELECT 3))::INT))",
    ],
)
def test_values_keep_their_own_types_and_may_hold_subqueries(lake, insert):
    check(lake, f"INSERT INTO parcels {insert}; SELECT * FROM parcels")


@pytest.mark.parametrize(
    ("statement", "problem"),
    [
        ("INSERT INTO parcels (zip) VALUES ('a'), (00456)", "quote it"),
        ("INSERT INTO parcels (id, zip) SELECT id, 00456 FROM loads", "quote it"),
        ("INSERT INTO parcels (zip) SELECT * FROM (VALUES (00456))", "quote it"),
        ("CREATE TABLE zips (zip TEXT) AS VALUES (00456)", "quote it"),
        (
            """MERGE INTO parcels p USING (VALUES (1, 00456)) s (id, zip) ON p.id = s.id
               WHEN MATCHED THEN UPDATE SET zip = s.zip""",
            "quote it",
        ),
        ("UPDATE parcels SET zip = CASE WHEN id = 1 THEN 00456 ELSE 00789 END", "quote it"),
        ("INSERT INTO parcels (zip) VALUES (coalesce(NULL, 00456))", "quote it"),
        ("UPDATE parcels SET zip = (SELECT nullif(00456, 0))", "quote it"),
        ("CREATE TABLE zips (zips TEXT[]) AS VALUES ([00456])", "quote it"),
        ("CREATE TABLE hours (opens TIME) AS VALUES ('1234')", "without a unit"),
        ("UPDATE bids SET seen = seen + '6'::INTERVAL", "without a unit"),
        ("UPDATE parcels SET kg = kg * 1e300", "too large"),
        ("UPDATE parcels SET light = kg * 1e30", "too large"),
        ("INSERT INTO parcels (light) VALUES (1e300)", "too large"),
        ("INSERT INTO parcels (light) VALUES ('1e300')", "too large"),
        ("INSERT INTO parcels (kg) VALUES (1e400)", "too large"),
        ("UPDATE parcels SET light = arrow_cast(1e300, 'Float32')", "too large"),
        ("SELECT CAST([1, 1e300] AS REAL[])", "too large"),
    ],
)
def test_a_value_that_would_be_changed_is_not_stored(lake, statement, problem):
    with pytest.raises(ll.InvalidInputError, match=problem):
        lake.sql(statement).to_arrow()


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        ("INT", "(7.5), (-6.5), (0.49), (7.5e0), (6.5e0), (NULL)"),
        ("INT[]", "([1.5, NULL, 2.7]), (NULL)"),
        ("DECIMAL(18, 2)", "(0.125e0), (1234567890123.125e0), (-1234567890123.625e0)"),
        ("STRUCT(a INT, b TEXT)", "({'b': 'x', 'a': 9.5})"),
        ("TIMESTAMP(0)", "('2027-01-01 23:59:59.5'), (TIMESTAMP '1969-01-01 10:00:00.2')"),
        ("TIMESTAMP(3)", "('2027-01-01 10:00:00.1239'), (TIMESTAMP '1969-01-01 10:00:00.0005')"),
        ("TIMESTAMP", "('1969-01-01 10:00:00.1234561'::TIMESTAMP(9))"),
    ],
)
def test_a_value_is_rounded_to_its_column(lake, kind, values):
    lake.sql(f"CREATE TABLE t (v {kind.replace('(a INT, b TEXT)', '<a INT, b TEXT>')})")
    oracle = duckdb.connect().execute(f"CREATE TABLE t (v {kind})")
    for row in values.replace("), (", ")\n(").splitlines():
        lake.sql(f"INSERT INTO t VALUES {row}")
        oracle.execute(f"INSERT INTO t VALUES {row}")
    assert rows(lake.table("t").scan().to_arrow()) == rows(oracle.table("t").to_arrow_table())


@pytest.mark.parametrize(
    "value",
    [
        "v{}::DECIMAL(38, 10)",
        "TRY_CAST(v{} AS DECIMAL(20, 8))",
        "v{}::DECIMAL(18, 2)",
        "[v{}, NULL]::DECIMAL(38, 10)[]",
        "1365940.13e0{}::DECIMAL(38, 10)",
    ],
)
def test_a_float_is_cast_to_a_long_decimal_as_duckdb_casts_its_text(lake, value):
    floats = "(1365940.13e0), (-4346122687.64e0), (1234567890123.125e0), (NULL)"
    query = f"SELECT {value} AS v FROM (VALUES {floats}) s(v)"
    wanted = duckdb.connect().sql(query.format("::TEXT")).to_arrow_table()
    assert rows(lake.sql(query.format("")).to_arrow()) == rows(wanted)
    table = lake.create_table("t", wanted.schema)
    lake.sql(f"INSERT INTO t {query.format('')}")
    assert rows(table.scan().to_arrow()) == rows(wanted)


def test_every_way_of_storing_rounds(lake):
    check(
        lake,
        """UPDATE loads SET kg = kg * 1.19;
           MERGE INTO loads USING (SELECT 5 AS id, 2.6e0 AS kg UNION ALL SELECT 6, 7.7e0) s
           ON loads.id = s.id WHEN MATCHED THEN UPDATE SET kg = s.kg
           WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.kg, s.kg);
           INSERT INTO loads SELECT 7, avg(depot), 0 FROM bids WHERE kg > 5;
           SELECT * FROM loads""",
    )
    lake.table("loads").update({"kg": "id * 0.9"})
    assert lake.table("loads").scan(where="kg = id").count() == 5


@pytest.mark.parametrize(
    ("kind", "fits", "does_not"),
    [
        (pa.time32("s"), "'10:00:01'", "'10:00:00.7'"),
        (pa.duration("s"), "TIMESTAMP '2027-01-02' - TIMESTAMP '2027-01-01'", None),
    ],
)
def test_a_time_of_day_or_a_duration_is_not_cut(lake, kind, fits, does_not):
    lake.create_table("t", pa.schema([("v", kind)]))
    does_not = does_not or fits.replace("02'", "02 00:00:00.7'")
    with pytest.raises(ll.InvalidInputError, match="exactly"):
        lake.sql(f"INSERT INTO t VALUES ({does_not})")
    assert lake.sql(f"INSERT INTO t VALUES ({fits}); SELECT * FROM t WHERE v = {fits}").count() == 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT median(kg) FROM parcels WHERE id IN (4, 6)",
        "SELECT median(kg::REAL) FROM parcels, bids b (a, b, c) WHERE id = 2",
        "SELECT id % 3, median(kg), median(DISTINCT id % 4) FROM parcels GROUP BY 1",
        "SELECT id, median(kg) OVER (ORDER BY id ROWS 1 PRECEDING) FROM parcels",
        "SELECT percentile_cont(0.1234567) WITHIN GROUP (ORDER BY kg * 1e0 DESC) FROM loads",
        "SELECT median(kg) FROM parcels WHERE id = 8",
    ],
)
def test_a_percentile_lies_between_its_neighbours(lake, query):
    check(lake, query)


@pytest.mark.parametrize("operator", ["~", "!~", "SIMILAR TO", "NOT SIMILAR TO"])
@pytest.mark.parametrize("pattern", ["'0'", "'1.'", "'1|30'", "'.*'", "''", "'^10'", "id || '0'"])
def test_a_regular_expression_matches_the_whole_text(lake, operator, pattern):
    check(lake, f"SELECT id, kg::TEXT {operator} ({pattern}) FROM loads")


@pytest.mark.parametrize(
    "rows_of", ["DISTINCT depot FROM bids {}", "depot FROM bids {} GROUP BY 1"]
)
def test_a_lateral_subquery_gives_each_group_once(lake, rows_of):
    query = f"SELECT id, b.depot FROM loads, LATERAL (SELECT {rows_of}) b"
    check(lake, query.format("WHERE bids.seen::DATE = DATE '2026-12-31' + loads.id"))
    with pytest.raises(ll.InvalidInputError, match="only by ="):
        check(lake, query.format("WHERE bids.kg <= loads.kg"))


def test_a_frame_is_listed_in_its_own_order(lake):
    rising = "SELECT * FROM loads ORDER BY id LIMIT 9"
    check(
        lake, f"SELECT id, array_agg(id) OVER (ORDER BY id DESC ROWS 1 PRECEDING) FROM ({rising})"
    )
    check(lake, f"SELECT id, string_agg(id::TEXT, ',') OVER (ORDER BY id DESC) FROM ({rising})")


def test_trunc_keeps_every_digit_of_an_integer(lake):
    check(lake, "SELECT trunc(9007199254740993)::TEXT, trunc(9007199254740993, -1)::BIGINT")


def test_the_mean_of_a_regression_keeps_an_infinity(lake):
    check(lake, "SELECT regr_avgx(kg, kg) FROM (VALUES ('-inf'::DOUBLE), (1e0)) v (kg)")


@pytest.mark.parametrize(
    "value",
    [
        "array_sort([kg, NULL, depot])",
        "list_sort([kg, NULL, depot], 'DESC')",
        "array_sort([kg, NULL, depot], 'ASC', 'NULLS FIRST')",
        "array_has_any([depot, NULL], [kg, 2])",
        "array_has_any([depot::TEXT, NULL], ['2', NULL])",
        "array_has_any([depot * 0e0], [-0e0, NULL])",
        "array_has_all([1, 10], [depot, kg])",
        "array_has_all([depot], [NULL])",
        "array_has_all([depot], CASE WHEN id > 2 THEN [2] END)",
        "[1, 10] @> [depot, kg]",
        "[depot, kg] <@ [1, 10]",
    ],
)
def test_the_nulls_of_a_list_come_last_and_are_never_found(lake, value):
    check(lake, f"SELECT id, {value} FROM loads")


def test_lists_are_not_all_sorted_as_the_first_row_says(lake):
    with pytest.raises(ll.InvalidInputError, match="constant"):
        lake.sql("SELECT array_sort([1, 2], CASE id WHEN 1 THEN 'ASC' ELSE 'DESC' END) FROM loads")


def test_a_date_keeps_the_day_of_a_text_with_an_offset(lake):
    insert = "INSERT INTO days VALUES ('2027-01-01 23:30:00-05:00')"
    check(lake, f"CREATE TABLE days (due DATE); {insert}; SELECT * FROM days")


def test_distinct_values_may_be_sorted_by_their_expression(lake):
    check(lake, "SELECT DISTINCT depot + 1 FROM loads ORDER BY depot + 1")


def test_a_list_loses_both_zeros(lake):
    found = lake.sql("SELECT array_remove_all([0e0, -0e0, 1e0], 0e0) AS v").to_arrow()
    assert found["v"].to_pylist() == [[1.0]]


def test_an_update_stores_infinity_only_for_infinity(lake):
    table = lake.table("parcels")
    for value in ("kg * 1e30", 1e300):
        with pytest.raises(ll.InvalidInputError):
            table.update({"light": value})
    table.update({"light": "kg"})
    assert table.scan(where="light = 'inf'::REAL").count() == 1
    check(lake, "SELECT TRY_CAST(kg * 1e30 AS REAL) FROM parcels WHERE id < 6")


@pytest.mark.parametrize("rest", ["", "GROUP BY n % 2"])
def test_the_average_of_durations_does_not_wrap(lake, rest):
    took = "'2027-01-04'::TIMESTAMP(9) - '2027-01-01'::TIMESTAMP(9)"
    means = lake.sql(f"SELECT avg({took}) AS mean FROM generate_series(1, 80000) g (n) {rest}")
    assert set(means.to_arrow()["mean"].to_pylist()) == {timedelta(days=3)}


@pytest.mark.parametrize(
    "frame",
    [
        "ROWS 1 PRECEDING",
        "ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
        "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    ],
)
def test_a_moving_aggregate_forgets_what_has_left_its_frame(lake, frame):
    over = f"OVER (ORDER BY id {frame})"
    check(lake, f"SELECT id, sum(kg) {over}, avg(kg) {over} FROM parcels")
    check(
        lake,
        f"SELECT id, stddev(kg) {over}, covar_pop(kg, kg) {over} FROM parcels WHERE id > 4",
    )


def test_a_backslash_may_be_named_as_the_escape(lake):
    check(lake, r"SELECT 'a%' LIKE 'a\%' ESCAPE '\', 'ab' ILIKE 'A\%' ESCAPE '\'")


@pytest.mark.parametrize(
    "window",
    [
        "seen::DATE RANGE 6 PRECEDING",
        "seen::DATE RANGE BETWEEN CURRENT ROW AND 18 FOLLOWING",
        "seen::DATE RANGE 19 PRECEDING",
        "seen::DATE RANGE BETWEEN INTERVAL '1 hour' FOLLOWING AND INTERVAL '455 hours' FOLLOWING",
    ],
)
def test_a_frame_reaches_as_far_as_it_says(lake, window):
    check(lake, f"SELECT kg, count(*) OVER (ORDER BY {window}) FROM bids")


@pytest.mark.parametrize("keys", ["depot, ROLLUP (name)", "CUBE (name), 1", "1, ROLLUP (2)"])
def test_grouping_sets_have_only_the_keys_that_they_name(lake, keys):
    named = "SELECT depot, min('depot ' || depot) AS name FROM bids GROUP BY depot"
    check(lake, f"SELECT depot, name, count(*) FROM ({named}) GROUP BY {keys}")


@pytest.mark.parametrize("operation", ["EXCEPT ALL", "INTERSECT ALL"])
def test_a_set_operation_counts_what_distinct_on_leaves(lake, operation):
    check(lake, f"SELECT DISTINCT ON (id) depot FROM loads {operation} SELECT 1::INT")


def test_an_outer_order_does_not_choose_the_rows_of_distinct_on(lake):
    last = "SELECT DISTINCT ON (depot) depot, id FROM loads ORDER BY depot, id DESC"
    assert lake.sql(f"({last}) ORDER BY depot, id").to_arrow()["id"].to_pylist() == [2, 4, 5]


@pytest.mark.parametrize("alias", ['"#b"', '" b"', '"(b"', '"(z)"', ""])
def test_a_shared_column_does_not_depend_on_a_tables_name(lake, alias):
    sides = f"(SELECT kg + 0 AS kg FROM bids) {alias} FULL JOIN (SELECT kg FROM loads) l"
    check(lake, f"SELECT * FROM {sides} USING (kg)")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM sample a JOIN sample b USING (n)",
        "SELECT count(*) FROM sample WHERE n <= (SELECT max(n) FROM sample)",
        "SELECT count(*) FROM sample WHERE n IN (SELECT n FROM sample)",
        ", z AS (SELECT n / 0.5 AS n FROM sample) SELECT count(*) FROM z NATURAL JOIN z y",
    ],
)
def test_a_named_subquery_has_the_same_rows_at_each_use(lake, query):
    sample = "SELECT n FROM generate_series(1, 10000) g (n) ORDER BY random() LIMIT 10"
    assert rows(lake.sql(f"WITH sample AS ({sample}) {query}").to_arrow()) == [(10,)]


@pytest.mark.parametrize(
    "condition",
    [
        "random() BETWEEN 0.6 AND 0.4",
        "floor(random() * 2) <> ALL (SELECT * FROM generate_series(0, 1))",
        "(floor(random() * 9) IN (SELECT * FROM generate_series(0, 8))) IS FALSE",
    ],
)
def test_a_value_is_drawn_once(lake, condition):
    assert lake.sql(f"SELECT * FROM generate_series(1, 1000) WHERE {condition}").count() == 0


def test_numbers_and_times_convert_over_their_whole_range(lake):
    hour = "TIMESTAMP '2027-01-01 01:00:00' - TIMESTAMP '2027-01-01'"
    assert rows(lake.sql(f"SELECT extract(microsecond FROM {hour})").to_arrow()) == [(36 * 10**8,)]
    late = "extract(epoch FROM TIMESTAMP '9999-06-30')"
    check(lake, f"SELECT to_timestamp({late}), to_timestamp(253402214400), to_timestamp(-1.5)")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT id FROM loads START WITH id = 5 CONNECT BY id = 0",
        "SELECT id FROM loads PREWHERE id = 5",
        "SELECT id FROM loads SETTINGS a = 1",
        "SELECT id FROM loads FOR XML AUTO",
        "SELECT * FROM generate_series(7, 8) WITH ORDINALITY",
        "SELECT * FROM loads POSITIONAL JOIN bids",
        "SELECT * FROM (VALUES (1.5)) v (n INT)",
        "SELECT * REPLACE (1 AS KG) FROM loads",
        "SELECT * REPLACE (1 AS seen) FROM loads WHERE id IN (SELECT depot AS seen FROM bids)",
        "SELECT loads.* REPLACE (1 AS seen) FROM loads JOIN bids USING (depot)",
        "SELECT * REPLACE (1 AS kg, 2 AS kg) FROM loads",
        "SELECT * EXCLUDE (kg) REPLACE (1 AS kg) FROM loads",
        "SELECT 'abc' SIMILAR TO 'a%'",
        "SELECT lag(kg, NULL) OVER (ORDER BY id) FROM loads",
        "SELECT CAST(1 AS FLOAT(10, 2))",
        "SELECT any_value(kg ORDER BY id DESC) FROM loads",
        "SELECT 'a' LIKE '%' ESCAPE '%'",
        "DELETE FROM loads USING bids POSITIONAL JOIN parcels",
        "SELECT 1 UNION SELECT 2 INTO other",
        "SELECT abs(kg) FILTER (WHERE id = 1) FROM loads",
        "SELECT abs(DISTINCT kg) OVER () FROM loads",
        "SELECT sum(2)(kg) FROM loads",
        "SELECT row_number() FILTER (WHERE id > 2) OVER () FROM loads",
        "SELECT array_agg(kg) IGNORE NULLS OVER () FROM loads",
        "SELECT covar_pop(DISTINCT depot, depot) FROM loads",
        "SELECT count(*) OVER (ORDER BY seen RANGE 6 PRECEDING) FROM bids",
        "SELECT count(*) OVER (ORDER BY seen RANGE INTERVAL '6' PRECEDING) FROM bids",
        """WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5 LIMIT 2)
           SELECT * FROM r""",
        "CREATE TABLE t (id INT, PRIMARY KEY (id) NOT ENFORCED)",
        "DELETE FROM loads WHERE abs(kg) FILTER (WHERE id = 1) > 0",
    ],
)
def test_no_clause_is_passed_over(lake, statement):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(statement).to_arrow()


@pytest.mark.parametrize(
    "script",
    [
        "SELECT id FROM (SELECT id FROM loads ORDER BY id DESC) LIMIT 2",
        "SELECT DISTINCT ON (1) depot, id FROM loads ORDER BY depot, id",
        "SELECT id, lag(kg, 1, 1.5) OVER (ORDER BY id), lead(kg, 9, NULL) OVER () FROM loads",
        "WITH unused AS (SELECT * REPLACE (1 AS kg) FROM loads) SELECT 1",
        "SELECT l.* REPLACE (0 AS kg) FROM loads l JOIN bids USING (depot) WHERE id = 1 OR id = 3",
        "SELECT * REPLACE (depot + 1 AS depot) FROM loads FULL JOIN bids USING (depot, kg)",
        "SELECT id, lag(abs(kg) IGNORE NULLS) OVER (ORDER BY id) FROM loads",
        "SELECT * REPLACE (kg + 1 AS kg), 1.123456789::FLOAT(53) FROM loads",
        "SELECT var_pop(DISTINCT depot), 1::FLOAT(53) + 1e-12 > 1, 0.1::FLOAT(30) FROM loads",
    ],
)
def test_a_clause_that_is_accepted_is_honoured(lake, script):
    check(lake, script)
