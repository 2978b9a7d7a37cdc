"""Compactors, cleaners, and the auditors who note each version before it can expire."""

import random
from time import monotonic

from ..record import now
from .actors import Actor
from .marks import Marks
from .tables import BANKS, BUSY, FEW_TABLES, HOT, YARDS, streams


class Compactor(Actor):
    @property
    def pace(self):
        return self.options.compact_every

    def turn(self):
        self.compact(random.choice(HOT if random.random() < 0.6 else BUSY))

    def compact(self, name):
        with self.client.doing("compact", table=name):
            self.client.table(name).compact(effort=self.options.effort)


class Cleaner(Actor):
    """Vacuums, but first records each version that might expire, for the checker's sake."""

    @property
    def pace(self):
        return self.options.clean_every

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.marks = Marks(self.options.out)
        self.everything = self.streams + BANKS + YARDS

    def turn(self):
        draw = random.random()
        if draw < 0.02 and len(self.streams) <= FEW_TABLES:
            self.vacuum_lake()
        elif draw < 0.1:
            name = self.affordable(random.choice(BUSY))
            with self.client.doing("verify", table=name):
                self.client.note(
                    "verified", table=name, files=self.client.table(name).verify().files
                )
        else:
            self.vacuum(random.choice(BUSY if draw < 0.85 else self.streams))

    def vacuum(self, name, starting=lambda: None):
        """Gives False if it could not keep up with the table's history, and so did nothing."""
        return self._vacuum(self.client.table(name), [name], starting)

    def vacuum_lake(self, starting=lambda: None):
        return self._vacuum(self.client.lake, self.everything, starting)

    def _vacuum(self, target, names, starting=lambda: None):
        began = now()
        if all(map(self._audit, names)) and now() - began < self.options.retention / 2:
            starting()
            report = target.vacuum(full=random.random() < 0.2)
            counts = ["versions_expired", "data_files", "orphan_files", "metadata_files"]
            self.client.note("vacuumed", counts={what: getattr(report, what) for what in counts})
            return True
        return False

    def _audit(self, name):
        began, (after, _) = monotonic(), self.marks.read(name)
        with self.client.doing("read", table=name, asked=after):
            self.marks.write(name, self.client.audit(name, after), began)
            return True
        return False


class Auditor(Cleaner):
    """Keeps a table's notes fresh, since a cleaner that thaws may expire much at once."""

    pace = 1.0

    def turn(self):
        self._audit(audited(self.options)[self.number])


def audited(options):
    """The tables that a frozen cleaner, or a maintainer, may expire."""
    names = streams(options.tables)
    return names + BANKS + YARDS if len(names) <= FEW_TABLES else BUSY
