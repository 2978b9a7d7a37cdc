"""A store whose founders have all been replaced."""

import os
import shutil
import signal
import subprocess

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, run_json, wait_until


def test_founders_that_know_of_no_later_node_start_no_second_store(tmp_path):
    def cluster(verb, *flags):
        return run_json("cluster", verb, "--dir", tmp_path, *flags)

    def holders(node):
        headers = {"authorization": f"Bearer {up['admin_key']}"}
        status = requests.get(f"{node['endpoint']}/_admin/status", headers=headers, timeout=60)
        return [replica["members"]["voters"] for replica in status.json()["replicas"]]

    def has_left(lost):
        return any(len(it) == 3 and it[0] > lost for node in later for it in holders(node))

    up, later = cluster("up", "--nodes", 3, "--shards", 1, "--dead-after", "2s", "--store-only"), []
    options = {name: up[name] for name in ("endpoint", "access_key_id", "secret_access_key")}
    replacements = []
    try:
        ll.open(up["lake"], options).create_table("t", SCHEMA)
        later = cluster("add", "--nodes", 3)["nodes"][3:]
        for node in up["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda node=node: has_left(node["id"]))
            shutil.rmtree(node["dir"])
        for node in later:
            os.kill(node["pid"], signal.SIGSTOP)
        for node in up["nodes"]:
            flag = node["command"].index("--added-file")
            by_hand = node["command"][:flag] + node["command"][flag + 2 :]
            replacements.append(subprocess.Popen(by_hand, stderr=subprocess.DEVNULL))
        with pytest.raises(ll.UnavailableError):
            ll.open(up["lake"], options, timeout=15).tables()
    finally:
        for process in replacements:
            process.kill()
            process.wait()
        cluster("down")
