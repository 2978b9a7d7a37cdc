"""An S3 client that sends each request exactly once, since retries would blur the record."""

import hashlib
import hmac
import http.client
from datetime import UTC, datetime
from urllib.parse import quote, urlsplit

UNSENT, UNANSWERED = -1, 0


class S3:
    def __init__(self, endpoint, key_id, secret, timeout=3):
        self._host, self._key_id, self._secret = urlsplit(endpoint).netloc, key_id, secret
        self._connection = http.client.HTTPConnection(self._host, timeout=timeout)

    def request(self, method, path, body=b"", headers=None, query=None):
        """Gives the status, the headers and the body."""
        query = "&".join(f"{k}={quote(str(v), safe='')}" for k, v in sorted((query or {}).items()))
        signed = self.sign(method, path, query, body, headers or {})
        return self.send(method, f"{path}?{query}" if query else path, body, signed)

    def send(self, method, target, body, headers):
        failure = UNSENT
        try:
            if not self._connection.sock:
                self._connection.connect()
            failure = UNANSWERED
            self._connection.request(method, target, body, headers)
            reply = self._connection.getresponse()
            return reply.status, reply.headers, reply.read()
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return failure, {}, b""

    def sign(self, method, path, query, body, headers):
        stamp = datetime.now(UTC).strftime("%Y%m%dT%H%M%SZ")
        payload = hashlib.sha256(body).hexdigest()
        own = {"host": self._host, "x-amz-content-sha256": payload, "x-amz-date": stamp}
        headers = dict(sorted((headers | own).items()))
        lines, names = "".join(f"{k}:{v}\n" for k, v in headers.items()), ";".join(headers)
        request = "\n".join([method, path, query, lines, names, payload])
        scope = f"{stamp[:8]}/us-east-1/s3/aws4_request"
        text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        key = f"AWS4{self._secret}".encode()
        for part in [*scope.split("/"), text]:
            key = hmac.digest(key, part.encode(), "sha256")
        proof = f"Credential={self._key_id}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {proof}"}
