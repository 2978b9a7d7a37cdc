"""Bad input gets a typed error that says what is wrong, and changes nothing."""

import pickle
import socket
from datetime import UTC, date, datetime

import ledgerline as ll
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows

Invalid, Missing = ll.InvalidInputError, ll.NotFoundError

CASES = [
    (Invalid, "colour", lambda lake, t: t.append({"id": [2], "colour": ["red"]})),
    (Invalid, "kg", lambda lake, t: t.append({"id": [2], "kg": ["heavy"]})),
    (Invalid, "id", lambda lake, t: t.append({"id": [2, None]})),
    (Invalid, "id", lambda lake, t: t.append({"kg": [2.0]})),
    (Invalid, "id", lambda lake, t: t.append([rows(2), pa.table({"id": [None]})])),
    (Invalid, "key", lambda lake, t: t.upsert(rows(2, 2))),
    (Invalid, "str", lambda lake, t: t.append("rows.csv")),
    (Invalid, "NoneType", lambda lake, t: t.overwrite(None)),
    (Invalid, "Arrow", lambda lake, t: t.append({"id": [1, "two"]})),
    (Invalid, "list", lambda lake, t: t.append({"id": [2, 3, 4, 5], "depot": "oslo"})),
    (Invalid, "list", lambda lake, t: t.overwrite({"id": 2, "depot": "oslo"})),
    (Invalid, "twice", lambda lake, t: t.commit([t.stage(rows(2))] * 2)),
    (Invalid, "sequence", lambda lake, t: t.append(rows(2), writer="gps-7")),
    (Invalid, "sequence", lambda lake, t: t.append(rows(2), writer="gps-7", sequence=-1)),
    (Invalid, "stage", lambda lake, t: t.commit(rows(2))),
    (Invalid, "kg >", lambda lake, t: t.delete("kg >")),
    (Invalid, "colour", lambda lake, t: t.delete("colour = 'red'")),
    (Invalid, "condition", lambda lake, t: t.delete(None)),
    (Invalid, None, lambda lake, t: t.delete("true; DROP TABLE shipments")),
    (Invalid, None, lambda lake, t: t.scan(where="(" * 5000 + "true" + ")" * 5000)),
    (Invalid, "id", lambda lake, t: t.update({"id": None})),
    (Invalid, "colour", lambda lake, t: t.scan(columns=["colour"])),
    (Invalid, "version", lambda lake, t: t.scan(version=-1)),
    (Invalid, "both", lambda lake, t: t.scan(version=1, as_of=datetime.now())),
    (Invalid, "datetime", lambda lake, t: t.scan(as_of="yesterday")),
    (Missing, "99", lambda lake, t: t.scan(version=99)),
    (Missing, "99", lambda lake, t: t.restore(99)),
    (Missing, None, lambda lake, t: t.scan(as_of=datetime(1999, 1, 1))),
    (Missing, "nope", lambda lake, t: lake.table("nope")),
    (Missing, "nope", lambda lake, t: lake.drop_table("nope")),
    (Missing, "nope", lambda lake, t: lake.snapshot(["nope"])),
    (Missing, "nope", lambda lake, t: t.drop_column("nope")),
    (Invalid, "key", lambda lake, t: t.drop_column("id")),
    (Invalid, "../x", lambda lake, t: lake.create_table("../x", SCHEMA)),
    (Invalid, "../x", lambda lake, t: lake.rename_table("shipments", "../x")),
    (Invalid, "schema", lambda lake, t: lake.create_table("x", {"id": int})),
    (Invalid, None, lambda lake, t: lake.create_table("x", pa.int64())),
    (Invalid, "nope", lambda lake, t: lake.create_table("x", SCHEMA, partition_by=["nope"])),
    (Invalid, "retention", lambda lake, t: lake.create_table("x", SCHEMA, retention=-1)),
    (ll.AlreadyExistsError, "shipments", lambda lake, t: lake.create_table("shipments", SCHEMA)),
    (Invalid, "serializable", lambda lake, t: lake.transaction(isolation="strict")),
    (Invalid, "commit id", lambda lake, t: lake.resolve("what")),
    (Invalid, "relay", lambda lake, t: ll.open(lake.uri, via="pigeon")),
    (Invalid, "s3://", lambda lake, t: ll.open("ftp://corvid/lake")),
]


