"""A proxy for HTTP, in which a test plays whatever stands between a client and a server."""

import contextlib
import http.client
import http.server
import threading
import urllib.parse


def s3_error(status, code):
    return status, [], f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


@contextlib.contextmanager
def gateway(upstream, hook):
    """Gives the URL of a proxy for the URL `upstream`.

    `hook(method, path, forward)` returns each reply as (status, headers, body), or `None` to hang
    up. `forward()` gives the reply of upstream, and `forward(url)` that of another server.
    `forward.headers` and `forward.body` are the request's.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def log_message(self, *_):
            pass

        def answer(self):
            body = self.rfile.read(int(self.headers.get("content-length") or 0))

            def forward(url=upstream):
                address = urllib.parse.urlparse(url).netloc
                with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as link:
                    link.request(self.command, self.path, body, dict(self.headers))
                    reply = link.getresponse()
                    return reply.status, reply.getheaders(), reply.read()

            forward.headers, forward.body = self.headers, body
            if reply := hook(self.command, urllib.parse.unquote(self.path), forward):
                self.send(*reply)
            else:
                self.close_connection = True

        def send(self, status, headers, body):
            self.send_response_only(status)
            left_out = {"transfer-encoding", "connection"}
            if self.command != "HEAD":
                left_out.add("content-length")
                self.send_header("content-length", str(len(body)))
            for name, value in headers:
                if name.lower() not in left_out:
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = answer

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, daemon_threads, block_on_close = 512, True, False

        def handle_error(self, *_):
            """A client may hang up at any time."""

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
