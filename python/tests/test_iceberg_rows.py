"""An engine's delete files become dead rows, which conflict by row and by key."""

import duckdb
import pytest
import requests
from conftest import SCHEMA, ids, rows
from engines import FORMATS, TOKEN, Catalog, by_id
from pyiceberg.io.pyarrow import _dataframe_to_data_files
from pyiceberg.manifest import DataFileContent
from test_iceberg_write import prepare, send


def weights(table):
    return {row["id"]: row["kg"] for row in by_id(table.scan().to_arrow())}


@pytest.fixture(params=FORMATS)
def native(catalog, request):
    """Two files with dead rows. One stores its rows' ids, and has a superseded row too."""
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], properties=FORMATS[request.param])
    table.append(rows(0, 1, 2))
    table.append(rows(3, 4))
    table.delete("id = 0")
    table.compact()
    table.append(rows(5, 6, 7))
    table.delete("id in (2, 7)")
    table.upsert(rows(4))
    return table


@pytest.mark.parametrize(
    ("rival", "is_saved"),
    [
        (lambda t: t.delete("id = 3"), False),
        (lambda t: t.upsert(rows(6)), False),
        (lambda t: t.upsert(rows(9)), False),
        (lambda t: (t.compact(), t.update({"kg": "0"}, "id = 6")), False),
        (lambda t: t.delete("id = 4"), True),
        (lambda t: t.upsert(rows(1, 5, 8)), True),
        (lambda t: (t.upsert(rows(1)), t.compact()), True),
    ],
    ids=["row", "old key", "new key", "moved row", "same file", "other keys", "compaction"],
)
def test_duckdb_changes_rows_after_a_rival(catalog, native, rival, is_saved):
    db = catalog.duckdb(TOKEN).execute("""
        BEGIN;
        UPDATE lake.default.t SET kg = -1 WHERE id = 3;
        DELETE FROM lake.default.t WHERE id = 6;
        INSERT INTO lake.default.t VALUES (9, 'bern', -2)""")
    rival(native)
    expected = weights(native)
    if is_saved:
        db.execute("COMMIT")
        expected |= {3: -1, 9: -2}
        del expected[6]
    else:
        with pytest.raises(duckdb.Error, match="409"):
            db.execute("COMMIT")
    assert (weights(native), native.scan().count()) == (expected, len(expected))
    catalog.check("t", native.scan())
    native.verify()


def test_duckdb_changes_rows_that_its_transaction_wrote(catalog, native):
    catalog.duckdb(TOKEN).execute("""
        BEGIN;
        INSERT INTO lake.default.t VALUES (8, 'bern', 1), (9, 'bern', 2);
        UPDATE lake.default.t SET kg = kg + 1 WHERE id IN (1, 8);
        DELETE FROM lake.default.t WHERE id IN (1, 4, 5);
        COMMIT""")
    assert (ids(native.scan()), weights(native)[8]) == ([3, 6, 8, 9], 2)
    # DuckDB puts its deletes beside their data files, and this one's folder names an old version.
    catalog.duckdb(TOKEN).execute("DELETE FROM lake.default.t WHERE id = 8")
    assert ids(native.scan()) == [3, 6, 9]
    native.compact()
    native.verify()
    catalog.check("t", native.scan())


@pytest.mark.parametrize("native", [2], indirect=True)
def test_equality_deletes_are_changes_by_key(catalog, native):
    """Sent as Flink would, by PyIceberg's own parts."""

    def change(keys, new, column="id"):
        def write(transaction):
            metadata, io = transaction.table_metadata, transaction._table.io
            with transaction.update_snapshot().fast_append() as append:
                for file in _dataframe_to_data_files(metadata, keys, io):
                    file[0] = DataFileContent.EQUALITY_DELETES
                    file[14] = [metadata.schema().find_field(column).field_id]
                    append.append_data_file(file)
                for file in _dataframe_to_data_files(metadata, new, io):
                    append.append_data_file(file)

        return prepare(catalog, "t", write)

    first, wrong = (
        change(rows(1, 3, 8), rows(3, 8, depot="bern")),
        change(rows(4), rows(9), "depot"),
    )
    native.upsert(rows(3, 8))
    native.compact()
    start = native.version()
    assert [send(catalog, it) for it in [first, first, wrong]] == [204, 204, 406]
    assert (ids(native.scan()), ids(native.scan(where="depot = 'bern'"))) == (
        [3, 4, 5, 6, 8],
        [3, 8],
    )
    catalog.check("t", native.scan())
    told = next(native.subscribe(start)).to_arrow().to_pylist()
    assert [(it["id"], it["_change_type"]) for it in told] == [
        (1, "delete"),
        (3, "upsert"),
        (8, "upsert"),
    ]


def test_duckdb_writes_to_a_folder_and_leaves_nothing_among_its_data(shared_cluster, folder):
    with Catalog(str(folder)) as catalog:
        catalog.lake.create_table("a", SCHEMA, partition_by=["depot"]).append(rows(1, 2))
        catalog.duckdb(TOKEN).execute("""
            CREATE TABLE lake.default.b AS SELECT 2 AS id;
            INSERT INTO lake.default.b VALUES (3);
            UPDATE lake.default.a SET id = 4 WHERE id = 1""")
        assert [ids(catalog.lake.table(name).scan()) for name in "ab"] == [[2, 4], [2, 3]]
    assert list(folder.glob("tables/*/data/*/*deletes*")) == []


def test_deleting_only_its_own_rows_leaves_a_commit_an_append(catalog):
    """Flink does so for a key that comes and goes, however long ago it loaded the table."""
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    db = catalog.duckdb(TOKEN).execute("""
        BEGIN;
        INSERT INTO lake.default.t VALUES (1, 'bern', 1), (2, 'bern', 2);
        DELETE FROM lake.default.t WHERE id = 2""")
    native.upsert(rows(1))
    db.execute("COMMIT")
    assert ids(native.scan()) == [1, 1]


@pytest.mark.parametrize("token", [TOKEN, "this-token-is-for-t"])
def test_a_stamped_token_says_which_version_was_read(catalog, tmp_path, token):
    """As from Trino, which reloads a table after it has read it and before it writes."""
    (tmp_path / "tokens").write_text('[{"token": "this-token-is-for-t", "write": ["t"]}]')
    catalog.restart("--table-tokens", tmp_path / "tokens")
    native = catalog.lake.create_table("t", SCHEMA, key=["id"])
    native.append(rows(1))
    url = f"{catalog.url}/v1/namespaces/default/tables/t"

    def call(method, token, body=None):
        headers = {"Authorization": f"Bearer {token}", "Ledgerline-Loads": "per-query"}
        return requests.request(method, url, json=body, headers=headers)

    stamped = call("GET", token).json()["config"]["token"]
    native.upsert(rows(8))
    insert = prepare(catalog, "t", lambda t: t.append(rows(8), {"ledgerline.replaces": "false"}))
    assert (call("GET", stamped).status_code, call("POST", stamped, insert).status_code) == (
        200,
        409,
    )
    assert call("GET", "a-token-that-is-wrong@v1").status_code == 401
