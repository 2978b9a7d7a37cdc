"""What a transaction learns from the count of a statement."""

import contextlib

import ledgerline as ll
from conftest import SCHEMA, ids, rows

from known_issues import known


@known("a count does not tie later tables to its snapshot")
def test_a_delete_by_a_count_spares_later_rows(lake):
    orders, lines = (lake.create_table(name, SCHEMA) for name in ("orders", "lines"))
    with contextlib.suppress(ll.ConflictError), lake.transaction() as transaction:
        updated = transaction.sql("UPDATE orders SET kg = 1 WHERE id = 7").to_arrow()
        orders.append(rows(7))
        lines.append(rows(7))
        if not updated["rows"][0].as_py():
            transaction.sql("DELETE FROM lines WHERE id = 7")
    assert ids(lines.scan()) == [7]
