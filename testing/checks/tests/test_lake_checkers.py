"""Each checker must pass an honest record, and catch a doctored one."""

from contextlib import nullcontext
from types import SimpleNamespace

import ledgerline as ll
import numpy as np
import pytest
from pyiceberg.exceptions import BadRequestError

from testing.checks.lake import doubters, iceberg, rows
from testing.checks.lake.verify import CHECKERS, verify
from testing.checks.lake.verify_time import APART, CLOSE

SEED_A, SEED_B, TRANSFER, APPEND, NAMED, UNHEARD, LOSER = range(1, 8)


def digest(*keyed):
    ids, tags, values = (np.array(column) for column in zip(*keyed, strict=True))
    return rows.digest({"id": ids, "tag": tags, "n": values, "lane": ids * 0})


class Record:
    """Two banks with an account each, a transfer between them, some appends, and reads."""

    def __init__(self):
        self.events = []
        for table in "ab":
            self.note("table", 0, table=table, total=10, retention=100, grace=50)
        self.commit(10, SEED_A, a=(1, ["put", 0, 1, 10], digest((0, SEED_A, 10))))
        self.commit(10, SEED_B, b=(1, ["put", 0, 1, 10], digest((0, SEED_B, 10))))
        after = {"a": digest((0, TRANSFER, 7)), "b": digest((0, TRANSFER, 13))}
        self.commit(
            20,
            TRANSFER,
            a=(2, ["put", 0, 1, 7], rows.minus(after["a"], digest((0, SEED_A, 10)))),
            b=(2, ["put", 0, 1, 13], rows.minus(after["b"], digest((0, SEED_B, 10)))),
        )
        self.find("send", tag=TRANSFER)["saw"] = {"a": 1, "b": 1}
        for version, tag in enumerate([APPEND, NAMED, UNHEARD], 3):
            self.commit(10 * version, tag, a=(version, ["append", 1, 2], self.batch(tag)))
        self.find("send", tag=NAMED)["token"] = {"writer": "w", "sequence": 4}
        self.events.remove(self.find("reply", attempt=UNHEARD))
        self.send(21, LOSER, {"a": [["put", 0, 1, 99]]})
        self.find("send", tag=LOSER)["saw"] = {"a": 1}
        self.note("reply", 22, attempt=LOSER, outcome="refused", error="ConflictError")
        self.note("claim", 46, began=45, writer="w", sequence=4)
        read = {"table": "a", "version": 2, "part": None, "digest": after["a"], "count": 1}
        self.note("read", 26, began=25, how="latest", **read)
        self.note("read", 61, began=60, how="time", as_of=25, **read)
        self.note("snapshot", 26, began=25, how="latest", versions={"a": 2, "b": 2})
        self.note("totals", 27, versions={"a": 2, "b": 2}, n={"a": 7, "b": 13})
        self.note("pinning", 28, pin="p", versions={"a": 2, "b": 2}, until=500)
        self.note("pinned", 29, pin="p")
        self.note("snapshot", 301, began=300, how="pin", pin="p", versions={"a": 2, "b": 2})
        self.note("statement", 26, began=25, digests=after)
        self.fail(200, "ExpiredError", table="a", asked=2)
        self.note("snapshot", 901, began=900, how="last", versions={"a": 5, "b": 2})

    @staticmethod
    def batch(tag):
        return rows.digest(rows.appended(tag, 1, 2))

    def note(self, event, at, **facts):
        self.events.append({"event": event, "at": at, **facts})

    def fail(self, at, error, **facts):
        self.note("failed", at, began=at - 1, what="read", error=error, **facts)

    def send(self, at, tag, steps):
        self.note("send", at, began=at, attempt=tag, tag=tag, steps=steps, token={}, via="direct")

    def commit(self, at, tag, **parts):
        self.send(at, tag, {table: [step] for table, (_, step, _) in parts.items()})
        stamp = {"id": tag, "time": at + 0.5}
        commits = {table: {"version": part[0]} | stamp for table, part in parts.items()}
        self.note("reply", at + 1, attempt=tag, outcome="saved", commits=commits, replayed=False)
        for table, (version, _, change) in parts.items():
            facts = stamp | {"operation": "append", "change": change}
            self.note("version", 800, table=table, version=version, added=[tag], **facts)

    def find(self, event, **facts):
        wanted = ({"event": event} | facts).items()
        return next(found for found in self.events if wanted <= found.items())


