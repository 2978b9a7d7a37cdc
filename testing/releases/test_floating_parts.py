"""The real build of 0.4.0, beside tables whose parts float. `scripts/check-releases` runs these."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import shared_cluster  # noqa: F401
from test_releases import command, python, running, state

RELEASE = "fa67e32f"
SCHEMA = pa.schema([("id", pa.int64())])


def old(code, uri, via):
    return subprocess.run(python(RELEASE, code, uri, via), capture_output=True, text=True)


def crowd(uri, tables):
    """So many transactions at once that a relay lets their parts float."""
    with ll.open(uri, via="relay") as lake, ThreadPoolExecutor(48) as threads:

        def write(id):
            with lake.transaction() as transaction:
                for name in tables:
                    transaction.table(name).append({"id": [id]})

        list(threads.map(write, range(400)))


@pytest.fixture(scope="module")
def floated(shared_cluster):  # noqa: F811
    uri = "s3://corvid/floating"
    with ll.open(uri) as lake:
        for name in "a", "b", "other":
            lake.create_table(name, SCHEMA)
        lake.create_table("shared", SCHEMA, properties={"open-parts": "false"})
    with running(["ledgerline", "--lake", uri, "relay", "--listen", "127.0.0.1:0"]):
        crowd(uri, ["a", "b", "shared"])
        yield uri


@pytest.mark.parametrize("via", ["direct", "inbox", "relay"])
def test_it_is_refused_a_write_to_such_a_table_and_writes_the_others(floated, via):
    before = state(floated)
    done = old("lake.table('a').append({'id': [-1]})", floated, via)
    assert "UnsupportedError" in done.stderr, done.stderr
    assert state(floated) == before
    for name in "other", "shared":
        done = old(f"lake.table('{name}').append({{'id': [-1]}})", floated, via)
        assert done.returncode == 0, done.stderr
        assert state(floated)[name][0] == before[name][0] + 1


def test_it_reads_such_a_table_only_through_a_relay(floated):
    count = "print(lake.table('a').scan().to_arrow().num_rows)"
    assert old(count, floated, "relay").stdout == "400\n"
    assert "UnsupportedError" in old(count, floated, "direct").stderr


@pytest.mark.parametrize("arguments", [["repair"], ["vacuum", "--full"], ["vacuum", "a"]])
def test_its_upkeep_asks_for_an_upgrade_and_harms_nothing(floated, arguments):
    before = state(floated)
    done = subprocess.run(command(RELEASE, floated, *arguments), capture_output=True, text=True)
    assert done.returncode and "upgrade to" in done.stderr, done.stderr
    assert state(floated) == before
