"""Changes by key, against DuckDB's `INSERT OR REPLACE` and `DELETE` in version order."""

import random
from concurrent.futures import ThreadPoolExecutor

import duckdb
import ledgerline as ll
import pyarrow as pa
import pytest
from conftest import SCHEMA, Server, ids, rows
from pyiceberg.catalog.rest import RestCatalog

KEYS = [["id"], ["depot"], ["depot", "id"]]


def listed(table):
    return sorted(tuple(row.values()) for row in table.select(SCHEMA.names).to_pylist())


class Race:
    """A table, and the same table in DuckDB, as it was at each version."""

    def __init__(self, lake, key, seed):
        self.lake, self.key, self.chance = lake, key, random.Random(seed)
        partitions = self.chance.choice([[], ["depot"], ["bucket(2, id)"]])
        self.table = lake.create_table("t", SCHEMA, key=key, partition_by=partitions)
        self.oracle = duckdb.connect()
        columns = "id BIGINT, depot TEXT, kg DOUBLE"
        self.oracle.execute(f"CREATE TABLE t ({columns}, PRIMARY KEY ({', '.join(key)}))")
        self.versions = {0: []}

    def some_rows(self, distinct):
        draw = self.chance.randrange
        made = [(draw(12), f"depot {draw(9)}", float(draw(100))) for _ in range(draw(1, 8))]
        return list({self.key_of(row): row for row in made}.values()) if distinct else made

    def key_of(self, row):
        return tuple(row[SCHEMA.names.index(name)] for name in self.key)

    def expect(self, changes):
        for row, is_gone in changes:
            if is_gone:
                where = " AND ".join(f"{name} = ?" for name in self.key)
                self.oracle.execute(f"DELETE FROM t WHERE {where}", self.key_of(row))
            else:
                self.oracle.execute("INSERT OR REPLACE INTO t VALUES (?, ?, ?)", row)

    def write(self, table, sql):
        way = self.chance.choice(["upsert", "upsert", "sql", "keys", "apply", "update", "delete"])
        made = self.some_rows(distinct=way in ("upsert", "sql"))
        frame = pa.table(list(map(list, zip(*made, strict=True))), schema=SCHEMA)
        gone = [way == "keys" or (way == "apply" and self.chance.random() < 0.4) for _ in made]
        low = self.chance.randrange(100)
        where = f"kg BETWEEN {low} AND {low + 20}"
        match way:
            case "upsert":
                table.upsert(frame)
            case "sql":
                sql(f"INSERT OR REPLACE INTO t VALUES {', '.join(map(str, made))}")
            case "keys":
                table.delete(keys=frame.select(self.key))
            case "apply":
                table.apply(frame.append_column("gone", pa.array(gone)), deleted="gone")
            case "update":
                table.update({"kg": "kg + 1"}, where=where)
                return self.oracle.execute(f"UPDATE t SET kg = kg + 1 WHERE {where}")
            case "delete":
                sql(f"DELETE FROM t WHERE {where}")
                return self.oracle.execute(f"DELETE FROM t WHERE {where}")
        return self.expect(zip(made, gone, strict=True))

    def step(self):
        draw = self.chance.random()
        if draw < 0.08:
            self.table.compact(effort=self.chance.choice(["normal", "full"]))
        elif draw < 0.14:
            version = self.chance.choice(list(self.versions))
            self.table.restore(version)
            self.oracle.execute("DELETE FROM t")
            self.expect((row, False) for row in self.versions[version])
        elif draw < 0.4:
            with self.lake.transaction() as transaction:
                for _ in range(3):
                    self.write(transaction.table("t"), transaction.sql)
        else:
            self.write(self.table, self.lake.sql)
        now = sorted(self.oracle.sql("FROM t").fetchall())
        for version in range(len(self.versions), self.table.version() + 1):
            self.versions[version] = now
        return now


@pytest.mark.parametrize("key", KEYS, ids="+".join)
@pytest.mark.parametrize("seed", [1, 2])
def test_every_reader_of_every_version_agrees_with_duckdb(lake, folder, key, seed):
    race = Race(lake, key, seed)
    with Server("--lake", folder, "iceberg", "--listen", "127.0.0.1:0") as server:
        catalog = RestCatalog("lake", uri=server.url)
        for step in range(40):
            expected = race.step()
            if step % 4 == 0:
                assert listed(catalog.load_table("default.t").scan().to_arrow()) == expected
    replayed = set()
    for version, expected in race.versions.items():
        scan = race.table.scan(version=version)
        assert (listed(scan.to_arrow()), scan.count()) == (expected, len(expected))
        heavy = [row[2] for row in expected if row[2] > 50]
        query = f"SELECT kg FROM t VERSION AS OF {version} WHERE kg > 50"
        assert sorted(lake.sql(query).to_arrow()["kg"].to_pylist()) == sorted(heavy)
        assert race.table.scan(where="kg > 50", version=version).count() == len(heavy)
        for change in race.table.changes(max(version - 1, 0), version).to_arrow().to_pylist():
            is_new = change["_change_type"] in ("insert", "update_postimage")
            (replayed.add if is_new else replayed.remove)(tuple(change.values())[:3])
        assert sorted(replayed) == expected
    each = [
        race.table.changes(version - 1, version).to_arrow() for version in race.versions if version
    ]
    together = race.table.changes(0).to_arrow()
    assert together["_commit_version"].to_pylist() == sorted(
        together["_commit_version"].to_pylist()
    )
    order = [(name, "ascending") for name in together.column_names]
    assert together.sort_by(order) == pa.concat_tables(each).sort_by(order)
    race.table.verify()


