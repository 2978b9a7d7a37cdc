"""Sorts, groups and joins that DataFusion would leave out, for what it believes of their rows."""

import duckdb
import ledgerline as ll
import pytest

TABLES = """
    CREATE TABLE loads (id BIGINT NOT NULL, depot BIGINT NOT NULL, kg BIGINT, bay BIGINT);
    INSERT INTO loads VALUES (1, 1, NULL, 9), (2, 1, 5, 5), (3, 1, 7, 7);
    INSERT INTO loads VALUES (4, 2, NULL, 3), (5, 2, 1, 1), (6, 2, NULL, NULL);
"""
TOTALS = "(SELECT depot, sum(kg) AS total FROM loads GROUP BY depot)"
JOINED = f"{TOTALS} z JOIN loads l ON z.depot = l.depot"
BAYS = f"(SELECT z.depot, l.bay, count(*) AS n FROM {JOINED} GROUP BY z.depot, l.bay)"


def answer(script):
    lake = ll.open("memory://")
    lake.sql(TABLES)
    table = lake.sql(script).to_arrow()
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def check(script):
    oracle = duckdb.connect().execute("SET default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC'")
    assert answer(script) == oracle.execute(TABLES + script).fetchall()


@pytest.mark.parametrize(
    "script",
    [
        f"SELECT z.depot, l.bay, count(*) FROM {JOINED} GROUP BY 1, 2 ORDER BY 1, 2",
        f"SELECT DISTINCT z.depot, l.bay FROM {JOINED} ORDER BY 1, 2 DESC",
        """SELECT z.depot, bay, count(*) FROM (SELECT DISTINCT depot FROM loads) z
            JOIN loads USING (depot) GROUP BY 1, 2 ORDER BY 1, 2""",
        """SELECT place, bay, count(*)
            FROM (SELECT row_number() OVER (ORDER BY id) AS place FROM loads) z
            JOIN loads ON place = depot GROUP BY 1, 2 ORDER BY 1, 2""",
        """SELECT depot, bay, count(*) FROM (SELECT depot, unnest(bays) AS bay FROM
            (SELECT depot, array_agg(bay) AS bays FROM loads GROUP BY 1) z) y
            GROUP BY 1, 2 ORDER BY 1, 2""",
        f"SELECT DISTINCT depot FROM {BAYS} y ORDER BY 1",
        f"SELECT DISTINCT depot FROM (SELECT DISTINCT z.depot, l.bay FROM {JOINED}) y ORDER BY 1",
        f"SELECT count(*) FROM loads LEFT JOIN {BAYS} y ON y.depot = loads.depot",
        f"SELECT count(*) FROM loads JOIN {BAYS} y ON y.depot = loads.depot",
        f"SELECT count(*) FROM (SELECT depot, bay FROM {BAYS} y GROUP BY 1, 2) x",
        f"SELECT depot, sum(n) OVER (ORDER BY depot) FROM {BAYS} y ORDER BY 1",
        f"SELECT z.depot, count(DISTINCT l.bay) FROM {JOINED} GROUP BY 1 ORDER BY 1, 2",
        f"SELECT depot, sum(n) FROM {BAYS} y GROUP BY depot ORDER BY 1",
        f"SELECT depot, sum(n), max(bay) FROM {BAYS} GROUP BY depot ORDER BY 1",
        f"""WITH y AS {BAYS} SELECT depot, sum(n), (SELECT count(*) FROM y) FROM y
            GROUP BY depot ORDER BY 1""",
        f"WITH y AS {BAYS} SELECT count(*) FROM y LEFT JOIN y x ON x.depot = y.depot",
        f"""CREATE TABLE depots AS SELECT DISTINCT depot FROM {BAYS} y;
            SELECT * FROM depots ORDER BY 1""",
        f"""UPDATE loads SET kg =
            (SELECT count(*) FROM (SELECT depot, bay FROM {BAYS} y GROUP BY 1, 2) x);
            SELECT kg FROM loads""",
    ],
)
def test_groups_of_a_join_do_not_have_the_key_of_one_side(script):
    check(script)


