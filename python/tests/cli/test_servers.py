"""What every server owes its operator, and what none may do for a writer. See SECURITY.md."""

import json
import os
import re
import subprocess
import time

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
import requests
import trustme
from conftest import Server, command, found_store, ids, rows, run_json
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

TOKEN = "correct-horse-battery"
# Each server that takes a token, with a path that it guards.
GUARDED = {"console": "/api/tables", "iceberg": "/v1/namespaces", "maintain": "/metrics"}
SERVERS = [*GUARDED, "relay", "store"]


@pytest.fixture
def words(folder, table, tmp_path):
    """The arguments that start a server on a free port."""
    found_store(tmp_path / "node")
    store = ["store", "serve", "--dir", tmp_path / "node", "--listen", "127.0.0.1:0"]
    return lambda name: store if name == "store" else ["--lake", folder, name]


@pytest.mark.parametrize("name", SERVERS)
def test_it_has_health_metrics_and_logs_and_drains(words, name):
    with Server(*words(name)) as server:
        assert server.url.startswith("http://127.0.0.1:")
        server.wait_until_healthy()
        requests.get(f"{server.url}/v1/config")  # The catalog's metrics begin with a request.
        assert re.search(
            f"# TYPE (ledgerline_)?{name}_", requests.get(f"{server.url}/metrics").text
        )
    assert server.process.returncode == 0
    events = [json.loads(line) for line in server.log]
    assert all({"timestamp", "level", "message"} <= event.keys() for event in events)
    assert "draining" in [event["message"] for event in events]


@pytest.mark.parametrize("name", GUARDED)
def test_its_health_follows_the_bucket(cluster, name):
    with Server("--lake", "s3://corvid/lake", name) as server:
        server.wait_until_healthy()
        cluster("set", "--outage", "true")
        time.sleep(3)  # What it read in the last second may stand.
        assert requests.get(f"{server.url}/health").status_code == 503
        cluster("set", "--heal")
        server.wait_until_healthy()


