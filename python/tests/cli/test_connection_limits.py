"""Connections that say nothing cannot shut others out of a server."""

import contextlib
import json
import resource
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
import requests
from conftest import command, wait_until


@pytest.mark.parametrize("role", ["relay", "iceberg", "console"])
def test_a_server_outlasts_more_connections_than_it_has_descriptors(table, folder, role):
    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (400, 400))

    words = [command(), "--json", "--lake", folder, role, "--listen", "127.0.0.1:0"]
    with contextlib.ExitStack() as stack:
        server = subprocess.Popen(words, stderr=subprocess.PIPE, preexec_fn=limit)
        stack.enter_context(server)
        stack.callback(server.kill)
        events = map(json.loads, server.stderr)
        url = next(event["url"] for event in events if event["message"] == "listening")
        for _ in range(600):
            stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
        wait_until(lambda: requests.get(f"{url}/health", timeout=20).ok)
