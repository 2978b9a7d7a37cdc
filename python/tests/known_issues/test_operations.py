"""Pins, backups and reports of health."""

import shutil

import ledgerline as ll
import requests
from conftest import SCHEMA, Server, rows

from known_issues import known, run


def home_of_a_first_table(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    [home] = (folder / "tables").iterdir()
    return home


@known("it examines only the newest 64 tables")
def test_status_tells_of_damage_to_the_oldest_of_many_tables(folder):
    home = home_of_a_first_table(folder)
    with ll.open(folder) as lake:
        for number in range(70):
            lake.create_table(f"t{number}", SCHEMA)
    max(home.glob("log/*/*"), key=lambda file: file.name).write_bytes(b"damaged")
    assert run(folder, "status").returncode == 1


@known("the table is passed over")
def test_status_tells_of_a_table_whose_whole_log_is_lost(folder):
    shutil.rmtree(home_of_a_first_table(folder))
    assert run(folder, "status").returncode == 1


@known("it takes damage for no answer from the bucket")
def test_a_console_is_healthy_though_its_lake_is_damaged(folder):
    home_of_a_first_table(folder)
    for segment in folder.glob("lake/log/*/*"):
        segment.write_bytes(b"damaged" * 20)
    with Server("--lake", str(folder), "console", "--listen", "127.0.0.1:0") as console:
        assert requests.get(f"{console.url.rstrip('/')}/health", timeout=60).status_code == 200


@known("a backup numbers its floors anew", FileNotFoundError, strict=False)
def test_a_lost_floor_can_be_put_back_from_a_backup(folder, tmp_path):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        for id in range(3):
            table.append(rows(id))
            table.vacuum()
        lake.backup(tmp_path / "backup")
    floor = max(folder.glob("tables/*/floor/*"))
    floor.unlink()
    shutil.copy(tmp_path / "backup" / floor.relative_to(folder), floor)
    assert run(folder, "verify").returncode == 0
