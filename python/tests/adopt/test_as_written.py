"""Whichever way files come in, a table has the values that their own reader gives, or refuses."""

import json
import subprocess
from datetime import date, datetime
from decimal import Decimal

import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pytest
from conftest import command
from deltalake import write_deltalake

from adopt import edit_log, iceberg_table, put, values

NOON = datetime(2027, 1, 5, 12)
INT96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
NESTED = pytest.mark.parametrize(
    "nest",
    [lambda it: it, lambda it: {"in": it}, lambda it: [{"in": it}]],
    ids=["", "struct", "list"],
)


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.fixture
def take(lake, folder, source):
    def run(*arguments):
        done = subprocess.run([command(), "--lake", folder, *arguments], capture_output=True)
        if done.returncode:
            raise ll.InvalidInputError(done.stderr.decode())

    def take(way):
        files = sorted(source.rglob("*.parquet"))
        if way == "copy":
            run("create", "t", "--from", files[0])
            for file in files[1:]:
                run("append", "t", file, "--merge-schema")
        elif way == "adopt":
            lake.adopt("t", source)
        else:
            lake.import_files("t", files if way == "list" else source)
        return lake.table("t")

    return take


@pytest.mark.parametrize(
    ("first", "later"),
    [("7", "007"), ("7", "+7"), ("2027-01-05", "2027-01-05 18:30:00"), ("2027-01-05", "2027-1-5")],
)
def test_catching_up_changes_no_partitions_value(lake, source, first, later):
    old = put(source / f"p={first}/a.parquet", {"id": [1]})
    lake.adopt("t", source)
    put(source / f"p={later}/a.parquet", {"id": [2]})
    lake.adopt("anew", source)
    assert values(lake.table("anew"), "p") == [first, later]
    for _ in range(2):
        with pytest.raises(ll.UnsupportedError, match="as it is written"):
            lake.adopt("t", source)
        old.unlink(missing_ok=True)
    assert lake.table("t").version() == 1


def test_a_stated_type_takes_any_spelling_and_rounds_nothing(lake, source):
    put(source / "month=01/fee=1.5/a.parquet", {"id": [1]})
    lake.adopt("t", source, partition_types={"month": pa.int64(), "fee": pa.decimal128(9, 2)})
    put(source / "month=02/fee=1.010/a.parquet", {"id": [2]})
    lake.adopt("t", source)
    put(source / "month=03/fee=1.005/a.parquet", {"id": [3]})
    with pytest.raises(ll.InvalidInputError, match="is no Decimal"):
        lake.adopt("t", source)
    assert values(lake.table("t"), "month") == [1, 2]
    assert values(lake.table("t"), "fee") == [Decimal("1.5"), Decimal("1.01")]


def test_duckdbs_null_does_not_turn_numbers_into_text(lake, source):
    for id, n in enumerate(["1", "NULL"]):
        put(source / f"n={n}/a.parquet", {"id": [id]})
    with pytest.raises(ll.UnsupportedError, match="may mean null"):
        lake.adopt("t", source)
    lake.adopt("t", source, partition_types={"n": pa.string()})
    assert values(lake.table("t"), "n") == ["1", "NULL"]


@pytest.mark.parametrize("options", [{}, INT96, {"write_statistics": False, "row_group_size": 1}])
@pytest.mark.parametrize(
    ("name", "own", "other"),
    [
        ("59", 59.0, 59.9),
        ("x" * 20, "x" * 20, "x" * 21),
        ("2027-01-05", datetime(2027, 1, 5), NOON),
        ("7", 7, None),
        ("__HIVE_DEFAULT_PARTITION__", None, 1.5),
    ],
)
def test_a_files_own_values_must_be_its_folders(lake, source, name, own, other, options):
    both = pa.array([own, other])
    put(source / f"p={name}/a.parquet", {"id": [1, 2], "p": both}, **options)
    with pytest.raises(ll.UnsupportedError, match="not its folder's"):
        lake.adopt("t", source)
    put(source / f"p={name}/a.parquet", {"id": [1, 2], "p": both.take([0, 0])}, **options)
    lake.adopt("t", source)
    assert values(lake.table("t"), "p") == [own, own]


@NESTED
@pytest.mark.parametrize("way", ["adopt", "import", "copy"])
@pytest.mark.parametrize("name", ["amount", "вес"])
def test_two_spellings_do_not_become_two_columns(take, source, way, name, nest):
    for id, spelling in enumerate([name.title(), name]):
        row = nest({spelling: 1})
        row = {"items": row} if isinstance(row, list) else row
        put(source / f"{id}.parquet", pa.Table.from_pylist([row]))
    with pytest.raises(ll.InvalidInputError, match="one spelling"):
        take(way)


