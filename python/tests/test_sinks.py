"""Flink and Kafka Connect are exactly-once, whether the job, the catalog or a relay dies."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest
import requests
from conftest import Server, ids
from engines import JVM, ROOT, Engine, by_id, racing

pytestmark = [pytest.mark.engines, pytest.mark.timeout(1500)]

IDS = pa.schema({"id": pa.int64()})
JAVA = ["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
JAVA += [f"--add-opens=java.base/java.{name}=ALL-UNNAMED" for name in ["lang", "nio", "util"]]


class Job:
    """A JVM that can be killed and started again. `arguments()` gives its command each time."""

    def __init__(self, profile, arguments, folder):
        self.java = [*JAVA, "-cp", ROOT / f".tools/jars/{profile}/*"]
        self.arguments, self.folder = arguments, folder
        self.start()

    def start(self):
        environment = os.environ | {"AWS_REGION": "us-east-1"}
        self.process = subprocess.Popen(
            self.java + self.arguments(), cwd=self.folder, env=environment
        )

    def kill(self):
        self.process.kill()
        self.process.wait()

    def restart(self):
        self.kill()
        self.start()


class Meddler(ThreadingHTTPServer):
    """Stands before a catalog, and brings each fault in turn on a commit to each of `tables`.

    A fault gets a function that sends the commit on, and gives the answer, or None for none.
    """

    def __init__(self, catalog, tables):
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.catalog, self.url, self.job = catalog, f"http://127.0.0.1:{self.server_port}", None
        self.relay = Server("--lake", catalog.uri, "relay")
        self.relay.wait_until_healthy()
        catalog.restart("--via", "relay")
        faults = [
            *(self.spare, self.job_dies_once_it_is_saved),
            *(self.spare, self.job_dies_and_it_is_held_up, self.spare, self.spare, self.release),
            *(self.catalog_dies_once_it_is_saved, self.spare),
            *(self.catalog_dies_while_it_is_at_the_relay, self.spare),
            *(self.relay_dies_with_it, self.spare),
        ]
        self.plan = [(table, fault) for table in tables for fault in faults]
        self.turn, self.pool, self.failures = threading.Lock(), ThreadPoolExecutor(1), []

    def commit(self, table, send):
        with self.turn:
            if not self.plan or self.plan[0][0] != table:
                return send()
            try:
                return self.plan[0][1](send)
            except Exception as failure:
                self.failures.append(failure)
            finally:
                del self.plan[0]

    def spare(self, send):
        return send()

    def job_dies_once_it_is_saved(self, send):
        assert send().ok
        self.job.restart()

    def job_dies_and_it_is_held_up(self, send):
        self.held = send
        self.job.restart()

    def release(self, send):
        """The dead job's commit arrives long after its successor has saved the same rows."""
        answer = send()
        assert not self.held().ok
        return answer

    def catalog_dies_once_it_is_saved(self, send):
        assert send().ok
        self.catalog.restart("--via", "relay")

    def catalog_dies_while_it_is_at_the_relay(self, send):
        self.send_to_a_paused_relay(send)
        self.catalog.restart("--via", "relay")
        self.relay.process.send_signal(signal.SIGCONT)

    def relay_dies_with_it(self, send):
        answer = self.send_to_a_paused_relay(send)
        self.relay.process.kill()
        self.relay = Server("--lake", self.catalog.uri, "relay")
        return answer.result()

    def send_to_a_paused_relay(self, send):
        self.relay.process.send_signal(signal.SIGSTOP)
        answer = self.pool.submit(send)
        time.sleep(0.3)
        return answer

    def wait_until(self, condition):
        while not condition():
            assert not self.failures
            with self.turn:
                assert self.job.process.poll() is None
            time.sleep(0.2)
        assert not self.failures

    @contextlib.contextmanager
    def running(self, job):
        """Runs a job through it, beside a maintainer."""
        self.job = job
        threading.Thread(target=self.serve_forever, daemon=True).start()
        try:
            with Server("--lake", self.catalog.uri, "maintain"):
                yield
        finally:
            with self.turn:
                job.kill()
            self.shutdown()
            self.relay.process.kill()


class Forwarder(BaseHTTPRequestHandler):
    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url, headers = self.server.catalog.url + self.path, dict(self.headers)

        def send():
            with contextlib.suppress(requests.ConnectionError):
                return requests.request(self.command, url, headers=headers, data=body)

        table = self.path.rpartition("/")[2]
        answer = self.server.commit(table, send) if b"add-snapshot" in body else send()
        if answer is not None:
            with contextlib.suppress(ConnectionError):
                self.send_response(answer.status_code)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", len(answer.content))
                self.end_headers()
                self.wfile.write(answer.content)

    do_GET = do_HEAD = do_POST = forward

    def log_message(self, *_):
        pass


