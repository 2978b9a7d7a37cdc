"""Each kind of write meets each kind of rival, before any one of the write's requests.

The judge is a lake in memory, where the write and the rival's steps are run one at a time in every
order. The race must end as one of those does, or with the write refused and nothing of it saved.
"""

import contextlib
import functools
import json
import os
import subprocess
import tempfile
import threading
import uuid
from collections.abc import Callable
from dataclasses import dataclass

import ledgerline as ll
from conftest import command, endpoint
from gateway import gateway

SETUP = """
    CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT) WITH (isolation = '{0}');
    CREATE TABLE s (id BIGINT, kg BIGINT) WITH (isolation = '{0}');
    INSERT INTO t VALUES (1, 10), (2, 20), (3, 30), (7, 70);
    INSERT INTO s VALUES (2, 21), (5, 45), (6, 60), (7, 75), (8, 80);
    CREATE VIEW light AS SELECT id, kg FROM s WHERE kg < 50;
    CREATE VIEW v AS SELECT id, kg FROM light"""
MERGE = """MERGE INTO t USING {0} ON t.id = {0}.id
    WHEN MATCHED THEN UPDATE SET kg = {0}.kg WHEN NOT MATCHED THEN INSERT *"""
ROWS = [{"id": 2, "kg": 22}, {"id": 9, "kg": 99}]


@dataclass(frozen=True)
class Write:
    """SQL, a call on the table `t`, or the arguments of the command."""

    sql: str | None = None
    call: Callable | None = None
    line: tuple = ()
    # The source of a write that only adds its rows.
    adds_from: str | None = None


def in_transaction(isolation, *statements):
    def call(lake):
        with lake.transaction(isolation) as transaction:
            for statement in statements:
                transaction.sql(statement)

    return call


def on_t(method, *arguments, **options):
    return lambda lake: getattr(lake.table("t"), method)(*arguments, **options)


def from_source(source):
    return {
        f"insert from {source}": Write(
            f"INSERT INTO t SELECT id, kg FROM {source} WHERE id = 5", adds_from=source
        ),
        f"upsert from {source}": Write(
            f"INSERT OR REPLACE INTO t SELECT id, kg FROM {source}", adds_from=source
        ),
        f"transaction that upserts from {source}": Write(
            f"BEGIN; INSERT OR REPLACE INTO t SELECT id, kg FROM {source}; COMMIT", adds_from=source
        ),
        f"overwrite from {source}": Write(f"INSERT OVERWRITE t SELECT id, kg FROM {source}"),
        f"replace from {source}": Write(
            f"CREATE OR REPLACE TABLE t AS SELECT id, kg FROM {source}"
        ),
        f"delete by {source}": Write(f"DELETE FROM t WHERE id NOT IN (SELECT id FROM {source})"),
        f"update from {source}": Write(
            f"UPDATE t SET kg = {source}.kg FROM {source} WHERE t.id = {source}.id"
        ),
        f"merge from {source}": Write(MERGE.format(source)),
        f"sync from {source}": Write(
            MERGE.format(source) + " WHEN NOT MATCHED BY SOURCE THEN DELETE"
        ),
        f"serializable transaction by {source}": Write(
            call=in_transaction(
                "serializable",
                f"UPDATE t SET kg = (SELECT count(*) FROM {source}) WHERE id = 1",
                f"DELETE FROM t WHERE id IN (SELECT id FROM {source})",
            )
        ),
    }


WRITES = {
    "append": Write(call=on_t("append", ROWS[1:])),
    "upsert": Write(call=on_t("upsert", ROWS)),
    "apply": Write(
        call=on_t("apply", [row | {"gone": row["id"] == 2} for row in ROWS], deleted="gone")
    ),
    "delete": Write(call=on_t("delete", "kg < 25")),
    "delete by key": Write(call=on_t("delete", keys={"id": [2, 5]})),
    "update": Write(call=on_t("update", {"kg": "kg + 1"}, "kg < 50")),
    "overwrite": Write(call=on_t("overwrite", ROWS)),
    "commit": Write(call=lambda lake: (t := lake.table("t")).commit([t.stage(ROWS[1:])])),
    "restore": Write(call=on_t("restore", version=0)),
    "append a file": Write(line=("append", "t", ROWS[1:])),
    "upsert a file": Write(line=("upsert", "t", ROWS)),
    "replace from itself": Write(
        "CREATE OR REPLACE TABLE t AS SELECT id, t.kg + s.kg AS kg FROM t JOIN s USING (id)"
    ),
    "create": Write("CREATE TABLE u AS SELECT id, t.kg + v.kg AS kg FROM t JOIN v USING (id)"),
    **from_source("s"),
    **from_source("v"),
}

