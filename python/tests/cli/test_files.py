"""Files as people save them, and as the command saves them."""

import bz2
import gzip
import json
import os
import random
import subprocess
from datetime import UTC, date, datetime

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from pyarrow.fs import S3FileSystem

COLUMNS = "id BIGINT, city TEXT, day DATE, kg DOUBLE, billed BOOLEAN"
CSV = "id,city,day,kg,billed\n1,Malmö,2027-01-05,7.5,true\n2,Lyon,2027-02-13,,false\n"
ROWS = [
    {"id": 1, "city": "Malmö", "day": date(2027, 1, 5), "kg": 7.5, "billed": True},
    {"id": 2, "city": "Lyon", "day": date(2027, 2, 13), "kg": None, "billed": False},
]
JSONL = "".join(json.dumps(row, default=str) + "\n" for row in ROWS)
DAY_FIRST = CSV.replace("2027-01-05", "5/1/2027").replace("2027-02-13", "13/2/2027")


@pytest.fixture
def run(folder, lake, tmp_path):
    def run(*words):
        call = [command(), "--lake", folder, *words]
        return subprocess.run(call, cwd=tmp_path, capture_output=True, text=True)

    return run


@pytest.fixture
def load(run, tmp_path):
    """Saves a file and gives it to a command for `t`. Gives what that wrote to stderr."""

    def load(verb, content, *flags, name="in.csv", code=0):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        done = run(verb, "t", *["--from"] * (verb == "create"), name, *flags)
        assert done.returncode == code, done.stderr
        return done.stderr

    return load


def stored(lake):
    return lake.table("t").scan().to_arrow().to_pylist()


FORMS = {
    "gzip.csv.gz": gzip.compress(CSV.encode()[:30]) + gzip.compress(CSV.encode()[30:]),
    "zstd.CSV.ZST": pa.compress(CSV.encode(), "zstd", asbytes=True),
    "bzip2.tsv.bz2": bz2.compress(CSV.replace(",", "\t").encode()),
    "utf-16.csv": CSV.encode("utf-16"),
    "big-endian.csv": ("\ufeff" + CSV).encode("utf-16-be"),
    "for-excel.csv": "sep=,\n" + CSV,
    "returns.csv": CSV.replace("\n", "\r"),
    "blank-lines.csv": CSV.replace("\n", "\n  \n\n"),
    "last-separator.csv": CSV.replace("\n", ",\n"),
    "spaces.csv": CSV.replace("id,", "id ,").replace("7.5,true", " 7.5 , TRUE"),
    "slashes.csv": CSV.replace("-", "/"),
    "months.csv": CSV.replace("2027-01-05", "5 Jan 2027").replace(
        "2027-02-13", '"February 13, 2027"'
    ),
}


@pytest.mark.parametrize("name", FORMS)
def test_a_form_with_one_meaning_gives_the_same_table(lake, load, name):
    assert [load(verb, FORMS[name], name=name) for verb in ("create", "append")] == ["", ""]
    assert stored(lake) == ROWS * 2


FORMS_FOR_A_TABLE = {
    "capitals.csv": CSV.replace("id,city,day,kg,billed", "ID,City,DAY,KG,BILLED"),
    "postgres.csv": CSV.replace("true", "t").replace("false", "f"),
    "digits.csv": CSV.replace("true", "1").replace("false", "No"),
    "mark.jsonl": JSONL.encode("utf-8-sig"),
    "utf-16.jsonl.gz": gzip.compress(JSONL.encode("utf-16")),
    "array.json": json.dumps(ROWS, default=str, indent=2),
}


@pytest.mark.parametrize("flags", [[], ["--merge-schema"]])
@pytest.mark.parametrize("name", FORMS_FOR_A_TABLE)
def test_a_tables_columns_tell_what_a_file_means(lake, load, name, flags):
    lake.sql(f"CREATE TABLE t ({COLUMNS})")
    load("append", FORMS_FOR_A_TABLE[name], *flags, name=name)
    assert stored(lake) == ROWS


