"""Sources whose files, folders or metadata disagree with each other."""

import json
import shutil

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import endpoint, ids, run_json
from deltalake import DeltaTable, write_deltalake

from adopt import iceberg_table, put


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


def test_an_older_iceberg_metadata_file_does_not_take_a_table_backwards(lake, source):
    theirs = iceberg_table(source, pa.schema({"id": pa.int64()}))
    older = theirs.metadata_location
    theirs.append(pa.table({"id": [1]}))
    lake.adopt("t", theirs.metadata_location)
    with pytest.raises(ll.InvalidInputError, match="later metadata"):
        lake.adopt("t", older)
    theirs.append(pa.table({"id": [2]}))
    lake.adopt("t", theirs.metadata_location)
    assert ids(lake.table("t").scan()) == [1, 2]


def test_an_older_copy_of_a_delta_table_does_not_take_a_table_backwards(lake, source, tmp_path):
    copy = tmp_path / "copy"
    write_deltalake(source, pa.table({"id": [1]}))
    shutil.copytree(source, copy)
    write_deltalake(source, pa.table({"id": [2]}), mode="append")
    version = lake.adopt("t", source).version
    with pytest.raises(ll.InvalidInputError, match="version 1 of its source"):
        lake.adopt("t", copy, moved=True)
    assert lake.adopt("t", source).version == version
    assert ids(lake.table("t").scan()) == [1, 2]

    shutil.copytree(source, copy, dirs_exist_ok=True)
    assert lake.adopt("t", copy, moved=True).rows == 2
    DeltaTable(copy).restore(0)
    lake.adopt("t", copy)
    assert ids(lake.table("t").scan()) == [1]


@pytest.mark.parametrize("kind", ["delta", "iceberg", "hive"])
def test_another_address_is_a_copy_until_the_source_is_said_to_have_moved(lake, source, kind):
    rows, copy = pa.table({"id": [1]}), source.with_name("copy")
    if kind == "iceberg":
        theirs = iceberg_table(source, rows.schema)
        theirs.append(rows)
        path = theirs.metadata_location.removeprefix(str(source))
    else:
        write_deltalake(source, rows) if kind == "delta" else put(source / "a.parquet", rows)
        path = ""
    shutil.copytree(source, copy)
    source.with_name("link").symlink_to(source)
    version = lake.adopt("t", f"{source}{path}").version
    with pytest.raises((ll.InvalidInputError, ll.AlreadyExistsError), match="--moved"):
        lake.adopt("t", f"{copy}{path}")
    assert lake.adopt("t", f"file://{source.with_name('link')}{path}").version == version
    assert run_json("--lake", lake.uri, "adopt", "t", f"{copy}{path}", "--moved")["rows"] == 1
    with pytest.raises((ll.InvalidInputError, ll.AlreadyExistsError), match="--moved"):
        lake.adopt("t", f"{source}{path}")


def test_a_source_at_another_endpoint_may_be_a_copy(folder, uri, proxy):
    options = {"allow_http": "true", "region": "us-east-1", "endpoint": endpoint()}
    write_deltalake(uri, pa.table({"id": [1]}), storage_options=options)
    ll.open(folder).adopt("t", uri)
    elsewhere = ll.open(folder, proxy(lambda _method, _path, forward: forward()))
    with pytest.raises(ll.InvalidInputError, match="another endpoint"):
        elsewhere.adopt("t", uri)
    assert elsewhere.adopt("t", uri, moved=True).rows == elsewhere.adopt("t", uri).rows == 1


def test_the_default_that_spark_gave_a_parquet_table_does_not_become_null(lake, source):
    field = {"name": "state", "type": "string", "metadata": {"EXISTS_DEFAULT": "'open'"}}
    spark = json.dumps({"type": "struct", "fields": [field]})
    put(source / "a.parquet", {"id": [1]})
    newer = pa.table({"id": [2], "state": ["shut"]})
    notes = {"org.apache.spark.sql.parquet.row.metadata": spark}
    pq.write_table(newer.replace_schema_metadata(notes), source / "b.parquet")
    for take in lake.adopt, lake.import_files:
        with pytest.raises(ll.LedgerlineError, match="default for older rows"):
            take("t", source)
    (source / "a.parquet").unlink()
    assert lake.adopt("t", source).rows == 1


def test_catching_up_keeps_the_zeros_of_a_partition_that_a_file_stored(lake, source):
    put(source / "bay=7/a.parquet", {"id": [1]})
    lake.adopt("t", source)
    put(source / "bay=007/a.parquet", {"id": [2]})
    put(source / "bay=0/a.parquet", {"id": [3], "bay": [0]})
    with pytest.raises(ll.LedgerlineError, match="two spellings"):
        lake.adopt("t", source)


@pytest.mark.parametrize(
    "file, marker", [("a", "_committed_1"), ("delta_2027_01_05/a", "_SUCCESS")]
)
def test_an_ordinary_folder_is_imported(lake, source, file, marker):
    put(source / f"{file}.parquet", {"id": [1]})
    (source / marker).touch()
    lake.import_files("t", source)
    assert ids(lake.table("t").scan()) == [1]


def test_merge_schema_makes_no_second_spelling_of_a_column(table):
    with pytest.raises(ll.InvalidInputError, match="spells"):
        table.append({"id": [1], "KG": [2]}, merge_schema=True)
    assert table.version() == 0


