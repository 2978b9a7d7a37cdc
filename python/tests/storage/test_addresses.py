"""Two spellings of one place are one place, and two places are never one."""

import subprocess
from pathlib import Path

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows


@pytest.mark.parametrize("names", [("a%41", "aA"), ("a%20b", "a b"), ("a ", "a"), ("a%2Fb", "a/b")])
def test_two_prefixes_are_two_lakes(shared_cluster, tmp_path, names):
    first, second = (ll.open(f"s3://corvid/{tmp_path.name}/{name}") for name in names)
    first.create_table("t", SCHEMA)
    assert second.tables() == [] and ll.open(first.uri).tables() == ["t"]


@pytest.mark.parametrize(
    "uri",
    [
        "s3://b/run#1",
        "s3://b:1/lake",
        "s3://me@b/lake",
        "s3://b/a\tb",
        "file:///run#1",
        "file:///a?b",
    ],
)
def test_an_address_of_which_a_part_would_be_dropped_is_refused(uri):
    with pytest.raises(ll.InvalidInputError):
        ll.open(uri)


@pytest.mark.parametrize("uri", [Path("s3://corvid/lake"), "gs:corvid/lake", "file:/lake"])
def test_a_slip_in_an_address_makes_no_folder_of_that_name(uri, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ll.InvalidInputError, match=r"begin with \./"):
        ll.open(uri).create_table("t", SCHEMA)
    assert list(tmp_path.iterdir()) == []
    ll.open(f"./{uri}").create_table("t", SCHEMA)


def test_nor_does_a_tilde_that_no_shell_has_expanded(tmp_path):
    create = [command(), "--lake=~/lake", "sql", "CREATE TABLE t (id INT)"]
    done = subprocess.run(create, cwd=tmp_path, env={"HOME": tmp_path}, timeout=60)
    assert (done.returncode, list(tmp_path.iterdir())) == (2, [])


def spellings(folder):
    (link := folder.with_name("link")).symlink_to(folder)
    return [link, f"{folder}/../{folder.name}//", f"FILE://{folder}", f"file://localhost{folder}"]


def test_a_transaction_takes_a_table_under_any_spelling_of_its_lake(shared_cluster, folder):
    name = folder.parent.name
    in_a_bucket = [f"s3a://corvid/{name}/", f"S3://corvid/x/../{name}"]
    for uri, others in (folder, spellings(folder)), (f"s3://corvid/{name}", in_a_bucket):
        lake = ll.open(uri)
        table = lake.create_table("t", SCHEMA)
        for number, other in enumerate(others):
            with lake.transaction() as transaction:
                transaction.table(ll.open(other).table("t")).append(rows(number))
        assert ids(table.scan()) == list(range(len(others)))


def test_two_lakes_in_memory_are_two():
    table = ll.open("memory://").create_table("t", SCHEMA)
    with pytest.raises(ll.InvalidInputError, match="two lakes"):
        ll.open("memory://").transaction().table(table)


def test_a_file_is_imported_once_under_any_spelling(folder, tmp_path):
    (export := tmp_path / "an export").mkdir()
    pq.write_table(rows(1), export / "a.parquet")
    lake = ll.open(folder, allow_imports=[tmp_path])
    for place in export, export.as_uri(), *spellings(export):
        lake.import_files("t", place, only_new=True)
    assert ids(lake.table("t").scan()) == [1]
