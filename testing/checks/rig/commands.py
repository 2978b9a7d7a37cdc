"""The faults of `meddling`, dealt by hand on separate machines."""

import argparse
import os
from pathlib import Path

from .. import record
from . import meddling
from .process import FAKETIME, clock_variables, go_tool, set_clock

BY_MEDDLER = {
    "twice": lambda recorder, o: meddling.twice(recorder, [o.target], o.share),
    "denials": lambda recorder, o: meddling.denials(recorder, [o.target]),
    "denials_everywhere": lambda recorder, o: meddling.denials_everywhere(recorder, [o.target]),
    "wrong_reply": lambda recorder, o: meddling.wrong_reply(recorder, o.target, o.by),
    "impostor": lambda recorder, o: meddling.impostor(recorder, o.target),
}


def add_commands(command):
    flag = command("meddler", run_meddler).add_argument
    flag("listen", help="HOST:PORT, for the server's callers")
    flag("server", help="HOST:PORT")
    clocked, deal = command("with-clock", run_with_clock), command("deal", run_deal)
    for parser in (clocked, deal):
        parser.add_argument("--out", type=Path, required=True, help="the folder of the records")
    clocked.add_argument("name", help="by which `deal wrong_clock` will know it")
    clocked.add_argument("command", nargs=argparse.REMAINDER)
    deal.add_argument("fault", choices=[*BY_MEDDLER, "wrong_clock"])
    deal.add_argument("target", help="a meddler, as 127.0.0.1:PORT; or a process, such as client0")
    deal.add_argument("--seconds", type=float, default=10, help="how long the fault lasts")
    deal.add_argument("--by", type=int, default=meddling.WRONG_BY[0], help="seconds of error")
    deal.add_argument("--share", type=float, default=0.5, help="of requests, to send twice")


def run_meddler(options):
    """Becomes a proxy in front of a server, through which `deal` works."""
    os.execv(go_tool("meddler"), ["meddler", options.listen, options.server])


def run_with_clock(options):
    """Becomes a command whose clock `deal` can set."""
    if not FAKETIME:
        raise SystemExit("this needs libfaketime")
    options.out.mkdir(parents=True, exist_ok=True)
    clock = options.out.resolve() / f"{options.name}.clock"
    set_clock(clock, 0)
    os.execvpe(options.command[0], options.command, os.environ | clock_variables(clock))


def run_deal(options):
    """Deals one fault on this machine, undoes it, and records both."""
    recorder, clock = record.Recorder(options.out, "deal"), options.out / f"{options.target}.clock"
    if options.fault in BY_MEDDLER:
        fault = BY_MEDDLER[options.fault](recorder, options)
    elif clock.exists():
        fault = meddling.wrong_clock(recorder, clock, options.by)
    else:
        raise SystemExit(f"there is no {clock}: use `with-clock`, or `lake-load --clocks`")
    recorder.note("fault", name=options.fault)
    try:
        with fault:
            record.sleep(options.seconds)
    finally:
        recorder.note("healed", thaw=0)
