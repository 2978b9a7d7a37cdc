"""The code that makes a write's rows may do anything, and a write may be stopped at any time."""

import collections
import contextlib
import gc
import io
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
import weakref
from csv import DictReader
from pathlib import Path

import duckdb
import ledgerline as ll
import numpy
import pandas
import polars
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, command, ids, rows, wait_until
from gateway import gateway


def python(program, *arguments, env=None):
    """In a process of its own, since what is wrong here hangs or aborts."""
    run = [sys.executable, "-c", f"if True:\n{program}", *map(str, arguments)]
    done = subprocess.run(run, env=env, capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("write", ["append", "upsert", "apply", "overwrite", "delete"])
def test_a_write_in_a_transaction_may_be_fed_by_reads_of_its_table(table, folder, write):
    table.append(rows(0, 1, 2, 3, 4))
    program = """
        import sys, ledgerline as ll
        with ll.open(sys.argv[1]).transaction() as tx:
            table = tx.table("shipments")
            found = (table.get({"id": [id]}, ["id"]).to_arrow() for id in range(1, 9))
            if sys.argv[2] == "delete":
                table.delete(keys=found)
            else:
                getattr(table, sys.argv[2])(found)"""
    python(program, folder, write)
    left = {"append": [0, 1, 1, 2, 2, 3, 3, 4, 4], "overwrite": [1, 2, 3, 4], "delete": [0]}
    assert ids(table.scan()) == left.get(write, [0, 1, 2, 3, 4])


def test_a_write_comes_after_those_that_its_source_makes(table, folder):
    program = """
        import sys, ledgerline as ll
        with ll.open(sys.argv[1]).transaction() as tx:
            table = tx.table("shipments")

            def source():
                for id in range(4):
                    yield {"id": [id], "depot": ["outer"]}
                    table.upsert({"id": [id, id + 10], "depot": ["inner"] * 2})

            table.upsert(source())"""
    python(program, folder)
    assert ids(table.scan(where="depot = 'outer'")) == [0, 1, 2, 3]
    assert ids(table.scan(where="depot = 'inner'")) == [10, 11, 12, 13]


def test_the_source_of_apply_may_write_while_the_clock_is_being_read(shared_cluster, tmp_path):
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    lake.create_table("parcels", SCHEMA, key=["id"])
    lake.create_table("audit", SCHEMA)

    def slow_probes(method, path, forward):
        time.sleep(0.2 * ("/probes/" in path))
        return forward()

    program = """
        import sys, ledgerline as ll
        lake = ll.open(sys.argv[1])
        parcels, audit = lake.table("parcels"), lake.table("audit")

        def changes():
            yield {"id": range(70), "depot": ["n" * 2**20] * 70}
            yield {"id": [70]}
            audit.append({"id": [1]})

        parcels.apply(changes())"""
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], slow_probes) as url:
        python(program, lake.uri, env=os.environ | {"AWS_ENDPOINT_URL": url})
    assert (lake.table("parcels").scan().count(), ids(lake.table("audit").scan())) == (71, [1])


@pytest.mark.parametrize(
    "source",
    ["batches()", "pa.RecordBatchReader.from_batches(rows.schema, batches())"],
    ids=["generator", "reader"],
)
def test_a_program_may_end_while_a_daemon_thread_is_making_rows(source):
    program = """
        import ledgerline as ll, pyarrow as pa, sys, threading, time
        rows, feeding = pa.table({"x": [1]}), threading.Event()
        table = ll.open("memory://").create_table("t", rows.schema)

        def batches():
            yield from rows.to_batches()
            feeding.set()
            while True:
                time.sleep(0.01)

        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.5)

        threading.Thread(target=lambda: table.append(eval(sys.argv[1])), daemon=True).start()
        feeding.wait()
        time.module_state = SlowToGo()"""
    python(program, source)


def test_a_program_may_end_while_a_daemon_thread_is_inside_our_reader():
    python("""
        import ledgerline as ll, sys, threading, time
        reader, inside = ll.open("memory://").sql("SELECT 1").to_batches(), threading.Event()

        def linger(frame, *_):
            while frame.f_code.co_name == "_reader":
                inside.set()
                time.sleep(0.01)

        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.5)

        threading.setprofile(linger)
        threading.Thread(target=reader.read_all, daemon=True).start()
        assert inside.wait(60)
        time.module_state = SlowToGo()""")


