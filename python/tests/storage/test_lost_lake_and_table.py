"""The lake log loses its end, and a live table's log is lost or damaged too."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids
from known_issues import known, run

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


@pytest.mark.parametrize("damage", [lose_log, shutil.rmtree])
def test_a_lost_table_can_be_given_up_with_its_pin(folder, home, damage):
    damage(home)
    [pin] = offered(folder, "--give-up", home.name)
    assert "unpin it" in run(folder, "repair", "--give-up", home.name, pin).stdout
    assert ids(ll.open(folder).snapshot(["other"], pin="audit").table("other").scan()) == [1]
    for command in (["unpin", "audit"], ["repair"], ["verify"]):
        succeeds(folder, *command)
    assert ll.open(folder).tables() == ["a", "b", "c", "other"]


@known("the repair needs the table dropped, and the drop needs the repair", strict=False)
def test_a_damaged_table_does_not_keep_the_lake_shut(folder, home):
    spoil_first(home)
    run(folder, "repair", "--give-up", home.name)
    succeeds(folder, "unpin", "audit")
