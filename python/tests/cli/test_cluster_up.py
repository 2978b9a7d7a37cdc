"""`cluster up` starts a store, a lake and all its servers, and its siblings know them."""

import os
import re
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, command, ids, rows, run_json, wait_until
from pyiceberg.catalog.rest import RestCatalog

ROLES = ["maintainer", "catalog", "console"]


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.delenv("LEDGERLINE_NO_TOKEN")
    monkeypatch.delenv("LEDGERLINE_CREATE")

    def run(verb, *flags):
        return run_json("cluster", verb, "--dir", tmp_path / "cluster", *flags)

    yield run
    run("down")


def servers(cluster):
    return [*cluster["nodes"], *cluster["relays"], *filter(None, map(cluster.get, ROLES))]


def open_lake(cluster, **settings):
    options = {name: cluster[name] for name in ("endpoint", "access_key_id", "secret_access_key")}
    return ll.open(cluster["lake"], options, **settings)


def catalog_tables(cluster):
    catalog = cluster["catalog"]
    client = RestCatalog("lake", uri=catalog["endpoint"], token=catalog["token"])
    return [name for _, name in client.list_tables("default")]


def test_one_command_starts_every_server_and_one_stops_them(run):
    up = run("up")
    assert [server["healthy"] for server in servers(up)] == [True] * 8
    open_lake(up, via="relay").create_table("t", SCHEMA).append(rows(1))
    assert catalog_tables(up) == ["t"]

    os.kill(up["catalog"]["pid"], signal.SIGKILL)
    wait_until(lambda: run("status")["catalog"]["pid"] is None)
    assert run("up")["console"]["pid"] == up["console"]["pid"]
    assert catalog_tables(up) == ["t"], "its address and its token stay"

    for server in servers(run("down")):
        assert server["pid"] is None
        with pytest.raises(requests.ConnectionError):
            requests.get(server["endpoint"])
    assert all(server["healthy"] for server in servers(run("up")))
    assert ids(open_lake(up).table("t").scan()) == [1]


def test_a_clusters_printed_secrets_work_and_are_out_of_other_users_reach(run, tmp_path):
    script = """umask 022; "$0" cluster up --dir cluster --nodes 1 > printed; . ./printed
    "$0" sql "CREATE TABLE t (id BIGINT)" >&2; echo "$LEDGERLINE_ICEBERG_TOKEN" """
    exported = subprocess.check_output(["sh", "-ec", script, command()], cwd=tmp_path, text=True)
    up = run("status")
    assert exported.strip() == up["catalog"]["token"]
    assert requests.get(f"{up['catalog']['endpoint']}/v1/namespaces").status_code == 401
    url, token = re.search(r"(http\S+)#token=(\w+)", (tmp_path / "printed").read_text()).groups()
    assert requests.get(f"{url}api/tables/t").status_code == 401
    headers = {"authorization": f"Bearer {token}"}
    wait_until(lambda: requests.get(f"{url}api/tables/t", headers=headers).ok)

    public = [path for path in tmp_path.rglob("*") if path.is_file() and path.stat().st_mode & 0o44]
    for path in public + [Path(f"/proc/{server['pid']}/cmdline") for server in servers(up)]:
        if path.name != "ballast":
            content = path.read_bytes()
            for secret in token, up["catalog"]["token"], up["secret_access_key"]:
                assert secret.encode() not in content, path


@pytest.mark.parametrize("role", ROLES)
def test_a_server_that_a_new_cluster_leaves_out_stays_out(run, role):
    for cluster in run("up", "--nodes", 1, "--relays", 0, f"--no-{role}"), run("up"):
        assert [it for it in [*ROLES, "relays"] if not cluster[it]] == [role, "relays"]


def test_a_cluster_with_only_a_store_sends_it_no_request(run):
    assert len(servers(run("up", "--nodes", 1, "--store-only"))) == len(servers(run("up"))) == 1
    assert run("counters")["rows"] == []


def test_a_clusters_servers_move_to_another_lake_together(run):
    open_lake(run("up", "--nodes", 1, "--no-token")).create_table("first", SCHEMA)
    up = run("up", "--lake", "s3://corvid/other")
    open_lake(up, via="relay").create_table("second", SCHEMA).append(rows(1))
    assert (up["catalog"]["token"], catalog_tables(up)) == (None, ["second"])


def test_a_clusters_servers_ignore_the_shells_own_bucket_settings(run, monkeypatch):
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
    assert all(server["healthy"] for server in servers(run("up", "--nodes", 1)))


def test_a_new_cluster_may_start_with_an_outage(run):
    up = run("up", "--nodes", 1, "--outage", "true")
    with pytest.raises(ll.UnavailableError):
        open_lake(up, timeout=1).tables()
    assert open_lake(run("up", "--heal")).tables() == []


def test_its_catalog_lends_keys_to_a_user(
    run: Callable[..., Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    up = run("up", "--nodes", 1, "--relays", 0)
    lake = open_lake(up)
    lake.create_table("t", SCHEMA).append(rows(1))
    lake.grant("read", tables="t", users="ada")
    with monkeypatch.context() as patch:
        for name, value in up["catalog"]["env"].items():
            patch.setenv(name, value)
        token = run_json("--lake", up["lake"], "token", "ada")["token"]
    table = RestCatalog("lake", uri=up["catalog"]["endpoint"], token=token).load_table("default.t")
    assert table.io.properties["s3.access-key-id"] != up["access_key_id"]
    assert table.scan().to_arrow()["id"].to_pylist() == [1]
