"""SQL and data frames against the store cluster, beside native writers in another handle."""

import contextlib
import threading

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows
from engines import racing


@pytest.fixture
def uri(shared_cluster, tmp_path):
    return f"s3://corvid/{tmp_path.name}"


def until_saved(write):
    while True:
        with contextlib.suppress(ll.ConflictError):
            return write()


def one(result):
    [row] = result.to_arrow().to_pylist()
    return tuple(row.values())


def test_no_update_is_lost_and_no_query_sees_half_a_transfer(uri):
    lake, native = ll.open(uri), ll.open(uri)
    lake.sql("""CREATE TABLE a (id BIGINT PRIMARY KEY, kg BIGINT) AS VALUES (1, 1000), (2, 0);
                CREATE TABLE b (PRIMARY KEY (id)) AS SELECT id, kg * 0 AS kg FROM a""")

    def natively():
        with native.transaction() as transaction:
            transaction.table("a").update({"kg": "kg - 1"}, "id = 1")
            transaction.table("b").update({"kg": "kg + 1"}, "id = 1")

    turn = threading.Lock()

    def rival(n):
        with turn:
            until_saved(natively)
        if n % 4 == 3:
            native.table("b").compact()

    transfer = """BEGIN;
        UPDATE a SET kg = kg - 10 WHERE id = 1;
        MERGE INTO b USING (VALUES (1, 10)) AS s (id, kg) ON b.id = s.id
            WHEN MATCHED THEN UPDATE SET kg = b.kg + s.kg;
        COMMIT"""

    def race_to_transfer():
        for _ in range(10):
            with contextlib.suppress(ll.ConflictError):
                return lake.sql(transfer)
        # Nothing promises a slow transaction a win over a quick one, so the rival waits once.
        with turn:
            return lake.sql(transfer)

    totals = "SELECT (SELECT sum(kg) FROM a) AS a, (SELECT sum(kg) FROM b) AS b"
    transfers = 0
    with racing(rival) as done:
        while transfers < 5 or len(done) < 5:
            race_to_transfer()
            transfers += 1
            acknowledged = 10 * transfers + len(done)
            a, b = one(lake.sql(totals))
            assert a + b == 1000
            assert b >= acknowledged
    assert one(lake.sql(totals))[1] == 10 * transfers + len(done)


def test_definitions_and_frames_beside_appends(uri):
    lake, native = ll.open(uri), ll.open(uri).create_table("t", SCHEMA)
    native.append(rows(-1, -2, -3))
    with racing(lambda n: native.append(rows(n))) as done:
        lake.sql("ALTER TABLE t ADD COLUMN note TEXT; DELETE FROM t WHERE id = -2")
        lake.sql("INSERT INTO t (id, note) VALUES (-4, 'new'); CREATE TABLE u AS SELECT * FROM t")
        scan = lake.table("t").scan()
        assert sorted(scan.to_lazy_polars().collect()["id"]) == ids(scan)
        assert sorted(id for (id,) in scan.to_duckdb().project("id").fetchall()) == ids(scan)
    assert ids(lake.sql("SELECT id FROM t")) == [-4, -3, -1, *done]
    copied = ids(lake.table("u").scan())
    assert copied == [-4, -3, -1, *done[: len(copied) - 3]]