@pytest.mark.parametrize(("error", "hint", "call"), CASES)
def test_it_is_refused(lake, table, error, hint, call):
    table.append(rows(1))
    with pytest.raises(error, match=hint):
        call(lake, table)
    assert (lake.snapshot().versions, ids(table.scan())) == ({"shipments": 1}, [1])


def test_an_error_in_the_callers_stream_reaches_the_caller(table):
    def batches():
        yield from rows(1).to_batches()
        raise KeyError("upstream")

    for stream in batches(), pa.RecordBatchReader.from_batches(SCHEMA, batches()):
        with pytest.raises(KeyError, match="upstream"):
            table.append(stream)
    assert table.version() == 0


def test_reading_an_empty_place_creates_nothing(folder):
    with pytest.raises(ll.NotFoundError):
        ll.open(folder, create=False).tables()
    assert not folder.exists()


def test_an_unreachable_bucket_is_unavailable():
    with socket.socket() as unanswered:
        unanswered.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unanswered.getsockname()[1]}"
        options = {"endpoint": endpoint, "access_key_id": "a", "secret_access_key": "hunter2"}
        lake = ll.open("s3://corvid/lake", storage_options=options, timeout=0.3)
        for call in lake.tables, lambda: lake.create_table("x", SCHEMA):
            with pytest.raises(ll.UnavailableError, match="refused") as raised:
                call()
            assert "hunter2" not in str(raised.value)


@pytest.mark.parametrize(
    "damage", [lambda b: b[:-1], lambda b: b"", lambda b: b[:-1] + bytes([b[-1] ^ 1])]
)
def test_a_damaged_log_is_named_and_never_gives_fewer_rows(lake, table, folder, damage):
    for id in range(3):
        table.append(rows(id))
    lake.close()
    segments = [path for path in folder.glob("tables/*/log/*/*")]
    assert len(segments) >= 4
    for segment in segments:
        intact = segment.read_bytes()
        segment.write_bytes(damage(intact))
        with pytest.raises(ll.CorruptError, match=segment.name) as raised:
            ll.open(folder).table("shipments").scan().to_arrow()
        assert folder / raised.value.key == segment
        segment.write_bytes(intact)


def test_a_damaged_data_file_is_a_typed_error_however_it_is_read(lake, table, folder):
    table.commit(table.stage(rows(1)))
    (file,) = folder.glob("tables/*/data/*/*")
    file.write_bytes(file.read_bytes()[:-20])
    scan = table.scan()
    for read in (
        scan.to_arrow,
        scan.to_polars,
        scan.to_batches().read_all,
        lambda: table.append(scan),
    ):
        with pytest.raises(ll.CorruptError, match=file.name):
            read()


def test_errors_cross_between_processes():
    for error in ll.CommitUnknownError("why", "id"), ll.CorruptError("why", "key"), Missing("why"):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), "why", vars(error))


def test_changes_do_not_hide_a_column_of_the_table(table):
    table.add_column(pa.field("_change_type", pa.string()))
    with pytest.raises(Invalid, match="_change_type"):
        table.changes(after=0)


@pytest.mark.parametrize(
    "times",
    [
        [date(2027, 1, 1), datetime(2027, 1, 1, 9)],
        [datetime(2027, 1, 1), datetime(2027, 1, 1, tzinfo=UTC)],
        [None, pd.Timestamp("2027-01-01 00:00:00.000000001")],
    ],
)
def test_a_list_of_times_is_not_cut_to_fit(lake, times):
    table = lake.create_table("seen", pa.schema([("at", pa.timestamp("ns"))]))
    for given in {"at": times}, [{"at": time} for time in times]:
        with pytest.raises(Invalid, match="'at'"):
            table.append(given)
    assert table.append({"at": [datetime(2027, 1, 1), None]}).version == 1


def test_a_null_row_is_not_stored_as_zeros(lake):
    table = lake.create_table("counts", pa.schema([("n", pa.int64())]))
    given = pa.chunked_array([[{"n": 1}, None]])
    for column in given, pl.Series(given), pd.Series(pd.arrays.ArrowExtensionArray(given)):
        with pytest.raises(Invalid, match="whole row"):
            table.append(column)
    assert table.append(given.drop_null()).version == 1
