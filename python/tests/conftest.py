import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pytest
import requests
from gateway import gateway

# Nearly every test starts a lake. Those that are about starting one take this away.
os.environ["LEDGERLINE_CREATE"] = "1"
# Likewise, only the tests of tokens have a server make one up.
os.environ["LEDGERLINE_NO_TOKEN"] = "1"
# The notes on folders' lakes stay out of the user's home.
STATE_HOME = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
os.environ["XDG_STATE_HOME"] = STATE_HOME.name

# No test may find the profiles or the role of the machine that runs it.
CLOSED_PORT = socket.socket()
CLOSED_PORT.bind(("127.0.0.1", 0))
NO_SERVICE = f"127.0.0.1:{CLOSED_PORT.getsockname()[1]}"
NO_ACCOUNT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AZURE_MSI_ENDPOINT": f"http://{NO_SERVICE}",
    "GCE_METADATA_HOST": NO_SERVICE,
    "GCE_METADATA_IP": NO_SERVICE,
}
os.environ.update(NO_ACCOUNT)
os.environ.pop("AWS_PROFILE", None)

SCHEMA = pa.schema([("id", pa.int64()), ("depot", pa.string()), ("kg", pa.float64())])
# The properties of a table whose every file has an object of its own, under `data/`.
UPLOADING = {"carry-files": "false"}


def rows(*ids, depot="oslo"):
    columns = {"id": ids, "depot": [depot] * len(ids), "kg": [id * 10.0 for id in ids]}
    return pa.table(columns, schema=SCHEMA)


def ids(scan):
    return sorted(scan.to_arrow()["id"].to_pylist())


def compiled(source, library):
    """Builds C into a library for `LD_PRELOAD`, and gives its path."""
    if sys.platform != "linux" or not shutil.which("cc"):
        pytest.skip("it needs Linux and a C compiler")
    build = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
    subprocess.run(build, input=source.encode(), check=True)
    return str(library)


def command():
    """The `ledgerline` that was installed with this Python."""
    return shutil.which("ledgerline", path=Path(sys.executable).parent)


def run_json(*arguments):
    done = subprocess.run([command(), "--json", *map(str, arguments)], capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
    return json.loads(done.stdout)


def found_store(folder):
    subprocess.run([command(), "store", "found", "--dir", folder], check=True)


class Server:
    """A server of the command, with its `url` and its `log`. Leaving the block sends SIGTERM."""

    def __init__(self, *arguments):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self.process, self.log = subprocess.Popen([command(), "--json", *arguments], **pipes), []
        for line in self.process.stderr:
            self.log.append(line)
            if (event := json.loads(line))["message"] in ("listening", "serving"):
                self.url = event.get("url") or f"http://{event['address']}"
                break
        else:
            raise AssertionError(f"it did not start: {self.log}")
        self.reader = threading.Thread(target=self.log.extend, args=[self.process.stderr])
        self.reader.start()

    def wait_until_healthy(self):
        wait_until(lambda: requests.get(f"{self.url}/health").ok)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.output = self.process.stdout.read()
        self.process.wait()
        self.reader.join()


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "lake"


@pytest.fixture
def lake(folder):
    return ll.open(folder)


@pytest.fixture
def table(lake):
    return lake.create_table("shipments", SCHEMA, key=["id"])


@contextlib.contextmanager
def running_cluster(folder):
    """A store of three nodes, which the `AWS_*` variables point to. Gives a `cluster` command."""

    def run(verb, *flags):
        return run_json("cluster", verb, "--dir", folder / "cluster", *flags)

    up = run("up", "--nodes", 3, "--store-only")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", up["endpoint"])
        patch.setenv("AWS_ACCESS_KEY_ID", up["access_key_id"])
        patch.setenv("AWS_SECRET_ACCESS_KEY", up["secret_access_key"])
        patch.delenv("AWS_SESSION_TOKEN", raising=False)
        yield run
    run("down")


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(tmp_path) as run:
        yield run


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("shared")):
        yield


@pytest.fixture
def catalog(shared_cluster, tmp_path):
    """`ledgerline iceberg` over a new lake in the store cluster."""
    from engines import Catalog

    with Catalog(f"s3://corvid/{tmp_path.name}") as catalog:
        yield catalog


def endpoint():
    """One node of the store."""
    return os.environ["AWS_ENDPOINT_URL"].split(",")[0]


@pytest.fixture
def uri(shared_cluster):
    return f"s3://corvid/{uuid.uuid4().hex}"


@pytest.fixture
def proxy(shared_cluster):
    """Starts a gateway to the store with a hook, and gives the options that lead through it."""
    with contextlib.ExitStack() as stack:
        yield lambda hook: {"endpoint": stack.enter_context(gateway(endpoint(), hook))}


@pytest.fixture
def relay(uri, proxy):
    """Starts a relay, whose requests pass through a hook if one is given."""
    with contextlib.ExitStack() as stack:

        def start(hook=None):
            with pytest.MonkeyPatch.context() as patch:
                if hook:
                    patch.setenv("AWS_ENDPOINT_URL", proxy(hook)["endpoint"])
                server = Server("--lake", uri, "relay", "--listen", "127.0.0.1:0")
            stack.enter_context(server)
            stack.callback(server.process.kill)
            server.wait_until_healthy()
            return server

        yield start
