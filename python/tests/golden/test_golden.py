"""What a release stored reads as it did, and can be written to and cleaned."""

import json
import re
import shutil
import subprocess

import ledgerline as ll
import pytest
from conftest import Server, command, rows, run_json, wait_until
from engines import Catalog

from golden import (
    GOLDEN,
    IMPORTS,
    PREFIX,
    URI,
    lines,
    objects_of,
    put_back,
    store,
    transcript,
    transcript_of_pins,
)

FILES = objects_of("0.1.0")


@pytest.fixture
def released(cluster):
    put_back(FILES)
    with ll.open(URI, allow_imports=[IMPORTS]) as lake:
        yield lake


def test_the_released_lake_has_every_kind_of_object():
    keys = """lake/log/ lake/end$ lake/ends/ labels/tables/ labels/pins/ /passes/ /probes/ /relays$
        /late/ /floor/0$ /floor/kept$ /hint$ /checkpoints/ /sets/ /data/ /index/root$ /index/./
        /foreign/ /sightings$ /inbox/board$ /inbox/[0-9] /0-copies/.*parquet$ needs-no-copy$
        /places/[0-9] /places/sum$ metadata.json$ ^imports/"""
    assert [key for key in keys.split() if not any(map(re.compile(key).search, FILES))] == []
    frames = re.compile(rb"LDGL....\x01(.)", re.S)
    kinds = {kind.decode() for path in FILES.values() for kind in frames.findall(path.read_bytes())}
    assert set("SORGFHMJQDTNIKVPLotseZBE") - kinds == set()


def read_across_upgrade(lake, expected):
    for is_due in True, False:
        assert transcript(lake) == json.loads((GOLDEN / expected).read_text())
        lake.verify()
        assert lake.upgrade(take_over=True).upgraded == is_due


def test_every_version_of_the_released_lake_reads_as_it_did(released):
    read_across_upgrade(released, "0.1.0/expected.json")


def test_engines_read_the_released_lake(released):
    with Catalog(URI) as catalog:
        catalog.restart("--allow-imports", IMPORTS)
        read = catalog.load("orders", "sales").scan().to_arrow()
        assert len(read) == released.table("sales.orders").scan().count()
        released.upgrade()
        catalog.check("orders", released.table("sales.orders").scan(), namespace="sales")
        catalog.check("shipments", released.table("shipments").scan())
        catalog.check("imported", released.table("imported").scan(where="id < 4"), "id < 4")


def test_an_export_is_refused_before_the_upgrade_and_lies_where_no_older_cleaner_lists(released):
    arguments = "--lake", URI, "export", "opening", "--pinned"
    refused = subprocess.run([command(), *arguments], capture_output=True, text=True)
    assert refused.returncode != 0 and "upgrade" in refused.stderr
    released.upgrade()
    assert "/iceberg/" not in run_json(*arguments)["tables"]["trimmed"]["location"]


def write_and_clean(lake):
    """Changes a row of each table, and then cleans as hard as can be. No other row may change."""
    tables, expected = [lake.table(name) for name in lake.tables()], []
    for table in tables:
        before = table.scan().to_arrow()["id"].to_pylist()
        first = min(before)
        free = min(set(range(first + 500, first + 501 + len(before))) - set(before))
        table.update({"id": f"id + {free - first}"}, where=f"id = {first}")
        after = table.scan().to_arrow()["id"].to_pylist()
        assert sorted(after) == sorted(free if id == first else id for id in before)
        expected.append(lines(table.scan()))
        table.compact(effort="full")
        table.configure(retention=0)
    pinned = transcript_of_pins(lake)
    wait_until(lambda: lake.vacuum(full=True).versions_expired > 0)
    lake.verify()
    assert [lines(table.scan()) for table in tables] == expected
    assert transcript_of_pins(lake) == pinned


def test_the_released_lake_can_be_written_to_and_cleaned(released):
    for server in ["relay", "--listen", "127.0.0.1:0"], ["maintain", "--once"]:
        refused = subprocess.run([command(), "--lake", URI, *server], capture_output=True)
        assert refused.returncode == 10 and b"`ledgerline upgrade`" in refused.stderr
    assert run_json("--lake", URI, "upgrade")["upgraded"]
    shipments = released.table("shipments")
    assert shipments.append({"id": [99]}, writer="gps-7", epoch=1, sequence=812).replayed
    with released.transaction() as transaction:
        transaction.table("debits").append(rows(5))
        transaction.table("credits").append(rows(5))
    for name in "debits", "credits":
        assert sorted(released.table(name).scan().to_arrow()["id"].to_pylist()) == [3, 5]
    run_json("--lake", URI, "--allow-imports", IMPORTS, "maintain", "--once")
    write_and_clean(released)


def test_the_small_lake_can_be_written_to_and_cleaned_in_a_folder(folder):
    shutil.copytree(GOLDEN / "0.2/lake", folder)
    ll.open(folder).upgrade()
    ll.open(folder).vacuum(trust_clock=True)
    write_and_clean(ll.open(folder))


def test_a_relay_gives_the_released_lake_a_marker_to_tell_it_from_its_copies(released):
    released.upgrade()
    assert not store().get_file_info(f"{PREFIX}/lake/lake/marker").is_file
    with Server("--lake", URI, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()
        ll.open(URI, via="relay").table("trimmed").append(rows(9))
    assert store().get_file_info(f"{PREFIX}/lake/lake/marker").is_file
