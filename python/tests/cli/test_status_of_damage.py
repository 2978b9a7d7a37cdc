"""`status` calls a lake well only if it is."""

import shutil
import subprocess

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, UPLOADING, Server, command, rows, wait_until
from gateway import s3_error


def run(lake, verb):
    return subprocess.run([command(), "--lake", lake, verb], capture_output=True, text=True)


def home_of_a_first_table(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    [home] = (folder / "tables").iterdir()
    return home


def test_status_tells_of_damage_to_the_oldest_of_many_tables(folder):
    home = home_of_a_first_table(folder)
    with ll.open(folder) as lake:
        for number in range(70):
            lake.create_table(f"t{number}", SCHEMA)
    max(home.glob("log/*/*"), key=lambda file: file.name).write_bytes(b"damaged")
    assert run(folder, "status").returncode == 1


def test_status_tells_of_a_table_whose_whole_log_is_lost(folder):
    shutil.rmtree(home_of_a_first_table(folder))
    assert run(folder, "status").returncode == 1


def test_a_console_is_healthy_though_its_lake_is_damaged(folder):
    home_of_a_first_table(folder)
    for segment in folder.glob("lake/log/*/*"):
        segment.write_bytes(b"damaged" * 20)
    with Server("--lake", str(folder), "console", "--listen", "127.0.0.1:0") as console:
        assert requests.get(f"{console.url.rstrip('/')}/health", timeout=60).status_code == 200


def test_status_tells_of_a_maintainer_that_may_not_delete(uri, proxy):
    def refuse_deletes(method, path, forward):
        is_delete = method == "DELETE" or path.endswith("?delete")
        return s3_error(403, "AccessDenied") if is_delete else forward()

    table = ll.open(uri).create_table("t", SCHEMA, retention=1, properties=UPLOADING)
    for id in range(3):
        table.overwrite(rows(id))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", proxy(refuse_deletes)["endpoint"])
        maintainer = Server("--lake", uri, "maintain", "--listen", "127.0.0.1:0")
    with maintainer:
        wait_until(lambda: run(uri, "status").returncode == 1)
        assert "AccessDenied" in run(uri, "status").stdout
