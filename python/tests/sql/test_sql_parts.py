"""The rules of SQL hold for the parts of lists, structs and maps as they do for whole columns."""

from datetime import UTC, date, datetime
from decimal import Decimal

import ledgerline as ll
import pyarrow as pa
import pytest

ZONED = pa.timestamp("us", "America/New_York")
MIDNIGHT = datetime(2027, 1, 1, tzinfo=UTC)
TIME = "TIMESTAMP '2027-01-01 00:00:00'"
ROWS = pa.table(
    {
        "stops": pa.array([[MIDNIGHT]], pa.list_(ZONED)),
        "leg": pa.array([{"at": MIDNIGHT}], pa.struct({"at": ZONED})),
        "dues": pa.array([[("a", MIDNIGHT)]], pa.map_(pa.string(), ZONED)),
        "zips": [["00456"]],
        "sender": [{"zip": "00456"}],
        "size": [{"wide": 1, "high": 2}],
        "rates": pa.array([[(1, 10)]], pa.map_(pa.int32(), pa.int64())),
        "slopes": pa.array([[(-0.0, 10)]], pa.map_(pa.float64(), pa.int64())),
    }
)


@pytest.fixture
def lake():
    lake = ll.open("memory://")
    lake.create_table("trips", ROWS.schema).append(ROWS)
    return lake


@pytest.mark.parametrize(
    "condition",
    [
        f"array_has(stops, {TIME})",
        f"array_position(stops, {TIME}) = 1",
        f"stops = [{TIME}]",
        "stops = ['2027-01-01 00:00:00']",
        "stops::DATE[] = [DATE '2027-01-01']",
        f"leg = {{'at': {TIME}}}",
        f"dues = MAP {{'a': {TIME}}}",
        "slopes[0e0] = 10 AND map_extract(slopes, 0) = [10]",
        "map_extract(rates, 1) = [10]",
    ],
)
def test_a_part_is_compared_as_a_column_is(lake, condition):
    assert lake.table("trips").scan(where=condition).count() == 1
    assert lake.sql(f"SELECT 1 FROM trips WHERE {condition}").count() == 1


def test_a_time_that_joins_a_list_is_read_in_utc(lake):
    lake.table("trips").update({"stops": f"array_append(stops, {TIME})"})
    lake.sql(f"UPDATE trips SET stops = stops || [{TIME}]")
    lake.sql(f"INSERT OVERWRITE trips (stops) SELECT stops FROM trips UNION ALL SELECT [{TIME}]")
    stops = lake.sql("SELECT unnest(stops) AS stop FROM trips").to_arrow()["stop"]
    assert stops.to_pylist() == [MIDNIGHT] * 4


def test_a_part_is_handed_out_in_its_zone(lake):
    parts = lake.sql("SELECT stops[1] AS a, leg['at'] AS b, dues['a'] AS c FROM trips")
    assert parts.schema.types == [ZONED] * 3


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("zips", "array_remove(zips, 789)"),
        ("zips", "coalesce(zips, [0])"),
        ("zips", "zips || [0]"),
        ("sender", "coalesce(sender, {'zip': 0})"),
        ("size", "CASE WHEN zips IS NOT NULL THEN {'wide': 7, 'hihg': 9} ELSE size END"),
        ("size", "greatest(size, {'wide': 7, 'hihg': 9})"),
    ],
)
def test_what_would_change_or_drop_a_part_is_refused(lake, column, value):
    with pytest.raises(ll.InvalidInputError):
        lake.table("trips").update({column: value})
    with pytest.raises(ll.InvalidInputError):
        lake.sql(f"UPDATE trips SET {column} = {value}")


@pytest.mark.parametrize(
    "query",
    [
        "VALUES (['00456']), ([0])",
        "SELECT size FROM trips UNION ALL SELECT {'wide': 7, 'hihg': 9}",
    ],
)
def test_rows_that_would_lose_a_part_are_refused(lake, query):
    with pytest.raises(ll.InvalidInputError):
        lake.sql(query).to_arrow()


def test_the_default_of_lag_is_rounded_to_a_part(lake):
    query = "SELECT lag(size, 1, {'wide': 1.9, 'high': 2}) OVER (ORDER BY zips) AS was FROM trips"
    assert lake.sql(query).to_arrow()["was"].to_pylist() == [{"wide": 2, "high": 2}]


def only(kind, value, expression):
    """What an expression makes of a column `v` with one value."""
    lake = ll.open("memory://")
    lake.create_table("t", pa.schema({"v": kind})).append({"v": pa.array([value], kind)})
    return lake.sql(f"SELECT {expression} AS it FROM t").to_arrow()["it"][0].as_py()


