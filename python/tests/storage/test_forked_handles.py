"""A handle in a forked process reaches the store that it was opened on, or none."""

import subprocess
import sys

from conftest import NO_SERVICE

SCRIPT = """
import os, sys, ledgerline as ll
lake = ll.open(sys.argv[1])
lake.sql("CREATE TABLE t (id INT)")
table = lake.table("t")
for name in "AWS_PAGER", "AWS_ENDPOINT_URL":
    os.environ[name] = sys.argv[2]
    if os.fork() == 0:
        try:
            print(table.append({"id": [1]}).version, flush=True)
        except ll.InvalidInputError as error:
            print("have changed" in str(error), flush=True)
        finally:
            os._exit(0)
    os.wait()
"""


def test_a_forked_handle_is_refused_if_the_variables_now_name_another_store(uri):
    line = [sys.executable, "-c", SCRIPT, uri, f"http://{NO_SERVICE}"]
    said = subprocess.check_output(line, text=True, timeout=200)
    assert said.split() == ["1", "True"]
