"""What our store asks its disk to sync, and what it does when the disk refuses."""

import os
import re
import time
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import SCHEMA, compiled, ids, rows, run_json, wait_until

SHIM = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    dprintf(2, "synced %s\n", path);
    return syscall(SYS_fsync, file);
}
/* Only the log is synced in this way. */
int fdatasync(int file) {
    if (access(getenv("BROKEN"), F_OK)) return syscall(SYS_fdatasync, file);
    errno = EIO;
    return -1;
}
ssize_t write(int file, const void *bytes, size_t count) {
    char link[40], path[4096] = "";
    if (count > 8192 && !access(getenv("SHORT"), F_OK)) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", file);
        readlink(link, path, sizeof path - 1);
        if (strstr(path, "/blobs/")) count /= 2, unlink(getenv("SHORT"));
    }
    return syscall(SYS_write, file, bytes, count);
}
"""


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Runs `cluster` commands on a store of one node, whose syncs fail while `broken` exists."""
    monkeypatch.setenv("LD_PRELOAD", compiled(SHIM, tmp_path / "syncs.so"))
    monkeypatch.setenv("BROKEN", str(tmp_path / "broken"))
    monkeypatch.setenv("SHORT", str(tmp_path / "short"))

    def run(verb, *flags):
        return run_json("cluster", verb, "--dir", tmp_path / "cluster", *flags)

    run("up", "--nodes", 1, "--shards", 1, "--scrub-every", "1s", "--store-only")
    yield run
    run("down")


def open_lake(store, **settings):
    up = store("up")
    options = {name: up[name] for name in ("endpoint", "access_key_id", "secret_access_key")}
    return ll.open(up["lake"], options, **settings)


def test_the_names_of_the_files_that_hold_objects_are_synced(store):
    table = open_lake(store).create_table("t", SCHEMA)
    table.append(rows(1, depot=os.urandom(2000).hex()))
    log = Path(store("status")["nodes"][0]["log"])
    assert "/data/log\n" in log.read_text()
    wait_until(lambda: re.search(r"/blobs/\d+\n.*/blobs\n", log.read_text(), re.DOTALL))


def test_a_write_whose_sync_fails_is_not_called_saved(store, tmp_path):
    open_lake(store).create_table("t", SCHEMA).append(rows(1))
    table = open_lake(store, timeout=8).table("t")
    (tmp_path / "broken").touch()
    with pytest.raises(ll.LedgerlineError):
        table.append(rows(2))
    wait_until(lambda: store("status")["nodes"][0]["pid"] is None)
    (tmp_path / "broken").unlink()
    assert ids(open_lake(store).table("t").scan()) in ([1], [1, 2])


def test_a_write_that_is_cut_short_and_goes_on_leaves_a_healthy_node(store, tmp_path):
    table = open_lake(store).create_table("t", SCHEMA)
    (tmp_path / "short").touch()
    table.append(rows(1, depot=os.urandom(50_000).hex()))
    log = Path(store("status")["nodes"][0]["log"])
    wait_until(lambda: re.search("written anew|cannot be read", log.read_text()))
    # Long enough for several more scrubs.
    time.sleep(5)
    assert "cannot be read" not in log.read_text()
    assert log.read_text().count("written anew") == 1
    assert store("status")["nodes"][0]["healthy"]
    assert ids(open_lake(store).table("t").scan()) == [1]
