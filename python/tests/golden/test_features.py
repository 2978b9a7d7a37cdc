"""A lake with the format's features, and its backup, go on from where their release left them."""

import ledgerline as ll
import pytest
from conftest import ids, rows

from golden import BACKUP, IMPORTS, URI, objects_of, put_back, transcript
from golden.test_golden import read_across_upgrade, write_and_clean

EITHER = pytest.mark.parametrize("uri", [URI, BACKUP], ids=["lake", "backup"])


@pytest.fixture
def opened(cluster):
    put_back(objects_of("features"))
    return lambda uri: ll.open(uri, allow_imports=[IMPORTS])


@EITHER
def test_every_version_reads_as_it_did_and_can_be_written_to(opened, uri):
    lake = opened(uri)
    read_across_upgrade(lake, "features/expected.json")
    assert ids(lake.undrop_table("dropped").scan()) == [1]
    write_and_clean(lake)


@EITHER
def test_subscribers_go_on_from_their_places(opened, uri):
    lake = opened(uri)
    source = lake.table("source")
    assert ids(source.subscribe(name="staged").poll(30)) == [3]
    lake.upgrade(take_over=True)
    for id in 3, 4:
        alone, staged = (source.subscribe(name=name).poll(30) for name in ("alone", "staged"))
        assert ids(alone) == ids(staged) == [id]
        alone.done()
        with lake.transaction() as transaction:
            transaction.table("output").append(rows(id))
            staged.done(transaction)
        source.append(rows(id + 1))
    assert ids(lake.table("output").scan()) == [1, 2, 3, 4]


def test_the_backup_takes_no_more_rounds(opened):
    lake, before = opened(URI), transcript(opened(BACKUP))
    with pytest.raises(ll.AlreadyExistsError, match="takes no more rounds"):
        lake.backup(BACKUP, leave_outside=True)
    assert transcript(opened(BACKUP)) == before
    opened(BACKUP).verify()
