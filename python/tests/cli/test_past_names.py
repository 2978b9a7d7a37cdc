import pytest
from conftest import ids, rows, run_json


@pytest.mark.parametrize(
    "change",
    [
        "DROP TABLE shipments",
        "ALTER TABLE shipments RENAME TO loads",
        "DROP TABLE shipments; CREATE TABLE shipments (other INT)",
        "ALTER TABLE shipments RENAME TO loads; DROP TABLE loads",
    ],
)
def test_a_time_or_a_pin_finds_a_table_by_the_name_that_it_had(lake, folder, table, change):
    then = table.append(rows(1, 2)).timestamp
    lake.snapshot().pin("audit", 3600)
    table.append(rows(3))
    lake.sql(change)
    for when in ["--as-of", then.isoformat()], ["--pin", "audit"]:
        for words in ["scan", "--count"], ["describe"]:
            assert run_json("--lake", folder, *words, "shipments", *when)["rows"] == 2
    assert ids(table.scan(as_of=then)) == [1, 2]


def test_a_renamed_table_is_restored_by_the_name_that_it_had(lake, folder, table):
    then = table.append(rows(1, 2)).timestamp
    table.append(rows(3))
    lake.rename_table("shipments", "loads")
    run_json("--lake", folder, "restore", "shipments", "--as-of", then.isoformat())
    assert ids(lake.table("loads").scan()) == [1, 2]
