"""Times a call, and asks the store what it cost."""

import json
import os
import time
import urllib.request
from collections.abc import Callable
from typing import Any, NamedTuple

# Read now, since readying a peer narrows the variable to one endpoint.
ENDPOINTS = os.environ.get("AWS_ENDPOINT_URL", "")


class Cost(NamedTuple):
    ms: float
    requests: float
    megabytes_read: float


def counters() -> tuple[int, int]:
    """All requests so far, and the bytes that gets have read."""
    headers, rows = {"Authorization": f"Bearer {os.environ['LEDGERLINE_ADMIN_KEY']}"}, []
    for endpoint in ENDPOINTS.split(","):
        request = urllib.request.Request(f"{endpoint}/_admin/counters", headers=headers)
        with urllib.request.urlopen(request) as reply:
            rows += json.load(reply)["rows"]
    read = sum(row["bytes"] for row in rows if row["verb"] == "get")
    return sum(row["requests"] for row in rows), read


def measure(call: Callable[..., Any], *arguments: Any) -> tuple[Any, Cost]:
    (requests, read), start = counters(), time.perf_counter()
    answer = call(*arguments)
    seconds, after = time.perf_counter() - start, counters()
    return answer, Cost(seconds * 1000, after[0] - requests, (after[1] - read) / 1e6)
