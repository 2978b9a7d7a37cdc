"""A backup destroys nothing, succeeds only if it is whole, and is not ended by its readers."""

import contextlib
import email.utils
import os
import shutil
import subprocess
import time
from datetime import UTC, datetime

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, run_json, wait_until
from gateway import gateway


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
        ll.open(clone).backup(vault, moved=True)
    assert held(vault) == [1, 2]


@pytest.mark.parametrize("is_vacuumed", [True, False])
def test_a_copy_that_has_it_all_is_refused_until_it_is_said_to_have_moved(
    lake, table, folder, vault, is_vacuumed
):
    table.append(rows(1))
    lake.backup(vault)
    lake.close()
    clone = shutil.copytree(folder, vault.with_name("clone"))
    other = rewrite(clone)
    if is_vacuumed:
        other.vacuum()
    with pytest.raises(ll.AlreadyExistsError, match=f"{folder}.*--moved"):
        ll.open(clone).backup(vault)
    assert held(vault) == [1]
    run_json("--lake", clone, "backup", vault, "--moved")
    (link := vault.with_name("link")).symlink_to(clone)
    ll.open(link).backup(vault)
    assert held(vault) == [99]
    with pytest.raises(ll.AlreadyExistsError, match=f"{clone}.*--moved"):
        ll.open(folder).backup(vault)


def test_the_same_address_in_another_store_is_another_lake(uri, vault):
    first, *others = os.environ["AWS_ENDPOINT_URL"].split(",")

    def back_up(endpoint, **options):
        with ll.open(uri, storage_options={"endpoint": endpoint}) as lake:
            lake.backup(vault, storage_options={}, **options)

    ll.open(uri).create_table("shipments", SCHEMA)
    back_up(first)
    back_up(",".join([*others, first]))
    with gateway(first, lambda _, __, forward: forward()) as proxy:
        back_up(proxy)

    def as_a_copy(_, path, forward):
        status, headers, body = forward()
        if path.endswith("lake/marker"):
            headers = [it for it in headers if it[0].lower() != "last-modified"]
            headers.append(("Last-Modified", email.utils.formatdate(usegmt=True)))
        return status, headers, body

    back_up(first)
    with gateway(first, as_a_copy) as elsewhere:
        with pytest.raises(ll.AlreadyExistsError, match="another endpoint"):
            back_up(elsewhere)
        back_up(elsewhere, moved=True)


def test_a_run_adds_one_segment_to_each_log_of_the_lake_and_takes_nothing(
    lake, table, folder, vault
):
    def stored():
        files = (it for it in folder.rglob("*") if {"log", "floor", "data"} & set(it.parts))
        return {it: it.read_bytes() for it in files if it.is_file()}

    table.append(rows(1))
    lake.close()
    before = stored()
    run_json("--lake", folder, "backup", vault)
    after = stored()
    assert before.items() <= after.items()
    logs = sorted(it.parents[1] for it in after.keys() - before.keys())
    assert logs == [folder / "lake/log", *folder.glob("tables/*/log")]
    assert ll.open(folder).snapshot().versions == {"shipments": 1}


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


@contextlib.contextmanager
def relay_at(place):
    with subprocess.Popen(
        [command(), "--lake", place, "relay", "--listen", "127.0.0.1:0"]
    ) as relay:
        try:
            wait_until((place / "lake/relays").exists)
            yield
        finally:
            relay.kill()


def drop_damaged(table, folder):
    segments = folder.glob(f"tables/{table._id:016x}/log/*/*")
    max(segments, key=lambda file: file.name).write_bytes(b"damaged")
    ll.open(folder).drop_table(table.name)


