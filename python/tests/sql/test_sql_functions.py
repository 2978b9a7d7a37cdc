"""Functions, operators and sorts that DataFusion by itself gets wrong, against DuckDB."""

import sqlite3
from datetime import datetime, time
from zoneinfo import ZoneInfo

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest

from sql.test_sql_answers import TABLES, check, filled

LATE = "'2027-01-01 23:30:00-05:00'"
DAYS = (
    "CREATE TABLE days (id INT, due DATE);"
    "INSERT INTO days VALUES (1, '2027-01-01'), (2, '2027-01-02');"
)
PATHS = (
    "CREATE TABLE paths (path TEXT);"
    r"INSERT INTO paths VALUES ('a\b'), ('ab'), ('50%'), ('a'), (NULL);"
)
LISTS = "(VALUES ([1, NULL, 1]), ([NULL]), ([]), (NULL)) v (l)"


@pytest.fixture
def lake():
    return filled()


@pytest.mark.parametrize(
    "script",
    [
        f"SELECT {LATE}::DATE a, DATE {LATE} b, TRY_CAST({LATE} AS DATE) c, [{LATE}]::DATE[]",
        "SELECT '2027-01-02T00:30:00+09:00'::DATE, '2027-01-01 23:30:00 America/New_York'::DATE",
        f"SELECT id, due = {LATE}, due IN ({LATE}, '2020-01-01'), due > {LATE} FROM days",
        f"SELECT id, due BETWEEN {LATE} AND {LATE}, coalesce(nullif(due, due), {LATE}) FROM days",
        f"DELETE FROM days WHERE due = {LATE}; SELECT * FROM days",
        "SELECT (DATE '9999-12-31' + id)::TEXT::DATE - due FROM days",
        f"UPDATE days SET due = {LATE}; SELECT * FROM days",
        f"SELECT lag(due, 1, {LATE}) OVER (ORDER BY id) FROM days",
        f"CREATE TABLE n AS SELECT {{'a': '', 'd': due}} AS s FROM days WHERE id = 1;"
        f"UPDATE n SET s = {{'a': {LATE}, 'd': {LATE}}}; SELECT * FROM n",
    ],
)
def test_text_with_an_offset_is_the_day_that_is_written(lake, script):
    check(lake, DAYS + script)


def test_every_way_in_reads_the_day_that_is_written(lake):
    lake.sql(DAYS)
    for condition in (
        f"due = {LATE}",
        f"due = to_date({LATE})",
        f"due = arrow_cast({LATE}, 'Date32')",
        f"(due, 1) = ({LATE}, 1)",
        f"due <= ALL ([{LATE}])",
    ):
        assert lake.table("days").scan(where=condition).to_arrow()["id"].to_pylist() == [1]
    joined = lake.sql(f"SELECT id FROM days WHERE due IN (SELECT {LATE})")
    assert joined.to_arrow()["id"].to_pylist() == [1]


@pytest.mark.parametrize("rest", ["", "GROUP BY n % 3"])
def test_a_constant_has_no_deviation_and_correlates_with_nothing(lake, rest):
    rows = "(SELECT value AS n, value * 0 + 0.1e0 AS x FROM range(100000))"
    totals = "stddev(x), var_pop(x), covar_pop(x, n), corr(x, n), regr_r2(x, n)"
    found = lake.sql(f"SELECT {totals} FROM {rows} {rest}").to_arrow()
    assert {tuple(row.values()) for row in found.to_pylist()} == {(0, 0, 0, None, 1)}


