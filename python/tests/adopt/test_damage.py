"""Damage to an adopted file changes no date, and gives no wrong row."""

import os

import ledgerline as ll
import pytest

from adopt import put, values

FIRST = 10**12


@pytest.mark.parametrize("count", [1000, 100_000, 1_000_000])
@pytest.mark.parametrize("commits", [1, 40])
def test_a_damaged_adopted_file_gives_no_wrong_row(lake, folder, tmp_path, count, commits):
    ids, source = range(FIRST, FIRST + count), tmp_path / "source"
    file = put(source / "a.parquet", {"id": ids}, compression="none", use_dictionary=False)
    lake.adopt("t", source)
    for id in range(commits):
        put(source / f"{id}.parquet", {"id": [id]})
        assert lake.adopt("t", source).files_added == 1
    assert values(lake.table("t"), "id") == [*range(commits), *ids]
    lake.table("t").verify()
    good, bad = (it.to_bytes(8, "little") for it in (ids[500], ids[500] ^ 1 << 30))
    dated = file.stat()
    file.write_bytes(file.read_bytes().replace(good, bad))
    os.utime(file, ns=(dated.st_atime_ns, dated.st_mtime_ns))
    table = ll.open(folder, cache=0).table("t")
    for read in table.scan().to_arrow, table.verify:
        with pytest.raises(ll.CorruptError, match="changed"):
            read()


def test_a_file_that_was_adopted_by_its_end_alone_stays_when_catching_up(
    lake, tmp_path, monkeypatch
):
    source = put(tmp_path / "source/a.parquet", {"id": range(100_000)}).parent
    monkeypatch.setenv("LEDGERLINE_ADOPT_ENDS_ONLY", "1")
    lake.adopt("t", source)
    monkeypatch.delenv("LEDGERLINE_ADOPT_ENDS_ONLY")
    assert lake.adopt("t", source).version == 1
    assert values(lake.table("t"), "id") == list(range(100_000))
