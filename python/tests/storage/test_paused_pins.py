"""Pins whose maker is paused or killed."""

import signal
import subprocess
import sys
import time

import ledgerline as ll
from conftest import SCHEMA, ids, rows

PIN = """
import sys, ledgerline
lake = ledgerline.open(sys.argv[1], {"endpoint": sys.argv[2]}, via="direct", hedge=False)
lake.snapshot(["t"]).pin("daily", ttl=4500)
"""


def pin_slowly(uri, proxy, meanwhile, is_killed=False):
    """The maker is paused once its name has landed, for so long that it makes the pin again."""
    landed = []

    def pause(method, path, forward):
        reply = forward()
        if method == "PUT" and "/lake/log/" in path and reply[0] == 200:
            landed.append(path)
            if len(landed) == 1:
                maker.send_signal(signal.SIGSTOP)
                try:
                    meanwhile()
                    time.sleep(6)
                finally:
                    maker.send_signal(signal.SIGCONT)
            elif is_killed:
                maker.kill()
                time.sleep(0.2)
        return reply

    with subprocess.Popen([sys.executable, "-c", PIN, uri, proxy(pause)["endpoint"]]) as maker:
        try:
            maker.wait(100)
        finally:
            maker.kill()


def test_a_pins_name_gives_what_it_holds_now(uri, proxy):
    operator, analyst = ll.open(uri, via="direct"), ll.open(uri)
    table = operator.create_table("t", SCHEMA)
    table.append(rows(1))
    pin_slowly(uri, proxy, analyst.pins, is_killed=True)
    table.append(rows(2))
    operator.unpin("daily")
    operator.snapshot(["t"]).pin("daily")
    assert ids(analyst.snapshot(pin="daily").table("t").scan()) == [1, 2]


def test_a_released_pin_stays_released(uri, proxy):
    lake = ll.open(uri, via="direct")
    lake.create_table("t", SCHEMA).append(rows(1))
    pin_slowly(uri, proxy, lambda: lake.unpin("daily"))
    assert not lake.pins()
