"""A value is stored as it was given, or refused, by every way in."""

import json
import math
import subprocess
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import uuid4

import ledgerline as ll
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command

DAY, TEN = date(2027, 1, 5), datetime(2027, 1, 5, 10)
LATIN = pa.array([b"Oslo", "Malmö".encode("latin-1")]).view(pa.string())
REFUSED = object()
LONG = 2**53 + 1
SECONDS = pa.duration("s")


def table_of(lake, kind):
    return lake.create_table("t", pa.schema({"v": kind}))


def stored(lake):
    return lake.table("t").scan().to_arrow()["v"].to_pylist()


@pytest.fixture
def run(folder):
    def run(*words, stdout=subprocess.PIPE):
        words = [command(), "--lake", folder, *words]
        return subprocess.run(words, stdout=stdout, stderr=subprocess.PIPE, text=True, timeout=60)

    return run


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        (pa.string(), LATIN),
        (pa.string(), LATIN.cast(pa.large_string())),
        (pa.string(), LATIN.cast(pa.string_view())),
        (pa.string(), LATIN.dictionary_encode()),
        (pa.string(), pa.array([b"\xc3", b"\xb6"]).view(pa.string())),
        (pa.list_(pa.string()), pa.ListArray.from_arrays([0, 2], LATIN)),
        (pa.map_(pa.string(), pa.int64()), pa.MapArray.from_arrays([0, 2], LATIN, [1, 2])),
        (pa.decimal128(5, 0), pa.array([Decimal(2**32 + 7)]).view(pa.decimal128(5, 0))),
    ],
    ids=range(8),
)
def test_an_array_that_breaks_its_own_type_is_refused(lake, kind, values):
    table = table_of(lake, kind)
    for write in table.append, table.overwrite, table.stage:
        with pytest.raises(ll.InvalidInputError, match='"'):
            write(pa.table({"v": values}))
    assert stored(lake) == []


def test_bytes_that_no_row_holds_are_not_looked_at(lake):
    hidden = pa.Array.from_buffers(pa.string(), 2, [pa.py_buffer(b"\x01"), *LATIN.buffers()[1:]])
    table_of(lake, pa.string()).append([pa.table({"v": it}) for it in (LATIN[:1], hidden)])
    assert stored(lake) == ["Oslo", "Oslo", None]


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        (pa.timestamp("us"), [DAY, TEN]),
        (pa.timestamp("us"), [TEN, TEN.replace(tzinfo=UTC)]),
        (pa.date32(), [DAY, 270105]),
        (pa.duration("us"), [timedelta(days=1), 5]),
        (pa.time64("us"), [time(10, tzinfo=UTC)]),
        (pa.float64(), [1.5, True]),
        (pa.struct({"at": pa.timestamp("us")}), [None, {"at": DAY}, {"at": TEN}]),
        (pa.list_(pa.timestamp("us")), [[DAY], None, [None, TEN]]),
    ],
    ids=range(8),
)
def test_a_value_is_not_made_like_the_first_in_its_column(lake, kind, values):
    table, column = table_of(lake, kind), pd.Series(values, dtype=object, name="v")
    ways = [{"v": values}, {"v": iter(values)}, {"v": column}, {"v": column.to_numpy()}]
    ways += [[{"v": value} for value in values], column.to_frame(), pd.DataFrame(index=column)]
    for given in ways:
        with pytest.raises(ll.InvalidInputError):
            table.append(given)
    assert stored(lake) == []


def test_nor_is_a_category(lake):
    table = table_of(lake, pa.timestamp("us"))
    with pytest.raises(ll.InvalidInputError, match="mixes"):
        table.append(pd.DataFrame({"v": pd.Series([DAY, TEN], dtype="category")}))
    table.append(pd.DataFrame({"v": pd.Series([TEN, None], dtype="category")}))
    assert stored(lake) == [TEN, None]


def test_a_time_that_no_file_of_the_table_could_hold_is_refused(lake, tmp_path):
    rows = pa.table({"v": pa.array([2**62], pa.timestamp("ms"))})
    pq.write_table(rows, tmp_path / "far")
    table = table_of(lake, pa.timestamp("ms"))
    for write in lambda: table.append(rows), lambda: lake.import_files("t", tmp_path / "far"):
        with pytest.raises(ll.InvalidInputError, match="overflow"):
            write()


