"""Named subscribers."""

from pathlib import Path

import ledgerline as ll
from conftest import ids, rows, wait_until
from storage.test_subscribers_after_losses import begin, copy_one, lose, segments

from known_issues import known


@known("a trimmed log cannot tell an ended successor from a predecessor", strict=True)
def test_a_name_whose_two_unsubscribes_are_lost_repeats_no_batch(tmp_path):
    lake, source, _ = begin(tmp_path, retention=0)
    with lake:
        source.append(rows(0))
        wait_until(lambda: source.vacuum() and list(Path(tmp_path).glob("tables/*/floor/*")))
        source.subscribe(name="copy")
        copy_one(lake, 1)
        source.append(rows(2))
        kept = len(segments(tmp_path, source))
        source.unsubscribe("copy")
        with lake.transaction() as transaction:
            transaction.table("output").append(rows(2))
            next(iter(source.subscribe(2, name="copy"))).done(transaction)
        source.unsubscribe("copy")
    lose(segments(tmp_path, source)[kept:])
    if not ll.open(tmp_path).repair().unrepaired:
        (lake := ll.open(tmp_path)).table("source").subscribe(name="copy")
        copy_one(lake, 3)
        assert ids(lake.table("output").scan()) == [1, 2, 3]
