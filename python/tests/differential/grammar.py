"""Random SQL from `grammar.txt`, as trees that can be spelt for either engine and made smaller."""

import collections
import dataclasses
import math
import re
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path

HOLE = re.compile(r"\{(\w+)(?::([\w,]+))?\}")
EXPRESSIONS = ["int", "decimal", "float", "text", "date", "time", "instant", "span", "bool"]
EXPRESSIONS += ["odd", "corner"]


@dataclasses.dataclass(frozen=True)
class Rule:
    ours: str
    theirs: str | None = None
    excuse: str | None = None


def read_rules():
    rules, kinds = collections.defaultdict(list), []
    for line in Path(__file__).with_suffix(".txt").read_text().splitlines():
        if line[:1].isalpha():
            kinds = line.split()
        elif line.startswith(" "):
            weight, texts = re.fullmatch(r" +(?:(\d+)x )?(.*)", line).groups("1")
            for text in f" {texts}".split(" | "):
                for kind in kinds:
                    rules[kind] += [Rule(*text.strip().split(" => "))] * int(weight)
    return dict(rules)


RULES = read_rules()


@dataclasses.dataclass(frozen=True)
class Node:
    kind: str
    rule: Rule
    parts: tuple = ()

    def sql(self, theirs=False):
        parts = [part.sql(theirs) for part in self.parts]
        if theirs and self.rule.theirs:
            return self.rule.theirs.format(*parts)
        return HOLE.sub(lambda _: parts.pop(0), self.rule.ours)

    def smaller(self):
        """Every tree that has a part of some expression in the place of that expression."""
        if self.kind in EXPRESSIONS:
            yield from (node for node in self.below() if node.kind == self.kind)
        if self.kind == "bool" and self.parts:
            yield Node("bool", Rule("true"))
        for at, part in enumerate(self.parts):
            for other in part.smaller():
                yield Node(self.kind, self.rule, (*self.parts[:at], other, *self.parts[at + 1 :]))

    def below(self):
        for part in self.parts:
            yield part
            yield from part.below()


class Grammar:
    """Grows trees over some columns. With `bare`, their names have no table, as in `where=`."""

    def __init__(self, chance, columns, bare=False):
        self.chance, self.columns, self.bare = chance, columns, bare

    def grow(self, kind, tables=("t",), depth=None):
        chance = self.chance
        if kind in EXPRESSIONS:
            depth = chance.choice([1, 1, 2, 3]) if depth is None else depth - chance.randint(1, 2)
            if depth <= 0 and (leaf := self.leaf(kind, tables)):
                return leaf
        rule, (a, b) = chance.choice(RULES[kind]), chance.choice(RULES["pair"]).ours.split()
        kinds, parts = {"same": kind, "A": a, "B": b}, []
        for hole, scope in HOLE.findall(rule.ours):
            parts.append(
                self.grow(kinds.get(hole, hole), scope.split(",") if scope else tables, depth)
            )
        return Node(kind, rule, tuple(parts))

    def leaf(self, kind, tables):
        columns = [column for column in self.columns if kind in (column.kind, column.name)]
        if not columns:
            return None
        column, table = self.chance.choice(columns), self.chance.choice(tables)
        if table != "_" and self.chance.random() < 0.6:
            return Node(kind, Rule(column.name if self.bare else f"{table}.{column.name}"))
        return Node(kind, Rule(literal(self.chance.choice(column.values))))


def literal(value):
    match value:
        case bool():
            return str(value).lower()
        case int() | Decimal():
            return f"({value})" if value < 0 else str(value)
        case float():
            return f"({value:e})" if math.isfinite(value) else f"'{value}'::DOUBLE"
        case str():
            return "'{}'".format(value.replace("'", "''"))
        case datetime():
            return f"{'TIMESTAMPTZ' if value.tzinfo else 'TIMESTAMP'} '{value}'"
        case date() | time():
            return f"{type(value).__name__.upper()} '{value}'"
        case timedelta():
            start = datetime(2027, 1, 1, tzinfo=UTC)
            return f"({literal(start + value)} - {literal(start)})"