def test_the_gaps_in_a_frame_are_of_no_kind(lake):
    column = pd.Series([DAY, None, np.nan, pd.NaT], dtype=object)
    table_of(lake, pa.date32()).append(pd.DataFrame({"v": column}))
    assert stored(lake) == [DAY, None, None, None]


def test_an_import_takes_milliseconds_for_seconds_only_if_they_are_whole(lake, tmp_path):
    table_of(lake, pa.list_(pa.timestamp("s")))
    for name, value in ("whole", TEN), ("finer", TEN.replace(microsecond=750_000)):
        values = pa.array([[value]], pa.list_(pa.timestamp("ms")))
        pq.write_table(pa.table({"v": values}), tmp_path / name)
    lake.import_files("t", tmp_path / "whole")
    with pytest.raises(ll.InvalidInputError, match="exactly"):
        lake.import_files("t", tmp_path / "finer")
    assert stored(lake) == [[TEN]]


def test_the_nanoseconds_of_96_bit_times_are_kept_or_refused(lake, run, tmp_path):
    counts = [[0], None, [None, 1_800_000_000_000_000_999]]
    rows, file = pa.table({"v": pa.array(counts, pa.list_(pa.timestamp("ns")))}), tmp_path / "a.pq"
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False, "row_group_size": 2}
    pq.write_table(rows, file, **options)
    with pytest.raises(ll.InvalidInputError, match="nanoseconds"):
        lake.import_files("t", file)
    assert run("create", "t", "--from", file).returncode == 0
    assert stored(lake) == rows["v"].to_pylist()


@pytest.mark.parametrize(
    ("text", "notes"),
    [
        ('1,"open\n2,fine\n', REFUSED),
        ('1,"open\n2,fine\n3,"closed"\n4,fine\n', REFUSED),
        ('1,"a"b\n', REFUSED),
        (
            '1,"two\nlines, ""quoted"""\r\n2,5" pipe\n3,"end"',
            ['two\nlines, "quoted"', '5" pipe', "end"],
        ),
    ],
    ids=range(4),
)
def test_a_quote_that_is_left_open_is_refused(lake, run, tmp_path, text, notes):
    (file := tmp_path / "a.csv").write_text(f'\ufeff"id",v\n{text}')
    lake.create_table("t", pa.schema({"id": pa.int64(), "v": pa.string()}))
    codes = {run(*words, file).returncode for words in (["append", "t"], ["create", "u", "--from"])}
    assert (codes, stored(lake)) == (({2}, []) if notes is REFUSED else ({0}, notes))


def text_files(folder, *values):
    """The same values as CSV and as JSON. Those in quotes are strings in JSON."""
    (folder / "a.csv").write_text("".join(f"{value}\n" for value in ("v", *values)))
    (folder / "a.jsonl").write_text("".join(f'{{"v": {value}}}\n' for value in values))
    return folder / "a.csv", folder / "a.jsonl"


@pytest.mark.parametrize(
    ("kind", "fits", "value", "misfits"),
    [
        (pa.int64(), "1.20e2", 120, ["1.0000000000000000001", "1e-30", "9223372036854775808"]),
        (pa.decimal128(38, 2), "-1.230", Decimal("-1.23"), ["1.239", "1e36"]),
        (pa.float32(), "0.1", np.float32(0.1), ["1e300", "1e-300", "16777217"]),
        (pa.float64(), "0.10000000000000001", 0.1, ["1e999", "9007199254740993"]),
        (pa.date32(), "20270105", DAY, ["20823", '"2027-01-05T10:00:00"']),
        (pa.time32("s"), '"10:00:00.0"', time(10), ['"10:00:00.5"', "36000"]),
        (
            pa.timestamp("s"),
            '"2027-01-05T10:00:00.000Z"',
            TEN,
            ['"2027-01-05T10:00:00.987"', "1800000000", '"2027-01-05T10:00:00+02:00"'],
        ),
        (
            pa.timestamp("ns", "UTC"),
            '"2027-01-05 12:00:00+02:00"',
            TEN.replace(tzinfo=UTC),
            ['"2027-01-05T10:00:00.0000000001Z"', '"9999-12-31"'],
        ),
    ],
    ids=lambda it: str(it) if isinstance(it, pa.DataType) else "",
)
def test_text_is_appended_exactly_or_refused(lake, run, tmp_path, kind, fits, value, misfits):
    table_of(lake, kind)
    for text, code in [*((misfit, 2) for misfit in misfits), (fits, 0)]:
        for file in text_files(tmp_path, text):
            assert run("append", "t", file).returncode == code, (text, file.name)
    assert stored(lake) == [value, value]


