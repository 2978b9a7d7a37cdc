"""Faults that need only a server's meddler or a process's clock, and so work on any machine.

Each is a context manager that does its harm for as long as its block runs.
"""

import json
import urllib.request
from collections import Counter
from contextlib import contextmanager
from urllib.parse import urlencode

from .. import record
from .process import Process, go_tool, set_clock, wait_until

HOUR = 3600
# Ten minutes is as far as a clock can be off with its signatures still accepted.
WRONG_BY = [2 * HOUR, 600, -2 * HOUR, 26 * HOUR, -600]
CLOCK_CACHE = 1.5  # seconds for which libfaketime keeps an offset


def start_meddler(name, address, server, folder):
    meddler = Process(f"{name}-meddler", [go_tool("meddler"), address, server], folder).start()
    if not wait_until(lambda: _listens(address), 30):
        raise RuntimeError(meddler.last_words())
    return meddler


def _listens(meddler):
    try:
        return _order(meddler, "honest") is not None
    except OSError:
        return False


def _order(meddler, mode, **details):
    """Gives the counts of the mode that this one ends."""
    url = f"http://{meddler}/_meddle?{urlencode({'mode': mode, **details})}"
    with urllib.request.urlopen(url, timeout=300) as reply:
        return Counter(json.load(reply))


@contextmanager
def _meddling(recorder, meddlers, mode, then=(), **details):
    for meddler in meddlers:
        _order(meddler, mode, **details)
    try:
        yield
    finally:
        counts = [_order(meddler, last) for last in (*then, "honest") for meddler in meddlers]
        recorder.note("meddled", mode=mode, counts=sum(counts, Counter()))


@contextmanager
def _shut_out(recorder, who):
    """While the bucket refuses a process, or all (None), their calls may be told so."""
    began = record.now()
    try:
        yield
    finally:
        recorder.note("shut out", who=who, began=began)


def twice(recorder, meddlers, share=1.0):
    return _meddling(recorder, meddlers, "twice", amount=share)


def denials(recorder, meddlers):
    """Of some of the store's nodes. The others serve, so no caller may notice."""
    return _meddling(recorder, meddlers, "deny", amount=0.2)


@contextmanager
def denials_everywhere(recorder, meddlers):
    with _shut_out(recorder, None), denials(recorder, meddlers):
        yield


def no_route(recorder, meddlers):
    return _meddling(recorder, meddlers, "astray", amount=0.3)


def redirects(recorder, meddlers):
    return _meddling(recorder, meddlers, "redirect", amount=0.3)


def lost_answers(recorder, meddlers):
    return _meddling(recorder, meddlers, "mute", amount=0.7)


def wrong_reply(recorder, meddler, seconds, key="/probes/"):
    """spec/format.md names the keys by which a process reads the store's clock."""
    return _meddling(recorder, [meddler], "misdate", amount=seconds, key=key)


def impostor(recorder, meddler):
    """When the block ends the server must be serving, since stolen credentials are tried on it."""
    return _meddling(recorder, [meddler], "impostor", then=["thief"])


@contextmanager
def wrong_clock(recorder, clock, seconds):
    """`clock` is the file of one process, or of a store node."""
    recorder.note("wrong clock", who=clock.stem, seconds=seconds)
    with _shut_out(recorder, clock.stem):
        set_clock(clock, seconds)
        try:
            yield
        finally:
            set_clock(clock, 0)
            record.sleep(CLOCK_CACHE)