def change(event, where, **facts):
    return lambda record: record.find(event, **where).update(facts)


def overtake(record):
    """A second upsert of the account is saved, though it never saw the transfer."""
    change = rows.minus(digest((0, 9, 1)), digest((0, TRANSFER, 13)))
    record.commit(70, 9, b=(3, ["put", 0, 1, 1], change))
    record.find("send", tag=9)["saw"] = {"b": 1}
    record.find("snapshot", how="last")["versions"]["b"] = 3


def refuse_append(error):
    def doctor(record):
        record.send(70, 9, {"a": [["append", 1, 1]]})
        record.note("reply", 71, attempt=9, outcome="refused", error=error)

    return doctor


def refuse_by_earlier_load(began, fault="calls_twice"):
    """An engine that saw the transfer is refused for a load from before it."""

    def doctor(record):
        record.note("fault", 12, name=fault)
        record.send(began, 9, {"a": [["add", 0, 1, 1]]})
        record.find("send", tag=9)["saw"] = {"a": 2}
        message = r"this client loaded version 1 of \"a\" earlier"
        record.note("reply", 28, attempt=9, outcome="refused", error="HTTP 400", message=message)

    return doctor


def lose_append(version, began=15, winner="python", **facts):
    """An append loses to a version of `a`. The transfer, which is the second, came by `winner`."""

    def doctor(record):
        refuse_append("ConflictError")(record)
        record.find("send", tag=9).update(facts, began=began)
        record.find("reply", attempt=9)["message"] = f"conflict with version {version} of table a"
        record.find("send", tag=TRANSFER)["face"] = winner

    return doctor


def refuse_by_key(step, **facts):
    def doctor(record):
        record.send(70, 9, {"b": [step]})
        record.find("send", tag=9).update(facts)
        record.note("reply", 71, attempt=9, outcome="refused", error="ConflictError")

    return doctor


def remove_unheard(low, count, then_since=None):
    """The account is deleted by key, and nobody is told. Then a neighbour's key is upserted."""

    def doctor(record):
        record.send(70, 9, {"b": [["remove", low, count]]})
        facts = {"id": 9, "time": 70.5, "operation": "delete", "added": [], "removed": [TRANSFER]}
        facts |= {
            "removed ids": [0, 0],
            "change": rows.minus(rows.EMPTY, digest((0, TRANSFER, 13))),
        }
        record.note("version", 800, table="b", version=3, **facts)
        record.find("snapshot", how="last")["versions"]["b"] = 4 if then_since else 3
        if then_since:
            record.commit(80, 10, b=(4, ["put", 1, 1, 5], digest((1, 10, 5))))
            record.find("send", tag=10)["saw"] = {"b": then_since}

    return doctor


def clobber(record):
    record.commit(70, 9, a=(6, ["clobber", 1, APPEND], rows.EMPTY))
    record.find("snapshot", how="last")["versions"]["a"] = 6


def scene(found):
    return lambda record: record.note("scene", 5, scene="erasure", found=found, allowed=[[]])


def insert(told, found):
    return lambda record: record.note("inserts", 5, told=told.split(), found=found)


def retag(balance):
    """An upsert leaves out the balance of 13, and its row then has this one."""

    def doctor(record):
        change = rows.minus(digest((0, 9, balance)), digest((0, TRANSFER, 13)))
        record.commit(70, 9, b=(3, ["retag", 0, 1], change))
        record.find("snapshot", how="last")["versions"]["b"] = 3

    return doctor


