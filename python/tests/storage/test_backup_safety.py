"""A backup destroys nothing, succeeds only if it is whole, and is not ended by its readers."""

import shutil
import subprocess
import time
from datetime import UTC, datetime

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, wait_until


@pytest.fixture
def vault(tmp_path):
    return tmp_path / "vault"


def held(place, name="shipments"):
    return ids(ll.open(place).table(name).scan())


def rewrite(place):
    table = ll.open(place).table("shipments")
    table.configure(retention=0)
    for _ in range(3):
        table.overwrite(rows(99))
    return table


@pytest.mark.parametrize("is_behind", [True, False])
@pytest.mark.parametrize("is_vacuumed", [True, False])
def test_a_clone_is_refused(lake, table, tmp_path, vault, is_behind, is_vacuumed):
    table.append(rows(1))
    lake.backup(clone := tmp_path / "clone")
    if is_behind:
        table.append(rows(2))
    lake.backup(vault)
    other = rewrite(clone)
    if is_vacuumed:
        other.vacuum()
    with pytest.raises(ll.AlreadyExistsError, match="another lake"):
        ll.open(clone).backup(vault)
    ll.open(clone).backup(tmp_path / "second")
    with pytest.raises(ll.AlreadyExistsError, match="another lake"):
        lake.backup(tmp_path / "second")
    assert (held(vault), held(tmp_path / "second")) == (ids(table.scan()), [99])


def test_so_is_another_tool_s_copy_that_cannot_show_its_descent(lake, table, folder, vault):
    table.append(rows(1))
    lake.close()
    clone = shutil.copytree(folder, vault.with_name("clone"))
    ll.open(folder).table("shipments").append(rows(2))
    ll.open(folder).backup(vault)
    rewrite(clone).vacuum()
    with pytest.raises(ll.InvalidInputError, match="does not go on"):
        ll.open(clone).backup(vault)
    assert held(vault) == [1, 2]


@pytest.mark.parametrize("is_taken_over", [True, False])
def test_a_backup_of_a_backup_goes_on_from_either(lake, table, folder, vault, is_taken_over):
    table.append(rows(1))
    lake.backup(vault)
    ll.open(vault).backup(second := vault.with_name("second"))
    heir = vault if is_taken_over else folder
    rewrite(heir)
    ll.open(heir).backup(second)
    assert held(second) == [99]


@pytest.mark.parametrize("lost", ["tables/*", "lake"])
def test_a_lake_that_has_lost_a_whole_log_is_refused(lake, table, folder, vault, lost):
    table.append(rows(1))
    lake.close()
    (home,) = folder.glob(lost)
    for name in "log", "ends":
        shutil.rmtree(home / name)
    (home / "end").unlink()
    with pytest.raises(ll.CorruptError):
        ll.open(folder).backup(vault)
    assert not (vault / "backup/rounds/1").exists()


def test_a_table_that_is_dropped_while_damaged_keeps_its_copy(lake, table, folder, vault):
    lake.create_table("other", SCHEMA)
    copied = table.append(rows(1)).timestamp
    lake.backup(vault)
    with lake.transaction() as transaction:
        for name in "shipments", "other":
            transaction.table(name).append(rows(2))
    missed = table.append(rows(3)).timestamp
    lake.close()
    segments = folder.glob(f"tables/{table._id:016x}/log/*/*")
    max(segments, key=lambda file: file.name).write_bytes(b"damaged")
    ll.open(folder).drop_table("shipments")
    for source, place in (folder, vault), (folder, vault), (vault, vault.with_name("second")):
        assert ll.open(source).backup(place).tables == 1
        copy = ll.open(place)
        copy.verify()
        assert ids(copy.snapshot(as_of=copied).table("shipments").scan()) == [1]
        with pytest.raises(ll.UnavailableError, match="copied only up to"):
            copy.snapshot(as_of=missed)
        assert held(place, "other") == [2]
    copy.table("other").append(rows(4))
    copy.vacuum(full=True)
    copy.verify()
    assert ids(copy.snapshot(as_of=copied).table("shipments").scan()) == [1]


def test_files_outside_are_refused_only_while_a_version_needs_them(lake, table, tmp_path, vault):
    lake.backup(vault)
    pq.write_table(rows(1, 2), file := tmp_path / "old.parquet")
    lake.import_files("shipments", file)
    table.overwrite(rows(3))
    with pytest.raises(ll.InvalidInputError, match="files of shipments"):
        lake.backup(vault)
    assert held(vault) == []
    assert lake.backup(tmp_path / "partial", leave_outside=True).outside == ["shipments"]
    table.configure(retention=0)
    table.vacuum()
    lake.backup(vault)
    file.unlink()
    ll.open(vault).verify()
    assert held(vault) == [3]


def test_a_time_after_the_last_round_is_refused_until_the_next(lake, table, vault):
    table.append(rows(1))
    lake.backup(vault)
    copy = ll.open(vault).table("shipments")
    for moment in (lambda: table.append(rows(2)).timestamp), (lambda: datetime.now(UTC)):
        then = moment()
        with pytest.raises(ll.UnavailableError, match="copied only up to"):
            ids(copy.scan(as_of=then))
        lake.backup(vault)
        assert ids(copy.scan(as_of=then)) == [1, 2]


@pytest.fixture(params=["alone", "beside a relay"])
def served(request, lake, table, vault):
    """A backup in which a subscriber has only a compaction left to pass over."""
    for n in 1, 2, 3:
        table.append(rows(n))
    next(iter(table.subscribe(name="billing", after=2))).done()
    table.compact()
    report = lake.backup(vault)
    if request.param == "alone":
        yield report
        return
    with subprocess.Popen(
        [command(), "--lake", vault, "relay", "--listen", "127.0.0.1:0"]
    ) as relay:
        try:
            wait_until((vault / "lake/relays").exists)
            yield report
        finally:
            relay.kill()


def test_no_read_ends_a_backup(lake, vault, served):
    with ll.open(vault) as copy:
        assert copy.table("shipments").subscribe(name="billing").poll(1) is None
    with ll.open(vault) as copy:
        assert ids(copy.table("shipments").scan(as_of=served.time)) == [1, 2, 3]
    then = datetime.now(UTC)
    time.sleep(0.1)
    with ll.open(vault) as copy, pytest.raises(ll.UnavailableError, match="copied only up to"):
        copy.snapshot(as_of=then)
    assert lake.backup(vault).tables == 1


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="a backup numbers its floors anew")
def test_a_lost_floor_can_be_put_back(lake, folder, vault):
    table = lake.create_table("t", SCHEMA, retention=0)
    for n in range(3):
        table.append(rows(n))
        table.vacuum()
    lake.backup(vault)
    lake.close()
    (floor := max(folder.glob("tables/*/floor/*"))).unlink()
    shutil.copy(vault / floor.relative_to(folder), floor)
    ll.open(folder).verify()
