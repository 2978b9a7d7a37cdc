"""A lake handle that records what it sends before sending it, and then what came back."""

import secrets
from contextlib import contextmanager
from functools import reduce
from time import monotonic

import ledgerline as ll
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from ..record import now, sleep
from . import rows

RESOLVE_SECONDS = 120


def new_tag():
    return secrets.randbits(62) + 1


def failure(error):
    return {"error": type(error).__name__, "message": str(error)[:400]}


def patiently(work):
    """Tries again, for up to five minutes, while the store is unavailable."""
    deadline = now() + 300
    while True:
        try:
            return work()
        except ll.UnavailableError:
            if now() > deadline:
                raise


def send(target, tag, step, **token):
    """Takes one step on a table, or on a table within a transaction."""
    match step:
        case ["append", lane, count]:
            return target.append(rows.appended(tag, lane, count), **token)
        case ["drop", lane, earlier]:
            return target.delete(rows.of_append(earlier, lane))
        case ["put", low, count, n]:
            return target.upsert(rows.keyed(tag, low, count, n), **token)
        case ["apply", low, count, n]:
            return target.apply(rows.applied(tag, low, count, n), deleted="gone", **token)
        case ["remove", low, count]:
            return target.delete(keys={"id": np.arange(low, low + count)}, **token)
        case ["retag", low, count]:
            return target.upsert({"id": np.arange(low, low + count), "tag": [tag] * count}, **token)
        case ["clobber", lane, earlier]:
            return target.upsert(rows.appended(earlier, lane, 1) | {"tag": [tag]}, **token)
        case ["bump", low, count]:
            return target.update({"n": "n + 1", "tag": str(tag)}, where=rows.in_range(low, count))
        case ["delete", low, count]:
            return target.delete(rows.in_range(low, count))
        case ["overwrite", low, count]:
            kept = rows.keyed(tag, low, rows.kept_by_overwrite(count), 0)
            return target.overwrite(kept, where=rows.in_range(low, count))
        case ["restore", version]:
            return target.restore(version)


def digest_of(scan):
    return digest_of_rows(scan.to_arrow())


def digest_of_rows(table):
    parts = ({c: batch[c].to_numpy() for c in rows.COLUMNS} for batch in table.to_batches(1 << 16))
    return reduce(rows.plus, map(rows.digest, parts), rows.EMPTY)


def condition(part):
    """A part of a table is None for all, {"lane": n}, or {"low": id, "count": n}."""
    return part and (f"lane = {part['lane']}" if "lane" in part else rows.in_range(**part))


def receipt(commit):
    """SQL tells only the version."""
    if isinstance(commit, int):
        return {"version": commit}
    return {"version": commit.version, "time": commit.timestamp.timestamp(), "id": commit.id}


