"""How often ordinary SQL jobs land beside streams, and how long they take with no rival."""

import statistics
import tempfile
import threading
import time

import ledgerline as ll

SETUP = """
    CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT);
    CREATE TABLE s AS SELECT value AS id, value AS kg FROM range(1000);
    INSERT INTO t SELECT * FROM s;
    CREATE TABLE report AS SELECT * FROM s;
    CREATE VIEW v AS SELECT id, kg FROM s WHERE kg >= 0"""
MERGE = """MERGE INTO t USING v ON t.id = v.id
    WHEN MATCHED THEN UPDATE SET kg = t.kg + 1 WHEN NOT MATCHED THEN INSERT *"""
JOBS = {
    "query of a view": "SELECT count(*) FROM v",
    "merge from a view": MERGE,
    "insert with a key": "INSERT INTO t SELECT id + 1000000 * ({n} + 1), kg FROM s WHERE id < 9",
    "upsert from a view": "INSERT OR REPLACE INTO t SELECT * FROM v",
    "upsert from a quiet table": "INSERT OR REPLACE INTO t SELECT * FROM report",
    "overwrite": "INSERT OVERWRITE report SELECT * FROM v",
    "replace": "CREATE OR REPLACE TABLE report AS SELECT * FROM v",
    "transaction": "BEGIN; INSERT INTO report SELECT * FROM v; DELETE FROM report "
    "WHERE id IN (SELECT id FROM v); COMMIT",
}
STREAM = [
    "INSERT INTO s VALUES (1000 + {n}, 1)",
    "INSERT OR REPLACE INTO t VALUES ({n} % 1000, 5)",
    "DELETE FROM t WHERE kg < 0",
]


def stream(uri, stop):
    lake, n = ll.open(uri), 0
    while not stop.wait(0.01):
        lake.sql(STREAM[n % len(STREAM)].format(n=n))
        n += 1


def run(job, is_busy, count=15):
    with tempfile.TemporaryDirectory() as folder:
        lake, stop, times = ll.open(folder, create=True), threading.Event(), []
        lake.sql(SETUP)
        rival = threading.Thread(target=stream, args=[folder, stop])
        if is_busy:
            rival.start()
        for n in range(count):
            began = time.monotonic()
            try:
                lake.sql(job.format(n=n)).to_arrow()
                times.append(time.monotonic() - began)
            except ll.ConflictError:
                pass
        stop.set()
        if is_busy:
            rival.join()
        return f"{len(times)}/{count}" if is_busy else f"{statistics.median(times) * 1000:.0f} ms"


for name, job in JOBS.items():
    print(f"| {name} | {run(job, False)} | {run(job, True)} |", flush=True)