def watch_each_other(saw):
    """Two transactions write one bank each, having read the other's."""

    def doctor(record):
        record.find("send", tag=SEED_A)["only_read"] = {"table": "b", "key": 0, "saw": 0}
        record.find("send", tag=SEED_B)["only_read"] = {"table": "a", "key": 0, "saw": saw}

    return doctor


def stream(seconds, faults=()):
    """A load of 80 s that offers a commit a second, and has one saved in each of `seconds`."""

    def doctor(record):
        record.note("load", 100, site="here", rate=1, sustain=True)
        for start, end in faults:
            record.note("fault", 100 + start, name="outage")
            record.note("healed", 100 + end, thaw=0)
        for version, second in enumerate(seconds, 6):
            tag = 100 + second
            record.commit(tag - 0.9, tag, a=(version, ["append", 1, 2], record.batch(tag)))
            record.find("send", tag=tag)["role"] = "Stream"
            record.find("snapshot", how="last")["versions"]["a"] = version
        record.note("load ended", 180)

    return doctor


def rewrite(face):
    """The transfer's version of a bank also has the rows of another write go and come back."""

    def doctor(record):
        record.find("send", tag=TRANSFER)["face"] = face
        entry = record.find("version", table="a", version=2)
        entry |= {"added": [SEED_A, TRANSFER], "only added": [TRANSFER]}

    return doctor


def replay(at, next_batch):
    """The named writer sends its batch again, and is told only that it exists."""

    def doctor(record):
        if next_batch:
            record.find("send", tag=UNHEARD)["token"] = {"writer": "w", "sequence": 5}
        record.events.append(record.find("send", tag=NAMED) | {"attempt": 9, "at": at, "began": at})
        record.note("reply", at + 1, attempt=9, outcome="refused", error="AlreadyExistsError")

    return doctor


def replay_transfer(at, unnamed):
    """Likewise, for a last batch that is a transaction."""

    def doctor(record):
        first = record.find("send", tag=TRANSFER)
        first |= {"token": {"writer": "t", "sequence": 0}, "unnamed": unnamed}
        record.events.append(first | {"attempt": 9, "at": at, "began": at})
        record.note("reply", at + 1, attempt=9, outcome="refused", error="AlreadyExistsError")

    return doctor


def replay_after_a_transaction(unnamed):
    """Likewise, after a next batch that went to both tables. Only "a" can have expired."""

    def doctor(record):
        replay(at=700, next_batch=False)(record)
        record.find("send", tag=TRANSFER).update(
            token={"writer": "w", "sequence": 5}, unnamed=unnamed
        )
        record.find("claim")["sequence"] = 5

    return doctor


def call(asked, answered, error=None):
    """A reader's call that may take 5 s, beside a fault from 100 to 130 s."""

    def doctor(record):
        record.note("fault", 100, name="outage")
        record.note("healed", 130, thaw=0)
        record.note("load ended", 200)
        for name, start, end, failure in [("good", 1, 2, None), ("other", asked, answered, error)]:
            record.note("asked", start, call=name, who="Visitor", within=5)
            if end:
                record.note("answered", end, call=name, error=failure)

    return doctor


def unversioned_reply(record):
    """The catalog says "saved" and no more, and a later read lacks the commit."""
    record.find("reply", attempt=APPEND)["commits"] = {}
    record.find("read", how="latest").update(began=32, at=33)


def follow(gap, cut, writer="one", learnt_by="writing", how="latest"):
    """A process appends to "b", some time after "one" wrote or read version 3 of "a"."""

    def doctor(record):
        record.find("reply", attempt=APPEND)["by"] = "one" if learnt_by == "writing" else "two"
        if learnt_by == "reading":
            record.note("snapshot", 31, began=30, how="latest", versions={"a": 3}, by="one")
        record.commit(31 + gap, 9, b=(3, ["append", 1, 2], record.batch(9)))
        record.find("send", tag=9)["by"] = writer
        record.find("snapshot", how="last")["versions"]["b"] = 3
        record.note("snapshot", 39, began=29, how=how, versions=cut)

    return doctor


