"""No file that an engine wrote is committed, so nothing that it does later can harm a table."""

import contextlib
import copy
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from conftest import SCHEMA, Server, ids, rows
from gateway import gateway
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.manifest import DataFile, ManifestWriter
from pyiceberg.table import CommitTableRequest

from engines import TOKEN, Catalog
from engines.test_iceberg_write import prepare, send


@pytest.mark.parametrize("reply", [None, (500, [], b"{}")], ids=["lost", "500"])
def test_duckdb_may_delete_its_files_after_a_commit_that_was_saved(catalog, reply):
    native = catalog.lake.create_table("t", SCHEMA)

    def spoil(method, path, forward):
        answer = forward()
        return reply if method == "POST" else answer

    with gateway(catalog.url, spoil) as catalog.url, pytest.raises(duckdb.Error):
        catalog.duckdb(TOKEN).execute("INSERT INTO lake.default.t VALUES (1, 'oslo', 1)")
    assert ids(native.scan()) == [1]
    native.verify()


def test_the_rows_are_kept_once_in_files_of_the_tables_own(catalog):
    native = catalog.lake.create_table("t", SCHEMA, partition_by=["depot"])
    table = catalog.load("t")
    with table.transaction() as transaction:
        transaction.append(pa.concat_tables([rows(1), rows(2, depot="bern")]))
        snapshot = transaction.table_metadata.current_snapshot()
        [entry] = snapshot.manifests(table.io)[0].fetch_manifest_entry(table.io)
    paths = [task.file.file_path for task in table.scan().plan_files()]
    assert len(paths) == 2 and not any("/foreign/" in path for path in paths)
    assert not table.io.new_input(entry.data_file.file_path).exists()
    catalog.check("t", native.scan())


def add_file(catalog, path, content, write=True):
    """A request that appends a file which no engine's own checks have seen."""

    def add(transaction):
        uri = f"{transaction.table_metadata.location}/{path}"
        if write:
            pq.write_table(content, uri.removeprefix("s3://"), filesystem=catalog.store())
        file = DataFile.from_args(
            content=0,
            file_path=uri,
            file_format="PARQUET",
            partition=[],
            record_count=len(content),
            file_size_in_bytes=len(transaction._table.io.new_input(uri)),
        )
        file.spec_id = 0
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(file)

    return prepare(catalog, "t", add)


def numbered(name, kind, id):
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(id)} if id else None)