@pytest.mark.skipif(sys.version_info >= (3, 14), reason="Python itself then holds the thread")
def test_a_library_s_thread_that_has_called_us_does_not_keep_its_program_from_ending():
    program = """if True:
        import ledgerline as ll, pyarrow as pa, resource, time
        from pyarrow.dataset import Scanner
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        one = ll.open("memory://").sql("SELECT 1")

        def batches():
            while True:
                yield from one.to_arrow().to_batches()
                time.sleep(0.05)

        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.5)

        ahead = Scanner.from_batches(pa.RecordBatchReader.from_batches(one.schema, batches()))
        print((ahead := ahead.to_reader()).read_next_batch().num_rows, flush=True)
        time.module_state = SlowToGo()"""
    # pyarrow aborts a program whose generator it is still pulling, with Ledgerline or without, and
    # now and then hangs instead. A thread that we held would be in `pause`.
    for _ in range(4):
        command = [sys.executable, "-c", program]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
            assert child.stdout.readline() == "1\n"
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert child.wait(20) in (0, -signal.SIGABRT)
                return
            waits = [it.read_text() for it in Path(f"/proc/{child.pid}/task").glob("*/wchan")]
            child.kill()
        assert not any("pause" in it for it in waits)
    pytest.fail("it hung every time")


def test_a_child_may_be_forked_during_the_first_query():
    python("""
        import os, signal, threading, ledgerline as ll

        def fork(work):
            if (pid := os.fork()) == 0:
                os._exit(work())
            return pid

        def query():
            signal.alarm(60)
            return ll.open("memory://").sql("SELECT 1").count() - 1

        def new_process():
            sql, children = ll.open("memory://").sql, []
            first = threading.Thread(target=sql, args=["SELECT 1"])
            first.start()
            while first.is_alive() and len(children) < 8:
                children.append(fork(query))
            return any([os.waitpid(child, 0)[1] for child in children])

        for _ in range(10):
            assert os.waitpid(fork(new_process), 0)[1] == 0""")


def test_a_stream_from_before_a_fork_is_refused_in_the_child(table, folder):
    table.append(rows(1))
    program = """
        import os, signal, sys, ledgerline as ll, pyarrow as pa
        reader = pa.RecordBatchReader.from_stream(ll.open(sys.argv[1]).table("shipments").scan())
        if not (child := os.fork()):
            signal.alarm(60)
            try:
                reader.read_all()
            except pa.ArrowException as error:
                os._exit("fork" not in str(error))
            os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        assert reader.read_all().num_rows == 1"""
    python(program, folder)


@pytest.mark.parametrize("write", ["overwrite", "append", "upsert"])
def test_a_source_that_is_spent_is_refused(table, write):
    table.append(rows(1, 2))
    reader, generator = table.scan().to_batches(), (rows(id) for id in (1, 2))
    reader.read_all(), list(generator)
    for spent in reader, generator:
        with pytest.raises(ll.InvalidInputError, match="read already"):
            getattr(table, write)(spent)
    assert table.version() == 1


def parquet(rows):
    pq.write_table(rows, file := pa.BufferOutputStream())
    return pq.ParquetFile(pa.BufferReader(file.getvalue()))


def ipc(rows):
    with pa.ipc.new_stream(file := pa.BufferOutputStream(), rows.schema) as writer:
        writer.write_table(rows)
    return pa.ipc.open_stream(file.getvalue())


def csv(rows):
    return pandas.read_csv(
        io.StringIO(rows.select(["id"]).to_pandas().to_csv(index=False)), chunksize=1
    )


def frames(rows):
    return [rows.slice(at, 1) for at in range(rows.num_rows)]


