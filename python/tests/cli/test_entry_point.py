"""The command, which Python starts, behaves as an executable does."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from conftest import rows, wait_until

ENTRY_POINT = [sys.executable, "-c", "from ledgerline_command import main; main()"]


def test_the_command_imports_neither_pyarrow_nor_the_package(folder, table):
    words, env = [*ENTRY_POINT, "--lake", folder, "tables"], {"PYTHONPROFILEIMPORTTIME": "1"}
    done = subprocess.run(words, env=env, capture_output=True, text=True, check=True)
    assert table.name in done.stdout
    assert "ledgerline_command" in done.stderr and "pyarrow" not in done.stderr
    assert "ledgerline._lake" not in done.stderr


def test_ctrl_c_ends_a_command_that_does_not_handle_it(folder, table):
    table.append(rows(*range(100_000)))
    words = [*ENTRY_POINT, "--lake", folder, "scan", table.name, "--format", "csv"]

    def hear_ctrl_c():
        signal.signal(signal.SIGINT, signal.SIG_DFL)

    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=hear_ctrl_c) as scan:
        scan.stdout.readline()
        scan.send_signal(signal.SIGINT)
        assert scan.wait(60) == -signal.SIGINT


def test_no_file_takes_the_place_of_a_closed_stream(folder, table):
    words = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *ENTRY_POINT, "--lake", folder, "maintain"]
    with subprocess.Popen(words) as maintainer:
        try:
            descriptors = Path(f"/proc/{maintainer.pid}/fd")
            wait_until(lambda: (descriptors / "6").is_symlink())
            assert [os.readlink(descriptors / name) for name in "012"] == [os.devnull] * 3
        finally:
            maintainer.kill()
