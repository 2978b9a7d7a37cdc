"""Trino beside native writers. It needs Java 25, in JAVA25_HOME."""

import contextlib
import functools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway

from engines import (
    JVM,
    ROOT,
    TOKEN,
    Engine,
    EngineError,
    by_id,
    is_load_or_commit,
    racing,
    replacing,
    row_changes,
    skipping,
    whole,
)

pytestmark = [pytest.mark.engines, pytest.mark.timeout(900)]


ONE_TOKEN = {"iceberg.rest-catalog.oauth2.token": TOKEN}
NAMED_QUERIES = ONE_TOKEN | {"iceberg.rest-catalog.session": "USER"}


def start_trino(catalog, folder, identity=NAMED_QUERIES):
    properties = {
        "iceberg.catalog.type": "rest",
        "iceberg.rest-catalog.uri": catalog.url,
        "iceberg.rest-catalog.security": "OAUTH2",
    }
    return start_trino_with(catalog, folder, properties | identity)


def start_trino_with(catalog, folder, properties):
    """On the catalog's bucket, whatever the properties say of where its tables are listed."""
    properties = properties | {
        "fs.s3.enabled": "true",
        "s3.endpoint": catalog.endpoint,
        "s3.region": "us-east-1",
        "s3.path-style-access": "true",
    }
    java = [f"{os.environ['JAVA25_HOME']}/bin/java", "-Xmx2g", "--add-modules=jdk.incubator.vector"]
    program = ["-cp", ROOT / ".tools/jars/trino/*", JVM / "Trino.java"]
    return Engine([*java, *program, *map("=".join, properties.items())], folder, {})


def values(scan):
    return [list(row.values()) for row in by_id(scan.to_arrow())]


def test_trino(catalog, tmp_path):
    table = catalog.lake.create_table("t", SCHEMA, key=["id"], partition_by=["depot"])
    table.append(rows(*range(10)))
    table.upsert(rows(3, 20))
    table.compact()
    table.append(rows(30, 31, depot="bern"))
    table.delete("id in (5, 20, 30)")
    table.rename_column("kg", "weight")
    with start_trino(catalog, tmp_path) as trino:
        assert trino.sql("SELECT * FROM t ORDER BY id") == values(table.scan())
        assert trino.sql("SELECT id FROM t WHERE weight > 85 ORDER BY id") == [[9], [31]]
        assert trino.sql('SELECT * FROM "default@v1".t ORDER BY id') == values(
            table.scan(version=1)
        )

        def change(n):
            table.update({"weight": str(n)}, f"id = {n % 5}")
            table.compact()

        with racing(change) as done:
            while len(done) < 4:
                first, found = table.version(), trino.sql("SELECT * FROM t ORDER BY id")
                versions = range(first, table.version() + 1)
                assert found in (values(table.scan(version=version)) for version in versions)

        scans = catalog.lake.create_table("scans", SCHEMA)
        with racing(lambda n: scans.append(rows(n))) as done:
            trino.sql("INSERT INTO scans VALUES (-1, 'riga', 1.5)")
            acknowledged = len(done)
            assert trino.sql("SELECT count(*) FROM scans")[0][0] > acknowledged
        assert ids(scans.scan()) == [-1, *done]
        assert trino.sql("SELECT * FROM scans ORDER BY id") == values(scans.scan())


def test_a_query_sees_all_of_a_transaction_or_none(catalog, tmp_path):
    with whole.meddled(catalog) as meddler, start_trino(catalog, tmp_path) as trino:
        whole.check_each_moment(trino, catalog.lake, meddler)
        whole.check_queries_in_turn(trino, catalog.lake)
        whole.check_beside_a_stream(trino, catalog.lake)


def test_changes_of_rows_match_a_model_beside_rivals(catalog, tmp_path):
    with row_changes.rivalled(catalog) as rivals, start_trino(catalog, tmp_path) as trino:
        for options in (
            {"key": ["id"]},
            {},
            {"key": ["id"], "partition_by": ["depot", "bucket(2, id)"]},
        ):
            row_changes.check_against_a_model(trino, catalog, rivals, 2, **options)


