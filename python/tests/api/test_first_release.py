"""Release 0.1.0 must refuse the tables that it would harm.

These look at the bytes that it goes by, and run it too if `LEDGERLINE_PREVIOUS` is its command.
"""

import os
import re
import subprocess
import time

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows

LATER_WORD = re.compile(rb"action\x81\xaasubscriber|operation\xa6undrop")
PREAMBLE = 15


def refuses(folder, *arguments):
    if command := os.environ.get("LEDGERLINE_PREVIOUS"):
        done = subprocess.run([command, "--lake", folder, *arguments], capture_output=True)
        assert done.returncode and b"upgrade to" in done.stderr, done


def segments(folder):
    return {int(path.name): path for path in folder.glob("tables/*/log/*/*")}


def seems_damaged(folder):
    """Whether a frame of version 1, from the hint's checkpoint on, has a word that 0.1.0 lacks."""
    hints = [path.read_bytes() for path in folder.glob("tables/*/hint")]
    start = max((hint.split(b"position")[1][0] for hint in hints), default=0)
    read = [path.read_bytes() for at, path in segments(folder).items() if at > start]
    roots = sorted(folder.glob("tables/*/checkpoints/*/*"), key=lambda path: path.name)
    read += [path.read_bytes() for path in roots[-1:]]
    return any(it[8] == 1 and LATER_WORD.search(it) for it in read)


@pytest.fixture(params=["subscriber", "undrop"])
def make(request, folder):
    def make(**options):
        with ll.open(folder) as lake:
            table = lake.create_table("t", SCHEMA, properties=UPLOADING, **options)
            table.append(rows(1))
            if request.param == "subscriber":
                table.subscribe(0, name="copy")
            else:
                lake.drop_table("t")
                lake.undrop_table("t")

    return make


def unwrap(folder):
    """Makes the segments what the release after 0.1.0 stored."""
    for path in segments(folder).values():
        if path.read_bytes()[8] == 2:
            path.write_bytes(path.read_bytes()[PREAMBLE:])
    assert seems_damaged(folder)


def test_a_new_table_does_not_seem_damaged(folder, make):
    make()
    assert any(LATER_WORD.search(path.read_bytes()) for path in segments(folder).values())
    assert not seems_damaged(folder)
    refuses(folder, "sql", "DROP TABLE t")
    assert ids(ll.open(folder).table("t").scan()) == [1]


@pytest.mark.parametrize(
    "touch",
    [
        lambda lake: lake.vacuum(),
        lambda lake: lake.table("t").append(rows(2)),
        lambda lake: lake.table("t").upgrade(),
    ],
    ids=["vacuum", "append", "upgrade"],
)
def test_an_earlier_table_stops_seeming_damaged(folder, make, touch):
    make()
    unwrap(folder)
    with ll.open(folder) as lake:
        touch(lake)
    assert not seems_damaged(folder)
    refuses(folder, "sql", "DROP TABLE t")
    [hint] = folder.glob("tables/*/hint")
    hint.unlink()
    ll.open(folder).vacuum()
    assert not seems_damaged(folder)
    ll.open(folder).verify()


def test_a_vacuum_covers_a_table_that_was_dropped_earlier(folder, make):
    make()
    with ll.open(folder) as lake:
        lake.drop_table("t")
    unwrap(folder)
    ll.open(folder).vacuum()
    assert not seems_damaged(folder)
    refuses(folder, "vacuum")
    assert ids(ll.open(folder).undrop_table("t").scan()) == [1]


def test_a_table_that_may_be_being_purged_as_damaged_does_not_come_back(folder, make):
    make(retention=1)
    with ll.open(folder) as lake:
        lake.drop_table("t")
    unwrap(folder)
    time.sleep(1.5)
    with pytest.raises(ll.UnsupportedError, match="past its retention"):
        ll.open(folder).undrop_table("t")


def compatible(lake, **options):
    table = lake.create_table("t", SCHEMA, properties={"compatible-with": "0.1"}, **options)
    table.append(rows(1))
    return table


def shuts_writers_out(folder):
    listed = b"writer_features\x91\xa7offsets"
    return any(listed in path.read_bytes() for path in segments(folder).values())


OUTGROWING = {
    "add": lambda it: it.add_column(pa.field("note", pa.string())),
    "merge_schema": lambda it: it.upsert({"id": [1], "note": ["a"]}, merge_schema=True),
    "reuse": lambda it: (it.drop_column("depot"), it.rename_column("kg", "depot")),
    "restore": lambda it: (it.drop_column("depot"), it.restore(version=1)),
}


@pytest.mark.parametrize("how", OUTGROWING)
def test_a_table_with_a_key_shuts_out_the_writers_that_it_outgrows(lake, folder, how):
    table = compatible(lake, key=["id"])
    OUTGROWING[how](table)
    assert shuts_writers_out(folder)
    assert "compatible-with" not in table.settings().properties
    refuses(folder, "sql", "INSERT OR REPLACE INTO t (id) VALUES (1)")


@pytest.mark.parametrize("key", [[], ["id"]])
def test_other_changes_leave_a_table_compatible(lake, folder, key):
    table = compatible(lake, key=key)
    table.rename_column("kg", "weight")
    table.drop_column("depot")
    if not key:
        table.add_column(pa.field("kg", pa.string()))
    assert not shuts_writers_out(folder)
    assert table.settings().properties == {"compatible-with": "0.1"}