READ_ONCE = {
    "list": lambda rows: iter(frames(rows)),
    "tuple": lambda rows: iter(tuple(frames(rows))),
    "dict": lambda rows: iter(dict(enumerate(frames(rows))).values()),
    "map": lambda rows: map(pa.table, frames(rows)),
    "filter": lambda rows: filter(len, frames(rows)),
    "chain": lambda rows: itertools.chain(frames(rows)),
    "generator": lambda rows: (rows.slice(at, 1) for at in range(rows.num_rows)),
    "parquet": lambda rows: parquet(rows).iter_batches(1),
    "dataset": lambda rows: pyarrow.dataset.dataset(rows).to_batches(batch_size=1),
    "ipc": ipc,
    "pandas": csv,
}
WRAPPERS = {
    "bare": lambda source: source,
    "generator": lambda source: (part for part in source),
    "map": lambda source: map(lambda part: part, source),
}


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.parametrize("kind", READ_ONCE)
def test_a_source_that_was_spent_elsewhere_empties_no_table_and_an_empty_one_does(
    table, kind, wrapper
):
    table.append(rows(1))
    make, wrap = READ_ONCE[kind], WRAPPERS[wrapper]
    list(source := make(rows(2)))
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite(wrap(source))
    assert table.version() == 1
    table.overwrite(wrap(make(rows(2, 3))))
    assert ids(table.scan()) == [2, 3]
    table.overwrite(wrap(make(rows())), allow_empty=True)
    assert ids(table.scan()) == []


def test_a_generator_that_never_shows_a_frame_is_not_taken_for_one_that_has_ended(table):
    class Compiled(itertools.chain):
        """As a dataset's `to_batches()` is in pyarrow 16."""

        gi_frame = None

    table.append(Compiled([rows(1)]))
    table.overwrite(Compiled([rows(2)]))
    assert ids(table.scan()) == [2]


def test_an_empty_source_empties_a_table_though_it_holds_a_generator_that_has_begun(table):
    def numbered(parts, numbers):
        return (rows(next(numbers)) for _ in parts)

    numbers = (number for number in itertools.count())
    for parts, left in [("ab", [0, 1]), ("", [])]:
        table.overwrite(numbered(parts, numbers), allow_empty=True)
        assert ids(table.scan()) == left


def test_an_overwrite_refuses_a_generator_that_has_given_its_last_rows(table):
    table.append(rows(1))
    next(parts := (part for part in [rows(2)]))
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite(part for part in parts)


@pytest.mark.parametrize("kind", READ_ONCE)
def test_no_retry_saves_what_a_failed_write_left_of_an_iterator(table, kind):
    source = READ_ONCE[kind](rows(1, 2, 3))
    with pytest.raises(ll.InvalidInputError, match="outside"):
        table.overwrite(source, "id > 1")
    for write in table.overwrite, table.append:
        with pytest.raises(ll.InvalidInputError, match="read already"):
            write(source)
    assert table.version() == 0


def test_the_iterator_of_a_failed_write_is_not_kept(table):
    source = iter([first := rows(1), rows(2)])
    held = weakref.ref(first)
    with contextlib.suppress(ll.InvalidInputError):
        table.overwrite(source, "id > 1")
    del source, first
    gc.collect()
    table.append(rows(3))
    assert held() is None


def test_a_stream_that_one_overwrite_took_does_not_empty_the_table_in_the_next(table):
    table.overwrite(source := polars.from_arrow(rows(1, 2)).lazy().collect_batches())
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite(source)
    assert ids(table.scan()) == [1, 2]


class Stream:
    def __init__(self, rows):
        self.reader = rows.to_reader()

    def __arrow_c_stream__(self, requested_schema=None):
        return self.reader.__arrow_c_stream__()


def read_elsewhere():
    list(reader := rows(2).to_reader())
    return reader


NO_ROWS = {
    "reader": read_elsewhere,
    "readers": lambda: [read_elsewhere(), rows()],
    "relation": lambda: duckdb.from_arrow(read_elsewhere()),
    "stream": lambda: Stream(rows()),
    "own iterator": lambda: Queue(),
    "empty frames": lambda: iter([rows(), rows()]),
    "column": lambda: {"id": iter([])},
}


