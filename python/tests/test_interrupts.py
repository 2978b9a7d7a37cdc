"""Ctrl-C stops a query's work, whoever is reading its rows."""

import pytest
from child import output

PROGRAM = """
import duckdb, polars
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
    "polars": (LOOP, "polars.DataFrame(rows)"),
}


@pytest.mark.parametrize("case", CASES)
def test_ctrl_c_stops_the_work(case):
    assert output(PROGRAM, *CASES[case]) == "100000"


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
