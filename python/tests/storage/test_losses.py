"""Losses must be noticed, and a repair must leave a lake whole or refuse."""

import contextlib
import os
import re
import subprocess
import sys
import time

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, Server, ids, rows, run_json
from pyarrow.fs import FileSelector, S3FileSystem

from storage.test_lost_segments import append_to_both, lose_all_but
from storage.test_repair import contents, give_up, lose_since, repair, repaired, segments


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
        lake.table("b").append(rows(*range(20)))
        with lake.transaction(on_conflict="yield") as transaction:
            transaction.table("a").append(rows(1))
            transaction.table("b").update({"kg": "kg + 1"})
            lake.table("b").upsert(rows(0))
    lose_all_but(b, set(segments(b)[:-1]))
    lose_all_but(folder / "lake", set(segments(folder / "lake")[:-1]))
    with ll.open(folder) as lake:
        lake.table("b").append(rows(*range(100, 120)))
    (problem,) = repair(folder, exit_code=1)["unrepaired"]
    assert "cannot take it now" in problem
    assert not ll.open(folder).repair(give_up=[id_in(problem)]).unrepaired
    assert not repaired(folder)
    assert ids(ll.open(folder).table("b").scan()) == [*range(20), *range(100, 120)]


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
    # Only a later checkpoint tells of the lost commit's file.
    if (carries, count) == ("false", 90):
        (file,) = re.findall(r"tables/\S+parquet", give_up(folder)[0])
        assert pq.read_table(folder / file)["id"].to_pylist() == [2]
    repaired(folder)
    assert ids(ll.open(folder).table("t").scan()) == sorted(set(range(count)) - {2})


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


@pytest.mark.xfail(
    reason="it names row ids that the gap hides", raises=ll.CorruptError, strict=True
)
def test_a_repair_keeps_a_delete_after_a_gap(folder):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA)
        table.append(rows(1))
        lost = segments(next(folder.glob("tables/*")))[-1]
        table.append(rows(2, 3))
        table.delete("id = 2")
    lost.unlink()
    ll.open(folder).repair()
    assert ids(ll.open(folder).table("t").scan()) == [3]


def test_neither_a_backup_nor_a_running_writer_follows_a_log_that_was_joined_up(folder, tmp_path):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA)
        (log,) = folder.glob("tables/*")
        for id in range(6):
            table.append(rows(id))
            if id == 3:
                lake.backup(tmp_path / "backup")
                lost = next(it for it in segments(log) if b"oslo" in it.read_bytes())
        lost.unlink()
        repaired(folder)
        with contextlib.suppress(ll.CorruptError, ll.CommitUnknownError):
            table.delete("id = 2")
    lake = ll.open(folder)
    lake.table("t").delete("id = 2")
    assert ids(lake.table("t").scan()) == [1, 3, 4, 5]
    with pytest.raises(ll.LedgerlineError):
        lake.backup(tmp_path / "backup")
    assert ids(ll.open(tmp_path / "backup").table("t").scan()) == [0, 1, 2, 3]


def lose_segment(uri, log, index):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    found = store.get_file_info(FileSelector(f"{uri.removeprefix('s3://')}/{log}", recursive=True))
    keys = [it.path for it in found if it.is_file and "/log/" in it.path]
    store.delete_file(sorted(keys, key=os.path.basename)[index])