@pytest.mark.parametrize("over", ["", "OVER (ORDER BY id ROWS 1 PRECEDING)"])
def test_statistics_of_infinities_and_of_huge_numbers(lake, over):
    check(
        lake, f"SELECT regr_avgx(id, kg) {over}, regr_avgy(kg, 1) {over} FROM parcels WHERE id > 3"
    )
    check(lake, f"SELECT var_pop(id * 0 + 1e308) {over} FROM parcels")
    found = lake.sql(f"SELECT isnan(corr(id, kg) {over}) AS v FROM parcels WHERE id IN (1, 3)")
    assert True in found.to_arrow()["v"].to_pylist()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT -kg AS less FROM loads ORDER BY -kg",
        "SELECT DISTINCT kg / 7.0 FROM loads ORDER BY -(loads.kg / 7.0)",
        "SELECT DISTINCT loads.*, -id FROM loads ORDER BY -id",
        "SELECT DISTINCT count(*) FROM loads GROUP BY depot ORDER BY count(*)",
        "SELECT -id AS id FROM loads ORDER BY id + 1 LIMIT 2",
        "SELECT -id AS id FROM loads ORDER BY loads.id",
        "SELECT -id AS id FROM loads ORDER BY id",
        "SELECT -id AS less FROM loads ORDER BY less + 1",
        "SELECT -id AS id FROM (SELECT id + 1 AS id FROM loads) ORDER BY abs(id)",
        "SELECT 1 - depot AS depot FROM loads GROUP BY 1 - depot ORDER BY (1 - depot) * 2",
        "SELECT -depot AS depot, count(*) FROM loads GROUP BY depot ORDER BY depot + 1",
        "SELECT depot, sum(kg) AS kg FROM loads GROUP BY depot ORDER BY sum(kg)",
        "SELECT depot, sum(kg) AS kg FROM loads GROUP BY depot ORDER BY max(kg)",
        "SELECT * REPLACE (-id AS id) FROM loads ORDER BY id + 1",
        "(SELECT -id AS id FROM loads) ORDER BY id + 1",
        "SELECT id::TEXT FROM parcels ORDER BY id",
        "SELECT DISTINCT -id AS id FROM loads ORDER BY id + 1",
        "SELECT {'a': -s.a} AS s FROM (SELECT {'a': id} AS s FROM loads) ORDER BY s.a",
        "SELECT -id AS loads FROM loads ORDER BY loads.id",
        "SELECT unnest([2, 1]) AS id FROM loads ORDER BY id + 1, 1",
        "SELECT unnest([id, -id]) AS id FROM loads ORDER BY -id, 1",
        "SELECT unnest([id, -id]) AS n FROM loads ORDER BY -n",
        "SELECT -depot AS depot FROM loads JOIN bids USING (depot) ORDER BY depot + 1",
        "DELETE FROM loads WHERE id IN (SELECT 6 - id AS id FROM loads ORDER BY id * 1 LIMIT 1);"
        "SELECT id FROM loads ORDER BY id",
    ],
)
def test_a_name_within_a_sort_key_is_first_the_tables(lake, query):
    expected = duckdb.connect().execute(TABLES + query).fetchall()
    found = lake.sql(query).to_arrow().columns
    assert list(zip(*(it.to_pylist() for it in found), strict=True)) == expected


def test_a_name_in_two_tables_is_not_taken_for_the_first_ones(lake):
    both = "FROM loads JOIN bids ON loads.depot = bids.depot"
    found = lake.sql(f"SELECT -bids.kg AS kg {both} ORDER BY kg + 1").to_arrow()["kg"].to_pylist()
    assert found == sorted(found)
    with pytest.raises(ll.InvalidInputError, match="two tables"):
        lake.sql(f"SELECT id, sum(bids.kg) AS kg {both} GROUP BY id ORDER BY max(kg)")