@pytest.mark.parametrize("where", [None, "id = 1"])
@pytest.mark.parametrize("is_within", [False, True])
@pytest.mark.parametrize("kind", NO_ROWS)
def test_a_stream_with_no_rows_overwrites_only_with_allow_empty(
    lake, table, kind, is_within, where
):
    def overwrite(**options):
        with lake.transaction() if is_within else contextlib.nullcontext() as tx:
            (tx.table(table) if tx else table).overwrite(NO_ROWS[kind](), where, **options)

    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError, match="allow_empty"):
        overwrite()
    assert table.version() == 1
    overwrite(allow_empty=True)
    assert ids(table.scan()) == []


def test_rows_that_cannot_be_spent_empty_a_table_without_allow_empty(table):
    none = rows()
    for empty in [none, [none], none.to_pandas(), polars.from_arrow(none), [], {"id": []}]:
        table.append(rows(1))
        assert table.overwrite(empty).rows_removed == 1
    table.append(rows(1))
    assert table.overwrite(table.scan(where="id > 5")).rows_removed == 1


def test_a_reader_among_other_rows_is_refused_too_if_it_is_spent(table):
    table.append(rows(1))
    reader = table.scan().to_batches()
    reader.read_all()
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite([reader, rows(2)])
    table.overwrite([table.scan().to_batches(), table.scan(where="id > 5"), rows(2)])
    assert ids(table.scan()) == [1, 2]


def test_the_rest_of_a_reader_may_be_added_but_overwrites_nothing(lake, table):
    table.append(rows(1))
    table.append(rows(2))
    reader, copy = table.scan().to_batches(), lake.create_table("copy", SCHEMA)
    copy.append(reader.read_next_batch())
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite(reader)
    copy.append(reader)
    assert ids(table.scan()) == ids(copy.scan()) == [1, 2]


def test_a_reader_that_has_failed_does_not_then_say_that_it_has_ended(table):
    table.commit([table.stage(rows(1))])
    reader, (file,) = table.scan().to_batches(), table.scan().files()
    os.rename(file, f"{file}.away")
    with pytest.raises(ll.CorruptError):
        reader.read_all()
    os.rename(f"{file}.away", file)
    for read in reader.read_all, reader.read_next_batch, lambda: table.append(reader):
        with pytest.raises(ll.InvalidInputError, match="failed before its end"):
            read()


def test_a_write_that_failed_is_not_made_again_with_what_is_left_of_its_source(table):
    batches = [*rows(1).to_batches(), *rows(2).to_batches(), *rows(3).to_batches()]
    for source in pa.RecordBatchReader.from_batches(SCHEMA, batches), (it for it in batches):
        with pytest.raises(ll.InvalidInputError, match="outside"):
            table.overwrite(source, "id > 1")
        with pytest.raises(ll.InvalidInputError, match="read already"):
            table.overwrite(source)
    assert table.version() == 0


def test_a_source_with_no_rows_still_empties_a_table(table):
    table.append(rows(1))
    table.overwrite(table.scan(where="id > 5").to_batches(), allow_empty=True)
    assert ids(table.scan()) == []


INTERRUPTED = """if True:
    import signal, sys, ledgerline as ll
    signal.signal(signal.SIGINT, signal.default_int_handler)
    lake = ll.open(sys.argv[1], via="direct")
    try:
        exec(sys.argv[2])
    except KeyboardInterrupt as error:
        sys.exit('{"commit_id": "%s"}' % error.commit_id)"""


@pytest.mark.parametrize("is_saved", [True, False])
@pytest.mark.parametrize("way", ["append", "sql", "command"])
def test_ctrl_c_in_a_write_gives_the_id_to_resolve(shared_cluster, tmp_path, way, is_saved):
    # Closed, or its note of the creation could take the position that the child claims.
    with ll.open(f"s3://corvid/{tmp_path.name}") as creator:
        creator.create_table("t", SCHEMA)
    lake = ll.open(creator.uri)
    table, insert = lake.table("t"), "INSERT INTO t (id) VALUES (1)"
    committing, ended = threading.Event(), threading.Event()

    def hold_the_commit(method, path, forward):
        if method != "PUT" or "/tables/" not in path or "/log/" not in path:
            return None if committing.is_set() else forward()
        if is_saved:
            forward()
        committing.set()
        ended.wait()

    run = {
        "append": [
            sys.executable,
            "-c",
            INTERRUPTED,
            lake.uri,
            "lake.table('t').append({'id': [1]})",
        ],
        "sql": [sys.executable, "-c", INTERRUPTED, lake.uri, f"lake.sql({insert!r})"],
        "command": [command(), "--json", "--lake", lake.uri, "--via", "direct", "sql", insert],
    }
    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hold_the_commit) as url:
        env = os.environ | {"AWS_ENDPOINT_URL": url}
        child = subprocess.Popen(run[way], env=env, stderr=subprocess.PIPE)
        try:
            assert committing.wait(60)
            child.send_signal(signal.SIGINT)
            said = json.loads(child.communicate(timeout=60)[1].splitlines()[-1])
        finally:
            ended.set()
            child.kill()
    assert (lake.resolve(said["commit_id"]) is not None) == is_saved
    assert ids(table.scan()) == [1] * is_saved


