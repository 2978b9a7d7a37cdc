"""A name that begins in a backup."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows


@pytest.fixture
def copied(tmp_path):
    with ll.open(tmp_path / "lake", create=True) as lake:
        lake.create_table("source", SCHEMA).append(rows(1))
        lake.create_table("output", SCHEMA)
        lake.backup(vault := tmp_path / "vault")
        with ll.open(vault) as copy:
            yield copy, lambda: lake.backup(vault)


@pytest.mark.parametrize("writes", [False, True])
def test_a_new_name_ends_a_backup_only_by_its_first_save(copied, writes):
    copy, back_up = copied
    first, twin = (next(iter(copy.table("source").subscribe(0, name="new"))) for _ in range(2))
    assert ids(first) == [1] and back_up().tables == 2
    with copy.transaction() as transaction:
        if writes:
            transaction.table("output").append(rows(1))
        first.done(transaction)
    with pytest.raises(ll.FencedError):
        twin.done()
    assert copy.table("source").subscribers() == {"new": 1}


def test_a_new_name_must_say_where_it_begins_until_the_backup_is_taken_over(copied):
    copy, back_up = copied
    with pytest.raises(ll.InvalidInputError, match="is a backup"):
        copy.table("source").subscribe(name="new")
    assert back_up().tables == 2
    copy.table("output").append(rows(1))
    copy.table("source").subscribe(name="new")
    assert copy.table("source").subscribers() == {"new": 1}
