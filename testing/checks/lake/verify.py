"""The checkers. Each takes the history, and yields evidence against one promise."""

import re
from collections import Counter, defaultdict

import numpy as np

from ..record import Report
from . import counters, rows
from .history import Highest, History
from .model import Model
from .rate import WINDOW, Rate
from .verify_time import dated, ordered, repeatable, unexpired, writable
from .waits import Waits

PASSING_ERRORS = {"UnavailableError", "CommitUnknownError"}
CONFLICTS = {"ConflictError", "FencedError"}
UNPINNERS = {"unpin", "repinner", "shuffler", "keeper"}  # `unpin` takes several steps


def _lacking(history, write):
    """The tables that surely lack the write. A version that nobody noted leaves a run undecided."""
    return [t for t in write.steps if t not in write.versions and not history.unnoted(t, write)]


def saved(history):
    """Each acknowledged commit is in its table for good, and each version holds one commit."""
    if history.last and (lost := history.tables.keys() - history.last.keys()):
        yield f"the tables {sorted(lost)} are gone"
    for attempt, table, commit in history.acks:
        if commit["version"] > history.last.get(table, commit["version"]):
            yield f"{table} ends at {history.last[table]}, before {history.writes[attempt['tag']]}"
    for write in history.writes.values():
        if "saved" in write.outcomes() and not write.versions and _lacking(history, write):
            yield f"no version holds {write}"
    for table, versions in history.placed.items():
        for version, tags in versions.items():
            if len(tags) > 1:
                yield f"{table} {version} holds {[str(history.writes.get(t, t)) for t in tags]}"
    for event in history.events["version"]:
        first = history.entries[event["table"]][event["version"]]
        if any(event[fact] != first[fact] for fact in ("id", "time", "change")):
            yield f"a version changed from {first} to {event}"
    for event, table, version in history.sightings():
        if version > history.last.get(table, version):
            yield f"{table} ends at {history.last[table]}, before {event}"


def receipts(history):
    """The history shows a commit with the id and the time that its writer was given."""
    for _, table, commit in history.acks:
        entry = history.entries[table].get(commit["version"], commit)
        if any(entry[fact] != commit[fact] for fact in commit.keys() & {"time", "id"}):
            yield f"a writer was given {commit}, for {entry}"


def once(history):
    """No write is applied twice, and none is applied that was refused or never sent."""
    for write in history.writes.values():
        firsts = [a for a in write.attempts if a["reply"].get("replayed") is False]
        if any(len(versions) > 1 for versions in write.versions.values()) or len(firsts) > 1:
            yield f"applied twice: {write}"
        if write.versions and write.outcomes() == {"refused"}:
            yield f"refused, yet applied: {write}"
        if write.attempts[0].get("doomed") and (write.versions or "saved" in write.outcomes()):
            yield f"rolled back or spoiled, yet saved: {write}"
    for table, entries in history.entries.items():
        for version, entry in entries.items():
            authors = [history.writes.get(tag) for tag in history.placed[table][version]]
            unsent = any(write is None or table not in write.steps for write in authors)
            if unsent or not (authors or entry["operation"] in ("compact", "resolve")):
                yield f"nobody sent {entry}"


def named_writers(history):
    """A claim tells where to resume, and shuts out the older epoch."""
    sequences = defaultdict(list)
    for attempt in history.attempts:
        if attempt.get("stale") and history.writes[attempt["tag"]].versions:
            yield f"an old epoch got in: {history.writes[attempt['tag']]}"
        elif attempt["token"] and attempt["reply"]["outcome"] == "saved":
            token = attempt["token"]
            sequences[token["writer"]].append((attempt["reply"]["at"], token["sequence"]))
    highest = {writer: Highest(pairs) for writer, pairs in sequences.items()}
    for claim in history.events["claim"]:
        told = -1 if claim["sequence"] is None else claim["sequence"]
        if claim["writer"] in highest and told < highest[claim["writer"]].before(claim["began"]):
            yield f"a claim forgot a saved batch: {claim}"


