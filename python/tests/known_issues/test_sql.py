"""Valid SQL that is refused. journal/bugs/valid-queries-that-are-refused.md has the rest."""

import ledgerline as ll

from known_issues import known


@known("it cannot be parsed", ll.InvalidInputError)
def test_an_in_list_may_start_with_a_subquery(lake):
    assert lake.sql("SELECT 2 IN ((SELECT 1), 2) AS is_in").to_arrow()["is_in"].to_pylist() == [
        True
    ]


@known("it says `public`, which names no table", ll.NotFoundError)
def test_the_information_schema_gives_a_name_that_can_be_queried(lake, table):
    query = "SELECT table_schema FROM information_schema.tables WHERE table_name = 'shipments'"
    (schema,) = lake.sql(query).to_arrow()["table_schema"].to_pylist()
    assert len(lake.sql(f'SELECT * FROM "{schema}".shipments').to_arrow()) == 0
