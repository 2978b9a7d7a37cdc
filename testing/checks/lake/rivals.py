"""Races over one key, in which a write that has looked at the table is held up and overtaken."""

import random
from concurrent.futures import ThreadPoolExecutor, wait

import ledgerline as ll

from .client import patiently
from .keepers import PATIENCE, row
from .scenes import Director, is_segment_put


def _insert(lake, name, tag):
    """Gives what the caller is told."""
    try:
        lake.sql(f"INSERT INTO {name} VALUES (0, {tag}, 0, 0)")
    except (ll.CommitUnknownError, ll.IndeterminateError):
        return "unknown"
    except ll.UnavailableError:
        return "unavailable"
    except (ll.ConflictError, ll.InvalidInputError) as error:
        if isinstance(error, ll.InvalidInputError) and "duplicate key" not in str(error):
            raise
        return "taken"
    return "saved"


def _await_hold(held, call):
    """Waits until the gate holds a request, or a fault has ended the call."""
    call.add_done_callback(lambda _: held.set())
    held.wait(PATIENCE)


class Inserter(Director):
    """Inserts one primary key from several handles at once."""

    def play(self):
        name, _ = self.create(key=["id"])
        with (
            self.behind_the_gate() as lake,
            ThreadPoolExecutor(4) as pool,
            self.holding(is_segment_put) as held,
        ):
            calls = [pool.submit(_insert, lake, name, 0)]
            _await_hold(held, calls[0])
            calls += [pool.submit(_insert, self.connect().lake, name, tag) for tag in (1, 2, 3)]
            wait(calls[1:], random.choice([random.random() / 10, PATIENCE]))
        self.client.note("inserts", told=[call.result() for call in calls], found=self.tags(name))


class Omitter(Director):
    """Leaves a column out of an upsert, while another write gives that column a value."""

    scene = "column left out"

    def play(self):
        name, table = self.create(key=["id"])
        # The upsert reads nothing if `n` has never held a value.
        if before := random.choice([None, [{"id": 0, "tag": 1}], row(1)]):
            table.append(before)
        upserts = [
            lambda lake: lake.table(name).upsert([{"id": 0, "tag": 3}]),
            lambda lake: lake.table(name).apply([{"id": 0, "tag": 3}]),
            lambda lake: lake.sql(f"INSERT OR REPLACE INTO {name} (id, tag) VALUES (0, 3)"),
        ]
        with self.behind_the_gate() as lake, ThreadPoolExecutor(1) as pool:
            with self.holding(is_segment_put) as held:
                upsert = pool.submit(random.choice(upserts), lake)
                _await_hold(held, upsert)
                if random.random() < 0.5:
                    table.upsert([{"id": 0, "n": 7}])
                elif before:
                    table.update({"n": "7"})
                else:
                    table.append([{"id": 0, "n": 7}])
            upsert.result()
        found = patiently(lambda: table.scan().to_arrow()).to_pylist()
        return [[it["tag"], it["n"]] for it in found], [[[3, 7]]]