def test_a_change_of_rows_is_refused_for_each_true_conflict(catalog, tmp_path):
    with row_changes.rivalled(catalog) as rivals, start_trino(catalog, tmp_path) as trino:
        row_changes.check_true_conflicts(trino, catalog.lake, rivals)
        row_changes.check_statements_that_only_insert(trino, catalog.lake, rivals)
        row_changes.check_a_serializable_source(trino, catalog.lake, rivals)
        row_changes.check_keys(trino, catalog.lake)
        row_changes.check_a_row_that_is_superseded_stays_so(trino, catalog.lake)


def test_trino_reads_only_the_files_that_may_match(catalog, tmp_path):
    with (
        gateway(catalog.endpoint, reads := skipping.Reads()) as catalog.endpoint,
        start_trino(catalog, tmp_path) as trino,
    ):
        skipping.check(trino, catalog.lake, reads)


def test_a_query_with_no_name_is_refused(catalog, tmp_path):
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(1))
    with start_trino(catalog, tmp_path, ONE_TOKEN) as trino:
        for statement in (
            "SELECT * FROM t",
            "INSERT INTO t (id) VALUES (2)",
            "CREATE TABLE u (a int)",
        ):
            with pytest.raises(EngineError, match="session=USER"):
                trino.sql(statement)
        assert trino.sql('SELECT id FROM "default@v1".t') == [[1]]
    assert (catalog.lake.tables(), table.version()) == (["t"], 1)


def test_trino_creates_tables(catalog, tmp_path):
    lake = catalog.lake
    lake.create_table("first", SCHEMA).append(rows(1, 2))
    with start_trino(catalog, tmp_path) as trino:
        trino.sql("CREATE TABLE plain (id bigint NOT NULL COMMENT 'a', n array(int)) COMMENT 'b'")
        trino.sql("INSERT INTO plain VALUES (1, ARRAY[2])")
        assert values(lake.table("plain").scan()) == [[1, [2]]]
        trino.sql("CREATE TABLE copy AS SELECT * FROM first")
        trino.sql("CREATE SCHEMA sales")
        trino.sql("""CREATE TABLE sales.parts WITH (partitioning = ARRAY['depot', 'bucket(id, 4)'],
                     sorted_by = ARRAY['id'], format = 'PARQUET') AS SELECT * FROM first""")
        for name in "copy", "sales.parts":
            assert values(lake.table(name).scan()) == values(lake.table("first").scan())
            assert trino.sql(f"SELECT id FROM {name} ORDER BY id") == [[1], [2]]
        assert lake.table("sales.parts").settings().partition_by == ["depot", "bucket(4, id)"]
        trino.sql("CREATE TABLE nested AS SELECT CAST(ROW(1) AS ROW(x int)) s, 2 id")
        assert values(lake.table("nested").scan()) == [[{"x": 1}, 2]]
        trino.sql("CREATE TABLE blank AS SELECT * FROM first WITH NO DATA")
        assert ids(lake.table("blank").scan()) == []
        with pytest.raises(EngineError, match="Division by zero"):
            trino.sql("CREATE TABLE failed AS SELECT 1 / (id - 2) AS id FROM first")
        assert "failed" not in lake.tables()


def test_an_insert_of_a_key_that_it_found_free_does_not_double_it(catalog, tmp_path):
    """An upsert of the key comes before the insert's first request, then its second, and so on."""
    requests, turn = [], 0

    def meddle(method, path, forward):
        if is_load_or_commit(path):
            requests.append(method)
            if len(requests) == turn:
                table.upsert(rows(3))
        return forward()

    with (
        gateway(catalog.url, meddle) as catalog.url,
        start_trino(catalog, tmp_path) as trino,
    ):
        for turn in range(1, 5):
            table = catalog.lake.create_table(f"t{turn}", SCHEMA, key=["id"])
            table.append(rows(1))
            requests.clear()
            with contextlib.suppress(EngineError):
                trino.sql(f"""INSERT INTO t{turn} SELECT 3, 'riga', 1
                              WHERE NOT EXISTS (SELECT 1 FROM t{turn} WHERE id = 3)""")
            assert ids(table.scan()) == [1, 3], requests


