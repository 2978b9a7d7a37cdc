"""Clients that reach the same tables through the Iceberg REST catalog, with PyIceberg."""

import random
import re
from contextlib import contextmanager, suppress
from functools import partial

import ledgerline as ll
import pyarrow as pa
import requests
from pyiceberg import exceptions as theirs
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.manifest import ManifestEntryStatus
from pyiceberg.table import CommitTableRequest, TableIdentifier

from ..record import now
from . import rows
from .actors import Actor
from .client import Client, failure, new_tag
from .keepers import row
from .readers import Analyst
from .scenes import OVERWRITE, Director
from .tables import BANKS, BUSY, COUNTERS, YARDS

TIMEOUT = 30
CALM = ["stream4", "stream5"]  # PyIceberg is slow, and elsewhere its rewrites nearly always lose
BULKY = "stream2"
# The protocol has no error for these. Whether they were due is for the checker `kept` to say.
EXPIRED = re.compile("has expired|the lifetime of the pin .* is over")


@contextmanager
def translated():
    """Gives an engine's errors our names. One that has none here is a violation."""
    try:
        yield
    except FileNotFoundError as error:
        raise ll.ExpiredError(str(error)) from error
    except (OSError, theirs.ServiceUnavailableError) as error:
        raise ll.UnavailableError(str(error)) from error
    except theirs.NoSuchTableError as error:
        raise ll.NotFoundError(str(error)) from error
    except theirs.BadRequestError as error:
        if EXPIRED.search(str(error)):
            raise ll.ExpiredError(str(error)) from error
        raise


class Scan:
    def __init__(self, table, where=None):
        self.version, self._scan = version_of(table), table.scan(where or "true")

    def to_arrow(self):
        with translated():
            self._rows = self._scan.to_arrow()
        return self._rows

    def count(self):
        return len(self._rows)


def version_of(table):
    return table.metadata.current_snapshot_id or 0


class Catalog(RestCatalog):
    """Gives up on a server that is frozen."""

    def _create_session(self):
        session = super()._create_session()
        session.request = partial(session.request, timeout=TIMEOUT)
        return session


