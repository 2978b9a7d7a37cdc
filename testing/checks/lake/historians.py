"""The same questions about the past, asked over and over while names are swapped and dropped."""

import random
import secrets
import threading
from datetime import UTC, datetime
from functools import partial

import ledgerline as ll

from ..record import now, sleep
from .actors import Actor
from .history import CLOCK_SLACK
from .keepers import row, tags
from .tables import LONG, SCHEMA

ERAS = 4
STILL = CLOCK_SLACK + 0.5  # no commit is under way for so long on either side of a chosen time


class Historian(Actor):
    """Its tables are retained for an hour, so no answer about their past may ever change."""

    timeouts = (10, None)

    def turn(self):
        stem, questions, over = f"race-{secrets.token_hex(6)}", [], []
        names = [f"{stem}-{letter}" for letter in "ab"]
        reader = threading.Thread(target=self._keep_asking, args=(questions, over), daemon=True)
        reader.start()
        try:
            state = {name: self._create(name) for name in names}
            for era, change in enumerate(random.sample([self._swap, self._replace] * 2, ERAS)):
                questions += self._questions(state, f"{stem}-{era}")
                state = change(state, *random.sample(names, 2), f"{stem}-spare")
            for name in names:
                self.client.lake.drop_table(name)
        finally:
            over.append(True)
            reader.join()
        for question in questions:
            self._ask(self.connect(), *question)

    def _create(self, name):
        table = self.client.lake.create_table(name, SCHEMA, retention=LONG, grace=LONG)
        table.append(row(tag := secrets.randbits(32)))
        return [tag]

    def _swap(self, state, one, other, spare):
        for old, new in [(one, spare), (other, one), (spare, other)]:
            self.client.lake.rename_table(old, new)
        self.client.lake.table(one).append(row(tag := secrets.randbits(32)))
        return {one: sorted([*state[other], tag]), other: state[one]}

    def _replace(self, state, one, other, _):
        self.client.lake.drop_table(one)
        self.client.lake.rename_table(other, one)
        return {one: state[other], other: self._create(other)}

    def _questions(self, state, pin):
        """Each is a description, the rows' tags, and a way to a scan from a lake."""
        sleep(STILL)
        then, lake = datetime.fromtimestamp(now(), UTC), self.client.lake
        sleep(STILL)
        snapshot = lake.snapshot(list(state))
        snapshot.pin(pin, LONG)
        questions = []
        for name, version in snapshot.versions.items():
            ways = {
                f"at {then}": partial(_at_time, name, then),
                f"in the pin {pin}": partial(_in_pin, name, pin),
                f"at version {version}": partial(_at_version, lake.table(name), version),
                f"in a snapshot of version {version}": partial(_in_snapshot, snapshot, name),
            }
            questions += [(f"{name} {how}", state[name], way) for how, way in ways.items()]
        return questions

    def _keep_asking(self, questions, over):
        steady = self.connect()
        while not over:
            if questions:
                self._ask(random.choice([steady, self.connect()]), *random.choice(questions))
            sleep(0.1)

    def _ask(self, client, question, expected, way):
        with client.doing("historian"):
            try:
                found = tags(way(client.lake))
            except (ll.NotFoundError, ll.ExpiredError) as error:
                found = repr(error)
            client.note("reread", question=question, expected=expected, found=found)


def _at_time(name, then, lake):
    return lake.snapshot([name], as_of=then).table(name).scan()


def _in_pin(name, pin, lake):
    return lake.snapshot(pin=pin).table(name).scan()


def _at_version(table, version, _):
    return table.scan(version=version)


def _in_snapshot(snapshot, name, _):
    return snapshot.table(name).scan()
