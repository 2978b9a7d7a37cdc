"""A sort that outgrows memory leaves nothing on the disk of a process that is killed."""

import contextlib
import os
import subprocess
from pathlib import Path

import pyarrow as pa
from conftest import command


def has_spilled(process, scratch):
    with contextlib.suppress(OSError):
        files = Path(f"/proc/{process.pid}/fd").iterdir()
        return any(str(it.readlink()).startswith(str(scratch)) for it in files)


def test_a_killed_sort_leaves_no_rows_behind(lake, folder, tmp_path):
    schema = pa.schema([("id", pa.int64()), ("text", pa.string())])
    table = lake.create_table("t", schema, properties={"compression": "zstd"})
    for part in range(8):
        texts = [f"{row}" + "d" * 8000 for row in range(10_000)]
        table.append({"id": range(part, 80_000, 8), "text": texts})
    (scratch := tmp_path / "scratch").mkdir()
    words = [command(), "--lake", folder, "compact", "t", "--sort-by", "id"]
    with subprocess.Popen(words, env=os.environ | {"TMPDIR": str(scratch)}) as process:
        while not has_spilled(process, scratch):
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert process.wait(0.002) is None, "it ended without a spill"
        process.kill()
    assert list(scratch.iterdir()) == []
