"""What a saved transaction has read, one table after another, was one snapshot."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

from .orders import NAMES, Race, after

READS = {
    "scan": lambda transaction, name: ids(transaction.table(name).scan()),
    "get": lambda transaction, name: ids(transaction.table(name).get({"id": list(range(9))})),
    "sql": lambda transaction, name: ids(transaction.sql(f"SELECT * FROM {name}")),
}
EACH_READ = pytest.mark.parametrize("read", READS.values(), ids=READS)


@pytest.fixture
def sell(folder):
    """Saves an order and then its line, through a handle of its own."""
    other = ll.open(folder)
    tables = [other.create_table(name, SCHEMA, key=["id"]) for name in ("orders", "lines")]
    return lambda id: [table.append(rows(id)) for table in tables]


def delete_orphans(lake, read, meanwhile, level="write-serializable"):
    with lake.transaction(level) as transaction:
        orders = read(transaction, "orders")
        meanwhile()
        lines = read(transaction, "lines")
        for orphan in set(lines) - set(orders):
            transaction.table("lines").delete(f"id = {orphan}")
    return orders, lines


@EACH_READ
def test_a_table_that_the_handle_has_used_is_read_as_of_the_first(folder, sell, read):
    lake = ll.open(folder)
    lines = lake.table("lines")
    sell(1)
    assert delete_orphans(lake, read, lambda: sell(2)) == ([1], [1])
    assert ids(lines.scan()) == [1, 2]


@EACH_READ
def test_any_other_has_the_commit_refused_once(folder, sell, read):
    lake = ll.open(folder)
    sell(1)
    with pytest.raises(ll.ConflictError):
        delete_orphans(lake, read, lambda: sell(2))
    assert delete_orphans(lake, read, lambda: sell(3)) == ([1, 2], [1, 2])
    assert ids(lake.table("lines").scan()) == [1, 2, 3]


def test_a_serializable_transaction_is_refused_though_it_writes_nothing(folder, sell):
    with (
        pytest.raises(ll.ConflictError),
        ll.open(folder).transaction("serializable") as transaction,
    ):
        assert ids(transaction.table("orders").scan()) == []
        sell(2)
        assert ids(transaction.table("lines").scan()) == [2]


@pytest.mark.parametrize("by_sql", [False, True])
def test_a_delete_by_what_was_read_elsewhere_spares_later_rows(folder, sell, by_sql):
    lake = ll.open(folder)
    sell(1)
    with lake.transaction() as transaction:
        lines = transaction.table("lines")
        assert ids(transaction.table("orders").scan()) == [1]
        sell(2)
        transaction.sql("DELETE FROM lines WHERE id <> 1") if by_sql else lines.delete("id <> 1")
    assert ids(lake.table("lines").scan()) == [1, 2]


def test_a_later_table_is_fresh_while_the_first_has_not_changed(folder, sell):
    lake = ll.open(folder)
    lines = lake.table("lines")
    with lake.transaction() as transaction:
        assert ids(transaction.table("orders").scan()) == []
        lines.append(rows(2))
        assert ids(transaction.table("lines").scan()) == [2]


def test_statements_that_show_no_rows_are_not_refused_for_being_apart(folder, sell):
    lake = ll.open(folder)
    sell(1)
    with lake.transaction() as transaction:
        transaction.sql("DELETE FROM orders WHERE id = 1")
        sell(2)
        transaction.table("lines").delete("id = 1")
    assert [ids(lake.table(name).scan()) for name in ("orders", "lines")] == [[2], [2]]


@EACH_READ
def test_what_is_shown_fits_what_an_earlier_delete_read(folder, sell, read):
    sell(1)
    with ll.open(folder).transaction() as transaction:
        orders, _ = map(transaction.table, ("orders", "lines"))
        orders.delete("id = 1")
        sell(2)
        assert read(transaction, "lines") == [1]
    with pytest.raises(ll.ConflictError), ll.open(folder).transaction() as transaction:
        transaction.table("orders").delete("id = 2")
        sell(3)
        assert read(transaction, "lines") == [1, 2, 3]


def test_a_table_that_is_passed_as_a_handle_counts_as_opened(lake):
    tables = [lake.create_table(f"t{number}", SCHEMA) for number in range(12)]
    with lake.transaction() as transaction:
        opened = [transaction.table(table) for table in reversed(tables)]
        assert ids(opened[0].scan()) == []
        for table in reversed(tables):
            table.append(rows(1))
        assert [ids(table.scan()) for table in opened] == [[]] * 12


def count(transaction, statement):
    return transaction.sql(statement).to_arrow()["rows"][0].as_py()


COUNTS = {
    "update": "UPDATE orders SET kg = 0 WHERE id = {}",
    "delete": "DELETE FROM orders WHERE id = {}",
    "merge": "MERGE INTO orders USING (SELECT {} AS id) s ON orders.id = s.id "
    "WHEN MATCHED THEN UPDATE SET kg = 0",
}


@pytest.mark.parametrize("by_sql", [False, True])
@pytest.mark.parametrize("statement", COUNTS.values(), ids=COUNTS)
def test_a_delete_by_a_count_spares_later_rows(folder, sell, statement, by_sql):
    def delete_orphan(id):
        with lake.transaction() as transaction:
            assert count(transaction, statement.format(id)) == 0
            sell(id)
            if by_sql:
                transaction.sql(f"DELETE FROM lines WHERE id = {id}")
            else:
                transaction.table("lines").delete(f"id = {id}")

    lake = ll.open(folder)
    with pytest.raises(ll.ConflictError):
        delete_orphan(1)
    delete_orphan(2)
    assert ids(lake.table("lines").scan()) == [1, 2]


@pytest.mark.parametrize("way", ["unread", "read last", "script", "opened"])
def test_updates_of_two_busy_tables_are_saved(folder, sell, way):
    sell(1)
    with ll.open(folder).transaction() as transaction:
        if way == "opened":
            transaction.table("orders")
            transaction.table("lines")
        rest = "; SELECT 1" if way == "script" else ""
        first = transaction.sql("UPDATE orders SET kg = 0" + rest)
        if way in ("script", "opened"):
            first.to_arrow()
        sell(2)
        assert count(transaction, "UPDATE lines SET kg = 0") == (1 if way == "opened" else 2)
        first.to_arrow()
        sell(3)
    assert set(transaction.versions) == {"orders", "lines"}


@pytest.mark.parametrize("is_opened", [False, True])
def test_a_count_that_still_holds_leaves_the_next_table_fresh(folder, sell, is_opened):
    sell(1)
    with ll.open(folder).transaction() as transaction:
        if is_opened:
            transaction.table("lines")
        assert count(transaction, "UPDATE orders SET kg = 0 WHERE id = 1") == 1
        sell(2)
        ll.open(folder).table("lines").upsert(rows(1))
        assert count(transaction, "UPDATE lines SET kg = 0") == 2


def test_counts_of_tables_that_were_not_opened_are_one_snapshot(folder, sell):
    other = ll.open(folder)
    other.table("lines").append(rows(1))
    with pytest.raises(ll.ConflictError), ll.open(folder).transaction() as transaction:
        assert count(transaction, "UPDATE orders SET kg = 0") == 0
        other.table("orders").append(rows(1))
        other.table("lines").delete("id = 1")
        assert count(transaction, "UPDATE lines SET kg = 0") == 0


@EACH_READ
@pytest.mark.parametrize("opened", [0, 2, 4])
def test_a_third_table_has_the_transaction_that_came_before_what_the_second_showed(
    folder, read, opened
):
    lake, names = ll.open(folder), ("depots", "lines", "orders", "stock")
    _, lines, orders, stock = (lake.create_table(name, SCHEMA, key=["id"]) for name in names)

    def sell(id):
        with lake.transaction() as sale:
            for table in (orders, stock):
                sale.table(table).append(rows(id))
        lines.append(rows(id))

    with ll.open(folder).transaction() as transaction:
        for name in names[:opened]:
            transaction.table(name)
        assert read(transaction, "depots") == []
        for id, name in enumerate(names[1:], 1):
            sell(id)
            assert read(transaction, name) == [1]


@pytest.mark.parametrize("seed", range(40))
def test_whatever_a_saved_transaction_was_shown_was_one_snapshot(folder, seed):
    race = Race(folder, seed)
    job, shown = race.begin(), {}
    for name in race.dice.sample(NAMES, len(NAMES)):
        shown[name] = race.dice.choice(list(READS.values()))(job, name)
        race.overtake(["remove"], race.dice.randint(1, 2))
    try:
        job.commit()
    except ll.ConflictError:
        assert not race.opens_first
        return
    states = [after(race.tables, before) for before, _ in race.places()]
    assert shown in [{name: [row[0] for row in it[name]] for name in NAMES} for it in states]