def _replay(history, table):
    """Yields ("exact" or "conflicts", evidence). It stops where the model loses track."""
    model, reads, last_with = Model(), history.reads[table], {}
    for version in range(history.last.get(table, -1) + 1):
        entry, tags = history.entries[table].get(version), history.placed[table][version]
        if version and not entry and not tags:
            return
        before = model.digest()
        for write in filter(None, map(history.writes.get, tags)):
            saw = write.attempts[0].get("saw", {}).get(table, version - 1)
            steps = write.steps.get(table, [])
            if any(model.conflicts(step, saw) for step in steps):
                yield "conflicts", f"{table} {version} saw only {saw}, and was overtaken: {write}"
            for step in steps:
                model.apply(version, write.tag, step, saw)
        if entry and tuple(entry["change"]) != (change := rows.minus(model.digest(), before)):
            yield "exact", f"the changes should be {change}: {entry}"
        for read in reads[version]:
            expected = model.digest(read["part"])
            if tuple(read["digest"] or expected) != expected or read["count"] != expected[0]:
                yield "exact", f"the rows should be {expected}: {read}"
        last_with[model.digest()] = version
    history.last_with[table] = last_with


def exact(history):
    """Version N holds the rows that a plain model has after N's commits."""
    yield from (evidence for kind, evidence in history.replayed if kind == "exact")
    for read in history.events["read"]:
        if read.get("asked", read["version"]) != read["version"]:
            yield f"another version was read: {read}"
    for event in history.events["own write"]:
        if event["wrote"] != event["digest"]:
            yield f"a transaction did not see its own write: {event}"


def _may_lose(history, attempt):
    """An engine's append to a new table loses any race, and SQL's INSERT one with its rewrite."""
    named = re.search(r"version (\d+) of table (\w+)", attempt["reply"].get("message", ""))
    if not named:
        return False
    version, table = int(named[1]), named[2]
    if version <= history.acknowledged[table].before(attempt["began"]):
        return False
    if attempt.get("face") != "sql":
        return table in attempt.get("new", [])
    winners = filter(None, map(history.writes.get, history.placed[table][version]))
    return any(winner.rewrites_files() for winner in winners)


def conflicts(history):
    """Of two commits that conflict, one loses. Appends and lone changes by key never do."""
    yield from (evidence for kind, evidence in history.replayed if kind == "conflicts")
    for table, count in Counter(event["table"] for event in history.events["created"]).items():
        if count > 1:
            yield f"{table} was created {count} times"
    for attempt in history.attempts:
        verbs = {step[0] for steps in attempt["steps"].values() for step in steps}
        lost = attempt["reply"].get("error") == "ConflictError"
        if (
            lost
            and verbs == {"append"}
            and not attempt["token"]
            and not _may_lose(history, attempt)
        ):
            yield f"an append lost a conflict: {history.writes[attempt['tag']]}"
        lone = attempt.get("face", "python") == "python" and "saw" not in attempt
        if lost and lone and verbs <= {"put", "apply", "remove", "retag"}:
            yield f"a change by key that read nothing lost: {history.writes[attempt['tag']]}"


def serializable(history):
    """Of two serializable transactions that each read what the other wrote, one saw the other."""
    sentries = defaultdict(list)
    for write in history.writes.values():
        if read := write.attempts[0].get("only_read"):
            for table, versions in write.versions.items():
                sentries[read["table"], table, read["key"]].append((read["saw"], min(versions)))
    for (watched, written, key), ours in sentries.items():
        for saw, version in ours:
            for their_saw, their_version in sentries.get((written, watched, key), []):
                if saw < their_version and their_saw < version:
                    yield f"{written} {version} and {watched} {their_version} missed each other"


def statements(history):
    """One SQL statement reads whole, fresh versions of its tables, from one cut."""
    for event in history.events["statement"]:
        for table, digest in event["digests"].items():
            due = history.acknowledged[table].before(event["began"])
            known = history.last_with.get(table)
            if known and known.get(tuple(digest), -1) < max(due, 0):
                yield f"no version of {table} from {due} on has the rows of {event}"
        total = sum(history.tables[table]["total"] for table in event["digests"])
        if sum(n for _, n, _ in event["digests"].values()) != total:
            yield f"the total is not {total}: {event}"


def lifecycles(history):
    """A create, an alteration, a rename, a drop or a pin happens whole, as its caller was told."""
    for event in history.events["lifecycle"]:
        if event["found"] not in event["allowed"]:
            yield str(event)


