"""The everyday calls."""

import pickle
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction

import ledgerline as ll
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows

TWO = rows(1, 2)


@pytest.mark.parametrize(
    "make",
    [
        lambda: TWO,
        lambda: TWO.to_batches()[0],
        lambda: TWO.to_reader(max_chunksize=1),
        lambda: TWO.to_pandas(),
        lambda: rows(1, 5, 2).to_pandas().iloc[[2, 0]].set_axis([7, 3]),
        lambda: TWO.to_pandas().set_index("id"),
        lambda: TWO.to_pandas().astype({"depot": "category"}),
        lambda: pl.from_arrow(TWO),
        lambda: TWO.to_pydict(),
        lambda: TWO.to_pylist(),
        lambda: (rows(id) for id in (1, 2)),
        lambda: [rows(1).to_pandas(), pl.from_arrow(rows(2))],
    ],
)
def test_any_kind_of_rows_goes_in(table, make):
    commit = table.append(make())
    assert (commit.version, commit.rows_added) == (1, 2)
    assert table.scan().to_arrow().sort_by("id").to_pylist() == TWO.to_pylist()


def test_any_kind_of_rows_comes_out(lake, table):
    table.append(rows(1, 2, 6))
    scan = table.scan(columns=["kg", "id"], where="kg < 50")
    table.append(rows(3))
    expected = {"kg": [10.0, 20.0], "id": [1, 2]}
    assert (scan.version, scan.count(), scan.schema.names) == (1, 2, ["kg", "id"])
    assert scan.to_arrow().to_pydict() == expected
    assert pa.Table.from_batches(scan.to_batches()).to_pydict() == expected
    assert pa.table(scan).to_pydict() == expected
    assert pl.DataFrame(scan).to_dict(as_series=False) == expected
    assert scan.to_polars().to_dict(as_series=False) == expected
    pd.testing.assert_frame_equal(scan.to_pandas(), pd.DataFrame(expected))
    assert [pq.read_table(file).num_rows for file in scan.files()] == [3]

    copy = lake.create_table("copy", scan.schema)
    copy.append(scan)
    copy.append(scan.to_batches())
    copy.append(pa.RecordBatchReader.from_stream(scan))
    assert ids(copy.scan()) == [1, 1, 1, 2, 2, 2]


def test_an_empty_table_has_its_columns(table):
    scan = table.scan()
    assert scan.to_arrow().column_names == list(scan.to_pandas()) == scan.to_polars().columns
    assert list(scan.to_batches()) == []


def test_rich_types_come_back_as_they_went_in():
    columns = {
        "price": pa.array([Decimal("1.25"), None], pa.decimal128(10, 2)),
        "seen": pa.array([datetime(2027, 1, 1), None], pa.timestamp("us", "Europe/Oslo")),
        "day": [date(2027, 1, 1), None],
        "stops": [["oslo", None], []],
        "size": [{"w": 1, "h": None}, {"w": 2, "h": 2.5}],
        "tags": pa.array([[("a", 1)], None], pa.map_(pa.string(), pa.int32())),
    }
    data = pa.table(columns)
    table = ll.open("memory://").create_table("rich", data.schema)
    table.append(data)
    assert table.scan().to_arrow().to_pylist() == data.to_pylist()


def test_names_and_settings(lake):
    day = timedelta(days=1)
    options = {"partition_by": ["bucket(4, depot)"], "key": "id", "retention": day, "grace": 90}
    table = lake.create_table("a", SCHEMA, **options)
    table.configure(isolation="serializable", properties={"owner": "ops"})
    assert table.settings() == ll.Settings(
        ["bucket(4, depot)"], ["id"], day, timedelta(seconds=90), "serializable", {"owner": "ops"}
    )
    lake.create_table("c", SCHEMA)
    lake.rename_table("a", "b")
    table.append(rows(1))
    lake.drop_table("c")
    assert lake.tables() == ["b"]
    assert ids(lake.table("b").scan()) == [1]


