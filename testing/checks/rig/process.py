"""A child process that can be killed, frozen, and given a wrong clock."""

import ctypes
import glob
import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[3]
# `make check-bundle` copies libfaketime, for machines that lack it.
_PLACES = ["/usr/lib*/**/faketime", f"{ROOT}/dist/checks"]
FAKETIME = next((path for at in _PLACES for path in glob.glob(f"{at}/libfaketimeMT.so.1")), None)
_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl


class Process:
    def __init__(self, name, command, folder, env=None, address=None, skewable=False, behind=0):
        self.name, self.address, self.behind = name, address, behind
        self.command = [str(word) for word in command]
        self.log = Path(folder) / f"{name}.log"
        self.env = {**os.environ, **(env or {})}
        self.clock = Path(folder) / f"{name}.clock" if skewable and FAKETIME else None
        self._child = None
        if self.clock:
            self.skew(0)
            self.env |= clock_variables(self.clock)

    def start(self):
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                self.command,
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # A frozen child would be hung up on if the shell that started the check ended.
                start_new_session=True,
                preexec_fn=lambda: _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL),
            )
        return self

    def kill(self):
        if self._child:
            self._child.kill()
            self._child.wait()
            self._child = None

    def stop(self, patience):
        """Asks it to end, and says whether it did."""
        self._child.terminate()
        self.thaw()
        return wait_until(lambda: self.exit_code() is not None, patience)

    def freeze(self):
        if self._child:
            self._child.send_signal(signal.SIGSTOP)

    def thaw(self):
        if self._child:
            self._child.send_signal(signal.SIGCONT)

    def skew(self, seconds):
        set_clock(self.clock, seconds - self.behind)

    def exit_code(self):
        """None while it runs, and also after `kill`."""
        return self._child and self._child.poll()

    def last_words(self):
        tail = self.log.read_text(errors="replace")[-600:]
        return f"{self.name} exited with {self.exit_code()}: {tail}"

    def healthy(self):
        try:
            with urllib.request.urlopen(f"http://{self.address}/health", timeout=2):
                return True
        except OSError:
            return False


def clock_variables(clock):
    """The environment of a process whose wall clock is off by what a file says."""
    return {
        "LD_PRELOAD": FAKETIME,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def set_clock(clock, seconds):
    draft = clock.with_suffix(".draft")
    draft.write_text(f"{seconds:+d}\n")
    draft.replace(clock)


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def free_addresses(stack: ExitStack) -> Iterator[str]:
    """Each is held until the stack closes, so that nobody takes it while its server is down."""
    for port in range(12000 + os.getpid() % 400 * 40, 32000):
        holder = socket.socket()
        try:
            holder.bind(("127.0.0.1", port))
        except OSError:
            holder.close()
            continue
        # Set after the bind, it lets a server listen there, and still refuses another holder.
        stack.enter_context(holder).setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield f"127.0.0.1:{port}"


@cache
def go_tool(name):
    """Builds a command of testing/checks/go. That takes no time if it is up to date."""
    binary = ROOT / "testing" / "checks" / "bin" / name
    sources = ROOT / "testing" / "checks" / "go"
    changed = max(source.stat().st_mtime for source in (sources / name).glob("*.go"))
    if not binary.exists() or binary.stat().st_mtime < changed:
        command = ["go", "build", "-buildvcs=false", "-o", binary, f"./{name}"]
        subprocess.run(command, cwd=sources, check=True)
    return binary
