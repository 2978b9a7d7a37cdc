import argparse
import signal
import sys

from .lake import commands as lake
from .rig import commands as rig
from .store import commands as store


def main():
    parser = argparse.ArgumentParser(
        prog="python -m testing.checks",
        epilog="Exit codes: 0 passed, 1 a promise was broken, 2 the record could not decide.",
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name, run):
        formatter = argparse.ArgumentDefaultsHelpFormatter
        added = commands.add_parser(name, help=run.__doc__, formatter_class=formatter)
        added.set_defaults(run=run)
        return added

    store.add_commands(command)
    lake.add_commands(command)
    rig.add_commands(command)
    options = parser.parse_args()
    # Unwinding stops the children and unmounts their disks.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    return options.run(options)


if __name__ == "__main__":
    sys.exit(main())