@pytest.mark.parametrize(
    ("content", "place", "flags"),
    [
        (CSV.encode("cp1252"), "line 2", ["--encoding", "windows-1252"]),
        ("March\n\n" + CSV, "line 3", ["--skip-lines", "1"]),
        ("March,,,,\n,,,,\n" + CSV, "column 2", ["--skip-lines", "2"]),
        (CSV.replace(",,", ",NA,"), "line 3", ["--null", "NA"]),
        (CSV.replace("7.5", '"7,5"'), "line 2", ["--decimal-comma"]),
        (DAY_FIRST, "line 2", ["--date-format", "%d/%m/%Y"]),
    ],
    ids=range(6),
)
def test_an_ambiguous_file_is_refused_with_the_option_that_reads_it(
    lake, load, content, place, flags
):
    assert not load("create", content, *flags)
    error = load("append", content, code=2)
    assert place in error
    assert flags[0] in error
    assert not load("append", content, *flags)
    assert stored(lake) == ROWS * 2


@pytest.mark.parametrize(
    ("content", "flags"),
    [
        ("day\n01/02/03\n", []),
        ("day\n5/1/27\n", ["--date-format", "%d/%m/%Y"]),
        ("day\n5/1/2027 08:30\n", ["--date-format", "%d/%m/%Y"]),
        ("day\n5/1/2027 08:30\n", ["--date-format", "%d/%m/%Y %H:%M"]),
        ("kg\n1.234\n", ["--decimal-comma"]),
        ("billed\n2\n", []),
        ("id,ID\n1,2\n", []),
        ("id,\n1,2\n", []),
    ],
)
def test_no_value_is_guessed_at_or_dropped(lake, load, content, flags):
    lake.sql(f"CREATE TABLE t ({COLUMNS})")
    load("append", content, *flags, code=2)


@pytest.mark.parametrize(
    "name", ["gzip.csv.gz", "zstd.CSV.ZST", "bzip2.tsv.bz2", "array.json", "utf-16.csv"]
)
def test_a_file_that_is_cut_short_is_refused(lake, load, name):
    lake.sql(f"CREATE TABLE t ({COLUMNS})")
    load("append", (FORMS | FORMS_FOR_A_TABLE)[name][:-1], name=name, code=2)


def test_create_says_why_a_column_of_figures_stays_text(lake, load):
    warnings = load("create", DAY_FIRST.replace(",,", ",n/a,"))
    assert '"day" is taken as text, since it holds "5/1/2027"' in warnings
    assert '"kg" is taken as text, since it holds "n/a"' in warnings
    assert "city" not in warnings


def test_a_line_of_separators_is_a_row_of_nulls_unless_it_is_skipped(lake, load):
    assert not load("create", CSV + ",,,,\n", "--skip-empty-rows")
    assert "line 4 holds only separators" in load("append", CSV + ",,,,\n")
    assert stored(lake) == [*ROWS, *ROWS, dict.fromkeys(ROWS[0])]


def test_times_get_room_for_fractions(lake, load):
    load("create", "seen,fine\n2027/01/05 0:00,2027-01-05 00:00:00.000000001\n")
    load("append", "seen\n2027-01-05 08:30:00.25\n")
    assert lake.table("t").schema.types == [pa.timestamp("us"), pa.timestamp("ns")]
    assert [row["seen"] for row in stored(lake)] == [
        datetime(2027, 1, 5),
        datetime(2027, 1, 5, 8, 30, 0, 250_000),
    ]


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
def test_a_long_file_is_cut_only_between_its_rows(lake, load, end):
    """Its blocks end within quotes, at quotes that are letters, and in one long value."""
    draw, rows, lines = random.Random(end), [], ["id,quoted,bare"]
    for id in range(40_000):
        quoted = "".join(draw.choices('"",\r\né', k=draw.randrange(80)))
        quoted += '\n"' * 800_000 * (id == 20_000)
        rows.append({"id": id, "quoted": quoted, "bare": draw.choice(['5"', 'a""', "b"])})
        lines.append('{},"{}",{}'.format(id, quoted.replace('"', '""'), rows[-1]["bare"]))
    text = end.join([*lines, "0.5,,"])
    load("create", text)
    assert stored(lake) == [*rows, {"id": 0.5, "quoted": None, "bare": None}]
    error = load("append", f"{text}{end}x,,", code=2)
    assert f"on line {len(text.splitlines()) + 1}, " in error


def test_json_keeps_its_order_and_its_errors_are_short_and_placed(lake, load):
    rows = [{"z": id, "box": {"y": 1, "b": 2}, "a": "]"} for id in range(20_000)]
    load("create", json.dumps(rows), name="in.json")
    assert json.dumps(stored(lake)) == json.dumps(rows)
    for verb in "create", "append":
        assert "line 501" in load(verb, '{"z": 1}\n' * 500 + '{"z": }', name="in.jsonl", code=2)
    assert len(load("append", json.dumps({"z": rows}), name="in.json", code=2)) < 1000


