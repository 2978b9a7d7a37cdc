"""Azure with a hierarchical namespace, which Azurite lacks, as a mock on loopback."""

import contextlib
import email.utils
import html
import re
import threading
import urllib.parse

from conftest import run_json
from gateway import gateway, s3_error


@contextlib.contextmanager
def hierarchical_account():
    """The endpoint of the container `c`. A folder can be got, and is listed before `a-1`."""
    blobs, folders, lock = {}, set(), threading.Lock()

    def order(key):
        return key.split("/")

    def listing(query):
        names = [it for it in blobs if it.startswith(query.get("prefix", ""))]
        names = [
            it for it in sorted(names, key=order) if order(it) >= order(query.get("startFrom", ""))
        ]
        each = (
            f"<Blob><Name>{html.escape(it)}</Name><Properties><Content-Type/>"
            f"<Last-Modified>{blobs[it][1]}</Last-Modified>"
            f"<Content-Length>{len(blobs[it][0])}</Content-Length></Properties></Blob>"
            for it in names
        )
        page = f"<Blobs>{''.join(each)}</Blobs><NextMarker/>"
        return 200, [], f"<EnumerationResults>{page}</EnumerationResults>".encode()

    def batch(body):
        keys = [urllib.parse.unquote(it) for it in re.findall(r"\nDELETE /c/(\S+) ", body.decode())]
        ends = [
            "202 Accepted"
            if blobs.pop(it, None)
            else "404 Not Found\r\nx-ms-error-code: BlobNotFound"
            for it in keys
        ]
        parts = (
            f"--b\r\nContent-Type: application/http\r\n"
            f"Content-ID: {n}\r\n\r\nHTTP/1.1 {it}\r\n\r\n\r\n"
            for n, it in enumerate(ends)
        )
        return (
            202,
            [("Content-Type", "multipart/mixed; boundary=b")],
            ("".join(parts) + "--b--\r\n").encode(),
        )

    def answer(method, key, query, headers, body):
        now = email.utils.formatdate(usegmt=True)
        if "comp" in query:
            return listing(query) if query["comp"] == "list" else batch(body)
        if "sig" in query:
            return s3_error(403, "AuthenticationFailed")
        if method == "PUT":
            if headers.get("if-none-match") == "*" and key in blobs:
                return s3_error(409, "BlobAlreadyExists")
            blobs[key] = body, now
            folders.update(key[: it.start()] for it in re.finditer("/", key))
            return 201, [("ETag", '"0x1"')], b""
        if key not in blobs:
            if key in folders:
                return (
                    200,
                    [
                        ("ETag", '"0x1"'),
                        ("Last-Modified", now),
                        ("x-ms-resource-type", "directory"),
                    ],
                    b"",
                )
            return s3_error(404, "BlobNotFound")
        if method == "DELETE":
            del blobs[key]
            return 202, [], b""
        whole, about = blobs[key][0], [("ETag", '"0x1"'), ("Last-Modified", blobs[key][1])]
        if "range" not in headers:
            return 200, about, whole
        first, last = headers["range"].removeprefix("bytes=").split("-")
        first, last = int(first), min(int(last or len(whole)), len(whole) - 1)
        if first > last:
            return s3_error(416, "InvalidRange")
        return (
            206,
            [*about, ("Content-Range", f"bytes {first}-{last}/{len(whole)}")],
            whole[first : last + 1],
        )

    def reply(method, path, forward):
        path, _, query = path.removeprefix("/c").removeprefix("/").partition("?")
        query = dict(urllib.parse.parse_qsl(query))
        with lock:
            status, headers, body = answer(method, path, query, forward.headers, forward.body)
        date = "Date", email.utils.formatdate(usegmt=True)
        return status, [*headers, date, ("x-ms-request-id", "1")], body

    with gateway("", reply) as endpoint:
        yield endpoint


def test_check_bucket_passes_an_account_with_real_folders(monkeypatch):
    with hierarchical_account() as endpoint:
        monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", endpoint)
        monkeypatch.setenv("AZURE_ALLOW_HTTP", "true")
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "corvid")
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "a2V5")
        load = "--seconds", "2", "--rate", "10", "--writers", "4"
        report = run_json("check-bucket", "az://c/scratch", *load)
    assert {it["breach"] for it in report["promises"]} == {None}