@pytest.mark.parametrize("is_taken_over", [True, False])
@pytest.mark.parametrize("beside", [relay_at, contextlib.nullcontext])
def test_a_stopped_copy_never_passes_for_a_later_table(
    lake, table, folder, vault, is_taken_over, beside
):
    names = ["shipments", "other"]
    lake.create_table("other", SCHEMA)
    lake.sql(
        "BEGIN; INSERT INTO shipments (id) VALUES (1); INSERT INTO other (id) VALUES (1); COMMIT"
    )
    time.sleep(0.1)
    copied = lake.backup(vault).time
    reader, writer = ll.open(vault), ll.open(vault).table("shipments")
    assert ids(reader.table("shipments").scan()) == [1]
    lake.sql(
        "BEGIN; INSERT INTO shipments (id) VALUES (2); INSERT INTO other (id) VALUES (2); COMMIT"
    )
    missed = table.append(rows(3)).timestamp
    lake.close()
    drop_damaged(table, folder)
    ll.open(folder).create_table("shipments", SCHEMA).append(rows(7))
    ll.open(folder).backup(vault)
    if is_taken_over:
        ll.open(vault).table("other").append(rows(9))
        ll.open(vault).vacuum(full=True)
    with beside(vault):
        for copy in reader, ll.open(vault):
            assert ids(copy.snapshot(names).table("shipments").scan()) == [7]
            assert ids(copy.table("shipments").scan()) == [7]
            for wanted in names, names[:1], None:
                with pytest.raises(ll.UnavailableError, match="copied only up to"):
                    copy.snapshot(wanted, as_of=missed)
                assert ids(copy.snapshot(wanted, as_of=copied).table("shipments").scan()) == [1]
            assert ids(copy.table("other").scan(as_of=missed)) == [1, 2]
        with pytest.raises(ll.NotFoundError):
            writer.append(rows(8))
    ll.open(vault).verify()


@pytest.mark.parametrize("is_vacuumed", [True, False])
def test_no_subscriber_resumes_from_a_stopped_copy(lake, table, folder, vault, is_vacuumed):
    output = lake.create_table("output", SCHEMA)
    lake.create_table("sink", SCHEMA)
    subscription = table.subscribe(0, name="billing")
    for id, name in (1, "output"), (2, "sink"):
        lake.backup(vault)
        table.append(rows(id))
        with lake.transaction() as transaction:
            transaction.table(name).append(rows(id))
            subscription.poll(30).done(transaction)
    lake.close()
    drop_damaged(output, folder)
    ll.open(folder).backup(vault)
    if is_vacuumed:
        ll.open(vault).vacuum(full=True)
    for place in folder, vault:
        with pytest.raises(ll.ExpiredError):
            ll.open(place).table("shipments").subscribe(name="billing").poll(1)


@pytest.mark.parametrize("is_taken_over", [True, False])
@pytest.mark.parametrize("beside", [relay_at, contextlib.nullcontext])
def test_an_open_handle_finds_no_latest_version_in_a_stopped_copy(
    lake, table, folder, vault, is_taken_over, beside
):
    table.append(rows(1), writer="w", sequence=1)
    lake.backup(vault)
    table.append(rows(2), writer="w", sequence=2)
    lake.close()
    calls = [ll.Table.version, ll.Table.history, lambda it: it.writer_state("w")]
    with beside(vault):
        handles = [ll.open(vault).table("shipments") for _ in calls]
        assert [it.version() for it in handles] == [1, 1, 1]
        subscription = ll.open(vault).table("shipments").subscribe()
        assert subscription.poll(0.2) is None
        drop_damaged(table, folder)
        ll.open(folder).backup(vault)
        if is_taken_over:
            ll.open(vault).create_table("other", SCHEMA)
        # It has missed a commit, so this is no normal end.
        with pytest.raises(ll.ExpiredError, match="dropped and is gone"):
            subscription.poll(20)
        for call, handle in zip(calls, handles, strict=True):
            with pytest.raises(ll.NotFoundError, match="dropped"):
                call(handle)
            assert ids(handle.scan(version=1)) == ids(handle.changes(0, 1)) == [1]


