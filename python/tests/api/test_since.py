"""`since=` refuses a write if one of its keys has changed, in whatever way, and only then."""

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, ids, rows

# More rows than an append lists the keys of. Their bounds take in 7 and 9.
MANY = range(0, 6000, 2)


def imported(lake, table, new, tmp_path):
    (tmp_path / "outside").mkdir()
    pq.write_table(new, tmp_path / "outside" / "new.parquet")
    lake.import_files(table.name, tmp_path / "outside")


def beside_other_writes(lake, table, new, tmp_path):
    with lake.transaction() as transaction:
        transaction.table(table.name).upsert(rows(-5))
        transaction.table(table.name).append(new)


def beside_a_delete(lake, table, new, tmp_path):
    with lake.transaction() as transaction:
        transaction.table(table.name).append(new)
        transaction.table(table.name).delete("id = -1")


ADDS = {
    "append": lambda lake, table, new, tmp_path: table.append(new),
    "staged": lambda lake, table, new, tmp_path: table.commit(table.stage(new)),
    "import": imported,
    "beside an upsert": beside_other_writes,
    "beside a delete": beside_a_delete,
}


def in_a_transaction_that_has_read(lake, table, id, since):
    with lake.transaction() as transaction:
        transaction.table(table.name).scan().count()
        transaction.table(table.name).upsert(rows(id, depot="stale"), since=since)


WRITES = {
    "upsert": lambda lake, table, id, since: table.upsert(rows(id, depot="stale"), since=since),
    "delete": lambda lake, table, id, since: table.delete(keys=rows(id), since=since),
    "apply": lambda lake, table, id, since: table.apply(rows(id, depot="stale"), since=since),
    "after a read": in_a_transaction_that_has_read,
}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
@pytest.mark.parametrize("others", [(0, 20), MANY[:50], MANY], ids=["few", "some", "many"])
@pytest.mark.parametrize("add", ADDS.values(), ids=ADDS)
def test_since_sees_a_new_row_of_its_key_and_no_other(lake, table, tmp_path, add, others, write):
    seen = table.append(rows(-1, 9)).version
    add(lake, table, rows(7, *others), tmp_path)
    table.append(rows(-3))
    with pytest.raises(ll.ConflictError) as refused:
        write(lake, table, 7, seen)
    assert (refused.value.version, refused.value.reason) == (seen + 1, "same_key")
    assert table.get({"id": [7]}).to_arrow()["depot"].to_pylist() == ["oslo"]
    write(lake, table, 9, seen)
    write(lake, table, 7, seen + 1)


def test_since_finds_an_appended_key_after_it_was_compacted_and_checkpointed(folder, table):
    seen = table.append(rows(9)).version
    table.append(rows(7, *MANY))
    for id in range(10_000, 10_070):
        table.append(rows(id))
    table.compact()
    table = ll.open(folder).table(table.name)
    with pytest.raises(ll.ConflictError):
        table.upsert(rows(7), since=seen)
    table.upsert(rows(9), since=seen)


def test_a_batch_with_since_that_is_sent_again_is_a_replay(table):
    seen = table.append(rows(9)).version
    table.append(rows(*MANY))
    first, again = (table.upsert(rows(9), since=seen, writer="job", sequence=0) for _ in range(2))
    assert (again.version, again.replayed) == (first.version, True)


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_since_sees_an_overwrite_that_took_its_key_away(lake, write):
    table = lake.create_table("t", SCHEMA, key=["id"])
    seen = table.append(rows(1)).version
    table.overwrite(rows(2), where="depot = 'oslo'")
    with pytest.raises(ll.ConflictError):
        write(lake, table, 1, seen)
    assert ids(table.scan()) == [2]
