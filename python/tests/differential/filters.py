"""Random conditions of the simple sort that engines push down, and that skip files."""

import dataclasses
import operator

from .grammar import literal

COMPARISONS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
CONNECTIVES = {"AND": operator.and_, "OR": operator.or_, "NOT": operator.invert}


@dataclasses.dataclass(frozen=True)
class Filter:
    op: str
    operands: tuple
    """Other filters, or else a column and some values."""

    @classmethod
    def random(cls, chance, columns, connectives=tuple(CONNECTIVES), depth=2):
        if depth and chance.random() < 0.4:
            op = chance.choice(connectives)
            sides = [cls.random(chance, columns, connectives, depth - 1) for _ in range(2)]
            return cls(op, tuple(sides[:1] if op == "NOT" else sides))
        op = chance.choice([*COMPARISONS, "IN", "IN", "IN", "BETWEEN", "IS NULL"])
        count = {"IN": chance.choice([2, 3, 5, 30]), "BETWEEN": 2, "IS NULL": 0}.get(op, 1)
        # Text has the most ways to go wrong: in quoting, in printing and in bounds that are cut.
        (column,) = chance.choices(columns, [4 if it.type == "string" else 1 for it in columns])
        return cls(op, (column, *chance.choices(column.values, k=count)))

    def sql(self, theirs=False):
        if self.op in CONNECTIVES:
            sides = f" {self.op} ".join(f"({side.sql()})" for side in self.operands)
            return f"NOT {sides}" if self.op == "NOT" else sides
        column, *values = self.operands
        values = (" AND " if self.op == "BETWEEN" else ", ").join(map(literal, values))
        return f"{column.name} {self.op} {f'({values})' if self.op == 'IN' else values}"

    def smaller(self):
        if self.op in CONNECTIVES:
            return self.operands
        column, *values = self.operands
        shorter = [(column, *values[:at], *values[at + 1 :]) for at in range(len(values))]
        return [Filter("IN", it) for it in shorter if self.op == "IN" and len(it) > 1]

    def build(self, comparison):
        """The same filter in an API whose conditions combine with `&`, `|` and `~`."""
        if self.op in CONNECTIVES:
            return CONNECTIVES[self.op](*(side.build(comparison) for side in self.operands))
        return comparison(self.op, *self.operands)
