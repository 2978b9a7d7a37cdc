"""SQL from Python and from the command. `crates/sql/tests` has the language itself."""

import os
import pty
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import command, ids, rows, run_json


def values(result):
    return [tuple(row.values()) for row in result.to_arrow().to_pylist()]


def test_a_write_is_made_at_once_and_a_query_keeps_its_versions(lake, table):
    table.append(rows(1, 2, 3))
    before = lake.sql("SELECT id FROM shipments")
    report = lake.sql("DELETE FROM shipments WHERE kg > 15")
    assert ids(table.scan()) == [1]
    assert values(report) == values(report) == [(2, 2)]
    assert ids(before) == ids(before) == [1, 2, 3]
    assert (table.version(), table.history()[0].operation) == (2, "delete")


def test_time_travel_by_time_and_by_snapshot(lake, table):
    first, snapshot = table.append(rows(1)), lake.snapshot()
    table.append(rows(2))
    then = first.timestamp.isoformat()
    assert ids(lake.sql(f"SELECT id FROM shipments TIMESTAMP AS OF '{then}'")) == [1]
    assert ids(snapshot.sql("SELECT id FROM shipments")) == [1]
    with pytest.raises(ll.InvalidInputError, match="only be read"):
        snapshot.sql("DELETE FROM shipments")


def test_statements_skip_the_files_that_they_do_not_need(lake, table):
    table.append(rows(1, 2))
    table.commit([table.stage(rows(8, 9))])
    os.remove(*table.scan(where="id > 5").files())
    lake.sql("UPDATE shipments SET kg = 0 WHERE id = 1; DELETE FROM shipments WHERE id = 2")
    lake.sql("""
        MERGE INTO shipments t USING (SELECT 1 AS id) s ON t.id = s.id AND t.id < 5
        WHEN MATCHED THEN UPDATE SET kg = kg + 1 WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)
    """)
    assert values(lake.sql("SELECT id, kg FROM shipments WHERE id < 5")) == [(1, 1)]
    with pytest.raises(ll.CorruptError):
        lake.sql("SELECT kg FROM shipments").to_arrow()


@pytest.mark.parametrize("value", ["id - 1", "-id", "9223372036854775807 + 1"])
def test_an_update_stores_no_integer_that_wrapped_around(table, value):
    table.append(rows(-(2**63)))
    with pytest.raises(ll.InvalidInputError, match="verflow"):
        table.update({"id": value})


def test_a_large_file_is_shared_out_without_its_dead_rows(lake):
    count = 1_200_000
    noise = pa.Array.from_buffers(
        pa.binary(32), count, [None, pa.py_buffer(os.urandom(32 * count))]
    )
    data = pa.table({"id": pa.array(range(count)), "noise": noise})
    lake.create_table("t", data.schema).append(data)
    lake.sql(f"DELETE FROM t WHERE id IN (1, {count - 1})")
    total = count * (count - 1) // 2 - count
    assert values(lake.sql("SELECT count(*), sum(id) FROM t")) == [(count - 2, total)]


def test_sql_shares_a_transaction_with_calls(lake, table):
    with lake.transaction() as transaction:
        transaction.table(table).append(rows(1, 2))
        transaction.sql("DELETE FROM shipments WHERE id = 1")
        with pytest.raises(ll.InvalidInputError):
            transaction.sql("COMMIT")
        assert table.version() == 0
    assert ids(table.scan()) == [2]


def test_a_script_that_would_leave_a_transaction_open_runs_nothing(lake, table):
    with pytest.raises(ll.InvalidInputError, match="COMMIT"):
        lake.sql("DELETE FROM shipments; BEGIN; DELETE FROM shipments")
    assert table.version() == 0


def test_no_query_sees_half_a_transfer_and_none_is_lost(lake):
    lake.sql("CREATE TABLE a (n INT); CREATE TABLE b (n INT)")
    lake.sql("INSERT INTO a VALUES (0); INSERT INTO b VALUES (0)")

    def transfer():
        saved = 0
        while saved < 5:
            try:
                lake.sql("BEGIN; UPDATE a SET n = n - 1; UPDATE b SET n = n + 1; COMMIT")
                saved += 1
            except ll.ConflictError:
                pass

    with ThreadPoolExecutor() as pool:
        tellers = [pool.submit(transfer) for _ in range(3)]
        while not all(teller.done() for teller in tellers):
            assert values(lake.sql("SELECT a.n + b.n FROM a, b")) == [(0,)]
    assert values(lake.sql("SELECT a.n AS a, b.n AS b FROM a, b")) == [(-15, 15)]


def test_the_command_takes_an_argument_or_its_input(folder, table):
    insert = "INSERT INTO shipments (id) VALUES (1)"
    assert run_json("--lake", folder, "sql", insert) == [{"rows": 1, "version": 1}]
    script = b"BEGIN; DELETE FROM shipments; SELECT nothing; COMMIT;"
    done = subprocess.run([command(), "--lake", folder, "sql"], input=script, capture_output=True)
    assert (done.returncode, ids(table.scan())) == (2, [1])


def test_the_prompt_outlives_errors_and_never_commits_past_one(folder, table):
    keyboard, terminal = pty.openpty()
    lines = [
        "BEGIN; INSERT INTO shipments (id) VALUES (1);",
        "SELEKT;",
        "COMMIT;",
        "INSERT INTO shipments (id, depot)",
        "VALUES (2, 'a;b');",
        "BEGIN; DELETE FROM shipments;",
        "\x04",
    ]
    os.write(keyboard, "\n".join(lines).encode())
    done = subprocess.run(
        [command(), "--lake", folder, "sql"],
        stdin=terminal,
        capture_output=True,
        env=os.environ | {"TERM": "dumb"},
    )
    assert b"nothing was saved" in done.stderr and b"rolled back" in done.stderr
    assert (done.returncode, ids(table.scan())) == (0, [2])


def test_tpch_gives_duckdbs_answers():
    script = Path(__file__).parents[3] / "bench/tpch.py"
    options = ["--scale", "0.02", "--repeats", "1", "--no-baseline"]
    subprocess.run([sys.executable, script, *options], check=True)


def test_a_join_holds_its_smaller_side(lake):
    lake.sql("CREATE TABLE big (n BIGINT); CREATE TABLE small (n BIGINT)")
    lake.sql("INSERT INTO big SELECT * FROM range(1000); INSERT INTO small VALUES (1)")
    plan = dict(values(lake.sql("EXPLAIN SELECT * FROM big JOIN small USING (n)")))["physical_plan"]
    assert plan.index("table=small") < plan.index("table=big")
