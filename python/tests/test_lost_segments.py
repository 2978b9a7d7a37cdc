"""What may still take lost segments for the end of a log. Cleanup's tests have the rest."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows


def append_and_lose(folder, lost):
    """Another handle appends, and the first of its segments go, as does the hint."""
    before = set(folder.glob("tables/*/log/*/*"))
    with ll.open(folder, via="direct") as lake:
        table = lake.table("t")
        for id in range(lost + 3):
            table.append(rows(id))
    new = sorted(set(folder.glob("tables/*/log/*/*")) - before, key=lambda file: file.name)
    for file in [*new[:lost], *folder.glob("tables/*/hint")]:
        file.unlink()


@pytest.fixture
def table(folder):
    lake = ll.open(folder, via="direct")
    table = lake.create_table("t", SCHEMA)
    table.append(rows(-1))
    return table


@pytest.mark.xfail(reason="a reader never lists, and probes only as far as the next checkpoint")
def test_a_new_reader_notices_a_long_gap_with_no_hint(table, folder):
    append_and_lose(folder, 60)
    with pytest.raises(ll.CorruptError):
        ll.open(folder).table("t").scan().count()


@pytest.mark.xfail(reason="a committer that read the log within the minute claims at once")
def test_a_recent_writer_does_not_commit_into_a_gap(table, folder):
    append_and_lose(folder, 2)
    with pytest.raises(ll.LedgerlineError):
        table.append(rows(-2))