def test_racing_changes_are_all_saved_and_give_the_rows_of_version_order(lake, folder):
    table = lake.create_table("t", SCHEMA, key=["id"])

    def stream(number):
        own, saved = ll.open(folder), []
        for step in range(10):
            depot = f"{number}.{step}"
            if step % 2:
                commit = own.table("t").upsert(rows(1, 2, depot=depot))
                assert commit.rows_removed is None
                saved.append((commit.version, depot))
            else:
                sql = f"INSERT OR REPLACE INTO t VALUES (1, '{depot}', 0), (2, '{depot}', 0)"
                saved.append((own.sql(sql).to_arrow()["version"][0].as_py(), depot))
        return saved

    with ThreadPoolExecutor(4) as pool:
        saved = dict(commit for commits in pool.map(stream, range(4)) for commit in commits)
    assert len(saved) == 40
    for version, depot in saved.items():
        assert table.scan(version=version).to_arrow()["depot"].to_pylist() == [depot] * 2


def test_only_a_statement_that_reads_its_target_is_refused(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    table.append(rows(1))
    with lake.transaction() as transaction:
        transaction.sql("INSERT OR REPLACE INTO t VALUES (1, 'rome', 1)")
        table.upsert(rows(1, depot="bern"))
    with pytest.raises(ll.ConflictError), lake.transaction() as transaction:
        transaction.sql("INSERT OR REPLACE INTO t SELECT id, depot, kg + 1 FROM t")
        assert listed(table.scan().to_arrow()) == [(1, "rome", 1)]
        table.upsert(rows(1, depot="riga"))
    assert listed(table.scan().to_arrow()) == [(1, "riga", 10)]


def test_since_gives_a_stale_writer_its_conflict_back(lake):
    table = lake.create_table("t", SCHEMA, key=["id"])
    seen = table.append(rows(1, 2, 3)).version
    table.upsert(rows(1))
    for write in [
        table.upsert,
        table.apply,
        lambda keys, since: table.delete(keys=keys, since=since),
    ]:
        with pytest.raises(ll.ConflictError, match="same key"):
            write(rows(1, 2), since=seen)
    with pytest.raises(ll.ConflictError), lake.transaction() as transaction:
        transaction.table("t").upsert(rows(1), since=seen)
    table.delete(keys=rows(2), since=seen)
    assert ids(table.scan()) == [1, 3]


@pytest.mark.parametrize(
    ("write", "words"),
    [
        (lambda t: t.delete(), "either"),
        (lambda t: t.delete("id = 1", keys=rows(1)), "either"),
        (lambda t: t.delete("id = 1", since=0), "since"),
        (lambda t: t.delete(keys={"depot": ["oslo"]}), "missing"),
        (lambda t: t.delete(keys=pa.table({"id": pa.array([None], pa.int64())})), "null"),
        (lambda t: t.delete(keys={"id": [1.5]}), "id"),
        (lambda t: t.apply(rows(1), deleted="gone"), "missing"),
        (lambda t: t.apply(rows(1), deleted="kg"), "true or false"),
        (lambda t: t.upsert(rows(1), since=-1), "since"),
        (lambda t: t.upsert(rows(1), since=9), "no version 9"),
    ],
)
def test_bad_input_changes_nothing(lake, write, words):
    table = lake.create_table("t", SCHEMA, key=["id"])
    table.append(rows(1))
    with pytest.raises(ll.InvalidInputError, match=words):
        write(table)
    assert table.version() == 1


def test_changes_come_with_only_some_columns_or_without_old_rows():
    rows = pa.table({"id": [1, 2], "kg": [1, 2], "note": ["a", "b"]})
    table = ll.open("memory://").create_table("t", rows.schema, key=["id"])
    version = table.append(rows).version
    table.upsert({"id": [1], "kg": [5], "note": ["c"]})
    table.delete(keys={"id": [2]})

    def changes(**options):
        found = table.changes(version, **options).to_arrow()
        return [tuple(row.values())[:-2] for row in found.to_pylist()]

    updated = [(1, 1, "update_preimage"), (1, 5, "update_postimage")]
    assert changes(columns=["kg"]) == [*updated, (2, 2, "delete")]
    assert changes(old_rows=False) == [(1, 5, "c", "upsert"), (2, None, None, "delete")]
    assert changes(old_rows=False, columns=[]) == [(1, "upsert"), (2, "delete")]
    with pytest.raises(ll.InvalidInputError, match="no column"):
        changes(columns=["kgs"])
