"""Handles that work through a relay."""

import time

import ledgerline as ll
from conftest import SCHEMA, rows

from known_issues import known


def found(uri):
    with ll.open(uri, via="direct") as lake:
        lake.create_table("t", SCHEMA)


@known("it sees no file that is newer than its own last read of the log", strict=False)
def test_a_full_compaction_rewrites_every_file_with_a_dropped_column(uri, relay):
    found(uri)
    relay()
    writer, job = (ll.open(uri).table("t") for _ in range(2))
    job.compact()
    for id in range(20):
        writer.append(rows(id))
    for _ in range(45):  # These bring a checkpoint, with no new file after it.
        writer.delete("id = -1")
    time.sleep(1)
    direct = ll.open(uri, via="direct").table("t")
    old = set(direct.scan().files())
    job.drop_column("depot")
    job.compact(effort="full")
    assert not old & set(direct.scan().files())
