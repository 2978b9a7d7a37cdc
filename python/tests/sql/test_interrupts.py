"""Ctrl-C stops a query's work, whoever is reading its rows."""

import pytest
from child import output

PROGRAM = """
import duckdb, polars
duckdb.sql("SET enable_progress_bar = false")
signal.signal(signal.SIGINT, signal.default_int_handler)
def press():
    # Only the query takes this much.
    while time.process_time() < start + 1:
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGINT)
rows = lake.sql(sys.argv[1])
start = time.process_time()
threading.Thread(target=press, daemon=True).start()
try:
    try:
        eval("lambda: " + sys.argv[2])()
    except Exception as error:
        # The library's own error may come first, or alone.
        assert "interrupted" in str(error).lower(), error
        time.sleep(0)
except KeyboardInterrupt:
    pass
while True:
    before = time.process_time()
    time.sleep(0.5)
    if time.process_time() - before < 0.005:
        break
answer("SELECT count(*) FROM range(100000) GROUP BY value < 0")
"""
PAIRS = "SELECT count(*) FROM range(3000000) a, range(3000000) b"
LOOP = PAIRS + " WHERE a.value + b.value < 0"
CASES = {
    "loop": (LOOP, "rows.to_arrow()"),
    "hash": (LOOP + " AND a.value % 2 = b.value % 2", "rows.to_arrow()"),
    "cross": (PAIRS.replace("count(*)", "max(a.value + b.value)"), "rows.count()"),
    "pyarrow": (LOOP, "pa.table(rows)"),
    "endless": ("SELECT 1 FROM range(9000000000000000) WHERE value % 8192 = 0", "pa.table(rows)"),
    "duckdb": (LOOP, "duckdb.from_arrow(rows).fetchall()"),
    "batches": (LOOP, "duckdb.from_arrow(rows.to_batches()).fetchall()"),
    "polars": (LOOP, "polars.DataFrame(rows)"),
}


@pytest.mark.parametrize("case", CASES)
def test_ctrl_c_stops_the_work(case):
    assert output(PROGRAM, *CASES[case]) == "100000"


def test_ctrl_c_ends_a_call_that_is_still_planning():
    program = """
        signal.signal(signal.SIGINT, signal.default_int_handler)
        def press():
            while time.process_time() < start + 1:
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGINT)
        windows = (f"sum(kg) OVER (ORDER BY kg + {n})" for n in range(1500))
        start = time.process_time()
        threading.Thread(target=press, daemon=True).start()
        try:
            lake.sql(f"SELECT {', '.join(windows)} FROM t").to_arrow()
        except KeyboardInterrupt:
            print(time.process_time() - start)
        answer("SELECT kg FROM t")
    """
    seconds, answer = output(program).split()
    assert float(seconds) < 3
    assert answer == "1"


def test_a_press_that_was_handled_leaves_a_stream_alone():
    program = """
        signal.signal(signal.SIGINT, signal.default_int_handler)
        reader = pa.RecordBatchReader.from_stream(lake.sql("SELECT * FROM range(100000)"))
        count = reader.read_next_batch().num_rows
        try:
            os.kill(os.getpid(), signal.SIGINT)
            time.sleep(1)
        except KeyboardInterrupt:
            time.sleep(0.2)
        print(count + reader.read_all().num_rows)
    """
    assert output(program) == "100000"


def test_a_press_that_was_handled_leaves_a_stream_alone_for_a_library_s_thread():
    program = """
        from pyarrow.dataset import Scanner
        signal.signal(signal.SIGINT, signal.default_int_handler)
        reader = pa.RecordBatchReader.from_stream(lake.sql("SELECT * FROM range(500000)"))
        count = reader.read_next_batch().num_rows
        try:
            os.kill(os.getpid(), signal.SIGINT)
            time.sleep(1)
        except KeyboardInterrupt:
            time.sleep(0.2)
        print(count + Scanner.from_batches(reader).to_table().num_rows)
    """
    assert output(program) == "500000"