@pytest.mark.parametrize(
    ("text", "instant"),
    [
        ("2027-07-05 10:00:00", "2027-07-05T10:00Z"),
        ("2027-11-07 01:30:00", "2027-11-07T01:30Z"),
        ("2027-03-14 02:30:00", "2027-03-14T02:30Z"),
        ("2027-07-05", "2027-07-05T00:00Z"),
        ("2100-07-07 01:30:00 America/New_York", "2100-07-07T05:30Z"),
    ],
)
def test_a_time_in_a_text_file_is_the_one_that_sql_reads(lake, run, tmp_path, text, instant):
    table = table_of(lake, pa.timestamp("us", "America/New_York"))
    lake.sql(f"INSERT INTO t VALUES ('{text}')")
    for file in text_files(tmp_path, f'"{text}"'):
        assert run("append", "t", file).returncode == 0
    assert [it.astimezone(UTC) for it in stored(lake)] == [datetime.fromisoformat(instant)] * 3
    assert table.scan(where=f"v = '{text}'").count() == 3


def test_polars_bytes_go_into_a_column_of_their_length(lake):
    table = table_of(lake, pa.binary(2))
    with pytest.raises(ll.InvalidInputError):
        table.append(pl.DataFrame({"v": [b"abc"]}))
    table.append(pl.DataFrame({"v": [b"ab", None]}))
    assert stored(lake) == [b"ab", None]


def test_a_null_among_the_entries_of_a_map_is_refused(lake):
    table = table_of(lake, pa.map_(pa.int64(), pa.int64()))
    with pytest.raises(ll.InvalidInputError, match="null entry"):
        table.append({"v": [[{"key": 1, "value": 2}, None]]})
    table.append({"v": [[{"key": 1, "value": None}], None]})
    assert stored(lake) == [[(1, None)], None]


@pytest.mark.parametrize(
    ("texts", "values"),
    [
        (["1", "-2"], [1, -2]),
        (["1", "0.10"], [1.0, 0.1]),
        (["12345678901234567.89", "0.10"], [Decimal("12345678901234567.89"), Decimal("0.1")]),
        (["9007199254740993", "0.5"], [Decimal(9007199254740993), Decimal("0.5")]),
        (["1e-999", "1"], ["1e-999", "1"]),
        (['"007"', '"07"'], ["007", "07"]),
        (['"+4722334455"'], ["+4722334455"]),
    ],
    ids=range(7),
)
def test_a_guessed_type_keeps_every_digit(lake, run, tmp_path, texts, values):
    for file in text_files(tmp_path, *texts):
        assert run("create", "t", "--from", file).returncode == 0
        assert [(type(it), it) for it in stored(lake)] == [(type(it), it) for it in values]
        lake.drop_table("t")


def test_guesses_within_lists_and_of_times(lake, run, tmp_path):
    rows = [{"ids": [2**64 - 1, None], "leg": {"id": -(2**64), "kg": 0.5}}]
    (tmp_path / "a.jsonl").write_text(json.dumps(rows[0]))
    noon = "2027-01-05T12:00:00"
    (tmp_path / "a.csv").write_text(f"zoned,mixed\n{noon}+02:00,{noon}\n,{noon}Z\n")
    times = [
        {"zoned": TEN.replace(tzinfo=UTC), "mixed": noon},
        {"zoned": None, "mixed": f"{noon}Z"},
    ]
    for name, expected in ("a.jsonl", rows), ("a.csv", times):
        assert run("create", name, "--from", tmp_path / name).returncode == 0
        assert lake.table(name).scan().to_arrow().to_pylist() == expected


