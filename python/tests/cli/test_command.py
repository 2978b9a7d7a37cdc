"""The `ledgerline` command."""

import json
import os
import pty
import subprocess
from decimal import Decimal

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command, ids, rows, run_json


@pytest.fixture
def run(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_LAKE", str(folder))
    monkeypatch.chdir(tmp_path)
    pq.write_table(rows(1, 2), "first.parquet")
    return lambda *words: subprocess.run([command(), *words], capture_output=True, text=True)


def test_from_files_to_time_travel(run, lake, tmp_path):
    (tmp_path / "more.csv").write_text("depot,id,kg\n007,3,\n")
    (tmp_path / "more.jsonl").write_text('{"id": 4, "kg": 40}\n')
    first = run_json("create", "t", "--from", "first.parquet", "--key", "id", "--retention", "7d")
    once = ["append", "t", "more.csv", "more.jsonl", "--writer", "w", "--sequence", "1"]
    assert [run_json(*once)["replayed"] for _ in range(2)] == [False, True]

    assert run_json("scan", "t", "--where", "id > 2") == [
        {"id": 3, "depot": "007", "kg": None},
        {"id": 4, "depot": None, "kg": 40.0},
    ]
    assert run_json("scan", "t", "--where", "false") == []
    assert run_json("scan", "t", "--columns", "id", "--limit", "1") == [{"id": 1}]
    assert run_json("scan", "t", "--count", "--as-of", first["timestamp"])["rows"] == 2
    csv = run("scan", "t", "--version", "1", "--format", "csv").stdout
    assert csv == "id,depot,kg\n1,oslo,10.0\n2,oslo,20.0\n"
    assert run("scan", "t", "--limit", "1").stdout == "id  depot  kg\n1   oslo   10.0\n"

    described = run_json("describe", "t")
    assert (described["version"], described["rows"], described["settings"]["key"]) == (2, 4, ["id"])
    assert "7d" in run("describe", "t").stdout
    assert run_json("resolve", first["id"])["commit"]["version"] == 1

    assert run_json("restore", "t", "--version", "1")["version"] == 3
    operations = [entry["operation"] for entry in run_json("history", "t", "--limit", "3")]
    assert operations == ["restore", "append", "append"]
    run_json("rename", "t", "u")
    assert (run_json("tables"), ids(lake.table("u").scan())) == (["u"], [1, 2])
    run_json("drop", "u")
    assert run("tables").stdout == ""


@pytest.mark.parametrize(
    ("code", "kind", "words"),
    [
        (2, "invalid_input", ["scan", "shipments", "--where", "kg >"]),
        (2, "invalid_input", ["append", "shipments", "first.parquet", "absent.csv"]),
        (2, "invalid_input", ["create", "../x", "--from", "first.parquet"]),
        (2, "invalid_input", ["create", "x", "--from", "null.csv", "--key", "id"]),
        (3, "conflict", ["append", "shipments", "first.parquet", "--writer=w", "--sequence=1"]),
        (6, "not_found", ["describe", "nope"]),
        (6, "not_found", ["scan", "shipments", "--version", "9"]),
        (7, "already_exists", ["create", "shipments", "--from", "first.parquet"]),
    ],
)
def test_each_failure_has_its_code_and_changes_nothing(
    run, lake, table, tmp_path, code, kind, words
):
    (tmp_path / "null.csv").write_text("id,kg\n1,1\n,2\n")
    table.claim_writer("w")
    done = run("--json", *words)
    assert (done.returncode, done.stdout, json.loads(done.stderr)["error"]) == (code, "", kind)
    assert lake.snapshot().versions == {"shipments": 0}


@pytest.mark.parametrize(
    ("name", "fits", "does_not"),
    [
        ("a.jsonl", '{"n": 18446744073709551615}', '{"n": 2.7}'),
        ("a.jsonl", '{"n": 2.0, "price": 1.230}', '{"price": 1.239}'),
        ("a.jsonl", '{"stops": [1, null, 1e3]}', '{"stops": [1.5]}'),
        ("a.csv", "n,price\n2,-999.99", "price\n1.239"),
    ],
)
def test_no_number_in_a_text_file_is_cut_to_fit(run, lake, tmp_path, name, fits, does_not):
    columns = {"n": pa.uint64(), "price": pa.decimal128(5, 2), "stops": pa.list_(pa.int32())}
    table = lake.create_table("t", pa.schema(columns))
    (tmp_path / name).write_text(does_not)
    assert run("append", "t", name).returncode == 2

    (tmp_path / name).write_text(fits)
    run_json("append", "t", name)
    expected = {"n": 2, "price": Decimal("-999.99")}
    if name == "a.jsonl":
        expected = json.loads(fits, parse_float=Decimal)
    assert table.scan(list(expected)).to_arrow().to_pylist() == [expected]


def test_a_timeout_may_be_endless(run, table):
    assert run("--timeout", "1e19", "append", "shipments", "first.parquet").returncode == 0


def test_corruption_has_its_code_and_names_the_object(run, table, folder):
    table.commit(table.stage(rows(1)))
    (file,) = folder.glob("tables/*/data/*/*")
    file.unlink()
    done = run("scan", "shipments")
    assert done.returncode == 5 and file.name in done.stderr


@pytest.mark.parametrize("format", ["table", "csv", "json", "jsonl"])
def test_a_reader_that_stops_early_is_no_error(run, table, format):
    table.append(rows(*range(30_000)))
    words = [command(), "scan", "shipments", "--format", format]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as scan:
        scan.stdout.read(10)
        scan.stdout.close()
        assert (scan.stderr.read(), scan.wait()) == (b"", 0)


@pytest.mark.parametrize(
    ("doing", "words"),
    [
        ("reading files", ["append", "shipments", "first.parquet"]),
        ("importing", ["import", "old", "first.parquet"]),
        ("compacting", ["compact", "shipments"]),
        ("vacuuming", ["vacuum"]),
        ("verifying", ["verify"]),
        ("maintaining", ["maintain", "--once"]),
    ],
)
def test_long_commands_show_progress_on_a_terminal(run, table, monkeypatch, doing, words):
    monkeypatch.setenv("TERM", "xterm")
    screen, terminal = pty.openpty()
    subprocess.run([command(), *words], stderr=terminal, check=True)
    os.write(terminal, b"end")
    shown = b""
    while not shown.endswith(b"end"):
        shown += os.read(screen, 1 << 16)
    assert doing in shown.decode()


def test_the_demo(folder, lake):
    assert run_json("demo", "--dir", folder)["commits"] == 200
    assert ids(lake.table("shipments").scan()) == list(range(20_000))


@pytest.mark.parametrize("words", [["create", "u", "--from"], ["append", "t"]])
@pytest.mark.parametrize(("name", "text"), [("in.csv", "id\n7\n"), ("in.jsonl", '{"id": 7}\n')])
def test_a_pipe_gives_all_of_its_rows_or_an_error(run, lake, words, name, text):
    lake.create_table("t", pa.schema([("id", pa.int64())]))
    os.symlink("/dev/stdin", name)
    done = subprocess.run([command(), *words, name], input=text, capture_output=True, text=True)
    if (words[0], name) == ("append", "in.jsonl"):
        assert (done.returncode, ids(lake.table("t").scan())) == (0, [7])
    else:
        assert (done.returncode, lake.tables(), lake.table("t").version()) == (2, ["t"], 0)
        assert "plain file" in done.stderr


def test_no_column_gets_a_name_that_python_could_not_read(run, lake, tmp_path):
    (tmp_path / "wide.csv").write_bytes("id,kg\n1,2\n".encode("utf-16-le")[:-1])
    assert (run("create", "u", "--from", "wide.csv").returncode, lake.tables()) == (2, [])
    table = lake.create_table("t", pa.schema([("box", pa.struct([("kg", pa.int64())]))]))
    for path in "box", "box.kg":
        with pytest.raises(ll.InvalidInputError, match="zero byte"):
            table.rename_column(path, "a\0b")


@pytest.mark.parametrize("how", ["--as-of", "--pin"])
def test_a_restore_leaves_alone_the_table_that_had_the_name_before(run, lake, table, how):
    first = table.append(rows(1))
    lake.snapshot().pin("close")
    table.append(rows(2))
    lake.rename_table(table.name, "archive")
    new = lake.create_table(table.name, table.schema)
    done = run("restore", new.name, how, "close" if how == "--pin" else first.timestamp.isoformat())
    assert (done.returncode, ids(table.scan()), new.version()) == (2, [1, 2], 0)