def test_an_insert_beside_a_change_of_columns_puts_no_value_in_another(catalog, tmp_path):
    """The change comes before the insert's second request, and then before its third."""
    requests, turn = [], 0

    def meddle(method, path, forward):
        if is_load_or_commit(path):
            requests.append(method)
            if len(requests) == turn:
                table.drop_column("a")
                table.add_column(pa.field("c", pa.int64()))
        return forward()

    with (
        gateway(catalog.url, meddle) as catalog.url,
        start_trino(catalog, tmp_path) as trino,
    ):
        for turn in 2, 3:
            schema = pa.schema({"a": pa.int64(), "b": pa.int64()})
            table = catalog.lake.create_table(f"t{turn}", schema)
            requests.clear()
            trino.sql(f"INSERT INTO t{turn} (a, b) VALUES (1, 2)")
            assert table.scan().to_arrow().to_pylist() == [{"b": 2, "c": None}]


def test_names_that_differ_only_in_case_keep_their_values(catalog, tmp_path):
    row = pa.table({"id": [0], "a": [1], "A": [2], "s": [{"é": 3, "É": 4}]})
    table = catalog.lake.create_table("t", row.schema)
    table.append(row)
    table.rename_column("A", "b")
    with start_trino(catalog, tmp_path) as trino:
        assert trino.sql("SELECT * FROM t WHERE b = 2") == [[0, 1, 2, [3, 4]]]
        table.drop_column("a")
        table.drop_column("s.é")
        assert trino.sql("SELECT * FROM t") == [[0, 2, [4]]]


def test_views_and_replaces(catalog, tmp_path):
    with start_trino(catalog, tmp_path) as trino:
        partitioned = "WITH (partitioning = ARRAY['depot'])"
        replacing.check_a_replace(trino, catalog.lake, "lake.default.", partitioned)
        replacing.check_views(trino, catalog.lake, "lake.default.", "trino")
        assert "SECURITY INVOKER" in trino.sql("SHOW CREATE VIEW w")[0][0]
        kinds = trino.sql(
            "SELECT table_name FROM information_schema.tables WHERE table_type = 'VIEW'"
        )
        assert sorted(kinds) == [["ours"], ["w"]]


def test_a_replace_loses_no_row_that_came_while_it_ran(catalog, tmp_path):
    """A compaction or an append comes before its first request, then its second, and so on."""
    requests, turn = [], 0

    def meddle(method, path, forward):
        if is_load_or_commit(path):
            requests.append(method)
            if len(requests) == turn:
                rival()
        return forward()

    with (
        gateway(catalog.url, meddle) as catalog.url,
        start_trino(catalog, tmp_path) as trino,
    ):
        for turn in range(1, 6):
            table = catalog.lake.create_table(f"t{turn}", SCHEMA)
            table.append(rows(1))
            table.append(rows(2))
            statement = f"CREATE OR REPLACE TABLE t{turn} AS SELECT * FROM t{turn}"
            rival = table.compact
            requests.clear()
            trino.sql(statement)
            rival = functools.partial(table.append, rows(3))
            requests.clear()
            with contextlib.suppress(EngineError):
                trino.sql(statement)
            assert ids(table.scan()) == [1, 2, 3][: 2 + (len(requests) >= turn)], requests


def test_a_commit_that_is_on_its_way_is_not_lost_or_passed_over(catalog, tmp_path):
    """It is dated before the queries begin, and lands between the two loads of the replace."""
    table, loads = catalog.lake.create_table("t", SCHEMA), []
    table.append(rows(1))
    is_held, is_let_go = threading.Event(), threading.Event()

    def hold(method, path, forward):
        if method == "PUT" and "/log/" in path:
            is_held.set()
            is_let_go.wait(100)
        return forward()

    def meddle(method, path, forward):
        if path.endswith("/tables/t?snapshots=all"):
            loads.append(path)
            if len(loads) == 3:
                is_let_go.set()
                append.result()
        return forward()

    with (
        gateway(catalog.endpoint, hold) as url,
        gateway(catalog.url, meddle) as catalog.url,
        start_trino(catalog, tmp_path) as trino,
        ThreadPoolExecutor(1) as pool,
    ):
        trino.sql("SELECT 1")
        slow = ll.open(catalog.uri, {"endpoint": url}, via="direct", timeout=100).table("t")
        append = pool.submit(slow.append, rows(2))
        assert is_held.wait(60)
        with pytest.raises(EngineError, match="time-in-the-name"):
            trino.sql("SELECT * FROM t FOR TIMESTAMP AS OF now() - INTERVAL '0.001' SECOND")
        with pytest.raises(EngineError, match=r"(?i)conflict"):
            trino.sql("CREATE OR REPLACE TABLE t AS SELECT * FROM t")
    assert ids(table.scan()) == [1, 2]
