"""An old copy of a lake that shows while its volume is away takes no commit."""

import json
import shutil
import subprocess
import sys

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

# Takes steps among mounts of its own. A number appends that id, and prints the ids or "refused".
STEPS = """
import json, os, shutil, subprocess, sys
import ledgerline as ll
point, volume, *steps = sys.argv[1:]
lake, said = point + "/lake", []
def create(*names):
    with ll.open(lake) as opened:
        for name in names:
            opened.sql(f"CREATE TABLE {name} (id BIGINT)")
for step in steps:
    match step:
        case "create": create("t")
        case "more": create(*"abcdefghi")
        case "copy": shutil.copytree(lake, volume + "/lake")
        case "remove": shutil.rmtree(lake)
        case "mount": subprocess.run(["mount", "--bind", volume, point], check=True)
        case "umount": subprocess.run(["umount", "--lazy", point], check=True)
        case "accept": os.remove(note)
        case "newcomer": os.environ["XDG_STATE_HOME"] += "/newcomer"
        case id:
            try:
                with ll.open(lake, timeout=2) as opened:
                    opened.table("t").append({"id": [int(id)]})
                    said.append(sorted(opened.table("t").scan().to_arrow()["id"].to_pylist()))
            except ll.UnavailableError as error:
                assert "old copy" in str(error), error
                note = str(error).partition('remove "')[2].partition('"')[0]
                said.append("refused")
print(json.dumps(said))
"""


@pytest.mark.parametrize(
    ("steps", "said"),
    [
        ("copy mount 1 umount 2 mount 3", [[1], "refused", [1, 3]]),
        ("copy mount 1 umount 2 accept 3", [[1], "refused", [3]]),
        ("copy mount more newcomer 1 umount 2", [[1], "refused"]),
        ("copy 1 mount 2 umount 3", [[1], "refused", [1, 3]]),
        ("copy mount 1 umount remove create 2 mount 3", [[1], [2], [1, 3]]),
        pytest.param(
            "copy mount 1 umount newcomer 2",
            [[1], "refused"],
            marks=pytest.mark.xfail(
                reason="this user has no note of the volume", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_only_an_old_copy_on_another_volume_is_refused(tmp_path, steps, said):
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode:
        pytest.skip("it needs mounts of its own")
    folders = [tmp_path / "point", tmp_path / "volume"]
    for folder in folders:
        folder.mkdir()
    command = ["unshare", "-rm", sys.executable, "-c", STEPS, *folders, "create", *steps.split()]
    assert json.loads(subprocess.check_output(command)) == said


def test_a_copy_that_is_put_in_a_lakes_place_goes_on(folder, tmp_path):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
    copy = shutil.copytree(folder, tmp_path / "copy")
    with ll.open(folder) as lake:
        lake.table("t").append(rows(2))
    shutil.rmtree(folder)
    assert ll.open(copy.rename(folder)).table("t").append(rows(3)).version == 2


def test_a_user_who_can_keep_no_notes_is_not_refused(folder, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", "/dev/null")
    ll.open(folder).create_table("t", SCHEMA).append(rows(1))
    assert ids(ll.open(folder).table("t").scan()) == [1]
