"""A handle keeps to the store that it was opened on, whatever the variables say later."""

import os
import subprocess
import sys

import ledgerline as ll
import pyarrow.parquet as pq
from conftest import NO_SERVICE, ids, rows
from pyarrow.fs import S3FileSystem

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