LIGHT = "CREATE OR REPLACE VIEW light AS SELECT id, kg FROM s WHERE kg < {}"
RIVALS = {
    "append": ["INSERT INTO t VALUES (4, 4)"],
    "upsert": ["INSERT OR REPLACE INTO t VALUES (2, 2), (5, 5)"],
    "update": ["UPDATE t SET kg = kg + 100 WHERE id < 3"],
    "overwrite": ["INSERT OVERWRITE t VALUES (2, 2), (4, 4)"],
    "replace": ["CREATE OR REPLACE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)"],
    "new column": ["ALTER TABLE t ADD COLUMN note TEXT"],
    "append to both": ["INSERT INTO s VALUES (4, 4)", "INSERT INTO t VALUES (4, 4)"],
    "append to both at once": [
        "BEGIN; INSERT INTO s VALUES (4, 4); INSERT INTO t VALUES (4, 4); COMMIT"
    ],
    "erase a key": ["DELETE FROM s WHERE id = 5", "DELETE FROM t WHERE id = 5"],
    "erase by a value": ["DELETE FROM s WHERE kg = 45", "DELETE FROM t WHERE kg = 45"],
    "erase at once": ["BEGIN; DELETE FROM s WHERE id = 2; DELETE FROM t WHERE id = 2; COMMIT"],
    "correct both at once": [
        "BEGIN; UPDATE s SET kg = 2 WHERE id = 2; UPDATE t SET kg = 2 WHERE id = 2; COMMIT"
    ],
    "next load": ["DELETE FROM s", LIGHT.format(50), "UPDATE t SET kg = kg + 100 WHERE id = 1"],
    "replace the source": [
        "CREATE OR REPLACE TABLE s AS SELECT 4::BIGINT AS id, 4::BIGINT AS kg",
        "INSERT INTO t VALUES (4, 4)",
    ],
    "rename a source's column": [
        "ALTER TABLE s RENAME COLUMN kg TO old",
        "INSERT INTO t VALUES (8, 8)",
    ],
    "widen a view": [LIGHT.format(90), "INSERT INTO t VALUES (8, 8)"],
    "narrow a view": [LIGHT.format(10), "INSERT OR REPLACE INTO t VALUES (2, 2)"],
    "drop a view": ["DROP VIEW light", "INSERT INTO t VALUES (8, 8)"],
    "skew": [
        """BEGIN ISOLATION LEVEL SERIALIZABLE;
        UPDATE s SET kg = (SELECT count(*) FROM t WHERE kg = 10) WHERE id = 2; COMMIT"""
    ],
}
# Only serializable tables promise to refuse these.
SKEWS = {"skew"}
# These name no key that a write adds, so it may land after them with the rows that it read before.
UNCLAIMED = {"erase by a value"}


def prepared(uri, isolation):
    lake = ll.open(uri, via="direct")
    lake.sql(SETUP.format(isolation))
    return lake


def state(lake):
    tables = {name: lake.table(name).scan().to_arrow().to_pylist() for name in lake.tables()}
    return json.dumps({name: sorted(rows, key=repr) for name, rows in tables.items()})


def is_saved(action, *arguments):
    try:
        action(*arguments)
    except (ll.ConflictError, ll.InvalidInputError, ll.NotFoundError):
        return False
    return True


def run(write, lake, frames=None):
    if write.line:
        getattr(lake.table(write.line[1]), write.line[0])(write.line[2])
    elif write.call:
        write.call(lake)
    else:
        lake.sql(write.sql, tables=frames)


def run_command(write, uri, url):
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(write.line[2:] and write.line[2], file)
        file.flush()
        line = [*write.line[:2], file.name] if write.line else ["sql", write.sql]
        done = subprocess.run(
            [command(), "--lake", uri, "--via", "direct", *line],
            env=os.environ | {"AWS_ENDPOINT_URL": url},
            capture_output=True,
        )
    return done.returncode == 0


@functools.cache
def serial(write_name, rival_name, reads_at, lands_at):
    """The end of a run in which the write comes after so many of the rival's steps, or never."""
    write, steps = WRITES[write_name], RIVALS[rival_name]
    with prepared("memory://", "write-serializable") as lake:
        frames, saved, outcomes = None, False, []
        for at in range(len(steps) + 1):
            if at == reads_at != lands_at:
                with contextlib.suppress(ll.InvalidInputError, ll.NotFoundError):
                    frames = {
                        write.adds_from: lake.sql(f"SELECT * FROM {write.adds_from}").to_arrow()
                    }
            if at == lands_at:
                saved = is_saved(run, write, lake, frames)
            outcomes += [is_saved(lake.sql, step) for step in steps[at : at + 1]]
        return saved, tuple(outcomes), state(lake)


def allowed(write_name, rival_name):
    places = range(len(RIVALS[rival_name]) + 1)
    orders = [(None, None), *((at, at) for at in places)]
    if WRITES[write_name].adds_from and rival_name in UNCLAIMED:
        orders += [(first, last) for last in places for first in range(last)]
    return {serial(write_name, rival_name, *order) for order in orders}


def race(write_name, rival_name, isolation, by_command, is_due):
    """The rival runs before the first request for which `is_due(number, method, path)`.

    Gives the end of the race, and the number of that request, or None if none was due.
    """
    write, uri = WRITES[write_name], f"s3://corvid/{uuid.uuid4().hex}"
    lock, requests, met, outcomes = threading.Lock(), [], [], []

    def let_rival_run():
        outcomes.extend(is_saved(lake.sql, step) for step in RIVALS[rival_name])

    def hook(method, path, forward):
        with lock:
            requests.append(path)
            if not met and is_due(len(requests), method, path):
                met.append(len(requests))
                let_rival_run()
        return forward()

    with prepared(uri, isolation) as lake, gateway(endpoint(), hook) as url:
        if write.line or (by_command and write.sql):
            saved = run_command(write, uri, url)
        else:
            with ll.open(uri, {"endpoint": url}, via="direct", hedge=False) as slow:
                saved = is_saved(run, write, slow)
        with lock:
            if not met:
                met.append(None)
                let_rival_run()
        return (saved, tuple(outcomes), state(lake)), met[0]
