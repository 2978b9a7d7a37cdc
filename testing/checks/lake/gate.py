"""A proxy to the store inside a client's own process, which can act between any two requests."""

import http.client
import random
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

OUTAGE = b"<Error><Code>ServiceUnavailable</Code><Message>cut off</Message></Error>"


class Shut(Exception):
    """Raised by a gate's hook, to answer 503 in the store's place."""


class Gate(ThreadingHTTPServer):
    """Calls `passing(when, method, path)` "before" and "after" each request.

    It also calls `answered(path, body)` with each of the store's replies.
    """

    request_queue_size = 256

    def __init__(self, endpoints, passing, answered=None):
        super().__init__(("127.0.0.1", 0), _Forward)
        self.upstream = [urlsplit(endpoint).netloc for endpoint in endpoints.split(",")]
        self.answered = answered or (lambda path, body: None)
        self.passing, self.url = passing, f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """The store, or a client that had given up, closed the connection."""


def gated(place, passing, answered=None):
    """The same place, with a gate before each of the store's nodes."""
    gates = [Gate(endpoint, passing, answered) for endpoint in place.endpoints.split(",")]
    return replace(place, endpoints=",".join(gate.url for gate in gates))


class _Forward(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        try:
            status, headers, body = self._ask(body)
        except Shut:
            status, headers, body = 503, {}, b"" if self.command == "HEAD" else OUTAGE
        self.send_response_only(status)
        for name, value in headers.items():
            if name.lower() not in ("transfer-encoding", "content-length", "connection"):
                self.send_header(name, value)
        length = headers.get("content-length", 0) if self.command == "HEAD" else len(body)
        self.send_header("content-length", length)
        self.end_headers()
        self.wfile.write(body)

    def _ask(self, body):
        self.server.passing("before", self.command, self.path)
        store = http.client.HTTPConnection(random.choice(self.server.upstream))
        store.request(self.command, self.path, body, dict(self.headers))
        reply = store.getresponse()
        body = reply.read()
        store.close()
        self.server.answered(self.path, body)
        self.server.passing("after", self.command, self.path)
        return reply.status, reply.headers, body

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def log_message(self, *_):
        pass