def under_a_wrong_clock(doctor):
    return lambda record: (doctor(record), record.note("fault", 1, name="wrong_client_clock"))


def race_of_writes(*cuts):
    """Two appends overlap, and serializable readers see these cuts."""

    def doctor(record):
        follow(-0.5, {"a": 2, "b": 2}, writer="two")(record)
        for a, b in cuts:
            record.note("snapshot", 39, began=29, how="serializable", versions={"a": a, "b": b})

    return doctor


def reread(found):
    return lambda record: record.note("reread", 5, question="t", expected=[1], found=found)


def seek(found, *changes, since=20):
    """A table begins with 2 s of retention. At 40 s, a version that was replaced is looked for."""

    def doctor(record):
        for at, spans in [(1, {"retention": 2, "grace": 2}), *changes]:
            record.note("spans", at, began=at - 1, table="t", spans=spans)
        facts = {"span": "retention", "since": since, "expected": [1], "found": found}
        record.note("sought", 40, table="t", **facts)

    return doctor


def backdate(record):
    """A slow clock dates a commit early, and the version before it then expires on that time."""
    record.commit(700, 9, b=(3, ["append", 1, 2], record.batch(9)))
    record.events.remove(record.find("reply", attempt=9))
    record.find("version", table="b", version=3)["time"] = 30
    record.find("snapshot", how="last")["versions"]["b"] = 3
    record.fail(720, "ExpiredError", table="b", asked=2)


def refuse_appends(seconds, fault=None):
    def doctor(record):
        for second in seconds:
            record.send(second, second, {"a": [["append", 1, 1]]})
            record.note(
                "reply", second, attempt=second, outcome="refused", error="UnavailableError"
            )
        if fault:
            record.note("fault", fault[0], name="outage")
            record.note("healed", fault[1], thaw=0)

    return doctor


def tell(told, found, forgettable=False):
    facts = {"before": {"new": None}, "after": {"new": [1]}, "found": {"new": found}}
    facts |= {"forgettable": forgettable}
    return lambda record: record.note("outcome", 5, told=told, **facts)


def fail_to_resolve(at, error):
    return lambda record: record.note("unresolved", at, attempt=UNHEARD, error=error)


def deny(who, until):
    """The bucket refuses a process from 60 s on, and client1's append fails at 71 s."""

    def doctor(record):
        refuse_append("InvalidInputError")(record)
        record.find("reply", attempt=9)["by"] = "here/client1-ab"
        record.note("shut out", until, began=60, who=who, by="here/rig-cd")

    return doctor


def meddle(counts):
    return lambda record: record.note("meddled", 5, mode="impostor", counts=counts)


