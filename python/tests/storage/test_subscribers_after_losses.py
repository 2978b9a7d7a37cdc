"""A named subscriber's place, when the bucket loses or damages a part of a log."""

from pathlib import Path

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows, wait_until

from storage.test_repair import give_up


def copy_one(lake, id):
    """Appends a row, and has the subscriber copy all up to it."""
    version = lake.table("source").append(rows(id)).version
    for changes in lake.table("source").subscribe(0, name="copy"):
        with lake.transaction() as transaction:
            transaction.table("output").append(changes.to_arrow().select(SCHEMA.names))
            changes.done(transaction)
        if changes.through == version:
            return


def segments(folder, table):
    """The files of a table's segments, oldest first."""
    found = Path(folder).glob(f"tables/{table._id:016x}/log/*/*")
    return sorted(found, key=lambda it: it.name)


def begin(folder, **settings):
    lake = ll.open(folder, create=True)
    return (
        lake,
        lake.create_table("source", SCHEMA, **settings),
        lake.create_table("output", SCHEMA),
    )


def lose(paths):
    assert paths
    for path in paths:
        path.unlink()


@pytest.mark.parametrize("appends", [0, 1, 3])
def test_a_place_at_a_lost_commit_is_not_taken_for_the_next_with_its_number(folder, appends):
    lake, source, _ = begin(folder)
    with lake:
        copy_one(lake, 1)
        kept = len(segments(folder, source))
        copy_one(lake, 2)
    lose(segments(folder, source)[kept:])
    (left,) = give_up(folder)[1].unrepaired
    assert '"copy"' in left
    lake = ll.open(folder)
    for id in range(10, 10 + appends):
        lake.table("source").append(rows(id))
    assert lake.repair().unrepaired == [left]
    with pytest.raises(ll.ExpiredError, match="was lost"):
        lake.table("source").subscribe(name="copy")
    lake.table("source").unsubscribe("copy")
    lake.table("source").subscribe(1, name="copy")
    copy_one(lake, 20)
    assert ids(lake.table("output").scan()) == [1, 2, *range(10, 10 + appends), 20]
    assert lake.repair() == ll.RepairReport([], [])


@pytest.mark.parametrize("records", [1, 2])
def test_repair_finds_the_place_of_a_subscriber_whose_records_are_lost(folder, records):
    lake, source, _ = begin(folder)
    with lake:
        copy_one(lake, 1)
    lose(segments(folder, source)[-records:])
    assert not ll.open(folder).repair().unrepaired
    lake = ll.open(folder)
    assert lake.table("source").subscribers() == {"copy": 1}
    copy_one(lake, 2)
    assert ids(lake.table("output").scan()) == [1, 2]


def test_a_place_goes_back_with_the_rows_that_its_output_has_lost(folder):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
        kept = len(segments(folder, output))
        copy_one(lake, 2)
    lose(segments(folder, output)[kept:])
    assert not ll.open(folder).repair().unrepaired
    copy_one(lake := ll.open(folder), 3)
    assert ids(lake.table("output").scan()) == [1, 2, 3]


def test_a_skipped_commit_does_not_carry_a_place_past_rows_that_its_output_has_lost(folder):
    lake, source, output = begin(folder)
    with lake:
        copy_one(lake, 1)
        kept = len(segments(folder, output))
        copy_one(lake, 2)
        source.configure(properties={"subscriber-hold-seconds": "600"})
        subscription = source.subscribe(name="copy")
        wait_until(lambda: subscription.poll(0.05) or source.subscribers() == {"copy": 3})
    lose(segments(folder, output)[kept:])
    give_up(folder)
    with pytest.raises(ll.ExpiredError, match="lost its last commits"):
        ll.open(folder).table("source").subscribe(name="copy")


def test_a_place_holds_while_its_output_is_damaged(folder):
    lake, source, output = begin(folder, retention=0)
    with lake:
        copy_one(lake, 1)
        copy_one(lake, 2)
        wait_until(lambda: source.vacuum().versions_expired)
        source.append(rows(3))
        source.append(rows(4))
        twin = lake.create_table("twin", SCHEMA, retention=0)
        twin.append(rows(1))
        wait_until(lambda: twin.vacuum().versions_expired)  # So the source's versions are due too.
    last = segments(folder, output)[-1]
    sound = last.read_bytes()
    last.write_bytes(sound[:30] + bytes([sound[30] ^ 1]) + sound[31:])
    ll.open(folder).table("source").vacuum()
    last.write_bytes(sound)
    copy_one(lake := ll.open(folder), 5)
    assert ids(lake.table("output").scan()) == [1, 2, 3, 4, 5]


