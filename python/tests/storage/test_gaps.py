"""A repair guesses nothing of a lost segment, and nothing of one comes back after it."""

import contextlib
import subprocess
import sys

import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows

from storage.test_repair import give_up, repaired
from storage.test_subscribers_after_losses import begin, copy_one, lose, segments

APART = {"carry-files": "false"}


def pass_a_checkpoint(table):
    for id in range(100, 190):
        table.append(rows(id))


def early(folder, name="t"):
    return ids(ll.open(folder).table(name).scan(where="id < 100"))


def test_no_part_of_a_lost_transaction_comes_back_alone(folder):
    with ll.open(folder) as lake:
        tables = lake.create_table("t", SCHEMA, properties=APART), lake.create_table("u", SCHEMA)
        with lake.transaction() as transaction:
            for name in "tu":
                transaction.table(name).append(rows(1))
        for table in tables:
            pass_a_checkpoint(table)
    lose([next(it for it in segments(folder, t) if b"oslo" in it.read_bytes()) for t in tables])
    assert "1 rows of lost commits leave the table" in give_up(folder)[0]
    assert (early(folder), early(folder, "u"), repaired(folder)) == ([], [], "")


def test_rows_sequence_and_outcome_of_a_lost_batch_agree(folder):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, properties=APART)
        lake.create_table("u", SCHEMA).append(rows(0))
        table.append(rows(1), writer="w", sequence=1)
        commit = table.append(rows(2), writer="w", sequence=2)
        lost = segments(folder, table)[-1:]
        with pytest.raises(ll.ConflictError), lake.transaction() as transaction:
            transaction.table("t").append(rows(3), writer="w", sequence=3)
            transaction.table("u").delete("id = 0")
            lake.table("u").delete("id = 0")
        pass_a_checkpoint(table)
    lose(lost)
    give_up(folder)
    lake = ll.open(folder)
    assert (lake.resolve(commit.id), early(folder)) == (None, [1])
    lake.table("t").append(rows(2), writer="w", sequence=2)
    assert early(folder) == [1, 2]


@pytest.mark.parametrize("is_batch", [False, True])
def test_a_lost_batch_that_would_count_as_saved_must_be_given_up(folder, is_batch):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA)
        table.append(rows(1), writer="w", sequence=1)
        table.append(rows(2), **({"writer": "w", "sequence": 2} if is_batch else {}))
        lost = segments(folder, table)[-1:]
        table.append(rows(3), writer="w", sequence=2 + is_batch)
    lose(lost)
    if is_batch:
        assert 'writer "w", from 2 to 2' in give_up(folder)[0]
    repaired(folder)
    assert early(folder) == [1, 3]


@pytest.mark.parametrize("lost", ["delete", "claim", "subscriber"])
def test_what_a_later_checkpoint_shows_is_not_undone_unasked(folder, lost):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA)
        table.append(rows(1, 2))
        {
            "delete": lambda: table.delete("id = 1"),
            "claim": lambda: table.claim_writer("w"),
            "subscriber": lambda: table.subscribe(0, name="copy"),
        }[lost]()
        last = segments(folder, table)[-1:]
        pass_a_checkpoint(table)
    lose(last)
    assert lost in give_up(folder)[0]
    assert (early(folder), repaired(folder)) == ([1, 2], "")


def test_a_gap_that_held_a_subscribers_first_record_is_not_closed(folder):
    lake, source, _ = begin(folder)
    with lake:
        source.append(rows(1))
        kept = len(segments(folder, source))
        copy_one(lake, 2)
        lost = segments(folder, source)[kept:]
        copy_one(lake, 3)
        for id in (4, 5):
            source.append(rows(id))
    lose(lost)
    with pytest.raises(ll.CorruptError, match="put it back"):
        ll.open(folder).repair()
    assert not lost[0].exists()


@pytest.mark.parametrize("later", [3, 90])
def test_a_backup_keeps_a_transaction_that_was_lost_in_a_gap_of_the_lake_log(
    folder, tmp_path, later
):
    with ll.open(folder) as lake:
        for name in "tu":
            lake.create_table(name, SCHEMA)
    job = (
        "import ledgerline, os, sys; transaction = ledgerline.open(sys.argv[1]).transaction()\n"
        "for name in 'tu': transaction.table(name).append([{'id': 1}])\n"
        "transaction.commit(); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", job, folder], check=True, timeout=60)
    lost = max(folder.glob("lake/log/*/*"), key=lambda it: it.name)
    with ll.open(folder) as lake:
        for number in range(later):
            lake.create_table(f"later{number}", SCHEMA)
        lake.backup(tmp_path / "backup")
    lost.unlink()
    with contextlib.suppress(ll.CorruptError):
        assert ll.open(folder).repair().repaired and early(folder) == [1]
    if not lost.exists():
        assert "if they were saved" in give_up(folder)[0]
    assert not repaired(folder)
    with ll.open(folder) as lake:
        lake.table("t").append(rows(2))
        with pytest.raises(ll.InvalidInputError, match="does not go on"):
            lake.backup(tmp_path / "backup")
    assert [early(tmp_path / "backup", name) for name in "tu"] == [[1], [1]]


def test_a_pin_whose_name_is_lost_must_be_given_up(folder):
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(1))
        before = set(folder.glob("lake/log/*/*"))
        lake.snapshot().pin("audit")
    lose(set(folder.glob("lake/log/*/*")) - before)
    assert 'version 1 of table "t"' in give_up(folder)[0]
    assert not repaired(folder)


@pytest.mark.parametrize("lost", ["pin", "move", "unpin"])
def test_the_pins_that_a_later_checkpoint_has_outlast_a_gap_in_the_lake_log(folder, lost):
    def pinned():
        lake = ll.open(folder)
        return {it.name: ids(lake.snapshot(pin=it.name).table("t").scan()) for it in lake.pins()}

    with ll.open(folder) as lake:
        for name in "tuv":
            lake.create_table(name, SCHEMA, retention=0).append(rows(1))
        if lost != "pin":
            lake.snapshot(["t"]).pin("audit")
        lake.table("t").overwrite(rows(2))
        before = set(folder.glob("lake/log/*/*"))
        if lost != "pin":
            lake.unpin("audit")
        if lost != "unpin":
            lake.snapshot(["t"]).pin("audit")
        gap = set(folder.glob("lake/log/*/*")) - before
        lake.table("t").overwrite(rows(3))
        while not (folder / "lake/hint").exists():
            with lake.transaction() as transaction:
                for name in "uv":
                    transaction.table(name).append(rows(4))
    lose(gap)
    expected = {} if lost == "unpin" else {"audit": [2]}
    assert "keeps the later ones" in repaired(folder)
    assert pinned() == expected
    # A reader with no hint replays the fillers.
    (folder / "lake/hint").unlink()
    assert pinned() == expected
    with ll.open(folder) as lake:
        lake.vacuum()
    assert pinned() == expected
