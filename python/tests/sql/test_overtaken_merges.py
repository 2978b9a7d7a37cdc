"""A merge meets a write that lands just before its own put."""

import os
import uuid

import ledgerline as ll
import pytest
from gateway import gateway

UPDATE = "THEN UPDATE SET units = t.units + s.units"
INSERT = "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.units)"
MERGE = "MERGE INTO t USING s ON t.id = s.id"
PLAIN = f"{MERGE} WHEN MATCHED {UPDATE} {INSERT}"
EITHER_WRITE = pytest.mark.parametrize("write", ["append", "upsert"])


@pytest.fixture
def overtaken(shared_cluster):
    """Runs a statement on t = {1} and s = {1, 2}, while key 2 comes. Gives the units of t."""

    def run(statement, write, key="BIGINT", source="BIGINT", one="1", two="2", comes=None):
        uri = f"s3://corvid/{uuid.uuid4().hex}"
        lake = ll.open(uri, via="direct")
        lake.sql(f"""
            CREATE TABLE t (id {key} PRIMARY KEY, units BIGINT); INSERT INTO t VALUES ({one}, 1);
            CREATE TABLE s (id {source}, units BIGINT);
            INSERT INTO s VALUES ({one}, 10), ({two}, 20);
            CREATE TABLE sold (id BIGINT); INSERT INTO sold VALUES (1), (2)""")
        due = [lake.sql(f"SELECT ({comes or two})::{key} AS id, 2 AS units").to_arrow()]

        def overtake(method, path, forward):
            if method == "PUT" and "/log/" in path and due:
                getattr(lake.table("t"), write)(due.pop())
            return forward()

        with (
            gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], overtake) as endpoint,
            ll.open(uri, {"endpoint": endpoint}, via="direct", hedge=False) as slow,
        ):
            slow.sql(statement)
        assert not due
        return lake.table("t").scan().to_arrow().sort_by("id")["units"].to_pylist()

    return run


@EITHER_WRITE
@pytest.mark.parametrize(
    "condition",
    [
        "s.id IN (SELECT id FROM sold)",
        "t.id IN (SELECT id FROM s)",
        "3 - s.id IN (SELECT id FROM s)",
        "t.units + 5 NOT IN (SELECT id FROM sold)",
        "EXISTS (SELECT 1 FROM sold WHERE sold.id = t.id)",
        "(SELECT count(*) FROM sold WHERE sold.id = s.id) = 1",
        "(SELECT max(id) FROM sold WHERE sold.id = t.units) > 0",
        "(SELECT count(*) FROM s) = 2",
    ],
)
def test_one_with_a_subquery_is_redone(overtaken, write, condition):
    assert overtaken(f"{MERGE} WHEN MATCHED AND {condition} {UPDATE} {INSERT}", write) == [11, 22]


@EITHER_WRITE
@pytest.mark.parametrize(
    "key, source",
    [
        *(("BIGINT", it) for it in ["DECIMAL(18, 0)", "DECIMAL(9, 2)", "DOUBLE", "UBIGINT"]),
        ("INT", "REAL"),
        ("DECIMAL(10, 0)", "DECIMAL(12, 2)"),
        ("DECIMAL(10, 2)", "DOUBLE"),
        ("TIMESTAMP", "TIMESTAMP(9)"),
        ("TIMESTAMP", "TIMESTAMPTZ"),
        ("DATE", "TIMESTAMP"),
    ],
)
def test_one_whose_source_has_a_wider_type_is_redone(overtaken, write, key, source):
    keys = ["'1969-01-01'", "'1969-01-02'"] if "TIME" in source else []
    assert overtaken(PLAIN, write, key, source, *keys) == [11, 22]


@EITHER_WRITE
def test_one_whose_source_is_sure_to_be_empty_is_redone(overtaken, write):
    merge = f"""MERGE INTO t USING (SELECT * FROM s WHERE false) s ON t.id = s.id {INSERT}
        WHEN NOT MATCHED BY SOURCE THEN UPDATE SET units = -t.units"""
    assert overtaken(merge, write) == [-1, -2]


@EITHER_WRITE
@pytest.mark.parametrize(
    "statement, options",
    [
        (f"{MERGE} WHEN MATCHED AND t.units = (SELECT min(units) FROM t) {UPDATE} {INSERT}", {}),
        ("UPDATE t SET id = 2", {}),
        (PLAIN, {"source": "DOUBLE", "two": "2.75", "comes": "3"}),
        (PLAIN, {"source": "DOUBLE", "two": str(2**53)}),
        (PLAIN, {"key": "TEXT", "one": "'1'", "two": "'2'"}),
    ],
    ids=["reads its table", "sets the key", "rounds", "vague float", "text as a number"],
)
def test_one_that_cannot_be_redone_doubles_no_key(overtaken, write, statement, options):
    with pytest.raises(ll.ConflictError, match="could not be redone"):
        overtaken(statement, write, **options)