def test_a_place_in_an_output_that_was_dropped_as_damaged_is_never_guessed(folder):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
    segments(folder, output)[-1].write_bytes(b"damaged")
    lake = ll.open(folder)
    lake.drop_table("output")
    with pytest.raises(ll.ExpiredError, match="table that is gone"):
        lake.table("source").subscribe(name="copy")
    lake.table("source").unsubscribe("copy")
    assert lake.table("source").subscribers() == {}


@pytest.mark.parametrize("batches", [0, 1])
def test_repair_says_how_far_a_subscriber_got_whose_output_has_lost_batches(folder, batches):
    lake, source, output = begin(folder)
    with lake:
        if batches:
            copy_one(lake, 1)
        kept = len(segments(folder, output))
        copy_one(lake, 2)
        source.configure(properties={"subscriber-hold-seconds": "600"})
        subscription = source.subscribe(name="copy")
        wait_until(lambda: subscription.poll(0.05) or source.subscribers()["copy"] == batches + 2)
    lose(segments(folder, output)[kept:])
    (left,) = give_up(folder)[1].unrepaired
    assert '"copy"' in left and ("after version 1" if batches else "all the batches") in left
    assert ll.open(folder).table("source").subscribers() == {"copy": batches}


def lose_a_second_life(folder, is_ended=False, **settings):
    """The source's log goes back to before its subscriber was unsubscribed and began again."""
    lake, source, _ = begin(folder, **settings)
    with lake:
        copy_one(lake, 1)
        if settings:
            wait_until(lambda: source.vacuum() and list(Path(folder).glob("tables/*/floor/*")))
        source.append(rows(2))
        kept = len(segments(folder, source))
        source.unsubscribe("copy")
        with lake.transaction() as transaction:
            transaction.table("output").append(rows(2))
            next(iter(source.subscribe(1, name="copy"))).done(transaction)
        if is_ended:
            source.unsubscribe("copy")
    lose(segments(folder, source)[kept:])
    assert not ll.open(folder).repair().unrepaired
    assert ll.open(folder).repair() == ll.RepairReport([], [])
    return ll.open(folder)


@pytest.mark.parametrize("settings", [{}, {"retention": 0}], ids=["whole", "trimmed"])
def test_repair_finds_the_place_of_a_name_that_had_begun_again(folder, settings):
    copy_one(lake := lose_a_second_life(folder, **settings), 3)
    assert ids(lake.table("output").scan()) == [1, 2, 3]


@pytest.mark.parametrize("settings", [{}, {"retention": 0}], ids=["whole", "trimmed"])
def test_a_name_that_had_ended_again_does_not_replay_its_first_life(folder, settings):
    source = lose_a_second_life(folder, is_ended=True, **settings).table("source")
    assert source.subscribers() == {}


def test_repair_finds_a_place_in_a_dropped_output(folder):
    lake, source, _ = begin(folder)
    with lake:
        copy_one(lake, 1)
        kept = len(segments(folder, source)) - 2
        lake.drop_table("output")
    lose(segments(folder, source)[kept:])
    assert not ll.open(folder).repair().unrepaired
    assert ll.open(folder).table("source").subscribers() == {"copy": 1}


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_batch_that_an_undropped_output_has_lost_comes_again(folder, is_dropped):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
        kept = len(segments(folder, output))
        copy_one(lake, 2)
        lake.drop_table("output")
        if not is_dropped:
            lake.undrop_table("output")
    lose(segments(folder, output)[kept:])
    assert not ll.open(folder).repair().unrepaired
    with ll.open(folder) as lake:
        if is_dropped:
            lake.undrop_table("output")
        copy_one(lake, 3)
        assert ids(lake.table("output").scan()) == [1, 2, 3]


@pytest.mark.parametrize("damaged", [slice(1), slice(None)], ids=["first", "all"])
def test_a_place_outlasts_an_output_that_is_damaged_between_its_drop_and_its_purge(folder, damaged):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
        output.configure(retention=0)
        lake.drop_table("output")
    for segment in segments(folder, output)[damaged]:
        segment.write_bytes(b"damaged")
    with ll.open(folder) as lake:
        wait_until(lambda: lake.vacuum().tables_purged)
        assert lake.table("source").subscribers() == {"copy": 1}
        lake.create_table("output", SCHEMA)
        copy_one(lake, 2)
        assert ids(lake.table("output").scan()) == [2]


def test_the_place_of_a_drop_that_was_undone_does_not_come_back(folder):
    lake, _, output = begin(folder)
    with lake:
        copy_one(lake, 1)
        lake.drop_table("output")
        lake.undrop_table("output")
        copy_one(lake, 2)
    segments(folder, output)[-1].write_bytes(b"damaged")
    ll.open(folder).drop_table("output")
    with pytest.raises(ll.ExpiredError, match="table that is gone"):
        ll.open(folder).table("source").subscribe(name="copy")
