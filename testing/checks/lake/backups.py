"""Backups of the main lake, by a command that is killed at random."""

import random
import secrets
from argparse import Namespace
from dataclasses import replace

from ..record import Recorder, now, sleep
from ..rig.process import Process
from . import rows
from .actors import Actor
from .client import Client
from .tables import BANKS, BUSY, HOT, Place

UNAVAILABLE, KILLED = 8, None  # exit codes


class Copier(Actor):
    """A read of the backup is judged as one of the lake that began with its last whole run."""

    scene = "backup"

    def __init__(self, place: Place, recorder: Recorder, options: Namespace, number: int) -> None:
        super().__init__(place, recorder, options, number)
        self._recorder = recorder
        self._copy = replace(place, uri=f"{place.uri}-backup-{secrets.token_hex(6)}")
        command = [options.binary, "--lake", place.uri, "backup", self._copy.uri]
        self._process = Process(f"backup{number}", command, options.out, place.variables())
        self._whole_since: float | None = None
        self._usual = 3.0  # seconds that a run takes

    def turn(self) -> None:
        began = now()
        code = self._run(began + random.choice([random.uniform(0, self._usual)] * 2 + [300]))
        self.client.note("tally", counts={f"backups: {'killed' if code is None else code}": 1})
        if code == 0:
            self._whole_since, self._usual = began, now() - began
        if code not in (UNAVAILABLE, KILLED):
            found = self._process.last_words() if code else "saved"
            self.client.note("scene", scene=self.scene, found=found, allowed=["saved"])
        if self._whole_since:
            self._read(self._whole_since)

    def _run(self, deadline: float) -> int | None:
        self._process.start()
        while (code := self._process.exit_code()) is None and now() < deadline:
            sleep(0.02)
        if code is None:
            self._process.kill()
        return code

    def _read(self, began: float) -> None:
        client = Client(self._copy, self._recorder, read_only=True)
        parts = dict.fromkeys(BANKS) | {random.choice(HOT): {"lane": random.randrange(rows.LANES)}}
        with client.lake as lake:
            client.read_snapshot(lake.snapshot(BUSY), parts, began, how="latest")
            lake.table(random.choice(BUSY)).verify()