def test_distinct_rows_are_not_sorted_by_what_they_lack(lake):
    with pytest.raises(ll.InvalidInputError, match="DISTINCT"):
        lake.sql("SELECT DISTINCT depot FROM loads ORDER BY kg + 1")
    with pytest.raises(ll.InvalidInputError, match="unnest"):
        lake.sql("SELECT DISTINCT unnest([2, 1]) AS id FROM loads ORDER BY id + 1")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 'all', count(*) + 1, (SELECT max(kg) FROM bids) FROM loads"
        " WHERE id > 9 GROUP BY ALL",
        "SELECT id, CASE WHEN id > 2 THEN kg ELSE '7' END, ifnull(kg, '1') FROM loads",
        "SELECT count(DISTINCT seen), count(DISTINCT seen::DATE), max(kg), max(kg::TEXT) FROM bids",
        "SELECT max(kg) OVER (), max(kg::TEXT) OVER () FROM bids",
        "SELECT grouping(kg::TEXT), kg::TEXT FROM bids GROUP BY ROLLUP (kg::TEXT)",
        "SELECT coalesce(nullif(seen, seen), NULL::DATE, '2027-01-01 12:00:00') FROM bids",
        "SELECT id, CASE WHEN id > 2 THEN kg WHEN id > 1 THEN '1.5' ELSE 0.5 END FROM loads",
        "SELECT floor(log(kg * 100)), floor(log(10, kg * 100.0)) FROM bids",
        "SELECT round(1e308, 2), trunc(1e308, 5), round(1.005::REAL, 2)",
        "SELECT id, round(kg * 1e280, 20), round(kg::REAL, 1) FROM parcels WHERE kg > 1e9",
        "SELECT (seen::TIMESTAMP(3) AT TIME ZONE 'Asia/Kolkata') - seen::TIMESTAMPTZ FROM bids",
        "SELECT 1 | 2 & 4, 1 + 2 || 'a', 'a' || 1 + 2",
        r"SELECT regexp_replace('a cab', '(a)', '$5 \10 \\1 $') ",
        r"SELECT regexp_replace(zip, 'a', zip, 'g') FROM (VALUES ('a$1'), ('$a')) v (zip)",
        "SELECT lpad('ab', id - 3, 'x'), rpad('ab', id - 3, 'x') FROM loads",
        "SELECT array_has([], kg) FROM loads",
        f"SELECT array_has_any(l, []), array_has_any(l, [NULL]), array_has_any([], l) FROM {LISTS}",
        f"SELECT l::TEXT, array_distinct(l), array_intersect(l, [1, NULL]) FROM {LISTS}",
        "SELECT concat([1], [id]) FROM loads",
        "SELECT range(DATE '2027-01-01', DATE '2027-01-07' + id, INTERVAL '7 days')::DATE[]"
        " FROM loads",
        "SELECT range(DATE '2027-01-10', DATE '2027-01-01', INTERVAL '-7 days')::DATE[]",
        "SELECT unnest(generate_series(DATE '2027-01-01', DATE '2027-01-05',"
        " INTERVAL '1 day 12 hours'))",
    ],
)
def test_answers_are_duckdbs(lake, query):
    check(lake, query)


@pytest.mark.parametrize(
    ("condition", "kept"),
    [
        (r"regexp_like(path, '\\')", {"ab", "50%", "a", None}),
        (r"regexp_like(path, 'a\\b')", {"ab", "50%", "a", None}),
        (r"path ~* '\\'", {r"a\b", "ab", "50%", "a", None}),
        (r"path ~* 'A\\B'", {"ab", "50%", "a", None}),
    ],
)
def test_a_backslash_in_a_regular_expression_deletes_only_its_rows(lake, condition, kept):
    found = lake.sql(f"{PATHS} DELETE FROM paths WHERE {condition}; SELECT * FROM paths")
    assert set(found.to_arrow()["path"].to_pylist()) == kept


def test_ifnull_keeps_the_digits_of_an_integer(lake):
    found = lake.sql("SELECT ifnull(9007199254740993, 1::BIGINT UNSIGNED) AS v")
    assert found.to_arrow()["v"].to_pylist() == [9007199254740993]


@pytest.mark.parametrize(
    "value",
    ["list_max([INTERVAL '1 day', INTERVAL '240 hours'])", "array_agg(kg ORDER BY 1, kg DESC)"],
)
def test_what_would_be_ordered_wrongly_is_refused(lake, value):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(f"SELECT {value} FROM loads")


