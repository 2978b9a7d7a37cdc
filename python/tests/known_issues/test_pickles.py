"""Handles that are sent to another process."""

import pickle

import ledgerline as ll
from conftest import SCHEMA, endpoint, ids, rows, running_cluster
from pyarrow.fs import FileSelector, S3FileSystem

from known_issues import known, or_refused


@known("a copy of a lake has the same table ids, so it passes for another way to the lake")
def test_a_pickled_table_does_not_write_to_a_copy_in_another_store(uri, tmp_path):
    sent = pickle.dumps(ll.open(uri).create_table("t", SCHEMA))
    first = S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    listed = first.get_file_info(FileSelector(uri.removeprefix("s3://"), recursive=True))
    objects = {it.path: first.open_input_stream(it.path).read() for it in listed if it.is_file}
    with running_cluster(tmp_path):
        second = S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
        for path, body in objects.items():
            with second.open_output_stream(path) as copy:
                copy.write(body)
        with or_refused():
            pickle.loads(sent).append(rows(1))
        in_copy = ids(ll.open(uri).table("t").scan())
    assert in_copy == []
