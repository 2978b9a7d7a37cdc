"""A log that loses a vacuum's records names files that are gone."""

import shutil
import subprocess
import time

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, wait_until

from storage.test_repair import contents, give_up, lose_since, repaired, segments


def create(lake, folder, carries="false", retention=0):
    table = lake.create_table("t", SCHEMA, retention=retention, properties={"carry-files": carries})
    (log,) = folder.glob("tables/*")
    return table, log


def expire(table):
    wait_until(lambda: table.vacuum().versions_expired)


def goes_on(folder, expected):
    with ll.open(folder) as lake:
        lake.verify()
        lake.backup(f"{folder}-backup")
        table = lake.table("t")
        assert (ids(table.scan()), table.scan().count()) == (expected, len(expected))
        table.append(rows(999))
        table.compact(effort="full")
        lake.vacuum(full=True)
        lake.verify()
        assert ids(table.scan()) == [*expected, 999]
    ll.open(f"{folder}-backup").verify()


@pytest.mark.parametrize("carries", ["true", "false"])
@pytest.mark.parametrize("appends", [1, 40])
def test_a_table_goes_on_without_any_number_of_a_vacuums_segments(folder, appends, carries):
    with ll.open(folder) as lake:
        table, log = create(lake, folder, carries)
        for id in range(appends):
            table.append(rows(id))
        table.overwrite(rows(100))
        kept = int(segments(log)[-1].name)
        expire(table)
    assert list(log.glob("floor/*"))
    for count in range(1, 1 + sum(int(it.name) > kept for it in segments(log))):
        copy = shutil.copytree(folder, folder.with_name(f"less-{count}"))
        for file in segments(copy / log.relative_to(folder))[-count:]:
            file.unlink()
        assert "goes on without" in repaired(copy)
        with pytest.raises(ll.ExpiredError):
            ll.open(copy).table("t").restore(appends)
        goes_on(copy, [100])


def lose_a_vacuum(folder, log, since, files):
    """Leaves what a vacuum would that had no checkpoint to trim the log up to."""
    with ll.open(folder) as lake:
        lake.table("t").append(rows(50))
    lose_since(log, since)
    for file in files:
        file.unlink()


@pytest.mark.parametrize("retention", [0, 3600])
def test_versions_whose_files_are_gone_expire_again(folder, retention):
    with ll.open(folder) as lake:
        table, log = create(lake, folder, retention=retention)
        table.append(rows(1))
        files = list(log.glob("data/*/*"))
        table.overwrite(rows(2))
        table.append(rows(3))
    lose_a_vacuum(folder, log, set(segments(log)), files)
    if retention:
        assert "versions before 2 expire" in give_up(folder)[0]
    repaired(folder)
    table = ll.open(folder).table("t")
    with pytest.raises(ll.ExpiredError):
        table.restore(1)
    assert ids(table.scan(version=2)) == [2]
    goes_on(folder, [2, 3])


def test_a_repair_names_the_only_copy_of_rows_that_a_lost_compaction_moved(folder):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        table.append(rows(1, 2))
        files = list(log.glob("data/*/*"))
        table.append(rows(3, 4))
        table.delete("id in (1, 3)")
        before = set(segments(log))
        table.compact()
        (compacted,) = table.scan().files()
    lose_a_vacuum(folder, log, before, files)
    refusal, report = give_up(folder)
    assert compacted.rsplit("/")[-1] in refusal and not report.unrepaired
    assert pq.read_table(compacted)["id"].to_pylist() == [2, 4]
    assert not repaired(folder)
    goes_on(folder, [4])


def pinned(folder):
    """Gives the log, the pin's snapshot, and the file that only the pin holds."""
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        table.append(rows(1))
        lake.snapshot().pin("p")
        (snapshot,), (file,) = log.glob("checkpoints/*/*"), log.glob("data/*/*")
        table.overwrite(rows(2))
        expire(table)
    return log, snapshot, file


