"""A handle that reads through a relay compacts all that it has read."""

import time
import uuid

import ledgerline as ll
from conftest import SCHEMA, Server, rows


def test_a_full_compaction_rewrites_every_file_with_a_dropped_column(shared_cluster):
    uri = f"s3://corvid/{uuid.uuid4().hex}"
    ll.open(uri).create_table("t", SCHEMA)
    with Server("--lake", uri, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()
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
