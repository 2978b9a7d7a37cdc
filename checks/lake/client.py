"""A lake handle that records what it sends before sending it, and then what came back."""

import secrets
from contextlib import contextmanager

import ledgerline as ll
import numpy as np

from ..record import now, sleep
from . import rows

RESOLVE_SECONDS = 120


def new_tag():
    return secrets.randbits(62) + 1


def failure(error):
    return {"error": type(error).__name__, "message": str(error)[:400]}


def send(target, tag, step, **token):
    """Takes one step on a table, or on a table within a transaction."""
    match step:
        case ["append", lane, count]:
            return target.append(rows.appended(tag, lane, count), **token)
        case ["drop", lane, earlier]:
            first = rows.appended(earlier, lane, 1)["id"][0]
            return target.delete(f"{rows.in_range(first, 1 << 20)} and tag = {earlier}")
        case ["put", low, count, n]:
            return target.upsert(rows.keyed(tag, low, count, n))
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
    table = scan.to_arrow()
    return rows.digest({column: table[column].to_numpy() for column in rows.COLUMNS})


def condition(part):
    """A part of a table is None for all, {"lane": n}, or {"low": id, "count": n}."""
    return part and (f"lane = {part['lane']}" if "lane" in part else rows.in_range(**part))


class Client:
    def __init__(self, place, recorder, via="auto", timeout=None, read_only=False):
        prefix = "read_only_" if read_only else ""
        options = {key: place.keys[prefix + key] for key in ("access_key_id", "secret_access_key")}
        options |= {"endpoint": place.endpoints, "region": "us-east-1"}
        self.lake = ll.open(place.uri, options, via=via, timeout=timeout)
        self.note, self.via, self._tables = recorder.note, via, {}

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

    def write(self, name, step, tag=None, stale=False, **token):
        """One step as one commit. Gives the outcome: saved, refused or unknown."""
        tag, table = tag or new_tag(), self.table(name)
        facts = {"tag": tag, "steps": {name: [step]}, "token": token, "stale": stale}
        return self._attempt(lambda: {name: send(table, tag, step, **token)}, now(), facts)

    def transact(self, steps, tag=None, tx=None, began=None, work=0.0, tokens=None):
        """Steps on several tables as one transaction, which may have read something already."""
        tag, began, tx = tag or new_tag(), began or now(), tx or self.lake.transaction()
        saw, tokens = {}, tokens or {}
        for name, table_steps in steps.items():
            target = tx.table(self.table(name))
            if any(step[0] != "append" for step in table_steps):
                saw[name] = target.version()
            for step in table_steps:
                send(target, tag, step, **tokens.get(name, {}))
                if step[0] == "put" and step[2] == 1:
                    self._read_own_write(target, rows.keyed(tag, *step[1:]))
        sleep(work)

        def commit():
            tx.commit()
            return tx.commits

        token = next(iter(tokens.values()), {})
        facts = {"tag": tag, "steps": steps, "token": token, "saw": saw}
        return self._attempt(commit, began, facts)

    def _read_own_write(self, target, written):
        seen = digest_of(target.scan(where=f"id = {written['id'][0]}"))
        self.note("own write", wrote=rows.digest(written), digest=seen)

    def _attempt(self, commit, began, facts):
        attempt = secrets.token_hex(8)
        self.note("send", attempt=attempt, began=began, via=self.via, **facts)
        try:
            return self._saved(attempt, commit())
        except ll.CommitUnknownError as error:
            self.note("reply", attempt=attempt, outcome="unknown", **failure(error))
            return "unknown" if facts["token"] else self._resolve(attempt, error.commit_id, facts)
        except ll.LedgerlineError as error:
            self.note("reply", attempt=attempt, outcome="refused", **failure(error))
            return "refused"

    def _saved(self, attempt, commits, **facts):
        described = {
            name: {"version": c.version, "time": c.timestamp.timestamp(), "id": c.id}
            for name, c in commits.items()
        }
        replayed = any(commit.replayed for commit in commits.values())
        facts |= {"outcome": "saved", "commits": described, "replayed": replayed}
        self.note("reply", attempt=attempt, **facts)
        return "saved"

    def _resolve(self, attempt, commit_id, facts):
        deadline = now() + RESOLVE_SECONDS
        while now() < deadline:
            try:
                commit = self.lake.resolve(commit_id)
            except (ll.UnavailableError, ll.CommitUnknownError):
                sleep(1)
                continue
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
        self.note("read", table=name, began=began, **facts)
        return digest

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
    came = np.isin(changes["_change_type"].to_numpy(), ["insert", "update_postimage"])
    versions, starts = np.unique(changes["_commit_version"].to_numpy(), return_index=True)
    found = {}
    for version, places in zip(versions, np.split(np.arange(len(came)), starts[1:]), strict=False):
        added, removed = (
            {column: values[chosen] for column, values in columns.items()}
            for chosen in (places[came[places]], places[~came[places]])
        )
        found[int(version)] = {
            "added": np.unique(added["tag"])[:4].tolist(),
            "removed": np.unique(removed["tag"])[:4].tolist(),
            "change": rows.minus(rows.digest(added), rows.digest(removed)),
        }
    return found
