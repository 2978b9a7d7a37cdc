"""Ordered and Repeatable, by each way in."""

from datetime import timedelta

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, run_json


@pytest.fixture(params=["drop", "swap"])
def replaced(request, lake):
    """A handle on the first `rates`, and a time at which it had that name and the row 1."""
    old, new = lake.create_table("rates", SCHEMA), lake.create_table("next", SCHEMA)
    new.append(rows(99))
    old.append(rows(1))
    lake.snapshot().pin("before", timedelta(days=1))
    then = old.append(rows()).timestamp
    if request.param == "drop":
        lake.drop_table("rates")
    else:
        lake.rename_table("rates", "spare")
    lake.rename_table("next", "rates")
    if request.param == "swap":
        lake.rename_table("spare", "next")
    return old, then


@pytest.mark.parametrize("is_cold", [False, True])
def test_a_name_at_a_past_time_is_the_table_that_had_it(lake, folder, replaced, is_cold):
    _, then = replaced

    def opened():
        return ll.open(folder) if is_cold else lake

    assert ids(opened().table("rates").scan()) == [99]
    assert ids(opened().table("rates").scan(as_of=then)) == [1]
    for names in (["rates"], ["rates", "next"], None):
        assert ids(opened().snapshot(names, as_of=then).table("rates").scan()) == [1]
    assert opened().snapshot(as_of=then).versions == {"next": 1, "rates": 2}
    query = f"SELECT id FROM rates TIMESTAMP AS OF '{then.isoformat()}'"
    assert opened().sql(query).to_arrow()["id"].to_pylist() == [1]
    assert ids(opened().snapshot(pin="before").table("rates").scan()) == [1]
    assert [
        row["id"]
        for row in run_json("--lake", folder, "scan", "rates", "--as-of", then.isoformat())
    ] == [1]


def test_a_handle_reads_its_own_past_whatever_became_of_its_name(replaced):
    old, then = replaced
    assert (ids(old.scan(as_of=then)), ids(old.scan(version=2)), ids(old.scan(version=0))) == (
        [1],
        [1],
        [],
    )


def test_a_renamed_table_keeps_its_history_but_a_snapshot_goes_by_the_old_name(lake, table):
    then = table.append(rows(1)).timestamp
    lake.rename_table("shipments", "loads")
    assert ids(lake.table("loads").scan(as_of=then)) == [1]
    assert lake.snapshot(as_of=then).versions == {"shipments": 1}
    with pytest.raises(ll.NotFoundError, match="at that time"):
        lake.snapshot(["loads"], as_of=then)


def test_the_past_of_a_purged_table_has_expired_and_is_not_another_tables(lake):
    lake.create_table("next", SCHEMA).append(rows(99))
    then = lake.create_table("rates", SCHEMA, retention=timedelta(0)).append(rows(1)).timestamp
    lake.drop_table("rates")
    lake.rename_table("next", "rates")
    assert lake.vacuum().tables_purged == 1
    with pytest.raises(ll.ExpiredError):
        lake.table("rates").scan(as_of=then)
    for names in (["rates"], None):
        with pytest.raises(ll.ExpiredError):
            lake.snapshot(names, as_of=then)


@pytest.mark.parametrize("writes_both", [False, True])
def test_a_serializable_reader_of_several_tables_is_refused_if_what_it_read_changed(
    lake, table, writes_both
):
    other = lake.create_table("other", SCHEMA)
    readers = [lake.transaction("serializable") for _ in range(3)]
    stale, elsewhere, alone = readers
    for reader, where in zip(readers, ["id = 1", "id = 2", "id = 1"], strict=True):
        assert ids(reader.table("shipments").scan(where=where)) == []
    with lake.transaction() as tx:
        for written in [table, other][: 1 + writes_both]:
            tx.table(written).append(rows(1))
    other.append(rows(5))
    for reader in (stale, elsewhere):
        reader.table("other").scan(where="id = 7").count()
    with pytest.raises(ll.ConflictError):
        stale.commit()
    elsewhere.commit()
    alone.commit()