RAISED, TORN = (19, {"retention": 3600}), {"a": 2, "b": 3}
OPENING = {"a": digest((0, SEED_A, 10)), "b": digest((0, SEED_B, 10))}
LAST, LATEST = {"how": "last"}, {"how": "latest"}
DOCTORED = {
    "saved": {
        "a table is lost": change("snapshot", LAST, versions={"a": 5}),
        "the tail is lost": change("snapshot", LAST, versions={"a": 3, "b": 2}),
        "another commit has the version": change("version", {"version": 3}, added=[UNHEARD]),
        "two writers get one version": change(
            "reply", {"attempt": NAMED}, commits={"a": {"version": 3, "id": APPEND, "time": 30.5}}
        ),
        "resolved as saved, and absent": change(
            "reply", {"attempt": LOSER}, outcome="saved", commits={}, replayed=False
        ),
    },
    "receipts": {
        "another id": change("version", {"version": 3}, id="other"),
        "a replay with another id": change(
            "reply",
            {"attempt": NAMED},
            replayed=True,
            commits={"a": {"version": 4, "id": "other", "time": 40.5}},
        ),
    },
    "once": {
        "applied twice": change("version", {"version": 5}, added=[NAMED]),
        "refused, yet applied": change("reply", {"attempt": APPEND}, outcome="refused"),
        "other keys are deleted": remove_unheard(1, 2),
        "rows from nowhere": change("version", {"version": 5}, added=[99]),
        "rolled back, yet saved": change("send", {"tag": APPEND}, doomed=True),
        "only an engine may write old rows again": rewrite("python"),
    },
    "named writers": {
        "a claim forgets": change("claim", {}, sequence=3),
        "an old epoch gets in": change("send", {"tag": NAMED}, stale=True),
    },
    "exact": {
        "one value is wrong": change("read", LATEST, digest=digest((0, TRANSFER, 8))),
        "an old row": change("read", LATEST, digest=digest((0, SEED_A, 7))),
        "the count is wrong": change("read", LATEST, count=2),
        "a count alone is wrong": change("read", LATEST, count=2, digest=None),
        "another version": change("read", LATEST, asked=1),
        "half a commit": change(
            "version", {"version": 3}, change=rows.digest(rows.appended(APPEND, 1, 1))
        ),
        "a column that was left out is erased": retag(0),
        "a column that was left out goes back": retag(10),
        "own write unseen": lambda r: r.note("own write", 5, wrote=[1, 1, 1], digest=[0, 0, 0]),
    },
    "conflicts": {
        "a lost update": overtake,
        "an append loses": refuse_append("ConflictError"),
        "an INSERT loses to an append": lose_append(3, winner="iceberg", face="sql"),
        "an INSERT loses to an earlier rewrite": lose_append(2, 25, "iceberg", face="sql"),
        "an engine's append to a used table loses": lose_append(2, face="iceberg", new=["b"]),
        "a lone upsert loses": refuse_by_key(["put", 0, 1, 1]),
        "an upsert that leaves out a column loses": refuse_by_key(["retag", 0, 1]),
        "a lone delete by key loses": refuse_by_key(["remove", 0, 1]),
        "`since` misses a delete of a key with no row": remove_unheard(0, 2, then_since=2),
        "`since` misses an append": clobber,
        "created twice": lambda record: [record.note("created", 5, table="t") for _ in range(2)],
    },
    "serializable": {"write skew": watch_each_other(saw=0)},
    "statements": {
        "stale": change("statement", {}, digests=OPENING),
        "torn": change(
            "statement", {}, began=15, digests=OPENING | {"b": digest((0, TRANSFER, 13))}
        ),
        "rows of no version": change(
            "statement", {}, began=15, digests=OPENING | {"a": digest((0, LOSER, 10))}
        ),
    },
    "lifecycles": {
        "both names": lambda record: record.note(
            "lifecycle", 5, found={"old": [], "new": []}, allowed=[{"old": []}, {"new": []}]
        ),
    },
    "sustained": {
        "a stall": stream([*range(40), *range(50, 80)]),
        "no recovery": stream(range(40), faults=[(40, 45)]),
    },
    "timely": {
        "a slow answer": call(50, 56),
        "no answer": call(110, None),
        "a slow recovery": call(110, 156),
        "a refusal in the calm": call(151, 152, "UnavailableError"),
    },
    "all or none": {
        "a torn snapshot": change("snapshot", LATEST, versions={"a": 2, "b": 1}),
        "a part is missing": change(
            "send", {"tag": UNHEARD}, steps={name: [["append", 1, 2]] for name in "ab"}
        ),
    },
    "bank": {"money is lost": change("totals", {}, n={"a": 7, "b": 10})},
    "fresh": {
        "a stale read": change("read", LATEST, began=32, at=33),
        "stale after a reply with no version": unversioned_reply,
        "a stale snapshot": change("snapshot", LATEST, versions={"a": 1, "b": 1}),
        "a commit slips in below": change("send", {"tag": APPEND}, began=42),
    },
    "times": {
        "time runs backwards": change("version", {"version": 5}, time=40),
        "parts differ": change("version", {"table": "b", "version": 2}, time=20.6),
        "a fast clock": change("version", {"version": 4}, time=49),
        "as of, too new": change("read", {"how": "time"}, as_of=15),
        "as of, too old": change("read", {"how": "time"}, as_of=35),
    },
    "kept": {
        "within retention": change("failed", {}, at=100),
        "the latest expires": lambda record: record.fail(850, "ExpiredError", table="b", asked=2),
        "a pin expires": lambda record: record.fail(400, "ExpiredError", pin="p"),
        "a pin moves": change("snapshot", {"how": "pin"}, versions={"a": 3, "b": 2}),
        "a loaded pin moves": lambda r: r.note("pin loaded", 60, pin="p", versions={"a": 3}),
        "history is cut short": lambda r: r.note("history", 60, table="a", oldest=2, wanted=0),
        "a short job expires": change("failed", {}, what="compact"),
        "within grace": refuse_append("ExpiredError"),
    },
    "sound": {
        "a missing file": lambda record: record.fail(70, "CorruptError", table="a"),
        "a retained batch is forgotten": replay(at=70, next_batch=True),
        "the last batch is forgotten": replay(at=700, next_batch=False),
        "a transaction with the name on every write": replay_transfer(at=700, unnamed=[]),
        "a retained part without the name": replay_transfer(at=70, unnamed=["a"]),
        "only a part with the name expired": replay_transfer(at=700, unnamed=["b"]),
        "the next batch came without the name": replay_after_a_transaction(unnamed=["a"]),
        "an unnamed append exists": refuse_append("AlreadyExistsError"),
        "refused for a load from before it began": refuse_by_earlier_load(25),
        "refused for a load that nobody repeated": refuse_by_earlier_load(15, "impostor"),
        "a panic": refuse_append("PanicException"),
        "denied for another's clock": deny("client2", until=80),
        "denied after the denials": deny(None, until=65),
    },
    "ordered": {
        "without its process's write": follow(0.01, TORN),
        "without what its process read": follow(0.01, TORN, learnt_by="reading"),
        "without another process's write": follow(CLOSE + 0.01, TORN, writer="two"),
        "even with a wrong clock": under_a_wrong_clock(follow(APART + 0.01, TORN, writer="two")),
        "its own, with a wrong clock": under_a_wrong_clock(follow(0.01, TORN)),
        "in a serializable transaction": follow(0.01, TORN, how="serializable"),
        "two orders": race_of_writes((3, 2), (2, 3)),
    },
    "repeatable": {"other rows": reread([99]), "an error": reread("NotFoundError()")},
    "unexpired": {
        "by the old retention": seek(None, RAISED),
        "by the grace": seek(None, RAISED, (25, {"grace": 2})),
        "by a retention that came later": seek(None, RAISED, (50, {"retention": 2})),
        "other rows": seek([2]),
        "by a commit's false time": backdate,
        "missing from the history": lambda r: r.note("history", 60, table="a", oldest=2, wanted=0),
    },
    "dated": {
        "an unanswered write is early": change("version", {"version": 5}, time=45),
        "an unanswered write is late": change("version", {"version": 5}, time=7250),
    },
    "writable": {
        "shut": refuse_appends(range(100, 140)),
        "shut after a fault": refuse_appends(range(100, 190), fault=(100, 130)),
    },
    "truthful": {
        "saved, and absent": tell("saved", None),
        "saved, and half there": tell("saved", []),
        "not saved, and there": tell("not saved", [1]),
        "resolve cannot say": tell("CommitUnknownError", [1], forgettable=True),
        "resolve is unknown again": fail_to_resolve(700, "CommitUnknownError"),
        "forgotten within its grace": fail_to_resolve(90, "IndeterminateError"),
        "resolve forgets too soon": tell("IndeterminateError", [1]),
        "forgotten, and half there": tell("IndeterminateError", [], forgettable=True),
    },
    "foreseen": {"an erased value stays": scene(["file"])},
    "unique": {
        "two inserts are saved": insert("saved unknown", [0, 1]),
        "a saved insert is replaced": insert("saved saved", [1]),
        "a refused insert is saved": insert("unknown taken", [1]),
        "every insert is refused": insert("taken taken", []),
    },
    "unrobbed": {"a pass serves a thief": meddle({"stolen credentials accepted at /commit": 1})},
}