@pytest.mark.parametrize("via", ["relay", "direct"])
@pytest.mark.parametrize(("log", "names"), [("tables", "a"), ("tables", "ab"), ("lake", "ab")])
def test_a_running_committer_puts_nothing_on_a_lost_segment(
    shared_cluster, tmp_path, via, log, names
):
    def write(lake, id):
        with contextlib.nullcontext(lake) if names == "a" else lake.transaction() as writer:
            for name in names:
                writer.table(name).append(rows(id))

    uri = f"s3://corvid/{tmp_path.name}"
    with ll.open(uri, via="direct") as lake:
        for name in names:
            lake.create_table(name, SCHEMA)
    with contextlib.ExitStack() as running:
        if via == "relay":
            running.enter_context(Server("--lake", uri, "relay", "--listen", "127.0.0.1:0"))
        lake = running.enter_context(ll.open(uri, via=via))
        for id in range(3):
            write(lake, id)
        lake.table("a").append(rows(3))
        time.sleep(6)
        lose_segment(uri, log, -1)
        time.sleep(5)
        for _ in range(3):
            with pytest.raises(ll.CorruptError):
                write(lake, 9)
    assert not ll.open(uri, via="direct").repair().unrepaired
    with ll.open(uri, via="direct") as lake:
        write(lake, 4)
        for name in names:
            assert [id for id in ids(lake.table(name).scan()) if id != 3] == [0, 1, 2, 4]


def test_a_writer_that_dies_once_its_log_is_quiet_has_left_a_receipt(shared_cluster, tmp_path):
    uri = f"s3://corvid/{tmp_path.name}"
    job = (
        "import ledgerline, os, sys, time; lake = ledgerline.open(sys.argv[1], via='direct')\n"
        "lake.sql('CREATE TABLE t (id BIGINT)')\n"
        "for id in range(3): lake.table('t').append([{'id': id}])\n"
        "time.sleep(2); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", job, uri], check=True, timeout=60)
    lose_segment(uri, "tables", -1)
    with pytest.raises(ll.CorruptError):
        ll.open(uri, via="direct").table("t").scan().count()


@pytest.mark.parametrize(("rounds", "index"), [(1, -1), (3, -1), (3, 1), (3, 0)])
def test_a_repair_writes_a_lost_floor_again(folder, rounds, index):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        for id in range(rounds):
            table.append(rows(id))
            table.vacuum()
    lost = sorted(folder.glob("tables/*/floor/*"))[index]
    lost.unlink()
    with pytest.raises(ll.CorruptError, match="floor"):
        ll.open(folder).verify()
    assert str(lost.relative_to(folder)) in repaired(folder)
    with ll.open(folder) as lake:
        lake.table("t").append(rows(rounds))
        lake.vacuum()
        lake.verify()
        assert ids(lake.table("t").scan()) == list(range(rounds + 1))


@pytest.mark.parametrize("kind", ["named writer", "output", "source", "transaction"])
def test_a_gap_is_not_closed_if_that_would_double_or_skip_a_batch(folder, kind):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA, properties={"carry-files": "false"})
        (log,) = folder.glob("tables/*")
        other = lake.create_table("other", SCHEMA)
        stage = (table if kind == "source" else other).subscribe(0, name="stage")
        for id in range(2):
            before = set(segments(log))
            if kind in ("output", "transaction"):
                other.append(rows(id))
                with lake.transaction() as transaction:
                    transaction.table("t").append(rows(id))
                    if kind == "output":
                        stage.poll(5).done(transaction)
                    else:
                        transaction.table("other").append(rows(id))
            else:
                table.append(
                    rows(id), **({} if kind == "source" else {"writer": "w", "sequence": id})
                )
        lost = next(it for it in segments(log) if it not in before and b"oslo" in it.read_bytes())
        for id in range(2, 92):
            table.append(rows(id))
    lost.unlink()
    if kind in ("named writer", "transaction"):
        refusal, report = give_up(folder)
        assert ("make that write again" in refusal, report.unrepaired) == (
            kind == "transaction",
            [],
        )
        table = ll.open(folder).table("t")
        table.append(rows(1), writer="w", sequence=1)
        assert ids(table.scan()) == list(range(92))
        return
    untouched = contents(folder)
    with pytest.raises(ll.CorruptError, match="put it back"):
        try:
            problems = ll.open(folder).repair().unrepaired
        except ll.CorruptError as error:
            problems = [str(error)]
        ll.open(folder).repair(give_up=[id_in(it) for it in problems])
    assert contents(folder) == untouched
