"""What has no value tells no type, so `merge_schema` leaves it out until it has one."""

import json
import re
import subprocess

import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command


@pytest.fixture
def table(lake):
    return lake.create_table("t", pa.schema({"id": pa.int64()}), key=["id"])


def run(folder, *arguments):
    line = [command(), "--lake", folder, *arguments]
    return subprocess.run(line, capture_output=True, text=True)


def saved(path, rows):
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif path.suffix == ".csv":
        pd.DataFrame(rows).to_csv(path, index=False)
    else:
        path.write_text("\n".join(map(json.dumps, rows)))
    return path


def column(table, name):
    return table.scan().to_arrow().sort_by("id")[name].to_pylist()


@pytest.mark.parametrize("way", ["python", "command"])
@pytest.mark.parametrize(
    "first, then, kept",
    [
        (None, 9, None),
        ({"b": 1, "a": None}, {"b": 2, "a": 4}, {"b": 1, "a": None}),
        ([{"b": 1, "a": None}], [{"b": 2, "a": [4]}], [{"b": 1, "a": None}]),
    ],
)
def test_a_part_gets_its_type_from_its_first_value(table, folder, tmp_path, way, first, then, kept):
    for id, value in enumerate([first, then, first]):
        rows = [{"id": id, "v": value}]
        if way == "python":
            table.append(rows, merge_schema=True)
        else:
            done = run(folder, "append", "t", saved(tmp_path / "a.jsonl", rows), "--merge-schema")
            assert done.returncode == 0, done.stderr
    assert column(table, "v")[:2] == [kept, then]
    assert (column(table, "v")[2] is None) == (first is None)


@pytest.mark.parametrize("way", ["append", "upsert", "overwrite", "transaction", "command"])
@pytest.mark.parametrize(
    "value, named",
    [
        ([], "v"),
        ({}, "v"),
        ({"a": None}, "v"),
        ([None], "v"),
        ([{"b": 1, "a": []}], "a"),
        ({"b": 1, "a": {}}, "a"),
    ],
)
def test_a_value_that_would_be_read_as_null_is_refused(
    lake, table, folder, tmp_path, way, value, named
):
    rows = [{"id": id, "v": value} for id in range(2)]
    if way == "command":
        done = run(folder, "append", "t", saved(tmp_path / "a.jsonl", rows), "--merge-schema")
        said = done.stderr
    else:
        with pytest.raises(ll.InvalidInputError) as refusal:
            if way == "transaction":
                lake.transaction().table(table).upsert(rows, merge_schema=True)
            else:
                getattr(table, way)(rows, merge_schema=True)
        said = str(refusal.value)
    assert re.findall(r'field "(\w+)" has only lists or structs with no value', said) == [named]
    assert table.version() == 0


def test_an_empty_list_is_kept_once_its_column_has_a_type(table):
    table.append([{"id": 1, "v": []}, {"id": 2, "v": [4]}], merge_schema=True)
    table.append([{"id": 3, "v": []}], merge_schema=True)
    assert column(table, "v") == [[], [4], []]


@pytest.mark.parametrize("written, text", [('""', ""), (" ", " ")])
def test_a_new_column_of_blank_text_keeps_it(table, folder, tmp_path, written, text):
    (tmp_path / "a.csv").write_text(f"id,v\n1,{written}\n2,\n")
    assert run(folder, "append", "t", tmp_path / "a.csv", "--merge-schema").returncode == 0
    assert column(table, "v") == [text, None]


def test_a_new_table_warns_that_it_makes_text_of_nulls(lake, folder, tmp_path):
    path = saved(tmp_path / "a.jsonl", [{"id": 1, "kg": None, "depot": "oslo"}])
    said = run(folder, "create", "t", "--from", path).stderr
    assert re.findall(r'column "(\w+)" .* taken as text', said) == ["kg"]
    assert lake.table("t").schema.field("kg").type == pa.string()


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("verb", ["append", "upsert"])
@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_the_command_makes_no_text_of_nulls(table, folder, tmp_path, suffix, verb, together):
    first = saved(tmp_path / f"a.{suffix}", [{"id": 1, "kg": None}])
    then = saved(tmp_path / f"b.{suffix}", [{"id": 2, "kg": 9}, {"id": 3, "kg": 10}])
    for files in [[first, then]] if together else [[first], [then]]:
        done = run(folder, verb, "t", *files, "--merge-schema")
        assert done.returncode == 0, done.stderr
    assert column(table, "kg") == [None, 9, 10]


def test_a_null_field_replaces_a_value_that_came_meanwhile_or_is_refused(lake, table):
    table.upsert([{"id": 1, "v": {"b": 1}}], merge_schema=True)
    job = lake.transaction()
    job.table(table).upsert([{"id": 1, "v": {"b": 2, "a": None}}], merge_schema=True)
    table.upsert([{"id": 1, "v": {"a": 7}}], merge_schema=True)
    with pytest.raises(ll.ConflictError):
        job.commit()
    table.upsert([{"id": 1, "v": {"b": 2, "a": None}}], merge_schema=True)
    assert column(table, "v") == [{"b": 2, "a": None}]


def test_a_new_table_names_a_field_that_is_always_an_empty_object(lake, folder, tmp_path):
    path = saved(tmp_path / "a.jsonl", [{"id": 1, "meta": {}}])
    refusal = run(folder, "create", "t", "--from", path).stderr
    assert '"meta" is a struct with no fields' in refusal and "create the table with" in refusal
    lake.sql("CREATE TABLE t (id INT, meta STRUCT<a INT>)")
    assert run(folder, "append", "t", path).returncode == 0
    assert column(lake.table("t"), "meta") == [{"a": None}]


def test_a_frames_records_may_have_what_pandas_calls_missing(lake):
    frame = pd.DataFrame(
        {
            "id": [1, 2, 3],
            "at": pd.to_datetime([None, "2027-01-05", None]),
            "took": pd.to_timedelta([None, "1s", None]),
            "depot": [float("nan"), "oslo", None],
        }
    )
    lake.sql("CREATE TABLE t (id INT, at TIMESTAMP, depot TEXT)")
    rows = [row | {"n": pd.NA, "box": {"at": row["at"]}} for row in frame.to_dict("records")]
    lake.table("t").append(rows, merge_schema=True)
    at = frame["at"][1]
    assert [column(lake.table("t"), name) for name in ("at", "took", "depot", "box")] == [
        [None, at, None],
        [None, frame["took"][1], None],
        [None, "oslo", None],
        [{"at": None}, {"at": at}, {"at": None}],
    ]
