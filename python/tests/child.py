"""Runs a program that might crash, hang or eat memory in a process of its own."""

import subprocess
import sys
import textwrap

PRELUDE = """
import os, random, resource, signal, sys, threading, time
if hasattr(os, "sched_setaffinity"):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(cores, min(2, len(cores))))
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
import ledgerline as ll, pyarrow as pa
lake = ll.open("memory://")
lake.sql("CREATE TABLE t (kg BIGINT, b BOOLEAN, s TEXT); INSERT INTO t VALUES (1, true, 'a')")
def allow(megabytes):
    status = open("/proc/self/status").read()
    most = (int(status.split("VmData:")[1].split()[0]) << 10) + (megabytes << 20)
    resource.setrlimit(resource.RLIMIT_DATA, (most, most))
def answer(sql):
    try:
        rows = lake.sql(sql) if sql[0].isupper() else lake.table("t").scan(where=sql)
        print(*(value for row in rows.to_arrow().to_pylist() for value in row.values()))
    except ll.InvalidInputError as error:
        print(error)
"""


def output(program, *arguments, given=""):
    words = [sys.executable, "-c", PRELUDE + textwrap.dedent(program), *map(str, arguments)]
    done = subprocess.run(words, input=given, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr[-2000:]
    return done.stdout.strip()


def answer(sql, megabytes=2000):
    """The values of a statement or of a condition on `t`, or else its error."""
    return output(f"allow({megabytes}); answer(sys.stdin.read())", given=sql)
