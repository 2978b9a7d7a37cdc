"""What a copy that failed has left in a folder is not taken for rows."""

import pyarrow.parquet as pq
import pytest
from conftest import ids, rows


@pytest.mark.parametrize("verb", ["adopt", "import_files"])
def test_hadoop_s_unfinished_copy_is_left_out(lake, tmp_path, verb):
    (source := tmp_path / "source").mkdir()
    for name in "a.parquet", "a.parquet._COPYING_":
        pq.write_table(rows(1), source / name)
    getattr(lake, verb)("t", source)
    assert ids(lake.table("t").scan()) == [1]