class EngineClient(Client):
    face = "iceberg"
    careless = False  # DuckDB deletes what it uploaded after any error, even if that was saved

    def __init__(self, place, recorder, via, timeout, read_only, role):
        super().__init__(place, recorder, via, timeout, read_only, role)
        self.via, self._place, self._prefix = "catalog", place, "read_only_" if read_only else ""

    def connect(self):
        """To any of the servers, and any node of the store."""
        place = self._place
        properties = {
            "uri": random.choice(place.catalogs.split(",")),
            "token": place.keys[f"{self._prefix}secret_access_key"],
            "s3.endpoint": random.choice(place.endpoints.split(",")),
            "s3.region": "us-east-1",
            "s3.access-key-id": place.keys[f"{self._prefix}access_key_id"],
            "s3.secret-access-key": place.keys[f"{self._prefix}secret_access_key"],
        }
        with translated():
            self._catalog = Catalog("lake", **properties)

    def load(self, name, suffix=""):
        with translated():
            return self._catalog.load_table(("default", name + suffix))

    def append(self, steps):
        tag, began, drafts, new = new_tag(), now(), {}, []
        for name, [(_, lane, count)] in steps.items():
            table = self.load(name)
            new += [name] * (version_of(table) == 0)
            with translated():
                drafts[name] = table.transaction()
                drafts[name].append(_frame(table, rows.appended(tag, lane, count)))
        self._commit(drafts, began, {"tag": tag, "steps": steps, "token": {}, "new": new})

    def add(self, amounts):
        """Adds to one row in each table, by rewriting its file."""
        tag, began, drafts, saw = new_tag(), now(), {}, {}
        for name, (key, amount) in amounts.items():
            table = self.load(name)
            saw[name], drafts[name] = version_of(table), table.transaction()
            [n] = Scan(table, f"id = {key}").to_arrow()["n"].to_pylist()
            with translated():
                new = _frame(table, rows.keyed(tag, key, 1, n + amount))
                drafts[name].overwrite(new, f"id = {key}")
        steps = {name: [["add", key, 1, amount]] for name, (key, amount) in amounts.items()}
        self._commit(drafts, began, {"tag": tag, "steps": steps, "token": {}, "saw": saw})

    def add_to_many(self, name, low, count):
        """Adds 1 to a range of rows. The property says that it replaces no other rows."""
        tag, began, table = new_tag(), now(), self.load(name)
        where, draft = rows.in_range(low, count), table.transaction()
        old = Scan(table, where).to_arrow().sort_by("id")["n"].to_numpy()
        with translated():
            new = _frame(table, rows.keyed(tag, low, count, old + 1))
            draft.overwrite(new, where, snapshot_properties={"ledgerline.replaces": "false"})
        facts = {"tag": tag, "steps": {name: [["add", low, count, 1]]}, "token": {}}
        self._commit({name: draft}, began, facts | {"saw": {name: version_of(table)}})

    def _commit(self, drafts, began, facts):
        uploads = list(_uploads(drafts.values())) if self.careless else []
        if not self._post(drafts, self._sending(began, facts)) and uploads:
            for io, upload in uploads:
                with suppress(OSError):
                    io.delete(upload)
            self.note("tidied", files=len(uploads))

    def request(self, drafts):
        """PyIceberg has no call for several tables, so its drafts are posted by hand."""
        changes = [
            CommitTableRequest(
                identifier=TableIdentifier(namespace=["default"], name=name),
                requirements=draft._requirements,
                updates=draft._updates,
            ).model_dump_json()
            for name, draft in drafts.items()
        ]
        path, body = f"namespaces/default/tables/{next(iter(drafts))}", changes[0]
        if changes[1:]:
            path, body = "transactions/commit", f'{{"table-changes": [{",".join(changes)}]}}'
        return self._catalog._session.post(self._catalog.url(path), body.encode())

    def _post(self, drafts, attempt):
        """Gives nothing unless the commit is known to be saved."""
        try:
            reply = self.request(drafts)
        except requests.RequestException as error:
            facts = failure(error) | {"error": "CommitUnknownError"}
            return self.note("reply", attempt=attempt, outcome="unknown", **facts)
        if reply.ok:
            return self._saved(attempt, {})
        self.note("reply", attempt=attempt, message=reply.text[:400], **_outcome(reply))


def _uploads(drafts):
    """The data files that the drafts add."""
    for draft in drafts:
        io = draft._table.io
        for snapshot in [
            update.snapshot for update in draft._updates if hasattr(update, "snapshot")
        ]:
            with translated():
                own = [
                    m for m in snapshot.manifests(io) if m.added_snapshot_id == snapshot.snapshot_id
                ]
                entries = [entry for manifest in own for entry in manifest.fetch_manifest_entry(io)]
            added = [entry for entry in entries if entry.status == ManifestEntryStatus.ADDED]
            yield from ((io, entry.data_file.file_path) for entry in added)


def _outcome(reply):
    if reply.status_code >= 500:
        return {"outcome": "unknown", "error": "CommitUnknownError"}
    error = "ConflictError" if reply.status_code == 409 else f"HTTP {reply.status_code}"
    # The protocol has one answer for both. `kept` judges whether the grace was over.
    if error == "ConflictError" and "older than the table's grace period" in reply.text:
        error = "ExpiredError"
    return {"outcome": "refused", "error": error}


def _frame(table, columns):
    return pa.table(columns).cast(table.schema().as_arrow())


