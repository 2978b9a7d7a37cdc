"""Trino beside native writers. It needs Java 25, in JAVA25_HOME."""

import os

import pytest
from conftest import SCHEMA, ids, rows
from engines import JVM, ROOT, Engine, EngineError, by_id, lengthen, racing

pytestmark = [pytest.mark.engines, pytest.mark.timeout(900)]


def start_trino(catalog, folder):
    properties = catalog.example("trino-lake.properties").splitlines()
    properties = [line for line in properties if not line.startswith(("#", "connector.name"))]
    properties += ["iceberg.remove-orphan-files.min-retention=0s"]
    java = [f"{os.environ['JAVA25_HOME']}/bin/java", "-Xmx2g", "--add-modules=jdk.incubator.vector"]
    program = ["-cp", ROOT / ".tools/jars/trino/*", JVM / "Trino.java"]
    return Engine([*java, *program, *properties], folder, {})


def values(scan):
    return [list(row.values()) for row in by_id(scan.to_arrow())]


def check_row_changes(trino, lake):
    table = lake.create_table("changed", SCHEMA, key=["id"])
    table.append(rows(*range(1000)))
    with racing(lambda _: table.upsert(rows(1))), pytest.raises(EngineError, match="same key"):
        trino.sql("UPDATE changed SET kg = 0 WHERE id = 1")

    def change_others(n):
        table.delete(f"id = {999 - n}")
        table.upsert(rows(5))
        table.compact()

    with racing(change_others) as done:
        trino.sql("UPDATE changed SET depot = 'bern' WHERE id = 1")
        trino.sql("DELETE FROM changed WHERE id = 2")
        trino.sql("""MERGE INTO changed t USING (VALUES 3, 4, -1) s (id) ON t.id = s.id
                     WHEN MATCHED AND s.id = 3 THEN DELETE
                     WHEN MATCHED THEN UPDATE SET depot = 'bern'
                     WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'bern', 1)""")
    assert ids(table.scan()) == [-1, 0, 1, *range(4, 1000 - len(done))]
    assert ids(table.scan(where="depot = 'bern'")) == [-1, 1, 4]
    table.verify()


def check_definitions(trino, lake):
    trino.sql("""CREATE TABLE made WITH (partitioning = ARRAY['depot'], format_version = 3)
                 AS SELECT * FROM
                 (VALUES (BIGINT '1', 'a b'), (2, 'a b'), (3, 'a b'), (4, 'c')) t (id, depot)""")
    table = lake.table("made")
    table.delete("id = 1")
    trino.sql("UPDATE made SET id = 5 WHERE id = 2")
    trino.sql("DELETE FROM made WHERE depot = 'c'")
    assert (ids(table.scan(where="depot = 'a b'")), table.scan().count()) == ([3, 5], 2)
    assert trino.sql("SELECT id FROM made FOR VERSION AS OF BIGINT '2' ORDER BY id") == [
        [2],
        [3],
        [4],
    ]
    trino.sql("CREATE VIEW most AS SELECT max(id) AS n FROM made")
    trino.sql(
        "CREATE OR REPLACE TABLE made WITH (format_version = 3) AS SELECT id + 1 id FROM made"
    )
    assert trino.sql("SELECT * FROM most") == [[6]]
    assert lake.sql("SELECT * FROM most").to_arrow().to_pylist() == [{"n": 6}]


def check_orphans(trino, lake):
    """Old versions need files that no snapshot lists, so Trino would take those for orphans."""
    trino.sql("CREATE TABLE kept AS SELECT BIGINT '1' AS id")
    table = lake.table("kept")
    lengthen(table)
    trino.sql("INSERT INTO kept VALUES 2")
    first = table.version()
    table.compact()
    with pytest.raises(EngineError, match="put-the-time-in-the-name"):
        trino.sql("ALTER TABLE kept EXECUTE remove_orphan_files(retention_threshold => '0s')")
    assert ids(table.scan(version=first)) == [1, 2]
    table.verify()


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
        check_row_changes(trino, catalog.lake)
        check_orphans(trino, catalog.lake)
        check_definitions(trino, catalog.lake)