HONEST = {
    "refused for a load that came twice": refuse_by_earlier_load(15),
    "as it is": lambda record: None,
    "an old batch has expired": replay(at=700, next_batch=True),
    "a part without the name has expired": replay_transfer(at=700, unnamed=["a"]),
    "the next batch came with the name": replay_after_a_transaction(unnamed=["b"]),
    "an upsert with `since` loses": refuse_by_key(["put", 0, 1, 1], saw={"b": 1}),
    "a delete by key with no reply": remove_unheard(0, 2, then_since=3),
    "an erased value is gone": scene([]),
    "one insert of a key is saved": insert("taken saved unknown unavailable", [1]),
    "an insert with no answer is saved": insert("taken unknown", [1]),
    "a column that was left out is kept": retag(13),
    "an INSERT loses to an engine's rewrite": lose_append(2, winner="iceberg", face="sql"),
    "an engine's append to a new table loses": lose_append(1, 5, face="iceberg", new=["a"]),
    "one saw the other": watch_each_other(saw=1),
    "an engine's rewrite": rewrite("iceberg"),
    "a snapshot with both writes": follow(0.01, {"a": 3, "b": 3}),
    "a snapshot with the first write": follow(0.01, {"a": 3, "b": 2}),
    "within the bound on clocks": under_a_wrong_clock(follow(1, TORN, writer="two")),
    "either of two overlapping writes": race_of_writes((2, 3), (2, 2), (3, 3)),
    "the same rows again": reread([1]),
    "kept by the new retention": seek([1], RAISED),
    "expired by the only retention": seek(None),
    "expired before the change": seek(None, RAISED, since=10),
    "expired by a lowered retention": seek(None, RAISED, (30, {"retention": 2})),
    "shut by a fault": refuse_appends(range(100, 140), fault=(100, 130)),
    "saved, and whole": tell("saved", [1]),
    "forgotten after its grace": fail_to_resolve(110, "IndeterminateError"),
    "forgotten in due time": tell("IndeterminateError", [1], forgettable=True),
    "not saved, and absent": tell("not saved", None),
    "denied for its own clock": deny("client1", until=80),
    "denied with everyone": deny(None, until=80),
    "a short page of history": lambda r: r.note("history", 60, table="a", oldest=2, wanted=3),
    "a thief in vain": meddle({"thefts tried": 1}),
    "a wait through a fault": call(98, 152),
    "a refusal in a fault": call(98, 128, "UnavailableError"),
    "a call that the end cut off": call(197, None),
    "a stall within a fault": stream([*range(40), *range(50, 80)], faults=[(40, 45)]),
}


