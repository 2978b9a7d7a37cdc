"""Tables on the store cluster, with its faults turned on."""

import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, run_json

LAKE = "s3://corvid/lake"
WRITERS, COMMITS, KILLED = 32, 8, 8

# Appends one id at a time, and says when it begins and what it is told.
WRITER = f"""
import json, sys, ledgerline as ll, pyarrow as pa
table = ll.open({LAKE!r}).table("shipments")
print("ready", flush=True)
for id in json.loads(sys.stdin.readline()):
    print(json.dumps([id, None]), flush=True)
    print(json.dumps([id, table.append(pa.table({{"id": [id]}})).version]), flush=True)
"""


def watch(process, number):
    """Gives the ids that a writer began, each with its version if it was acknowledged."""
    chance, outcomes = random.Random(number), {}
    last = chance.randrange(1, COMMITS - 1) if number < KILLED else COMMITS
    process.stdin.write(json.dumps([number * COMMITS + index for index in range(COMMITS)]) + "\n")
    process.stdin.close()
    with ThreadPoolExecutor() as pool:
        checks = []
        for id, version in map(json.loads, process.stdout):
            outcomes[id] = version
            if version is not None:
                checks.append(pool.submit(check_a_new_process_sees, id, version))
            elif id % COMMITS == last:
                time.sleep(chance.uniform(0, 0.15))
                process.kill()
        for check in checks:
            check.result()
    assert process.wait() == (-9 if number < KILLED else 0)
    return outcomes


def check_a_new_process_sees(id, version):
    seen = run_json("--lake", LAKE, "scan", "shipments", "--where", f"id = {id}", "--count")
    assert seen["version"] >= version and seen["rows"] == 1


def test_racing_writers_with_kills_lagging_listings_and_lost_replies(cluster):
    table = ll.open(LAKE).create_table("shipments", SCHEMA)
    cluster("set", "--profile", "s3", "--listing-lag-ms", 5000, "--lost-replies", 0.05)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    writers = [subprocess.Popen([sys.executable, "-c", WRITER], **pipes) for _ in range(WRITERS)]
    try:
        assert [writer.stdout.readline() for writer in writers] == ["ready\n"] * WRITERS
        with ThreadPoolExecutor(WRITERS) as pool:
            watched = list(pool.map(watch, writers, range(WRITERS)))
    finally:
        for writer in writers:
            writer.kill()
    begun = {id: version for outcomes in watched for id, version in outcomes.items()}
    acknowledged = {version: id for id, version in begun.items() if version is not None}
    assert len(acknowledged) == sum(version is not None for version in begun.values())
    assert len(acknowledged) >= (WRITERS - KILLED) * COMMITS + KILLED

    # A killed writer's last commit may or may not be there. Each version must hold one id.
    changes = ll.open(LAKE).table("shipments").changes(after=0)
    changed = changes.to_arrow().to_pydict()
    saved = dict(zip(changed["_commit_version"], changed["id"], strict=True))
    assert changed["_commit_version"] == list(range(1, changes.through + 1))
    assert acknowledged.items() <= saved.items()
    assert len(set(saved.values())) == len(saved) and set(saved.values()) <= set(begun)
    for version in changes.through // 3, changes.through:
        assert ids(table.scan(version=version)) == sorted(saved[v + 1] for v in range(version))

    counted = cluster("counters")["rows"]
    assert any(row["status"] == 0 and row["verb"] == "put" for row in counted), "no reply was lost"
    assert not any(row["verb"] == "list" for row in counted)
    table.verify()


def test_wrong_credentials_and_a_missing_bucket_are_refused(cluster):
    keys = {"access_key_id": os.environ["AWS_ACCESS_KEY_ID"], "aws_secret_access_key": "hunter2"}
    wrong = ll.open(LAKE, storage_options=keys)
    for lake, hint in (wrong, "403"), (ll.open("s3://no-such-bucket/lake"), "NoSuchBucket"):
        with pytest.raises(ll.InvalidInputError, match=hint):
            lake.tables()
        with pytest.raises(ll.InvalidInputError, match=hint) as raised:
            lake.create_table("shipments", SCHEMA)
        assert "hunter2" not in f"{raised.value} {lake!r}"


def test_an_unknown_outcome_is_settled_after_the_outage(cluster):
    ll.open(LAKE).create_table("shipments", SCHEMA)
    staged = ll.open(LAKE).table("shipments").stage(rows(1))
    lake = ll.open(LAKE, via="direct", timeout=5)
    cluster("set", "--late-puts", 1, "--late-put-ms", 20_000, "--only-keys", "/log/")
    with pytest.raises(ll.CommitUnknownError) as raised:
        lake.table("shipments").commit(staged)
    cluster("set", "--heal")
    fresh = ll.open(LAKE)
    commit = fresh.resolve(raised.value.commit_id)
    assert ids(fresh.table("shipments").scan()) == ([] if commit is None else [1])


def test_up_starts_relays_with_this_command(cluster):
    assert [relay["healthy"] for relay in cluster("up", "--relays", 1)["relays"]] == [True]
    table = ll.open(LAKE, via="relay").create_table("shipments", SCHEMA)
    assert table.append(rows(1)).version == 1
