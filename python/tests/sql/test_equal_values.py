"""Values that match in a join or a group, though they are not equal or not the same."""

import pytest

TABLES = """
    CREATE TABLE stock (id INT, lot TEXT, bin TEXT);
    INSERT INTO stock VALUES (1, NULL, NULL), (2, 'x', 'A'), (3, NULL, 'B'), (4, 'y', NULL);
    CREATE TABLE gone (lot TEXT, bin TEXT);
    INSERT INTO gone VALUES (NULL, NULL), ('x', 'A'), ('y', NULL);
    CREATE TABLE below AS SELECT -0e0 AS degrees;
    CREATE TABLE above AS SELECT 0e0 AS degrees"""
SAME_LOT = "gone g ON s.lot IS NOT DISTINCT FROM g.lot"
BOTH = "(SELECT * FROM below UNION ALL SELECT * FROM above) z"


def column(lake, query):
    return sorted(lake.sql(query).to_arrow().column(0).to_pylist())


@pytest.fixture(autouse=True)
def tables(lake):
    lake.sql(TABLES)


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
def test_two_nulls_are_not_equal_after_a_join_that_matches_nulls(lake, join):
    assert column(lake, f"SELECT id FROM stock s {join} {SAME_LOT} WHERE s.bin = g.bin") == [2]


def test_nor_for_a_delete_through_a_view(lake):
    lake.sql(f"""CREATE VIEW pairs AS
        SELECT id, s.bin AS a, g.bin AS b FROM stock s JOIN {SAME_LOT};
        DELETE FROM stock WHERE id IN (SELECT id FROM pairs WHERE a = b)""")
    assert column(lake, "SELECT id FROM stock") == [1, 3, 4]


@pytest.mark.parametrize("clause", ["WHERE", "AND"])
@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_a_condition_on_one_zero_is_not_put_to_the_other(lake, join, clause):
    query = f"""SELECT count(a.degrees) FROM below b {join} above a ON b.degrees = a.degrees
        {clause} b.degrees::TEXT LIKE '-%'"""
    assert column(lake, query) == [1]


def test_nor_does_it_split_a_group_of_zeros(lake):
    counted = f"SELECT degrees, count(*) OVER (PARTITION BY degrees) AS n FROM {BOTH}"
    assert column(lake, f"SELECT n FROM ({counted}) y WHERE degrees::TEXT LIKE '-%'") == [2]
    grouped = f"SELECT count(*) FROM {BOTH} GROUP BY degrees HAVING degrees::TEXT"
    assert column(lake, f"{grouped} LIKE '-%' UNION ALL {grouped} NOT LIKE '-%'") == [2]