@pytest.mark.parametrize("case", HONEST)
def test_an_honest_record_passes(case):
    record = Record()
    HONEST[case](record)
    report = verify(record.events)
    assert (report.violations, report.doubts) == ([], [])


def test_a_run_that_missed_its_aim_does_not_pass():
    assert verify(Record().events, trimmed=True).show() == 2
    record = Record()
    record.note("load", 5, site="here", rate=1, sustain=False, faces=["sql"])
    assert verify(record.events).show() == 2
    record = Record()
    stream([], faults=[(0, 80)])(record)
    assert verify(record.events).show() == 2
    record = Record()
    record.note("load", 5, site="here", rate=1, sustain=False, notes=["sought"])
    assert verify(record.events).show() == 2
    record = Record()
    record.note("load", 5, site="here", rate=1, sustain=False, scenes=["erasure"])
    assert verify(record.events).show() == 2
    record = Record()
    meddle({})(record)
    assert verify(record.events).show() == 2


@pytest.mark.parametrize(
    ("changed", "code"),
    [
        ({}, 0),
        ({"own_permits": 5}, 2),
        ({"staged_parts": 0}, 2),
        ({"passed_heads": 0}, 2),
        ({"passed_commits": 0}, 2),
    ],
)
def test_a_run_must_use_the_vouchers_staging_and_passing_that_it_is_for(
    changed: dict[str, int], code: int
) -> None:
    record = Record()
    counts = {"grants": 9, "own_permits": 1, "staged_parts": 1}
    counts |= {"passed_heads": 1, "passed_commits": 1} | changed
    record.note("relays counted", 800, counts=counts, vouchers=True, staging=True, passing=True)
    assert verify(record.events).show() == code


