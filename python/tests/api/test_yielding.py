"""A transaction that yields leaves every table as if it had come before those that it yields to."""

import ledgerline as ll
import pytest
from conftest import SCHEMA, rows


def depots(table):
    found = table.scan().to_arrow().sort_by("id")
    return list(zip(found["id"].to_pylist(), found["depot"].to_pylist(), strict=True))


# Which refusal it hears first may go by the tables' ids, so each table takes each part.
@pytest.fixture(params=[False, True])
def tables(request, lake):
    both = [lake.create_table(name, SCHEMA, key=["id"]) for name in "ab"]
    for table in both:
        table.append(rows(1))
    return sorted(both, key=lambda it: it._id, reverse=request.param)


@pytest.mark.parametrize("last", [5, 50])
@pytest.mark.parametrize("updates", [False, True])
def test_it_yields_an_appended_row(lake, table, last, updates):
    table.append(rows(1))
    with lake.transaction(on_conflict="yield") as job:
        if updates:
            job.table(table).update({"kg": 2}, "id = 1")
        else:
            job.table(table).scan().count()
        job.table(table).append(rows(*range(5, last + 1)))
        table.upsert(rows(5, depot="rome"))
    assert depots(table) == [(1, "oslo"), (5, "rome"), *((it, "oslo") for it in range(6, last + 1))]
    assert job.commits["shipments"].keys_dropped == 1


WRITES = {
    "upsert": lambda table, keys: table.upsert(rows(*keys, depot="job")),
    "partial": lambda table, keys: table.upsert({"id": keys, "depot": ["job"] * len(keys)}),
    "append": lambda table, keys: table.append(rows(*keys, depot="job")),
    "delete": lambda table, keys: table.delete(keys={"id": keys}),
}


@pytest.mark.parametrize("keys", [[1], [1, 2]])
@pytest.mark.parametrize("write", WRITES)
def test_it_yields_to_a_transaction_in_a_table_that_it_has_not_read(lake, tables, write, keys):
    read, unread = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"depot": "'job'"})
        WRITES[write](job.table(unread), keys)
        with lake.transaction() as stream:
            for table in tables:
                stream.table(table).upsert(rows(1, 9, depot="rome"))
    rest = [(2, "job")] if 2 in keys and write != "delete" else []
    assert depots(read) == [(1, "rome"), (9, "rome")]
    assert depots(unread) == [(1, "rome"), *rest, (9, "rome")]
    for table in tables:
        commit = job.commits[table.name]
        assert (commit.keys_dropped, commit.version) == (1, table.version())
    lake.verify()


def test_it_is_refused_if_it_can_yield_to_only_half_of_a_transaction(lake, tables):
    read, unread = tables
    job = lake.transaction(on_conflict="yield")
    job.table(read).update({"depot": "'job'"})
    job.table(unread).upsert(rows(1, depot="job"))
    with lake.transaction() as stream:
        stream.table(read).upsert(rows(1, depot="rome"))
        stream.table(unread).update({"depot": "'rome'"})
    with pytest.raises(ll.ConflictError):
        job.commit()
    assert depots(read) == depots(unread) == [(1, "rome")]


@pytest.mark.parametrize("column", ["depot", "unfilled"])
def test_a_partial_upsert_is_not_refused_because_it_yields_elsewhere(lake, folder, tables, column):
    read, unread = tables
    given = {"id": [1], "kg": [50]}
    if column == "unfilled":
        lake.sql(f"ALTER TABLE {unread.name} ADD COLUMN unfilled TEXT")
        given["depot"] = ["oslo"]
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": "kg + 1"})
        job.table(unread).upsert(given)
        read.upsert(rows(1))
        ll.open(folder).table(unread.name).upsert({"id": [1], column: ["rome"]})
    [found] = unread.scan().to_arrow().to_pylist()
    assert (found["kg"], found[column]) == (50, "rome")


def test_an_overwrite_passes_a_compaction_though_it_yields_elsewhere(lake, tables):
    read, other = tables
    other.append(rows(2))
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": "kg + 1"})
        job.table(other).overwrite(rows(3))
        read.upsert(rows(1))
        other.compact(effort="full")
    assert depots(other) == [(3, "oslo")]


def test_since_passes_other_keys_though_it_yields_elsewhere(lake, tables):
    read, other = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": "kg + 1"})
        job.table(other).upsert(rows(7, depot="job"), since=1)
        read.upsert(rows(1))
        other.append(rows(*range(2, 100, 2)))
    assert (7, "job") in depots(other)


