"""Tables and pins that come, change their names and go while the faults go on."""

import secrets
from contextlib import suppress

import ledgerline as ll

from .actors import Actor
from .tables import LONG, SCHEMA

ROW = {"id": 1, "tag": 2, "n": 3, "lane": 4}
RENAMED = {"id": 1, "tag": 2, "amount": 3, "lane": 4}


def _open(lake, names):
    """The rows under each name, for someone who asks for it alone and may remember another."""
    found = {}
    for name in names:
        with suppress(ll.NotFoundError):
            found[name] = lake.table(name).scan().to_arrow().to_pylist()
    return found


class Mover(Actor):
    """Nobody else touches its tables, so it knows what a new handle may find after each step."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._neighbour = self.connect()

    def turn(self):
        lake, old = self.client.lake, f"race-{secrets.token_hex(6)}"
        new, spans = f"{old}-moved", {"retention": self.options.retention, "grace": 3600}
        copy = f'CREATE TABLE "{old}" AS SELECT * FROM "{new}"'
        steps = [
            (lambda: lake.create_table(old, SCHEMA, **spans), {old: []}),
            (lambda: lake.table(old).append([ROW]), {old: [ROW]}),
            (lambda: lake.rename_table(old, new), {new: [ROW]}),
            (lambda: lake.table(new).rename_column("n", "amount"), {new: [RENAMED]}),
            (lambda: lake.sql(copy), {old: [RENAMED], new: [RENAMED]}),
            (lambda: lake.table(old).delete("id = 1"), {old: [], new: [RENAMED]}),
            (lambda: lake.drop_table(new), {old: []}),
            (lambda: lake.drop_table(old), {}),
        ]
        before = {}
        for step, after in steps:
            try:
                step()
                allowed = [after]
            except ll.CommitUnknownError:
                allowed = [before, after]
            except ll.UnavailableError:
                allowed = [before]
            self.client.note("lifecycle", found=self._look({old, new}), allowed=allowed)
            if allowed != [after]:
                return
            for handle in (self._neighbour, self.connect()):
                self.client.note("lifecycle", found=_open(handle.lake, {old, new}), allowed=allowed)
            before = after

    def _look(self, names):
        """The rows under each name. A step of unknown outcome may land meanwhile, but only once."""
        lake = self.connect().lake
        for last_try in (False, True):
            try:
                snapshot = lake.snapshot(sorted(names.intersection(lake.tables())))
                scans = {name: snapshot.table(name).scan() for name in snapshot.versions}
                return {name: scan.to_arrow().to_pylist() for name, scan in scans.items()}
            except ll.NotFoundError:
                if last_try:
                    raise


class Repinner(Actor):
    """Gives one name to pin after pin. Nobody may be shown what the name stood for before."""

    pace = 3.0

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._neighbour = self.connect()

    def turn(self):
        lake, name = self.client.lake, f"race-{secrets.token_hex(6)}"
        table = lake.create_table(name, SCHEMA)
        for count in (1, 2):
            table.append([ROW])
            lake.snapshot([name]).pin(name, LONG)
            self._expect(name, [ROW] * count)
            lake.unpin(name)
            self._expect(name, None)
        lake.drop_table(name)

    def _expect(self, name, rows):
        for handle in (self.client, self._neighbour, self.connect()):
            found = None
            with suppress(ll.NotFoundError):
                found = handle.lake.snapshot(pin=name).table(name).scan().to_arrow().to_pylist()
            self.client.note("lifecycle", pin=name, found=found, allowed=[rows])