def test_catching_up_takes_a_second_spelling_only_beside_the_first(lake, source):
    put(source / "b.parquet", {"id": [1], "x": [1]})
    lake.adopt("t", source)
    put(source / "a.parquet", {"id": [2], "X": [3]})
    with pytest.raises(ll.UnsupportedError, match="one spelling"):
        lake.adopt("t", source)
    put(source / "a.parquet", {"id": [2], "x": [2], "X": [3]})
    lake.adopt("t", source)
    assert [values(lake.table("t"), name) for name in "xX"] == [[1, 2], [None, 3]]


@NESTED
@pytest.mark.parametrize("kinds", ["li", "il", "9li", "9il", "i9", "9i", "l9", "9l", "ii"])
def test_local_times_and_instants_clash_and_96_bits_may_be_either(lake, source, kinds, nest):
    for id, kind in enumerate(kinds):
        seen = pd.Timestamp(NOON, tz="Asia/Tokyo" if kind == "i" else None).to_pydatetime()
        put(source / f"{id}.parquet", {"seen": [nest(seen)]}, **INT96 if kind == "9" else {})
    if "l" in kinds and "i" in kinds:
        with pytest.raises(ll.UnsupportedError, match="zone"):
            lake.adopt("t", source)
    else:
        assert lake.adopt("t", source).rows == len(lake.table("t").scan().to_arrow()) == 2


@NESTED
@pytest.mark.parametrize("way", ["adopt", "import", "copy"])
@pytest.mark.parametrize(
    ("notes", "first", "options"),
    [
        ({"version": "2.4.8"}, date(1582, 10, 15), {}),
        ({"sql.parquet.row.metadata": "{}"}, date(1582, 10, 15), {"write_statistics": False}),
        ({"version": "4.1.0", "legacyDateTime": ""}, datetime(1900, 1, 1), {}),
        ({"version": "4.1.0", "legacyINT96": ""}, datetime(1900, 1, 1), INT96),
        ({"version": "3.0.3"}, datetime(1900, 1, 1), INT96),
    ],
)
def test_only_what_a_legacy_calendar_shifts_is_refused(
    take, source, way, notes, first, options, nest
):
    def write(name, notes, *days):
        notes = {f"org.apache.spark.{key}": value for key, value in notes.items()}
        rows = {"id": [name] * len(days), "since": list(map(nest, days))}
        put(source / f"{name}.parquet", rows, notes, row_group_size=1, **options)

    early = first - first.resolution
    write(1, notes, first, early)
    with pytest.raises(ll.InvalidInputError, match="legacy calendar"):
        take(way)
    write(1, notes, first, first)
    write(2, {"version": "3.10.0"}, early)
    assert values(take(way), "since") == list(map(nest, [first, first, early]))


def test_an_index_in_no_column_is_noticed_beside_96_bit_times(take, source):
    rows = pa.Table.from_pandas(pd.DataFrame({"seen": [NOON]}, pd.RangeIndex(7, 8, name="id")))
    put(source / "a.parquet", rows, rows.schema.metadata, **INT96)
    for way in "adopt", "import":
        with pytest.raises(ll.InvalidInputError, match="pandas kept the index"):
            take(way)
    assert values(take("copy"), "id") == [7]


@pytest.mark.parametrize("default", ["'open'", "NULL"])
def test_a_delta_columns_default_for_older_rows_does_not_become_null(lake, source, default):
    field = pa.field("state", pa.string(), metadata={"EXISTS_DEFAULT": default})
    schema = pa.schema([("id", pa.int64()), field])
    write_deltalake(source, pa.table({"id": [1], "state": ["closed"]}, schema))
    lake.adopt("t", source)
    older = {"path": "old.parquet", "size": put(source / "old.parquet", {"id": [1]}).stat().st_size}
    edit_log(source, lambda kind, action: kind == "add" and action.update(older))
    if default == "NULL":
        lake.adopt("t", source)
        assert values(lake.table("t"), "state") == [None]
    else:
        with pytest.raises(ll.UnsupportedError, match="default for older rows"):
            lake.adopt("t", source)