@pytest.mark.parametrize(
    "ours, theirs",
    [
        (lambda table: table.upsert(rows(2)), lambda table: table.append(rows(2))),
        (lambda table: table.delete(keys={"id": [2]}), lambda table: table.append(rows(2))),
        (lambda table: table.append(rows(2)), lambda table: table.upsert({"id": [2], "kg": [1]})),
        (lambda table: table.append(rows(2)), lambda table: table.overwrite(rows(2))),
        (lambda table: table.upsert(rows(2)), lambda it: [it.upsert(rows(3)), it.append(rows(2))]),
    ],
)
def test_it_is_refused_if_an_append_keeps_it_from_coming_first_in_every_table(lake, ours, theirs):
    lake.create_table("read", SCHEMA, key=["id"]).append(rows(1))
    unread = lake.create_table("unread", SCHEMA, key=["id"])
    job = lake.transaction(on_conflict="yield")
    job.table("read").update({"kg": 7})
    ours(job.table("unread"))
    with lake.transaction() as rival:
        rival.table("read").upsert(rows(1))
        theirs(rival.table("unread"))
    with pytest.raises(ll.ConflictError):
        job.commit()
    assert unread.version() == rival.versions["unread"]


UNCLAIMED = {
    "overwrite": lambda table: table.overwrite(rows(2)),
    "overwrite and update": lambda table: (table.overwrite(rows(2)), table.update({"kg": 3})),
    "append beside since": lambda table: (
        table.delete(keys={"id": [1]}, since=1),
        table.append(rows(2)),
    ),
}
REMOVALS = {
    "delete by key": lambda table: table.delete(keys={"id": [2]}),
    "delete of the key": lambda table: table.delete("id = 2"),
    "delete of a range": lambda table: table.delete("id > 1"),
    "update": lambda table: table.update({"kg": 9}, "id > 1"),
}


def yield_beside(lake, tables, own, theirs):
    a, b = (table.name for table in tables)
    job = lake.transaction(on_conflict="yield")
    job.table(a).update({"kg": 7})
    own(job.table(b))
    with lake.transaction() as rival:
        rival.table(a).upsert(rows(1))
        theirs(rival.table(b))
    job.commit()
    return depots(tables[1])


@pytest.mark.parametrize("rival", REMOVALS)
@pytest.mark.parametrize("write", UNCLAIMED)
def test_new_rows_do_not_escape_a_transaction_that_was_yielded_to(lake, tables, write, rival):
    before = depots(tables[1])
    with pytest.raises(ll.ConflictError):
        yield_beside(lake, tables, UNCLAIMED[write], REMOVALS[rival])
    assert depots(tables[1]) == before


@pytest.mark.parametrize("key", [None, ["id"]])
def test_nor_do_rows_that_are_appended_beside_an_insert(lake, table, key):
    table.append(rows(1))
    other = lake.create_table("other", SCHEMA, key=key)
    job = lake.transaction(on_conflict="yield")
    job.table(table).update({"kg": 7})
    job.sql("INSERT INTO other (id) SELECT count(*) FROM other")
    job.table(other).append(rows(2))
    with lake.transaction() as rival:
        rival.table(table).upsert(rows(1))
        rival.table(other).delete("id = 2")
    with pytest.raises(ll.ConflictError):
        job.commit()


def test_an_overwrite_is_saved_if_the_other_transaction_names_other_keys(lake, tables):
    found = yield_beside(
        lake, tables, UNCLAIMED["overwrite"], lambda it: it.delete(keys={"id": [9]})
    )
    assert [key for key, _ in found] == [2]


def test_a_yield_comes_before_what_followed_the_transaction_that_it_yields_to(lake):
    for name in "abc":
        lake.create_table(name, SCHEMA, key=["id"]).append(rows(1))
    job = lake.transaction(on_conflict="yield")
    job.table("a").update({"kg": 7})
    for name in "bc":
        job.table(name).upsert(rows(1, depot="job"))
    for names in "ab", "bc":
        with lake.transaction() as rival:
            for name in names:
                rival.table(name).upsert(rows(1, depot=names))
    job.commit()
    assert depots(lake.table("b")) == depots(lake.table("c")) == [(1, "bc")]