AFTERWARDS = """if True:
    import signal, sys, ledgerline as ll
    signal.signal(signal.SIGINT, signal.default_int_handler)
    lake = ll.open(sys.argv[1], via="direct")
    table = lake.table("t")
    try:
        exec(sys.argv[2])
    except KeyboardInterrupt as error:
        table.append({"id": [1]})
        print(error.commit_id)"""


def interrupt_at(is_held, run):
    """What a program prints, if it gets Ctrl-C during the first such request."""
    first, pressed = threading.Lock(), threading.Event()

    def hold(method, path, forward):
        if method == "PUT" and is_held(path):
            if first.acquire(blocking=False):
                child.send_signal(signal.SIGINT)
                pressed.set()
            pressed.wait()
            if run[0] == command():  # It hears of the press in a task, which could come too late.
                child.wait()
        return forward()

    with gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hold) as url:
        env = os.environ | {"AWS_ENDPOINT_URL": url}
        child = subprocess.Popen(run, env=env, stdout=subprocess.PIPE, text=True)
        try:
            return child.communicate(timeout=60)[0].strip(), child.returncode
        finally:
            child.kill()


def test_ctrl_c_as_a_rename_ends_gives_an_id_that_outlasts_the_next_write(shared_cluster, tmp_path):
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    lake.create_table("t", SCHEMA)
    run = [sys.executable, "-c", AFTERWARDS, lake.uri, "lake.rename_table('t', 'renamed')"]
    commit_id, _ = interrupt_at(lambda path: "/labels/" in path, run)
    assert lake.tables() == ["renamed"]
    assert lake.resolve(commit_id) is not None


@pytest.mark.parametrize("way", ["python", "command"])
def test_ctrl_c_in_unpin_does_not_say_that_nothing_was_done(shared_cluster, tmp_path, way):
    lake = ll.open(f"s3://corvid/{tmp_path.name}")
    lake.create_table("t", SCHEMA)
    lake.snapshot().pin("audit")
    run = {
        "python": [sys.executable, "-c", AFTERWARDS, lake.uri, "lake.unpin('audit')"],
        "command": [command(), "--lake", lake.uri, "--no-hedge", "unpin", "audit"],
    }
    commit_id, code = interrupt_at(lambda path: "/log/" in path, run[way])
    if way == "command":
        assert code == 11
    else:
        with pytest.raises(ll.IndeterminateError, match="call it again"):
            lake.resolve(commit_id)


NEW_IDS = itertools.count()


def in_a_transaction(lake, table):
    with lake.transaction() as transaction:
        transaction.table(table).append(rows(1))


@pytest.mark.parametrize(
    "write",
    [
        lambda lake, table: table.append(rows(1)),
        lambda lake, table: table.delete("id = 1"),
        lambda lake, table: table.configure(properties={"a": "b"}),
        lambda lake, table: lake.sql(f"INSERT INTO {table.name} (id) VALUES ({next(NEW_IDS)})"),
        in_a_transaction,
    ],
)
def test_ctrl_c_anywhere_in_the_python_code_of_a_write_tells_whether_it_was_saved(
    lake, table, write
):
    def press(frame, event, _):
        # Python looks for a signal as a function begins, and as one of C's returns.
        is_ours = frame.f_globals["__name__"].startswith("ledgerline.")
        if is_ours and event in ("call", "c_return") and next(countdown) == 0:
            raise KeyboardInterrupt

    outcomes = set()
    for place in itertools.count():
        before, countdown = table.version(), itertools.count(place, -1)
        try:
            sys.setprofile(press)
            write(lake, table)
            break
        except KeyboardInterrupt as error:
            sys.setprofile(None)
            id = getattr(error, "commit_id", None)
        finally:
            sys.setprofile(None)
        outcomes.add(is_saved := table.version() > before)
        assert is_saved == bool(id and lake.resolve(id)), place
    assert outcomes == {False, True}