def test_an_export_keeps_infinity_and_nan(lake, run, tmp_path):
    table_of(lake, pa.list_(pa.float32())).append({"v": [[math.inf, -math.inf, 0.5, None]]})
    lake.table("t").append(pa.table({"v": pa.array([[math.nan]], pa.list_(pa.float32()))}))
    printed = run("scan", "t", "--format", "jsonl").stdout
    expected = [["Infinity", "-Infinity", 0.5, None], ["NaN"]]
    assert [json.loads(line)["v"] for line in printed.splitlines()] == expected
    (tmp_path / "a.jsonl").write_text(printed)
    assert run("append", "t", tmp_path / "a.jsonl").returncode == 0
    assert str(stored(lake)[2:]) == str(stored(lake)[:2])


@pytest.mark.parametrize(
    ("kind", "value", "format"),
    [
        (pa.timestamp("us"), 2**63 - 1, "json"),
        (pa.list_(pa.date32()), [0, -(2**31)], "jsonl"),
        (pa.duration("s"), 2**63 - 1, "csv"),
    ],
)
def test_an_export_fails_at_a_time_that_it_cannot_print(lake, run, kind, value, format):
    table_of(lake, kind).append(pa.table({"v": pa.array([None, value], kind)}))
    assert run("scan", "t", "--format", format, "--where", "v IS NULL").returncode == 0
    assert run("scan", "t", "--format", format).returncode == 1


def test_a_command_that_has_saved_succeeds_though_it_cannot_print(lake, run, tmp_path):
    file, _ = text_files(tmp_path, "1")
    pq.write_table(pa.table({"v": [2]}), tmp_path / "b.parquet")
    with open("/dev/full", "w") as full:
        for words in [
            ["create", "u", "--from", file],
            ["create", "gone", "--from", file, "--empty"],
            ["drop", "gone"],
            ["append", "u", file],
            ["restore", "u", "--version", "1"],
            ["rename", "u", "t"],
            ["import", "t", tmp_path / "b.parquet"],
            ["pin", "audit"],
            ["unpin", "audit"],
        ]:
            done = run(*words, stdout=full)
            assert (done.returncode, "cannot be printed" in done.stderr) == (0, True), words
        assert run("scan", "t", stdout=full).returncode == 1
    assert (lake.tables(), stored(lake)) == (["t"], [1, 2])


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        (pa.float64(), [np.uint64(2**64 - 1), 0.5]),
        (pa.int64(), [2, np.True_]),
        (pa.list_(pa.int64()), [np.ma.array([1, 2], mask=[0, 1])]),
        (pa.timestamp("us"), np.array([1], "datetime64[10s]")),
        (pa.timestamp("us"), [pd.Timestamp(np.datetime64("12000-01-01", "s"))]),
        (pa.date32(), np.array([2**32 + 1], "datetime64[D]")),
        (pa.duration("us"), [np.timedelta64(1, "10s")]),
        (pa.binary(), pl.Series([uuid4()], dtype=pl.Object)),
    ],
    ids=range(8),
)
def test_what_would_reach_arrow_as_another_value_is_refused(lake, kind, values):
    table = table_of(lake, kind)
    frames = [values.to_frame("v")] if isinstance(values, pl.Series) else []
    for given in {"v": values}, *frames:
        with pytest.raises(ll.InvalidInputError, match="'v'"):
            table.append(given)
    assert stored(lake) == []