@pytest.mark.parametrize("later", [[1, 2], [2], [2, 9]])
def test_once_it_yields_it_comes_before_every_later_write(lake, tables, later):
    read, unread = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": 7})
        job.table(unread).upsert(rows(1, 2, 3, depot="job"))
        with lake.transaction() as rival:
            for table in tables:
                rival.table(table).upsert(rows(1, depot="rome"))
        unread.upsert({"id": [1], "kg": [4]})
        unread.upsert(rows(*later, depot="later"))
    assert depots(unread)[1:3] == [(2, "later"), (3, "job")]


CLAIMED = {
    "upsert": lambda table: table.upsert(rows(2)),
    "upsert since": lambda table: table.upsert(rows(2), since=1),
    "read and append": lambda table: (table.scan().count(), table.append(rows(2))),
    "read and upsert": lambda table: (table.scan().count(), table.upsert(rows(2))),
}


@pytest.mark.parametrize("rival", ["delete of a range", "update"])
@pytest.mark.parametrize("write", CLAIMED)
def test_claimed_rows_do_not_escape_the_condition_of_a_rival(lake, tables, write, rival):
    with pytest.raises(ll.ConflictError):
        yield_beside(lake, tables, CLAIMED[write], REMOVALS[rival])
    assert depots(tables[1]) == [(1, "oslo")]


@pytest.mark.parametrize(
    "rival",
    [
        lambda table: table.upsert(rows(9)),
        lambda table: table.upsert({"id": [9], "kg": [1]}),
        lambda table: table.append(rows(9)),
        lambda table: table.delete(keys={"id": [9]}),
        lambda table: (table.scan().count(), table.upsert(rows(9))),
    ],
)
@pytest.mark.parametrize("write", CLAIMED)
def test_they_are_saved_beside_a_rival_that_names_other_keys(lake, tables, write, rival):
    assert (2, "oslo") in yield_beside(lake, tables, CLAIMED[write], rival)


@pytest.mark.parametrize("write", CLAIMED)
def test_and_beside_the_condition_of_a_write_that_is_no_rival(lake, tables, write):
    found = yield_beside(lake, tables, CLAIMED[write], lambda _: tables[1].delete("id > 5"))
    assert (2, "oslo") in found


# Each write shares a key with the one before it, and only the last has the job's key 3.
CHAINS = {
    "in the unread table": [([1], [2, 7]), ([], [7, 3])],
    "with nothing yielded there": [([1], [7]), ([], [7, 3])],
    "through a third write": [([1], [2, 7]), ([], [7, 8]), ([], [8, 3])],
    "in the read table": [([1, 7], [2]), ([7], [3])],
    "after a write of one table": [([1, 7], []), ([7], [3])],
}


@pytest.mark.parametrize("chain", CHAINS)
def test_a_yield_takes_no_half_of_a_write_that_follows_its_rival(lake, tables, chain):
    read, unread = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": 9})
        job.table(unread).upsert(rows(2, 3, 4, depot="job"))
        for write in CHAINS[chain]:
            with lake.transaction() as other:
                for table, keys in zip(tables, write, strict=True):
                    if keys:
                        other.table(table).upsert(rows(*keys, depot="later"))
    assert {(3, "later"), (4, "job")} <= set(depots(unread))


@pytest.mark.parametrize("has_its_key", [False, True])
def test_an_update_that_follows_its_rival_refuses_it_only_by_a_key(lake, tables, has_its_key):
    read, unread = tables
    job = lake.transaction(on_conflict="yield")
    job.table(read).update({"kg": 9})
    job.table(unread).upsert(rows(1, depot="job"))
    with lake.transaction() as rival:
        rival.table(read).upsert(rows(1))
        rival.table(unread).upsert(rows(7))
    unread.update({"depot": "'later'"}, "id IN (1, 7)" if has_its_key else "id = 7")
    if has_its_key:
        with pytest.raises(ll.ConflictError):
            job.commit()
    else:
        job.commit()
    assert depots(unread) == [(1, "later" if has_its_key else "job"), (7, "later")]


def test_a_yield_comes_before_what_follows_its_rival_in_a_third_table(lake, tables):
    read, unread = tables
    third = lake.create_table("third", SCHEMA, key=["id"])
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": 9})
        job.table(unread).upsert(rows(1, depot="job"))
        for table in tables:
            with lake.transaction() as other:
                for it in table, third:
                    other.table(it).upsert(rows(1, depot="later"))
    assert depots(unread) == [(1, "later")]


