"""History says who did what, and holds no row's values."""

import getpass
import socket

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, rows, run_json

JOB = {"job": "eu-nightly"}


def test_every_write_takes_labels_and_names_its_author(lake, folder, tmp_path):
    pq.write_table(rows(9), tmp_path / "old.parquet")
    t = lake.create_table("t", SCHEMA, key=["id"], labels=JOB)
    for write, *arguments in [
        *((write, rows(1)) for write in (t.append, t.upsert, t.apply, t.overwrite)),
        (t.commit, t.stage(rows(2))),
        (t.delete, "id = 2"),
        (t.update, {"kg": 1}),
        (t.restore, 1),
        (lake.import_files, "t", tmp_path / "old.parquet"),
        (lake.sql, "BEGIN; DELETE FROM t; COMMIT; ALTER TABLE t ADD COLUMN a INT"),
        (t.add_column, pa.field("b", pa.int8())),
        (t.widen_column, "b", pa.int16()),
        (t.rename_column, "b", "c"),
        (t.drop_column, "c"),
        (t.configure,),
    ]:
        write(*arguments, labels=JOB)
    t.append(rows(3))
    last, *rest = history = ll.open(folder).table("t").history(None)
    assert [it.labels for it in rest if it.operation != "resolve"] == [JOB] * 17
    assert (last.labels, last.statement) == ({}, None)
    assert {(it.user, it.host) for it in set(history)} == {
        (getpass.getuser(), socket.gethostname())
    }


def test_each_commit_keeps_its_own_author_for_a_new_reader(table, folder, monkeypatch):
    writers = {}
    for user in "ann@corvid.example", "bo", "":
        monkeypatch.setenv("LEDGERLINE_USER", user)
        monkeypatch.setenv("LEDGERLINE_HOSTNAME", user[:1])
        writers[user or None, user[:1] or None] = ll.open(folder).table("shipments")
    expected = []
    for turn in range(15):
        for author, writer in writers.items():
            writer.append(rows(turn), labels=JOB if turn % 2 else {})
            expected.insert(0, (*author, JOB if turn % 2 else {}))
    history = ll.open(folder).table("shipments").history(45)
    assert [(it.user, it.host, it.labels) for it in history] == expected


def test_a_transaction_gathers_the_notes_of_the_writes_that_succeed(lake, table):
    other = lake.create_table("other", SCHEMA)
    with lake.transaction(labels=JOB) as tx:
        tx.table(other).append(rows(1), labels={"step": "1"})
        for id in 1, 2:
            tx.sql("INSERT INTO shipments (id) VALUES (?)", params=[id], labels={"step": str(id)})
        with pytest.raises(ll.InvalidInputError):
            tx.sql("UPDATE shipments SET id = 1", labels={"failed": "yes"})
        tx.table(table).update({"kg": "kg * 2", "depot": ll.lit("rome")}, "id > 1")
    ours, theirs = table.history()[0], other.history()[0]
    assert (theirs.labels, theirs.statement) == (JOB | {"step": "1"}, None)
    assert ours.labels == JOB | {"step": "2"}
    assert ours.statement.split("; ") == [
        "INSERT INTO shipments (id) VALUES (?)",
        "UPDATE shipments SET kg = kg * ?, depot = ? WHERE id > ?",
    ]


@pytest.mark.parametrize(
    "literal",
    [
        "'secret'",
        "E'secret'",
        "$$secret$$",
        "$a$secret$a$",
        "'--'",
        "X'aa'",
        "0xaa",
        "7_654_321",
        "7.5e3",
        ".5",
        "true",
    ],
)
def test_a_statement_is_recorded_without_its_values(lake, table, folder, literal):
    condition = f"{literal}  IS NULL /* secret */ -- secret\n"
    lake.sql(
        f"-- secret\nDELETE FROM shipments WHERE {condition} AND $p = ''", params={"p": "secret"}
    )
    table.delete(condition)
    lake.sql(f"SELECT 1; CREATE TABLE u AS SELECT id FROM shipments WHERE {condition};")
    assert [it.statement for it in [*lake.table("u").history(1), *table.history(2)]] == [
        "CREATE TABLE u AS SELECT id FROM shipments WHERE ? IS NULL",
        "DELETE FROM shipments WHERE ? IS NULL",
        "DELETE FROM shipments WHERE ? IS NULL AND $p = ?",
    ]
    stored = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
    assert b"IS NULL" in stored and b"secret" not in stored


def test_statements_and_labels_are_bounded(lake, table):
    lake.sql("INSERT INTO shipments (id) VALUES " + ", ".join(f"({id})" for id in range(999)))
    statement = table.history()[0].statement
    assert (len(statement), statement[-3:]) == (1024, "...")
    for labels in (
        {"a": "x" * 2048},
        dict.fromkeys(map(str, range(33)), ""),
        {"": ""},
        {"a": 1},
        "a",
    ):
        with pytest.raises(ll.InvalidInputError, match="labels"):
            table.append(rows(1), labels=labels)
    tx = lake.transaction(labels={"a": "x" * 2000})
    with pytest.raises(ll.InvalidInputError, match="labels"):
        tx.table(table).append(rows(1), labels={"b": "x" * 2000})
    assert (tx.commit(), table.version()) == ({}, 1)


def test_the_command_takes_labels_and_shows_them(table, folder):
    run_json("--lake", folder, "sql", "DELETE FROM shipments", "--label", "job=eu-nightly")
    entry = run_json("--lake", folder, "history", "shipments")[0]
    assert (entry["labels"], entry["statement"]) == (JOB, "DELETE FROM shipments")
    assert entry["user"] == getpass.getuser()
