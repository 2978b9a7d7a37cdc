"""Threads, forks, signals and imports."""

import gc
import multiprocessing
import pickle
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
import pytest
from conftest import ids, rows


def options_for(server):
    endpoint = f"http://127.0.0.1:{server.getsockname()[1]}"
    return {"endpoint": endpoint, "access_key_id": "a", "secret_access_key": "b"}


def test_threads_share_a_table(table):
    with ThreadPoolExecutor(16) as pool:
        versions = list(pool.map(lambda id: table.append(rows(id)).version, range(100)))
    assert sorted(versions) == list(range(1, 101))
    for id in 0, 50, 99:
        assert ids(table.changes(versions[id] - 1, versions[id])) == [id]


def test_a_call_lets_other_threads_run():
    """The store is a Python thread here, so with the GIL held no answer could come."""

    def refuse(server):
        with server.accept()[0] as connection:
            connection.recv(65536)
            # A client that was not told of the close would send its next request into it.
            headers = b"connection: close\r\ncontent-length: 0\r\n"
            connection.sendall(b"HTTP/1.1 403 Forbidden\r\n" + headers + b"\r\n")

    def serve(server):
        with pytest.raises(OSError):
            while True:
                refuse(server)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        with pytest.raises(ll.InvalidInputError, match="403"):
            ll.open("s3://corvid", options_for(server), hedge=False).tables()


def test_ctrl_c_interrupts_a_call():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        program = f"""if True:
            import signal, ledgerline as ll
            signal.signal(signal.SIGINT, signal.default_int_handler)
            ll.open("s3://corvid", {options_for(silent)}).tables()"""
        child = subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE, text=True)
        with silent.accept()[0]:
            child.send_signal(signal.SIGINT)
            errors = child.communicate()[1]
    assert errors.endswith("KeyboardInterrupt\n") and "UnavailableError" not in errors


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_opens_the_lake_again(table):
    # A DuckDB connection that an earlier test left as garbage crashes any child that collects it.
    gc.collect()
    table.append(rows(0))
    scan = table.scan()
    half_read = [table.scan().to_batches()]
    next(iter(half_read[0]))

    def child(id):
        assert table.append(rows(id)).version > 1
        with pytest.raises(ll.InvalidInputError, match="fork"):
            scan.count()
        half_read.clear()
        gc.collect()

    fork = multiprocessing.get_context("fork")
    children = [fork.Process(target=child, args=[id]) for id in (1, 2, 3)]
    for process in children:
        process.start()
    table.append(rows(4))
    for process in children:
        process.join()
    assert [process.exitcode for process in children] == [0, 0, 0]
    assert (ids(table.scan()), ids(scan)) == ([0, 1, 2, 3, 4], [0])


def test_workers_stage_and_one_process_commits(table):
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        staged = pool.map(table.stage, [rows(1), rows(2), rows(3)])
    assert table.commit(staged).version == 1
    assert ids(table.scan()) == [1, 2, 3]


def test_a_lake_in_memory_refuses_to_leave_its_process():
    with pytest.raises(ll.InvalidInputError, match="memory"):
        pickle.dumps(ll.open("memory://"))


def test_a_writer_imports_no_data_library_of_its_own(table, folder):
    program = f"""if True:
        import pickle, sys, ledgerline as ll
        ll.open({str(folder)!r}).table("shipments").commit(pickle.load(sys.stdin.buffer))
        assert not {{"numpy", "pandas", "polars", "pyarrow"}} & set(sys.modules)"""
    staged = pickle.dumps(table.stage(rows(1)))
    subprocess.run([sys.executable, "-c", program], input=staged, check=True)
    assert table.version() == 1
