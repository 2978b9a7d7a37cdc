"""The Iceberg catalog as a process, and the engines that reach a lake through it."""

import contextlib
import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import duckdb_extensions
import ledgerline as ll
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from conftest import command, wait_until
from pyarrow.fs import FileSelector, S3FileSystem
from pyiceberg.catalog.rest import RestCatalog

TOKEN, READ_TOKEN = "this-token-may-write", "this-token-may-read"
ROOT = Path(__file__).parents[3]
JVM = Path(__file__).with_name("jvm")
IS_DUCKDB_1 = duckdb.__version__.startswith("1.")


class Catalog:
    def __init__(self, uri):
        self.uri, self.lake = uri, ll.open(uri)
        self.endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
        self.key, self.secret = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
        self.tokens = {
            "LEDGERLINE_ICEBERG_TOKEN": TOKEN,
            "LEDGERLINE_ICEBERG_READ_TOKEN": READ_TOKEN,
        }
        self.start("127.0.0.1:0")

    def start(self, address, *flags):
        flags += ("--listen", address)
        run = [command(), "--json", "--lake", self.uri, "iceberg", *flags]
        self.process = subprocess.Popen(
            run, stderr=subprocess.PIPE, text=True, env=os.environ | self.tokens
        )
        events = map(json.loads, self.process.stderr)
        for event in events:
            if "url" in event:
                break
            print(event)
        else:
            raise RuntimeError(f"the catalog ended with {self.process.wait()}")
        self.url = event["url"]
        threading.Thread(target=lambda: [print(event) for event in events], daemon=True).start()

    def restart(self, *flags):
        self.__exit__()
        self.start(self.url.removeprefix("http://"), *flags)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def pyiceberg(self, token=TOKEN):
        store = {"endpoint": self.endpoint, "region": "us-east-1"}
        store |= {"access-key-id": self.key, "secret-access-key": self.secret}
        store = {f"s3.{name}": value for name, value in store.items()}
        return RestCatalog("lake", uri=self.url, token=token, **store)

    def load(self, name, namespace="default"):
        return self.pyiceberg().load_table((namespace, name))

    def duckdb(self, token=READ_TOKEN, options=""):
        db = duckdb.connect()
        for extension in ["httpfs", "avro", "iceberg"]:
            duckdb_extensions.import_extension(extension, con=db)
            db.load_extension(extension)
        db.sql(f"""
            CREATE SECRET (TYPE s3, KEY_ID '{self.key}', SECRET '{self.secret}', URL_STYLE 'path',
                           ENDPOINT '{self.endpoint.removeprefix("http://")}', USE_SSL false);
            ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{self.url}', TOKEN '{token}',
                               ACCESS_DELEGATION_MODE 'none' {options});
            SET TimeZone = 'UTC'""")
        return db

    def read(self, name, where="true", namespace="default"):
        """What each engine finds in a table."""
        table = self.load(name, namespace)
        frame = pl.scan_iceberg(table).filter(pl.sql_expr(where))
        relation = self.duckdb().sql(f'FROM lake."{namespace}"."{name}" WHERE {where}')
        return {
            "pyiceberg": by_id(table.scan(row_filter=where).to_arrow()),
            "polars": by_id(frame.collect().to_arrow()),
            "duckdb": by_id(relation.to_arrow_table()),
        }

    def store(self):
        return S3FileSystem(endpoint_override=self.endpoint, region="us-east-1")

    def forget(self, name):
        """Loses the history of a table's snapshots, as two days without a load would."""
        folder = self.load(name).metadata_location.rsplit("/", 1)[0]
        self.store().delete_file(f"{folder}/latest".removeprefix("s3://"))
        self.restart()

    def import_and_alter(self, name):
        """Imports a file, and gives the table's rows after each of many changes to its columns."""
        place = {"junk": 1, "x": 2, "y": 3}
        row = {"id": 1, "junk": "a", "gone": [{"n": 4}], "kg": 7.5, "place": place, "note": "b"}
        folder = f"{self.uri}-{name}"
        path = f"{folder}/0.parquet".removeprefix("s3://")
        pq.write_table(pa.Table.from_pylist([row]), path, filesystem=self.store())
        wait_until(lambda: self.store().get_file_info(FileSelector(os.path.dirname(path), True)))
        self.lake.import_files(name, folder, trust_listing=True)
        self.restart("--allow-imports", folder)
        table = self.lake.table(name)
        for step in [
            lambda: table.drop_column("junk"),
            lambda: table.rename_column("kg", "weight"),
            lambda: table.drop_column("place.junk"),
            lambda: table.rename_column("place.x", "east"),
            lambda: table.rename_column("gone", "going"),
            lambda: table.drop_column("going"),
            lambda: table.add_column(pa.field("later", pa.int64())),
            lambda: table.append({"id": [2], "weight": [1.5], "later": [9]}),
            lambda: table.drop_column("place"),
        ]:
            step()
            yield by_id(table.scan().to_arrow())

    def check(self, name, scan, where="true", namespace="default"):
        expected = by_id(scan.to_arrow())
        for engine, found in self.read(name, where, namespace).items():
            assert found == expected, f"{engine}, where {where}"


class EngineError(Exception):
    pass


class Engine:
    """A program of jvm/, which answers each line of the pipe `requests`. It ends by SIGKILL."""

    def __init__(self, arguments, folder, settings):
        self.is_spark = JVM / "spark_driver.py" in arguments
        (folder / "requests").unlink(missing_ok=True)
        os.mkfifo(folder / "requests")
        self.requests = os.open(folder / "requests", os.O_RDWR)
        self.process = subprocess.Popen(
            arguments,
            env=os.environ | settings,
            cwd=folder,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    def call(self, *request):
        os.write(self.requests, f"{json.dumps(request, default=str)}\n".encode())
        for line in self.process.stdout:
            if line.startswith("reply "):
                reply = json.loads(line.removeprefix("reply "))
                if "error" in reply:
                    raise EngineError(reply["error"])
                return reply["result"]
            print(line, end="")
        raise EngineError("the engine has ended")

    def sql(self, text):
        return self.call("sql", text)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.killpg(self.process.pid, signal.SIGKILL)
        os.close(self.requests)
        self.process.wait()


def is_load_or_commit(path):
    """Reports of scans are sent in the background, and so in no set order."""
    return "/tables/" in path and not path.endswith("/metrics")


def by_id(rows):
    return sorted(rows.to_pylist(), key=lambda row: row["id"])


@contextlib.contextmanager
def racing(write):
    """Calls `write(n)` for n = 0, 1, ... until the block ends. Gives the list of those done."""
    done, stop = [], threading.Event()

    def loop():
        while not stop.wait(0.05):
            write(len(done))
            done.append(len(done))

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(loop)
        try:
            yield done
        finally:
            stop.set()
        writer.result()