@pytest.mark.parametrize(
    ("kind", "value"), [("TEXT[]", "'[a, b]'"), ("INT[]", "1"), ("BYTEA", "1")]
)
def test_a_value_is_not_guessed_to_be_a_list_or_bytes(lake, kind, value):
    lake.sql(f"CREATE TABLE kept (v {kind})")
    with pytest.raises(ll.InvalidInputError, match="cannot become"):
        lake.sql(f"INSERT INTO kept VALUES ({value})")


def test_text_is_not_cut_to_the_time_of_day_that_it_meets(lake):
    table = lake.create_table("gates", pa.schema([("opens", pa.time32("s"))]))
    table.append(pa.table({"opens": [time(12, 30), None]}, table.scan().schema))
    counts = {
        "opens = '12:30:00'": 1,
        "opens = '12:30:00.5'": 0,
        "opens < '12:30:00.5'": 1,
        "opens + INTERVAL '0.5 seconds' > opens": 1,
        "opens IN ('12:30:00.5', '01:00:00')": 0,
        "coalesce(opens, '12:30:00.5') > '12:30:00'": 1,
    }
    assert {where: table.scan(where=where).count() for where in counts} == counts
    with pytest.raises(ll.InvalidInputError, match="cut"):
        table.scan(where="[opens] = ['12:30:00.5']")


def test_a_bin_may_start_between_the_ticks_of_its_value(lake):
    start = "date_bin(INTERVAL '1.5 seconds', '1970-01-01 00:00:02'::TIMESTAMP(0))"
    assert lake.sql(f"SELECT extract(epoch FROM {start}) AS v").to_arrow()["v"].to_pylist() == [1.5]


def test_isnull_is_not_taken_for_a_name(lake):
    with pytest.raises(ll.InvalidInputError, match="IS"):
        lake.sql("SELECT kg ISNULL FROM loads")
    assert lake.sql("SELECT kg IS NULL AS isnull FROM loads").to_arrow().column_names == ["isnull"]


@pytest.mark.parametrize("test", ["IN", "NOT IN"])
@pytest.mark.parametrize("rows", ["depot, kg FROM bids", "depot, nullif(kg, 30) FROM bids"])
def test_a_tuple_is_in_a_subquery_as_the_standard_says(lake, test, rows):
    """DuckDB takes any null for an unknown, even beside a member that differs. SQLite does not."""
    script = f"DELETE FROM loads WHERE (depot, kg) {test} (SELECT {rows});"
    oracle = sqlite3.connect(":memory:").executescript(TABLES + script)
    expected = {id for (id,) in oracle.execute("SELECT id FROM loads")}
    assert set(lake.sql(script + "SELECT id FROM loads").to_arrow()["id"].to_pylist()) == expected


def test_an_unsigned_column_takes_what_rounds_to_zero_and_nothing_less(lake):
    table = lake.create_table("counts", pa.schema([("n", pa.uint32())]))
    lake.sql("INSERT INTO counts VALUES (-0.4e0); INSERT INTO counts VALUES (-0.4)")
    for less in "-0.6e0", "-0.6", "-1":
        with pytest.raises(ll.InvalidInputError):
            lake.sql(f"INSERT INTO counts VALUES ({less})")
    assert table.scan().to_arrow()["n"].to_pylist() == [0, 0]


@pytest.mark.parametrize(
    "script",
    [
        "SELECT seen + -INTERVAL '1 day 2 hours', seen - -INTERVAL '-1 month 2 days' FROM bids",
        "SELECT seen + - -INTERVAL '1 day -2 hours', seen + -INTERVAL 2 DAY FROM bids",
        "DELETE FROM bids WHERE seen < TIMESTAMP '2027-01-02 10:30:00' + -INTERVAL '1 day 2 hours';"
        "SELECT * FROM bids",
    ],
)
def test_a_minus_reaches_every_part_of_an_interval(lake, script):
    check(lake, script)


