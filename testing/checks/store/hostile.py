"""Requests that the store must turn away, with S3's errors and no effect."""

import random
import socket
from contextlib import suppress
from urllib.parse import urlsplit

from .load import BUCKET
from .s3 import S3

KEY = f"{BUCKET}/hostile"


class Visitor(S3):
    """Connects anew for each request, as a server may hang up on a body that it has not read."""

    def __init__(self, *credentials):
        super().__init__(*credentials, timeout=60)

    def send(self, *request):
        self._connection.close()
        return super().send(*request)


def probe(endpoint, keys, recorder):
    s3 = Visitor(endpoint, keys["access_key_id"], keys["secret_access_key"])
    reader = Visitor(endpoint, keys["read_only_access_key_id"], keys["read_only_secret_access_key"])
    forger = Visitor(endpoint, keys["access_key_id"], "wrong")
    tampered = s3.sign("PUT", KEY, "", b"signed", {})
    bad_digest = {"content-md5": "A" * 22 + "=="}
    s3.request("PUT", KEY, b"kept")
    send_noise(endpoint)
    replies = {
        "an unsigned get": (s3.send("GET", KEY, b"", {}), 403),
        "an unsigned put": (s3.send("PUT", KEY, b"x", {}), 403),
        "a wrong secret": (forger.request("PUT", KEY, b"x"), 403),
        "a read-only put": (reader.request("PUT", KEY, b"x"), 403),
        "a read-only delete": (reader.request("DELETE", KEY), 403),
        "a changed body": (s3.send("PUT", KEY, b"forged", tampered), 400, 403),
        "a wrong digest": (s3.request("PUT", KEY, b"x", bad_digest), 400),
        "broken XML": (s3.request("POST", BUCKET, b"<Delete><", query={"delete": ""}), 400),
        "a range past the end": (s3.request("GET", KEY, headers={"range": "bytes=9-"}), 416),
        "another bucket": (s3.request("PUT", "/nowhere/key", b"x"), 404),
        "a copy": (s3.request("PUT", KEY, headers={"x-amz-copy-source": f"{KEY}2"}), 501),
        "compare-and-swap": (s3.request("PUT", KEY, b"x", {"if-match": '"a"'}), 501),
    }
    for what, ((status, _, body), *expected) in replies.items():
        if status not in expected or b"<Code>" not in body:
            recorder.note("trouble", checker="turned away", evidence=f"{what}: {status} {body}")
    if (status := s3.send("POST", "/_admin/cloud", b"{}", {})[0]) not in (401, 403):
        recorder.note("trouble", checker="turned away", evidence=f"a keyless admin call: {status}")
    if (body := reader.request("GET", KEY)[2]) != b"kept":
        recorder.note("trouble", checker="turned away", evidence=f"the object became {body}")
    reuse_after_refusals(endpoint, keys, recorder)


def reuse_after_refusals(endpoint, keys, recorder):
    """A node that refuses a body must either keep the connection or say that it will not."""
    credentials = keys["read_only_access_key_id"], keys["read_only_secret_access_key"]
    reader = S3(endpoint, *credentials, timeout=60)
    for size in [1, 1000, 40_000] * 10:
        statuses = reader.request("PUT", KEY, b"x" * size)[0], reader.request("GET", KEY)[0]
        if statuses != (403, 200):
            evidence = f"a refused put of {size} bytes, and the get after it: {statuses}"
            recorder.note("trouble", checker="turned away", evidence=evidence)


def send_noise(endpoint):
    address = urlsplit(endpoint)
    head = f"PUT {KEY} HTTP/1.1\r\nhost: x\r\n".encode()
    starts = [b"", head, head + b"content-length: 99999999999\r\n\r\n", head + b"authorization: "]
    for start in starts * 25:
        with socket.create_connection((address.hostname, address.port)) as link, suppress(OSError):
            link.sendall(start + random.randbytes(random.randrange(3000)))
