"""An engine's filter finds NaN and both zeros, as it would in a table that it cannot skip in."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from engines import Catalog
from engines.test_spark import start_spark

NAN = float("nan")
FILES = [[1.0, NAN], [NAN, NAN], [1.0, None, NAN], [1.0, -NAN] * 30, [7.0, 8.0], [-0.0], [0.0]]
FILES += [[-1.0, zero, 1.0] * 30 for zero in (0.0, -0.0)]
CONDITIONS = ["> 5", "<> 1", "= 'NaN'::double", "= 0", ">= 0", "= '-0.0'::double"]
FILTERS = [f"{column} {it}" for column in ["x", "place.y"] for it in CONDITIONS]


def as_rows(number, floats):
    place = pa.array([{"y": it} for it in floats], pa.struct({"y": pa.float32()}))
    ids = [100 * number + row for row in range(len(floats))]
    return pa.table({"id": ids, "x": floats, "place": place})


@pytest.fixture
def local(shared_cluster, folder, tmp_path):
    """A catalog with the same files in the tables `own` and `imported`."""
    (old := tmp_path / "old").mkdir()
    with Catalog(str(folder)) as catalog:
        catalog.restart("--allow-imports", old)
        own = catalog.lake.create_table("own", as_rows(0, [1.0]).schema)
        for number, floats in enumerate(FILES):
            own.append(as_rows(number, floats))
            pq.write_table(as_rows(number, floats), old / f"{number}.parquet")
        catalog.lake.import_files("imported", old)
        yield catalog


def check_filters(catalog, query):
    db = catalog.duckdb()
    db.from_arrow(pa.concat_tables(map(as_rows, range(len(FILES)), FILES))).create("plain")
    for where in FILTERS:
        expected = db.sql(f"SELECT id FROM plain WHERE {where} ORDER BY id").to_arrow_table()
        for name in "own", "imported":
            found = query(f"SELECT id FROM lake.default.{name} WHERE {where} ORDER BY id")
            assert found == expected.to_pylist(), (name, where)


def test_duckdb_finds_nan_and_both_zeros(local):
    db = local.duckdb()
    check_filters(local, lambda text: db.sql(text).to_arrow_table().to_pylist())


def test_only_imports_with_a_nan_or_a_zero_are_copied_and_each_is_read_once(local, folder):
    def made():
        return {path: path.stat().st_mtime_ns for path in folder.glob("**/0-copies/*/*")}

    shown = [task.file.file_path for task in local.load("imported").scan().plan_files()]
    assert [path.rsplit("/", 1)[1] for path in shown if "0-copies" not in path] == ["4.parquet"]
    before = made()
    assert local.load("imported@v1").scan(row_filter="x = 7").to_arrow()["id"].to_pylist() == [400]
    assert (len(before), made()) == (len(FILES), before)


@pytest.mark.timeout(600)
def test_spark_finds_nan_and_both_zeros(local, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    with start_spark(local, tmp_path) as spark:
        check_filters(local, spark.sql)
        # By its bounds, Spark would drop the file of -0.0 unread.
        spark.sql("DELETE FROM lake.default.own WHERE x < 0 AND id = 500")
        assert local.lake.table("own").scan(where="id = 500").count() == 1
