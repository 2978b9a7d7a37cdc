"""DuckDB's UPDATE, DELETE and MERGE. `make test-engines` runs these with 2.0 too."""

import contextlib
import os
import time

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows, wait_until
from gateway import gateway

from engines import IS_DUCKDB_1, TOKEN, Catalog, EngineError, row_changes
from engines.row_changes import UPDATE, contents, filled, rivalled


class DuckDb:
    def __init__(self, catalog):
        self.db = catalog.duckdb(TOKEN)

    def sql(self, text):
        try:
            return self.db.execute(text).fetchall()
        except duckdb.Error as error:
            raise EngineError(str(error)) from error


@pytest.fixture
def local(shared_cluster, folder):
    with Catalog(str(folder)) as catalog:
        yield catalog


@pytest.mark.parametrize(
    "options",
    [{"key": ["id"]}, {}, {"key": ["id"], "partition_by": ["depot"]}],
    ids=["key", "no key", "partitions"],
)
def test_rows_match_a_model_beside_rivals(catalog, options):
    with rivalled(catalog) as rivals:
        row_changes.check_against_a_model(DuckDb(catalog), catalog, rivals, 1, **options)


def test_each_true_conflict_is_refused(catalog):
    with rivalled(catalog) as rivals:
        row_changes.check_true_conflicts(DuckDb(catalog), catalog.lake, rivals)


def test_a_statement_that_only_inserts_is_judged_as_one_that_has_read(catalog):
    with rivalled(catalog) as rivals:
        row_changes.check_statements_that_only_insert(DuckDb(catalog), catalog.lake, rivals)


def test_a_change_of_a_serializable_source_refuses_a_statement(catalog):
    with rivalled(catalog) as rivals:
        row_changes.check_a_serializable_source(DuckDb(catalog), catalog.lake, rivals)


@pytest.mark.parametrize(
    "rival",
    [
        "native",
        pytest.param(
            "duckdb",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has 20 and 21"),
        ),
    ],
)
def test_two_overwrites_of_an_empty_range_do_not_both_stay(catalog, rival):
    """Two racing inserts of DuckDB's send the same as two of its overwrites."""
    (table, name), engine = filled(catalog.lake, key=["id"]), DuckDb(catalog)
    begin = f"BEGIN; DELETE FROM {name} WHERE depot = 'riga'; INSERT INTO {name} VALUES"
    engine.sql(f"{begin} (20, 'riga', 1)")
    if rival == "native":
        table.overwrite(rows(21, depot="riga"), where="depot = 'riga'")
    else:
        DuckDb(catalog).sql(f"{begin} (21, 'riga', 1); COMMIT")
    with contextlib.suppress(EngineError):
        engine.sql("COMMIT")
    assert ids(table.scan(where="depot = 'riga'")) == [21]


def test_a_key_stays_in_one_row(catalog):
    row_changes.check_keys(DuckDb(catalog), catalog.lake)
    row_changes.check_a_row_that_is_superseded_stays_so(DuckDb(catalog), catalog.lake)


@pytest.mark.parametrize("loses", [False, True])
def test_a_transaction_changes_its_own_rows_and_two_tables_or_neither(catalog, loses):
    (one, a), (other, b) = filled(catalog.lake, key=["id"]), filled(catalog.lake)
    before, engine = contents(one), DuckDb(catalog)
    engine.sql(f"""BEGIN; INSERT INTO {a} VALUES (20, 'riga', 1), (21, 'riga', 2), (22, 'riga', 3);
        UPDATE {a} SET kg = kg + 1 WHERE id IN (9, 21); UPDATE {a} SET kg = kg + 1 WHERE id = 9;
        DELETE FROM {a} WHERE id = 20; DELETE FROM {b} WHERE id > 1""")
    other.delete(f"id = {5 if loses else 0}")
    with pytest.raises(EngineError) if loses else contextlib.nullcontext():
        engine.sql("COMMIT")
    changed = [*before[:9], (9, "oslo", 92.0), (21, "riga", 3.0), (22, "riga", 3.0)]
    assert contents(one) == (before if loses else changed)
    assert ids(other.scan()) == ([0, 1, 2, 3, 4, 6, 7, 8, 9] if loses else [1])


def test_a_change_of_a_version_before_a_transaction_is_judged_against_it(catalog):
    (one, a), (other, b) = filled(catalog.lake, key=["id"]), filled(catalog.lake)
    for id, is_saved in (3, False), (8, True):
        engine = DuckDb(catalog)
        engine.sql(f"BEGIN; SELECT count(*) FROM {b}")
        time.sleep(0.01)
        with catalog.lake.transaction() as transaction:
            transaction.table(one.name).update({"kg": "0"}, f"id = {id}")
            transaction.table(other.name).append(rows(id))
        with contextlib.nullcontext() if is_saved else pytest.raises(EngineError):
            engine.sql(UPDATE.format(t=a) + "; COMMIT")
    assert [kg for _, _, kg in contents(one)] == [0, 10, 20, 1, 41, 50, 60, 70, 0, 90]


def test_a_change_is_saved_once_though_it_is_sent_twice_and_the_catalog_restarts(catalog):
    table, name = filled(catalog.lake, key=["id"])
    address = catalog.url.removeprefix("http://")

    def repeat(method, path, forward):
        if method == "POST":
            catalog.__exit__()
            catalog.start(address)
            assert forward()[0] < 300
        return forward()

    with gateway(catalog.url, repeat) as catalog.url:
        DuckDb(catalog).sql(UPDATE.format(t=name))
    assert [kg for _, _, kg in contents(table)] == [0, 10, 20, 31, 41, 50, 60, 70, 80, 90]


