"""MinIO, played by a proxy in front of our own store."""

import os
import pickle
import subprocess
from datetime import UTC, datetime

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, command, ids, rows
from gateway import gateway


class Disguise:
    """Adds `headers` to the store's replies, and notes the writes."""

    def __init__(self, uri):
        self.uri, self.headers, self.writes = uri, [], []

    def hook(self, method, path, forward):
        if method != "GET":
            self.writes.append(path)
        status, headers, body = forward()
        return status, headers + self.headers, body

    def as_minio(self, header=("Server", "MinIO")):
        self.headers, self.writes = [header], []


@pytest.fixture
def store(shared_cluster, tmp_path, monkeypatch):
    """A lake with one row in the table `t`, which was written past the proxy."""
    disguise = Disguise(f"s3://corvid/{tmp_path.name}")
    with ll.open(disguise.uri) as lake:
        lake.create_table("t", SCHEMA, key=["id"]).append(rows(1))
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], disguise.hook) as url:
        monkeypatch.setenv("AWS_ENDPOINT_URL", url)
        yield disguise


@pytest.mark.parametrize("header", [("Server", "MinIO"), ("X-Minio-Deployment-Id", "1")])
def test_minio_is_read_but_never_written(store, header):
    store.as_minio(header)
    sent = pickle.dumps(ll.open(store.uri).table("t"))
    for write in [
        lambda lake: lake.table("t").append(rows(2)),
        lambda lake: lake.table("t").upsert(rows(2)),
        lambda lake: lake.sql("DELETE FROM t"),
        lambda lake: lake.sql("BEGIN; INSERT INTO t (id) VALUES (2); COMMIT"),
        lambda lake: lake.create_table("u", SCHEMA),
        lambda lake: lake.rename_table("t", "u"),
        lambda lake: lake.drop_table("t"),
        lambda lake: lake.snapshot().pin("audit", ttl=60),
        lambda lake: lake.vacuum(),
        lambda _: pickle.loads(sent).append(rows(2)),
        lambda _: ll.open(store.uri + "-new", create=True),
    ]:
        with pytest.raises(ll.UnsupportedError, match=r"MinIO.*trust_minio"):
            write(ll.open(store.uri))
    lake = ll.open(store.uri)
    assert ids(lake.table("t").scan()) == ids(lake.snapshot().table("t").scan()) == [1]
    assert ids(lake.table("t").scan(as_of=lake.table("t").history(1)[0].timestamp)) == [1]
    with pytest.raises(ll.UnavailableError, match=r"only a write can rule.*trust_minio"):
        lake.table("t").scan(as_of=datetime.now(UTC))
    lake.verify()
    lake.vacuum(dry_run=True)
    assert store.writes == []


def test_a_warm_writer_stops_once_a_reply_comes_from_minio(store):
    table, saved = ll.open(store.uri).table("t"), [1, 2]
    table.append(rows(2))
    store.as_minio()
    try:
        table.append(rows(3))
        saved.append(3)
    except ll.UnsupportedError:
        pass
    except ll.CommitUnknownError as unknown:
        # The first such reply came after its segment had been sent.
        if ll.open(store.uri, {"trust_minio": True}).resolve(unknown.commit_id):
            saved.append(3)
    with pytest.raises(ll.UnsupportedError):
        table.append(rows(4))
    assert ids(table.scan()) == saved


def test_minio_is_written_to_once_it_is_trusted(store, monkeypatch):
    store.as_minio()
    ll.open(store.uri, {"trust_minio": True}).table("t").append(rows(2))
    monkeypatch.setenv("LEDGERLINE_TRUST_MINIO", "1")
    ll.open(store.uri).table("t").append(rows(3))
    with pytest.raises(ll.UnsupportedError):
        ll.open(store.uri, {"trust_minio": "false"}).table("t").append(rows(4))
    with pytest.raises(ll.InvalidInputError, match="true or false"):
        ll.open(store.uri, {"trust_minio": "perhaps"})
    assert ids(ll.open(store.uri).table("t").scan()) == [1, 2, 3]


def test_no_server_writes_to_minio(store):
    store.as_minio()
    for line in "relay", "maintain", "maintain --once":
        words = [command(), "--lake", store.uri, *line.split()]
        done = subprocess.run(words, capture_output=True, text=True, timeout=60)
        assert done.returncode and "LEDGERLINE_TRUST_MINIO" in done.stderr, line
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LEDGERLINE_ICEBERG_TOKEN", "a-token-for-this-test")
        catalog = Server("--lake", store.uri, "iceberg")
    with catalog:
        token = {"Authorization": "Bearer a-token-for-this-test"}
        reply = requests.delete(f"{catalog.url}/v1/namespaces/default/tables/t", headers=token)
    assert reply.status_code == 406 and "MinIO" in reply.text
    assert store.writes == []
