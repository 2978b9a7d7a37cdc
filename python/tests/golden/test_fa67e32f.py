"""A lake of the first release in the second format, and its backup."""

import json
import os

import ledgerline as ll
import pytest
from conftest import ids, rows
from pyiceberg.table import StaticTable

from golden import BACKUP, GOLDEN, URI, objects_of, put_back, transcript
from golden.write_fa67e32f import views_and_grants

OBJECTS = objects_of("fa67e32f")


def exported_ids(endpoint):
    found = []
    for key in filter(lambda key: key.endswith("v1.metadata.json"), OBJECTS):
        options = {"s3.endpoint": endpoint, "s3.region": "us-east-1"}
        table = StaticTable.from_metadata(URI + key.removeprefix("lake"), options)
        found.append(sorted(table.scan().to_arrow()["id"].to_pylist()))
    return sorted(found)


@pytest.mark.parametrize("uri", [URI, BACKUP], ids=["lake", "backup"])
def test_every_version_view_and_grant_reads_as_it_did(cluster, uri):
    put_back(OBJECTS)
    lake = ll.open(uri)
    expected = json.loads((GOLDEN / "fa67e32f/expected.json").read_text())
    assert transcript(lake) | views_and_grants(lake) == expected
    lake.verify()
    for name in "staged", "alone":
        assert ids(lake.table("source").subscribe(name=name).poll(30)) == [3]


def test_it_takes_writes_and_its_export_lasts_as_long_as_its_pin(cluster):
    put_back(OBJECTS)
    lake, endpoint = ll.open(URI), os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    assert lake.table("batches").append(rows(1), writer="kept", sequence=1).replayed
    lake.table("parcels").upsert({"id": [9]})
    lake.vacuum(full=True)
    assert exported_ids(endpoint) == [[1, 2, 3], [3, 4, 5]]

    lake.unpin("audit")
    lake.vacuum()
    with pytest.raises(FileNotFoundError):
        exported_ids(endpoint)
