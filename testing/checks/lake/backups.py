"""A backup that is killed again and again. Its copy's reads are judged like any snapshot's."""

import random
from dataclasses import replace

from ..record import now, sleep
from ..rig.process import Process
from .client import Client, patiently
from .readers import Analyst
from .tables import BUSY

ERRORS = {2: "InvalidInputError", 8: "UnavailableError"}


class Backer(Analyst):
    def __init__(self, place, recorder, options, number):
        super().__init__(place, recorder, options, number)
        self.pace, self._longest = 0.1, 6
        self.copy = replace(place, uri=f"{place.uri}-copy{number}")
        self.open_copy = lambda: Client(self.copy, recorder, timeout=120, read_only=True)
        command = [options.binary, "--lake", place.uri, "backup", self.copy.uri, "--follow"]
        self.backup = Process(f"backup{number}", command, options.out, place.variables())

    def turn(self):
        began = now()
        self.backup.start()
        sleep(random.uniform(0, self._longest))
        if (code := self.backup.exit_code()) is not None:
            facts = {"error": ERRORS.get(code, "a crash"), "message": self.backup.last_words()}
            self.client.note("failed", what="backup", began=began, **facts)
        self.backup.kill()
        self._longest *= 1.5  # until it gets as far as a cut that has the tables
        began, copy = now(), self.open_copy()
        if not set(BUSY) <= set(patiently(copy.lake.tables)):
            return self.client.note("no backup", copy=self.copy.uri, began=began)
        self._longest = max(6, self._longest / 2)
        snapshot = copy.lake.snapshot(BUSY)
        self.client.note("backup", copy=self.copy.uri, began=began, versions=snapshot.versions)
        self.read_snapshot(snapshot, began, how="backup")
        self.client.note("backup verified", files=copy.lake.verify().files)
