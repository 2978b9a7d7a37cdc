"""A transaction's upsert from tables is refused only if a source and a key both change."""

import ledgerline as ll
import pytest

UPSERT = "INSERT OR REPLACE INTO people SELECT id, kg FROM {}"
OF_SOURCE = "UPDATE staging SET kg = 99 WHERE id = 2"
OF_KEY = "UPDATE people SET kg = 99 WHERE id = 2"


@pytest.fixture
def other(lake, folder):
    lake.sql("""CREATE TABLE staging (id BIGINT PRIMARY KEY, kg BIGINT);
        CREATE TABLE people (id BIGINT PRIMARY KEY, kg BIGINT);
        INSERT INTO staging VALUES (1, 10), (2, 20); INSERT INTO people VALUES (1, 0), (2, 0);
        CREATE VIEW staged AS SELECT * FROM staging""")
    return ll.open(folder)


def kgs(lake):
    return lake.table("people").scan().to_arrow().sort_by("id")["kg"].to_pylist()


@pytest.mark.parametrize("source", ["staging", "staged"])
@pytest.mark.parametrize("has_read_before", [False, True])
@pytest.mark.parametrize("rival", ["{}; {}", "BEGIN; {}; {}; COMMIT"])
def test_it_does_not_undo_a_correction_of_both(lake, other, source, has_read_before, rival):
    transaction = lake.transaction()
    steps = [
        lambda: transaction.sql(UPSERT.format(source)),
        lambda: other.sql(rival.format(OF_SOURCE, OF_KEY)),
    ]
    if has_read_before:
        transaction.sql(f"SELECT * FROM {source}").to_arrow()
        steps.reverse()
    for step in steps:
        step()
    with pytest.raises(ll.ConflictError):
        transaction.commit()
    assert kgs(lake) == [0, 99]


@pytest.mark.parametrize("source", ["staging", "staged"])
@pytest.mark.parametrize("on_conflict", ["refuse", "yield"])
@pytest.mark.parametrize(
    ("rival", "left"),
    [
        (OF_KEY, [10, 20]),
        (OF_SOURCE, [10, 20]),
        (f"{OF_SOURCE}; INSERT OR REPLACE INTO people VALUES (3, 3)", [10, 20, 3]),
    ],
)
def test_it_lands_after_a_change_of_one(lake, other, source, on_conflict, rival, left):
    with lake.transaction(on_conflict=on_conflict) as transaction:
        transaction.sql(UPSERT.format(source))
        other.sql(rival)
    assert kgs(lake) == left


def test_it_may_empty_its_source_while_its_keys_change(lake, other):
    with lake.transaction() as transaction:
        transaction.sql(UPSERT.format("staging") + "; DELETE FROM staging")
        other.sql(OF_KEY)
    assert (kgs(lake), lake.table("staging").scan().count()) == ([10, 20], 0)
