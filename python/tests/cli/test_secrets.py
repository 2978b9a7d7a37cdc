"""No secret reaches a log, an error, a repr or a server's answer, even at the `trace` level."""

import base64
import os
import re
import subprocess
import sys
import traceback

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, command, endpoint, found_store, rows, run_json

SECRET = "hunter2-hunter2-hunter2"
LAKE = "s3://corvid/lake"
NOWHERE = "http://127.0.0.1:1"
KEYS = {"access_key_id": "me", "secret_access_key": SECRET, "session_token": SECRET}

# Ways to put a secret in the wrong place, or in the right one for a request that fails.
MISTAKES = [
    (f"s3://me:{SECRET}@corvid/lake", {}),
    (f"s3://me:{SECRET}/{SECRET}@corvid/lake", {}),
    (f"ftp://me:{SECRET}@corvid/lake", {}),
    (f"az://corvid/lake?sig={SECRET}", {}),
    (LAKE, {"endpoint": f"http://me:{SECRET}@127.0.0.1:1"}),
    (LAKE, {"endpoint": f"me:{SECRET}@127.0.0.1:1"}),
    (LAKE, {"endpoint": NOWHERE, **KEYS}),
    (LAKE, {"endpoint": NOWHERE, **KEYS, "session_token": f"{SECRET}\n"}),
    (LAKE, {"endpoint": NOWHERE, **KEYS, "proxy_url": f"http://me:{SECRET}@127.0.0.1:1"}),
    (LAKE, {"endpoint": NOWHERE, **KEYS, "proxy_url": f"http://me:{SECRET}@[:"}),
    (LAKE, {"endpoint": NOWHERE, "secret_acess_key": SECRET}),
    ("gs://corvid/lake", {"service_account_key": f'{{"private_key": "{SECRET}"}}'}),
    ("az://corvid/lake", {"account_name": "me", "account_key": SECRET}),
]


def assert_hidden(text, *secrets):
    for secret in SECRET, *secrets:
        assert secret not in text
        assert base64.b64encode(f"me:{secret}".encode()).decode() not in text


def output_of(*words, **variables):
    environment = os.environ | {"LEDGERLINE_LOG": "trace"} | variables
    done = subprocess.run(words, capture_output=True, text=True, env=environment)
    return done.returncode, done.stdout + done.stderr


@pytest.mark.parametrize(("uri", "options"), MISTAKES, ids=range(len(MISTAKES)))
def test_in_errors(uri, options):
    with pytest.raises(ll.LedgerlineError) as raised:
        lake = ll.open(uri, options, timeout=0.2)
        assert_hidden(repr(lake))
        lake.tables()
    assert_hidden("".join(traceback.format_exception(raised.value)) + repr(raised.value))

    flags = [f"--storage-option={key}={value}" for key, value in options.items()]
    prefix = {"gs": "GOOGLE", "az": "AZURE_STORAGE"}.get(uri[:2], "AWS")
    variables = {f"{prefix}_{key.upper()}": value for key, value in options.items()}
    for words, given in (flags, {}), (flags[:1] if "endpoint" in options else [], variables):
        code, text = output_of(
            command(), "--lake", uri, "--timeout", "0.2", *words, "tables", **given
        )
        assert code in (2, 8) and "panicked" not in text, text
        assert_hidden(text)


@pytest.mark.parametrize(
    "words",
    [
        ["tables", "--storage-option", f"secret_access_key:{SECRET}"],
        ["import", "t", f"s3://me:{SECRET}/{SECRET}@corvid/old"],
        ["relay", "--advertise", f"https://me:{SECRET}@relay"],
        ["console", "--token", f"{SECRET} "],
        ["console", SECRET],
        ["console", f"--no-token={SECRET}"],
        ["--storage-option", "secret_access_key", SECRET, "tables"],
        ["iceberg", "--token", SECRET, "--read-token", SECRET],
    ],
    ids=lambda words: words[0],
)
def test_in_refused_arguments(folder, words):
    code, text = output_of(command(), "--lake", folder, *words)
    assert code == 2
    assert_hidden(text)


@pytest.mark.parametrize("name", ["console", "iceberg", "maintain", "store serve"])
def test_in_help(name):
    names = ["LAKE", "STORE_SECRET", "ICEBERG_READ_TOKEN"]
    names += [f"{server}_TOKEN" for server in ("CONSOLE", "ICEBERG", "MAINTAIN")]
    variables = {f"LEDGERLINE_{name}": SECRET for name in names}
    code, text = output_of(command(), *name.split(), "--help", **variables)
    assert code == 0 and "[env: LEDGERLINE_" in text
    assert_hidden(text)


def test_in_the_name_of_an_option():
    key = base64.b64encode(SECRET.encode()).decode()
    options = [f"--storage-option=endpoint={NOWHERE}", f"--storage-option=account_key:{key}"]
    code, text = output_of(command(), "--lake", "az://corvid/lake", *options, "tables")
    assert code == 2 and "no option" in text
    assert_hidden(text.lower(), key.rstrip("=").lower())


