"""A short statement is planned in bounded time, and no type or name overflows the stack."""

import struct
import subprocess

import ledgerline as ll
import pyarrow as pa
import pytest
from child import answer, output
from conftest import command


def nest(form, value="kg", levels=22):
    for _ in range(levels):
        value = form.format(value)
    return value


def steps(form, last="SELECT * FROM s30 WHERE kg > 0"):
    named = "".join(f", s{n + 1} AS ({form.format(f's{n}')})" for n in range(30))
    return f"WITH s0 AS (SELECT kg FROM t){named} {last}"


DOUBLED = "SELECT kg + kg AS kg FROM {0}"
SHORT = {
    "coalesce": (f"SELECT {nest('coalesce({}, 1 / (kg - 1))')} FROM t", "1"),
    "coalesce of a sum": (f"SELECT {nest('coalesce({} + 1, 0)')} FROM t", "23"),
    "coalesce of nulls": (
        f"SELECT {nest('coalesce(nullif({}, 5) + 1, 1)', levels=12)} FROM t",
        "3",
    ),
    "coalesce in where": (nest("coalesce({} + 1, 0)") + " = 23", "1 True a"),
    "coalesce that computes": (f"SELECT {nest('coalesce({} + 1, kg * 2)')} FROM t", "23"),
    "another name": (f"SELECT {nest('ifnull({}, 0)', levels=30)} FROM t", "1"),
    "a key within calls": (
        f"SELECT {nest('abs({})', 'length(s)', 6)} FROM t GROUP BY length(s)",
        "1",
    ),
    "between": (f"SELECT {nest('({} BETWEEN b AND b)', 'b')} FROM t", "True"),
    "casts": (f"SELECT {nest('({} IN (1, 2))::INT')} FROM t", "1"),
    "case": (f"SELECT {nest('CASE WHEN {} > 0 THEN kg END', levels=30)} FROM t", "1"),
    "case of numbers": (f"SELECT {nest('CASE WHEN {} THEN kg END', levels=6)} FROM t", "1"),
    "condition": (steps(DOUBLED), str(2**30)),
    "limit": (steps(DOUBLED, "SELECT * FROM s30 ORDER BY kg LIMIT 1"), str(2**30)),
    "groups": (steps(DOUBLED + " GROUP BY kg + kg"), str(2**30)),
    "unions": (steps("SELECT kg FROM {0} UNION SELECT kg FROM {0}"), "1"),
    "subqueries": (steps("SELECT (SELECT kg FROM {0}) + (SELECT -kg FROM {0}) + 1 AS kg"), "1"),
}


@pytest.mark.parametrize("case", SHORT)
def test_planning_does_not_double_with_each_step(case):
    sql, expected = SHORT[case]
    assert answer(sql) == expected


@pytest.mark.parametrize("levels", [3, 5, 8, 30])
def test_a_fallback_that_is_not_needed_cannot_fail(levels):
    value = nest("coalesce({}, kg * 2) + 1", levels=levels)
    assert answer(f"SELECT coalesce({value}, s::INT) FROM t") == str(levels + 1)


def test_a_fallback_is_computed_for_the_rows_that_need_it():
    value = nest("coalesce({}, kg) + 1", levels=10)
    rows = "(SELECT kg, s FROM t UNION ALL SELECT NULL, '7')"
    fallback = "s::INT + (SELECT max(kg) FROM t) + (now() IS NULL)::INT"
    assert answer(f"SELECT coalesce({value}, {fallback}) FROM {rows} ORDER BY 1") == "8 11"
    assert answer("SELECT coalesce(kg + floor(random()), s::INT) FROM t") == "1.0"
    assert answer(f"coalesce({value}, s::INT) = 11") == "1 True a"


@pytest.mark.parametrize("call", ["ifnull", "nullif"])
def test_a_call_on_bare_nulls_fits_any_type(call):
    assert answer(f"SELECT coalesce({call}(NULL, NULL), 1)") == "1"


def test_a_merge_of_many_clauses_is_planned_in_little_memory():
    program = """
        lake.sql("CREATE TABLE k (id INT PRIMARY KEY, kg INT); INSERT INTO k VALUES (1, 7)")
        allow(900)
        answer(f"MERGE INTO k USING k AS s ON k.id = s.id {sys.stdin.read()}; SELECT kg FROM k")
    """
    clauses = (f"WHEN MATCHED AND s.kg = {n} THEN UPDATE SET kg = -{n} " for n in range(1000))
    assert output(program, given="".join(clauses)) == "-7"


