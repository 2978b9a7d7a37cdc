"""Going on after a lake has lost the last segments of a log."""

import json
import re
import subprocess

import ledgerline as ll
import pytest
from conftest import SCHEMA, command, ids, rows

from storage.test_lost_segments import append_to_both, lose_all_but

SOUND = {"repaired": [], "unrepaired": []}


def repair(folder, exit_code=0):
    done = subprocess.run([command(), "--json", "--lake", folder, "repair"], capture_output=True)
    assert done.returncode == exit_code, done.stderr
    return json.loads(done.stdout or done.stderr)


def segments(log):
    return sorted(log.glob("log/*/*"), key=lambda file: file.name)


def lose_since(log, before):
    """The bookmark and the witnesses stay."""
    for file in set(segments(log)) - before:
        file.unlink()


def contents(folder):
    files = [it for it in folder.rglob("*") if it.is_file() and "probes" not in it.parts]
    return {file: file.read_bytes() for file in files}


def repaired(folder):
    """Repairs a lake, checks that a second repair finds nothing to do, and gives what was said."""
    report = repair(folder)
    after = contents(folder)
    assert (repair(folder), contents(folder)) == (SOUND, after)
    ll.open(folder).verify()
    return "\n".join(report["repaired"])


def give_up(folder):
    """Checks that a repair is refused and changes nothing, and then gives up what it has named.

    Gives the refusal, and the report of the second repair.
    """
    before = contents(folder)
    try:
        refusal = "\n".join(ll.open(folder).repair().unrepaired)
    except ll.CorruptError as error:
        refusal = str(error)
    named = re.findall(r"--give-up (\S+)`", refusal)
    assert named and contents(folder) == before
    return refusal, ll.open(folder).repair(give_up=named)


def noted_only_by_a(folder):
    before, b = append_to_both(folder)
    lose_all_but(b, set(segments(b)[:-1]))
    return before, b


def test_a_repair_changes_nothing_in_a_sound_lake(folder):
    noted_only_by_a(folder)
    with ll.open(folder) as lake:
        lake.snapshot(["a", "c"]).pin("audit")
        lake.rename_table("a", "d")
        lake.drop_table("c")
    before = contents(folder)
    assert repair(folder) == SOUND
    assert contents(folder) == before


def test_a_repair_gives_a_table_the_lost_verdict_that_another_has_noted(folder):
    before, _ = noted_only_by_a(folder)
    lose_since(folder / "lake", before)
    with pytest.raises(ll.CorruptError, match="ledgerline repair"):
        ll.open(folder).snapshot()
    assert 'table "b" has its part' in repaired(folder)
    lake = ll.open(folder)
    assert lake.table("b").at(version=2).timestamp() == lake.table("a").at(version=2).timestamp()
    with lake.transaction() as transaction:
        assert [ids(transaction.table(name).scan()) for name in "ab"] == [[0, 1, 2], [0, 1]]
        for name in "ab":
            transaction.table(name).delete("id = 1")
    assert [ids(lake.table(name).scan()) for name in "ab"] == [[0, 2], [0]]


def test_a_repair_leaves_out_a_transaction_that_no_table_has_noted(folder):
    before, _ = append_to_both(folder)
    for log in folder.glob("tables/*"):
        lose_all_but(log, set(segments(log)[: len(before & set(segments(log))) + 1]))
    assert ids(ll.open(folder).table("a").scan()) == [0, 1]
    lose_since(folder / "lake", before)
    assert "in none of their tables" in repaired(folder)
    lake = ll.open(folder)
    lake.table("b").append(rows(3))
    assert [ids(lake.table(name).scan()) for name in "ab"] == [[0], [0, 3]]


def test_a_repair_commits_anew_a_part_that_was_aborted_for_a_lost_verdict(folder):
    before, _ = noted_only_by_a(folder)
    lose_all_but(folder / "lake", before)
    with ll.open(folder) as lake:
        assert lake.table("b").append(rows(3)).version == 2
    assert "as version 3" in repaired(folder)
    table = ll.open(folder).table("b")
    assert (ids(table.scan(version=2)), ids(table.scan())) == ([0, 3], [0, 1, 3])