def all_or_none(history):
    """A transaction is in all its tables or none: in the end, and in every snapshot."""
    pairs = defaultdict(list)
    for write in history.writes.values():
        strays = write.versions.keys() - write.steps.keys()
        if write.versions and (strays or _lacking(history, write)):
            yield f"only part was saved of {write}"
        for one in write.versions:
            for other in write.versions.keys() - {one}:
                pairs[one, other].append((min(write.versions[one]), min(write.versions[other])))
    needs = defaultdict(dict)
    for (one, other), versions in pairs.items():
        needs[one][other] = Highest(versions)
    for snapshot in history.events["snapshot"]:
        cut = snapshot["versions"]
        for one in cut:
            for other in needs[one].keys() & cut.keys():
                if cut[other] < (needed := needs[one][other].before(cut[one] + 1)):
                    yield f"{one} holds a transaction that is at {other} {needed}: {snapshot}"


def bank(history):
    """Transfers keep the total."""
    opening = {name: table["total"] for name, table in history.tables.items() if table["total"]}
    for event in history.events["totals"]:
        opened = all(event["versions"][name] > 0 for name in opening)
        if opened and sum(event["n"][name] for name in opening) != sum(opening.values()):
            yield f"the total is not {sum(opening.values())}: {event}"


def fresh(history):
    """A read or a commit comes after all that was acknowledged, or seen, before it began."""
    seen = defaultdict(list)
    for event, table, version in history.sightings():
        seen[table].append((event["at"] + history.clock_error, version))
    seen = {table: Highest(pairs) for table, pairs in seen.items()}
    for event, table, version in history.sightings():
        if event["how"] in ("latest", "last"):
            if version < (due := history.acknowledged[table].before(event["began"])):
                yield f"{table} {due} had been acknowledged before {event}"
            elif version < (due := seen[table].before(event["began"])):
                yield f"{table} {due} had been read before {event}"
    for write in history.writes.values():
        for table, versions in write.versions.items() if "saved" in write.outcomes() else ():
            due = history.acknowledged[table].before(write.attempts[0]["began"])
            if min(versions) <= due:
                yield f"{table} {due} had been acknowledged before {write}"


def times(history):
    """Commit times rise, are shared within a transaction, and decide what `as_of` reads."""
    for table, entries in history.entries.items():
        for version, entry in entries.items():
            if entry["time"] < (history.time_of(table, version - 1) or 0):
                yield f"time ran backwards at {entry}"
    for write in history.writes.values():
        found = {history.time_of(t, min(versions)) for t, versions in write.versions.items()}
        found -= {None}
        began, ended = write.attempts[0]["began"], max(a["reply"]["at"] for a in write.attempts)
        if len(found) > 1:
            yield f"the parts have the times {found}: {write}"
        elif found and "unknown" not in write.outcomes() and min(found) > ended + history.slack:
            yield f"a clock dragged the table ahead, to {found}: {write}"
        elif found and min(found) < began - history.slack and "restore" not in str(write.steps):
            yield f"a commit is dated {found}, before it began: {write}"
    for event, table, version in history.sightings():
        if event["how"] == "time":
            this, following = (history.time_of(table, version + step) for step in (0, 1))
            known = version < history.acknowledged[table].before(event["began"])
            if (this or 0) > event["as_of"] or (known and (following or np.inf) <= event["as_of"]):
                yield f"{table} {version} lasted from {this} to {following}: {event}"


def _may_expire(history, table, version, at):
    """Whether the version had been replaced for a whole retention."""
    replaced = history.time_of(table, version + 1)
    if replaced is None:
        return version < history.last.get(table, np.inf)
    return replaced + history.tables[table]["retention"] <= at + history.slack


def _pin_in_force(history, pin, event):
    made, ended = history.pinned.get(pin, np.inf), history.pin_ends.get(pin, 0)
    return made + history.clock_error < event["began"] and event["at"] + history.slack < ended


def _may_fail(history, event):
    """Whether an ExpiredError or a NotFoundError was a fair answer to a read."""
    if "pin" in event:
        return not _pin_in_force(history, event["pin"], event)
    names = [event["table"]] if "table" in event else history.tables
    if "as_of" in event and any(
        event["as_of"] < history.tables[n]["at"] + history.slack for n in names
    ):
        return True
    if event["error"] != "ExpiredError":
        return False
    if "asked" in event:
        return _may_expire(history, event["table"], event["asked"], event["at"])
    age = event["at"] - min(event["began"], event.get("as_of", np.inf)) + history.slack
    return any(age >= history.tables[name]["retention"] for name in names)


