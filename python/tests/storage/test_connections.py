"""The ways to a bucket that production takes: TLS, proxies, and credentials that are fetched."""

import asyncio
import contextlib
import json
import os
import queue
import ssl
import subprocess
import sys
import threading
import urllib.parse

import pytest
import trustme
from conftest import NO_SERVICE
from gateway import gateway

# A process reads the system's certificates and proxies as it finds them, so each case has its own.
CLIENT = """
import json, os, sys, ledgerline as ll, pyarrow as pa
rows = pa.table({"blob": [os.urandom(1 << 10) for _ in range(300)]})
try:
    table = ll.open(sys.argv[1], json.loads(sys.argv[2]), timeout=float(sys.argv[3]))
    table = table.create_table("t", rows.schema)
    table.append(rows)
    print(table.scan().to_arrow()["blob"].to_pylist() == rows["blob"].to_pylist())
except ll.UnavailableError as error:
    print(error)
"""


@pytest.fixture
def store(shared_cluster):
    return os.environ["AWS_ENDPOINT_URL"].split(",")[0]


@pytest.fixture
def write(store, tmp_path):
    """Makes a table and reads it back. Gives "True", or why not. A variable of None is unset."""

    def run(options, timeout=60, **variables):
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        env = {k: str(v) for k, v in (env | variables).items() if v is not None}
        arguments = [f"s3://corvid/{tmp_path.name}", json.dumps(options), str(timeout)]
        done = subprocess.run(
            [sys.executable, "-c", CLIENT, *arguments], env=env, capture_output=True, timeout=120
        )
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout.decode().strip()

    return run


@contextlib.contextmanager
def pipes(whither, tls=None):
    """Gives a port, whose connections are joined to the `host:port` that `whither` gives."""

    async def copy(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def join(reader, writer):
        far = await asyncio.open_connection(*(await whither(reader, writer)).split(":"))
        await asyncio.gather(copy(reader, far[1]), copy(far[0], writer))

    async def serve():
        async with await asyncio.start_server(join, "127.0.0.1", 0, ssl=tls) as server:
            ports.put(server.sockets[0].getsockname()[1])
            await asyncio.to_thread(ended.wait)
            server.close()

    ports, ended = queue.Queue(), threading.Event()
    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    try:
        yield ports.get(timeout=60)
    finally:
        ended.set()


@pytest.fixture
def authority(tmp_path):
    made = trustme.CA()
    made.cert_pem.write_to_path(tmp_path / "ca.pem")
    return made


@contextlib.contextmanager
def over_tls(url, authority):
    async def whither(*_):
        return urllib.parse.urlparse(url).netloc

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("localhost").configure_cert(context)
    with pipes(whither, context) as port:
        yield f"https://localhost:{port}"


def test_a_certificate_must_be_trusted(write, store, authority, tmp_path):
    with over_tls(store, authority) as url:
        assert write({"endpoint": url}, timeout=1) != "True"
        assert write({"endpoint": url}, SSL_CERT_FILE=tmp_path / "ca.pem") == "True"


@pytest.mark.parametrize("options", [{}, {"read_timeout": "60s"}], ids=["own", "general"])
def test_awss_bundle_is_trusted(write, store, authority, tmp_path, options):
    (tmp_path / "config").write_text(f"[default]\nca_bundle = {tmp_path / 'ca.pem'}")
    with over_tls(store, authority) as url:
        options = options | {"endpoint": url}
        assert "AWS_CA_BUNDLE" in write(options, timeout=3)
        by_variable = {"AWS_CA_BUNDLE": tmp_path / "ca.pem"}
        by_profile = {"AWS_CA_BUNDLE": None, "AWS_CONFIG_FILE": tmp_path / "config"}
        assert write(options, **by_profile if "read_timeout" in options else by_variable) == "True"


LATER = """
import os, sys, ledgerline as ll
lake = ll.open(sys.argv[1], {"endpoint": sys.argv[2]})
lake.sql("CREATE TABLE t (id INT)")
os.environ.update(HTTPS_PROXY=sys.argv[3], SSL_CERT_FILE=os.devnull)
if os.fork() == 0:
    try:
        print(lake.table("t").append({"id": [1]}).version, flush=True)
    finally:
        os._exit(0)
os.wait()
"""


def test_a_handle_keeps_its_proxies_and_certificates(uri, store, authority, tmp_path):
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    env["SSL_CERT_FILE"] = str(tmp_path / "ca.pem")
    with over_tls(store, authority) as url:
        line = [sys.executable, "-c", LATER, uri, url, f"http://{NO_SERVICE}"]
        assert subprocess.check_output(line, env=env, text=True).split() == ["1"]


def test_an_option_waives_that(write, store, authority):
    with over_tls(store, authority) as url:
        assert write({"endpoint": url, "allow_invalid_certificates": "true"}) == "True"


@pytest.mark.parametrize("named_by", ["option", "variable", "excluded"])
def test_a_proxy_is_gone_through(write, store, authority, tmp_path, named_by):
    tunnels = []

    async def whither(reader, writer):
        tunnels.append((await reader.readuntil(b"\r\n\r\n")).split()[1].decode())
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        return tunnels[-1]

    with over_tls(store, authority) as url, pipes(whither) as port:
        proxy, options, variables = f"http://127.0.0.1:{port}", {"endpoint": url}, {}
        if named_by == "variable":
            variables = {"HTTPS_PROXY": proxy, "SSL_CERT_FILE": tmp_path / "ca.pem"}
        else:
            options["proxy_url"] = proxy
            options["proxy_ca_certificate"] = authority.cert_pem.bytes().decode()
            options["proxy_excludes"] = "localhost" if named_by == "excluded" else "elsewhere"
        assert write(options, **variables) == "True"
    assert bool(tunnels) == (named_by != "excluded")


@pytest.mark.parametrize("source", ["instance", "container", "web_identity"])
def test_a_roles_credentials_are_fetched(write, store, authority, tmp_path, source):
    keys = {
        "AccessKeyId": os.environ["AWS_ACCESS_KEY_ID"],
        "SecretAccessKey": os.environ["AWS_SECRET_ACCESS_KEY"],
        "Expiration": "2999-01-01T00:00:00Z",
    }

    def hook(method, path, _):
        if method == "POST":
            body = "".join(f"<{k}>{v}</{k}>" for k, v in (keys | {"SessionToken": "t"}).items())
            action = "AssumeRoleWithWebIdentity"
            for name in "Credentials", f"{action}Result", f"{action}Response":
                body = f"<{name}>{body}</{name}>"
        elif path.endswith(("/api/token", "/security-credentials/")):
            body = "word"
        else:
            body = json.dumps(keys | {"Token": "t"})
        return 200, [], body.encode()

    (token := tmp_path / "token").write_text("word")
    with gateway(store, hook) as url, over_tls(url, authority) as secure:
        variables = {
            "instance": {"AWS_METADATA_ENDPOINT": url, "AWS_EC2_METADATA_DISABLED": None},
            "container": {
                "AWS_CONTAINER_CREDENTIALS_FULL_URI": url,
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": token,
            },
            "web_identity": {
                "AWS_WEB_IDENTITY_TOKEN_FILE": token,
                "AWS_ROLE_ARN": "arn:aws:iam::1:role/r",
                "AWS_ENDPOINT_URL_STS": secure,
                "SSL_CERT_FILE": tmp_path / "ca.pem",
            },
        }[source]
        assert write({}, AWS_ACCESS_KEY_ID=None, AWS_SECRET_ACCESS_KEY=None, **variables) == "True"