def test_ctrl_c_while_rows_are_made_says_that_nothing_was_saved(table):
    def source():
        yield rows(1)
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt) as stopped:
        table.append(source())
    assert (stopped.value.commit_id, stopped.value.commit_ids, table.version()) == (None, [], 0)


def test_ctrl_c_in_a_write_that_a_source_makes_does_not_call_the_outer_write_saved(lake, table):
    audit = lake.create_table("audit", SCHEMA)

    def press(*_):
        if audit.version():
            raise KeyboardInterrupt

    def source():
        yield rows(1)
        sys.setprofile(lambda frame, event, _: event == "c_return" and press())
        audit.append(rows(1))

    with pytest.raises(KeyboardInterrupt) as stopped:
        table.append(source())
    assert (stopped.value.commit_id, table.version()) == (None, 0)
    assert [lake.resolve(id).version for id in stopped.value.commit_ids] == [1]


def test_a_source_s_own_unknown_commit_does_not_pass_for_the_write_s(lake, table):
    def source():
        yield rows(1)
        raise ll.CommitUnknownError("no answer", audited.id)

    audited = lake.create_table("audit", SCHEMA).append(rows(1))
    with pytest.raises(ll.IndeterminateError, match=f"not saved.*{audited.id}"):
        table.append(source())
    assert table.version() == 0


def test_ctrl_c_between_a_scripts_writes_gives_no_id_that_would_pass_for_both(lake, folder, table):
    insert = "INSERT INTO shipments (id) VALUES (1)"
    endless = "SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 1"
    run = [sys.executable, "-c", INTERRUPTED, folder, f"lake.sql('{insert}; {endless}; {insert}')"]
    with subprocess.Popen(run, stderr=subprocess.PIPE) as child:
        try:
            wait_until(lambda: table.version() == 1)
            child.send_signal(signal.SIGINT)
            said = json.loads(child.communicate(timeout=60)[1].splitlines()[-1])
        finally:
            child.kill()
    with pytest.raises(ll.IndeterminateError, match="part of the way"):
        lake.resolve(said["commit_id"])


ITERATORS = {
    "generator": lambda items: (item for item in items),
    "list": iter,
    "map": lambda items: map(lambda item: item, items),
}


@pytest.mark.parametrize("write", ["append", "upsert", "overwrite"])
@pytest.mark.parametrize("kind", ITERATORS)
def test_a_column_that_a_write_has_taken_is_refused(table, kind, write):
    columns = {"id": ITERATORS[kind]([1, 2])}
    getattr(table, write)(columns)
    with pytest.raises(ll.InvalidInputError, match="read already"):
        getattr(table, write)(columns)
    assert ids(table.scan()) == [1, 2]


@pytest.mark.parametrize("kind", ITERATORS)
def test_a_column_that_was_spent_elsewhere_empties_no_table_and_an_empty_one_does(table, kind):
    table.append(rows(1))
    column = ITERATORS[kind]([2, 3])
    assert sum(column) == 5
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite({"id": column})
    assert table.overwrite({"id": ITERATORS[kind]([])}, allow_empty=True).rows_removed == 1


