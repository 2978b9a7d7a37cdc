"""Losses that a repair must find although no reader is refused for them."""

import shutil

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, wait_until

from storage.test_damaged_after_a_drop import make, spoil_first, succeeds
from storage.test_repair import SOUND, give_up, lose_since, repair, repaired, segments


def lose_without_trace(log):
    for folder in "log", "ends":
        shutil.rmtree(log / folder, ignore_errors=True)
    (log / "end").unlink(missing_ok=True)


@pytest.mark.parametrize("is_traceless", [True, False])
def test_a_pin_that_has_lost_its_name_keeps_an_expired_version(folder, is_traceless):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        table.append(rows(1))
    before = set(segments(folder / "lake"))
    with ll.open(folder) as lake:
        table = lake.table("t")
        lake.snapshot().pin("audit")
        table.overwrite(rows(2))
        wait_until(lambda: table.vacuum() and min(it.version for it in table.history()) > 1)
    if is_traceless:
        lose_without_trace(folder / "lake")
    else:
        lose_since(folder / "lake", before)
    refusal, report = give_up(folder)
    assert "has lost its name" in refusal and not report.unrepaired
    assert repair(folder) == SOUND
    with ll.open(folder) as lake:
        [pin] = lake.pins()
        assert pin.name in refusal
        lake.snapshot(pin=pin.name).pin("audit")
        lake.unpin(pin.name)
        lake.vacuum(full=True)
        lake.verify()
        assert ids(lake.snapshot(pin="audit").table("t").scan()) == [1]


@pytest.mark.parametrize("drops", [False, True])
def test_a_kept_pin_gives_no_table_a_name_that_it_took_later(folder, drops):
    with ll.open(folder) as lake:
        for id, name in enumerate(["t", "staging"]):
            lake.create_table(name, SCHEMA).append(rows(id))
    before = set(segments(folder / "lake"))
    with ll.open(folder) as lake:
        lake.snapshot().pin("audit")
        lake.rename_table("t", "old")
        lake.rename_table("staging", "t")
        if drops:
            lake.drop_table("t")
    lose_since(folder / "lake", before)
    give_up(folder)
    with ll.open(folder) as lake, pytest.raises(ll.NotFoundError):
        lake.snapshot(pin=lake.pins()[0].name).table("t")


def test_a_pin_is_named_though_nothing_else_tells_of_the_loss(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    before = set(segments(folder / "lake"))
    with ll.open(folder) as lake:
        lake.snapshot().pin("audit")
    lose_since(folder / "lake", before)
    for file in folder / "lake/end", *folder.glob("lake/ends/*/*"):
        file.unlink()
    refusal, report = give_up(folder)
    assert "has no name" in refusal and not report.unrepaired
    [pin] = ll.open(folder).pins()
    assert ids(ll.open(folder).snapshot(pin=pin.name).table("t").scan()) == [1]
    assert repair(folder) == SOUND


def test_a_lake_goes_on_without_a_purged_tables_folder(folder, tmp_path):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=0).append(rows(1))
        [home] = folder.glob("tables/*")
        lake.create_table("other", SCHEMA).append(rows(1))
        lake.drop_table("t")
        wait_until(lambda: lake.vacuum().tables_purged)
    assert repair(folder) == SOUND
    shutil.rmtree(home)
    assert "floor" in repaired(folder)
    succeeds(folder, "vacuum", "--full")
    succeeds(folder, "backup", tmp_path / "backup")
    succeeds(tmp_path / "backup", "verify")
    assert ids(ll.open(tmp_path / "backup").table("other").scan()) == [1]


def test_a_repair_asks_before_a_stopped_copy_goes_on_without_its_end(folder, tmp_path):
    backup = tmp_path / "backup"
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        home = make(lake, folder, "t")
    succeeds(folder, "backup", backup)
    spoil_first(home)
    succeeds(folder, "drop", "t")
    succeeds(folder, "backup", backup)
    assert repair(backup) == SOUND
    segments(backup / home.relative_to(folder))[-1].unlink()
    refusal, report = give_up(backup)
    assert "past snapshot" in refusal and not report.unrepaired
    assert repair(backup) == SOUND
    succeeds(backup, "verify")
