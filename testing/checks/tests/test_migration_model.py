"""The plain rows that long-lived writers are held to."""

from testing.checks.lake.migrations import Migrated


def after(*steps):
    plain = Migrated()
    for step in [["put", 1, {"note": 7, "memo": 8, "fare": 0.5}], *steps]:
        plain.take(step)
    return plain.rows()


def test_a_reused_name_is_a_new_column():
    rows = after(["rename", {"note": "old", "memo": None}], ["put", 1, {"note": None}])
    assert rows == [{"id": 1, "old": 7, "note": None, "memo": None, "fare": 0.5}]


def test_a_delete_goes_by_the_keys_present_name():
    remove = ["remove", {"id": 1, "trip": 2}]
    assert (len(after(remove)), len(after(["rekey", "trip"], remove))) == (0, 1)


def test_a_number_is_rounded_only_until_its_column_is_widened():
    put = ["put", 1, {"fare": 19.99}]
    assert after(put, ["widen"])[0]["fare"] == 19.989999771118164
    assert after(["widen"], put)[0]["fare"] == 19.99
