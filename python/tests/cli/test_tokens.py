"""The catalog and the console keep out the machine's other users. See SECURITY.md."""

import json
import re
import subprocess
from pathlib import Path

import pytest
import requests
from conftest import Server, command, wait_until
from pyiceberg.catalog.rest import RestCatalog

TOKEN = "correct-horse-battery"
GUARDED = {"console": "/api/tables", "iceberg": "/v1/namespaces"}


@pytest.fixture(autouse=True)
def defaults(monkeypatch, folder, table):
    monkeypatch.delenv("LEDGERLINE_NO_TOKEN")
    monkeypatch.setenv("LEDGERLINE_LAKE", str(folder))


def printed_token(server):
    printed = json.loads(server.process.stdout.readline())
    assert printed["token"] is None
    return Path(printed["token_file"]).read_text() if "token_file" in printed else None


def status(url, token=None):
    headers = {"authorization": f"Bearer {token}"} if token else {}
    return requests.get(url, headers=headers).status_code


@pytest.mark.parametrize("name", GUARDED)
def test_a_server_with_no_token_makes_up_a_new_one_and_never_logs_it(name, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_LOG", "trace")
    with Server(name) as server, Server(name) as other:
        url, token = server.url + GUARDED[name], printed_token(server)
        assert [status(url, it) for it in (None, printed_token(other), token)] == [401, 401, 200]
    assert token not in "".join(server.log)


@pytest.mark.parametrize("name", GUARDED)
def test_a_pipe_is_told_only_of_a_private_file_with_the_token(name):
    with Server(name) as server:
        line = server.process.stdout.readline()
        file = Path(json.loads(line)["token_file"])
        assert file.stat().st_mode & 0o777 == 0o600 and file.read_text() not in line
        assert status(server.url + GUARDED[name], file.read_text()) == 200
    assert not file.exists()


@pytest.mark.parametrize("name", GUARDED)
def test_a_server_with_no_temporary_folder_starts_and_stays_guarded(name, monkeypatch, tmp_path):
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    with Server(name) as server:
        printed = json.loads(server.process.stdout.readline())
        assert printed["token"] is printed["token_file"] is None
        assert status(server.url + GUARDED[name]) == 401
    assert "TMPDIR" in "".join(server.log)


def test_only_the_printed_token_drops_a_table(lake):
    with Server("iceberg") as server:
        refused = requests.delete(f"{server.url}/v1/namespaces/default/tables/shipments")
        assert (refused.status_code, lake.tables()) == (401, ["shipments"])
        catalog = RestCatalog("lake", uri=server.url, token=printed_token(server))
        catalog.drop_table("default.shipments")
    assert lake.tables() == []


@pytest.mark.parametrize("name", GUARDED)
@pytest.mark.parametrize(
    ("flags", "variable", "expected"),
    [(["--no-token"], "", 200), ([], "1", 200), ([], "0", 401), ([], "", 401)],
)
def test_a_server_asks_for_no_token_only_if_told(name, flags, variable, expected, monkeypatch):
    monkeypatch.setenv("LEDGERLINE_NO_TOKEN", variable)
    with Server(name, *flags) as server:
        assert status(server.url + GUARDED[name]) == expected


@pytest.mark.parametrize(
    ("name", "variable"),
    [("console", "CONSOLE"), ("iceberg", "ICEBERG"), ("iceberg", "ICEBERG_READ")],
)
@pytest.mark.parametrize("flags", [[], ["--no-token"]])
def test_a_given_token_always_counts_and_is_not_printed(name, variable, flags, monkeypatch):
    monkeypatch.setenv(f"LEDGERLINE_{variable}_TOKEN", TOKEN)
    with Server(name, *flags) as server:
        url = server.url + GUARDED[name]
        assert (printed_token(server), status(url), status(url, TOKEN)) == (None, 401, 200)


@pytest.mark.parametrize("name", GUARDED)
def test_a_file_that_takes_the_printed_token_is_closed_to_other_users(name, tmp_path):
    path = tmp_path / "output"
    with path.open("w") as output:
        path.chmod(0o664)
        with subprocess.Popen([command(), name], stdout=output, stderr=output) as server:
            try:
                wait_until(lambda: re.search(r"token=\w{32}", path.read_text()))
            finally:
                server.terminate()
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("name", [*GUARDED, "maintain"])
def test_a_token_leaves_loopback_without_tls_only_if_asked(name, monkeypatch):
    monkeypatch.setenv(f"LEDGERLINE_{name.upper()}_TOKEN", TOKEN)
    words = [name, "--listen", "0.0.0.0:0"]
    done = subprocess.run([command(), *words], capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and "--tls-cert" in done.stderr and "--no-tls" in done.stderr
    with Server(*words, "--no-tls") as server:
        url = f"http://127.0.0.1:{server.url.rpartition(':')[2]}{GUARDED.get(name, '/metrics')}"
        assert (status(url), status(url, TOKEN)) == (401, 200)


@pytest.mark.parametrize("name", GUARDED)
@pytest.mark.parametrize("flags", [[], ["--no-token"], ["--no-token", "--no-tls"]])
def test_neither_a_made_up_token_nor_none_opens_a_server_to_the_network(name, flags):
    words = [command(), name, "--listen", "0.0.0.0:0", *flags]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout) == (2, "")