def test_row_changes_and_time_travel(table):
    first = table.append(rows(1, 2, 3))
    table.upsert(rows(3, 4, depot="lyon"))
    assert table.delete("id = 1").rows_removed == 1
    table.update({"kg": "kg * 2", "depot": None}, where="id = 2")
    table.overwrite(rows(9, depot="lyon"), where="depot = 'lyon'")
    assert table.scan().to_arrow().sort_by("id").to_pydict() == {
        "id": [2, 9],
        "depot": [None, "lyon"],
        "kg": [40.0, 90.0],
    }
    assert ids(table.scan(version=3)) == [2, 3, 4]
    oslo = timezone(timedelta(hours=1))
    for moment in (
        first.timestamp.astimezone(oslo),
        first.timestamp.astimezone().replace(tzinfo=None),
        pd.Timestamp(first.timestamp).tz_convert("Asia/Tokyo"),
        pd.Timestamp(first.timestamp.astimezone().replace(tzinfo=None)),
    ):
        assert table.scan(as_of=moment).version == 1
    with pytest.raises(ll.InvalidInputError):
        table.scan(as_of=pd.NaT)
    assert table.scan(as_of=first.timestamp - timedelta(microseconds=1)).version == 0

    changes = table.changes(after=2, through=3)
    assert changes.to_arrow().select(["id", "_change_type"]).to_pylist() == [
        {"id": 1, "_change_type": "delete"}
    ]
    assert (changes.through, changes.count()) == (3, 1)

    assert table.restore(version=1).version == table.version() == 6
    assert ids(table.scan()) == [1, 2, 3]
    history = table.history()
    operations = ["restore", "overwrite", "update", "delete", "upsert", "append", "create"]
    assert [entry.operation for entry in history] == operations
    assert history[0].restored_version == 1
    assert (history[5].id, history[5].timestamp) == (first.id, first.timestamp)
    assert table.history(limit=2) == history[:2] == table.history(limit=None)[:2]


def test_old_versions_keep_their_columns(table):
    table.append(rows(1))
    table.add_column(pa.field("pallets", pa.int32()))
    table.widen_column("pallets", pa.int64())
    table.rename_column("kg", "weight")
    table.drop_column("depot")
    assert table.scan().to_arrow().to_pylist() == [{"id": 1, "weight": 10.0, "pallets": None}]
    assert table.schema.field("pallets").type == pa.int64()
    assert table.at(1).schema.names == ["id", "depot", "kg"]


def test_a_named_writer_is_applied_once_and_can_be_shut_out(lake, table):
    first = table.append(rows(1), writer="gps-7", sequence=812)
    again = table.append(rows(1), writer="gps-7", sequence=812)
    assert (again.version, again.replayed, first.replayed) == (first.version, True, False)
    assert lake.resolve(first.id).version == first.version

    state = table.claim_writer("gps-7")
    assert state == table.writer_state("gps-7") == ll.WriterState(1, 812, 1)
    with pytest.raises(ll.ConflictError, match="taken over"):
        table.append(rows(2), writer="gps-7", sequence=813)
    table.append(rows(3), writer="gps-7", sequence=813, epoch=state.epoch)
    assert ids(table.scan()) == [1, 3]
    assert (table.history()[0].writer, table.history()[0].sequence) == ("gps-7", 813)


def test_staged_rows_show_only_once_committed_and_only_once(table):
    staged = [pickle.loads(pickle.dumps(table.stage(rows(id)))) for id in (1, 2)]
    assert (table.scan().count(), staged[0].rows) == (0, 1)
    assert table.commit(staged).version == 1
    with pytest.raises(ll.AlreadyExistsError):
        table.commit(staged[0])
    assert ids(table.scan()) == [1, 2]


@pytest.mark.parametrize("value", [np.float32(2.5), np.int64(3), Decimal("0.25"), float("-inf")])
def test_an_update_takes_any_plain_number(table, value):
    table.append(rows(1))
    table.update({"kg": value})
    assert table.scan().to_arrow()["kg"].to_pylist() == [value]


def test_a_tilde_is_the_home_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    assert ll.open("~/lake").uri == f"{tmp_path}/lake/"