@pytest.mark.parametrize(
    "handlers",
    [
        "signal.signal(signal.SIGINT, stop)",
        "signal.signal(signal.SIGINT, signal.SIG_IGN); signal.signal(sent := 15, stop)",
        "signal.signal(signal.SIGINT, print); signal.signal(sent := 15, stop)",
    ],
    ids=["own", "ignored", "another"],
)
def test_a_program_s_own_handler_runs_once_and_its_exception_arrives(handlers):
    program = """
        calls, sent = [], signal.SIGINT
        def stop(*_):
            calls.append(1)
            raise KeyboardInterrupt
        def press():
            while time.process_time() < start + 1:
                time.sleep(0.01)
            os.kill(os.getpid(), sent)
        exec(sys.argv[2])
        pa.table(lake.sql("SELECT 1"))
        rows, start = lake.sql(sys.argv[1]), time.process_time()
        threading.Thread(target=press, daemon=True).start()
        try:
            try:
                pa.table(rows)
            except pa.ArrowException:
                time.sleep(0)
        except KeyboardInterrupt:
            print(len(calls))
    """
    assert output(program, LOOP, handlers) == "1"


@pytest.mark.xfail(
    reason="the handler cannot run, so nothing says what one press means",
    raises=pytest.RaisesExc(AssertionError, match="the query ran on"),
    strict=False,
)
def test_a_program_s_own_handler_stops_what_duckdb_pulls():
    program = """
        import duckdb
        signal.signal(signal.SIGINT, lambda *_: sys.exit(0))
        def press():
            while time.process_time() < start + 1:
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGINT)
            while time.process_time() < start + 5:
                time.sleep(0.01)
            os.write(2, b"the query ran on")
            os._exit(1)
        rows, start = lake.sql(sys.argv[1]), time.process_time()
        threading.Thread(target=press, daemon=True).start()
        signal.alarm(120)
        duckdb.connect(config={"threads": 8}).from_arrow(rows).fetchall()
    """
    output(program, LOOP)


PRESSED = """
    import duckdb
    duckdb.sql("SET enable_progress_bar = false")
    def press():
        for count in range(1, int(sys.argv[2]) + 1):
            while time.process_time() < start + count / 2:
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGINT)
    duckdb.from_arrow(lake.sql("SELECT 1")).fetchall()
    exec(sys.argv[3])
    stream = pa.RecordBatchReader.from_stream(lake.sql(sys.argv[1]))
    exec(sys.argv[4])
    start = time.process_time()
    threading.Thread(target=press, daemon=True).start()
    signal.alarm(120)
    print(*duckdb.from_arrow(stream).fetchone())
    signal.signal(signal.SIGINT, signal.SIG_IGN)
"""
STOPPING = "signal.signal(signal.SIGINT, lambda *_: os._exit(0))"


@pytest.mark.parametrize("later", ["", STOPPING])
def test_a_second_press_stops_what_duckdb_pulls_under_a_program_s_own_handler(later):
    assert output(PRESSED, LOOP, 2, STOPPING, later) == ""


def test_one_press_that_a_program_s_own_handler_takes_stops_nothing():
    ignoring = "signal.signal(signal.SIGINT, lambda *_: None)"
    assert output(PRESSED, LOOP.replace("3000000", "5000"), 1, ignoring, "") == "0"


@pytest.mark.parametrize("reader", ["rows.to_batches()", "pa.RecordBatchReader.from_stream(rows)"])
def test_a_program_may_end_while_a_library_reads_ahead(reader):
    program = """
        from pyarrow.dataset import Scanner
        rows = lake.sql("SELECT * FROM range(9000000000000000) WHERE value < 20000")
        ahead = Scanner.from_batches(eval(sys.argv[1])).to_reader()
        print(ahead.read_next_batch().num_rows > 0)
        signal.alarm(60)
    """
    assert output(program, reader) == "True"
