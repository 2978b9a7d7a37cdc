"""Whatever overtakes a transaction, all its tables agree on its place in the order."""

import ledgerline as ll
import pytest

from .orders import KEYS, NAMES, Race, after, draw, read

STREAMS = ["upsert", "upsert", "remove"]
OTHERS = ["partial", "update", "delete", "append", "overwrite"]


@pytest.mark.parametrize("seed", range(100))
def test_one_that_yields_comes_before_the_same_writes_in_every_table(folder, seed):
    race = Race(folder, seed)
    dice, job = race.dice, race.begin(on_conflict="yield")
    kinds = STREAMS * 3 + OTHERS * (dice.random() < 0.4)
    writes = [draw(dice, "update all", "w", [])]
    for name in "xy":
        kind = dice.choice([*STREAMS, "partial", "update all"])
        writes.append(draw(dice, kind, name, []))
    for write in writes:
        write.make(job.table(write.table))
        race.overtake(kinds, dice.choice([0, 0, 2]))
    race.overtake(kinds, dice.randint(2, 8))
    try:
        job.commit()
    except ll.ConflictError as error:
        only_streams = all(it.kind in STREAMS for writes in race.commits for it in writes)
        assert not (only_streams and race.opens_first), (writes, race.commits, error)
        assert read(race.lake, NAMES) == after(race.tables, race.commits)
        return
    orders = [after(race.tables, [*before, writes, *rest]) for before, rest in race.places()]
    found = read(race.lake, NAMES)
    if any(it.keys_dropped for it in job.commits.values()):
        assert found in orders, (race.tables, writes, race.commits)
    else:
        assert all(any(it[name] == found[name] for it in orders) for name in NAMES)


@pytest.mark.parametrize("seed", range(50))
def test_the_counts_that_it_goes_by_are_of_one_snapshot(folder, seed):
    race = Race(folder, seed)
    job, counts = race.begin(), {}
    for name in race.dice.sample(NAMES, 3):
        absent = [it for it in KEYS if it not in {row[0] for row in race.tables[name]}]
        keys = ", ".join(map(str, absent))
        found = job.sql(f"UPDATE {name} SET a = 0 WHERE id + 0 IN ({keys})").to_arrow()
        counts[name] = absent, found["rows"][0].as_py()
        race.overtake(["append"], 3)
    try:
        job.commit()
    except ll.ConflictError:
        assert not race.opens_first or any(len(it) > 1 for it in race.commits)
        return

    def holds_in(tables):
        count = lambda name, keys: sum(row[0] in keys for row in tables[name])  # noqa: E731
        return all(count(name, keys) == told for name, (keys, told) in counts.items())

    assert any(holds_in(after(race.tables, before)) for before, _ in race.places()), race.commits
