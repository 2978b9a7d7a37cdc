"""The lake's log can lose an unpin that its tables have saved."""

import ledgerline as ll
from conftest import SCHEMA, ids, rows

from storage.test_repair import repaired, segments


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
