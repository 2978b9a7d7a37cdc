"""A table can be dropped whatever has become of its log."""

import shutil
import time

import ledgerline as ll
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows


def spoil_floor(home):
    (home / "floor").mkdir(exist_ok=True)
    (home / "floor/0").write_bytes(b"damaged")


def spoil_log(home):
    for segment in home.glob("log/*/*"):
        segment.write_bytes(b"damaged")


def lose_log(home):
    shutil.rmtree(home / "log")


@pytest.fixture
def home(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA, retention=0, properties=UPLOADING).append(rows(1))
        [home] = (folder / "tables").iterdir()
        lake.create_table("other", SCHEMA)
    return home


@pytest.mark.parametrize("is_known", [False, True])
@pytest.mark.parametrize("damage", [spoil_floor, spoil_log, lose_log, shutil.rmtree])
def test_a_drop_leaves_a_sound_lake(folder, home, damage, is_known):
    lake = ll.open(folder)
    if is_known:
        assert ids(lake.table("t").scan()) == [1]
    damage(home)
    with pytest.raises(ll.CorruptError):
        ll.open(folder).vacuum()
    lake.drop_table("t")

    lake = ll.open(folder)
    assert lake.tables() == ["other"]
    lake.snapshot().pin("audit")
    lake.create_table("t", SCHEMA).append(rows(2))
    lake.vacuum(full=True)
    lake.verify()


@pytest.mark.parametrize("damage", [spoil_floor, spoil_log, lose_log, shutil.rmtree])
def test_a_table_that_is_damaged_after_its_drop_is_purged(folder, home, damage):
    with ll.open(folder) as lake:
        lake.drop_table("t")
    damage(home)
    time.sleep(1)
    assert ll.open(folder).vacuum(full=True).tables_purged == 1
    assert not list(home.glob("data/*/*"))
    ll.open(folder).vacuum(full=True)
    ll.open(folder).verify()