def test_flink(catalog, tmp_path):
    lake, arrivals, checkpoints = catalog.lake, tmp_path / "arrivals", tmp_path / "checkpoints"
    scans, copy = lake.create_table("scans", IDS), lake.create_table("copy", IDS)
    meddler = Meddler(catalog, ["scans", "parcels"])
    follow = """    INSERT INTO lake.`default`.`copy` SELECT * FROM lake.`default`.scans
        /*+ OPTIONS('streaming' = 'true', 'monitor-interval' = '1s',
                    'starting-strategy' = 'TABLE_SCAN_THEN_INCREMENTAL') */;\nEND;"""
    script = catalog.example("flink.sql", CATALOG=meddler.url, ARRIVALS=arrivals)
    (tmp_path / "job.sql").write_text(script.replace("END;", follow))
    arrivals.mkdir()

    def arguments():
        settings = [f"execution.checkpointing.dir={checkpoints.as_uri()}", "parallelism.default=2"]
        settings += [
            "restart-strategy.type=fixed-delay",
            "restart-strategy.fixed-delay.attempts=99",
        ]
        saved = sorted(checkpoints.glob("*/chk-*/_metadata"), key=lambda it: it.stat().st_mtime)
        settings += [f"execution.state-recovery.path={last.as_uri()}" for last in saved[-1:]]
        return [JVM / "Flink.java", "job.sql", *settings]

    def arrive(n):
        (tmp_path / "next").write_text("".join(f"{id}\n" for id in range(3 * n, 3 * n + 3)))
        (tmp_path / "next").rename(arrivals / str(n))
        scans.append({"id": [-1 - n]})
        if n % 50 == 49:
            scans.compact()

    with meddler.running(Job("flink", arguments, tmp_path)):
        with racing(arrive) as done:
            meddler.wait_until(lambda: not meddler.plan)
        expected, parcels = list(range(-len(done), 3 * len(done))), lake.table("parcels")
        counts = Counter(id // 64 for id in range(3 * len(done)))
        counts = [{"id": id, "scans": count} for id, count in counts.items()]
        meddler.wait_until(lambda: set(ids(copy.scan())) >= set(expected))
        meddler.wait_until(lambda: counts[-1] in parcels.scan().to_arrow().to_pylist())
    assert (ids(scans.scan()), ids(copy.scan())) == (expected, expected)
    assert by_id(parcels.scan().to_arrow()) == counts
    assert "upsert" in {entry.operation for entry in parcels.history()}
    lake.verify()


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def start_broker(address, folder):
    controller = free_address()
    (folder / "broker.properties").write_text(f"""
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://{address},CONTROLLER://{controller}
        controller.listener.names=CONTROLLER
        controller.quorum.bootstrap.servers={controller}
        log.dirs=broker
        num.partitions=2
        group.initial.rebalance.delay.ms=0
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1""")
    java = [*JAVA, "-cp", ROOT / ".tools/jars/connect/*"]
    return Engine([*java, JVM / "Broker.java", address], folder, {})


def test_kafka_connect(catalog, tmp_path):
    scans, address = catalog.lake.create_table("scans", IDS), free_address()
    meddler, worker_url = Meddler(catalog, ["scans"]), f"http://{free_address()}"
    sink = catalog.example("kafka-connect.properties", CATALOG=meddler.url)
    (tmp_path / "sink.properties").write_text(f"""{sink}
        iceberg.kafka.session.timeout.ms=6000
        iceberg.kafka.transaction.timeout.ms=10000""")
    (tmp_path / "worker.properties").write_text(f"""
        bootstrap.servers={address}
        listeners={worker_url}
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        offset.storage.file.filename=offsets
        plugin.discovery=only_scan
        consumer.session.timeout.ms=6000""")
    worker = [
        "org.apache.kafka.connect.cli.ConnectStandalone",
        "worker.properties",
        "sink.properties",
    ]

    with start_broker(address, tmp_path) as broker:

        def arrive(n):
            broker.call({"id": 1 + n})
            scans.append({"id": [-1 - n]})

        def restart_if_failed(_):
            """Connect leaves that to its operator, and a task fails if the catalog hangs up."""
            restart = f"{worker_url}/connectors/scans/restart?includeTasks=true&onlyFailed=true"
            time.sleep(1)
            with contextlib.suppress(requests.ConnectionError):
                requests.post(restart)

        broker.call({"id": 0})
        with meddler.running(Job("connect", lambda: worker, tmp_path)), racing(restart_if_failed):
            with racing(arrive) as done:
                meddler.wait_until(lambda: not meddler.plan)
            expected = list(range(-len(done), len(done) + 1))
            meddler.wait_until(lambda: set(ids(scans.scan())) >= set(expected))
    assert ids(scans.scan()) == expected
    scans.verify()
