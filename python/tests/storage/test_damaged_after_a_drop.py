"""`repair` offers to give up a table whose log was damaged or lost after its drop."""

import datetime
import re
import shutil
import time
from dataclasses import replace

import ledgerline as ll
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows
from known_issues import run

from storage.test_damaged_tables import lose_log, spoil_log


def spoil_segment(home, index):
    segment = sorted(home.glob("log/*/*"), key=lambda it: it.name)[index]
    segment.unlink()
    segment.write_bytes(b"damaged")


def spoil_first(home):
    spoil_segment(home, 0)


def spoil_last(home):
    spoil_segment(home, -1)


def make(lake, folder, name):
    """Makes a table that shares a transaction with `other`, and gives its folder."""
    before = set(folder.glob("tables/*"))
    lake.create_table(name, SCHEMA, properties=UPLOADING)
    with lake.transaction() as transaction:
        transaction.table(name).append(rows(1))
        transaction.table("other").append(rows(1))
    [home] = set(folder.glob("tables/*")) - before
    return home


def stored(folder):
    files = (it for it in folder.rglob("*") if {"log", "floor", "data"} & set(it.parts))
    return {it: it.read_bytes() for it in files if it.is_file()}


def offered(folder, *arguments):
    """The arguments that a refused repair asks for."""
    before = stored(folder)
    refusal = run(folder, "repair", *arguments)
    assert refusal.returncode != 0
    assert stored(folder) == before
    found = re.findall(r"--give-up ([^`]+)`", refusal.stdout + refusal.stderr)
    assert found, refusal
    return [f"--give-up={it}" for it in found]


def succeeds(folder, *arguments):
    done = run(folder, *arguments)
    assert done.returncode == 0, done


@pytest.fixture
def home(folder):
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        return make(lake, folder, "t")


@pytest.mark.parametrize("damage", [spoil_first, spoil_log, lose_log, shutil.rmtree])
def test_it_is_listed_as_damaged(folder, home, damage):
    with ll.open(folder) as lake:
        lake.drop_table("t")
        lake.drop_table("other")
        sound = lake.dropped()
    damage(home)
    other, table = ll.open(folder).dropped()
    assert [it.damage for it in sound] == [None, None] and other == sound[0]
    assert home.name in table.damage and replace(table, damage=None) == sound[1]
    assert table.damage in run(folder, "dropped").stdout


@pytest.mark.parametrize("is_drop_copied", [False, True])
@pytest.mark.parametrize("damage", [spoil_first, spoil_last, spoil_log, lose_log, shutil.rmtree])
def test_giving_it_up_leaves_a_sound_lake(folder, home, tmp_path, damage, is_drop_copied):
    backup = tmp_path / "backup"
    time.sleep(0.1)
    then = datetime.datetime.now(datetime.UTC)
    with ll.open(folder) as lake:
        assert ids(lake.table("t").scan(as_of=then)) == [1]
        lake.backup(backup)
        lake.drop_table("t")
        lake.create_table("t", SCHEMA).append(rows(2))
        if is_drop_copied:
            lake.backup(backup)
    damage(home)
    files = set(home.glob("data/*/*"))

    succeeds(folder, "repair", *offered(folder))
    succeeds(folder, "repair")
    succeeds(folder, "vacuum", "--full")
    assert set(home.glob("data/*/*")) == files
    for place in (backup, tmp_path / "new"):
        succeeds(folder, "backup", place)
    for place in (folder, backup, tmp_path / "new"):
        succeeds(place, "verify")
        assert ids(ll.open(place).table("t").scan()) == [2]
        assert ids(ll.open(place).table("other").scan()) == [1]
    assert ids(ll.open(backup).snapshot(as_of=then).table("t").scan()) == [1]
    for command in (["vacuum", "--full"], ["repair"], ["verify"]):
        succeeds(backup, *command)


@pytest.mark.parametrize("damage", [spoil_log, lose_log])
def test_each_table_must_be_named(folder, home, damage):
    with ll.open(folder) as lake:
        homes = [home, *(make(lake, folder, name) for name in "abcde")]
        for name in "tabcde":
            lake.drop_table(name)
    for it in homes:
        damage(it)
    first, *rest = offered(folder)
    assert len(rest) == 5
    assert offered(folder, *rest) == [first]
    succeeds(folder, "repair", first, *rest)
    succeeds(folder, "verify")


@pytest.mark.parametrize("damage", [spoil_log, lose_log, shutil.rmtree])
def test_its_pin_must_be_given_up_too(folder, home, damage):
    with ll.open(folder) as lake:
        lake.snapshot().pin("audit")
        lake.drop_table("t")
    damage(home)
    table, pin = offered(folder)
    assert offered(folder, table) == [pin]
    assert "unpin it" in str(run(folder, "repair", table, pin))
    succeeds(folder, "unpin", "audit")
    succeeds(folder, "repair")
    succeeds(folder, "verify")


@pytest.mark.parametrize("damage", [spoil_log, lose_log])
def test_one_that_has_been_mended_is_not_given_up(folder, home, tmp_path, damage):
    with ll.open(folder) as lake:
        lake.drop_table("t")
    shutil.copytree(home, tmp_path / "sound")
    damage(home)
    arguments = offered(folder)
    shutil.copytree(tmp_path / "sound", home, dirs_exist_ok=True)
    succeeds(folder, "repair", *arguments)
    with ll.open(folder) as lake:
        assert ids(lake.undrop_table("t").scan()) == [1]
    spoil_log(home)
    before = stored(folder)
    assert run(folder, "repair", *arguments).returncode != 0
    assert stored(folder) == before


@pytest.mark.parametrize("is_lost", [False, True])
def test_one_that_lacks_a_sound_data_file_can_be_given_up(folder, home, tmp_path, is_lost):
    with ll.open(folder) as lake:
        lake.drop_table("t")
    [file] = home.glob("data/*/*")
    file.unlink()
    if not is_lost:
        file.write_bytes(b"damaged")
    assert f"tables/{home.name}/" in run(folder, "verify").stderr
    succeeds(folder, "repair", "--give-up", home.name)
    succeeds(folder, "verify")
    succeeds(folder, "backup", tmp_path / "backup")


def test_it_can_be_given_up_if_the_lake_log_has_lost_segments_too(folder, home):
    with ll.open(folder) as lake:
        lake.drop_table("t")
        before = set(folder.glob("lake/log/*/*"))
        for name in "abc":
            lake.create_table(name, SCHEMA)
    for segment in set(folder.glob("lake/log/*/*")) - before:
        segment.unlink()
    spoil_log(home)
    succeeds(folder, "repair", "--give-up", home.name)
