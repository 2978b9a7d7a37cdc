"""How far each table has been noted on this machine. As a script, it is a zombie's alarm clock."""

import os
import secrets
import signal
import sys
import time
from pathlib import Path

PATIENCE = 120


class Marks:
    def __init__(self, out):
        self._folder = Path(out) / "audited"
        self._folder.mkdir(exist_ok=True)

    def read(self, name):
        """The last version noted, and when that was the latest."""
        mark = self._folder / name
        version, when = mark.read_text().split() if mark.exists() else (0, 0)
        return int(version), float(when)

    def write(self, name, version, when):
        draft = self._folder / secrets.token_hex(8)
        draft.write_text(f"{version} {when}")
        draft.replace(self._folder / name)


def wake(seconds, pid, out, *cleaning):
    """A frozen cleaner sleeps on until all that it is about to expire has been noted."""
    time.sleep(float(seconds))
    due, marks = time.monotonic(), Marks(out)
    while any(marks.read(name)[1] < due for name in cleaning) and time.monotonic() < due + PATIENCE:
        time.sleep(0.1)
    os.kill(int(pid), signal.SIGCONT)


if __name__ == "__main__":
    wake(*sys.argv[1:])
