import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, run_json

ROWS = 100_000


@pytest.mark.parametrize(
    ("statement", "deleted"),
    [
        ("DELETE FROM t WHERE kg < 4", 30_000),
        ("UPDATE t SET kg = 0 WHERE kg < 4", 30_000),
        (
            "MERGE INTO t USING (VALUES (1), (5)) s (kg) ON t.kg = s.kg WHEN MATCHED THEN DELETE",
            20_000,
        ),
        ("INSERT OVERWRITE t VALUES (1)", 90_000),
    ],
)
def test_history_counts_the_rows_that_a_large_write_took(lake, folder, statement, deleted):
    table = lake.create_table("t", pa.schema([("kg", pa.int64())]))
    table.append({"kg": [row * 7 % 10 for row in range(ROWS)]})
    table.delete("kg = 0")
    lake.sql(statement)
    expected = [deleted, 10_000, 0, 0]
    assert [entry.rows_deleted for entry in ll.open(folder).table("t").history()] == expected
    assert [it["rows_deleted"] for it in run_json("--lake", folder, "history", "t")] == expected


def test_a_new_table_has_no_changes(lake):
    for name in "abcde":
        assert lake.create_table(name, SCHEMA).changes(0).to_arrow().num_rows == 0