def kept(history):
    """Nothing expires before its retention, its grace or its pin is over."""
    spans = [table[span] for table in history.tables.values() for span in ("retention", "grace")]
    brief = min(spans, default=0)
    for event in history.events["failed"]:
        gone = event["what"] == "read" and event["error"] in ("ExpiredError", "NotFoundError")
        if gone and not _may_fail(history, event):
            yield f"gone too soon: {event}"
        # Other calls start from the latest version. A pin may be of one that is about to expire.
        took = event["at"] - event["began"] + history.slack
        if (
            event["error"] == "ExpiredError"
            and event["what"] not in ("read", "pin")
            and took < brief
        ):
            yield f"expired within {took:.0f} s: {event}"
    for event in history.events["history"]:
        missing = event["oldest"] - 1
        if missing >= event["wanted"] and not _may_expire(
            history, event["table"], missing, event["at"]
        ):
            yield f"the history leaves out a retained version: {event}"
    for attempt in history.attempts:
        reply = attempt["reply"]
        if reply.get("error") == "ExpiredError":
            took = reply["at"] - attempt["began"] + history.slack
            for table, [step, *_] in attempt["steps"].items():
                limits = history.tables[table]
                needed = step[1] if step[0] == "restore" else attempt.get("since")
                too_old = needed is not None and _may_expire(history, table, needed, reply["at"])
                if too_old or took >= min(limits["grace"], limits["retention"]):
                    break
            else:
                yield f"expired within its grace: {history.writes[attempt['tag']]}"
    pinned = {event["pin"]: event["versions"] for event in history.events["pinning"]}
    for snapshot in history.events["snapshot"]:
        if "pin" in snapshot and snapshot["versions"] != pinned.get(snapshot["pin"]):
            yield f"the pin was of {pinned.get(snapshot['pin'])}: {snapshot}"
    for event in history.events["pin loaded"]:
        if not event["versions"].items() <= pinned.get(event["pin"], {}).items():
            yield f"the pin was of {pinned.get(event['pin'])}: {event}"


def _replay_came_too_late(history, attempt):
    """The batch is saved, and may have expired in a table that need not remember it.

    A table remembers the last batch that carried the writer's name to it.
    """
    token, versions = attempt["token"], history.writes[attempt["tag"]].versions
    at, forgetful = attempt["reply"]["at"], set(attempt.get("unnamed", []))
    for other in history.attempts:
        if token and other["token"].get("writer") == token["writer"]:
            later = other["token"]["sequence"] > token["sequence"] and other["at"] < at
            if later and history.writes[other["tag"]].versions:
                forgetful |= other["steps"].keys() - other.get("unnamed", [])
    return any(_may_expire(history, t, min(versions[t]), at) for t in forgetful & set(versions))


def _load_came_twice(history, attempt):
    """The catalog judges a write by its client's oldest load, even one that was only a copy.

    That load is of this attempt, so its version was still the latest when the attempt began.
    """
    message = attempt["reply"].get("message", "")
    named = re.search(r'this client loaded version (\d+) of \\"(\w+)\\" earlier', message)
    if not named or not any(it["name"] == "calls_twice" for it in history.events["fault"]):
        return False
    version, table = int(named[1]), named[2]
    latest = history.acknowledged[table].before(attempt["began"])
    return latest <= version < attempt.get("saw", {}).get(table, 0)


def sound(history):
    """No call meets corruption, a missing file, or an error that its documents do not name."""
    for event in history.events["failed"]:
        allowed = PASSING_ERRORS | {"ExpiredError"}
        allowed |= {"NotFoundError"} if event["what"] in ("read", "unpin") else set()
        allowed |= CONFLICTS if event["what"] in ("namedstream", "zombie") else set()
        doubts = ("unpin it again", "until a vacuum releases them")
        is_unpin = event["what"] in UNPINNERS and any(map(event.get("message", "").count, doubts))
        allowed |= {"IndeterminateError"} if is_unpin else set()
        allowed |= {"InvalidInputError"} if history.shut_out(event, event["began"]) else set()
        if event["what"] == "finish" or event["error"] not in allowed:
            yield str(event)
    for attempt in history.attempts:
        error = attempt["reply"].get("error")
        if attempt.get("doomed") and error in ("InvalidInputError", "NotFoundError"):
            continue
        if error == "FencedError" and attempt["token"]:
            continue
        if error == "AlreadyExistsError" and _replay_came_too_late(history, attempt):
            continue
        if error == "InvalidInputError" and history.shut_out(attempt["reply"], attempt["began"]):
            continue
        if error == "HTTP 400" and _load_came_twice(history, attempt):
            continue
        if error and error not in PASSING_ERRORS | {"ConflictError", "ExpiredError"}:
            yield str(history.writes[attempt["tag"]])