@pytest.mark.parametrize(
    ("kind", "given", "values"),
    [
        (pa.binary(), np.array([b"a\0b", b"a\0c"]), [b"a\0b", b"a\0c"]),
        (pa.string(), np.array(["a\0b"]), ["a\0b"]),
        (pa.date32(), np.array([DAY, "NaT"], "datetime64[D]"), [DAY, None]),
        (pa.float64(), [np.float32(0.5), np.int64(3), None], [0.5, 3, None]),
        (pa.list_(pa.int64()), [np.arange(2), [np.int8(7)]], [[0, 1], [7]]),
        (pa.timestamp("us", "UTC"), [pd.Timestamp(TEN, tz="UTC")], [TEN.replace(tzinfo=UTC)]),
        (
            pa.map_(pa.string(), pa.string()),
            [[{"value": "Oslo", "key": "depot"}]],
            [[("depot", "Oslo")]],
        ),
        (pa.binary(), pd.Series(np.array([b"a\0b"]), dtype="S3"), [b"a\0b"]),
    ],
    ids=range(8),
)
def test_values_in_other_forms_are_kept(lake, kind, given, values):
    table_of(lake, kind).append({"v": given})
    assert stored(lake) == values


@pytest.mark.parametrize(
    "values",
    [
        pa.array([LONG, None]),
        pa.array([[-LONG, None]]),
        pa.array([{"id": LONG}, None]),
        pa.array([[("a", LONG), ("b", None)]], pa.map_(pa.string(), pa.int64())),
    ],
    ids=range(4),
)
def test_a_pandas_frame_keeps_long_integers_beside_nulls(lake, values):
    table = table_of(lake, values.type)
    table.append({"v": values})
    frame = table.scan().to_pandas()
    assert pa.array(frame["v"], values.type) == values
    assert lake.sql("VALUES (1), (NULL)").to_pandas()["column1"].dtype == float


@pytest.mark.parametrize("columns", ["v", "id,v", "v,id"])
def test_csv_tells_an_empty_text_from_a_null(lake, run, tmp_path, columns):
    texts = [None, "", 'a "b",\r\nc', "\n", None]
    rows = pa.table({"id": range(5), "v": texts}).select(columns.split(","))
    lake.create_table("t", rows.schema).append(rows)
    with open(file := tmp_path / "a.csv", "wb") as out:
        assert run("scan", "t", "--format", "csv", stdout=out).returncode == 0
    assert pl.read_csv(file)["v"].to_list() == texts
    file.write_bytes(pl.DataFrame(rows).write_csv(line_terminator="\r\n").encode())
    assert run("append", "t", file).returncode == 0
    assert run("create", "u", "--from", file).returncode == 0
    assert stored(lake) == texts * 2
    assert lake.table("u").scan().to_arrow() == rows


@pytest.mark.parametrize("kind", [pa.binary(), pa.binary(2)], ids=str)
def test_bytes_in_json_are_pairs_of_hex_digits(lake, run, tmp_path, kind):
    table_of(lake, kind)
    for text, code in ('"abc"', 2), ('"abcd"', 0), ("null", 0):
        assert run("append", "t", text_files(tmp_path, text)[1]).returncode == code
    assert stored(lake) == [b"\xab\xcd", None]


def test_a_pandas_frame_keeps_long_integers_beside_a_null_list(lake):
    lists = f"(VALUES ([{LONG}]), (NULL))"
    found = lake.sql(f"SELECT arrow_cast(column1, 'FixedSizeList(1, Int64)') AS v FROM {lists}")
    assert [int(it) for it in found.to_pandas()["v"][0]] == [LONG]


def test_a_line_of_csv_is_read_no_further_than_its_first_spare_value(lake, run, tmp_path):
    table_of(lake, pa.string())
    (file := tmp_path / "a.csv").write_text("v\n" + "," * 1000)
    assert "line 2 has 2 values or more, and not 1" in run("append", "t", file).stderr


@pytest.mark.parametrize(
    "values",
    [
        pa.array([1_700_000_000_123_456_789, None], pa.timestamp("ns")),
        pa.array([1_700_000_000_123_456_789], pa.timestamp("ns", "Europe/Paris")),
        pa.array([1_234_567], pa.duration("ns")),
        pa.array([1_234_567], pa.time64("ns")),
        pa.array([{"at": 1_234_567}, None], pa.struct({"at": pa.timestamp("ns")})),
        pa.array([[1_234_567], None], pa.list_(pa.timestamp("ns"))),
    ],
    ids=lambda values: str(values.type),
)
def test_a_polars_series_in_a_dict_keeps_its_nanoseconds(lake, values):
    table = table_of(lake, values.type)
    table.append({"v": pl.Series(values)})
    assert table.scan().to_arrow()["v"].combine_chunks().equals(values)


