"""Checks of an engine's UPDATE, DELETE and MERGE, against a plain model and beside rivals."""

import contextlib
import itertools
import random

import pyarrow as pa
import pytest
from conftest import SCHEMA, rows
from gateway import gateway
from pyarrow.fs import FileSelector

from engines import EngineError, is_load_or_commit

NUMBERS = itertools.count()
UPDATE = "UPDATE {t} SET kg = kg + 1 WHERE id IN (3, 4)"
DELETE = "DELETE FROM {t} WHERE id IN (3, 4)"
MERGE = """MERGE INTO {t} t USING (VALUES (3), (4), (50)) AS s(id) ON t.id = s.id
    WHEN MATCHED THEN UPDATE SET kg = t.kg + 1
    WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'riga', 7)"""


class Rivals:
    """Stands before the catalog. `each` acts before every request, and `last` before a commit."""

    each = last = None

    def __call__(self, method, path, forward):
        if is_load_or_commit(path) or path.endswith("/transactions/commit"):
            if self.each:
                self.each()
            if method == "POST" and self.last:
                rival, self.last = self.last, None
                rival()
        return forward()


@contextlib.contextmanager
def rivalled(catalog):
    rivals = Rivals()
    with gateway(catalog.url, rivals) as catalog.url:
        yield rivals


def contents(table):
    return sorted(tuple(row.values()) for row in table.scan().to_arrow().to_pylist())


def filled(lake, **options):
    """Its rows 0 to 9 lie in a compacted file and in carried ones, beside dead rows."""
    table = lake.create_table(f"rows{next(NUMBERS)}", SCHEMA, **options)
    for some in (0, 3, 90), (1, 2):
        table.append(rows(*some))
    table.compact()
    for some in (5, 91), (6, 4), (7, 8, 9):
        table.append(rows(*some))
    table.delete("id >= 90")
    return table, f"lake.default.{table.name}"


def check_against_a_model(engine, catalog, rivals, seed, **options):
    """Rivals append, change other rows and compact before each of the engine's requests."""
    dice, (table, name) = random.Random(seed), filled(catalog.lake, **options)
    model, fresh = {id: (depot, kg) for id, depot, kg in contents(table)}, itertools.count(1000)

    def put(write, id):
        write(rows(id, depot="bern"))
        model[id] = "bern", id * 10.0

    def meddle():
        put(table.append, next(fresh))
        if "key" in options:
            put(table.upsert, dice.choice([0, 1, 2]))
        if dice.random() < 0.3:
            table.compact()

    for turn in range(9):
        chosen = dice.sample([id for id in range(3, 30)], 8)
        there, listed = [id for id in chosen if id in model], ", ".join(map(str, chosen))
        rivals.each = meddle
        if turn % 3 == 0:
            # DuckDB 1.5 takes only one of these in a statement.
            values, deletes = ", ".join(f"({id})" for id in chosen), turn == 3
            action = "DELETE" if deletes else "UPDATE SET kg = t.kg * 2"
            engine.sql(f"""MERGE INTO {name} t USING (VALUES {values}) AS s(id) ON t.id = s.id
                WHEN MATCHED THEN {action} WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'riga', 7)""")
            model.update({id: ("riga", 7.0) for id in chosen if id not in there})
            for id in there:
                depot, kg = model.pop(id)
                model.update({} if deletes else {id: (depot, kg * 2)})
        elif turn % 3 == 1:
            engine.sql(f"UPDATE {name} SET kg = kg + 1, depot = 'turku' WHERE id IN ({listed})")
            model.update({id: ("turku", model[id][1] + 1) for id in there})
        else:
            engine.sql(f"DELETE FROM {name} WHERE id IN ({listed})")
            for id in there:
                del model[id]
        rivals.each = None
        expected = sorted((id, *values) for id, values in model.items())
        assert contents(table) == expected
        assert sorted(map(tuple, engine.sql(f"SELECT * FROM {name}"))) == expected
    table.verify()
    left = [path for path in objects(catalog, table) if "/foreign/" in path or "-deletes." in path]
    assert not [path for path in left if path.endswith(".parquet") and exists(catalog, path)]


def objects(catalog, table):
    home = catalog.load(table.name).location().removesuffix("/foreign").removeprefix("s3://")
    return [it.path for it in catalog.store().get_file_info(FileSelector(home, recursive=True))]


def exists(catalog, path):
    """A listing may lag."""
    with contextlib.suppress(FileNotFoundError):
        return catalog.store().open_input_file(path).size() > 0


