"""`ledgerline check-bucket`, on sound stores and on ones that a gateway spoils."""

import itertools
import json
import re
import signal
import subprocess
import threading

import ledgerline as ll
import pytest
from conftest import command, endpoint, wait_until
from gateway import s3_error
from pyarrow.fs import FileSelector, S3FileSystem

LIGHT = ["--seconds", "2", "--rate", "10", "--writers", "4"]


def start(uri, options=None, load=LIGHT):
    options = [f"--storage-option={key}={value}" for key, value in (options or {}).items()]
    run = [command(), "--json", "check-bucket", str(uri), *options, *load]
    return subprocess.Popen(run, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def check(uri, options=None):
    process = start(uri, options)
    report, errors = process.communicate()
    return process.returncode, json.loads(report) if report else errors


def breaches(report):
    return [it["promise"] for it in report["promises"] if it["breach"]]


def store():
    return S3FileSystem(endpoint_override=endpoint(), region="us-east-1")


def keys(uri):
    found = store().get_file_info(FileSelector(uri.removeprefix("s3://"), True, True))
    return [it.base_name for it in found if it.is_file]


def test_a_sound_store_passes_and_only_the_new_prefix_is_touched(uri, proxy):
    with store().open_output_stream(f"{uri}/neighbour".removeprefix("s3://")) as file:
        file.write(b"x")
    puts = []

    def note(method, path, forward):
        puts.extend([path] * (method == "PUT"))
        return forward()

    code, report = check(uri, proxy(note))
    assert (code, breaches(report), len(report["promises"])) == (0, [], 9)
    assert report["signed_requests"] and report["left_behind"] is None
    commits = report["commits"]
    assert commits["saved"] == commits["offered"] == 20
    assert 0 < commits["p50_ms"] <= commits["p99_ms"] <= commits["max_ms"]
    assert 0 < commits["requests"]["puts_and_lists"] < len(puts)
    assert report["place"].startswith(f"{uri}/ledgerline-check-")
    assert {it for it in puts if not it.startswith(report["place"].removeprefix("s3:/"))} == set()
    assert any("/permits/" in it for it in puts), "no commit went through the relay"
    wait_until(lambda: keys(uri) == ["neighbour"])


def test_a_folder_passes_and_is_left_empty(tmp_path):
    code, report = check(tmp_path)
    assert (code, breaches(report), report["signed_requests"]) == (0, [], False)
    assert list(tmp_path.iterdir()) == []


def test_a_store_that_ignores_put_if_absent_fails(uri, proxy):
    def ignore(method, path, forward):
        while (reply := forward())[0] == 412:
            store().delete_file(path.removeprefix("/"))
        return reply

    code, report = check(uri, proxy(ignore))
    assert (code, breaches(report), report["commits"]) == (1, ["It is safe to commit to"], None)
    wait_until(lambda: keys(uri) == [])


def test_a_store_whose_gets_are_stale_fails(uri, proxy):
    seen = {}

    def cache(method, path, forward):
        reply = forward()
        is_cached = method == "GET" and "/basics/" in path.split("?")[0] and reply[0] == 200
        return seen.setdefault(path, reply) if is_cached else reply

    code, report = check(uri, proxy(cache))
    assert (code, breaches(report)) == (1, ["A get shows the last put or delete"])


def test_a_store_whose_gets_are_seldom_stale_fails(uri, proxy):
    last, changes = {}, itertools.count(1)

    def lag(method, path, forward):
        reply = forward()
        if method != "GET" or "/basics/" not in path.split("?")[0]:
            return reply
        before, last[path] = last.get(path, reply), reply
        has_changed = before[0] != reply[0] or (reply[0] == 200 and before[2] != reply[2])
        return before if has_changed and next(changes) % 100 == 0 else reply

    code, report = check(uri, proxy(lag))
    assert (code, breaches(report)) == (1, ["A get shows the last put or delete"])


def test_a_store_whose_failed_puts_land_late_passes_and_is_left_empty(uri, proxy):
    puts, landings = itertools.count(1), []

    def delay(method, path, forward):
        if method != "PUT" or next(puts) % 20:
            return forward()
        landings.append(threading.Timer(3, forward))
        landings[-1].start()
        return None

    code, report = check(uri, proxy(delay))
    assert (code, breaches(report), report["left_behind"]) == (0, [], None)
    for landing in landings:
        landing.join()
    wait_until(lambda: keys(uri) == [])


def test_a_store_that_fails_now_and_then_passes(uri, proxy):
    seen = set()

    def fail_once(method, path, forward):
        # After a failed write, a key of `basics/` is given up for another of the same number.
        request = method, re.sub(r"(/basics/\d+)-\w+", r"\1", path)
        reply, is_first = forward(), request not in seen
        seen.add(request)
        is_tried = any(folder in path for folder in ("/basics/", "/ranges/", "/torn/"))
        return s3_error(500, "InternalError") if is_first and is_tried else reply

    code, report = check(uri, proxy(fail_once))
    assert (code, breaches(report)) == (0, [])


def test_it_says_what_it_may_not_delete(uri, proxy):
    def keep(method, path, forward):
        return s3_error(403, "AccessDenied") if method in ("POST", "DELETE") else forward()

    code, report = check(uri, proxy(keep))
    assert code == 1 and "AccessDenied" in report["left_behind"]


@pytest.mark.parametrize("within", ["", "/a/b"])
def test_it_refuses_a_place_in_a_lake(uri, within):
    ll.open(uri, create=True).tables()
    code, error = check(uri + within)
    assert code == 2 and f"{uri} is a lake" in error


def test_ctrl_c_leaves_nothing(tmp_path):
    process = start(tmp_path, load=["--rate", "10", "--writers", "4"])
    wait_until(lambda: any(tmp_path.glob("*/tables/*/log/5")) or process.poll())
    process.send_signal(signal.SIGINT)
    assert "interrupted" in process.communicate()[1] and process.returncode != 0
    assert list(tmp_path.iterdir()) == []
