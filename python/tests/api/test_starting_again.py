"""A statement that others overtake is right at its own version, or refused."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import ledgerline as ll
import pyarrow as pa
import pytest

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


@pytest.mark.parametrize("source_moves", [False, True])
@pytest.mark.parametrize("write", ["append", "upsert"])
def test_a_statement_is_redone_after_a_transaction_that_only_read_its_source(
    uri, proxy, write, source_moves
):
    other = ll.open(uri)
    other.sql("CREATE TABLE a (id INT PRIMARY KEY); INSERT INTO a VALUES (1)")
    other.sql("CREATE TABLE s AS SELECT * FROM (VALUES (1), (2)) z(id)")
    rivals, turn = [other.transaction("serializable")], threading.Lock()

    def overtake(method, path, forward):
        with turn:
            if method == "PUT" and "/log/" in path and rivals:
                with rivals.pop() as rival:
                    rival.table("s").scan().count()
                    getattr(rival.table("a"), write)({"id": [2 if write == "append" else 1]})
                if source_moves:
                    other.table("s").append({"id": [3]})
        return forward()

    lake = ll.open(uri, storage_options=proxy(overtake), hedge=False)
    lake.sql("DELETE FROM a WHERE id IN (SELECT id FROM s)")
    assert not rivals
    assert other.table("a").scan().count() == 0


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