def test_a_date_less_whole_days_stays_a_date(lake):
    days = "DATE '2027-03-05' + -INTERVAL '1 month 2 days', DATE '2027-03-05' + INTERVAL -'1 w 2 d'"
    assert [str(it[0]) for it in lake.sql(f"SELECT {days}").to_arrow()] == [
        "2027-02-03",
        "2027-02-24",
    ]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT [INTERVAL '1 day'] = [INTERVAL '24 hours']",
        "SELECT {'a': INTERVAL '1 day'} < {'a': INTERVAL '25 hours'}",
        "SELECT array_has([INTERVAL '1 day'], INTERVAL '24 hours')",
        "SELECT array_position([INTERVAL '1 day'], INTERVAL '24 hours')",
        "SELECT nullif(INTERVAL '1 day', INTERVAL '24 hours')",
    ],
)
def test_intervals_within_a_value_are_compared_by_length(lake, query):
    check(lake, query)


@pytest.mark.parametrize(
    "script",
    [
        "SELECT * FROM blobs",
        r"DELETE FROM blobs WHERE v = '\x41'; SELECT id FROM blobs",
        r"DELETE FROM blobs WHERE (v, 1) = ('\x41', 1); SELECT id FROM blobs",
        r"UPDATE blobs SET v = v || '\x00'; SELECT * FROM blobs",
        r"SELECT v::TEXT AS a, v::TEXT::BYTEA AS b, coalesce(v, '\x42') FROM blobs",
        r"SELECT v FROM blobs UNION ALL SELECT '\x43'",
        r"SELECT ['\x41']::BYTEA[]",
        "UPDATE blobs SET v = concat(v, 'a'); SELECT * FROM blobs",
        "SELECT [v]::TEXT, concat_ws('-', v, 'a') FROM blobs",
        "UPDATE blobs SET v = concat(v, id); SELECT * FROM blobs",
        "SELECT v || id, concat(v, DATE '2027-01-05') FROM blobs",
        "UPDATE blobs SET v = array_to_string([v, v], '-') WHERE id < 4; SELECT * FROM blobs",
    ],
)
def test_bytes_as_text_have_escapes(lake, script):
    rows = r"(1, '\xff\x00'), (2, 'A'), (3, '\x5Cx41\x27'), (4, NULL)"
    check(lake, f"CREATE TABLE blobs (id INT, v BYTEA); INSERT INTO blobs VALUES {rows}; {script}")


@pytest.mark.parametrize(
    "pattern",
    [
        r"\w+",
        r"\W",
        r"\d",
        r"\D",
        r"\s",
        r"\S",
        r"\b",
        r"[\w]",
        r"[^\d]",
        r"[\w-.]",
        r"\<b\>",
        r"[a&&b]",
        r"[a~~b]",
        r"[+--]",
        r"[[]",
        r"[]-a]",
        r"[a-c-e]",
        r"[^-]",
        r"[[:digit:]-z]",
        r"\\d",
        r"[\p{L}-]+",
        r"[\x41-\x5a-]",
    ],
)
def test_a_regular_expression_means_what_it_does_in_duckdb(lake, pattern):
    texts = "(VALUES ('é1'), ('٣'), ('a\u00a0 b'), ('<b>'), ('a&b~[,-.]^'), ('A\\d')) v (s)"
    check(lake, f"SELECT regexp_replace(s, '{pattern}', '#', 'g'), s ~ '.*{pattern}' FROM {texts}")


@pytest.mark.parametrize(
    "value",
    ["ln(kg - 20)", "log(kg - 10)", "log2(-kg)", "log(kg / 10, 5)", "acos(kg)", "cot(kg - 10)"],
)
def test_a_function_fails_where_it_has_no_value(lake, value):
    script = f"DELETE FROM loads WHERE {value} > 3"
    with pytest.raises(duckdb.Error):
        duckdb.connect().execute(TABLES + script)
    with pytest.raises(ll.InvalidInputError, match="no value"):
        lake.sql(script)