def truthful(history):
    """A call that is said to be saved is whole, and one that is said not to be has no effect."""
    for event in history.events["outcome"]:
        allowed = {"saved": [event["after"]], "not saved": [event["before"]]}
        if event["forgettable"]:
            allowed["IndeterminateError"] = [event["before"], event["after"]]
        if event["found"] not in allowed.get(event["told"], []):
            yield str(event)
    attempts = {attempt["attempt"]: attempt for attempt in history.attempts}
    for event in history.events["unresolved"]:
        attempt = attempts[event["attempt"]]
        spans = [history.tables[table] for table in attempt["steps"]]
        horizon = min(max(span["retention"] - 60, span["grace"]) for span in spans)
        excuses = {
            "IndeterminateError": event["at"] - attempt["began"] + history.slack >= horizon,
            "InvalidInputError": history.shut_out(event, attempt["began"]),
        }
        if not excuses.get(event["error"]):
            yield f"`resolve` gave no answer: {event}, of {history.writes[attempt['tag']]}"


def foreseen(history):
    """A client that has tables to itself, and holds up requests there, finds what it must."""
    for event in history.events["scene"]:
        if event["found"] not in event["allowed"]:
            yield str(event)


def unique(history):
    """Of racing inserts of one primary key, one is saved. A row's tag is its insert's number."""
    for event in history.events["inserts"]:
        told, found = event["told"], event["found"]
        if len(found) > 1:
            yield f"the key stands twice: {event}"
        if "taken" in told and not found:
            yield f"an insert was refused for a key that is free: {event}"
        for tag, answer in enumerate(told):
            if answer != "unknown" and (answer == "saved") != (tag in found):
                yield f"insert {tag} was told `{answer}`: {event}"


def unrobbed(history):
    """What a caller gives to an impostor is of no use at a real relay. Anyone may ping one."""
    for event in history.events["meddled"]:
        thefts = (what for what in event["counts"] if what.startswith("stolen"))
        yield from (what for what in thefts if not what.endswith("/ping"))


def sustained(history):
    """Where a load asks for it, the streams' rate is saved whenever no fault is under way."""
    yield from history.rate.shortfalls()


def timely(history):
    """The calls of slow readers and of crowds end, and are refused only around a fault."""
    yield from history.waits.faults()


CHECKERS = [
    saved, receipts, once, named_writers, exact, conflicts, serializable, statements, lifecycles,
    all_or_none, bank, fresh, times, kept, sound, sustained, timely, ordered, repeatable, unexpired,
    dated, writable, truthful, foreseen, unique, unrobbed,
]  # fmt: skip


def faces_that_saved(events):
    acknowledged = {event["attempt"] for event in events if event.get("outcome") == "saved"}
    return {e.get("face") for e in events if e["event"] == "send" and e["attempt"] in acknowledged}


def _doubts(history, trimmed):
    if history.rate.demanded and history.rate.calm_seconds < WINDOW:
        yield "there was too little calm between the faults to judge the rate"
    for who in history.waits.unanswered():
        yield f"no {who} had an answer in the calm"
    if trimmed and not any(event["start_is_gone"] for event in history.events["trimming"]):
        yield "the lake log was never trimmed"
    wanted = {face for load in history.events["load"] for face in load.get("faces", [])}
    for face in wanted - faces_that_saved(history.events["send"] + history.events["reply"]):
        yield f"nothing was saved through {face}"
    for kind in {kind for load in history.events["load"] for kind in load.get("notes", [])}:
        if not history.events[kind]:
            yield f"the load was to note a `{kind}`, and never got that far"
    wanted = {scene for load in history.events["load"] for scene in load.get("scenes", [])}
    for scene in wanted - {event["scene"] for event in history.events["scene"]}:
        yield f"the scene `{scene}` was never played to its end"
    for began, ended in zip(history.events["load"], history.events["load ended"], strict=False):
        held, lasted = history.seconds_held(), ended["at"] - began["at"]
        if held > lasted / 2:
            yield f"the rig kept the maintainers frozen for {held:.0f} s of {lasted:.0f}"
    for event in history.events["relays counted"]:
        yield from counters.doubts(event)
    if history.events["held to the end"]:
        yield "the notes never caught up, so the maintainers missed the last calm"
    meddled = history.events["meddled"]
    for mode in {e["mode"] for e in meddled} - {e["mode"] for e in meddled if e["counts"]}:
        yield f"the meddlers' `{mode}` met no request"
    if not history.last or not history.acks:
        yield "the record has no commits, or lacks `lake-setup` or `lake-finish`"
    for table, last in history.last.items():
        if gaps := [v for v in range(1, last + 1) if v not in history.entries[table]]:
            yield f"{len(gaps)} versions of {table}, from {gaps[0]}, expired before they were noted"


