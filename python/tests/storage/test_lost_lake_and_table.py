"""The lake log loses its end, and a live table's log is lost or damaged too."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows
from known_issues import run

from storage.test_damaged_after_a_drop import make, offered, spoil_first, succeeds
from storage.test_damaged_tables import lose_log
from storage.test_repair import lose_since, segments


@pytest.fixture
def home(folder):
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        home = make(lake, folder, "t")
        lake.snapshot().pin("audit")
    before = set(segments(folder / "lake"))
    with ll.open(folder) as lake:
        for name in "abc":
            lake.create_table(name, SCHEMA)
    lose_since(folder / "lake", before)
    return home


@pytest.mark.parametrize("damage", [lose_log, shutil.rmtree, spoil_first])
def test_a_lost_or_damaged_table_can_be_given_up_with_its_pin(folder, home, damage):
    damage(home)
    [pin] = offered(folder, "--give-up", home.name)
    assert "unpin it" in run(folder, "repair", "--give-up", home.name, pin).stdout
    assert ids(ll.open(folder).snapshot(["other"], pin="audit").table("other").scan()) == [1]
    for command in (["unpin", "audit"], ["repair"], ["verify"]):
        succeeds(folder, *command)
    assert ll.open(folder).tables() == ["a", "b", "c", "other"]


def test_a_transaction_that_only_a_damaged_table_may_have_noted_is_asked_for(folder):
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        home = make(lake, folder, "t")
    [other] = set(folder.glob("tables/*")) - {home}
    before = set(segments(folder / "lake"))
    with ll.open(folder) as lake, lake.transaction() as transaction:
        for name in "t", "other":
            transaction.table(name).append(rows(2))
    lose_since(folder / "lake", before)
    # The last segment has only its note of that verdict.
    max(segments(other), key=lambda it: it.name).unlink()
    spoil_first(home)
    table = f"--give-up={home.name}"
    named = offered(folder, table)
    assert f"--give-up=tables/{other.name}@verdicts" in named
    succeeds(folder, "repair", table, *named)
    succeeds(folder, "verify")
    assert ids(ll.open(folder).table("other").scan()) == [1]