@pytest.mark.parametrize("condition", ["kg > 20 AND ln(kg - 20) > 3", "kg = 10 OR ln(kg - 20) > 3"])
def test_a_condition_may_keep_a_function_within_its_domain(lake, condition):
    check(lake, f"DELETE FROM loads WHERE {condition}; SELECT id FROM loads")


@pytest.mark.parametrize("total", ["corr(x, y)", "regr_r2(y, x)", "var_pop(x)", "stddev(x)"])
@pytest.mark.parametrize("rest", ["", "GROUP BY y > 0"])
def test_a_statistic_fails_on_overflow(lake, total, rest):
    rows = lake.sql(f"SELECT {total} FROM (VALUES (1e200, 1), (-1e200, 2)) v (x, y) {rest}")
    with pytest.raises(ll.InvalidInputError, match="overflow"):
        rows.to_arrow()


@pytest.mark.parametrize(
    "script",
    [
        "UPDATE parcels SET id = nullif(id + 9007199254740992, 0e0); SELECT id FROM parcels",
        "SELECT nullif('00456', 1), nullif(kg::TEXT, 10), nullif(kg, 2.5)::TEXT FROM loads",
        "SELECT nullif(seen::DATE, seen), nullif(seen, '2027-01-01 08:00:00') FROM bids",
    ],
)
def test_nullif_gives_its_first_argument_unchanged(lake, script):
    check(lake, script)


def test_a_list_that_is_joined_to_null_is_null(lake):
    check(lake, f"SELECT l || [2], [2] || l, l || NULL, array_concat(l, [3]) FROM {LISTS}")


def test_a_list_as_text_tells_its_items_apart(lake):
    check(lake, r"SELECT [['a, b', 'a b', '', 'null', NULL, ' a', 'it''s\', 'a\b', '[']]::TEXT")


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Sydney", "Europe/London"])
def test_summer_time_goes_on_after_2099(lake, zone):
    days = (
        "SELECT DATE '2098-01-01' + (d * 11)::INT + INTERVAL '12 hours' AS t FROM range(999) r (d)"
    )
    text = f"(t::DATE || ' 12:00:00.5 {zone}')::TIMESTAMPTZ"
    check(
        lake,
        f"SELECT t AT TIME ZONE '{zone}' AS a, t::TIMESTAMPTZ AT TIME ZONE '{zone}' AS b, {text}"
        f" FROM ({days})",
    )
    late = f"TIMESTAMP '9999-07-07 12:00:00' AT TIME ZONE '{zone}' = '9999-07-07 12:00:00 {zone}'"
    check(lake, f"SELECT {late}, '9999-12-31 23:00:00-05:00'::TIMESTAMPTZ")


@pytest.mark.parametrize(
    ("value", "seconds"),
    [
        ("to_unixtime('2150-07-01 12:00:00 America/New_York')", 5695977600),
        ("to_timestamp('2150-07-01 12:00:00 America/New_York')", 5695977600),
        ("to_timestamp_seconds('2150-07-01 12:00:00 America/New_York')", 5695977600),
        ("'2150-12-31 23:59:60'::TIMESTAMP", 5711817600),
    ],
)
def test_a_late_text_is_read_as_an_early_one_is(lake, value, seconds):
    value = value if "unixtime" in value else f"extract(epoch FROM {value})"
    assert lake.sql(f"SELECT {value}").to_arrow()[0].to_pylist() == [seconds]