def test_a_pin_whose_release_was_lost_is_released_again(folder):
    log, _, file = pinned(folder)
    before = set(segments(log))
    with ll.open(folder) as lake:
        lake.unpin("p")
        lake.vacuum()
    assert not file.exists()
    lose_since(log, before)
    repaired(folder)
    goes_on(folder, [2])


def test_a_named_pin_that_lacks_a_file_stays_until_it_is_given_up(folder):
    pinned(folder)[2].unlink()
    assert '"p"' in give_up(folder)[0]
    ll.open(folder).unpin("p")
    assert not repaired(folder)
    goes_on(folder, [2])


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_released_pin_that_cannot_be_read_holds_up_no_vacuum_or_backup(folder, tmp_path, is_lost):
    _, snapshot, file = pinned(folder)
    snapshot.unlink() if is_lost else snapshot.write_bytes(b"damaged")
    with ll.open(folder) as lake:
        lake.snapshot().pin("sound")
        lake.table("t").overwrite(rows(3))
        lake.unpin("p")
        lake.backup(tmp_path / "early")
        lake.vacuum()
        lake.backup(tmp_path / "early")
    assert not file.exists()
    for place in folder, tmp_path / "early":
        goes_on(place, [3])
        assert ids(ll.open(place).snapshot(pin="sound").table("t").scan()) == [2]


@pytest.mark.parametrize(("rounds", "index"), [(1, -1), (3, -1), (3, 1), (3, 0)])
def test_a_repair_writes_a_damaged_floor_again(folder, rounds, index):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        for id in range(rounds):
            table.append(rows(id))
            expire(table)
    sorted(log.glob("floor/[0-9]*"))[index].write_bytes(b"damaged")
    assert "floor" in repaired(folder)
    goes_on(folder, list(range(rounds)))


def backed_up(folder):
    backup = folder.with_name("copy")
    with ll.open(folder) as lake:
        create(lake, folder)[0].append(rows(1))
        lake.backup(backup)
        lake.create_table("other", SCHEMA)
        lake.backup(backup)
    return backup


@pytest.mark.parametrize("number", range(4))
def test_a_lake_that_was_a_backup_outlasts_a_damaged_round(folder, number):
    backup = backed_up(folder)
    with ll.open(backup) as lake:
        lake.table("t").append(rows(2))
    (backup / f"backup/rounds/{number}").write_bytes(b"x" * 40)
    assert bool(repaired(backup)) == (number == 3)
    goes_on(backup, [1, 2])
    with pytest.raises(ll.AlreadyExistsError):
        ll.open(folder).backup(backup)


def test_a_repair_does_not_end_a_backup_whose_last_round_is_damaged(folder):
    backup = backed_up(folder)
    (backup / "backup/rounds/2").write_bytes(b"x" * 40)
    untouched = contents(backup)
    with pytest.raises(ll.CorruptError):
        ll.open(backup).repair()
    with pytest.raises(ll.CorruptError):
        ll.open(backup).table("t").append(rows(2))
    assert contents(backup) == untouched


def test_a_lost_old_checkpoint_does_not_hold_up_the_repair_of_another_table(folder):
    with ll.open(folder) as lake:
        table, log = create(lake, folder, "true")
        for id in range(100):
            table.append(rows(id))
        expire(table)
        table.configure(retention=3600)
        table.overwrite(rows(0))
        for id in range(100):
            table.append(rows(id))
        other = lake.create_table("other", SCHEMA)
        other.append(rows(1))
        other.append(rows(2))
    (short,) = set(folder.glob("tables/*")) - {log}
    segments(short)[-1].unlink()
    min(log.glob("checkpoints/*/*"), key=lambda it: it.name).unlink()
    done = subprocess.run([command(), "--lake", folder, "repair"], capture_output=True, text=True)
    assert done.returncode == 1 and "checkpoints/" in done.stdout + done.stderr
    assert ids(ll.open(folder).table("other").scan())[0] == 1