def _figures(history):
    figures = Counter(versions=sum(history.last.values()), tables=len(history.tables))
    for attempt in history.attempts:
        reply = attempt["reply"]
        how = "resolved" if reply.get("resolved") else "replayed" if reply.get("replayed") else None
        figures[
            " ".join(filter(None, ["writes", reply["outcome"], how or reply.get("error")]))
        ] += 1
        if attempt.get("role") == "Changer":
            kind = "with since" if "since" in attempt else "alone"
            figures[f"changes by key {kind}: {reply.get('error', reply['outcome'])}"] += 1
        figures[f"saved via {attempt['via']}"] += reply["outcome"] == "saved"
        figures[f"saved in {attempt.get('face', 'python')}"] += reply["outcome"] == "saved"
    for write in history.writes.values():
        figures["transactions over several tables"] += len(write.versions) > 1
        figures["rewrites saved by engines"] += bool(write.versions) and write.rewrites_files()
        figures["saved unbeknown"] += bool(write.versions) and "saved" not in write.outcomes()
    figures.update(
        f"version by {e['operation']}" for t in history.entries.values() for e in t.values()
    )
    figures.update(f"snapshots: {event['how']}" for event in history.events["snapshot"])
    figures.update(f"{e['error']} in {e['what']}" for e in history.events["failed"])
    for event in history.events["vacuumed"]:
        figures.update({f"vacuumed {what}": count for what, count in event["counts"].items()})
    for read in history.events["read"]:
        figures[f"reads in {read.get('face', 'python')}" if read["digest"] else "counts"] += 1
        figures["rows read"] += read["count"] if read["digest"] else 0
    figures["statements over several tables"] = len(history.events["statement"])
    figures["floors of the lake log"] = sum(e["floors"] for e in history.events["trimming"][-1:])
    figures.update(history.rate.figures() | history.waits.figures())
    figures["steps in tables' lives"] = len(history.events["lifecycle"])
    figures["own writes read back"] = len(history.events["own write"])
    for event in history.events["meddled"]:
        figures.update({f"meddled: {what}": count for what, count in event["counts"].items()})
    for event in history.events["outcome"]:
        figures[f"doubts: {event.get('error', 'no error')}, {event['told']}"] += 1
    figures.update(f"scenes: {event['scene']}" for event in history.events["scene"])
    figures.update(f"racing inserts: {it}" for e in history.events["inserts"] for it in e["told"])
    for event in history.events["tally"]:
        figures.update(event["counts"])
    for event in history.events["relays counted"]:
        figures.update(counters.figures(event))
    figures["reads by key"] = len(history.events["got"])
    figures["uploads that engines deleted"] = sum(e["files"] for e in history.events["tidied"])
    figures["past states read again"] = len(history.events["reread"])
    figures["things sought after frozen cleaners"] = len(history.events["sought"])
    figures["seconds that maintainers were held"] = round(history.seconds_held())
    figures["verified"] = len(history.events["verified"])
    return figures


def verify(events, clock_error=0.0, spells=(), trimmed=False):
    history = History(events, clock_error)
    history.rate, history.last_with = Rate(history, spells), {}
    history.waits = Waits(history, spells)
    history.replayed = [found for table in history.tables for found in _replay(history, table)]
    report = Report(_figures(history), doubts=list(_doubts(history, trimmed)))
    report.count_faults(events)
    for checker in CHECKERS:
        for evidence in checker(history):
            report.violated(checker.__name__.replace("_", " "), evidence)
    return report