def test_a_true_key_still_stands_for_the_columns_that_it_decides():
    found = answer(
        f"SELECT z.depot, total, l.bay FROM {JOINED} GROUP BY 1, 3 ORDER BY 1, 3 LIMIT 4"
    )
    assert found == [(1, 12, 5), (1, 12, 7), (1, 12, 9), (2, 1, 1)]


@pytest.mark.parametrize("sets", ["depot, ROLLUP (total)", "CUBE (depot, total)"])
def test_grouping_sets_tie_on_a_key_of_their_input(sets):
    check(f"""SELECT depot, sum(count(*)) OVER (ORDER BY depot) FROM {TOTALS} z
        GROUP BY {sets} HAVING count(*) > 0 ORDER BY 1, 2""")


@pytest.mark.parametrize("order", ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
@pytest.mark.parametrize(
    "window",
    [
        "max(kg) OVER (ORDER BY id)",
        "min(kg) OVER (ORDER BY id)",
        "max(kg) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "min(kg) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "count(kg) OVER (ORDER BY kg ROWS 2 PRECEDING)",
        "count(*) OVER (PARTITION BY depot ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)",
        "min(id) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)",
    ],
)
def test_running_extremes_and_counts_are_sorted_when_asked(window, order):
    check(f"SELECT {window} AS v FROM loads ORDER BY v {order}")


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "RIGHT JOIN"])
@pytest.mark.parametrize("sides", ["{bays} {join} {depots}", "{depots} {join} {bays}"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT d, b FROM {} ORDER BY 1, 2",
        "SELECT d, b, count(*) FROM {} GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT d, b, rank() OVER (ORDER BY d, b) FROM {} ORDER BY 1, 2",
    ],
)
def test_a_join_of_sorted_sides_is_not_sorted_by_both(query, sides, join):
    bays = "(SELECT depot, rank() OVER (ORDER BY bay) AS b FROM loads) x"
    depots = "(SELECT depot, rank() OVER (ORDER BY depot) AS d FROM loads) y"
    joined = sides.format(bays=bays, depots=depots, join=join)
    check(query.format(f"{joined} ON x.depot = y.depot"))


@pytest.mark.parametrize("rank", ["rank", "dense_rank"])
@pytest.mark.parametrize("ties", ["id", "id DESC", "id DESC LIMIT 2"])
@pytest.mark.parametrize(
    "groups",
    [
        "SELECT id, max(depot) AS most FROM loads GROUP BY id",
        "SELECT id, max(depot) AS most FROM loads GROUP BY id HAVING count(*) > 0",
        "SELECT DISTINCT ON (id) id, depot AS most FROM loads",
    ],
)
def test_a_rank_in_the_place_of_the_key_of_groups_has_ties(groups, ties, rank):
    check(f"SELECT {rank}() OVER (ORDER BY most) AS r, id FROM ({groups}) z ORDER BY r, {ties}")


STEPS = """WITH RECURSIVE steps AS (
    SELECT * FROM (VALUES (1, NULL, 2), (1, 2, NULL), (2, 2, 2), (3, 3, 3), (2, 2, 2)) v(a, b, c)
    UNION SELECT a + 1, c, b FROM steps WHERE a < 4)"""


@pytest.mark.parametrize(
    "script",
    [
        f"{STEPS} SELECT * FROM steps ORDER BY 1, 2, 3",
        f"SELECT ({STEPS} SELECT count(*) FROM steps)",
        f"""INSERT INTO loads {STEPS} SELECT 7, a, b, c FROM steps;
            SELECT * FROM loads ORDER BY 1, 2, 3, 4""",
        f"""WITH RECURSIVE rounds AS (SELECT 0 AS n UNION
                SELECT n + 1 FROM rounds, ({STEPS} SELECT * FROM steps) s WHERE b = 3 AND n < 3)
            SELECT * FROM rounds ORDER BY 1""",
    ],
)
def test_a_recursive_union_loses_no_row_after_two_that_hash_alike(script):
    check(script)