@pytest.mark.parametrize("is_taken_over", [True, False])
@pytest.mark.parametrize("lacks_a_part", [True, False])
def test_repair_leaves_a_stopped_copy_alone(
    lake, table, folder, vault, is_taken_over, lacks_a_part
):
    lake.create_table("other", SCHEMA)
    table.append(rows(1))
    lake.backup(vault)
    subscription = table.subscribe(0, name="billing")
    with lake.transaction() as transaction:
        transaction.table("other").append(rows(2))
        subscription.poll(30).done(transaction)
    if lacks_a_part:
        with lake.transaction() as transaction:
            for name in "shipments", "other":
                transaction.table(name).append(rows(3))
    lake.close()
    drop_damaged(table, folder)
    ll.open(folder).create_table("shipments", SCHEMA)
    ll.open(folder).backup(vault)
    if is_taken_over:
        with ll.open(vault) as copy:
            copy.table("other").append(rows(9))
    segments = set(vault.glob("**/log/*/*"))
    assert ll.open(vault).repair() == ll.RepairReport([], [])
    assert set(vault.glob("**/log/*/*")) == segments


def test_a_backup_of_a_backup_has_no_later_time_than_that(lake, table, vault):
    table.append(rows(1))
    lake.backup(vault)
    missed = table.append(rows(2)).timestamp
    time.sleep(0.1)
    second = vault.with_name("second")
    assert ll.open(vault).backup(second).time < missed
    with pytest.raises(ll.UnavailableError, match="copied only up to"):
        ll.open(second).snapshot(as_of=missed)
    lake.backup(vault)
    ll.open(vault).backup(second)
    assert ids(ll.open(second).table("shipments").scan(as_of=missed)) == [1, 2]


def test_a_tilde_is_the_home_folder_for_a_backup_too(lake, table, vault, monkeypatch):
    monkeypatch.setenv("HOME", str(vault.parent))
    table.append(rows(1))
    lake.backup("~/vault")
    assert held(vault) == [1]


def test_a_dropped_table_s_files_outside_count_until_it_is_purged(lake, tmp_path, vault):
    pq.write_table(rows(1, 2), file := tmp_path / "old.parquet")
    lake.import_files("old", file)
    lake.table("old").configure(retention=0)
    lake.drop_table("old")
    with pytest.raises(ll.InvalidInputError, match=r"files of old.*dropped table"):
        lake.backup(vault)
    assert lake.backup(vault, leave_outside=True).outside == ["old"]
    wait_until(lambda: lake.vacuum().tables_purged)
    assert lake.backup(vault).outside == []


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
    with relay_at(vault):
        yield report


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


def test_a_backup_of_a_backup_goes_on_from_the_original_with_a_stopped_copy(
    lake, table, folder, vault
):
    then, second = table.append(rows(1)).timestamp, vault.with_name("second")
    lake.close()
    for is_dropped in False, True:
        if is_dropped:
            drop_damaged(table, folder)
        ll.open(folder).backup(vault)
        ll.open(vault).backup(second)
    ll.open(folder).backup(second)
    assert ids(ll.open(second).snapshot(as_of=then).table("shipments").scan()) == [1]


@pytest.mark.parametrize("harm", [lambda file: file.unlink(), lambda file: file.write_text("x")])
def test_a_copy_stays_stopped_without_its_bookmark(lake, table, folder, vault, harm):
    lake.create_table("other", SCHEMA)
    lake.backup(vault)
    with lake.transaction() as transaction:
        for name in "shipments", "other":
            transaction.table(name).append(rows(1))
    lake.close()
    then = datetime.now(UTC)
    drop_damaged(table, folder)
    ll.open(folder).backup(vault)
    with ll.open(vault) as copy:
        copy.create_table("new", SCHEMA)
        copy.table("other").append(rows(9))
    harm(vault / f"tables/{table._id:016x}/end")
    ll.open(vault).vacuum()
    with pytest.raises(ll.UnavailableError):
        ll.open(vault).snapshot(["shipments", "other"], as_of=then)
    assert ll.open(vault).repair() == ll.RepairReport([], [])
