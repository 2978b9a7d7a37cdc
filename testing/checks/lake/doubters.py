"""Calls that lose the store after each of their writes in turn. Is the caller told the truth?"""

import io
import itertools
import random
import secrets
import threading
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from urllib.parse import parse_qs, urlsplit

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq

from ..record import sleep
from .actors import Actor
from .client import Client, failure, patiently
from .gate import Shut, gated
from .keepers import BRIEF, OVERDUE, row, tags
from .tables import LONG, SCHEMA

MOMENTS = 6  # how many of a call's puts to a log are tried
TIMEOUT = 2
LATE = 1.5  # seconds for which a call that has failed gets to land all the same


def _transact(lake, old, new, _):
    with lake.transaction() as tx:
        for name in (old, f"{old}-other"):
            tx.table(name).append(row(2))


@dataclass
class Upload:
    """A Parquet file, alone in its folder."""

    folder: str
    hidden: bool = False  # whether a listing of the folder has left it out

    @property
    def uri(self):
        return f"{self.folder}/rows.parquet"

    def notice(self, path, body):
        key = urlsplit(self.uri).path.lstrip("/")
        [prefix] = parse_qs(urlsplit(path).query).get("prefix", [""])
        if prefix.rstrip("/") == key.rpartition("/")[0] and b"<ListBucketResult" in body:
            self.hidden |= key.encode() not in body


def _import(lake, _, new, file):
    """Imports the file's folder, or the file by name if the listing has hidden it."""
    try:
        lake.import_files(new, file.folder, trust_listing=True)
    except ll.NotFoundError:
        if not file.hidden:
            raise
        lake.import_files(new, file.uri)


# Each takes a lake, the name of a table, a free name, and a Parquet file.
CALLS = {
    "append": lambda lake, old, new, _: lake.table(old).append(row(2)),
    "transaction": _transact,
    "create": lambda lake, old, new, _: lake.create_table(new, SCHEMA),
    "create as": lambda lake, old, new, _: lake.sql(
        f'CREATE TABLE "{new}" AS SELECT * FROM "{old}"'
    ),
    "import": _import,
    "claim": lambda lake, old, new, _: lake.table(old).claim_writer("job"),
    "configure": lambda lake, old, new, _: lake.table(old).configure(properties={"set": "yes"}),
    "rename": lambda lake, old, new, _: lake.rename_table(old, new),
    "drop": lambda lake, old, new, _: lake.drop_table(old),
    "pin": lambda lake, old, new, _: lake.snapshot([old]).pin(new, LONG),
}
# `resolve` answers of these for their table's retention or grace, and of others for longer.
VERSIONED = {"append", "transaction", "configure", "drop"}
BEFORE = {"old": [1], "other": [], "new": None, "claimed": False, "set": False, "pinned": False}
EFFECTS = {
    "append": {"old": [1, 2]},
    "transaction": {"old": [1, 2], "other": [2]},
    "create": {"new": []},
    "create as": {"new": [1]},
    "import": {"new": [1]},
    "claim": {"claimed": True},
    "configure": {"set": True},
    "rename": {"old": None, "new": [1]},
    "drop": {"old": None},
    "pin": {"pinned": True},
}


class Doubter(Actor):
    pace = 0.1
    timeouts = (10, None)

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self._place, self._recorder = place, recorder
        self._gated, self._lock = gated(place, self._passing, self._answered), threading.Lock()
        self._allowed, self._puts, self._file = None, set(), None
        grid = list(itertools.product(range(1, MOMENTS + 1), CALLS))
        share = grid[number :: options.doubters] or grid
        self._cases = itertools.cycle(random.sample(share, len(share)))

    def _passing(self, when, method, path):
        with self._lock:
            if when == "after" and method == "PUT" and "/log/" in path:
                self._puts.add(path)
            if self._allowed is not None and len(self._puts) >= self._allowed:
                raise Shut

    def _answered(self, path, body):
        if file := self._file:
            file.notice(path, body)

    def turn(self):
        slow = random.random() < 0.25
        with suppress(ll.ExpiredError) if slow else nullcontext():  # its spans are brief
            self._try(*next(self._cases), slow)

    def _try(self, moment, call, slow):
        old = f"race-{secrets.token_hex(6)}"
        new = f"{old}-new"
        self._prepare(old, BRIEF if slow else LONG)
        file = self._file = self._upload(old) if call == "import" else None
        via = random.choice(["direct", "inbox"])
        with Client(self._gated, self._recorder, via, TIMEOUT).lake as lake:
            error = self._cut_off(moment, lambda: CALLS[call](lake, old, new, file))
            sleep(LATE if error else 0)
        told = "not saved" if error else "saved"
        if isinstance(error, ll.CommitUnknownError):
            if slow:
                self._outlive_history(old)
            told = self._resolve(error.commit_id)
        facts = {"call": call, "moment": moment, "told": told}
        facts |= {"forgettable": slow and call in VERSIONED}
        facts |= {"before": BEFORE, "after": BEFORE | EFFECTS[call]}
        facts |= failure(error) if error else {}
        self.client.note("outcome", found=patiently(lambda: self._look(old, new)), **facts)
        for name in (old, new, f"{old}-other"):
            with suppress(ll.NotFoundError):
                self.client.lake.drop_table(name)

    def _prepare(self, name, span):
        create = self.client.lake.create_table
        create(f"{name}-other", SCHEMA, retention=span, grace=span)
        create(name, SCHEMA, retention=span, grace=span).append(row(1))

    def _upload(self, name):
        pq.write_table(pa.Table.from_pylist(row(1), SCHEMA), body := io.BytesIO())
        file = Upload(f"{self._place.uri}-imports/{name}")
        path = file.uri.removeprefix("s3:/")
        if (status := self._place.s3().request("PUT", path, body.getvalue())[0]) != 200:
            raise ll.UnavailableError(f"the file to import got {status}")
        return file

    def _cut_off(self, moment, call):
        """The reply to the call's last write is lost too. Gives the error, if any."""
        with self._lock:
            self._allowed, self._puts = moment, set()
        try:
            call()
        except (ll.CommitUnknownError, ll.UnavailableError) as error:
            return error
        finally:
            self._allowed = None

    def _outlive_history(self, name):
        """The caller pauses for longer than the table's retention and grace, and cleanup runs."""
        sleep(OVERDUE)
        for _ in range(2):
            with suppress(ll.NotFoundError):
                self.client.lake.table(name).vacuum()

    def _resolve(self, commit_id):
        try:
            commit = patiently(lambda: self.connect().lake.resolve(commit_id))
        except ll.InvalidInputError:  # the bucket denies this process
            raise
        except ll.LedgerlineError as error:
            return type(error).__name__
        return "saved" if commit else "not saved"

    def _look(self, old, new):
        lake, found = self.connect().lake, dict(BEFORE)
        names = lake.tables()
        for role, name in {"old": old, "other": f"{old}-other", "new": new}.items():
            found[role] = tags(lake.table(name).scan()) if name in names else None
        if old in names:
            found["claimed"] = lake.table(old).writer_state("job").epoch > 0
            found["set"] = "set" in lake.table(old).settings().properties
        return found | {"pinned": any(pin.name == new for pin in lake.pins())}