@pytest.mark.parametrize("year", [2027, 2150])
def test_a_format_s_zone_is_read_as_a_cast_reads_it(lake, year):
    zoned, zone, utc = "'%d.%m.%Y %H:%M %Z'", "America/New_York", ZoneInfo("UTC")
    texts = f"(VALUES ('1.7.{year} 19:30 {zone}'), ('1.7.{year}'), (NULL))"
    calls = [f"{name}(column1, '%d.%m.%Y', {zoned})" for name in ["to_unixtime", "to_date"]]
    found = lake.sql(f"SELECT {', '.join(calls)} FROM {texts}").to_arrow()
    times = [datetime(year, 7, 1, 19, 30, tzinfo=ZoneInfo(zone)), datetime(year, 7, 1, tzinfo=utc)]
    assert found[0].to_pylist() == [*(it.timestamp() for it in times), None]
    assert found[1].to_pylist() == [*(it.date() for it in times), None]
    with pytest.raises(ll.InvalidInputError, match="only supported at the end"):
        lake.sql(f"SELECT to_timestamp('{zone} {year}-07-01', '%Z %F')").to_arrow()


@pytest.mark.parametrize(
    ("text", "form"),
    [
        ("2027-03-14 02:30 America/New_York", "%Y-%m-%d %H:%M %Z"),
        ("2027-11-07 01:30 America/New_York", "%Y-%m-%d %H:%M %Z"),
        ("2027-01-05 Asia/Tokyo", "%Y-%m-%d %Z"),
        ("2027-01-05 -0330", "%Y-%m-%d %z"),
        ("2027-01-05 17", "%Y-%m-%d %H"),
        ("2027-01-05 05:30", "%Y-%m-%d %I:%M"),
    ],
)
def test_a_formatted_time_keeps_its_hour_and_its_zone(lake, text, form):
    (seconds,) = duckdb.sql(f"SELECT epoch(strptime('{text}', '{form}'))").fetchone()
    found = lake.sql(f"SELECT extract(epoch FROM to_timestamp('{text}', '{form}'))")
    assert found.to_arrow()[0].to_pylist() == [seconds]


@pytest.mark.parametrize(
    ("text", "form", "seconds"),
    [
        ("1970-01-01 17 Asia/Tokyo ", "%F %H %Z ", 8 * 3600),
        ("1970-01-01 00:30.5", "%F %R%.f", 1800.5),
        ("1970-01-01 %Z", "%F %%Z", 0),
        ("90.25 +0900", "%s%.f %z", 90.25),
    ],
)
def test_no_part_of_a_formatted_time_is_dropped(lake, text, form, seconds):
    found = lake.sql(f"SELECT extract(epoch FROM to_timestamp('{text}', '{form}'))")
    assert found.to_arrow()[0].to_pylist() == [seconds]


@pytest.mark.parametrize(
    ("call", "why"),
    [
        ("to_timestamp('2027-01-05T10:00JST', '%FT%R %Z')", "no zone"),
        ("to_timestamp('2027-01-05 10:00 +9900', '%F %R %z')", "out of range"),
        ("to_timestamp(20270105, '%Y%m%d')", "only text"),
        ("to_date(20270105, '%Y%m%d')", "only text"),
    ],
)
def test_what_a_format_cannot_read_is_refused(lake, call, why):
    with pytest.raises(ll.InvalidInputError, match=why):
        lake.sql(f"SELECT {call}").to_arrow()


@pytest.mark.parametrize("text", ["2027-01-01 23:30 -0500", "2027-01-01 00:30 +0900"])
def test_a_formatted_date_is_the_day_that_is_written(lake, text):
    form = "%Y-%m-%d %H:%M %z"
    found = lake.sql(f"SELECT to_date('{text}', '{form}')").to_arrow()
    assert found[0].to_pylist() == [datetime.strptime(text, form).date()]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT depot FROM loads JOIN bids USING (depot) ORDER BY -depot",
        "SELECT count(*) FROM loads JOIN bids USING (depot) GROUP BY -depot",
        "SELECT -depot FROM loads NATURAL JOIN (SELECT depot FROM bids)",
    ],
)
def test_a_shared_column_may_be_negated_by_its_bare_name(lake, query):
    check(lake, query)


