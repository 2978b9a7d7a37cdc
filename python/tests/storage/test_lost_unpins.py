"""The lake's log can lose an unpin that its tables have saved."""

import ledgerline as ll
from conftest import SCHEMA, ids, rows

from storage.test_repair import give_up, repaired, segments


def test_a_repair_lists_no_pin_that_its_tables_have_released(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
        for name in "kept", "released":
            lake.snapshot().pin(name)
        lake.unpin("released")
    segments(folder / "lake")[-1].unlink()
    said = repaired(folder)
    lake = ll.open(folder)
    assert [pin.name for pin in lake.pins()] == ["kept"]
    assert '"released"' in said
    assert ids(lake.snapshot(pin="kept").table("t").scan()) == [1]


def test_a_pin_that_has_lost_one_table_keeps_its_others_through_a_later_repair(folder):
    with ll.open(folder) as lake:
        bad = lake.create_table("bad", SCHEMA, properties={"carry-files": "false"})
        bad.append(rows(1))
        (file,) = folder.glob("tables/*/data/*/*")
        lake.create_table("good", SCHEMA).append(rows(1))
        lake.snapshot().pin("audit")
        bad.overwrite(rows(2))
    file.unlink()
    give_up(folder)
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA).append(rows(1))
    segments(folder / "lake")[-1].unlink()
    assert ll.open(folder).repair().repaired
    assert ids(ll.open(folder).snapshot(["good"], pin="audit").table("good").scan()) == [1]


def test_a_repair_tells_of_a_pin_that_only_some_of_its_tables_have_released(folder):
    with ll.open(folder) as lake:
        lake.create_table("holds", SCHEMA).append(rows(1))
        [home] = folder.glob("tables/*")
        lake.create_table("released", SCHEMA).append(rows(1))
        lake.snapshot().pin("audit")
    kept = {*segments(home), *segments(folder / "lake")}
    with ll.open(folder) as lake:
        lake.unpin("audit")
    for segment in {*segments(home), *segments(folder / "lake")} - kept:
        segment.unlink()
    for _ in range(2):
        [problem] = ll.open(folder).repair().unrepaired
        assert '"audit"' in problem and '"released"' in problem
    with ll.open(folder) as lake:
        assert ids(lake.snapshot(["holds"], pin="audit").table("holds").scan()) == [1]
        lake.unpin("audit")
    assert not ll.open(folder).repair().unrepaired
