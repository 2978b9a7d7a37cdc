"""What giving up a dropped table takes without a word, if that table's log is damaged."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows
from storage.test_damaged_after_a_drop import make, spoil_first

from known_issues import known, run


@known("the damaged log is not read for what it shares", strict=False)
@pytest.mark.parametrize("loss", ["part", "subscriber"])
def test_giving_up_a_damaged_log_asks_for_each_other_loss(folder, loss):
    with ll.open(folder) as lake:
        lake.create_table("other", SCHEMA)
        [other] = folder.glob("tables/*")
        home = make(lake, folder, "t")
        if loss == "subscriber":
            lake.table("t").subscribe(after=0, name="mirror").poll(60).done()
        before = set(other.glob("log/*/*"))
        with lake.transaction() as transaction:
            for name in "t", "other":
                transaction.table(name).append(rows(2))
        lake.drop_table("t")
    if loss == "part":
        for segment in set(other.glob("log/*/*")) - before:
            segment.unlink()
    spoil_first(home)
    assert run(folder, "repair", "--give-up", home.name).returncode != 0
