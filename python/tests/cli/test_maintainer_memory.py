"""A maintainer that meets a backlog keeps within its memory."""

import subprocess
import sys

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pytest
from conftest import command

GIB = 1 << 30
FILES, ROWS = 7, 1_200_000
# A child's peak starts at its parent's size, so a small parent runs it and prints that, in KiB.
MEASURED = (
    "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True);"
    "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
)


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
    printed = subprocess.check_output([sys.executable, "-c", MEASURED, *words])
    assert int(printed.split()[-1]) << 10 < GIB
    for table in tables:
        assert table.history(1)[0].operation == "compact"
        assert table.scan().count() == FILES * ROWS