LIST = "List(" * 50_000 + "Int32" + ")" * 50_000
REFUSED = {
    "type": ("cast(NULL AS INT" + "[]" * 100_000 + ") IS NULL", "deep"),
    "types": (
        "cast(NULL AS " + nest("STRUCT<a {}, b INT>" + "[]" * 60, "INT") + ") IS NULL",
        "deep",
    ),
    "arrow_cast": (f"arrow_cast(NULL, '{LIST}') IS NULL", "deep"),
    "name": ("kg" + ".b" * 100_000 + " IS NULL", "deep"),
    "unfinished sum": ("kg + " * 200_000 + ")", "Expected"),
    "growing type": (steps("SELECT [[[[[kg]]]]] AS kg FROM {0}", "SELECT * FROM s30"), "deep"),
    "doubling type": (
        steps("SELECT {{a: kg, b: kg}} AS kg FROM {0}", "SELECT * FROM s30"),
        "fields",
    ),
    "cube": ("SELECT 1 FROM t GROUP BY CUBE (" + "kg, " * 30 + "kg)", "keys"),
    "all": ("SELECT " + nest("1 >= ALL (SELECT kg FROM t WHERE {})", "b", 12), "deep"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_what_would_have_no_end_is_refused(case):
    sql, expected = REFUSED[case]
    assert expected in answer(sql).rpartition("`")[2]


def append(folder, path):
    words = [command(), "--lake", folder, "append", "t", path]
    return subprocess.run(words, capture_output=True, text=True, timeout=120)


def test_a_parquet_file_with_a_deep_schema_is_refused(lake, folder, tmp_path):
    root, group = b"\x48\x01r\x15\x02\x00", b"\x35\x02\x18\x01g\x15\x02\x00"
    schema = b"\x19\xfc\x80\x80\x04" + root + group * 65_534 + b"\x15\x02\x25\x02\x18\x01x\x00"
    footer = b"\x15\x02" + schema + b"\x16\x00\x19\x0c\x00"
    path = tmp_path / "deep.parquet"
    path.write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
    lake.create_table("t", pa.schema([("x", pa.int32())]))
    assert "nests" in append(folder, path).stderr
    program = """
        try:
            ll.open(sys.argv[1]).import_files("u", sys.argv[2])
        except ll.LedgerlineError as error:
            print(error)
    """
    assert "nests" in output(program, folder, path)


def test_a_damaged_arrow_file_is_an_error_of_the_command(folder, tmp_path):
    rows, path = pa.table({"id": [1, 2, 3]}), tmp_path / "rows.arrow"
    table = ll.open(folder).create_table("t", rows.schema)
    with pa.ipc.new_file(path, rows.schema) as file:
        file.write(rows)
    # The length of the column's values, and of the batch's body.
    whole, length = path.read_bytes(), struct.pack("<q", 24)
    places = [at for at in range(len(whole)) if whole.startswith(length, at)]
    assert places
    for at in places:
        path.write_bytes(whole[:at] + struct.pack("<q", -1) + whole[at + 8 :])
        done = append(folder, path)
        assert "panicked" not in done.stderr
        assert done.returncode == 0 or "cannot read" in done.stderr
    assert table.scan().count() < 3 * len(places)


def test_deep_json_is_an_error_of_the_command(lake, folder, tmp_path):
    table, path = lake.create_table("t", pa.schema([("a", pa.string())])), tmp_path / "a.jsonl"
    path.write_text('{"a": ' + "[" * 200_000 + "]" * 200_000 + "}")
    assert "nests" in append(folder, path).stderr
    path.write_text('{"a": "\\"' + "[" * 200 + '"}')
    append(folder, path).check_returncode()
    assert table.scan().count() == 1


@pytest.mark.parametrize("call", ["lake.create_table('u', schema)", "lake.table('t').append(rows)"])
def test_a_deep_arrow_type_is_refused(call):
    program = f"""
        kind = pa.int8()
        for _ in range(1500):
            kind = pa.list_(kind)
        schema = pa.schema([("kg", kind)])
        rows = pa.table([pa.nulls(1, kind)], schema)
        try:
            {call}
        except ll.InvalidInputError as error:
            print(error)
    """
    assert "nests more than" in output(program)


def test_nested_subqueries_are_answered_or_refused():
    form = "SELECT kg FROM t WHERE kg IN ({})"
    assert answer(nest(form, "SELECT 1", 12)) == "1"
    assert "deep" in answer(nest(form, "SELECT 1", 17))


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT v, count(*) FROM {} GROUP BY v", "1 1 2 1 3 1"),
        ("SELECT DISTINCT v FROM {}", "1 2 3"),
    ],
)
def test_the_first_groups_of_a_huge_series_do_not_wait_for_the_rest(sql, expected):
    series = "generate_series(1, 1000000000000) AS g(v)"
    assert answer(sql.format(series) + " ORDER BY v LIMIT 3") == expected
