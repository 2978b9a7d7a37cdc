"""Clients that race on a sliding window of keys, and record every call."""

import base64
import hashlib
import random
import re
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..record import Recorder, now
from .s3 import S3, UNSENT

NEW_KEYS_A_SECOND = 20
BUCKET = "/corvid"
IF_ABSENT = {"if-none-match": "*"}


def body_of(value):
    """A value is `token-size`. Its bytes follow from it, so a reader can tell if any is wrong."""
    return f"{value}|".encode() + hashlib.shake_128(value.encode()).digest(int(value.split("-")[1]))


def value_of(body):
    named = re.match(rb"([0-9a-f]{12}-\d{1,7})\|", body)
    return named[1].decode() if named and body == body_of(named[1].decode()) else "garbled"


def outcome_of(status):
    """The table in internals/store.md."""
    if status in (200, 204):
        return "ok"
    if status == 412:
        return "exists"
    return "refused" if status in (UNSENT, 503) or 400 <= status < 500 else "unknown"


class Client:
    def __init__(self, endpoints, keys, recorder, large=0.0):
        self._large = large
        credentials = keys["access_key_id"], keys["secret_access_key"]
        self._nodes = [S3(endpoint, *credentials) for endpoint in endpoints.split(",")]
        self._node = random.choice(self._nodes)
        self._recorder = recorder

    def run(self, until, pace):
        first = int(now() * NEW_KEYS_A_SECOND)
        while now() < until:
            newest = int(now() * NEW_KEYS_A_SECOND)
            old = random.random() < 0.25
            number = random.randint(first, newest) if old else newest - random.randrange(8)
            # Even keys are written once, like a log's. Odd ones are overwritten and deleted too.
            verbs = ["get", "get", "create", "create"] + ["put", "delete"] * (number % 2)
            verb, key = random.choice(verbs), f"history/{number}"
            answered = self.get(key) if verb == "get" else self.write(verb, key)
            # Clients mostly stay with a node, so a stuck node does not hold them all up.
            if not answered or random.random() < 0.005:
                self._node = random.choice(self._nodes)
            time.sleep(random.expovariate(1 / pace) + (0 if answered else 0.1))

    def get(self, key):
        began = now()
        status, _, body = self._node.request("GET", f"{BUCKET}/{key}")
        if status in (200, 404):
            value = value_of(body) if status == 200 else ""
            self._recorder.note("get", key=key, value=value, began=began)
        return status in (200, 404)

    def read_back(self, key, deadline):
        while not self.get(key):
            if now() > deadline:
                self._recorder.note("trouble", checker="recovers", evidence=f"{key} is unreadable")
                return
            self._node = random.choice(self._nodes)
            time.sleep(0.2)

    def write(self, verb, key):
        [size] = random.choices([10, 1000, 40_000, 1_500_000], [300, 300, 20, 0.3])
        if random.random() < self._large:
            size = random.randrange(100_000, 600_000)
        value = "" if verb == "delete" else f"{secrets.token_hex(6)}-{size}"
        answered = self._send(verb, key, value)
        # The store takes a shorter way with bytes that it has just had.
        if size > 1000 and random.random() < 0.5:
            time.sleep(random.expovariate(50))
            answered = self._send(verb, key, value)
        return answered

    def _send(self, verb, key, value):
        call = secrets.token_hex(6)
        self._recorder.note("request", call=call, verb=verb, key=key, value=value)
        path, headers = f"{BUCKET}/{key}", IF_ABSENT if verb == "create" else {}
        the_long_way = random.random() < 0.05
        if verb == "delete":
            status = self._delete(key) if the_long_way else self._node.request("DELETE", path)[0]
        elif the_long_way:
            status = self._upload(path, body_of(value), headers)
        else:
            status = self._node.request("PUT", path, body_of(value), headers)[0]
        self._recorder.note("response", call=call, outcome=outcome_of(status), status=status)
        return outcome_of(status) in ("ok", "exists")

    def _delete(self, key):
        body = f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        status, _, reply = self._node.request("POST", BUCKET, body, headers, {"delete": ""})
        return 500 if status == 200 and b"<Error>" in reply else status

    def _upload(self, path, body, headers):
        status, _, reply = self._node.request("POST", path, query={"uploads": ""})
        if status != 200:
            return UNSENT
        upload = {"uploadId": re.search(rb"<UploadId>(.*?)<", reply)[1].decode()}
        status, part, _ = self._node.request("PUT", path, body, query=upload | {"partNumber": 1})
        if status != 200:
            return UNSENT
        parts = f"<Part><PartNumber>1</PartNumber><ETag>{part['etag']}</ETag></Part>"
        manifest = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        status, _, reply = self._node.request("POST", path, manifest, headers, upload)
        return 500 if status == 200 and b"<Error>" in reply else status


def run(endpoints, keys, folder, clients, until, large):
    connect = partial(Client, endpoints, keys, Recorder(folder, "client"), large)
    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(lambda _: connect().run(until, 0.01), range(clients)))


def read_back(endpoints, keys, folder, events):
    """Reads every key that was ever written, once the faults have stopped."""
    written = sorted({event["key"] for event in events if event["event"] == "request"})
    recorder, deadline = Recorder(folder, "last-reads"), now() + 300

    def read(share):
        client = Client(endpoints, keys, recorder)
        for key in written[share::16]:
            client.read_back(key, deadline)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(read, range(16)))
