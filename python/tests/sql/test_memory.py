"""What needs more memory than the process may have spills or is refused, and the process lives."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from child import answer, output
from conftest import command

# 800 MB, of which the process may hold 600.
NOTES = "(SELECT value AS id, repeat('x', 2000) || value AS note FROM range(400000))"
ROOM = 600
ROWS = 400_000


def test_a_large_number_takes_no_memory():
    assert answer("SELECT DISTINCT s FROM t ORDER BY s LIMIT 2147483647") == "a"
    digest = "SELECT approx_percentile_cont(kg, 0.5, {}) FROM t"
    assert answer(digest.format(200)) == "1.0"
    assert "centroids" in answer(digest.format(99999999999))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT repeat('x', 2000000000)",
        "SELECT lpad(s, 2000000000) FROM t, range(100)",
        "SELECT array_repeat(kg, 2000000000) FROM t",
        f"SELECT * FROM {NOTES}",
        f"SELECT max(note), max(n) FROM (SELECT note, count(*) OVER () AS n FROM {NOTES})",
        "WITH s0 AS (SELECT s FROM t)"
        + "".join(f", s{n + 1} AS (SELECT s || s AS s FROM s{n})" for n in range(40))
        + " SELECT s = 'a' FROM s40",
    ],
    ids=["repeat", "lpad", "array_repeat", "result", "window", "doubled text"],
)
def test_what_cannot_spill_is_refused(sql):
    assert "more memory" in answer(sql, ROOM)


LONG = "repeat('y', 100000)"
LONGER = "repeat('y', 10000000)"
MULTIPLIED = {
    "array_to_string": f"array_to_string(array_repeat(s, 100000), {LONG}) FROM t",
    "its nulls": f"array_to_string(array_repeat(nullif(s, s), 100000), '', {LONG}) FROM t",
    "regexp_replace": f"regexp_replace(repeat(s, 100000), 'a', {LONG}, 'g') FROM t",
    "its groups": r"regexp_replace(repeat(s, 100000), '(.*)', repeat('\1', 100000)) FROM t",
    "replace": f"replace(repeat(s, 100000), 'a', {LONG}) FROM t",
    "regexp_match": f"regexp_match({LONGER} || s, repeat('(', 200) || '.*' || repeat(')', 200))"
    " FROM t",
    "array_replace_all": f"array_replace_all(array_repeat(s, 100000), s, {LONG}) FROM t",
    "array_resize": f"array_resize([s], 100000, {LONG}) FROM t",
    "concat_ws": f"concat_ws({LONGER}{', s' * 200}) FROM t",
    "range": "range(kg, 4000000000) FROM t",
    "generate_series": "generate_series(now(), now() + INTERVAL '230 years', INTERVAL '1 second')",
    "days": "generate_series(DATE '0001-01-01', DATE '9000-01-01' + value, INTERVAL '1 day')"
    " FROM range(999)",
    "string_agg": f"string_agg(value::TEXT, {LONGER}) FROM range(8000)",
    "constant": f"value, {LONGER} FROM range(8000)",
    "concat": f"length(concat({LONGER}, value)) FROM range(8000)",
    "joined": f"length({LONGER} || value) FROM range(8000)",
    "appended": "cardinality(array_append(range(1000000), value)) FROM range(8000)",
    "fixed width": "arrow_cast(nullif(s, s)::BYTEA, 'FixedSizeBinary(2000000000)') FROM t",
    "compared": "value > ALL (range(1000000)) FROM range(8000)",
}


@pytest.mark.parametrize("case", MULTIPLIED)
def test_text_that_is_multiplied_by_text_is_refused(case):
    assert "more memory" in answer(f"SELECT {MULTIPLIED[case]}", ROOM)


@pytest.mark.parametrize(
    ("start", "part", "count"),
    [
        ("SELECT 1", " UNION ALL SELECT 1", 60_000),
        ("SELECT 1", "; COMMIT", 200_000),
        ("VALUES (1)", ",(1)", 500_000),
    ],
    ids=["unions", "statements", "rows"],
)
def test_text_that_is_too_long_to_parse_is_refused(start, part, count):
    assert "too long for the memory" in answer(start + part * count, ROOM)


def test_a_long_value_that_is_not_multiplied_is_not_refused():
    text = "repeat(s, 100000) || 'b'"
    lengths = f"length(replace({text}, 'b', {LONG})), length(regexp_replace({text}, 'a', {LONG}))"
    assert answer(f"SELECT {lengths} FROM t", ROOM) == "200000 200000"
    tests = f"value::TEXT = {LONGER} OR array_has(range(1000000), -value)"
    assert answer(f"SELECT count(*) FROM range(100) WHERE {tests}", ROOM) == "1"


def test_a_statement_is_refused_if_the_program_has_taken_the_memory():
    assert "more memory" in answer("SELECT 1", 100)


def test_statements_go_on_after_one_was_refused():
    long, short = (
        f"SELECT length({it}) FROM {NOTES}" for it in ("string_agg(note, '')", "max(note)")
    )
    lines = output("allow(900); [*map(answer, sys.argv[1:])]", long, short).splitlines()
    assert "more memory" in lines[0]
    assert lines[1:] == ["2005"]


@pytest.mark.parametrize("room", [540, 560, 580, 780, 820, 860, 1320, 1350, 1380])
def test_an_aggregate_that_doubles_its_buffers_is_refused_in_time_and_frees_them(room):
    long, short = (
        f"SELECT length({it}) FROM {NOTES}" for it in ("string_agg(note, '')", "max(note)")
    )
    program = f"allow({room}); [*map(answer, sys.argv[1:])]"
    *refusals, last = output(program, long, long, long, short).splitlines()
    assert ["more memory" in it for it in refusals] == [True] * 3
    assert last == "2005"


def test_a_sort_spills():
    program = f"""
        allow({ROOM + 400})
        last = None
        for batch in lake.sql(sys.argv[1]).to_batches():
            ids = batch["id"].to_pylist()
            assert ids == list(range(ids[0], ids[0] - len(ids), -1)) and last in (None, ids[0] + 1)
            last = ids[-1]
        print(last)
    """
    assert output(program, f"SELECT * FROM {NOTES} ORDER BY id DESC") == "0"


def test_a_join_spills():
    join = f"{NOTES} a FULL JOIN {NOTES} b ON a.id = b.id + 1"
    sql = f"SELECT count(*), count(a.note), count(b.note), sum(a.id - b.id) FROM {join}"
    assert answer(sql, ROOM + 400) == f"{ROWS + 1} {ROWS} {ROWS} {ROWS - 1}"


@pytest.mark.parametrize("skew", [0, 1_000_000])
def test_long_repeated_text_is_read_in_short_batches(lake, tmp_path, skew):
    picks = pa.array([0] * 5000 + [1] * skew, pa.int32())
    notes = pa.DictionaryArray.from_arrays(picks, ["x" * 40_000, ""])
    pq.write_table(pa.table({"note": notes}), tmp_path / "old.parquet", store_schema=False)
    lake.import_files("t", str(tmp_path / "old.parquet"))
    batches = [(it.num_rows, it.nbytes) for it in lake.table("t").scan().to_batches()]
    assert sum(rows for rows, _ in batches) == len(picks)
    assert max(size for _, size in batches) < 70 << 20


def write_lists(path, ends):
    notes = pa.DictionaryArray.from_arrays(pa.array([0] * ends[-1], pa.int32()), ["x" * 100_000])
    lists = pa.ListArray.from_arrays(pa.array(ends, pa.int32()), notes)
    pq.write_table(pa.table({"notes": lists}), path, store_schema=False)
    return str(path)


def test_lists_of_long_text_are_read_in_short_batches_though_most_are_empty(lake, tmp_path):
    lake.import_files(
        "t", write_lists(tmp_path / "old.parquet", [0] * 20_000 + [*range(0, 3001, 20)])
    )
    batches = [(it.num_rows, it.nbytes) for it in lake.table("t").scan().to_batches()]
    assert sum(rows for rows, _ in batches) == 20_150
    assert max(size for _, size in batches) < 70 << 20


def test_a_row_that_no_batch_can_hold_is_not_imported(tmp_path):
    program = """
        allow(1500)
        try:
            ll.open(sys.argv[1]).import_files("notes", sys.argv[2])
        except ll.InvalidInputError as error:
            print(error)
    """
    assert "2 GiB" in output(
        program, tmp_path / "lake", write_lists(tmp_path / "old.parquet", [0, 40_000])
    )


def test_the_sorts_of_a_compaction_share_their_memory(lake, folder):
    notes = pa.array(["x" * 20_000]).take([0] * 3000)
    rows = pa.table({"id": range(3000, 0, -1), "note": notes})
    schema = rows.schema.append(pa.field("day", pa.int64()))
    table = lake.create_table("t", schema, partition_by=["day"])
    for day in range(16):
        table.append(rows.append_column("day", pa.array([day] * len(rows))))
    # A child's peak starts at its parent's size, so the parent is a small one.
    program = """
        import subprocess
        subprocess.run(sys.argv[1:], check=True, capture_output=True)
        print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)
    """
    peak = output(program, command(), "--lake", folder, "compact", "t", "--sort-by", "id")
    assert int(peak) < 800


@pytest.mark.parametrize("length", [1_000_000, 10_000_000])
def test_an_import_of_very_long_text_leaves_no_gaps_in_the_heap(tmp_path, length):
    picks = pa.array([0] * (4_000_000_000 // length), pa.int32())
    notes = pa.table({"note": pa.DictionaryArray.from_arrays(picks, ["x" * length])})
    pq.write_table(notes, tmp_path / "old.parquet", store_schema=False)
    program = f"""
        allow({ROOM})
        lake = ll.open(sys.argv[1])
        lake.import_files("notes", sys.argv[2])
        print(sum(len(batch) for batch in lake.table("notes").scan().to_batches()))
    """
    assert output(program, tmp_path / "lake", tmp_path / "old.parquet") == str(len(picks))
