"""A maintainer that meets a backlog keeps within its memory."""

import os
import subprocess

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pytest
from conftest import command

GIB = 1 << 30
FILES, ROWS = 7, 1_200_000


@pytest.mark.parametrize(
    ("before", "after"),
    [(["prlimit", f"--data={GIB}", "--core=0"], []), ([], ["--memory-limit", "1GiB"])],
    ids=["of the process", "as an option"],
)
def test_it_compacts_eight_tables_within_a_limit(tmp_path, before, after):
    lake, dice = ll.open(str(tmp_path), create=True), np.random.default_rng(1)
    rows = pa.table({"id": dice.integers(0, 2**62, ROWS), "kg": dice.random(ROWS)})
    tables = [lake.create_table(f"t{n}", rows.schema) for n in range(8)]
    for table in tables * FILES:
        table.append(rows)
    words = [*before, command(), "--lake", tmp_path, "maintain", "--once", *after]
    _, status, usage = os.wait4(subprocess.Popen(words).pid, 0)
    assert status == 0
    assert usage.ru_maxrss << 10 < GIB
    for table in tables:
        assert table.history(1)[0].operation == "compact"
        assert table.scan().count() == FILES * ROWS