def test_an_upsert_keeps_what_a_file_or_a_row_leaves_out(lake, load):
    old = [{"id": id, "kg": 1, "box": {"w": 1, "h": 1}} for id in range(9000)]
    load("create", json.dumps(old), "--key", "id", name="in.json")
    load("upsert", "ID,kg\n0,2\n9000,2\n")
    changes = [
        {"id": id, "kg": None} if id % 2 else {"id": id, "box": {"h": None}} for id in range(9000)
    ]
    load("upsert", json.dumps(changes), name="in.json")
    load("upsert", '{"id": 2}', "--missing", "null", name="in.jsonl")
    new = [row | ({"kg": None} if row["id"] % 2 else {"box": {"w": 1, "h": None}}) for row in old]
    new[0]["kg"], new[2] = 2, {"id": 2, "kg": None, "box": None}
    assert sorted(stored(lake), key=lambda row: row["id"]) == [
        *new,
        {"id": 9000, "kg": 2, "box": None},
    ]


def test_parquet_is_appended_as_spark_and_pandas_leave_it(lake, run, tmp_path):
    seen = datetime(2027, 1, 5, 8, 30, tzinfo=UTC)
    int96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(pa.table({"seen": [seen]}), tmp_path / "a.parquet", **int96)
    pd.DataFrame({"seen": [seen]}, index=["x"]).to_parquet(tmp_path / "b.parquet")
    lake.create_table("t", pa.schema({"seen": pa.timestamp("us", "Europe/Oslo")}))
    assert not run("append", "t", "a.parquet", "b.parquet").stderr
    assert stored(lake) == [{"seen": seen}] * 2


def test_files_are_read_from_a_bucket(lake, run, cluster):
    store = S3FileSystem(
        endpoint_override=os.environ["AWS_ENDPOINT_URL"].split(",")[0], region="us-east-1"
    )
    # It ends just where the second part of its download does.
    notes = [letter * (2**20 - 1) for letter in "abcdefghijklmnop"]
    text = "\n".join(["note", *notes]).encode()[: 16 << 20]
    with store.open_output_stream("corvid/in/a b.csv") as file:
        file.write(text)
    pq.write_table(pa.table({"note": ["last"]}), "corvid/in/b.parquet", filesystem=store)
    assert not run("create", "t", "--from", "s3://corvid/in/a b.csv").stderr
    assert not run("append", "t", "s3://corvid/in/b.parquet").stderr
    assert [row["note"] for row in stored(lake)] == [*text.decode().split()[1:], "last"]
    assert run("append", "t", "s3://corvid/in/none.csv").returncode == 6


@pytest.mark.parametrize("name", ["out.parquet", "out.csv", "out.json", "out.jsonl"])
def test_saved_rows_can_be_loaded_again(lake, run, tmp_path, name):
    rows = pa.table({"id": range(30_000), "note": ['a,"b"', "", None] * 10_000})
    lake.create_table("u", rows.schema).append(rows)
    script = "SELECT 1; SELECT * FROM u ORDER BY id"
    for words in ["scan", "u"], ["sql", script]:
        done = run(*words, "--output", name)
        assert (done.returncode, done.stdout) == (0, "")
        assert not run("create", "t", "--from", name).stderr
        assert lake.table("t").scan().to_arrow() == rows
        lake.drop_table("t")
    saved = (tmp_path / name).read_bytes()
    assert run("sql", "SELECT 1 / (id - 29999) FROM u", "--output", name).returncode == 2
    assert (tmp_path / name).read_bytes() == saved
    assert sorted(it.name for it in tmp_path.iterdir()) == ["lake", name]


def test_parquet_of_several_row_groups_goes_down_a_pipe(folder, lake):
    query = "SELECT value AS id, md5(value::TEXT) AS sum FROM range(1100000)"
    printed = subprocess.check_output(
        [command(), "--lake", folder, "sql", query, "--format", "parquet"]
    )
    file = pq.ParquetFile(pa.BufferReader(printed))
    assert file.num_row_groups > 1
    assert sorted(file.read()["id"].to_pylist()) == list(range(1_100_000))