class Client:
    face = "python"

    def __init__(
        self, place, recorder, via="auto", timeout=None, read_only=False, role=None, create=False
    ):
        prefix = "read_only_" if read_only else ""
        options = {key: place.keys[prefix + key] for key in ("access_key_id", "secret_access_key")}
        options |= {"endpoint": place.listed(), "region": "us-east-1"}
        self.lake = ll.open(place.uri, options, create=create, via=via, timeout=timeout)
        self.note = recorder.note
        self.via, self.role, self._tables = via, role, {}

    def table(self, name):
        if name not in self._tables:
            self._tables[name] = self.lake.table(name)
        return self._tables[name]

    @contextmanager
    def doing(self, what, **facts):
        """Records an error, with what the checker needs to judge whether it was allowed."""
        began = now()
        try:
            yield
        except (SystemExit, KeyboardInterrupt):
            raise
        except BaseException as error:  # a panic in native code is no Exception
            self.note("failed", what=what, began=began, **facts, **failure(error))
            sleep(0.1)

    def write(self, name, step, tag=None, stale=False, since=None, **token):
        """One step as one commit. Gives the outcome: saved, refused or unknown."""
        tag, table = tag or new_tag(), self.table(name)
        facts = {"tag": tag, "steps": {name: [step]}, "token": token, "stale": stale}
        if since is not None:
            facts |= {"saw": {name: since}, "since": since}
            token = token | {"since": since}
        return self._attempt(lambda: {name: send(table, tag, step, **token)}, now(), facts)

    def stage_and_commit(self, name, step, work):
        """An append whose files are uploaded some time before they are committed."""
        tag, table, began = new_tag(), self.table(name), now()
        staged = table.stage(rows.appended(tag, *step[1:]))
        sleep(work)
        facts = {"tag": tag, "steps": {name: [step]}, "token": {}}
        return self._attempt(lambda: {name: table.commit(staged)}, began, facts)

    def transact(self, steps, tag=None, tx=None, began=None, work=0.0, tokens=None, **more):
        """Steps on several tables as one transaction, which may have read something already."""
        tag, began, tx = tag or new_tag(), began or now(), tx or self.lake.transaction()
        saw, tokens = {}, tokens or {}
        for name, table_steps in steps.items():
            target = tx.table(self.table(name))
            if any(step[0] != "append" for step in table_steps):
                saw[name] = target.version()
            for step in table_steps:
                self._step(tx, name, tag, step, **tokens.get(name, {}))
                if step[0] == "put" and step[2] == 1:
                    self._read_own_write(target, rows.keyed(tag, *step[1:]))
        sleep(work)

        def commit():
            tx.commit()
            return tx.commits

        token = next(iter(tokens.values()), {})
        facts = {"tag": tag, "steps": steps, "token": token, "saw": saw, **more}
        facts["unnamed"] = sorted(steps.keys() - tokens.keys()) if tokens else []
        return self._attempt(commit, began, facts)

    def _step(self, tx, name, tag, step, **token):
        send(tx.table(self.table(name)), tag, step, **token)

    def _read_own_write(self, target, written):
        seen = digest_of(target.scan(where=f"id = {written['id'][0]}"))
        self.note("own write", wrote=rows.digest(written), digest=seen)

    def _sending(self, began, facts):
        attempt, sender = secrets.token_hex(8), {"face": self.face, "role": self.role}
        self.note("send", attempt=attempt, began=began, via=self.via, **sender, **facts)
        return attempt

    def _attempt(self, commit, began, facts):
        attempt = self._sending(began, facts)
        try:
            return self._saved(attempt, commit())
        except ll.CommitUnknownError as error:
            self.note("reply", attempt=attempt, outcome="unknown", **failure(error))
            return "unknown" if facts["token"] else self._resolve(attempt, error.commit_id, facts)
        except ll.LedgerlineError as error:
            self.note("reply", attempt=attempt, outcome="refused", **failure(error))
            return "refused"

    def _saved(self, attempt, commits, **facts):
        described = {name: receipt(commit) for name, commit in commits.items()}
        replayed = any(getattr(commit, "replayed", False) for commit in commits.values())
        facts |= {"outcome": "saved", "commits": described, "replayed": replayed}
        self.note("reply", attempt=attempt, **facts)
        return "saved"

    def _resolve(self, attempt, commit_id, facts):
        deadline = monotonic() + RESOLVE_SECONDS
        while monotonic() < deadline:
            try:
                commit = self.lake.resolve(commit_id)
            except ll.UnavailableError:
                sleep(1)
                continue
            except ll.LedgerlineError as error:
                self.note("unresolved", attempt=attempt, **failure(error))
                break
            if commit is None:
                self.note("reply", attempt=attempt, outcome="refused", resolved=True)
                return "refused"
            # For a transaction, `resolve` does not say which table's commit it gives.
            names = list(facts["steps"])
            return self._saved(attempt, {names[0]: commit} if not names[1:] else {}, resolved=True)
        return "unknown"

    def read(self, name, scan, part, began, **facts):
        """Reads a part of a table through `scan`, and gives its digest."""
        found = scan(where=condition(part))
        digest = digest_of(found)
        facts |= {"version": found.version, "part": part, "digest": digest, "count": found.count()}
        self.note("read", table=name, began=began, face=self.face, **facts)
        return digest

    def count(self, name, scan, began, **facts):
        """Opens a table and plans a scan, but fetches no row."""
        found = scan()
        facts |= {"version": found.version, "part": None, "digest": None, "count": found.count()}
        self.note("read", table=name, began=began, **facts)

    def read_snapshot(self, snapshot, parts, began, **facts):
        self.note("snapshot", versions=snapshot.versions, began=began, **facts)
        digests = {
            name: self.read(name, snapshot.table(name).scan, part, began, how="snapshot")
            for name, part in parts.items()
        }
        self.note("totals", versions=snapshot.versions, n={t: d[1] for t, d in digests.items()})

    def audit(self, name, after, through=None):
        """Records the history and the changes of each version past `after`, and gives the last."""
        table = self.table(name)
        through = table.version() if through is None else through
        if through <= after:
            return after
        history = table.history(limit=through - after + 500)
        if history[-1].version > after:
            history = table.history(limit=None)
        self.note("history", table=name, oldest=history[-1].version, wanted=after)
        after = max(after, history[-1].version)
        entries = {entry.version: entry for entry in history}
        for start in range(after, through, 500):
            end = min(start + 500, through)
            changes = _by_version(table.changes(start, end).to_arrow())
            for version in range(start + 1, end + 1):
                entry = entries[version]
                facts = {"id": entry.id, "time": entry.timestamp.timestamp()}
                facts |= {"operation": entry.operation, "restored": entry.restored_version}
                facts |= changes.get(version, {"added": [], "removed": [], "change": rows.EMPTY})
                self.note("version", table=name, version=version, **facts)
        return max(after, through)


def _by_version(changes):
    """For each version: the tags of rows that came and went, and the digest of the difference."""
    changes = changes.sort_by("_commit_version")
    columns = {column: changes[column].to_numpy() for column in rows.COLUMNS}
    came = pc.is_in(changes["_change_type"], pa.array(["insert", "update_postimage"])).to_numpy()
    versions, starts = np.unique(changes["_commit_version"].to_numpy(), return_index=True)
    found = {}
    for version, places in zip(versions, np.split(np.arange(len(came)), starts[1:]), strict=False):
        added, removed = (
            {column: values[chosen] for column, values in columns.items()}
            for chosen in (places[came[places]], places[~came[places]])
        )
        new, old = np.unique(added["tag"]), np.unique(removed["tag"])
        found[int(version)] = {
            "added": new[:4].tolist(),
            "removed": old[:4].tolist(),
            "removed ids": [int(removed["id"].min()), int(removed["id"].max())] if len(old) else [],
            "only added": np.setdiff1d(new, old, assume_unique=True)[:4].tolist(),
            "change": rows.minus(rows.digest(added), rows.digest(removed)),
        }
    return found