@pytest.mark.parametrize("ending", ["conflict", "abort"])
@pytest.mark.parametrize("write", ["append", "upsert", "stage", "commit"])
@pytest.mark.parametrize("kind", ITERATORS)
def test_a_retried_transaction_is_refused_the_iterator_of_its_first_try(
    lake, table, kind, write, ending
):
    table.append(rows(1))
    source = ITERATORS[kind]([table.stage(rows(2)) if write == "commit" else rows(2)])
    error = ll.ConflictError if ending == "conflict" else ZeroDivisionError
    with pytest.raises(error), lake.transaction() as tx:
        getattr(tx.table(table), write)(source)
        tx.table(table).delete("id = 1")
        table.delete("id = 1")
        if ending == "abort":
            raise error
    with pytest.raises(ll.InvalidInputError, match="read already"), lake.transaction() as tx:
        getattr(tx.table(table), write)(source)


def test_rows_that_leave_out_every_column_are_saved(lake):
    table = lake.create_table("notes", pa.schema([("text", pa.string())]))
    table.append([{}, {}])
    assert table.scan().to_arrow().to_pylist() == [{"text": None}] * 2


@pytest.mark.parametrize("write", ["append", "upsert", "apply", "overwrite"])
@pytest.mark.parametrize("form", [dict, pa.table, polars.DataFrame, "pandas", "reader", "stream"])
def test_a_source_may_fill_one_buffer_again_for_each_part(lake, form, write):
    schema = pa.schema([("id", pa.int64()), ("at", pa.list_(pa.int64(), 1))])
    table, buffer = lake.create_table("t", schema, key=["id"]), numpy.zeros(3, numpy.int64)

    def parts(make):
        for first in range(0, 12, 3):
            buffer[:] = range(first, first + 3)
            yield make({"id": buffer, "at": pa.FixedSizeListArray.from_arrays(pa.array(buffer), 1)})

    reader = pa.RecordBatchReader.from_batches(schema, parts(pa.record_batch))

    class Stream:
        def __arrow_c_stream__(self, requested_schema=None):
            return reader.__arrow_c_stream__()

    frames = parts(lambda it: pandas.DataFrame({**it, "at": it["at"].to_pylist()}, copy=False))
    sources = {"pandas": frames, "reader": reader, "stream": Stream()}
    getattr(table, write)(sources.get(form) or parts(form))
    saved = table.scan().to_arrow().sort_by("id").to_pylist()
    assert saved == [{"id": id, "at": [id]} for id in range(12)]


TEXTS = {
    "dictionary": lambda texts: pa.array(texts).dictionary_encode(),
    "view": lambda texts: pa.array(texts, pa.string_view()),
    "sliced view": lambda texts: pa.array(texts * 2, pa.string_view())[: len(texts)],
    "dictionary of views": lambda texts: pa.DictionaryArray.from_arrays(
        pa.array([1, 2], pa.int8()), pa.array(["unused", *texts], pa.string_view())
    ),
}


@pytest.mark.parametrize("write", ["apply", "append"])
@pytest.mark.parametrize("form", TEXTS)
def test_a_source_may_receive_each_part_into_one_buffer(lake, folder, form, write):
    schema = pa.schema([("id", pa.int64()), ("texts", pa.list_(pa.string()))])
    table, buffer = lake.create_table("t", schema, key=["id"]), bytearray(4096)
    table.append({"id": []})
    # An append by an old definition is made again from the batches that it has kept.
    other = ll.open(folder).table("t")
    other.drop_column("texts")
    other.add_column(schema.field("texts"))
    wanted = [{"id": id, "texts": [f"{id}a" * 20, f"{id}b" * 20]} for id in range(4)]

    def parts():
        for row in wanted:
            texts = pa.ListArray.from_arrays([0, 2], TEXTS[form](row["texts"]))
            part, sent = pa.table({"id": [row["id"]], "texts": texts}), pa.BufferOutputStream()
            with pa.ipc.new_stream(sent, part.schema) as writer:
                writer.write(part)
            message = sent.getvalue().to_pybytes()
            buffer[: len(message)] = message
            yield pa.ipc.open_stream(pa.py_buffer(buffer)).read_all()

    getattr(table, write)(parts())
    assert table.scan().to_arrow().sort_by("id").to_pylist() == wanted


@pytest.mark.parametrize("first", ["stage", "transaction"])
@pytest.mark.parametrize("kind", ITERATORS)
def test_an_iterator_is_not_saved_as_no_rows_after_a_try_that_was_left(lake, table, kind, first):
    source = ITERATORS[kind]([rows(1)])
    (table.stage if first == "stage" else lake.transaction().table(table).append)(source)
    for write in table.stage, table.append:
        with pytest.raises(ll.InvalidInputError, match="read already"):
            write(source)


