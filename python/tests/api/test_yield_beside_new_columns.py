"""A transaction that yields keeps the values of the columns that it adds, or is refused."""

import contextlib

import ledgerline as ll
import pytest
from conftest import rows


@pytest.mark.parametrize("has_read", [True, False])
def test_an_upsert_that_never_knew_a_column_does_not_erase_it(
    lake: ll.Lake, table: ll.Table, has_read: bool
) -> None:
    table.append(rows(1, 2))
    other = lake.create_table("other", table.schema, key=["id"])
    other.append(rows(1))
    job = lake.transaction(on_conflict="yield")
    own = job.table("shipments")
    job.table("other").update({"kg": "kg + 1"})
    if has_read:
        own.scan().count()
    own.upsert({"id": [1, 2], "score": [7, 8]}, merge_schema=True)
    other.upsert(rows(1, depot="rome"))
    table.upsert(rows(1, depot="rome"))
    with contextlib.suppress(ll.ConflictError):
        job.commit()
    found = sorted(
        (it["id"], it["depot"], it.get("score")) for it in table.scan().to_arrow().to_pylist()
    )
    # In either order, the stream's upsert leaves `score` out, and so the row has it.
    saved, refused = [(1, "rome", 7), (2, "oslo", 8)], [(1, "rome", None), (2, "oslo", None)]
    assert found == (saved if job.commits else refused)
