"""Losses must be noticed, and a repair must leave a lake whole or refuse."""

import os
import shutil
import subprocess
import sys


import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, run_json
from pyarrow.fs import FileSelector, S3FileSystem

from storage.test_lost_segments import append_to_both, lose_all_but
from storage.test_repair import contents, lose_since, repair, repaired, segments


def id_in(problem):
    return problem.split()[-1].strip("`")


def test_a_torn_transaction_is_refused_until_it_is_named(folder):
    before, b = append_to_both(folder)
    lose_since(b, before)
    untouched = contents(folder)
    (problem,) = ll.open(folder).repair(give_up=["another"]).unrepaired
    assert contents(folder) == untouched
    assert not run_json("--lake", folder, "repair", "--give-up", id_in(problem))["unrepaired"]
    assert not repaired(folder)
    assert [ids(ll.open(folder).table(name).scan()) for name in "ab"] == [[0, 1, 2], [0]]


def test_a_part_that_kills_its_own_rows_is_not_put_over_anothers(folder):
    with ll.open(folder, via="direct") as lake:
        lake.create_table("b", SCHEMA, key=["id"])
        (b,) = folder.glob("tables/*")
        lake.create_table("a", SCHEMA)
        before = set(segments(folder / "lake"))
        with lake.transaction() as transaction:
            transaction.table("a").append(rows(1))
            transaction.table("b").upsert(rows(*range(20)), since=0, on_conflict="yield")
            lake.table("b").upsert(rows(0))
    lose_all_but(b, set(segments(b)[:-1]))
    lose_all_but(folder / "lake", before)
    with ll.open(folder) as lake:
        lake.table("b").append(rows(*range(100, 120)))
    (problem,) = repair(folder, exit_code=1)["unrepaired"]
    assert not ll.open(folder).repair(give_up=[id_in(problem)]).unrepaired
    assert not repaired(folder)
    assert ids(ll.open(folder).table("b").scan()) == [0, *range(100, 120)]


def test_a_drop_that_a_repair_has_dated_anew_can_be_undone(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
        before = set(segments(folder / "lake"))
        lake.drop_table("t")
    lose_all_but(folder / "lake", before)
    with ll.open(folder) as lake:
        lake.create_table("later", SCHEMA)
    repaired(folder)
    assert ids(ll.open(folder).undrop_table("t").scan()) == [1]


@pytest.mark.parametrize("count", [5, 90])
@pytest.mark.parametrize("carries", ["true", "false"])
def test_a_repair_keeps_the_appends_after_a_gap(folder, count, carries):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA, properties={"carry-files": carries})
        (log,) = folder.glob("tables/*")
        for id in range(count):
            table.append(rows(id))
            if id == 2:
                lost = segments(log)[-1]
    lost.unlink()
    repaired(folder)
    # Only a later checkpoint tells of the lost commit's file.
    gone = set() if (carries, count) == ("false", 90) else {2}
    assert ids(ll.open(folder).table("t").scan()) == sorted(set(range(count)) - gone)


@pytest.mark.parametrize("count", [5, 90])
def test_a_repair_keeps_the_transactions_after_a_gap_in_the_lake_log(folder, count):
    with ll.open(folder, via="direct") as lake:
        for name in "ab":
            lake.create_table(name, SCHEMA)
        for id in range(count):
            with lake.transaction() as transaction:
                for name in "ab":
                    transaction.table(name).append(rows(id))
    for file in segments(folder / "lake")[1:4]:
        file.unlink()
    repaired(folder)
    for name in "ab":
        assert ids(ll.open(folder).snapshot().table(name).scan()) == list(range(count))


def test_a_writer_that_dies_once_its_log_is_quiet_has_left_a_receipt(shared_cluster, tmp_path):
    uri = f"s3://corvid/{tmp_path.name}"
    job = (
        "import ledgerline, os, sys, time; lake = ledgerline.open(sys.argv[1], via='direct')\n"
        "lake.sql('CREATE TABLE t (id BIGINT)')\n"
        "for id in range(3): lake.table('t').append([{'id': id}])\n"
        "time.sleep(2); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", job, uri], check=True, timeout=60)
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    found = store.get_file_info(FileSelector(f"corvid/{tmp_path.name}/tables", recursive=True))
    keys = [it.path for it in found if it.is_file and "/log/" in it.path]
    store.delete_file(max(keys, key=os.path.basename))
    with pytest.raises(ll.CorruptError):
        ll.open(uri, via="direct").table("t").scan().count()


@pytest.fixture
def old_copy(tmp_path, monkeypatch):
    """A lake was copied, went on at its path, and has given way to the copy."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    path = tmp_path / "point"
    with ll.open(path) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    shutil.copytree(path.rename(tmp_path / "hidden"), path)
    with ll.open(path) as lake:
        lake.table("t").append(rows(2))
    path.rename(tmp_path / "volume")
    return (tmp_path / "hidden").rename(path)


def test_an_older_copy_is_refused_until_its_note_is_removed(old_copy, tmp_path):
    untouched, (note,) = contents(old_copy), tmp_path.glob("state/ledgerline/folders/*/*")
    for statement in "SELECT * FROM t", "INSERT INTO t (id) VALUES (3)", "CREATE TABLE u (a INT)":
        with pytest.raises(ll.UnavailableError, match=f"older copy.*{note.name}"):
            ll.open(old_copy, timeout=2).sql(statement)
    assert contents(old_copy) == untouched
    note.unlink()
    assert ll.open(old_copy).table("t").append(rows(3)).version == 2


def test_neither_a_new_lake_nor_a_whole_copy_is_refused(old_copy, tmp_path):
    shutil.rmtree(old_copy)
    with ll.open(old_copy) as lake:
        lake.create_table("t", SCHEMA)
    assert ids(ll.open(old_copy).table("t").scan()) == []
    shutil.rmtree(old_copy)
    shutil.copytree(tmp_path / "volume", old_copy)
    assert ids(ll.open(old_copy).table("t").scan()) == [1, 2]


def test_a_user_who_can_keep_no_notes_is_not_refused(folder, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", "/dev/null")
    ll.open(folder).create_table("t", SCHEMA).append(rows(1))
    assert ids(ll.open(folder).table("t").scan()) == [1]