@pytest.mark.parametrize(
    ("words", "variable"),
    [
        (f"console --token {SECRET}", "LEDGERLINE_CONSOLE_TOKEN"),
        (f"maintain --once --token {SECRET}", "LEDGERLINE_MAINTAIN_TOKEN"),
        (f"iceberg --read-token={SECRET}", "LEDGERLINE_ICEBERG_READ_TOKEN"),
        (f"store keys --secret {SECRET}", "LEDGERLINE_STORE_SECRET"),
        (f"store keys --access-key-id a --secret-access-key {SECRET}", "STORE_SECRET_ACCESS_KEY"),
        (f"tables --storage-option AWS_SESSION_TOKEN={SECRET}", "variables"),
        (f"tables --storage-option proxy_url=http://me:{SECRET}@127.0.0.1:1", "variables"),
        (f"backup copy --to-storage-option account_key={SECRET}", "LEDGERLINE_TO_"),
    ],
    ids=range(8),
)
def test_no_secret_is_taken_as_an_argument(folder, table, words, variable):
    """Every user of the machine can read a process's arguments."""
    code, text = output_of(command(), "--lake", folder, *words.split())
    assert code == 2 and variable in text
    assert_hidden(text)


def test_a_backups_credentials_have_variables_of_their_own(folder, table, uri):
    names = "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"
    variables = {f"LEDGERLINE_TO_{name}": os.environ[f"AWS_{name}"] for name in names}
    variables["AWS_SECRET_ACCESS_KEY"] = SECRET
    assert output_of(command(), "--lake", folder, "backup", uri, **variables)[0] == 0
    assert ll.open(uri).tables() == [table.name]


@pytest.mark.parametrize(
    ("flag", "variable"), [("--to-storage-option", "http://127.0.0.1:1"), ("--storage-option", "")]
)
def test_a_backups_variable_overrules_no_flag(folder, table, uri, flag, variable):
    words = ["--lake", folder, "backup", uri, f"{flag}=endpoint={endpoint()}"]
    variables = {"LEDGERLINE_TO_ENDPOINT": variable, "AWS_ENDPOINT_URL": "http://127.0.0.1:1"}
    assert output_of(command(), *words, **variables)[0] == 0
    assert ll.open(uri).tables() == [table.name]


def test_in_reprs(shared_cluster):
    key = os.environ["AWS_SECRET_ACCESS_KEY"]
    keys = {"access_key_id": os.environ["AWS_ACCESS_KEY_ID"], "secret_access_key": key}
    lake = ll.open("s3://corvid/reprs", keys)
    table, tx = lake.create_table("t", SCHEMA), lake.transaction()
    handles = [lake, table, tx, tx.table("t"), table.stage(rows(1)), table.append(rows(2))]
    handles += [table.scan(), table.at(), table.changes(0), lake.snapshot()]
    handles += [lake.sql("SELECT * FROM t")]
    assert_hidden(" ".join(f"{handle!r} {handle}" for handle in handles), key)


WRITER = f"""
import ledgerline as ll
ll.open({LAKE!r}, via="relay").table("t").append({{"id": [1]}})
"""


def test_in_the_logs_and_answers_of_a_working_lake(tmp_path, monkeypatch):
    for name in "STORE_SECRET", "CONSOLE_TOKEN", "ICEBERG_TOKEN", "MAINTAIN_TOKEN":
        monkeypatch.setenv(f"LEDGERLINE_{name}", SECRET)
    keys = run_json("store", "keys")
    monkeypatch.setenv("LEDGERLINE_LOG", "trace")
    node = ["--dir", tmp_path / "node", "--listen", "127.0.0.1:0"]
    found_store(tmp_path / "node")
    with Server("store", "serve", *node) as store:
        store.wait_until_healthy()
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.url)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", keys["access_key_id"])
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", keys["secret_access_key"])
        monkeypatch.setenv("LEDGERLINE_LAKE", LAKE)
        assert output_of(command(), "sql", "CREATE TABLE t (id BIGINT)")[0] == 0
        with (
            Server("relay") as relay,
            Server("console") as console,
            Server("iceberg") as catalog,
            Server("maintain") as maintainer,
        ):
            relay.wait_until_healthy()
            code, said = output_of(sys.executable, "-c", WRITER)
            assert code == 0 and "TRACE" in said
            for method, url, token in [
                ("POST", f"{relay.url}/v1/call", SECRET),
                ("GET", f"{console.url}/api/tables", SECRET),
                ("GET", f"{console.url}/api/servers", SECRET),
                ("GET", f"{catalog.url}/v1/config", SECRET),
                ("GET", f"{catalog.url}/v1/namespaces/default/tables/t", SECRET),
                ("GET", f"{maintainer.url}/metrics", SECRET),
                ("GET", f"{store.url}/_admin/status", keys["admin_key"]),
            ]:
                for given in token, f"{token}-mistyped":
                    headers = {"authorization": f"Bearer {given}"}
                    said += requests.request(method, url, headers=headers).text
    for server in store, relay, console, catalog, maintainer:
        assert any('"TRACE"' in line for line in server.log)
        said += "".join(server.log)
    assert_hidden(said, *(value for name, value in keys.items() if not name.endswith("_id")))
    # A signature is as good as a key for one request. A ticket or token follows "Bearer".
    assert not re.findall(r"(?i)(?:signature\W{1,9}|bearer )[\w+/=-]{16}.{0,40}", said)