def replace_column(table):
    table.drop_column("kg")
    table.add_column(pa.field("kg", pa.float64()))


def compact_and_update(table):
    table.compact(effort="full")
    table.update({"kg": "0"}, "id = 4")


def check_true_conflicts(engine, lake, rivals):
    keyed, every = {"key": ["id"]}, [UPDATE, DELETE, MERGE]
    for options, statements, rival in [
        (keyed, every, lambda table: table.upsert(rows(3, depot="bern"))),
        (keyed, every, lambda table: table.delete(keys={"id": [4]})),
        (keyed, [MERGE], lambda table: table.upsert(rows(50))),
        (keyed, [UPDATE], lambda table: table.overwrite(rows(3), where="id < 4")),
        (keyed, [DELETE], lambda table: table.restore(2)),
        (keyed, [UPDATE], replace_column),
        (keyed | {"isolation": "serializable"}, [DELETE], lambda table: table.append(rows(60))),
        ({}, every, compact_and_update),
        ({}, [DELETE], lambda table: table.delete("id = 3")),
        ({}, [MERGE], lambda table: table.update({"id": "50"}, "id = 9")),
    ]:
        for statement in statements:
            (table, name), left = filled(lake, **options), []

            def act(rival=rival, table=table, left=left):
                rival(table)
                left.append(contents(table))

            rivals.last = act
            with pytest.raises(EngineError, match=r"(?i)conflict|409|CommitFailed"):
                engine.sql(statement.format(t=name))
            assert [contents(table)] == left


def check_keys(engine, lake):
    table, name = filled(lake, key=["id"])
    before = contents(table)
    with pytest.raises(EngineError, match=r"duplicate key|400"):
        engine.sql(f"UPDATE {name} SET id = 5 WHERE id = 4")
    assert contents(table) == before
    engine.sql(f"UPDATE {name} SET id = 9 - id WHERE id IN (4, 5)")
    assert contents(table)[4:6] == [(4, "oslo", 50.0), (5, "oslo", 40.0)]
    engine.sql(f"DELETE FROM {name}")
    assert contents(table) == []


def check_statements_that_only_insert(engine, lake, rivals):
    merge = """MERGE INTO {} t USING (VALUES ({})) AS s(id) ON t.id = s.id AND t.depot = 'riga'
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'riga', 7)"""
    table, name = filled(lake, key=["id"], isolation="serializable")
    for statement in merge.format(name, 3), merge.format(name, "50), (50"):
        with pytest.raises(EngineError, match=r"duplicate key|400"):
            engine.sql(statement)
    rivals.last = lambda: table.append(rows(50))
    with pytest.raises(EngineError, match=r"(?i)conflict|409|CommitFailed"):
        engine.sql(merge.format(name, 50))
    table.configure(properties={"ledgerline.blind-appends": "true"})
    rivals.last = lambda: table.append(rows(51))
    engine.sql(f"INSERT INTO {name} VALUES (52, 'riga', 7)")
    assert [row[0] for row in contents(table)] == [*range(10), 50, 51, 52]


def check_a_serializable_source(engine, lake, rivals):
    (one, a), (other, b) = (filled(lake, key=["id"], isolation="serializable") for _ in range(2))
    update = f"UPDATE {a} SET kg = (SELECT kg FROM {b} WHERE id = 1) + 1 WHERE id = 1"
    rivals.last = lambda: other.update({"kg": "70"}, "id = 1")
    with pytest.raises(EngineError, match=r"(?i)conflict|409|CommitFailed"):
        engine.sql(update)
    assert contents(one)[1][2] == 10
    engine.sql(update)
    engine.sql(f"UPDATE {b} SET kg = 5")
    engine.sql(f"UPDATE {a} SET kg = kg + 1")
    assert contents(one)[1][2] == 72
    rivals.last = lambda: other.append(rows(60))
    with pytest.raises(EngineError):
        engine.sql(f"UPDATE {b} SET kg = 6")
    engine.sql(f"UPDATE {a} SET kg = kg + 1")


def check_a_row_that_is_superseded_stays_so(engine, lake):
    table, name = filled(lake, key=["id"])
    table.upsert(rows(3, 4, depot="bern"))
    engine.sql(UPDATE.format(t=name))
    table.compact()
    assert contents(table)[3:5] == [(3, "bern", 31.0), (4, "bern", 41.0)]
    assert len(contents(table)) == 10