class EngineWriter(Actor):
    speaks = EngineClient

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self._native, self._unfilled = Client(place, recorder), set(CALM)
        self.client.careless = options.careless

    def turn(self):
        self.client.connect()
        draw, amount, key = random.random(), random.randint(1, 50), random.randrange(COUNTERS)
        for name in sorted(self._unfilled):
            if self._native.write(name, ["put", 0, COUNTERS, 0]) != "saved":
                return
            self._unfilled.remove(name)
        if draw < 0.2:
            self.client.append({self.some_stream(): [self.append()]})
        elif draw < 0.35:
            self.client.append({name: [self.append()] for name in random.sample(BUSY[:6], 2)})
        elif draw < 0.7:
            self.client.add({name: (key, 1) for name in random.sample(CALM, random.randint(1, 2))})
        elif draw < 0.8:
            self._native.write(random.choice(CALM), ["bump", key, 1])
        elif draw < 0.92:
            self.client.add({random.choice(YARDS): (key, 1)})
        else:
            one, other = random.sample(BANKS, 2)
            self.client.add({one: (key, -amount), other: (0, amount)})


class BulkWriter(Actor):
    """Rewrites so many keys that they are stored apart from the commit's record."""

    speaks = EngineClient

    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self._native, self._filled = Client(place, recorder), False

    def turn(self):
        keys = [COUNTERS, self.options.bulk]
        self._filled = self._filled or self._native.write(BULKY, ["put", *keys, 0]) == "saved"
        if self._filled:
            self.client.connect()
            self.client.add_to_many(BULKY, *keys)


class Overwriter(Director):
    """Overwrites as Spark does: it reads by one load, and moves its snapshot onto a later one.

    The row that was appended between them must stay, though another catalog may get the commit.
    """

    scene = OVERWRITE
    speaks = EngineClient

    def play(self):
        name, table = self.create()
        table.append(row(1))
        self.client.connect()
        read = self.client.load(name)
        table.append(row(2))
        self.client.connect()
        later = self.client.load(name)
        later.metadata.properties.update(read.properties)  # they name the folder for its files
        with translated():
            draft = later.transaction()
            draft.overwrite(pa.Table.from_pylist(row(3), later.schema().as_arrow()))
        allowed = {"saved": [[2, 3]], "refused": [[1, 2]], "unknown": [[2, 3], [1, 2]]}
        try:
            reply = self.client.request({name: draft})
            told = "saved" if reply.ok else _outcome(reply)["outcome"]
        except requests.RequestException:
            told = "unknown"
        return self.tags(name), allowed[told]


class EngineAnalyst(Analyst):
    speaks = EngineClient

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pace = 1.0

    def turn(self):
        self.client.connect()
        random.choice([self.latest, self.latest, self.old, self.at_one_time, self.pinned])()

    def _table(self):
        return self.affordable(super()._table())

    def _read(self, name, table, began, **facts):
        version, part = version_of(table), self._part(name)
        with self.client.doing("read", table=name, asked=version):
            self.client.read(name, partial(Scan, table), part, began, **facts)

    def latest(self):
        name, began = self._table(), now()
        with self.client.doing("read", table=name):
            self._read(name, self.client.load(name), began, how="latest")

    def old(self):
        name = self._table()
        version = max(0, self.client.table(name).version() - random.randrange(100))
        with self.client.doing("read", table=name, asked=version):
            began, table = now(), self.client.load(name, f"@v{version}")
            self._read(name, table, began, how="version", asked=version)

    def at_one_time(self):
        name, moment = self._table(), self._moment()
        with self.client.doing("read", table=name, as_of=moment.timestamp()):
            began, table = now(), self.client.load(name, f"@{moment:%Y-%m-%dT%H:%M:%S.%fZ}")
            self._read(name, table, began, how="time", as_of=moment.timestamp())

    def read_pin(self, pin):
        with self.client.doing("read", pin=pin):
            began, loaded = now(), {name: self.client.load(name, f"@pin-{pin}") for name in BANKS}
            versions = {name: version_of(table) for name, table in loaded.items()}
            self.client.note("pin loaded", pin=pin, versions=versions)
            for name, table in loaded.items():
                self.client.read(name, partial(Scan, table), None, began, how="snapshot")
