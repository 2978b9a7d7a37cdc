"""A name stands for one table in a transaction or a snapshot, at whatever version."""

import pytest
from conftest import ids


@pytest.mark.parametrize("scope", ["transaction", "snapshot"])
def test_an_old_version_is_of_the_table_that_the_name_has_there(lake, scope):
    lake.sql("CREATE TABLE a AS SELECT 1 AS id; INSERT INTO a VALUES (2)")
    within = getattr(lake, scope)()
    assert ids(within.sql("SELECT * FROM a")) == [1, 2]
    lake.sql("ALTER TABLE a RENAME TO old; CREATE TABLE a AS SELECT 9 AS id")
    assert ids(within.sql("SELECT * FROM a VERSION AS OF 1")) == [1]
    assert ids(lake.sql("SELECT * FROM a VERSION AS OF 1")) == [9]