def test_an_iterator_that_has_more_to_give_may_be_staged_again(table):
    source = map(rows, queue := Queue())
    for id in 1, 2:
        queue.waiting.append(id)
        table.commit(table.stage(source))
    assert ids(table.scan()) == [1, 2]


@pytest.mark.parametrize("form", TEXTS)
def test_a_part_may_leave_a_required_member_null_within_a_null(lake, form):
    members = [pa.field("text", TEXTS[form](["a", "b"]).type), pa.field("kg", pa.int64(), False)]
    inner = pa.StructArray.from_arrays([TEXTS[form](["a", "b"]), [1, None]], fields=members)
    outer = pa.StructArray.from_arrays([inner], ["inner"], mask=pa.array([False, True]))
    stored = pa.struct([("inner", pa.struct([("text", pa.string()), members[1]]))])
    table, part = lake.create_table("t", pa.schema([("outer", stored)])), pa.table({"outer": outer})
    table.append(part)
    table.append(iter([part]))
    assert table.scan().to_arrow().to_pylist() == part.to_pylist() * 2


class Queue:
    def __init__(self, *waiting):
        self.waiting = list(waiting)

    def __iter__(self):
        return self

    def __next__(self):
        if not self.waiting:
            raise StopIteration
        return self.waiting.pop()


def save(lake, table, source, way):
    if way == "stage":
        return table.commit(table.stage(source))
    with lake.transaction() as tx:
        within = tx.table(table)
        return within.append(source) if way == "append" else within.commit(within.stage(source))


WAYS = pytest.mark.parametrize("way", ["stage", "append", "stage within"])


@WAYS
def test_a_map_over_a_queue_may_be_staged_while_that_is_empty(lake, table, way):
    source = map(rows, queue := Queue())
    for waiting in [], [1], [], [], [2], []:
        queue.waiting += waiting
        save(lake, table, source, way)
    with pytest.raises(ll.InvalidInputError, match="read already"):
        table.overwrite(source)
    assert ids(table.scan()) == [1, 2]


@WAYS
@pytest.mark.parametrize("ending", ["conflict", "abort"])
@pytest.mark.parametrize("write", ["stage", "append"])
@pytest.mark.parametrize("make", [lambda: map(rows, Queue(2)), lambda: Queue(rows(2))])
def test_a_queue_is_refused_after_a_transaction_lost_its_rows(
    lake, table, make, write, ending, way
):
    table.append(rows(1))
    source, error = make(), ll.ConflictError if ending == "conflict" else ZeroDivisionError
    with pytest.raises(error), lake.transaction() as tx:
        getattr(tx.table(table), write)(source)
        tx.table(table).delete("id = 1")
        table.delete("id = 1")
        if ending == "abort":
            raise error
    with pytest.raises(ll.InvalidInputError, match="read already"):
        save(lake, table, source, way)


@WAYS
@pytest.mark.parametrize("kind", ITERATORS)
def test_an_iterator_that_cannot_refill_stays_refused_once_it_is_saved(lake, table, kind, way):
    save(lake, table, source := ITERATORS[kind]([rows(1)]), way)
    with pytest.raises(ll.InvalidInputError, match="read already"):
        save(lake, table, source, way)


@WAYS
@pytest.mark.parametrize(
    "make",
    [
        lambda: rows(1).to_reader(),
        lambda: io.StringIO("1"),
        lambda: DictReader(["id", "1"]),
        lambda: iter(collections.deque([1])),
    ],
)
def test_a_map_over_a_reader_or_a_file_is_no_queue(lake, table, make, way):
    save(lake, table, source := map(lambda _: rows(1), make()), way)
    with pytest.raises(ll.InvalidInputError, match="read already"):
        save(lake, table, source, way)


def test_a_map_over_an_empty_queue_may_be_staged_before_its_last_rows_are_committed(table):
    source = map(rows, Queue(1))
    table.commit([table.stage(source), table.stage(source)])
    assert ids(table.scan()) == [1]