@pytest.mark.parametrize(
    ("kind", "key", "same", "other"),
    [
        (pa.int32(), 1, "1", "4294967297"),
        (pa.int32(), 1, "1.0", "1.5"),
        (pa.int32(), 0, "-0e0", "0.4e0"),
        (pa.decimal128(9, 2), Decimal("1.5"), "1.5", "1.501"),
        (pa.decimal128(9, 2), Decimal("0.1"), "0.1e0", "0.101e0"),
        (pa.decimal128(38, 18), Decimal("1.1"), "1.1e0", "1.1000000000000003e0"),
        (pa.decimal128(38, 30), Decimal("3e-7"), "3e-7", "1e300"),
        (pa.decimal128(38, 0), Decimal(2**60), "power(2e0, 60)", "power(2e0, 60) + 256"),
        (pa.decimal128(9, 2), Decimal("1234567.25"), "1234567.25::FLOAT", "1234567.5::FLOAT"),
        (pa.int64(), 2**53 + 1, "9007199254740992e0", "9007199254740992"),
        (pa.list_(pa.int32()), [1], "[1]", "[1, NULL]"),
        (pa.list_(pa.field("item", pa.int64(), nullable=False)), [1], "[1]", "[NULL]"),
        (ROWS["size"].type, (1, 2), "{'high': 2, 'wide': 1}", "{'high': 1, 'wide': 2}"),
        (pa.float32(), 1.5, "1.5e0", "1.50000001e0"),
        (pa.date32(), date(2027, 1, 1), TIME, f"{TIME} + INTERVAL '1 hour'"),
        (ZONED, MIDNIGHT, "DATE '2027-01-01'", "'2027-01-01 00:00:00.0000001'::TIMESTAMP(9)"),
    ],
)
def test_a_key_is_found_by_its_value(kind, key, same, other):
    kind, value = pa.map_(kind, pa.int64()), [(key, 7)]
    assert only(kind, value, f"[map_extract(v, {same}), map_extract(v, {other})]") == [[7], []]
    assert only(kind, value, f"[v[{same}], v[{other}]]") == [7, None]


def test_no_update_finds_a_key_near_the_one_that_it_seeks(lake):
    value = "CASE WHEN map_extract(rates, 1.5) = [10] THEN ['found'] ELSE zips END"
    lake.table("trips").update({"zips": value})
    lake.sql(f"UPDATE trips SET zips = {value}")
    assert lake.table("trips").scan().to_arrow()["zips"].to_pylist() == [["00456"]]


def test_text_is_not_taken_for_a_list_that_is_a_key():
    with pytest.raises(ll.InvalidInputError, match="keys"):
        only(pa.map_(pa.list_(pa.string()), pa.int64()), [(["a"], 7)], "map_extract(v, '[a]')")


def test_a_list_that_would_be_cut_to_meet_a_key_is_refused():
    with pytest.raises(ll.InvalidInputError, match="keys"):
        only(pa.map_(pa.list_(pa.int32()), pa.int64()), [([1], 7)], "map_extract(v, [1.5])")


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("array_position(v, v[3])", 3),
        ("array_position(v, [], 2)", 2),
        ("array_position(v[1:2], NULL)", None),
        ("array_positions(v, NULL)", [3, 4]),
        ("array_replace(v, v[3], [7])", [[1], [], [7], None]),
        ("array_replace_n(v, [1], NULL, 2)", [None, [], None, None]),
        ("array_replace_all(v[2:4], NULL, [7])", [[], [7], [7]]),
        ("array_position([{'a': v[1]}, NULL], NULL)", 2),
    ],
)
def test_a_null_list_is_sought_as_any_null_is(expression, expected):
    assert only(pa.list_(pa.list_(pa.int64())), [[1], [], None, None], expression) == expected


def test_a_value_found_by_a_float_keeps_its_sign():
    assert str(only(pa.map_(pa.float64(), pa.float64()), [(-0.0, -0.0)], "v[0e0]")) == "-0.0"


def test_text_meets_a_number_where_they_are_only_compared():
    assert only(pa.list_(pa.string()), ["007", "8"], "array_positions(v, 7)") == [1]
    assert only(pa.string(), "007", "map_extract(MAP {7: 1}, v)") == [1]


def test_the_default_of_lag_may_leave_out_a_field(lake):
    query = "SELECT lag(size, 1, {'wide': 1.9}) OVER (ORDER BY zips) AS was FROM trips"
    assert lake.sql(query).to_arrow()["was"].to_pylist() == [{"wide": 2, "high": None}]


def test_times_are_not_averaged_as_numbers(lake):
    with pytest.raises(ll.InvalidInputError, match="numbers"):
        lake.sql("SELECT list_avg(stops) FROM trips")
