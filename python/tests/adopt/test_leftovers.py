"""What a copy that failed has left in a folder is not taken for rows."""

import ledgerline as ll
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


def test_a_plain_subfolder_that_spark_passes_over_is_refused(lake, tmp_path):
    (old := tmp_path / "source/old").mkdir(parents=True)
    for folder in old, old.parent:
        pq.write_table(rows(1), folder / "a.parquet")
    with pytest.raises(ll.InvalidInputError, match=r"old/a\.parquet lies in a subfolder"):
        lake.adopt("t", old.parent)
    assert lake.tables() == []
    (old.parent / "a.parquet").unlink()
    assert lake.adopt("t", old.parent).rows == 1
