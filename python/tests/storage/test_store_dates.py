"""The time that our store tells its clients."""

import time
from email.utils import parsedate_to_datetime

import requests
from conftest import Server, compiled, found_store

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("AHEAD"), F_OK)) time->tv_sec += 86400;
    return result;
}
"""


def test_replies_follow_a_clock_that_is_set_back(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", compiled(SHIM, tmp_path / "clock.so"))
    monkeypatch.setenv("AHEAD", str(tmp_path / "ahead"))
    flags = ["--dir", tmp_path / "node", "--listen", "127.0.0.1:0", "--threads", "1"]
    found_store(tmp_path / "node")
    with Server("store", "serve", *flags) as node:

        def hours_ahead(path):
            date = requests.get(node.url + path, timeout=60).headers["date"]
            return round((parsedate_to_datetime(date).timestamp() - time.time()) / 3600)

        (tmp_path / "ahead").touch()
        assert hours_ahead("/health") == 24
        (tmp_path / "ahead").unlink()
        assert [hours_ahead(path) for path in ("/health", "/corvid/key")] == [0, 0]