@pytest.mark.parametrize("query", ["SELECT DISTINCT {} FROM t", "SELECT {} FROM t GROUP BY 1"])
def test_a_case_that_is_never_null_may_be_grouped(lake, query):
    day = "CASE WHEN landed >= seen THEN seen::DATE ELSE DATE '2027-01-01' END"
    table = "CREATE TABLE t AS SELECT seen, seen::TIMESTAMPTZ AS landed FROM bids;"
    check(lake, table + query.format(day))


def test_bytes_do_not_pass_through_a_function_of_text(lake):
    lake.sql(r"CREATE TABLE blobs (v BYTEA); INSERT INTO blobs VALUES ('\x5Cx41')")
    with pytest.raises(ll.InvalidInputError, match="not bytes"):
        lake.sql("UPDATE blobs SET v = reverse(reverse(v))")


CASTS = """
    CREATE TABLE casts (id INT, n BIGINT, price DECIMAL(9, 2), seen TIMESTAMP, due TIMESTAMPTZ);
    INSERT INTO casts VALUES
        (1, 7, 7.5, '1969-12-31 23:59:58.5', '1969-12-31 23:59:58.5Z'),
        (2, 100000, 100000, '1969-12-31 23:59:59.5', '1969-12-31 23:59:59.5Z'),
        (3, -100000, -100000, '1970-01-01 00:00:00.5', '1970-01-01 00:00:00.5Z'),
        (4, 1, 1, '9999-12-31', '9999-12-31 00:00:00Z');
"""
LAST_SECOND = "'1969-12-31 23:59:59'::TIMESTAMP(0)"


@pytest.mark.parametrize(
    ("condition", "ids"),
    [
        ("TRY_CAST(n AS DECIMAL(4, 1)) > 5", [1]),
        ("TRY_CAST(n AS DECIMAL(4, 1)) NOT IN (1.0, 2.0, 3.0, 4.0)", [1]),
        ("TRY_CAST(price AS DECIMAL(4, 2)) < 5.00::DECIMAL(4, 2)", [4]),
        ("arrow_try_cast(n, 'Decimal128(4, 1)') <> 7.0", [4]),
        ("try_cast_to_type(n, 100.5) <> 7.0", [4]),
        ("TRY_CAST(seen AS TIMESTAMP(9)) > '1970-01-01'", [3]),
        (f"seen::TIMESTAMP(0) = {LAST_SECOND}", [2]),
        (f"seen::TIMESTAMP(0) < {LAST_SECOND}", [1]),
        (f"TRY_CAST(due AS TIMESTAMP(0)) = {LAST_SECOND}", [2]),
        (f"arrow_cast(seen, 'Timestamp(s)') > {LAST_SECOND}", [3, 4]),
        (f"cast_to_type(seen, {LAST_SECOND}) = {LAST_SECOND}", [2]),
    ],
)
def test_a_cast_is_compared_by_the_value_that_it_gives(lake, condition, ids):
    def found(result):
        return sorted(result.to_arrow()["id"].to_pylist())

    lake.sql(CASTS)
    assert found(lake.table("casts").scan(["id"], where=condition)) == ids
    assert found(lake.sql(f"SELECT id FROM casts WHERE {condition}")) == ids
    assert (
        found(lake.sql(f"SELECT id FROM (SELECT id, {condition} AS p FROM casts) WHERE p")) == ids
    )
    lake.sql(f"DELETE FROM casts WHERE {condition}")
    assert found(lake.table("casts").scan(["id"])) == sorted({1, 2, 3, 4} - {*ids})


@pytest.mark.parametrize("pad", ["lpad", "rpad"])
def test_padding_to_a_constant_below_zero_gives_an_empty_text(pad):
    lake = ll.open("memory://")
    lake.sql("CREATE TABLE t AS SELECT 'rope' AS a, '.' AS b")
    assert lake.sql(f"SELECT {pad}(a, -1, b) AS v FROM t").to_arrow()["v"].to_pylist() == [""]
    lake.table("t").update({"a": f"{pad}(a, -1, b)"})
    assert lake.table("t").scan().to_arrow()["a"].to_pylist() == [""]
