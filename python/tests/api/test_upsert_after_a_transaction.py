"""A writer whose own last commit was a transaction hears of a reused name."""

import uuid

import ledgerline as ll
from conftest import SCHEMA, rows


def test_a_partial_upsert_is_made_again(shared_cluster):
    uri = f"s3://corvid/{uuid.uuid4().hex}"
    lake, other = ll.open(uri), ll.open(uri)
    table, log = (lake.create_table(name, SCHEMA, key=["id"]) for name in ("t", "log"))
    for turn in range(5):
        table.upsert(rows(1))
        with lake.transaction() as job:
            job.table(table).upsert([{"id": 1, "kg": 2}])
            job.table(log).append(rows(turn))
        other.sql(f"ALTER TABLE t RENAME COLUMN kg TO kg{turn}, ADD COLUMN kg DOUBLE")
        table.upsert([{"id": 1, "kg": 3}])
    [found] = table.scan().to_arrow().to_pylist()
    assert found == {"id": 1, "depot": "oslo", "kg": 3} | {f"kg{turn}": 2 for turn in range(5)}