@pytest.mark.parametrize(("spells", "code"), [([(10, 30)], 0), ([(10, 30), (50, 90)], 2)])
def test_a_run_whose_maintainers_were_mostly_frozen_does_not_pass(spells, code):
    record = Record()
    record.note("load", 0, site="here", rate=1, sustain=False)
    for start, end in spells:
        record.note("held", start)
        record.note("released", end)
    record.note("load ended", 100)
    assert verify(record.events).show() == code


def test_a_run_whose_maintainers_missed_the_last_calm_does_not_pass():
    record = Record()
    record.note("held to the end", 100)
    assert verify(record.events).show() == 2


@pytest.mark.parametrize(
    ("prefix", "listed", "is_excused"),
    [("a/", "", True), ("a/", "a/rows.parquet", False), ("b/", "", False)],
)
def test_an_import_may_find_nothing_only_if_its_listing_lagged(prefix, listed, is_excused):
    file = doubters.Upload("s3://bucket/a")

    def import_files(_, source, trust_listing=False):
        assert trust_listing or source == file.uri
        file.notice(f"/bucket?prefix={prefix}", f"<ListBucketResult>{listed}".encode())
        if source != file.uri:
            raise ll.NotFoundError(source)

    with nullcontext() if is_excused else pytest.raises(ll.NotFoundError):
        doubters.CALLS["import"](SimpleNamespace(import_files=import_files), "old", "new", file)


def test_every_checker_has_a_doctored_record():
    assert {checker.__name__.replace("_", " ") for checker in CHECKERS} == set(DOCTORED)


@pytest.mark.parametrize(
    ("checker", "case"), [(checker, case) for checker in DOCTORED for case in DOCTORED[checker]]
)
def test_a_doctored_record_is_caught(checker, case):
    record = Record()
    DOCTORED[checker][case](record)
    assert checker in dict(verify(record.events).violations)


@pytest.mark.parametrize(("unnoted", "began", "code"), [(5, 50, 2), (3, 50, 1), (5, 10, 2)])
def test_a_write_is_called_lost_unless_it_may_be_in_a_gap(unnoted, began, code):
    """Its writer was told "saved" and no version, and no noted version has its rows."""
    record = Record()
    record.send(began, 9, {"a": [["append", 1, 2]]})
    record.note("reply", 60, attempt=9, outcome="saved", commits={}, replayed=False)
    record.events.remove(record.find("version", table="a", version=unnoted))
    assert verify(record.events).show() == code


def test_an_engine_is_told_of_a_lapsed_pin_as_of_any_other_expiry():
    with pytest.raises(ll.ExpiredError), iceberg.translated():
        raise BadRequestError('BadRequestException: the lifetime of the pin "p" is over')
    with pytest.raises(BadRequestError), iceberg.translated():
        raise BadRequestError("BadRequestException: anything else")


def test_a_gap_in_the_record_does_not_pass():
    record = Record()
    record.events.remove(record.find("version", version=5))
    assert verify(record.events).show() == 2