def test_a_yield_takes_no_half_of_an_overwrite_that_follows_its_rival(lake, tables):
    read, unread = tables
    with pytest.raises(ll.ConflictError), lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": 9})
        job.table(unread).upsert(rows(1, depot="job"))
        with lake.transaction() as rival:
            rival.table(read).upsert(rows(1))
            rival.table(unread).upsert(rows(7))
        unread.overwrite(rows(1, 7, depot="later"))
    assert depots(unread) == [(1, "later"), (7, "later")]


def test_one_that_never_has_to_yield_comes_last_where_it_has_not_read(lake, tables):
    read, unread = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": 9})
        job.table(unread).upsert(rows(1, depot="job"))
        unread.upsert(rows(1, depot="rome"))
    assert depots(unread) == [(1, "job")]


@pytest.mark.parametrize("when", ["before its read", "before its write", "after its write"])
@pytest.mark.parametrize("is_opened", [False, True])
def test_it_gives_up_a_key_only_to_a_write_that_surely_came_later(folder, tables, is_opened, when):
    read, unread = tables

    def stream(now):
        for table in tables * (now == when):
            table.upsert(rows(1, depot="rome"))

    job = ll.open(folder).transaction(on_conflict="yield")
    stream("before its read")
    if is_opened:
        job.table(unread.name)
    job.table(read.name).update({"kg": 9})
    stream("before its write")
    job.table(unread.name).upsert(rows(1, 2, depot="job"))
    stream("after its write")
    read.upsert(rows(1))
    if when == "before its write" and not is_opened:
        with pytest.raises(ll.ConflictError):
            job.commit()
    else:
        job.commit()
        assert depots(unread) == [(1, "job" if when == "before its read" else "rome"), (2, "job")]


@pytest.mark.parametrize(("where", "is_saved"), [("kg > 50", False), ("kg > 500", True)])
def test_its_own_new_rows_do_not_escape_a_later_condition(lake, table, where, is_saved):
    table.append(rows(1, 2))
    job = lake.transaction(on_conflict="yield")
    job.table(table).update({"kg": 99})
    table.upsert(rows(1))
    table.delete(where)
    if is_saved:
        job.commit()
    else:
        with pytest.raises(ll.ConflictError):
            job.commit()
    assert table.scan(where="kg = 99").count() == is_saved


@pytest.mark.parametrize(("yields", "kg"), [(False, 50), (True, 10)])
def test_a_whole_row_overrules_its_partial_upsert_only_if_it_yields(lake, tables, yields, kg):
    read, unread = tables
    with lake.transaction(on_conflict="yield") as job:
        job.table(read).update({"kg": "kg + 1"})
        job.table(unread).upsert({"id": [1], "kg": [50]})
        if yields:
            read.upsert(rows(1))
        unread.upsert(rows(1, depot="late"))
    assert unread.scan().to_arrow().to_pylist() == [{"id": 1, "depot": "late", "kg": kg}]


@pytest.mark.parametrize("writes_source", [False, True])
def test_it_follows_a_write_from_before_one_that_it_has_read(lake, tables, writes_source):
    read, unread = tables
    source = lake.create_table("source", SCHEMA, key=["id"])
    with lake.transaction(on_conflict="yield") as job:
        for table in (read, unread, source):
            job.table(table)
        assert depots(job.table(read)) == depots(read)
        unread.upsert(rows(1, depot="older"))
        source.upsert(rows(1, depot="newer"))
        assert depots(job.table(source)) == [(1, "newer")]
        read.upsert(rows(1, depot="rome"))
        for table in (read, unread, *[source] * writes_source):
            job.table(table).upsert(rows(1, depot="job"))
    assert (depots(read), depots(unread)) == ([(1, "rome")], [(1, "job")])


@pytest.mark.parametrize(("where", "is_saved"), [("id >= 100", True), ("kg = 7", False)])
def test_a_row_that_an_upsert_is_laid_over_keeps_its_key(lake, tables, where, is_saved):
    read, unread = tables
    unread.append(rows(100))
    job = lake.transaction(on_conflict="yield")
    mine = [job.table(read), job.table(unread)]
    mine[0].update({"kg": "kg + 1"}, "id = 1")
    mine[1].upsert({"id": [1], "depot": ["job"]})
    read.upsert(rows(1, depot="rome"))
    unread.upsert({"id": [1], "kg": [7.0]})
    unread.delete(where)
    if is_saved:
        job.commit()
        assert unread.scan().to_arrow().to_pylist() == [{"id": 1, "depot": "job", "kg": 7.0}]
    else:
        with pytest.raises(ll.ConflictError):
            job.commit()
