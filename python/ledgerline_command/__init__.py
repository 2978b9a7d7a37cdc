"""The `ledgerline` command's entry point.

It is outside the package `ledgerline`, since importing that would double the time to start.
"""

import os
import signal
import sys
from importlib.machinery import PathFinder
from importlib.util import find_spec, module_from_spec


def main() -> None:
    """Runs the command in this process, and exits."""
    _act_as_an_executable()
    # The native module picks its allocator by this, and starts copies of the command with it.
    os.environ["LEDGERLINE_PROGRAM"] = os.path.abspath(sys.argv[0])
    package = find_spec("ledgerline")
    folders = package.submodule_search_locations if package else []
    native = PathFinder.find_spec("ledgerline._native", folders)
    if native is None or native.loader is None:
        sys.exit("error: the native module is missing: install ledgerline again")
    module = module_from_spec(native)
    native.loader.exec_module(module)
    module.run_command(sys.argv)


def _act_as_an_executable() -> None:
    """Undoes Python's handling of signals, and does what Rust does before `main`."""
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    # If stdout or stderr stayed closed, the next file to be opened would receive the output.
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