def test_a_catch_up_that_changes_no_row_still_shuts_out_older_metadata(lake, source):
    theirs = iceberg_table(source, pa.schema({"id": pa.int64()}))
    theirs.append(pa.table({"id": [1]}))
    good = theirs.current_snapshot().snapshot_id
    lake.adopt("t", theirs.metadata_location)
    theirs.append(pa.table({"id": [2]}))
    undone = theirs.metadata_location
    theirs.manage_snapshots().rollback_to_snapshot(good).commit()
    version = lake.adopt("t", theirs.metadata_location).version
    with pytest.raises(ll.InvalidInputError, match="later metadata"):
        lake.adopt("t", undone)
    assert lake.adopt("t", theirs.metadata_location).version == version
    assert ids(lake.table("t").scan()) == [1]


def put_as_spark(path, columns):
    default = {"EXISTS_DEFAULT": "'open'"}
    fields = [{"name": it, "metadata": default if it == "state" else {}} for it in columns]
    notes = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    pq.write_table(pq.read_table(put(path, columns)).replace_schema_metadata(notes), path)
    return path


@pytest.mark.parametrize("way", ["folder", "list", "rewritten"])
def test_a_later_import_leaves_no_older_row_without_its_default(lake, source, way):
    def take(name, columns):
        path = put_as_spark(source / name, columns)
        return lake.import_files("t", [path] if way == "list" else source, only_new=True).rows

    take("a.parquet", {"id": [1]})
    lake.sql("ALTER TABLE t ADD COLUMN state TEXT")
    assert take("b.parquet", {"id": [2]}) == 1
    if way == "rewritten":
        lake.table("t").overwrite(lake.table("t").scan().to_arrow())
    newer = {"id": [3, 4], "state": ["shut", None]}
    with pytest.raises(ll.InvalidInputError, match="update those rows"):
        take("c.parquet", newer)
    lake.sql("UPDATE t SET state = 'open'")
    assert take("c.parquet", newer) == 2
    assert take("d.parquet", {"id": [5], "state": ["shut"]}) == 1
    with pytest.raises(ll.InvalidInputError, match="default for older rows"):
        take("e.parquet", {"id": [6]})
    assert ids(lake.table("t").scan(where="state IS NULL")) == [4]


def test_catching_up_recalls_that_a_partitions_type_was_stated(lake, source):
    put(source / "month=12/a.parquet", {"id": [1]})
    lake.adopt("t", source, partition_types=pa.schema({"month": pa.int64()}))
    put(source / "month=01/a.parquet", {"id": [2]})
    lake.adopt("t", source)
    assert ids(lake.table("t").scan(where="month = 1")) == [2]


def test_catching_up_goes_on_once_the_96_bit_times_have_gone(lake, source):
    def times(zone):
        return {"at": pa.array([0], pa.timestamp("us", zone))}

    first = put(
        source / "a.parquet", times(None), use_deprecated_int96_timestamps=True, store_schema=False
    )
    put(source / "b.parquet", times("UTC"))
    lake.adopt("t", source)
    first.unlink()
    for rows, name in enumerate("cd", 2):
        put(source / f"{name}.parquet", times("UTC"))
        assert lake.adopt("t", source).rows == rows
    put(source / "0.parquet", times(None))
    with pytest.raises(ll.UnsupportedError, match="no zone"):
        lake.adopt("t", source)


@pytest.mark.parametrize("are_kept", [True, False])
def test_listed_files_count_for_a_default_after_a_compaction(lake, source, are_kept):
    older = [put_as_spark(source / f"{it}.parquet", {"id": [it]}) for it in range(6)]
    for path in older:
        lake.import_files("t", [path])
    lake.table("t").compact()
    for path in [] if are_kept else older:
        path.unlink()
    lake.sql("ALTER TABLE t ADD COLUMN state TEXT")
    newer = put_as_spark(source / "6.parquet", {"id": [6], "state": ["shut"]})
    with pytest.raises(ll.InvalidInputError, match="update those rows"):
        lake.import_files("t", [newer])
    lake.sql("UPDATE t SET state = 'open'")
    assert lake.import_files("t", [newer]).rows == 1


@pytest.mark.parametrize("fate", ["kept", "deleted", "replaced"])
def test_nulls_need_the_users_word_once_the_earlier_files_were_rewritten(lake, source, fate):
    for day in range(3):
        path = put_as_spark(source / f"{day}.parquet", {"id": [1, 2], "state": ["shut", None]})
        if day:
            with pytest.raises(ll.InvalidInputError, match="--trust-nulls"):
                lake.import_files("t", [path])
        assert lake.import_files("t", [path], trust_nulls=day > 0).rows == 2
        lake.table("t").overwrite(lake.table("t").scan().to_arrow())
        if fate == "deleted":
            path.unlink()
        elif fate == "replaced":
            path.write_text("no Parquet")


@pytest.mark.parametrize("mending", ["UPDATE t SET state = 'open'", "DELETE FROM t"])
def test_a_true_null_stops_no_import_that_is_told_of_it_once_the_older_files_are_deleted(
    lake, source, mending
):
    older = put_as_spark(source / "0.parquet", {"id": [1]})
    lake.import_files("t", [older])
    lake.table("t").overwrite(lake.table("t").scan().to_arrow())
    older.unlink()
    lake.sql(f"ALTER TABLE t ADD COLUMN state TEXT; {mending}; INSERT INTO t VALUES (9, NULL)")
    newer = put_as_spark(source / "1.parquet", {"id": [2], "state": ["shut"]})
    assert lake.import_files("t", [newer], trust_nulls=True).rows == 1
