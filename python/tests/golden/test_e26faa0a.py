"""A lake of the last release before `upgrade`, its backup, and a backup that was taken over."""

import json

import ledgerline as ll
import pytest
from conftest import ids

from golden import BACKUP, GOLDEN, IMPORTS, TAKEN, URI, objects_of, put_back, transcript

EXPECTED = {URI: "expected", BACKUP: "expected", TAKEN: "taken"}


@pytest.mark.parametrize("uri", EXPECTED, ids=["lake", "backup", "taken"])
def test_every_version_reads_as_it_did(cluster, monkeypatch, uri):
    monkeypatch.setenv("LEDGERLINE_TRUST_REDATED_FILES", "1")
    put_back(objects_of("e26faa0a"))
    lake = ll.open(uri, allow_imports=[IMPORTS])
    assert transcript(lake) == json.loads((GOLDEN / f"e26faa0a/{EXPECTED[uri]}.json").read_text())
    lake.verify()
    if uri != TAKEN:
        assert ids(lake.table("source").subscribe(name="staged").poll(30)) == [3]