def test_an_update_takes_a_decimal_or_a_fraction_for_what_it_is(lake):
    schema = pa.schema([("rate", pa.decimal128(38, 30)), ("share", pa.float64())])
    table, rate = lake.create_table("rates", schema), Decimal("1.23456789012345678901E-7")
    table.append({"share": [1.0]})
    table.update({"rate": rate, "share": Fraction(1, 4)})
    assert table.scan().to_arrow().to_pylist() == [{"rate": rate, "share": 0.25}]


def test_an_update_stores_a_value_as_it_is_or_refuses_it(lake):
    fields = {"day": pa.date32(), "zip": pa.string(), "seen": pa.timestamp("us", "Asia/Kolkata")}
    fields |= {"n": pa.uint64(), "kg": pa.float32(), "tags": pa.list_(pa.string())}
    fields |= {"to": pa.struct({"city": pa.string()}), "scans": pa.list_(fields["seen"])}
    table = lake.create_table("t", pa.schema(fields))
    table.append({"zip": ["0"]})
    row = {
        "day": date(2027, 1, 5),
        "zip": "00456",
        "seen": datetime(2027, 1, 5, tzinfo=timezone.utc),
    }
    row |= {"n": 2**64 - 1, "kg": 0.5, "tags": ["it's"], "to": {"city": "Oslo"}, "scans": None}
    table.update(row | {"zip": ll.lit("00456")})
    unquoted = [("day", "2027-01-05"), ("zip", "00456"), ("zip", "555-1234")]
    misfits = [("zip", 456), ("n", 1.5), ("day", datetime(2027, 1, 5, 9)), ("seen", datetime.now())]
    misfits += [("to", "{'city': 'Rome', 'land': 'it'}"), ("scans", "[TIMESTAMP '2027-01-05']")]
    for column, value in unquoted + misfits:
        with pytest.raises(ll.InvalidInputError):
            table.update({column: value})
    assert table.scan().to_arrow().to_pylist() == [row]


def test_a_condition_on_times_skips_files_whatever_their_zone_and_unit(lake):
    fields = {"landed": pa.timestamp("us", "America/New_York"), "logged": pa.timestamp("ms", "UTC")}
    table = lake.create_table("t", pa.schema(fields | {"took": pa.duration("us")}))
    for day in 1, 2:
        time = datetime(2027, 1, day, 2, tzinfo=timezone.utc)
        table.append([{"landed": time, "logged": time, "took": timedelta(days=day)}])
    times = ["'2027-01-02'", "DATE '2027-01-02'", "TIMESTAMPTZ '2027-01-02 00:00:00+00:00'"]
    conditions = [f"{column} < {time}" for column in fields for time in times]
    for where in [*conditions, "took < INTERVAL '36 hours'"]:
        scan = table.scan(where=where)
        assert (len(scan.files()), scan.count()) == (1, 1), where


@pytest.mark.parametrize("is_nested", [False, True])
def test_changes_across_a_column_that_was_widened_dropped_and_restored(lake, is_nested):
    def wrap(value):
        return {"kept": 1, "n": value} if is_nested else value

    kind = pa.struct({"kept": pa.int8(), "n": pa.int8()}) if is_nested else pa.int8()
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "v": kind}))
    table.widen_column(path := "v.n" if is_nested else "v", pa.int64())
    table.append({"id": [1], "v": [wrap(1000)]})
    dropped = table.drop_column(path).version
    table.restore(0)
    gone = table.changes(dropped).to_arrow().select(["id", "v", "_change_type"])
    assert gone.to_pylist() == [{"id": 1, "v": wrap(None), "_change_type": "delete"}]
    with pytest.raises(ll.InvalidInputError, match="read that version whole"):
        table.changes(0)


def test_a_restore_counts_the_rows_that_it_replaces_and_those_that_take_their_place(table):
    table.append(rows(*range(10)))
    table.delete("id < 2")
    table.upsert(rows(5, 6, 20))
    table.compact(effort="full")
    table.upsert(rows(7, 21, 22))
    for version in [2, 5, 3, 1, 0, 6, 6]:
        before = len(ids(table.scan()))
        commit = table.restore(version)
        assert (commit.rows_added, commit.rows_removed) == (len(ids(table.scan())), before)