@pytest.mark.parametrize("name", SERVERS)
def test_it_speaks_tls_when_given_a_certificate(words, name, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    pem = tmp_path / "server.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    with Server(*words(name), "--tls-cert", pem, "--tls-key", pem) as server:
        address = server.url.split("://")[1]
        assert requests.get(f"https://{address}/metrics", verify=tmp_path / "ca.pem").ok
        with pytest.raises(requests.ConnectionError):
            requests.get(f"http://{address}/metrics")


@pytest.mark.parametrize("name", GUARDED)
@pytest.mark.parametrize("token", [None, "short"])
def test_it_stays_on_loopback_without_a_good_token(words, name, token, monkeypatch):
    if token:
        monkeypatch.setenv(f"LEDGERLINE_{name.upper()}_TOKEN", token)
    arguments = [command(), *words(name), "--listen", "0.0.0.0:0"]
    done = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and "token" in done.stderr


@pytest.mark.parametrize("name", GUARDED)
def test_it_asks_for_its_token_or_else_for_a_local_name(words, name, monkeypatch):
    def status(**headers):
        return requests.get(server.url + GUARDED[name], headers=headers).status_code

    with monkeypatch.context() as patch:
        patch.setenv(f"LEDGERLINE_{name.upper()}_TOKEN", TOKEN)
        server = Server(*words(name))
    with server:
        assert status() == status(authorization=f"Bearer {TOKEN[1:]}") == 401
        assert status(authorization=f"Bearer {TOKEN}", host="lake.example.com") == 200
    with Server(*words(name)) as server:
        assert (status(), status(host="lake.example.com")) == (200, 403)


@pytest.mark.parametrize("name", SERVERS)
def test_it_refuses_endless_headers(words, name):
    with Server(*words(name)) as server:
        server.wait_until_healthy()
        try:
            status = requests.get(f"{server.url}/health", headers={"x": "x" * 2**22}).status_code
        except requests.ConnectionError:
            status = 431  # It hung up before the request was all sent.
        assert status == 431
        server.wait_until_healthy()


def test_the_catalog_refuses_a_giant_body(words):
    with Server(*words("iceberg")) as server:
        url = f"{server.url}/v1/namespaces"
        assert requests.post(url, json={"namespace": ["a"], "padding": "x" * 2**21}).ok
        reply = requests.post(url, json={"namespace": ["a"], "padding": "x" * 2**22})
        assert "length limit" in reply.json()["error"]["message"]


def frame(kind, body):
    """A plain frame, from spec/format.md alone."""
    checked, crc = b"\x02" + kind + b"\x00" + body, 0xFFFFFFFF
    for byte in checked:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return b"LDGL" + (crc ^ 0xFFFFFFFF).to_bytes(4, "little") + checked


def sealed_post(url, relay_key, path, call):
    """A relay's status and answer, by spec/commits.md and none of the project's code."""
    private = X25519PrivateKey.generate()
    my_key = private.public_key().public_bytes_raw()
    secret = private.exchange(X25519PublicKey.from_public_bytes(relay_key))
    sending, receiving = (
        AESGCM(HKDF(SHA256(), 32, b"ledgerline relay 1", info).derive(secret))
        for info in (my_key + relay_key, relay_key + my_key)
    )

    def seal(message, associated):
        return (nonce := os.urandom(12)) + sending.encrypt(nonce, message, associated)

    ticket = my_key + seal(b"", path.encode())
    headers = {"authorization": f"Bearer {ticket.hex()}"}
    reply = requests.post(url + path, seal(call, ticket), headers=headers)
    return reply.status_code, receiving.decrypt(reply.content[:12], reply.content[12:], ticket)


def test_whoever_can_only_read_the_list_of_relays_may_only_ping_and_close_a_time(words, folder):
    busiest = frame(b"c", b"\xa7busiest")
    with Server(*words("relay")) as server:
        server.wait_until_healthy()
        relay = (folder / "lake/relays").read_bytes().partition(b"public_key\xc4\x20")[2][:32]
        assert sealed_post(server.url, relay, "/v1/ping", b"")[0] == 200
        assert sealed_post(server.url, relay, "/v1/call", busiest)[1].endswith(b"unproven")
        assert b"may only have" in sealed_post(server.url, relay, "/v1/reader", busiest)[1]
        close = frame(b"c", b"\x81\xa5close\x92\xa4lake\x01")
        assert sealed_post(server.url, relay, "/v1/reader", close)[1].endswith(b"ready")
        for headers in {}, {"authorization": f"Bearer {relay.hex()}"}:
            refused = requests.post(f"{server.url}/v1/call", busiest, headers=headers)
            assert refused.status_code == 401


@pytest.fixture
def private(lake, tmp_path):
    """A folder that the table `t` imports. A third of its rows are dead, so a rewrite is due."""
    (tmp_path / "private").mkdir()
    pq.write_table(rows(1, 2, 3), tmp_path / "private/0.parquet")
    lake.import_files("t", tmp_path / "private")
    lake.table("t").delete("id = 1")
    return tmp_path / "private"


def test_a_commit_cannot_make_the_maintainer_copy_a_file_into_the_lake(lake, folder, private):
    table = lake.table("t")
    table.append(rows(4))
    table.append(rows(5))

    def maintain(*flags):
        return run_json("--lake", folder, "maintain", "--once", *flags)["compaction"]

    assert maintain()["files_removed"] == 2, "the table's own files are still compacted"
    assert maintain("--allow-imports", str(private)[:-1])["files_removed"] == 0
    assert str(private / "0.parquet") in table.scan().files()
    assert maintain("--allow-imports", private)["rows_dropped"] == 1
    assert ids(table.scan()) == [2, 3, 4, 5]


def test_no_server_tells_whether_a_file_outside_the_lake_exists(words, private):
    paths = {"iceberg": "/v1/namespaces/default/tables/t", "console": "/api/tables/t/files"}

    def answer(name):
        with Server(*words(name)) as server:
            reply = requests.get(server.url + paths[name])
            return reply.status_code, reply.text

    before = {name: answer(name) for name in paths}
    assert (before["iceberg"][0], before["console"][0]) == (400, 200)
    (private / "0.parquet").unlink()
    assert {name: answer(name) for name in paths} == before


def test_a_reader_can_limit_imports_too(folder, private):
    assert ids(ll.open(folder, allow_imports=[private]).table("t").scan()) == [2, 3]
    for elsewhere in [], [""], [private / "below"]:
        with pytest.raises(ll.InvalidInputError, match="may not read"):
            ll.open(folder, allow_imports=elsewhere).table("t").scan().to_arrow()
