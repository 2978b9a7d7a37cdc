"""A lake of the last release before `upgrade`, its backup, and a backup that was taken over."""

import ledgerline as ll
import pytest
from conftest import ids

from golden import BACKUP, IMPORTS, TAKEN, URI, objects_of, put_back
from golden.test_golden import read_across_upgrade

EXPECTED = {URI: "expected", BACKUP: "expected", TAKEN: "taken"}


@pytest.mark.parametrize("uri", EXPECTED, ids=["lake", "backup", "taken"])
def test_every_version_reads_as_it_did(cluster, monkeypatch, uri):
    monkeypatch.setenv("LEDGERLINE_TRUST_REDATED_FILES", "1")
    put_back(objects_of("e26faa0a"))
    lake = ll.open(uri, allow_imports=[IMPORTS])
    if uri == BACKUP:
        with pytest.raises(ll.InvalidInputError, match="take_over"):
            lake.upgrade()
    read_across_upgrade(lake, f"e26faa0a/{EXPECTED[uri]}.json")
    if uri != TAKEN:
        assert ids(lake.table("source").subscribe(name="staged").poll(30)) == [3]
