"""Plain rows under changing columns: a write means what it would under its version's definition."""

from typing import Any

import numpy as np

Row = dict[str, Any]
Step = list[Any]
KEY_NAMES = "id", "trip"


class Migrated:
    def __init__(self) -> None:
        self.key, self.columns, self.narrow = KEY_NAMES[0], ["note", "memo", "fare"], {"fare"}
        self._rows: dict[int, Row] = {}

    def rows(self) -> list[Row]:
        return [
            {self.key: key} | {name: row.get(name) for name in self.columns}
            for key, row in sorted(self._rows.items())
        ]

    def take(self, step: Step) -> None:
        match step:
            case ["put", key, values]:
                rounded = {it: float(np.float32(values[it])) for it in self.narrow & values.keys()}
                self._rows[key] = self._rows.get(key, {}) | values | rounded
            case ["update", key, values] if key in self._rows:
                self._rows[key] |= values
            case ["remove", keys]:
                self._rows.pop(keys[self.key], None)
            case ["rekey", name]:
                self.key = name
            case ["widen"]:
                self.narrow.discard("fare")
            case ["rename", names]:
                self._rename(names)

    def _rename(self, names: dict[str, str | None]) -> None:
        """None drops a column. A name that is left free goes to a new column."""

        def renamed(old: str) -> str | None:
            return names.get(old, old)

        self.columns = sorted({*filter(None, map(renamed, self.columns)), *names})
        self.narrow = {*filter(None, map(renamed, self.narrow))} | {"fare"} & names.keys()
        for key, row in self._rows.items():
            self._rows[key] = {new: row[old] for old in row if (new := renamed(old))}
