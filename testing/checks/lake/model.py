"""A table as plain arrays in memory: what each version must hold, and which steps conflict."""

from collections import defaultdict
from functools import reduce

import numpy as np

from . import rows

TAG, N, TOUCHED, CLAIMED = range(4)


class Model:
    def __init__(self):
        # For each key: its row's tag (0 if it has none), its n, and the last versions to touch it
        # and to claim it. A delete by key claims even the keys that have no row.
        self._keys = np.zeros((4, 0), np.int64)
        self._undo = []
        self._restored = 0
        self._appends = {}
        self._lanes = defaultdict(lambda: rows.EMPTY)

    def digest(self, part=None):
        if part is None:
            return reduce(rows.plus, self._lanes.values(), rows.EMPTY)
        return self._lanes[part["lane"]] if "lane" in part else self._digest(**part)

    def conflicts(self, step, saw):
        """Whether a step prepared at version `saw` should have lost to a later commit."""
        if step[0] in ("append", "drop", "restore"):
            return False
        if step[0] == "clobber":
            return True
        verb, low, count = step[:3]
        last = CLAIMED if verb in ("put", "apply", "remove", "retag") else TOUCHED
        touched = (self._range(low, count)[last] > saw) | (self._restored > saw)
        if verb in ("bump", "add", "delete"):
            touched &= self._at(saw, low, count)[TAG] != 0
        return bool(touched.any())

    def apply(self, version, tag, step, saw):
        match step:
            case ["append", lane, count]:
                self._appends[tag] = rows.digest(rows.appended(tag, lane, count))
                self._lanes[lane] = rows.plus(self._lanes[lane], self._appends[tag])
            case ["drop", lane, earlier]:
                dropped = self._appends.pop(earlier, rows.EMPTY)
                self._lanes[lane] = rows.minus(self._lanes[lane], dropped)
            case ["put", low, count, n]:
                self._set(version, low, np.full(count, True), tag, n)
            case ["apply", low, count, n]:
                self.apply(version, tag, ["remove", low, count], saw)
                self._set(version, low, rows.kept_by_apply(count), tag, n)
            case ["remove", low, count]:
                self._set(version, low, self._range(low, count)[TAG] != 0, 0, 0)
                self._range(low, count)[CLAIMED] = version
            case ["retag", low, count]:
                self._set(version, low, np.full(count, True), tag, self._range(low, count)[N])
            case ["bump", low, count]:
                self.apply(version, tag, ["add", low, count, 1], saw)
            case ["add", low, count, amount]:
                then = self._at(saw, low, count)
                self._set(version, low, then[TAG] != 0, tag, then[N] + amount)
            case ["delete", low, count]:
                self._set(version, low, self._at(saw, low, count)[TAG] != 0, 0, 0)
            case ["overwrite", low, count]:
                tags = np.where(np.arange(count) < rows.kept_by_overwrite(count), tag, 0)
                self._set(version, low, np.full(count, True), tags, 0)
            case ["restore", earlier]:
                count = self._keys.shape[1]
                then, self._restored = self._at(earlier, 0, count), version
                self._set(version, 0, np.full(count, True), then[TAG], then[N])

    def _range(self, low, count):
        if low + count > self._keys.shape[1]:
            self._keys = np.pad(self._keys, [(0, 0), (0, low + count)])
        return self._keys[:, low : low + count]

    def _digest(self, low, count):
        keys = self._range(low, count)
        [live] = keys[TAG].nonzero()
        columns = {"id": live + low, "tag": keys[TAG][live], "n": keys[N][live], "lane": live * 0}
        return rows.digest(columns)

    def _set(self, version, low, chosen, tag, n):
        keys, before = self._range(low, len(chosen)), self._digest(low, len(chosen))
        self._undo.append((version, low, keys[:TOUCHED].copy()))
        for row, value in ((TAG, tag), (N, n), (TOUCHED, version), (CLAIMED, version)):
            np.copyto(keys[row], value, where=chosen)
        change = rows.minus(self._digest(low, len(chosen)), before)
        self._lanes[0] = rows.plus(self._lanes[0], change)

    def _at(self, version, low, count):
        """The tags and values of a range of keys at an earlier version."""
        keys = self._range(low, count)[:TOUCHED].copy()
        for later, start, before in reversed(self._undo):
            if later <= version:
                break
            first, end = max(low, start), min(low + count, start + before.shape[1])
            if first < end:
                keys[:, first - low : end - low] = before[:, first - start : end - start]
        return keys
