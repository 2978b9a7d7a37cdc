"""The golden lakes that a release wrote through its own package, relay and catalog."""

import hashlib
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
from conftest import wait_until
from pyarrow.fs import FileSelector, S3FileSystem

GOLDEN = Path(__file__).parents[3] / "tests/golden"
# Imported files and the cache for engines hold their addresses, so the lake must go back here.
PREFIX = "corvid/golden"
URI, IMPORTS = f"s3://{PREFIX}/lake", f"s3://{PREFIX}/imports"
BACKUP, TAKEN = f"s3://{PREFIX}/backup", f"s3://{PREFIX}/taken"


def store():
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    return S3FileSystem(endpoint_override=endpoint, region="us-east-1")


def objects_of(release):
    folder = GOLDEN / release / "bucket"
    return {str(path.relative_to(folder)): path for path in folder.rglob("*") if path.is_file()}


def put_back(objects):
    bucket = store()

    def upload(key):
        with bucket.open_output_stream(f"{PREFIX}/{key}") as stream:
            stream.write(objects[key].read_bytes())

    def count():
        return sum(it.is_file for it in bucket.get_file_info(FileSelector(PREFIX, True, True)))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(upload, objects))
    wait_until(lambda: count() == len(objects))


def lines(result):
    """A result's rows as sorted text, or a digest of that if there are many."""
    found = sorted(json.dumps(row, default=str) for row in result.to_arrow().to_pylist())
    if len(found) <= 12:
        return found
    return f"{len(found)} rows, SHA-256 {hashlib.sha256(''.join(found).encode()).hexdigest()}"


def version(table, entry):
    return {
        "commit": [entry.version, entry.operation, entry.timestamp.isoformat(), entry.id],
        "columns": table.at(version=entry.version).schema.names,
        "rows": lines(table.scan(version=entry.version)),
        "from id 3": table.scan(where="id >= 3", version=entry.version).count(),
    }


def changes(table, after):
    try:
        return lines(table.changes(after))
    except ll.ExpiredError:
        return "They end at a replace."


def whole_table(table):
    history, settings, writer = table.history(1000), table.settings(), table.writer_state("gps-7")
    return {
        "settings": [settings.key, settings.partition_by, str(settings.retention)],
        "gps-7": [writer.epoch, writer.sequence, writer.version],
        "versions": [version(table, entry) for entry in history],
        "changes": changes(table, history[-1].version),
        "by key": lines(table.get({"id": [1, 3, 30]})) if settings.key else None,
    }


def transcript_of_pins(lake):
    pins = {pin.name: lake.snapshot(pin=pin.name) for pin in lake.pins()}
    return {
        pin: {name: lines(pinned.table(name).scan()) for name in pinned.versions}
        for pin, pinned in pins.items()
    }


def transcript(lake):
    """All that a lake says. Only an error in the format or in its reader can change it."""
    tables = {name: whole_table(lake.table(name)) for name in lake.tables()}
    return {"tables": tables, "pins": transcript_of_pins(lake)}