def test_a_repair_puts_no_aborted_part_over_a_later_write_of_its_key(folder):
    with ll.open(folder, via="direct") as lake:
        lake.create_table("b", SCHEMA, key=["id"])
        (b,) = folder.glob("tables/*")
        lake.create_table("a", SCHEMA, key=["id"])
        before = set(folder.glob("**/log/*/*"))
        with lake.transaction() as transaction:
            for name in "ab":
                transaction.table(name).upsert(rows(1))
    lose_all_but(b, set(segments(b)[:-1]))
    lose_all_but(folder / "lake", before)
    with ll.open(folder) as lake:
        version = lake.table("b").upsert(rows(1)).version
    (problem,) = repair(folder, exit_code=1)["unrepaired"]
    assert "make that write again" in problem
    assert ll.open(folder).table("b").version() == version


def test_a_repair_gives_back_the_names_that_the_lake_log_lost(folder):
    with ll.open(folder) as lake:
        for id, name in enumerate("abc"):
            lake.create_table(name, SCHEMA).append(rows(id))
        before = set(segments(folder / "lake"))
        then = lake.create_table("new", SCHEMA).append(rows(9)).timestamp
        for old, new in [("a", "spare"), ("b", "a"), ("spare", "b")]:
            lake.rename_table(old, new)
        lake.drop_table("c")
    lose_since(folder / "lake", before)
    repaired(folder)

    def tables(snapshot):
        return {name: ids(snapshot.table(name).scan()) for name in snapshot.versions}

    lake = ll.open(folder)
    assert tables(lake.snapshot()) == {"a": [1], "b": [0], "new": [9]}
    assert tables(lake.snapshot(as_of=then)) == {"a": [0], "b": [1], "c": [2], "new": [9]}


def test_a_repair_rebuilds_a_lake_log_that_is_lost_whole(folder):
    append_to_both(folder)
    lose_since(folder / "lake", set())
    repaired(folder)
    assert ll.open(folder).snapshot().versions == {"a": 3, "b": 2, "c": 1}


def test_a_repair_keeps_both_tables_if_a_lost_name_was_given_again(folder):
    with ll.open(folder) as lake:
        lake.create_table("first", SCHEMA)
        before = set(segments(folder / "lake"))
        lake.create_table("t", SCHEMA).append(rows(1))
    lose_all_but(folder / "lake", before)
    with ll.open(folder) as lake:
        lake.create_table("t", SCHEMA).append(rows(2))
    said, lake = repaired(folder), ll.open(folder)
    (name,) = lake.snapshot().versions.keys() - {"first", "t"}
    assert name in said
    assert [ids(lake.table(it).scan()) for it in (name, "t")] == [[1], [2]]


def test_a_repair_holds_a_pin_again_and_tells_of_one_whose_version_is_lost(folder):
    with ll.open(folder, via="direct") as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        table.append(rows(1))
        (log,) = folder.glob("tables/*")
        before = set(segments(log))
        lake.snapshot().pin("kept")
        for id in range(2, 200):
            table.append(rows(id))
        lake.snapshot().pin("lost")
    lose_since(log, before)
    refusal, report = give_up(folder)
    (problem,) = report.unrepaired
    assert '"lost"' in problem and problem in refusal
    assert "from version 1" in report.repaired[0]
    assert repair(folder, exit_code=1)["unrepaired"] == [problem]
    lake = ll.open(folder)
    for id in range(80):
        lake.table("t").overwrite(rows(id))
    lake.vacuum()
    lake.verify()
    assert ids(lake.snapshot(pin="kept").table("t").scan()) == [1]


def test_a_repair_tells_of_a_part_that_was_lost_with_its_tables_log(folder):
    before, b = append_to_both(folder)
    lose_since(b, before)
    for _ in range(2):
        (problem,) = repair(folder, exit_code=1)["unrepaired"]
        assert 'version 2 of table "a"' in problem
    for log in folder.glob("tables/*"):
        lose_since(log, before)
    repaired(folder)
    assert ll.open(folder).snapshot().versions == {"a": 1, "b": 1, "c": 1}


@pytest.mark.parametrize("damage", [lambda file: file.unlink(), lambda file: file.write_text("x")])
def test_a_repair_refuses_a_log_that_is_damaged_before_its_end(folder, damage):
    _, b = append_to_both(folder)
    damage(segments(b)[-2])
    before = contents(folder)
    assert repair(folder, exit_code=5)["error"] == "corrupt"
    assert contents(folder) == before
