"""What calls of several steps say, and leave, when they end early."""

import signal
import subprocess
import sys
import threading
import time

import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import command, ids, wait_until
from gateway import s3_error

IDS = pa.schema([("id", pa.int64())])


def test_a_refused_subscribe_saves_no_name(folder, lake):
    table = lake.create_table("t", IDS)
    table.append({"id": [1]})
    with pytest.raises(ll.NotFoundError):
        table.subscribe(name="job", columns=["idd"])
    tail = [command(), "--lake", folder, "tail", "t", "--name", "job", "--columns", "idd"]
    assert subprocess.run(tail, capture_output=True).returncode != 0
    assert table.subscribers() == {}


def test_a_subscriber_that_polls_briefly_gets_past_a_drop(uri, proxy):
    lake = ll.open(uri)
    lake.create_table("t", IDS)
    slow = proxy(lambda method, path, forward: time.sleep(0.02) or forward())
    subscription, heard = ll.open(uri, storage_options=slow).table("t").subscribe(after=0), []

    def has_heard(what):
        try:
            if changes := subscription.poll(0):
                heard.extend(ids(changes))
        except ll.NotFoundError:
            heard.append("dropped")
        return what in heard

    lake.drop_table("t")
    wait_until(lambda: has_heard("dropped"))
    lake.undrop_table("t").append({"id": [1]})
    wait_until(lambda: has_heard(1))


CALLS = {
    "subscribe": "lake.table('t').subscribe(after=0, name='new')",
    "done": "lake.table('t').subscribe(name='job').poll(30).done()",
    "unsubscribe": "lake.table('t').unsubscribe('job')",
    "unpin": "lake.unpin('kept')",
}


@pytest.fixture
def state(uri):
    """Gives the subscribers and the pins of a lake that has one of each."""
    with ll.open(uri) as lake:
        table = lake.create_table("t", IDS)
        table.append({"id": [1]})
        table.subscribe(after=0, name="job")
        lake.snapshot().pin("kept")
    return lambda: ((lake := ll.open(uri)).table("t").subscribers(), len(lake.pins()))


@pytest.mark.parametrize("call", CALLS)
def test_a_saved_call_whose_credentials_end_does_not_pass_for_unsaved(uri, proxy, state, call):
    before, is_saved = state(), threading.Event()

    def hook(method, path, forward):
        if is_saved.is_set():
            return s3_error(403, "AccessDenied")
        if method == "PUT" and "/log/" in path:
            is_saved.set()
        return forward()

    lake = ll.open(uri, storage_options=proxy(hook), hedge=False)
    with pytest.raises(ll.IndeterminateError):
        eval(CALLS[call], {"lake": lake})
    assert state() != before


INTERRUPTED = """import ledgerline as ll, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
lake = ll.open(sys.argv[1], storage_options={"endpoint": sys.argv[2]})
try:
    eval(sys.argv[3])
except KeyboardInterrupt as error:
    print(error.commit_id)"""


@pytest.mark.parametrize("call", CALLS)
def test_a_saved_call_that_is_interrupted_does_not_pass_for_unsaved(uri, proxy, state, call):
    is_saved, is_over = threading.Event(), threading.Event()

    def hook(method, path, forward):
        reply = forward()
        if method == "PUT" and "/log/" in path:
            is_saved.set()
        if is_saved.is_set():
            is_over.wait(60)
        return reply

    run = [sys.executable, "-c", INTERRUPTED, uri, proxy(hook)["endpoint"], CALLS[call]]
    with subprocess.Popen(run, stdout=subprocess.PIPE, text=True) as child:
        assert is_saved.wait(60)
        child.send_signal(signal.SIGINT)
        commit_id = child.stdout.readline().strip()
        is_over.set()
    with pytest.raises(ll.IndeterminateError):
        ll.open(uri).resolve(commit_id)


def test_a_pin_that_is_still_listed_after_a_failed_unpin_can_be_read(uri, proxy):
    lake = ll.open(uri)
    table = lake.create_table("t", IDS, retention=0)
    table.append({"id": [1]})
    lake.snapshot().pin("kept")
    table.overwrite({"id": [2]})

    def hook(method, path, forward):
        is_denied = method == "PUT" and "/lake/log/" in path
        return s3_error(403, "AccessDenied") if is_denied else forward()

    with pytest.raises(ll.LedgerlineError):
        ll.open(uri, storage_options=proxy(hook)).unpin("kept")
    lake.vacuum()
    assert ids(lake.snapshot(pin="kept").table("t").scan()) == [1]


def test_a_repeat_gets_its_first_commit_though_one_of_its_tables_was_dropped(lake):
    tables = [lake.create_table(name, IDS) for name in "ab"]

    def batch(sequence):
        with lake.transaction() as transaction:
            for table in tables:
                transaction.table(table).append({"id": [1]}, writer="job", sequence=sequence)
        return transaction.commits["a"]

    first = batch(1)
    lake.drop_table("b")
    assert (batch(1).version, batch(1).replayed) == (first.version, True)
    with pytest.raises(ll.NotFoundError):
        batch(2)


def test_a_name_that_subscribes_again_gets_what_came_before_a_drop(lake):
    table = lake.create_table("t", IDS)
    table.subscribe(name="job")
    table.append({"id": [1]})
    lake.drop_table("t")
    subscription = table.subscribe(name="job")
    assert ids(subscription.poll(30)) == [1]
    with pytest.raises(ll.NotFoundError):
        subscription.poll(30)
    table.unsubscribe("job")