@pytest.mark.parametrize(
    "spoil",
    [
        lambda path, pos: {"file_path": [path], "pos": [pos + 100]},
        lambda path, pos: {"file_path": [path], "pos": [-1]},
        lambda path, pos: {"file_path": [path], "pos": [0]},
        lambda path, pos: {"file_path": [path], "pos": pa.array([None], pa.int64())},
        lambda path, pos: {"file_path": [path + "x"], "pos": [pos]},
        lambda path, pos: {"file_path": [path]},
        lambda path, pos: None,
    ],
    ids=["beyond", "negative", "dead", "null", "no file", "no column", "no parquet"],
)
def test_a_delete_file_that_names_no_live_row_is_refused(catalog, spoil):
    table, store = catalog.lake.create_table("t", SCHEMA), catalog.store()
    table.append(rows(1, 2, 3))
    table.delete("id = 1")

    def delete_files():
        return [it for it in row_changes.objects(catalog, table) if it.endswith("-deletes.parquet")]

    def rewrite():
        wait_until(delete_files)
        [file] = delete_files()
        [row] = pq.read_table(file, filesystem=store).to_pylist()
        with store.open_output_stream(file) as out:
            columns = spoil(row["file_path"], row["pos"])
            pq.write_table(pa.table(columns), out) if columns else out.write(b"PAR1")

    with rivalled(catalog) as rivals, pytest.raises(EngineError, match=r"_40[09]|HTTP.? 40[09]"):
        rivals.last = rewrite
        DuckDb(catalog).sql("DELETE FROM lake.default.t WHERE id = 2")
    assert (ids(table.scan()), table.version()) == ([2, 3], 2)


def test_nothing_is_written_beside_an_imported_file(catalog, tmp_path):
    (old := tmp_path / "old").mkdir()
    pq.write_table(rows(1, 2, 3), old / "0.parquet")
    catalog.lake.import_files("t", old)
    catalog.restart("--allow-imports", old)
    table, delete = catalog.lake.table("t"), "DELETE FROM lake.default.t WHERE id = 1"
    with pytest.raises(EngineError, match="merge-on-read"):
        DuckDb(catalog).sql(delete)
    assert (os.listdir(old), ids(table.scan())) == (["0.parquet"], [1, 2, 3])
    table.delete("id = 3")
    table.compact(effort="full")
    DuckDb(catalog).sql(delete)
    assert (os.listdir(old), ids(table.scan())) == (["0.parquet"], [2])


def test_cleanup_takes_the_delete_files_of_a_transaction_that_never_ended(local, folder):
    table = local.lake.create_table("t", SCHEMA, grace=1, retention=0.001)
    table.commit(table.stage(rows(1, 2)))
    engine = DuckDb(local)
    engine.sql("BEGIN; DELETE FROM lake.default.t WHERE id = 1")
    [file] = folder.glob("tables/*/data/*/*-deletes.parquet")
    file = file.rename(file.with_name(f"a{file.name[1:]}"))
    table.vacuum(full=True)
    assert file.exists()
    os.utime(file, (time.time() - 3600,) * 2)
    for id in range(3, 6):
        table.append(rows(id))
        time.sleep(0.01)
        table.vacuum(full=True)
    assert (file.exists(), ids(table.scan())) == (False, [1, 2, 3, 4, 5])


DROP_IS_APART = pytest.mark.xfail(
    IS_DUCKDB_1, strict=True, raises=AssertionError, reason="the update is saved"
)


@pytest.mark.parametrize(
    "step",
    [
        "ALTER TABLE {} RENAME TO done",
        pytest.param("DROP TABLE {}", marks=DROP_IS_APART),
        pytest.param(
            "DROP TABLE IF EXISTS lake.default.done; ALTER TABLE {} RENAME TO done",
            marks=DROP_IS_APART,
        ),
    ],
)
def test_a_transaction_whose_rename_or_drop_fails_saves_no_rows(catalog, step):
    """Before its rows are saved, a drop sends only what a read of that table does."""
    (table, name), (_, other) = filled(catalog.lake), filled(catalog.lake)
    before = contents(table)

    def fail(method, path, forward):
        return (400, [], b"{}") if method == "DELETE" or path.endswith("/rename") else forward()

    with gateway(catalog.url, fail) as catalog.url, pytest.raises(EngineError):
        DuckDb(catalog).sql(f"BEGIN; {UPDATE.format(t=name)}; {step.format(other)}; COMMIT")
    assert contents(table) == before


def test_other_misses_refuse_no_commit(catalog):
    (table, name), (_, other) = filled(catalog.lake), filled(catalog.lake)
    db = catalog.duckdb(TOKEN, ", STAGE_CREATE_TABLES false")
    for step in [
        "DROP TABLE IF EXISTS lake.default.missing",
        "CREATE TABLE lake.default.new AS SELECT 1 id",
        "CREATE TABLE IF NOT EXISTS lake.default.newer (id int)",
        f"ALTER TABLE {other} RENAME TO done",
        "USE lake.default; CREATE TEMP TABLE copy AS FROM range(3); FROM copy",
    ]:
        db.execute(f"{step}; {UPDATE.format(t=name)}")
    assert contents(table)[3] == (3, "oslo", 35)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the update is saved")
def test_another_cursors_read_does_not_hide_a_serializable_source(catalog):
    (target, a), (source, b) = (filled(catalog.lake, isolation="serializable") for _ in range(2))
    db, before = catalog.duckdb(TOKEN), contents(target)
    db.execute(f"BEGIN; UPDATE {a} SET kg = (SELECT kg + 1 FROM {b} WHERE id = 1)")
    source.update({"kg": "500"}, "id = 1")
    db.cursor().execute(f"FROM {b}").fetchall()
    with contextlib.suppress(duckdb.TransactionException):
        db.execute("COMMIT")
    assert contents(target) == before