@pytest.mark.parametrize(
    ("given", "kind", "digits"),
    [
        (1365940.13, pa.decimal128(38, 10), "1365940.13"),
        (-4346122687.64, pa.decimal128(20, 8), "-4346122687.64"),
        (9361922960907.02, pa.decimal128(18, 4), "9361922960907.02"),
        (518.68, pa.decimal128(38, 18), "518.68"),
        (589705043472423.2, pa.decimal128(38, 6), "589705043472423.2"),
        (2.0**63, pa.decimal128(38, 3), str(2**63)),
        (np.float32(5604074.5), pa.decimal128(38, 18), "5604074.5"),
        (np.float32(1234567.25), pa.decimal128(18, 2), "1234567.25"),
        (np.float32(499.8), pa.decimal128(18, 2), "499.8"),
    ],
    ids=str,
)
def test_a_float_gains_no_digits_in_a_decimal_column(lake, given, kind, digits):
    schema = pa.schema({"v": kind, "set": kind, "items": pa.list_(kind)})
    table, wanted = lake.create_table("t", schema, key=["v"]), Decimal(digits)
    table.append({"v": [wanted]})
    table.upsert({"v": [given], "items": [[given, None]]})
    table.update({"set": given})
    rows = [{"v": wanted, "set": wanted, "items": [wanted, None]}]
    assert table.scan().to_arrow().to_pylist() == rows
    assert table.get({"v": [given]}).to_arrow().to_pylist() == rows


@pytest.mark.parametrize("given", [2.675, 0.1 + 0.2, 1e-9, 1000.0, math.inf, math.nan])
def test_a_float_that_a_decimal_column_cannot_hold_is_refused(lake, given):
    with pytest.raises(ll.InvalidInputError):
        table_of(lake, pa.decimal128(5, 2)).append({"v": [given]})


@pytest.mark.filterwarnings("ignore:The DataFrame has non-str index name")
def test_an_index_is_data_though_its_name_is_zero(lake):
    table = lake.create_table("t", pa.schema({"0": pa.string(), "1": pa.int64()}))
    frame = pd.DataFrame([["a", 1]]).set_index(0)
    for name in 0, None, "":
        table.append(frame.rename_axis(name))
    assert table.scan(where='"0" IS NOT NULL').to_arrow().to_pylist() == [{"0": "a", "1": 1}]


@pytest.mark.filterwarnings("ignore:The DataFrame has non-str index name")
@pytest.mark.parametrize("append", [False, True])
def test_an_index_named_zero_may_repeat_its_column(lake, append):
    table = lake.create_table("t", pa.schema({"0": pa.string(), "1": pa.int64()}))
    frame = pd.DataFrame([["a", 1], [None, 2]]).set_index(0, drop=False, append=append)
    table.append(frame)
    assert table.scan().to_arrow().to_pydict() == {"0": ["a", None], "1": [1, 2]}
    frame[0] = "b"
    with pytest.raises(ll.InvalidInputError):
        table.append(frame)


@pytest.mark.parametrize(
    "values",
    [
        [{b"a": 1}, {"a": 2}],
        [{"a": 1}, {b"a": 2}],
        [{"a": 1, b"b": 2}],
        [{b"a": 2.0}, {b"a": True}],
    ],
)
def test_no_member_is_lost_or_changed_because_its_name_is_bytes(lake, values):
    table = table_of(lake, pa.struct({"a": pa.int64(), "b": pa.int64()}))
    for rows in {"v": values}, [{"v": it} for it in values], pd.DataFrame({"v": values}):
        with pytest.raises(ll.InvalidInputError, match="mixes"):
            table.append(rows)
    table.append({"v": [{b"a": 1}, {b"b": 2}]})
    assert stored(lake) == [{"a": 1, "b": None}, {"a": None, "b": 2}]


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (SECONDS, lambda it: it),
        (pa.list_(SECONDS), lambda it: [it]),
        (pa.struct({"a": SECONDS}), lambda it: {"a": it}),
        (pa.map_(pa.string(), SECONDS), lambda it: [("a", it)]),
    ],
)
def test_polars_is_given_no_duration_that_it_would_overflow(lake, kind, value, sign):
    table, longest = table_of(lake, kind), 2**63 // 1000
    table.append(rows := pa.table({"v": pa.array([value(sign * longest), None], kind)}))
    assert table.scan().to_polars().equals(pl.DataFrame(rows))
    assert table.scan().to_lazy_polars().collect().equals(pl.DataFrame(rows))
    table.append(pa.table({"v": pa.array([value(sign * (longest + 1))], kind)}))
    for read in table.scan().to_polars, table.scan().to_lazy_polars().collect:
        with pytest.raises((ll.InvalidInputError, pl.exceptions.ComputeError), match="too long"):
            read()


