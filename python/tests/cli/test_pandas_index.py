"""pandas saves a named index of evenly spaced numbers in no column. It is stored, or refused."""

import subprocess

import ledgerline as ll
import pandas as pd
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from conftest import command, run_json

TRUST = "--trust-pandas-index"


def frame(*span, name="id"):
    ids = pd.RangeIndex(*span, name=name)
    return pd.DataFrame({"kg": [id / 2 for id in ids]}, index=ids)


def stored(table):
    return sorted((row["id"], row["kg"]) for row in table.scan().to_arrow().to_pylist())


@pytest.fixture
def saved(tmp_path):
    (tmp_path / "in").mkdir()
    frame(101, 104).to_parquet(path := tmp_path / "in/orders.parquet")
    assert pq.read_schema(path).names == ["kg"]
    return path


@pytest.mark.parametrize("kind", ["parquet", "feather"])
@pytest.mark.parametrize("span", [(101, 104), (9, -9, -4), (0, 20_000)])
def test_the_command_stores_it(folder, lake, table, tmp_path, kind, span):
    getattr(frame(*span), f"to_{kind}")(path := tmp_path / f"orders.{kind}")
    run_json("--lake", folder, "append", "shipments", path, TRUST)
    run_json("--lake", folder, "create", "made", "--from", path, TRUST)
    expected = sorted((id, id / 2) for id in range(*span))
    assert stored(table) == stored(lake.table("made")) == expected


@pytest.mark.parametrize("kind", ["parquet", "feather"])
@pytest.mark.parametrize("verb", ["append shipments", "create made --from"])
def test_a_sorted_file_gets_no_wrong_ids(folder, lake, table, saved, tmp_path, kind, verb):
    write = pq.write_table if kind == "parquet" else pyarrow.feather.write_feather
    write(pq.read_table(saved).sort_by([("kg", "descending")]), path := tmp_path / f"s.{kind}")
    line = [command(), "--lake", folder, *verb.split(), path]
    assert TRUST in subprocess.run(line, capture_output=True, text=True).stderr
    assert (lake.tables(), table.version()) == (["shipments"], 0)


def test_a_file_that_is_to_stay_in_place_is_refused(lake, table, saved):
    for call, name in (lake.import_files, "shipments"), (lake.import_files, "t"), (lake.adopt, "t"):
        with pytest.raises(ll.InvalidInputError, match=r'pandas kept the index "id"'):
            call(name, saved.parent)
    assert (lake.tables(), table.version()) == (["shipments"], 0)


def test_rows_that_were_read_from_such_a_file_are_refused(lake, table, saved):
    given = pq.read_table(saved)
    narrow = lake.create_table("narrow", given.schema.remove_metadata())
    for write in (
        lambda: table.append(given),
        lambda: table.overwrite(given),
        lambda: lake.transaction().table("shipments").append(given),
        lambda: narrow.append(given, merge_schema=True),
        lambda: lake.create_table("t", given.schema),
        lambda: lake.sql("INSERT INTO shipments (kg) SELECT * FROM f", tables={"f": given}),
    ):
        with pytest.raises(ll.InvalidInputError, match=r'pandas kept the index "id"'):
            write()
    assert narrow.append(given).version == 1
    table.append(given.to_pandas())
    assert stored(table) == [(101, 50.5), (102, 51), (103, 51.5)]


def test_an_index_with_no_name_is_no_data(folder, lake, tmp_path):
    frame(5, 8, name=None).to_parquet(path := tmp_path / "orders.parquet")
    run_json("--lake", folder, "create", "made", "--from", path)
    assert lake.table("made").schema.names == ["kg"]
