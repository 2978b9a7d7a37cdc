"""The Iceberg catalog under faults."""

from conftest import SCHEMA, endpoint, rows
from pyarrow.fs import FileSelector, S3FileSystem

from known_issues import known


@known("the history of snapshots is one object, which is overwritten")
def test_a_served_snapshot_outlasts_a_late_put_and_a_restart(catalog):
    table = catalog.lake.create_table("t", SCHEMA)
    store = S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    table.append(rows(1))
    catalog.load("t")
    listed = store.get_file_info(FileSelector(catalog.uri.removeprefix("s3://"), recursive=True))
    path = max(it.path for it in listed if it.base_name == "latest" and "/iceberg/" in it.path)
    late = store.open_input_stream(path).read()
    table.append(rows(2))
    served = catalog.load("t").metadata.current_snapshot_id
    with store.open_output_stream(path) as put:
        put.write(late)
    catalog.restart()
    for id in 3, 4, 5:
        table.append(rows(id))
    assert served in [it.snapshot_id for it in catalog.load("t").snapshots()]
