"""Giving up a dropped table takes no more than it must, and says what it takes."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows
from known_issues import run

from storage.test_damaged_after_a_drop import (
    make,
    offered,
    spoil_first,
    spoil_last,
    stored,
    succeeds,
)
from storage.test_damaged_tables import lose_log, spoil_log


@pytest.fixture
def home(folder):
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        return make(lake, folder, "t")


def spoil_file(home):
    file = min(home.glob("data/*/*"))
    file.unlink()
    file.write_bytes(b"damaged")


def drop(folder):
    with ll.open(folder) as lake:
        lake.drop_table("t")


def segments(home):
    return set(home.glob("log/*/*"))


def lose_undrop(folder, tmp_path):
    """Leaves a table that is live by its own log, and dropped by the lake's."""
    drop(folder)
    shutil.copytree(folder / "lake", tmp_path / "earlier")
    with ll.open(folder) as lake:
        lake.undrop_table("t").append(rows(2))
    shutil.rmtree(folder / "lake")
    shutil.copytree(tmp_path / "earlier", folder / "lake")


def test_a_table_whose_undrop_is_lost_gets_its_name_again(folder, home, tmp_path):
    [file] = home.glob("data/*/*")
    sound = file.read_bytes()
    lose_undrop(folder, tmp_path)
    file.unlink()
    file.write_bytes(b"damaged")
    run(folder, "repair", "--give-up", home.name)
    file.write_bytes(sound)
    assert ids(ll.open(folder).table("t").scan()) == [1, 2]
    succeeds(folder, "verify")


def test_a_damaged_log_that_tells_of_an_undrop_is_not_shut(folder, home, tmp_path):
    lose_undrop(folder, tmp_path)
    spoil_first(home)
    before = stored(folder)
    refusal = run(folder, "repair", "--give-up", home.name)
    assert refusal.returncode != 0
    assert "undrop" in refusal.stderr
    assert stored(folder) == before


def test_one_that_has_lost_its_last_segments_is_mended(folder, home):
    before = segments(home)
    drop(folder)
    for segment in segments(home) - before:
        segment.unlink()
    succeeds(folder, "repair", "--give-up", home.name)
    assert ids(ll.open(folder).undrop_table("t").scan()) == [1]
    succeeds(folder, "verify")


def test_it_still_shows_that_another_table_has_lost_its_part(folder, home):
    [other] = set(folder.glob("tables/*")) - {home}
    before = segments(other)
    with ll.open(folder) as lake, lake.transaction() as transaction:
        transaction.table("t").append(rows(2))
        transaction.table("other").append(rows(2))
    drop(folder)
    for segment in segments(other) - before:
        segment.unlink()
    spoil_file(home)
    [part] = offered(folder, "--give-up", home.name)
    succeeds(folder, "repair", "--give-up", home.name, part)
    succeeds(folder, "verify")


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_subscriber_that_has_yet_to_read_it_must_be_given_up_too(folder, home, is_behind):
    with ll.open(folder) as lake:
        table = lake.table("t")
        table.subscribe(after=0, name="mirror").poll(30).done()
        if is_behind:
            table.append(rows(2))
    drop(folder)
    spoil_file(home)
    arguments = ["--give-up", home.name]
    if is_behind:
        assert '"mirror"' in str(run(folder, "repair", *arguments))
        arguments += offered(folder, *arguments)
    succeeds(folder, "repair", *arguments)
    succeeds(folder, "verify")


def test_a_place_that_it_held_outlives_it(folder, home):
    with ll.open(folder) as lake:
        changes = lake.table("other").subscribe(after=0, name="mirror").poll(30)
        with lake.transaction() as transaction:
            transaction.table("t").append(rows(2))
            changes.done(transaction)
    drop(folder)
    spoil_file(home)
    succeeds(folder, "repair", "--give-up", home.name)
    with ll.open(folder) as lake:
        lake.table("other").append(rows(3))
        assert ids(lake.table("other").subscribe(name="mirror").poll(30)) == [3]


@pytest.mark.parametrize("has_verdict", [True, False])
def test_giving_up_a_damaged_log_asks_for_a_part_that_another_table_has_lost(
    folder, home, has_verdict
):
    [other] = set(folder.glob("tables/*")) - {home}
    before = set(other.glob("log/*/*"))
    with ll.open(folder) as lake:
        # A lone write stands in for a part whose verdict the lake's log has trimmed.
        with lake.transaction() as transaction:
            for name in ["t", "other"] if has_verdict else ["other"]:
                transaction.table(name).append(rows(2))
        lake.drop_table("t")
    for segment in set(other.glob("log/*/*")) - before:
        segment.unlink()
    spoil_first(home)
    table = f"--give-up={home.name}"
    [part] = offered(folder, table)
    succeeds(folder, "repair", table, part)
    succeeds(folder, "verify")
    assert ids(ll.open(folder).table("other").scan()) == [1]


@pytest.mark.parametrize(
    ("known_by", "damage"),
    [
        ("segment", spoil_first),
        ("checkpoint", spoil_last),
        ("output", spoil_log),
        ("output", lose_log),
    ],
)
def test_giving_up_a_damaged_log_asks_for_its_subscribers(folder, home, known_by, damage):
    with ll.open(folder) as lake:
        table = lake.table("t")
        table.subscribe(after=0, name="gone").poll(60).done()
        table.unsubscribe("gone")
        batch = table.subscribe(after=0, name="mirror").poll(60)
        if known_by == "output":
            with lake.transaction() as transaction:
                transaction.table("other").append(rows(2))
                batch.done(transaction)
        else:
            batch.done()
        for id in range(70 if known_by == "checkpoint" else 1):
            table.append(rows(id))
        lake.drop_table("t")
    damage(home)
    table = f"--give-up={home.name}"
    [subscriber] = offered(folder, table)
    assert "mirror" in str(run(folder, "repair", table))
    succeeds(folder, "repair", table, subscriber)
    succeeds(folder, "verify")
