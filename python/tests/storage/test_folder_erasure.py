"""An erased value leaves a folder as days pass, on a machine whose clock is trusted."""

import ledgerline as ll
import pyarrow as pa
import pytest

from storage.test_clocks import DAY, run_ahead  # noqa: F401

SECRET = "someone@example.org"
DAYS = range(1, 7)


def holders(folder):
    return [it for it in folder.rglob("*") if it.is_file() and SECRET.encode() in it.read_bytes()]


def erase(table):
    table.delete(f"email = '{SECRET}'")
    table.compact(effort="full")


@pytest.fixture
def people(lake, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_TRUST_CLOCK", "1")
    rows, plain = pa.table({"email": ["kept", SECRET]}), {"compression": "none"}
    table = lake.create_table("people", rows.schema, retention=DAY, properties=plain)
    table.append(rows)
    return table


def test_daily_vacuums_erase_from_a_dropped_table_with_a_later_pin(
    lake,
    folder,
    people,
    run_ahead,  # noqa: F811
):
    erase(people)
    lake.snapshot().pin("audit", ttl=1000 * DAY)
    lake.drop_table("people")
    lake.close()
    assert holders(folder)
    for day in DAYS:
        run_ahead(day * DAY, folder, "vacuum", "--full")
    assert holders(folder) == []
    pinned = ll.open(folder).snapshot(pin="audit").table("people")
    assert pinned.scan().to_arrow().to_pylist() == [{"email": "kept"}]


def test_a_new_maintainer_each_day_erases_after_the_grace_is_raised(
    lake,
    folder,
    people,
    run_ahead,  # noqa: F811
):
    people.vacuum()
    people.configure(grace=30 * DAY)
    erase(people)
    lake.close()
    assert holders(folder)
    for day in DAYS:
        run_ahead(day * DAY, folder, "maintain", "--once")
    assert holders(folder) == []
