"""A script stops at its first error, and that error tells the truth about what was saved."""

import os
import signal
import subprocess
import threading

import ledgerline as ll
import pytest
from conftest import command, ids, rows, wait_until
from gateway import gateway, s3_error

INSERT = "INSERT INTO shipments (id) VALUES (1)"
FAILING = [
    "DELETE FROM nowhere",
    "CREATE TABLE shipments (id INT)",
    "INSERT INTO shipments (id) VALUES (NULL)",
    "SELECT 1 / (id - 1) FROM shipments; SELECT 1",
    "BEGIN; DELETE FROM shipments; DELETE FROM nowhere; COMMIT",
]


@pytest.mark.parametrize("failing", FAILING)
def test_an_error_after_a_saved_statement_says_so(lake, table, failing):
    with pytest.raises(ll.IndeterminateError, match="taken effect"):
        lake.sql(f"{INSERT}; {failing}")
    assert ids(table.scan()) == [1]


def test_it_says_which_statement_failed(lake, table):
    with pytest.raises(ll.IndeterminateError, match="statement 3: "):
        lake.sql(f"{INSERT}; UPDATE shipments SET kg = 1; DELETE FROM nowhere; {INSERT}")


def test_so_does_the_error_of_a_last_query_that_is_fetched_later(lake, table):
    with pytest.raises(ll.IndeterminateError, match="taken effect"):
        lake.sql(f"{INSERT}; SELECT 1 / (id - 1) FROM shipments").to_arrow()


@pytest.mark.parametrize("failing", [*FAILING, "SELECT 1 / (id - 1) FROM shipments"])
def test_so_does_the_commands_exit_code(folder, table, failing):
    run = [command(), "--lake", folder, "sql", f"{INSERT}; {failing}"]
    assert subprocess.run(run, capture_output=True).returncode == 11
    assert ids(table.scan()) == [1]


def test_ctrl_c_between_two_writes_gives_no_id_that_would_pass_for_both(folder, table):
    endless = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 1"
    run = [command(), "--lake", folder, "sql", f"{INSERT}; {endless}; {INSERT}"]
    with subprocess.Popen(run, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: table.version() == 1)
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 11
        finally:
            process.kill()


@pytest.mark.parametrize("before", ["SELECT 1", "BEGIN; COMMIT", f"BEGIN; {INSERT}; ROLLBACK"])
def test_an_error_with_nothing_saved_keeps_its_kind(lake, table, before):
    with pytest.raises(ll.NotFoundError):
        lake.sql(f"{before}; DELETE FROM nowhere")


def test_a_query_that_fails_stops_the_commit_after_it(lake, table):
    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError, match="zero"):
        lake.sql("BEGIN; SELECT 1 / (id - 1) FROM shipments; DELETE FROM shipments; COMMIT")
    assert ids(table.scan()) == [1]


@pytest.mark.parametrize(
    ("rest", "error"), [(INSERT, ll.IndeterminateError), ("SELECT 1", ll.CommitUnknownError)]
)
def test_an_id_to_resolve_is_given_only_if_it_speaks_for_the_whole_script(
    shared_cluster, tmp_path, rest, error
):
    uri, claims = f"s3://corvid/{tmp_path.name}", []
    ll.open(uri).create_table("shipments", rows().schema)

    def lose_the_log(method, path, forward):
        if method == "PUT" and "/log/" in path:
            claims.append(path)
        return s3_error(503, "ServiceUnavailable") if claims else forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], lose_the_log) as url:
        options = {"aws_endpoint": url}
        lake = ll.open(uri, storage_options=options, timeout=4, via="direct")
        with pytest.raises(error):
            lake.sql(f"{INSERT}; {rest}")


@pytest.mark.parametrize("second", ["b", "view_of_b"])
def test_a_transaction_may_copy_two_busy_tables_in_turn(uri, proxy, second):
    lake = ll.open(uri)
    lake.sql("""CREATE TABLE a AS SELECT 1 AS id; CREATE TABLE b AS SELECT 10 AS id;
        CREATE TABLE copies (id BIGINT); CREATE VIEW view_of_b AS SELECT id FROM b""")
    folder, turn = lake.table("b").append({"id": [20]}).id.split("-")[0], threading.Lock()
    due = ["INSERT INTO a VALUES (2); INSERT INTO b VALUES (30)"]

    def append_to_both(method, path, forward):
        with turn:
            if folder in path and due:
                lake.sql(due.pop())
        return forward()

    copies = f"INSERT INTO copies SELECT * FROM a; INSERT INTO copies SELECT * FROM {second}"
    ll.open(uri, proxy(append_to_both)).sql(f"BEGIN; {copies}; COMMIT")
    assert not due
    assert ids(lake.table("copies").scan()) == [1, 2, 10, 20, 30]
