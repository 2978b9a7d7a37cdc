"""Clients that change rows through the Iceberg REST catalog, with DuckDB's own SQL.

DuckDB does not say which version it read. So each of its writes is replayed on the version just
before its own, and any change of those rows that it overlooked shows as a wrong row.
"""

import random
import re
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

import duckdb
import duckdb_extensions
import ledgerline as ll

from ..record import now
from . import rows
from .actors import Actor
from .client import Client, failure, new_tag
from .tables import ACCOUNTS, BANKS, COUNTERS, HOT, YARDS

Step = list[Any]
EXTENSIONS = ["httpfs", "avro", "iceberg"]
EXPIRED = re.compile("has expired|NoSuchKey|HTTP 404")
# DuckDB is refused a table that has had many transactions since it began, and told to begin again.
PASSING = re.compile(
    r"HTTP.? 50\d|_50\d|[Cc]onnect|Timeout|Failure|begin-again|put-the-time|clock-is"
    r"|Server returned nothing|Transferred a partial file"  # curl, when a connection is cut
)


def statement(name: str, tag: int, step: Step) -> str:
    """Where there are several ways to say it, any."""
    table = f"lake.default.{name}"
    if step[0] == "add":
        _, key, _, amount = step
        update = f"UPDATE {table} SET n = n + ({amount}), tag = {tag} WHERE id = {key}"
        merge = f"""MERGE INTO {table} t USING (VALUES ({key})) s(id) ON t.id = s.id
            WHEN MATCHED THEN UPDATE SET n = t.n + ({amount}), tag = {tag}"""
        return random.choice([update, merge])
    _, low, count, n = step
    new = f"SELECT id, {tag} AS tag, {n} AS n, 0 AS lane FROM range({low}, {low + count}) r(id)"
    merge = f"""MERGE INTO {table} t USING ({new}) s ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET tag = s.tag, n = s.n WHEN NOT MATCHED THEN INSERT BY NAME"""
    delete = f"DELETE FROM {table} WHERE {rows.in_range(low, count)}"
    return random.choice([merge, f"{delete}; INSERT INTO {table} BY NAME {new}"])


@contextmanager
def translated() -> Iterator[None]:
    """An error that has none of our names is a violation."""
    try:
        yield
    except duckdb.Error as error:
        if EXPIRED.search(str(error)):
            raise ll.ExpiredError(str(error)) from error
        if PASSING.search(str(error)):
            raise ll.UnavailableError(str(error)) from error
        raise


class DuckDbClient(Client):
    face = "duckdb"

    def __init__(self, place: Any, *arguments: Any) -> None:
        super().__init__(place, *arguments)
        self.via, self._place = "catalog", place

    def _connect(self) -> duckdb.DuckDBPyConnection:
        """To any of the servers, and any node of the store."""
        place, db = self._place, duckdb.connect(config={"threads": 2})
        for extension in EXTENSIONS:
            duckdb_extensions.import_extension(extension, con=db)
            db.load_extension(extension)
        key, secret = place.keys["access_key_id"], place.keys["secret_access_key"]
        node = random.choice(place.endpoints.split(",")).removeprefix("http://")
        db.execute(f"""
            CREATE SECRET (TYPE s3, KEY_ID '{key}', SECRET '{secret}', URL_STYLE 'path',
                           ENDPOINT '{node}', USE_SSL false);
            ATTACH '' AS lake (TYPE iceberg, TOKEN '{secret}', ACCESS_DELEGATION_MODE 'none',
                               ENDPOINT '{random.choice(place.catalogs.split(","))}')""")
        return db

    def change(self, steps: dict[str, Step]) -> None:
        tag, began = new_tag(), now()
        with translated(), closing(self._connect()) as db:
            db.execute("BEGIN")
            for name, step in steps.items():
                db.execute(statement(name, tag, step))
            facts = {"tag": tag, "steps": {name: [it] for name, it in steps.items()}, "token": {}}
            attempt = self._sending(began, facts)
            try:
                db.execute("COMMIT")
            except duckdb.Error as error:
                self.note("reply", attempt=attempt, **failure(error) | _outcome(str(error)))
            else:
                self._saved(attempt, {})


def _outcome(message: str) -> dict[str, str]:
    status = re.search(r"(?:HTTP.? |[a-z]_)([45]\d\d)\b", message)
    if not status or status[1] >= "500":
        return {"outcome": "unknown", "error": "CommitUnknownError"}
    if "older than the table's grace period" in message:
        return {"outcome": "refused", "error": "ExpiredError"}
    error = "ConflictError" if status[1] == "409" else f"HTTP {status[1]}"
    return {"outcome": "refused", "error": error}


class RowChanger(Actor):
    """Counts up beside the streams, moves money, and merges where others merge and restore."""

    speaks = DuckDbClient

    def turn(self) -> None:
        draw, amount = random.random(), random.randint(1, 50)
        if draw < 0.4:
            name = random.choice(HOT + YARDS)
            self.client.change({name: ["add", random.randrange(COUNTERS), 1, amount]})
        elif draw < 0.6:
            moves = zip(random.sample(BANKS, 2), [-amount, amount], strict=True)
            self.client.change({b: ["add", random.randrange(ACCOUNTS), 1, n] for b, n in moves})
        else:
            low, count = COUNTERS + random.randrange(48), random.randint(1, 12)
            self.client.change({random.choice(HOT + YARDS): ["put", low, count, amount]})