def test_a_backup_whose_first_round_is_damaged_is_not_called_sound(folder):
    backup = backed_up(folder)
    (backup / "backup/rounds/0").write_bytes(b"x" * 40)
    with pytest.raises(ll.CorruptError, match="rounds/0"):
        ll.open(folder).backup(backup)
    with pytest.raises(ll.CorruptError, match="rounds/0"):
        ll.open(backup).verify()


def test_a_handle_cannot_commit_an_upload_that_a_lost_vacuum_deleted(folder):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, grace=1, properties={"carry-files": "false"})
        table.append(rows(1))
    (log,) = folder.glob("tables/*")
    before, kept = set(segments(log)), ll.open(folder).table("t")
    staged = kept.stage(rows(2))
    with ll.open(folder) as lake:
        wait_until(lambda: time.sleep(1) or lake.table("t").vacuum().orphan_files)
    lose_since(log, before)
    repaired(folder)
    with pytest.raises(ll.ExpiredError):
        kept.commit(staged)
    assert ids(ll.open(folder).table("t").scan()) == [1]


def test_an_upload_within_its_grace_outlasts_a_repair(folder):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        staged = table.stage(rows(1))
    lose_a_vacuum(folder, log, set(segments(log)), [])
    repaired(folder)
    with ll.open(folder) as lake:
        lake.table("t").commit(staged)
    goes_on(folder, [1])


@pytest.mark.parametrize("is_lost", [True, False])
@pytest.mark.parametrize("rounds", [1, 3])
def test_a_floor_that_went_with_its_vacuums_segments_is_written_again(folder, rounds, is_lost):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        for id in range(rounds):
            table.append(rows(id))
            expire(table)
    for count in range(1, 1 + len(segments(log))):
        copy = shutil.copytree(folder, folder.with_name(f"less-{count}"))
        home = copy / log.relative_to(folder)
        for file in segments(home)[-count:]:
            file.unlink()
        floor = max(home.glob("floor/[0-9]*"))
        floor.unlink() if is_lost else floor.write_bytes(b"damaged")
        assert "floor" in repaired(copy)
        goes_on(copy, list(range(rounds)))


@pytest.mark.parametrize("is_lost", [True, False])
@pytest.mark.parametrize("rounds", [0, 2])
def test_a_purged_tables_floor_is_written_again(folder, rounds, is_lost):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        for id in range(rounds):
            table.append(rows(id))
            expire(table)
        lake.drop_table("t")
        wait_until(lambda: lake.vacuum().tables_purged)
        lake.create_table("t", SCHEMA).append(rows(7))
    floor = max(log.glob("floor/[0-9]*"))
    floor.unlink() if is_lost else floor.write_bytes(b"damaged")
    assert "floor" in repaired(folder)
    goes_on(folder, [7])


def test_a_backup_gets_back_what_says_that_a_table_was_purged(folder, tmp_path):
    backup = tmp_path / "backup"
    with ll.open(folder) as lake:
        _, log = create(lake, folder)
        lake.backup(backup)
        lake.drop_table("t")
        wait_until(lambda: lake.vacuum().tables_purged)
        lake.backup(backup)
    shutil.rmtree(backup / log.relative_to(folder))
    ll.open(folder).backup(backup)
    ll.open(backup).verify()


def test_a_repair_takes_no_readers_copy_for_the_file_of_a_lost_commit(folder):
    with ll.open(folder) as lake:
        table, log = create(lake, folder)
        table.append(rows(1))
        files = list(log.glob("data/*/*"))
        table.configure(properties={"carry-files": "true"})
        table.append(rows(2))
        assert any("/data/shown/" in path for path in table.scan().files())
    lose_a_vacuum(folder, log, set(segments(log)), files)
    refusal, _ = give_up(folder)
    assert "rows leave it" in refusal and "data/shown/" not in refusal
