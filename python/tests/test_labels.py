"""History says who made each commit, and for what."""

import getpass
import socket

import ledgerline as ll
import pyarrow as pa
import pytest
import requests
from conftest import SCHEMA, Server, rows


def test_every_write_takes_labels(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    writes = [
        lambda **how: table.append(rows(1, 2), **how),
        lambda **how: table.commit(table.stage(rows(3)), **how),
        lambda **how: table.upsert(rows(4), **how),
        lambda **how: table.apply(rows(5), **how),
        lambda **how: table.delete(keys=rows(1), **how),
        lambda **how: table.delete("id = 2", **how),
        lambda **how: table.update({"kg": 1.0}, **how),
        lambda **how: table.overwrite(rows(6), **how),
        lambda **how: table.restore(1, **how),
        lambda **how: table.add_column(pa.field("x", pa.int8()), **how),
        lambda **how: table.configure(grace=600, **how),
        lambda **how: lake.sql("DELETE FROM t WHERE id = 1", **how),
    ]
    for number, write in enumerate(writes):
        write(labels={"job": str(number)})
    table.append(rows(7))
    history = [entry for entry in table.history(None)[::-1] if entry.operation != "resolve"]
    assert [entry.labels for entry in history] == [{}, *({"job": str(n)} for n in range(12)), {}]
    assert {(it.author, it.host) for it in history} == {(getpass.getuser(), socket.gethostname())}


def test_a_transaction_labels_all_its_tables_and_a_write_its_own(tmp_path, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_AUTHOR", "billing")
    lake = ll.open(tmp_path)
    tables = [lake.create_table(name, SCHEMA) for name in "ab"]
    with lake.transaction(labels={"job": "nightly"}) as tx:
        tx.table("a").append(rows(1), labels={"step": "load"})
        tx.table("a").append(rows(2))
        tx.table("b").append(rows(1))
    assert [(it.author, it.labels) for table in tables for it in table.history(1)] == [
        ("billing", {"job": "nightly", "step": "load"}),
        ("billing", {"job": "nightly"}),
    ]


@pytest.mark.parametrize("labels", [{"n": 1}, {"": "x"}, {"k": "x" * 3000}, "job", ["job"]])
def test_bad_labels_are_refused(table, labels):
    with pytest.raises(ll.InvalidInputError, match="label"):
        table.append(rows(1), labels=labels)
    assert table.version() == 0


def test_the_console_says_who_deleted_a_row(table, folder):
    table.append(rows(1))
    table.delete("id = 1", labels={"ticket": "OPS-7"})
    with Server("--lake", str(folder), "console", "--listen", "127.0.0.1:0") as console:
        delete = requests.get(f"{console.url}/api/tables/shipments/history").json()["commits"][0]
    assert delete["author"] == f"{getpass.getuser()}@{socket.gethostname()}"
    assert delete["signed"]["labels"] == {"ticket": "OPS-7"}