def test_a_null_list_of_fixed_size_has_no_null_items(lake):
    item = pa.field("item", pa.int64(), nullable=False)
    table = table_of(lake, pa.list_(item))
    table.append(pa.table({"v": pa.array([None, [1, 2]], pa.list_(item, 2))}))
    assert stored(lake) == [None, [1, 2]]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO t SELECT v, items FROM s",
        "INSERT INTO t VALUES (1365940.13e0, [1365940.13e0])",
        "INSERT INTO t SELECT v::DECIMAL(38, 10), items::DECIMAL(38, 10)[] FROM s",
        "INSERT INTO t SELECT TRY_CAST(v AS DECIMAL), TRY_CAST(items AS DECIMAL[]) FROM s",
        "INSERT INTO t VALUES (1365940.13 / 1, [1365940.13 / 1])",
        "INSERT INTO t SELECT v + 0.0, [v + 0.0] FROM s",
        "INSERT INTO t VALUES (0, NULL); UPDATE t SET v = s.v, items = s.items FROM s",
        "MERGE INTO t USING s ON t.v = s.v WHEN NOT MATCHED THEN INSERT *",
    ],
)
def test_a_float_names_the_same_decimal_key_in_sql_and_in_rows(lake, write):
    kind, wanted = pa.decimal128(38, 10), Decimal("1365940.13")
    floats = pa.table({"v": [1365940.13], "items": [[1365940.13]]})
    lake.create_table("s", floats.schema).append(floats)
    table = lake.create_table("t", pa.schema({"v": kind, "items": pa.list_(kind)}), key=["v"])
    lake.sql(write)
    rows = [{"v": wanted, "items": [wanted]}]
    assert table.get(floats.select(["v"])).to_arrow().to_pylist() == rows
    table.upsert(floats)
    assert table.scan().to_arrow().to_pylist() == rows
    assert table.scan(where="v = 1365940.13e0").count() == 1


def test_a_float_that_was_stored_is_found_by_its_cast(lake):
    lake.sql("CREATE TABLE t (v DECIMAL(38, 10) PRIMARY KEY)")
    for _ in range(2):
        lake.sql("""
            MERGE INTO t USING (SELECT 1365940.13e0 AS v) s ON t.v = s.v::DECIMAL(38, 10)
            WHEN NOT MATCHED THEN INSERT *
        """)
    assert len(stored(lake)) == 1
    assert lake.table("t").scan(where="v = 1365940.13e0::DECIMAL(38, 10)").count() == 1


@pytest.mark.parametrize(
    "query",
    ["SELECT v FROM s ORDER BY i LIMIT 1 OFFSET 1", "SELECT CASE WHEN i = 2 THEN v END FROM s"],
)
def test_a_nan_that_is_not_stored_in_a_decimal_column_is_no_obstacle(lake, query):
    floats = pa.table({"i": [1, 2], "v": [[{"a": math.nan}], [{"a": 1365940.13}]]})
    lake.create_table("s", floats.schema).append(floats)
    table_of(lake, pa.list_(pa.struct({"a": pa.decimal128(38, 10)})))
    with pytest.raises(ll.InvalidInputError, match="NaN"):
        lake.sql("INSERT INTO t SELECT v FROM s")
    lake.sql(f"INSERT INTO t {query}")
    assert [row for row in stored(lake) if row] == [[{"a": Decimal("1365940.13")}]]
