"""A statement that others overtake is right on one snapshot, or refused."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import ids

DELETES = {
    "python": lambda lake: lake.table("t").delete("lane = 2").version,
    "sql": lambda lake: lake.sql("DELETE FROM t WHERE lane = 2").to_arrow()["version"][0].as_py(),
}


@pytest.mark.parametrize("way", DELETES)
def test_a_delete_beside_new_columns_leaves_no_row_that_matches(lake, folder, way):
    table = lake.create_table("t", pa.schema([("id", pa.int64()), ("lane", pa.int64())]))
    table.append({"id": range(300_000), "lane": [1, 3] * 150_000})
    stop = threading.Event()

    def widen():
        own = ll.open(folder).table("t")
        for number in itertools.takewhile(lambda _: not stop.is_set(), range(60)):
            own.append([{"id": -number, "lane": 2, f"c{number}": 1}], merge_schema=True)

    def delete():
        table.append([{"id": 0, "lane": 2}])
        version = DELETES[way](lake)
        assert table.scan(version=version, where="lane = 2").count() == 0

    with ThreadPoolExecutor(1) as pool:
        widening = pool.submit(widen)
        try:
            while not widening.done():
                with suppress(ll.ConflictError):
                    delete()
        finally:
            stop.set()
    widening.result()
    delete()


@pytest.fixture
def overtaken(uri, proxy):
    """Runs a statement, and lets a rival in just ahead of its first try at a commit."""

    def run(sql, rival):
        rivals, turn = [rival], threading.Lock()

        def overtake(method, path, forward):
            with turn:
                if method == "PUT" and "/log/" in path and rivals:
                    rivals.pop(0)()
            return forward()

        ll.open(uri, storage_options=proxy(overtake), hedge=False).sql(sql)
        assert not rivals

    return run


@pytest.mark.parametrize("source_moves", [False, True])
@pytest.mark.parametrize("write", ["append", "upsert"])
def test_a_statement_is_redone_after_a_transaction_that_only_read_its_source(
    uri, overtaken, write, source_moves
):
    other = ll.open(uri)
    other.sql("CREATE TABLE a (id INT PRIMARY KEY); INSERT INTO a VALUES (1)")
    other.sql("CREATE TABLE s AS SELECT * FROM (VALUES (1), (2)) z(id)")

    def rival():
        with other.transaction("serializable") as transaction:
            transaction.table("s").scan().count()
            getattr(transaction.table("a"), write)({"id": [2 if write == "append" else 1]})
        if source_moves:
            other.table("s").append({"id": [3]})

    overtaken("DELETE FROM a WHERE id IN (SELECT id FROM s)", rival)
    assert ids(other.table("a").scan()) == [2 if write == "append" else 1] * source_moves


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_row_whose_writer_read_a_later_source_is_no_orphan(uri, overtaken, is_dropped):
    other = ll.open(uri)
    other.sql("CREATE TABLE lines (id INT); INSERT INTO lines VALUES (1), (9)")
    other.sql("CREATE TABLE orders (id INT); INSERT INTO orders VALUES (1)")

    def rival():
        other.table("orders").append({"id": [5]})
        with other.transaction("serializable") as transaction:
            transaction.sql("INSERT INTO lines SELECT id FROM orders WHERE id = 5")
        if is_dropped:
            other.drop_table("orders")

    overtaken("DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)", rival)
    assert ids(other.table("lines").scan()) == [1, 5]


@pytest.mark.parametrize(
    ("overwrites", "expected"),
    [
        ([(2, [-1, 99])] * 3, {-1: 0, 1: 1, 2: 1, 99: 0}),
        ([(2, [-1, 7, 99])], {-1: 0, 1: 1, 2: 1, 7: 1, 99: 0}),
        ([(2, [7]), (2, [8])], {1: 1, 2: 1, 8: 1}),
        ([(1, [3])], {-1: 0, 3: 1, 99: 0}),
    ],
)
def test_an_update_beside_overwrites(uri, overtaken, overwrites, expected):
    schema = pa.schema([(name, pa.int64()) for name in ("id", "day", "v")])
    table = ll.open(uri).create_table("t", schema, partition_by=["day"])

    def overwrite(day, keys):
        table.overwrite([{"id": key, "day": day, "v": 0} for key in keys], where=f"day = {day}")

    overwrite(1, [1, 2])
    overwrite(2, [-1, 99])
    update = "UPDATE t SET v = v + 1 WHERE id BETWEEN 0 AND 9"
    overtaken(update, lambda: [overwrite(*it) for it in overwrites])
    found = table.scan().to_arrow().to_pylist()
    assert sorted((it["id"], it["v"]) for it in found) == sorted(expected.items())


def test_an_update_does_not_fail_on_a_row_that_came_and_went(uri, overtaken):
    lake = ll.open(uri)
    lake.sql("CREATE TABLE t (day INT, v INT); INSERT INTO t VALUES (1, 50)")
    table = lake.table("t")
    overtaken(
        "UPDATE t SET v = 100 / v",
        lambda: [table.overwrite([{"day": 2, "v": v}], where="day = 2") for v in (0, 25)],
    )
    assert sorted(table.scan().to_arrow()["v"].to_pylist()) == [2, 4]


@pytest.mark.parametrize("appends", [False, True])
def test_constant_overwrites_of_another_partition_do_not_refuse_an_update(uri, appends):
    schema = pa.schema([(name, pa.int64()) for name in ("id", "day", "v")])
    table = ll.open(uri, timeout=240).create_table("t", schema, partition_by=["day"])
    table.append({"id": range(200_000), "day": [1] * 200_000, "v": [0] * 200_000})
    other, day = ll.open(uri), {"id": [-1, 10**7], "day": [2, 2], "v": [0, 0]}
    with ThreadPoolExecutor(1) as pool:
        update = pool.submit(table.update, {"v": "v + 1"}, "id BETWEEN 0 AND 200000")
        while not update.done():
            with suppress(ll.ConflictError), other.transaction() as rival:
                rival.table("t").overwrite(day, where="day = 2")
                if appends:
                    rival.table("t").append(day)
    update.result()
    assert table.scan(where="v = 1").count() == 200_000


def test_a_conflict_is_not_taken_for_that_of_a_namesake(lake):
    create = "CREATE TABLE p (id INT PRIMARY KEY, v INT, w INT); INSERT INTO p VALUES (1, 1, 1)"
    lake.sql(create)
    old = lake.table("p")
    lake.sql(f"ALTER TABLE p RENAME TO q; {create}")
    transaction = lake.transaction()
    transaction.table(old).update({"v": "v + 1"})
    transaction.table("p").upsert({"id": [1], "w": [5]})
    lake.sql("UPDATE q SET v = 7")
    with pytest.raises(ll.ConflictError):
        transaction.commit()


@pytest.mark.parametrize("deletes", [False, True])
def test_an_update_minds_the_keys_of_a_transaction_that_also_overwrites(uri, overtaken, deletes):
    schema, lake = pa.schema([(name, pa.int64()) for name in ("id", "day", "v")]), ll.open(uri)
    table = lake.create_table("t", schema, key=["id"], partition_by=["day"])
    table.append({"id": [1, 2, 99], "day": [1, 1, 2], "v": [0, 0, 0]})

    def rival():
        table.append([{"id": 7, "day": 2, "v": 0}])
        with lake.transaction() as transaction:
            own = transaction.table(table)
            own.delete(keys={"id": [2, 7]}) if deletes else own.upsert(
                {"id": [2, 7], "day": [3, 3], "v": [5, 5]}
            )
            own.overwrite([{"id": 98, "day": 2, "v": 0}], where="day = 2")

    overtaken("UPDATE t SET v = v + 1 WHERE id BETWEEN 0 AND 9", rival)
    found = sorted((it["id"], it["v"]) for it in table.scan().to_arrow().to_pylist())
    assert found == [(1, 1), *[(2, 6), (7, 6)] * (not deletes), (98, 0)]


def values(table):
    return sorted((it["id"], it["v"]) for it in table.scan().to_arrow().to_pylist())


@pytest.fixture
def shop(uri):
    lake = ll.open(uri)
    lake.sql("CREATE TABLE lines (id INT, v INT); INSERT INTO lines VALUES (1, 0), (9, 0)")
    lake.sql("CREATE TABLE orders (id INT); INSERT INTO orders VALUES (1)")
    return lake


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)",
        "UPDATE lines SET v = 1 WHERE id NOT IN (SELECT id FROM orders)",
        "MERGE INTO lines l USING orders o ON l.id = o.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
    ],
)
def test_a_row_that_came_after_its_parent_is_no_orphan(shop, overtaken, statement):
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0), (8, 0)"
    overtaken(statement, lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan(where="v = 0")) == [1, 5, 8]


@pytest.fixture
def overtaken_thrice(uri, proxy):
    """Opens the lake so that a rival gets in just ahead of its first three tries at a commit."""

    def open_lake(rival):
        # A try that has lost makes a second put, of its refusal.
        turns, turn = iter([True, False] * 3), threading.Lock()

        def overtake(method, path, forward):
            with turn:
                if method == "PUT" and "/log/" in path and next(turns, False):
                    rival()
            return forward()

        return ll.open(uri, storage_options=proxy(overtake), hedge=False, via="direct")

    return open_lake


@pytest.mark.parametrize("change", ["DELETE FROM lines", "UPDATE lines SET v = 1"])
@pytest.mark.parametrize(
    "orphans",
    [
        "id NOT IN (SELECT id FROM orders)",
        "NOT EXISTS (SELECT 1 FROM orders o WHERE o.id = lines.id)",
        "(SELECT count(*) FROM orders o WHERE o.id = lines.id) = 0",
        "id = 9 OR id > (SELECT max(id) FROM orders)",
        "v = 7 OR id NOT IN (SELECT id FROM orders)",
    ],
)
def test_parents_that_come_at_every_start_leave_no_orphan(shop, overtaken_thrice, change, orphans):
    numbers = itertools.count(10)

    def rival():
        id = next(numbers)
        shop.sql(f"INSERT INTO orders VALUES ({id}); INSERT INTO lines VALUES ({id}, 0)")

    overtaken_thrice(rival).sql(f"{change} WHERE {orphans}")
    assert ids(shop.table("lines").scan(where="v = 0")) == [1, 10, 11, 12]


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM t WHERE id IN (SELECT id FROM orders)",
        "MERGE INTO t USING (SELECT id, count(*) AS n FROM orders GROUP BY id) o ON t.id = o.id "
        "WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND n > 99 THEN INSERT VALUES (o.id, 0)",
    ],
)
def test_streams_into_both_tables_do_not_refuse_a_delete_of_matches(
    shop, overtaken_thrice, statement
):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0), (9, 0)")

    def rival():
        shop.table("orders").append({"id": [2]})
        shop.table("t").upsert({"id": [1], "v": [5]})

    overtaken_thrice(rival).sql(statement)
    assert values(shop.table("t")) == [(1, 5), (9, 0)]


def test_a_row_that_came_after_its_match_had_gone_is_not_deleted(shop, overtaken):
    rival = "DELETE FROM orders; INSERT INTO lines VALUES (1, 5)"
    overtaken("DELETE FROM lines WHERE id IN (SELECT id FROM orders)", lambda: shop.sql(rival))
    assert shop.table("lines").scan(where="v = 5").count() == 1


@pytest.mark.parametrize("change", ["compact", "append"])
def test_the_rows_of_a_reader_of_a_later_source_are_caught_only_if_that_is_the_same(
    shop, overtaken, change
):
    orders = shop.table("orders")
    orders.append({"id": [2]})

    def rival():
        before = orders.version()
        orders.compact() if change == "compact" else orders.append({"id": [3]})
        assert orders.version() > before
        with shop.transaction("serializable") as transaction:
            transaction.sql("INSERT INTO lines SELECT id, 0 FROM orders")

    overtaken("DELETE FROM lines WHERE id IN (SELECT id FROM orders)", rival)
    assert ids(shop.table("lines").scan()) == ([9] if change == "compact" else [1, 2, 3, 9])


def test_overwrites_of_another_partition_do_not_refuse_a_delete_in_sql(uri, overtaken_thrice):
    schema = pa.schema([(name, pa.int64()) for name in ("id", "day")])
    table = ll.open(uri).create_table("t", schema, partition_by=["day"])
    day = {"id": [-1, 99], "day": [2, 2]}
    table.append({"id": [1, 20], "day": [1, 1]})
    table.append(day)
    slow = overtaken_thrice(lambda: table.overwrite(day, where="day = 2"))
    slow.sql("DELETE FROM t WHERE id BETWEEN 0 AND 9")
    assert ids(table.scan()) == [-1, 20, 99]


def test_it_comes_before_all_of_the_transactions_over_both_tables(shop, overtaken_thrice):
    def rival():
        with shop.transaction() as transaction:
            transaction.table("orders").append({"id": [2]})
            transaction.table("lines").append({"id": [1], "v": [5]})

    overtaken_thrice(rival).sql("DELETE FROM lines WHERE id IN (SELECT id FROM orders)")
    assert values(shop.table("lines")) == [(1, 5)] * 3 + [(9, 0)]


@pytest.mark.parametrize(
    "orphans",
    [
        "WHERE id IN (SELECT value FROM range(30) EXCEPT SELECT id FROM orders)",
        "WHERE id IN (SELECT value FROM range(30) LEFT JOIN orders ON id = value WHERE id IS NULL)",
        "USING (SELECT max(id) AS last FROM orders) o WHERE id > last",
    ],
)
def test_a_source_that_finds_orphans_itself_spares_a_new_parents_row(shop, overtaken, orphans):
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0)"
    overtaken(f"DELETE FROM lines {orphans}", lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 5]


@pytest.mark.parametrize(
    "newest",
    [
        "SELECT id FROM orders ORDER BY id DESC LIMIT 1",
        "SELECT id FROM (SELECT id, rank() OVER (ORDER BY id DESC) r FROM orders) WHERE r = 1",
        "SELECT id FROM orders QUALIFY id = max(id) OVER ()",
    ],
)
def test_a_source_that_ranks_its_rows_spares_a_row_whose_match_was_displaced(
    shop, overtaken, newest
):
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (1, 7)"
    overtaken(f"DELETE FROM lines WHERE id IN ({newest})", lambda: shop.sql(rival))
    assert shop.table("lines").scan(where="v = 7").count() == 1


@pytest.mark.parametrize(
    "match",
    ["id IN (SELECT id FROM orders)", "EXISTS (SELECT 1 FROM orders o WHERE o.id = lines.id)"],
)
@pytest.mark.parametrize("source", ["", "VERSION AS OF 1"])
def test_an_update_of_its_row_refuses_it_unless_its_source_has_a_version(
    shop, overtaken_thrice, match, source
):
    rival = "INSERT INTO orders VALUES (7); UPDATE lines SET v = v + 1 WHERE id = 1"
    slow = overtaken_thrice(lambda: shop.sql(rival))
    with nullcontext() if source else pytest.raises(ll.ConflictError, match="VERSION AS OF"):
        slow.sql(f"DELETE FROM lines WHERE {match.replace('orders', f'orders {source}')} OR v < 0")
    assert ids(shop.table("lines").scan()) == ([9] if source else [1, 9])


@pytest.mark.parametrize(
    "orphan",
    [
        "id NOT IN (SELECT id FROM orders)",
        "NOT EXISTS (SELECT 1 FROM orders o WHERE o.id = lines.id)",
        "EXISTS (SELECT 1 FROM orders o WHERE o.id = lines.id) = false",
        "CASE WHEN id IN (SELECT id FROM orders) THEN false ELSE true END",
    ],
)
def test_an_orphan_beside_another_condition_is_no_match(shop, overtaken, orphan):
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0)"
    overtaken(f"DELETE FROM lines WHERE {orphan} OR v < 0", lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 5]


def test_a_sync_goes_by_its_source_as_it_was_though_that_is_emptied(shop, overtaken):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0), (9, 0)")

    def rival():
        shop.sql("DELETE FROM orders")
        shop.table("t").upsert({"id": [1], "v": [9]})

    overtaken(
        "MERGE INTO t USING orders o ON t.id = o.id WHEN MATCHED THEN UPDATE SET v = v + 1 "
        "WHEN NOT MATCHED BY SOURCE THEN DELETE",
        rival,
    )
    assert shop.table("t").scan().to_arrow().to_pylist() == [{"id": 1, "v": 9}]


@pytest.mark.parametrize(
    "reload",
    [
        "DELETE FROM orders; INSERT INTO orders VALUES (5)",
        "INSERT OVERWRITE orders VALUES (5)",
        "UPDATE orders SET id = 5",
        "ALTER TABLE orders RENAME COLUMN id TO old, ADD COLUMN id INT",
        "INSERT INTO orders VALUES (5); ALTER TABLE orders RENAME TO old; "
        "CREATE TABLE orders (id INT)",
    ],
)
def test_a_statement_does_not_start_again_on_a_source_that_was_reloaded(shop, overtaken, reload):
    rival = f"{reload}; INSERT INTO lines VALUES (5, 0)"
    overtaken("DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)", lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 5]


def test_nor_does_it_on_another_table_that_has_taken_its_tables_name(shop, overtaken):
    rival = """INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0);
        ALTER TABLE lines RENAME TO old; CREATE TABLE lines AS SELECT 7 AS id"""
    overtaken("DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)", lambda: shop.sql(rival))
    assert [ids(shop.table(name).scan()) for name in ("old", "lines")] == [[1, 5], [7]]


def test_a_match_under_an_or_spares_a_new_parents_row_if_its_source_finds_orphans(shop, overtaken):
    orphans = "SELECT value FROM range(30) WHERE value NOT IN (SELECT id FROM orders)"
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0)"
    overtaken(f"UPDATE lines SET v = 1 WHERE id IN ({orphans}) OR v < 0", lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan(where="v = 0")) == [1, 5]


@pytest.mark.parametrize(
    "change",
    [
        "MERGE INTO orders USING (SELECT 1 AS id) n ON orders.id = n.id "
        "WHEN NOT MATCHED THEN INSERT *",
        "INSERT INTO orders VALUES (500)",
        "UPDATE orders SET id = 1 WHERE id = 77",
        "DELETE FROM orders WHERE id = 77",
        "ALTER TABLE orders ADD COLUMN z INT",
        "ALTER TABLE orders SET TBLPROPERTIES ('my.note' = 'b')",
    ],
)
def test_a_source_whose_rows_are_the_same_is_no_reason_to_leave_an_orphan(shop, overtaken, change):
    rival = f"{change}; INSERT INTO lines VALUES (8, 0); UPDATE lines SET v = 1 WHERE id = 9"
    purge = "DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders WHERE id < 100)"
    overtaken(purge, lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1]


@pytest.mark.parametrize(
    "change", ["ALTER TABLE lines ADD COLUMN z INT", "INSERT OVERWRITE lines VALUES (1, 3), (9, 3)"]
)
def test_no_change_of_its_table_starts_it_again_on_an_emptied_source(shop, overtaken, change):
    def rival():
        shop.sql("DELETE FROM orders")
        shop.sql(change)

    with pytest.raises(ll.ConflictError, match="both its source and its table"):
        overtaken("DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)", rival)
    assert ids(shop.table("lines").scan()) == [1, 9]


def test_an_update_of_matches_leaves_the_rows_that_came_after_its_source(shop, overtaken_thrice):
    rival = "INSERT INTO orders VALUES (7); INSERT INTO lines VALUES (1, 5)"
    slow = overtaken_thrice(lambda: shop.sql(rival))
    slow.sql("UPDATE lines SET v = v + 1 WHERE id IN (SELECT min(id) FROM orders)")
    assert values(shop.table("lines")) == [(1, 1), *[(1, 5)] * 3, (9, 0)]


def test_an_orphan_that_changes_at_every_start_refuses_its_delete(shop, overtaken_thrice):
    rival = "INSERT INTO orders VALUES (7); UPDATE lines SET v = v + 1 WHERE id = 9"
    slow = overtaken_thrice(lambda: shop.sql(rival))
    with pytest.raises(ll.ConflictError, match="both its source and its table"):
        slow.sql("DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)")
    assert ids(shop.table("lines").scan()) == [1, 9]


PURGE = "DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders{})"
NEW_COLUMN = "ALTER TABLE lines ADD COLUMN z INT"


def test_a_source_that_is_emptied_as_it_starts_again_is_not_read_anew(shop, uri, proxy):
    # Once it has been refused, the source is emptied before every third request in turn.
    for request in range(1, 40, 3):
        seen, turn = [], threading.Lock()

        def overtake(method, path, forward, request=request, seen=seen, turn=turn):
            with turn:
                if seen or (method == "PUT" and "/log/" in path):
                    if not seen:
                        shop.sql(f"ALTER TABLE lines ADD COLUMN z{request} INT")
                    if len(seen) == request:
                        shop.sql("DELETE FROM orders")
                    seen.append(path)
            return forward()

        options = {"storage_options": proxy(overtake), "hedge": False, "via": "direct"}
        with ll.open(uri, **options) as slow, suppress(ll.ConflictError):
            slow.sql(PURGE.format(""))
        assert 1 in ids(shop.table("lines").scan())
        if len(seen) <= request:
            break
        shop.sql("INSERT INTO orders VALUES (1)")


def test_a_new_start_keeps_a_source_at_a_past_version(shop, overtaken):
    rival = f"DROP TABLE orders; CREATE TABLE orders AS SELECT 7 AS id; {NEW_COLUMN}"
    overtaken(PURGE.format(" VERSION AS OF 1"), lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1]


def test_a_new_start_keeps_its_table(shop, overtaken):
    rival = f"{NEW_COLUMN}; ALTER TABLE lines RENAME TO old; CREATE TABLE lines AS SELECT 9 AS id"
    overtaken("DELETE FROM lines WHERE id = 9", lambda: shop.sql(rival))
    assert [ids(shop.table(name).scan()) for name in ("old", "lines")] == [[1], [9]]


def test_one_that_cannot_be_redone_does_not_start_again_on_an_emptied_source(shop, overtaken):
    purge = PURGE.format("") + " AND v <= (SELECT max(v) FROM lines)"
    with pytest.raises(ll.ConflictError, match="both its source and its table"):
        overtaken(purge, lambda: shop.sql(f"DELETE FROM orders; {NEW_COLUMN}"))
    assert ids(shop.table("lines").scan()) == [1, 9]


def test_a_source_whose_name_has_passed_to_another_table_has_changed(shop, overtaken):
    rival = """ALTER TABLE orders RENAME TO old; CREATE TABLE orders AS SELECT 5 AS id;
        INSERT INTO lines VALUES (5, 0)"""
    overtaken(PURGE.format(""), lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 5]


def test_an_insert_that_is_made_again_keeps_its_source(shop, overtaken):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY)")

    def rival():
        shop.sql("INSERT INTO orders VALUES (5)")
        shop.table("t").delete(keys={"id": [1]})

    overtaken("INSERT INTO t SELECT id FROM orders WHERE id < 5", rival)
    assert ids(shop.table("t").scan()) == [1]


def test_an_insert_does_not_bring_back_a_key_that_its_source_has_lost_too(shop, overtaken):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY)")

    def rival():
        shop.sql("DELETE FROM orders")
        shop.table("t").delete(keys={"id": [1]})

    with pytest.raises(ll.ConflictError, match="VERSION AS OF"):
        overtaken("INSERT INTO t SELECT id FROM orders", rival)
    assert ids(shop.table("t").scan()) == []


def test_a_serializable_table_lets_no_statement_come_first(shop, overtaken):
    shop.table("lines").configure(isolation="serializable")
    rival = "INSERT INTO orders VALUES (5); INSERT INTO lines VALUES (5, 0)"
    with pytest.raises(ll.ConflictError, match="VERSION AS OF"):
        overtaken(PURGE.format(""), lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 5, 9]


@pytest.fixture
def overtaken_twice(uri, proxy):
    """Runs a statement, with a rival ahead of each of its first two tries at a commit."""

    def run(sql, first, second):
        # A try that has lost makes a second put, of its refusal.
        rivals, turn = [first, None, second], threading.Lock()

        def overtake(method, path, forward):
            with turn:
                if method == "PUT" and "/log/" in path and rivals and (rival := rivals.pop(0)):
                    rival()
            return forward()

        with ll.open(uri, storage_options=proxy(overtake), hedge=False, via="direct") as slow:
            slow.sql(sql)

    return run


@pytest.mark.parametrize("is_late", [False, True], ids=["before its pass", "after its pass"])
@pytest.mark.parametrize("rival", ["append", "delete"])
def test_one_that_comes_first_is_refused_by_a_write_that_would_have_met_its_rows(
    shop, overtaken_twice, rival, is_late
):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (2, 2), (9, 7)")
    shop.sql("INSERT INTO orders VALUES (2)")
    table = shop.table("t")
    write, left = {
        "append": (lambda: table.append({"id": [1], "v": [5]}), [(1, 5), (2, 0), (9, 7)]),
        "delete": (lambda: table.delete("v = 7"), [(2, 0)]),
    }[rival]

    def first():
        shop.sql("DELETE FROM orders")
        table.upsert({"id": [2], "v": [0]})
        if not is_late:
            write()

    merge = """MERGE INTO t USING orders o ON t.id = o.id
        WHEN NOT MATCHED THEN INSERT VALUES (o.id, 7)"""
    with pytest.raises(ll.ConflictError, match="VERSION AS OF"):
        overtaken_twice(merge, first, write if is_late else None)
    assert values(table) == left


def put(*rows, **options):
    return lambda table: table.upsert(list(rows), **options)


def applied(*rows):
    return lambda table: table.apply([{"gone": False} | it for it in rows], deleted="gone")


# The merge makes row 1 {v: 1, w: 0, p: {x: 1, y: 0}}, and inserts row 2 as the same.
PARTIAL = {
    "another column": ([put({"id": 1, "w": 7})], {"w": 7}),
    "its column, as it was": ([put({"id": 1, "v": 0})], {"v": 0}),
    "a null": ([put({"id": 1, "v": None})], {"v": None}),
    "a column with no values": (
        [put({"id": 1, "v": 5, "w": 5, "p": None})],
        {"v": 5, "w": 5, "p": None},
    ),
    "two kinds": ([put({"id": 9, "v": 7}, {"id": 1, "w": 7})], {"w": 7}),
    "two in turn": ([put({"id": 1, "w": 7}), put({"id": 1, "e": 7})], {"w": 7, "e": 7}),
    "two in one": ([applied({"id": 1, "w": 7}, {"id": 1, "e": 7})], {"w": 7, "e": 7}),
    "a field": ([put({"id": 1, "p": {"y": 7}})], {"p": {"x": 1, "y": 7}}),
    "a field after a null": (
        [put({"id": 1, "p": None}), put({"id": 1, "p": {"y": 7}})],
        {"p": {"x": None, "y": 7}},
    ),
    "nulls for the rest": (
        [put({"id": 1, "w": 7}, missing="null")],
        {"v": None, "w": 7, "p": None},
    ),
    "beside a delete": ([applied({"id": 9, "gone": True}, {"id": 1, "w": 7})], {"w": 7}),
    "with since": ([put({"id": 1, "w": 7}, since=1)], None),
    "after an append": (
        [lambda it: it.append(it.get({"id": [1]}).to_arrow()), put({"id": 1, "w": 7})],
        None,
    ),
}


@pytest.mark.parametrize("case", PARTIAL)
def test_a_partial_upsert_is_laid_over_a_merge_that_comes_first(uri, overtaken, case):
    (writes, given), lake, number = PARTIAL[case], ll.open(uri), pa.int64()
    columns = dict.fromkeys(("id", "v", "w", "e"), number) | {
        "p": pa.struct({"x": number, "y": number})
    }
    table = lake.create_table("t", pa.schema(columns), key=["id"])
    table.append([{"id": id, "v": 0, "w": 0, "p": {"x": 0, "y": 0}} for id in (1, 9)])
    lake.sql("CREATE TABLE s AS SELECT value AS id, 1 AS v, {x: 1, y: 0} AS p FROM range(1, 3)")
    merge = """MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = s.v, p = s.p
        WHEN NOT MATCHED THEN INSERT (id, v, w, p) VALUES (s.id, s.v, 0, s.p)"""

    def rival():
        lake.sql("DELETE FROM s")
        for write in writes:
            write(table)
        table.upsert([{"id": 2, "w": 8}])

    if given is None:
        with pytest.raises(ll.ConflictError, match="VERSION AS OF"):
            overtaken(merge, rival)
        return
    overtaken(merge, rival)
    merged = {"v": 1, "w": 0, "e": None, "p": {"x": 1, "y": 0}}
    found = table.scan(where="id < 9").to_arrow().sort_by("id").to_pylist()
    assert found == [{"id": 1} | merged | given, {"id": 2} | merged | {"w": 8}]
    lake.verify()


def test_a_statement_is_not_redone_on_a_table_that_has_lost_its_name(shop, overtaken):
    rival = "ALTER TABLE lines RENAME TO live; INSERT INTO live VALUES (7, 0)"
    overtaken("DELETE FROM lines WHERE id > 1", lambda: shop.sql(rival))
    assert ids(shop.table("live").scan()) == [1, 7]


def test_nor_does_it_start_again_on_a_table_that_has_lost_its_name(shop, overtaken):
    rival = """ALTER TABLE lines RENAME TO live; INSERT INTO live VALUES (7, 0);
        ALTER TABLE live ADD COLUMN note TEXT"""
    with pytest.raises(ll.ConflictError):
        overtaken("DELETE FROM lines WHERE id > 1", lambda: shop.sql(rival))
    assert ids(shop.table("live").scan()) == [1, 7, 9]


def test_a_replace_is_refused_once_its_table_has_lost_its_name(shop, overtaken):
    with pytest.raises(ll.ConflictError):
        overtaken(
            "CREATE OR REPLACE TABLE lines AS SELECT 5 AS id",
            lambda: shop.rename_table("lines", "archive"),
        )
    assert ids(shop.table("archive").scan()) == [1, 9]


def test_a_view_that_has_lost_its_name_is_not_replaced_by_that_name(shop, overtaken):
    shop.sql("CREATE VIEW v AS SELECT 1 AS id")
    overtaken("CREATE OR REPLACE VIEW v AS SELECT 2 AS id", lambda: shop.rename_view("v", "old"))
    assert [ids(shop.sql(f"SELECT id FROM {name}")) for name in ("old", "v")] == [[1], [2]]


@pytest.mark.parametrize("source", ["orders", "v"])
def test_an_upsert_from_a_quiet_table_lands_though_its_keys_keep_changing(shop, uri, proxy, source):
    shop.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW v AS SELECT id FROM orders")
    folder, turn = shop.table("t").upsert({"id": [1], "n": [0]}).id.split("-")[0], threading.Lock()
    rivals = [1, 2, 3]

    def overtake(method, path, forward):
        with turn:
            if method == "PUT" and f"{folder}/log/" in path and rivals:
                shop.table("t").upsert({"id": [1], "n": [rivals.pop()]})
        return forward()

    slow = ll.open(uri, proxy(overtake), via="direct", hedge=False)
    slow.sql(f"INSERT OR REPLACE INTO t SELECT id, 9 FROM {source}")
    assert not rivals
    assert shop.table("t").scan().to_arrow().to_pylist() == [{"id": 1, "n": 9}]


@pytest.mark.parametrize(
    "write",
    [
        "MERGE INTO lines USING v ON lines.id = v.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
        "INSERT OVERWRITE lines SELECT id, 0 FROM v",
        "CREATE OR REPLACE TABLE lines AS SELECT id FROM v",
    ],
)
def test_a_refused_write_does_not_start_again_because_its_view_was_saved_again(
    shop, overtaken, write
):
    view = "CREATE OR REPLACE VIEW v AS SELECT id FROM orders"
    shop.sql(view)
    rival = f"DELETE FROM orders; {view}; UPDATE lines SET id = 8 WHERE id = 9"
    with pytest.raises(ll.ConflictError):
        overtaken(write, lambda: shop.sql(rival))
    assert ids(shop.table("lines").scan()) == [1, 8]
