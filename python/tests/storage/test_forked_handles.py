"""A handle keeps to the store that it was opened on, whatever the variables say later."""

import os
import pickle
import subprocess
import sys

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import NO_SERVICE, SCHEMA, endpoint, ids, rows, running_cluster
from pyarrow.fs import FileSelector, S3FileSystem

SCRIPT = """
import os, sys, ledgerline as ll
lake = ll.open(sys.argv[1])
lake.sql("CREATE TABLE t (id INT)")
table = lake.table("t")
for name in "AWS_PAGER", "AWS_ENDPOINT_URL":
    os.environ[name] = sys.argv[2]
    if os.fork() == 0:
        try:
            print(table.append({"id": [1]}).version, flush=True)
        finally:
            os._exit(0)
    os.wait()
"""


def test_a_forked_handle_keeps_its_store_if_the_variables_now_name_another_store(uri):
    line = [sys.executable, "-c", SCRIPT, uri, f"http://{NO_SERVICE}"]
    said = subprocess.check_output(line, text=True, timeout=200)
    assert said.split() == ["1", "2"]
    assert ids(ll.open(uri).table("t").scan()) == [1, 1]


def test_a_first_read_of_an_imported_file_goes_by_the_variables_of_the_opening(uri, monkeypatch):
    endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
    store = S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    file = f"{uri.rstrip('/')}-old/rows.parquet"
    pq.write_table(rows(1), file.removeprefix("s3://"), filesystem=store)
    ll.open(uri).import_files("t", file)
    lake = ll.open(uri, cache=0)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{NO_SERVICE}")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "later")
    assert ids(lake.table("t").scan()) == [1]


def test_a_pickle_is_refused_where_the_variables_name_another_store(uri, monkeypatch):
    sent = pickle.dumps(ll.open(uri))
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{NO_SERVICE}")
    # A pool's worker that fails to unpickle its task dies, so the refusal comes with the first use.
    copy = pickle.loads(sent)
    for lake in copy, copy, pickle.loads(pickle.dumps(copy)):
        with pytest.raises(ll.InvalidInputError, match="another endpoint"):
            lake.create_table("t", SCHEMA)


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
        with pytest.raises(ll.InvalidInputError, match="another endpoint"):
            pickle.loads(sent).append(rows(1))
        assert ids(ll.open(uri).table("t").scan()) == []


def test_a_pickle_works_where_other_variables_name_the_same_store(uri, monkeypatch):
    endpoints = os.environ["AWS_ENDPOINT_URL"]
    with monkeypatch.context() as driver:
        driver.setenv("AWS_SECRET_ACCESS_KEY", "the driver's")
        driver.setenv("AWS_REGION", "eu-west-1")
        driver.setenv("AWS_ENDPOINT_URL", "/, ".join(reversed(endpoints.split(","))) + "/")
        sent = pickle.dumps(ll.open(uri))
    pickle.loads(sent).create_table("t", SCHEMA)
    sent = pickle.dumps(ll.open(uri, {"endpoint": endpoints}))
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://{NO_SERVICE}")
    assert pickle.loads(sent).tables() == ["t"]


def test_a_pickle_keeps_its_proxies_and_may_know_fewer_of_the_stores_nodes(uri, monkeypatch):
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    sent = pickle.dumps(ll.open(uri).create_table("t", SCHEMA))
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint())
    monkeypatch.setenv("HTTP_PROXY", f"http://{NO_SERVICE}")
    assert pickle.loads(pickle.dumps(pickle.loads(sent))).append(rows(1)).version == 1


@pytest.mark.parametrize("scheme", ["s3:", "s3a:", "S3:"])
def test_a_backup_goes_by_the_variables_of_its_lakes_opening(uri, tmp_path, monkeypatch, scheme):
    lake = ll.open(f"{uri}/lake".replace("s3:", scheme))
    lake.create_table("t", SCHEMA).append(rows(1))
    monkeypatch.chdir(tmp_path)
    with monkeypatch.context() as later:
        later.setenv("AWS_ENDPOINT_URL", f"http://{NO_SERVICE}")
        lake.backup(f"{uri}/vault")
        lake.backup(f"{uri}/other".replace("s3:", "s3a:"))
        lake.backup("vault")
    for place in f"{uri}/vault", f"{uri}/other", tmp_path / "vault":
        assert ids(ll.open(place).table("t").scan()) == [1]
