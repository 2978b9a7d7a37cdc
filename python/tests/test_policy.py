"""Rights by table, as Ceph enforces them. `make test` runs this under scripts/with-radosgw."""

import json
import os
import secrets
import subprocess
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import ledgerline as ll
import pytest
from conftest import SCHEMA, Server, ids, rows, run_json

pytestmark = pytest.mark.radosgw


def s3(user, method, path, body=""):
    """The status of one request to the bucket."""
    bucket = f"{os.environ['AWS_ENDPOINT_URL']}/{os.environ['LEDGERLINE_TEST_BUCKET']}"
    login = f"{user['aws_access_key_id']}:{user['aws_secret_access_key']}"
    run = ["curl", "--silent", "--output", os.devnull, "--write-out", "%{http_code}", "-X", method]
    run += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", login, "--data-binary", body]
    run += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "Content-Type: text/plain"]
    return int(subprocess.run([*run, bucket + path], capture_output=True, check=True).stdout)


def new_user(name):
    secret = secrets.token_hex(16)
    create = ["radosgw-admin", "user", "create", "--uid", name, "--display-name", name]
    subprocess.run(
        [*create, "--access-key", name, "--secret", secret], capture_output=True, check=True
    )
    return {"aws_access_key_id": name, "aws_secret_access_key": secret}


@pytest.fixture(scope="module")
def world():
    """The analyst may read `orders`, and the job may write it and `items`. Neither has `wages`."""
    prefix = secrets.token_hex(4)
    uri = f"s3://{os.environ['LEDGERLINE_TEST_BUCKET']}/{prefix}"
    lake, folders, statements = ll.open(uri), {}, []
    for name in ("orders", "items", "wages"):
        lake.create_table(name, SCHEMA, key=["id"]).append(rows(1))
        folders[name] = f"/{prefix}/tables/{run_json('--lake', uri, 'describe', name)['id']}/"
    lake.snapshot().pin("audit")
    rights = {"analyst": ["--read", "orders"], "job": ["--write", "orders", "items"]}
    users = {name: new_user(f"{name}-{prefix}") for name in rights}
    for name, flags in rights.items():
        principal = ["--principal", f"arn:aws:iam:::user/{name}-{prefix}"]
        principal += ["--admin", f"arn:aws:iam:::user/{os.environ['AWS_ACCESS_KEY_ID']}"]
        statements += run_json("--lake", uri, "policy", *principal, *flags)["Statement"]
    owner = {key: os.environ[key.upper()] for key in users["job"]}
    policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
    assert s3(owner, "PUT", "?policy=", policy) in (200, 204)
    with Server("--lake", uri, "relay") as relay:
        relay.wait_until_healthy()
        yield SimpleNamespace(uri=uri, root=f"/{prefix}/", lake=lake, folders=folders, **users)
    assert ids(lake.table("wages").scan()) == [1]
    assert lake.tables() == ["items", "orders", "wages"]
    lake.verify()


def refused(call):
    with pytest.raises((ll.InvalidInputError, ll.UnavailableError)):
        call()


@pytest.mark.parametrize("via", ["direct", "relay"])
def test_each_does_its_own_work(world, via):
    job, analyst = (ll.open(world.uri, user, via=via) for user in (world.job, world.analyst))
    orders = job.table("orders")
    orders.overwrite(rows(1, 2))
    orders.upsert(rows(2, 3))
    orders.delete("id = 1")
    orders.compact()
    orders.vacuum()
    assert ids(analyst.table("orders").scan()) == [2, 3]
    assert ids(analyst.sql("SELECT id FROM orders WHERE id > 2")) == [3]
    assert ids(analyst.snapshot(["orders"], pin="audit").table("orders").scan()) == [1]
    assert analyst.table("orders").history(1)[0].version == orders.version()


def test_a_transaction_goes_through_a_relay(world):
    with ll.open(world.uri, world.job).transaction() as tx:
        tx.table("orders").append(rows(7))
        tx.table("items").append(rows(7))
    assert all(7 in ids(world.lake.table(name).scan()) for name in ("orders", "items"))


def test_the_bucket_refuses_all_else(world):
    shut = [world.folders["wages"], f"{world.root}passes/", f"{world.root}lake/inbox/"]
    first = f"log/1/{1:020}"
    for user in (world.job, world.analyst):
        assert s3(user, "GET", world.folders["orders"] + first) == 200
        assert s3(user, "GET", world.folders["orders"] + "missing") == 404
        assert s3(user, "GET", world.folders["wages"] + first) == 403
        assert s3(user, "GET", f"{world.root}passes/read") == 403
        for folder in [*shut, f"{world.root}lake/"]:
            assert [s3(user, it, folder + first) for it in ("PUT", "DELETE")] == [403, 403], folder
    assert s3(world.analyst, "PUT", world.folders["orders"] + "data/x") == 403


@pytest.mark.parametrize("via", ["direct", "relay"])
def test_neither_reaches_further_by_any_way(world, via):
    job, analyst = (
        ll.open(world.uri, user, via=via, timeout=4) for user in (world.job, world.analyst)
    )
    # Rows that are staged already need no right to the bucket, so only a relay could refuse them.
    wages, orders = (world.lake.table(name).stage(rows(9)) for name in ("wages", "orders"))
    version = world.lake.table("orders").version()

    def transact():
        with job.transaction() as tx:
            tx.table("orders").append(rows(9))
            tx.table("wages").commit(wages)

    calls = [
        lambda: job.table("wages").scan().count(),
        lambda: analyst.snapshot(["wages"], pin="audit"),
        lambda: job.table("wages").commit(wages),
        lambda: analyst.table("orders").commit(orders),
        lambda: analyst.table("orders").append(rows(9)),
        lambda: job.drop_table("orders"),
        lambda: job.rename_table("wages", "mine"),
        lambda: job.create_table("mine", SCHEMA),
        transact,
    ]
    with ThreadPoolExecutor(len(calls)) as pool:
        list(pool.map(refused, calls))
    assert 9 not in ids(world.lake.table("orders").scan())
    assert world.lake.table("orders").version() == version
