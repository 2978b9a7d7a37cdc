"""A call keeps to its timeout in an outage, and a transfer that is moving is no outage."""

import contextlib
import fcntl
import os
import random
import socket
import termios
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, UPLOADING, rows, wait_until
from gateway import gateway


@pytest.fixture
def uri(shared_cluster, tmp_path):
    return f"s3://corvid/{tmp_path.name}"


def store():
    return os.environ["AWS_ENDPOINT_URL"].split(",")[0]


@pytest.mark.parametrize("call", ["tables", "scan", "append", "snapshot"])
def test_threads_that_share_a_handle_do_not_take_turns_to_time_out(uri, call):
    ll.open(uri).create_table("t", SCHEMA).append(rows(1))
    over = threading.Event()
    with gateway(store(), lambda *_: over.wait(60) and None) as url:
        lake = ll.open(uri, {"endpoint": url}, timeout=1)
        table = ll.Table(lake, ll.open(uri).table("t")._id, "t")
        calls = {"scan": lambda: table.scan().count(), "append": lambda: table.append(rows(2))}

        def fail(number):
            time.sleep(number / 50)
            with pytest.raises(ll.UnavailableError):
                (calls.get(call) or getattr(lake, call))()

        began = time.monotonic()
        with ThreadPoolExecutor(60) as threads:
            list(threads.map(fail, range(60)))
        over.set()
    assert time.monotonic() - began < 30, "one after another, they take a minute"


def test_opening_a_table_in_an_outage_does_not_time_out_twice(uri):
    """Once for the name's label, and again for the lake's log."""
    ll.open(uri).create_table("t", SCHEMA)
    over, asked = threading.Event(), set()

    def hang(_, path, __):
        asked.add(path)
        over.wait(60)

    with gateway(store(), hang) as url:
        with pytest.raises(ll.UnavailableError):
            ll.open(uri, {"endpoint": url}, timeout=1).table("t")
        over.set()
    # The list of relays and its copy are read beside the label, and not after it.
    assert len([path for path in asked if not path.endswith("/relays")]) <= 1, asked


def test_the_list_of_relays_and_its_copy_are_read_beside_the_label(uri):
    ll.open(uri).create_table("t", SCHEMA)
    over, asked = threading.Event(), set()

    def hang(_, path, forward):
        asked.add(path.partition("/lake/")[2].partition("/")[0])
        over.wait()
        return forward()

    with gateway(store(), hang) as url, ThreadPoolExecutor(1) as thread:
        call = thread.submit(lambda: ll.open(uri, {"endpoint": url}, timeout=3600).table("t"))
        try:
            wait_until(lambda: asked == {"labels", "relays", "rosters"})
        finally:
            over.set()
        call.result()


@contextlib.contextmanager
def slow_link(bytes_per_second):
    """Gives a URL of the store, and a list of the lengths of all that was carried."""
    upstream, carried = urllib.parse.urlparse(store()), []

    def carry(source, sink):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                carried.append(len(data))
                sink.sendall(data)
                time.sleep(len(data) / bytes_per_second)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                near = listener.accept()[0]
                far = socket.create_connection((upstream.hostname, upstream.port))
                for pair in (near, far), (far, near):
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0), backlog=512) as listener:
        # A link holds little. What the kernel here took in would seem to have arrived.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", carried
        listener.shutdown(socket.SHUT_RDWR)


def shows_queues():
    """Whether the kernel tells what a socket has yet to send, as some sandboxes do not."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with socket.create_connection(("127.0.0.1", port)) as sender, contextlib.suppress(OSError):
            sender.send(bytes(16 << 20), socket.MSG_DONTWAIT)
            queued = fcntl.ioctl(sender, termios.TIOCOUTQ, bytes(4))
            return any(queued) and Path("/proc/self/fd").exists()
    return False


@pytest.mark.parametrize("is_read", [True, False], ids=["read", "write"])
def test_a_transfer_that_is_moving_outlasts_its_timeout_and_is_not_sent_again(uri, is_read):
    if not is_read and not shows_queues():
        pytest.skip("an upload's progress cannot be seen here")
    noise = pa.table({"bytes": [random.Random(1).randbytes(1_000_000)]})
    near = ll.open(uri).create_table("t", noise.schema)
    with slow_link(100_000) as (url, carried):
        far = ll.open(uri, {"endpoint": url}, timeout=6, hedge=False).table("t")
        writer, reader = (near, far) if is_read else (far, near)
        writer.append(noise)
        assert reader.scan().to_arrow()["bytes"] == noise["bytes"]
    assert sum(carried) < 1.25 * noise.nbytes


def test_behind_a_proxy_that_hides_an_uploads_progress_a_longer_timeout_is_enough(uri):
    ll.open(uri).create_table("t", SCHEMA, properties=UPLOADING)

    def hold(method, path, forward):
        if method == "PUT" and "/data/" in path:
            time.sleep(4)
        return forward()

    with gateway(store(), hold) as url:
        with pytest.raises(ll.UnavailableError):
            ll.open(uri, {"endpoint": url}, timeout=1).table("t").append(rows(1))
        assert ll.open(uri, {"endpoint": url}, timeout=60).table("t").append(rows(2)).version == 1
