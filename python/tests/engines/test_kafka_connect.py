"""Iceberg's sink for Kafka Connect cannot commit here, so it must fail before it reads a record."""

import os
import subprocess

import pytest

from engines import JVM, ROOT, TOKEN

pytestmark = [pytest.mark.engines, pytest.mark.timeout(300)]


@pytest.mark.parametrize("is_trinos_java", [False, True])
def test_the_sink_is_refused_as_its_task_starts(catalog, is_trinos_java):
    java = f"{os.environ['JAVA25_HOME']}/bin/java" if is_trinos_java else "java"
    settings = ["topics=scans", "iceberg.tables=default.t", "iceberg.catalog.type=rest"]
    settings += [f"iceberg.catalog.uri={catalog.url}", f"iceberg.catalog.token={TOKEN}"]
    program = [java, "-cp", ROOT / ".tools/jars/connect/*", JVM / "Connect.java", *settings]
    ended = subprocess.run(program, capture_output=True, text=True)
    assert ended.returncode == 1
    assert "Do not give them to Kafka Connect's Iceberg sink" in ended.stderr
