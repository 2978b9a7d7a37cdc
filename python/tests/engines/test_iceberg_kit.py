"""Iceberg's REST compatibility kit. jvm/kit-failures.txt says what fails, and why."""

import os
import subprocess
from xml.etree import ElementTree

import pytest

from engines import JVM, ROOT, TOKEN

pytestmark = [pytest.mark.engines, pytest.mark.timeout(900)]


def test_only_the_listed_cases_fail(catalog, tmp_path):
    settings = {"CATALOG_URI": catalog.url, "CATALOG_TOKEN": TOKEN, "AWS_REGION": "us-east-1"}
    settings |= {"CATALOG_S3_ENDPOINT": catalog.endpoint, "CATALOG_S3_PATH__STYLE__ACCESS": "true"}
    settings["CATALOG_HEADER_X__LEDGERLINE__CACHE__ENABLED"] = "false"
    flags = ["local=false", "requires-namespace-create=true", "supports-serverside-retry=true"]
    flags += ["overrides-requested-location=true", "supports-names-with-dot=false"]
    java = ["java", *(f"-Drck.{flag}" for flag in flags), "-cp", ROOT / ".tools/jars/kit/*"]
    junit = ["org.junit.platform.console.ConsoleLauncher", "execute", "--reports-dir", tmp_path]
    kit = ["--select-class", "org.apache.iceberg.rest.RESTCompatibilityKitCatalogTests"]
    subprocess.run([*java, *junit, *kit, "--details=none"], env=os.environ | settings)

    cases = list(ElementTree.parse(tmp_path / "TEST-junit-jupiter.xml").iter("testcase"))
    failed = {case.get("name") for case in cases if {"failure", "error"} & {e.tag for e in case}}
    lines = (JVM / "kit-failures.txt").read_text().splitlines()
    assert failed == {line for line in lines if line and not line.startswith("#")}