@NESTED
def test_a_delta_column_in_other_accented_capitals_does_not_become_null(lake, source, nest):
    def rows(name):
        row = nest({name: "sent"})
        return pa.Table.from_pylist(
            [{"id": 1} | ({"items": row} if isinstance(row, list) else row)]
        )

    def respell(name):
        file = {"path": "a.parquet", "size": put(source / "a.parquet", rows(name)).stat().st_size}
        edit_log(source, lambda kind, action: kind == "add" and action.update(file))

    write_deltalake(source, rows("état"))
    respell("ÉTAT")
    with pytest.raises(ll.UnsupportedError, match="ÉTAT"):
        lake.adopt("t", source)
    respell("éTAT")
    lake.adopt("t", source)
    assert lake.table("t").scan().to_arrow().to_pylist() == rows("état").to_pylist()


def test_an_iceberg_file_without_ids_must_have_its_partitions_value(lake, source):
    theirs = iceberg_table(source.as_uri(), pa.schema({"id": pa.int64(), "day": pa.int64()}))
    theirs.update_spec().add_identity("day").commit()
    theirs.add_files([str(put(source / "a.parquet", {"id": [1, 2], "day": [2, 2]}))])
    lake.adopt("t", theirs.metadata_location)
    theirs.add_files([str(put(source / "b.parquet", {"id": [3, 4], "day": [2, None]}))])
    with pytest.raises(ll.UnsupportedError, match="not its partition's"):
        lake.adopt("t", theirs.metadata_location)
    assert values(lake.table("t"), "day") == [2, 2]


@pytest.mark.parametrize("way", ["adopt", "import", "list"])
@pytest.mark.parametrize(
    "name", ["base_2", "delta_1_1", "delete_delta_0000001_0000001_0000", "base_0000002_v0000009"]
)
def test_a_transactional_table_is_refused(take, source, way, name):
    for id, plain in enumerate(["delta_2027", "base_2027_01", "base_rates"]):
        put(source / plain / "a.parquet", {"id": [id]})
    file = put(source / name / "a.parquet", {"id": [9]})
    with pytest.raises(ll.UnsupportedError, match="Hive or Impala"):
        take(way)
    file.unlink()
    assert values(take(way), "id") == [0, 1, 2]


@pytest.mark.parametrize("way", ["adopt", "import", "list"])
def test_a_folder_that_is_named_for_a_date_is_taken_unless_impala_wrote_it(take, source, way):
    for id, name in enumerate(["base_2026", "base_20270105", "delta_2026_2027"]):
        put(source / name / "a.parquet", {"id": [id]})
    impalas = "base_2027/8d4a1f0c2b7e9a31-5c6d7e8f00000000_1473321_data.0.parquet"
    file = put(source / impalas, {"id": [9]})
    with pytest.raises(ll.UnsupportedError, match="Hive or Impala"):
        take(way)
    file.unlink()
    assert values(take(way), "id") == [0, 1, 2]


def test_times_of_day_in_whole_seconds_are_imported_into_a_column_of_those(lake, source):
    table = lake.create_table("t", pa.schema({"id": pa.int64(), "at": pa.time32("s")}))
    put(source / "a.parquet", {"id": [1], "at": pa.array([5000], pa.time32("ms"))})
    lake.import_files("t", source)
    put(source / "b.parquet", {"id": [2], "at": pa.array([5001], pa.time32("ms"))})
    with pytest.raises(ll.InvalidInputError, match="exactly"):
        lake.import_files("t", source, only_new=True)
    for condition, count in [("=", 1), ("<=", 1), (">", 0)]:
        assert table.scan(where=f"at {condition} TIME '00:00:05'").count() == count


@pytest.mark.parametrize("way", ["adopt", "import", "list"])
@pytest.mark.parametrize(
    ("job", "marker", "why"),
    [
        (1, None, "not committed"),
        (2, None, "not committed"),
        (0, "removed", "removed"),
        (1, "{", "does not say"),
    ],
)
def test_a_file_that_databricks_would_pass_over_is_refused(take, source, way, job, marker, why):
    def part(job, task, id):
        return put(
            source / f"day=1/part-0-tid-{job}-0c1d-{task}-c000.parquet", {"id": [id], "day": [1]}
        )

    # A vacuum has taken the markers of job 3.
    _, good, bad = part(3, 1, 1), part(2, 1, 2), part(job, 2, 9)
    for name in "_started_1", "_started_2":
        good.with_name(name).touch()
    listed = {"added": [good.name], "removed": [bad.name] * (marker == "removed")}
    good.with_name("_committed_2").write_text(json.dumps(listed))
    if marker == "{":
        good.with_name("_committed_1").write_text(marker)
    with pytest.raises(ll.InvalidInputError, match=f"Databricks.*{why}"):
        take(way)
    bad.unlink()
    good.with_name("_committed_1").unlink(missing_ok=True)
    assert values(take(way), "id") == [1, 2]