def test_a_file_is_saved_once_whichever_snapshots_bring_it(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    content = pa.table({"id": [1]}, pa.schema([numbered("id", pa.int64(), 1)]))
    first, second = (add_file(catalog, "0.parquet", content, write) for write in (True, False))
    assert (send(catalog, first), send(catalog, second), ids(native.scan())) == (204, 500, [1])


@pytest.mark.parametrize("id", [None, 9], ids=["no id", "unknown id"])
def test_a_column_that_would_not_be_read_is_refused(catalog, id):
    native = catalog.lake.create_table("t", SCHEMA)
    schema = pa.schema([numbered("id", pa.int64(), 1), numbered("depot", pa.string(), id)])
    content = pa.table({"id": [1], "depot": ["oslo"]}, schema)
    assert (send(catalog, add_file(catalog, "0.parquet", content)), native.version()) == (400, 0)


@pytest.mark.parametrize(
    ("kind", "good", "bad"),
    [
        (pa.list_(pa.int64()), "[7]", "NULL"),
        (pa.map_(pa.string(), pa.field("v", pa.int64(), False)), "map {'a': 7}", "map {'a': NULL}"),
        (pa.struct([pa.field("n", pa.int64(), False)]), "{'n': 7}", "{'n': NULL}"),
    ],
    ids=["list", "map", "struct"],
)
def test_a_null_in_a_required_nested_column_is_refused(catalog, kind, good, bad):
    native = catalog.lake.create_table("t", pa.schema([("id", pa.int64()), ("v", kind, False)]))
    catalog.duckdb(TOKEN).execute(f"INSERT INTO lake.default.t VALUES (1, {good})")
    with pytest.raises(duckdb.Error):
        catalog.duckdb(TOKEN).execute(f"INSERT INTO lake.default.t VALUES (2, {bad})")
    assert ids(native.scan()) == [1]


@pytest.mark.parametrize("how", ["added again", "renamed", "restored"])
def test_rows_under_a_name_that_now_means_another_column_are_refused(catalog, how):
    native = catalog.lake.create_table("t", SCHEMA)
    native.add_column(pa.field("note", pa.string()))
    stale = catalog.load("t")
    if how == "restored":
        native.restore(0)
    else:
        native.rename_column("note", "old") if how == "renamed" else native.drop_column("note")
        native.add_column(pa.field("note", pa.string()))
    with pytest.raises(CommitFailedException, match="definition changed"):
        stale.append(pa.table({"id": [1], "note": ["fragile"]}))
    assert ids(native.scan()) == []


def test_rows_from_before_other_changes_of_columns_are_saved(catalog):
    native, stale = catalog.lake.create_table("t", SCHEMA), catalog.load("t")
    native.rename_column("kg", "weight")
    native.add_column(pa.field("note", pa.string()))
    stale.append(rows(1))
    assert native.scan().to_arrow().to_pylist() == [
        {"id": 1, "depot": "oslo", "weight": 10.0, "note": None}
    ]


def test_a_commit_that_one_catalog_refused_is_not_saved_by_another(catalog, monkeypatch):
    """The other is frozen with a copy in hand, which it had found to be good."""
    native = catalog.lake.create_table("t", SCHEMA)
    change = prepare(catalog, "t", lambda t: t.append(rows(1)))
    frozen, thawed = threading.Event(), threading.Event()

    def freeze(method, path, forward):
        if method == "PUT" and "/tables/" in path:
            frozen.set()
            thawed.wait(60)
        return forward()

    with contextlib.ExitStack() as stack:
        store = stack.enter_context(gateway(catalog.endpoint, freeze))
        monkeypatch.setitem(os.environ, "AWS_ENDPOINT_URL", store)
        other = stack.enter_context(Catalog(catalog.uri))
        first = stack.enter_context(ThreadPoolExecutor(1)).submit(send, other, change)
        stack.callback(thawed.set)
        assert frozen.wait(60)
        catalog.lake.rename_table("t", "u")
        assert send(catalog, change) == 404
        thawed.set()
        assert first.result() == 409
    assert ids(native.scan()) == []


def test_a_snapshot_from_a_slow_clock_has_its_grace(catalog):
    native = catalog.lake.create_table("t", SCHEMA)
    change = prepare(catalog, "t", lambda t: t.append(rows(1)))
    change["updates"][0]["snapshot"]["timestamp-ms"] = 0
    for _ in range(2):
        native.vacuum(full=True)
        assert (send(catalog, change), ids(native.scan())) == (204, [1])


def test_a_write_needs_nothing_of_the_cache(folder, lake):
    """Cleanup takes the cache by days, whatever is under way."""
    native = lake.create_table("t", SCHEMA)
    native.append(rows(1, 2))
    with Server("--lake", folder, "iceberg", "--listen", "127.0.0.1:0") as first:
        table = RestCatalog("lake", uri=first.url).load_table("default.t")
        transaction = table.transaction()
        transaction.overwrite(rows(3), "id = 1")
    [cache] = folder.glob("tables/*/iceberg")
    shutil.rmtree(cache)
    change = CommitTableRequest(
        identifier={"namespace": ["default"], "name": "t"}, updates=transaction._updates
    )
    with Server("--lake", folder, "iceberg", "--listen", "127.0.0.1:0") as second:
        url = f"{second.url}/v1/namespaces/default/tables/t"
        assert requests.post(url, json=change.model_dump(mode="json")).ok
    # Nor does the table need anything that the engine wrote, and that nobody has synced.
    [uploads] = folder.glob("tables/*/foreign")
    shutil.rmtree(uploads)
    assert ids(native.scan()) == [2, 3]


def test_a_misdated_upload_has_its_grace_though_its_load_is_long_past(shared_cluster, folder):
    with Catalog(str(folder)) as catalog:
        blind = {"ledgerline.blind-appends": "true"}
        native = catalog.lake.create_table(
            "t", SCHEMA, grace=300, retention=0.001, properties=blind
        )
        hour_ago = time.time() - 3600

        def write(transaction):
            properties = transaction._table.metadata.properties
            stem = properties["write.data.path"].rsplit("-", 1)[0]
            properties["write.data.path"] = f"{stem}-{int(hour_ago * 1e6):x}"
            transaction.append(rows(1))

        change = prepare(catalog, "t", write)
        (upload,) = folder.glob("tables/*/foreign/*/*.parquet")
        os.utime(upload, (hour_ago, hour_ago))
        for id in range(2, 5):
            native.append(rows(id))
            time.sleep(0.01)
            native.vacuum(full=True)
        assert (upload.exists(), send(catalog, change)) == (True, 204)


def test_an_engine_removes_a_carried_file_by_the_key_that_an_older_cache_gave(catalog, monkeypatch):
    def name_by_its_own_key(writer, entry):
        home, is_shown, name = entry.data_file.file_path.partition("/data/shown/")
        if is_shown:
            _, stamp, origin, number = name.removesuffix(".parquet").split("-")
            shard = (int(origin, 16) + int(number, 16)) % 16
            entry = copy.deepcopy(entry)
            entry.data_file[1] = f"{home}/data/{shard:x}/{stamp}-{origin}-{number}.parquet"
            renamed.append(name)
        return add_entry(writer, entry)

    native, renamed, add_entry = (
        catalog.lake.create_table("t", SCHEMA),
        [],
        ManifestWriter.add_entry,
    )
    native.append(rows(1, 2))
    monkeypatch.setattr(ManifestWriter, "add_entry", name_by_its_own_key)
    catalog.load("t").delete("id = 1")
    assert renamed and ids(native.scan()) == [2]
