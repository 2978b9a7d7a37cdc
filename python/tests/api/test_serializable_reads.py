"""A serializable read depends on its table's columns and name, as well as on its rows."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows


def read_across(lake, folder, change, written, by_handle=False):
    """Reads `a`, and then sees in `c` a write that came after a change of `a`."""
    a, _, _ = (lake.create_table(name, SCHEMA) for name in "abc")
    a.append(rows(1))
    other = ll.open(folder)
    with lake.transaction("serializable") as transaction:
        assert transaction.table(a if by_handle else "a").scan().count() == 1
        other.sql(change)
        other.table("c").append(rows(9))
        assert transaction.table("c").scan().count() == 1
        for name in written:
            transaction.table(name).append({"id": [5]})


@pytest.mark.parametrize("written", ["", "a", "b"])
@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE a DROP COLUMN kg",
        "ALTER TABLE a DROP COLUMN kg, ADD COLUMN kg INT",
        "ALTER TABLE a RENAME COLUMN kg TO old, ADD COLUMN kg INT",
        "ALTER TABLE a RENAME TO z",
        "ALTER TABLE a RENAME TO z; CREATE TABLE a (id INT)",
    ],
)
def test_it_is_refused_if_its_table_has_lost_a_column_or_its_name(lake, folder, change, written):
    with pytest.raises(ll.ConflictError, match="definition"):
        read_across(lake, folder, change, written)
    assert lake.table("b").version() == 0


@pytest.mark.parametrize("written", ["", "b"])
@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE a ADD COLUMN fee INT",
        "ALTER TABLE a RENAME COLUMN kg TO weight",
        "ALTER TABLE a RENAME TO z; ALTER TABLE z RENAME TO a",
        "ALTER TABLE b DROP COLUMN kg",
        "CREATE TABLE y (id INT); ALTER TABLE y RENAME TO z",
    ],
)
def test_other_changes_do_not_refuse_it(lake, folder, change, written):
    read_across(lake, folder, change, written)
    assert ids(lake.table("b").scan()) == [5] * len(written)


def test_a_handle_follows_its_table_through_a_rename(lake, folder):
    read_across(lake, folder, "ALTER TABLE a RENAME TO z", "b", by_handle=True)
    assert ids(lake.table("b").scan()) == [5]


@pytest.mark.parametrize(("rival", "expected"), [(7, [1, 7]), (9, None)])
@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE a SET id = 7 WHERE id = 1",
        "MERGE INTO a USING (VALUES (7, 1)) s(id, g) ON a.id = s.id AND a.g = 1"
        " WHEN NOT MATCHED THEN INSERT *",
    ],
)
def test_a_key_that_it_found_absent_has_been_read(lake, folder, sql, rival, expected):
    lake.sql("CREATE TABLE a (id INT PRIMARY KEY, g INT); INSERT INTO a VALUES (1, 1)")
    transaction = lake.transaction("serializable")
    transaction.sql(sql)
    ll.open(folder).table("a").append({"id": [rival], "g": [2]})
    if expected:
        with pytest.raises(ll.ConflictError):
            transaction.commit()
        assert ids(lake.table("a").scan()) == expected
    else:
        transaction.commit()
        assert ids(lake.table("a").scan())[-2:] == [7, 9]
