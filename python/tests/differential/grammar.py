"""Random SQL, as a tree that can be spelt for either engine and made smaller.

A rule is text with holes. `{int}` is any integer expression, and `{int:s}` one over the table `s`.
"""

import dataclasses
import re
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

HOLE = re.compile(r"\{(\w+)(?::([\w,]+))?\}")


@dataclasses.dataclass(frozen=True)
class Listed:
    """A rule that DuckDB must be told otherwise, because of the difference that docs/sql.md states
    in these `words`. Nothing else is excused. `theirs` takes the holes of `ours` by number."""

    words: str
    ours: str
    theirs: str


WHOLE = "`7 / 2` is 3"
CUT = "A fraction that is cast to an integer, or stored in an integer column, is cut off"
STAYS = "A date stays a date when an interval of whole days or months is added"

WORDS = {
    "op": ["=", "<>", "<", "<=", ">", ">="],
    "sign": ["+", "-"],
    "maybe": ["", "NOT"],
    "small": ["1", "2", "3", "30"],
    "field": ["year", "quarter", "month", "week", "day", "hour", "minute", "dow", "doy"],
    "unit": ["year", "month", "week", "day", "hour", "second"],
    "zone": ["'UTC'", "'America/New_York'", "'Asia/Kolkata'"],
    "days": ["INTERVAL '1 day'", "INTERVAL '-10 days'", "INTERVAL '1 month'", "INTERVAL '1' YEAR"],
    "hours": [
        f"INTERVAL '{it}'" for it in ("24 hours", "90 minutes", "1 day 12 hours", "0.5 seconds")
    ],
    "clock": [
        "'2027-01-01'",
        "'2027-01-01 02:00:00'",
        "'2027-01-11T00:00:00.500001'",
        "'9999-12-31'",
    ],
    "offset": [
        "'2027-01-01 00:00:00+00:00'",
        "'2027-01-01 21:00:00-05:00'",
        "'2027-03-14 07:00:00Z'",
    ],
    "pattern": ["'a%'", "'_'", "'%b'", "'xx%2'", "'%'", "''"],
    "join": ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
    "setop": ["UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"],
    "order": ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST", "ASC"],
    "frame": ["", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"],
    "shared": ["n", "name", "due", "price", "landed", "n, ok"],
}

# Kinds that may meet each other, in a comparison, a key or a union.
PAIRS = [
    *(
        (kind, kind)
        for kind in ("int", "decimal", "float", "text", "date", "time", "instant", "span")
    ),
    *(("int", "decimal"), ("decimal", "int"), ("int", "float"), ("float", "decimal")),
    *(("date", "time"), ("time", "instant"), ("instant", "date")),
]


def for_pairs(*rules):
    """Each rule for each pair of kinds, which it calls A and B."""
    pair = r"\{([AB])\b"
    return [
        re.sub(pair, lambda it, kinds=kinds: "{" + kinds[it[1] == "B"], rule)
        for rule in rules
        for kinds in PAIRS
    ]


def choosing(kind, *others):
    """The rules that pick one of several values."""
    rules = ["coalesce({A}, {B})", "CASE WHEN {bool} THEN {B} ELSE {A} END", "greatest({B}, {A})"]
    rules = [rule.replace("{B}", f"{{{other}}}") for rule in rules for other in others or [kind]]
    rules += ["nullif({A}, {A})", "CASE {int} WHEN 1 THEN {A} END", "least({A}, {A})"]
    return [rule.replace("{A}", f"{{{kind}}}") for rule in rules]


EXPRESSIONS = {
    "int": [
        *(
            "({int} {sign} {int})",
            "({int} * {small})",
            "({int} % {small})",
            "(- {int})",
            "abs({int})",
        ),
        *("length({text})", "({date} - {date})", "CAST({bool} AS INT)", "CAST({int} AS BIGINT)"),
        *(
            "extract({field} FROM {time})",
            "extract({field} FROM {instant})",
            "extract(day FROM {date})",
        ),
        "TRY_CAST({int} AS TINYINT)",
        Listed(WHOLE, "({int} / {small})", "({0} // {1})"),
        Listed(CUT, "CAST({decimal} AS BIGINT)", "CAST(trunc({0}) AS BIGINT)"),
        Listed(CUT, "CAST({float} AS BIGINT)", "CAST(trunc({0}) AS BIGINT)"),
        *choosing("int"),
    ],
    "decimal": [
        *("({decimal} {sign} {decimal})", "({decimal} {sign} {int})", "({decimal} * {decimal})"),
        *("({small} * {decimal})", "({decimal} % 0.3)", "(- {decimal})", "abs({decimal})"),
        *("round({decimal}, 1)", "floor({decimal})", "ceil({decimal})"),
        *("CAST({decimal} AS DECIMAL(24, 2))", "CAST({int} AS DECIMAL(24, 3))"),
        *("CAST({float} AS DECIMAL(24, 3))", "CAST(CAST({decimal} AS TEXT) AS DECIMAL(24, 1))"),
        *choosing("decimal", "decimal", "int"),
    ],
    "float": [
        *("({float} {sign} {float})", "({float} * {decimal})", "({int} + {float})", "(- {float})"),
        *(
            "({decimal} / 4)",
            "({int} / 0.5)",
            "({float} / {small})",
            "floor({float})",
            "abs({float})",
        ),
        *("CAST({int} AS DOUBLE)", "CAST({decimal} AS DOUBLE)", "sqrt(abs({float}))"),
        *("extract(epoch FROM {instant})", "extract(epoch FROM {span})"),
        *choosing("float", "decimal", "int"),
    ],
    "text": [
        *("({text} || {text})", "upper({text})", "substr({text}, {small}, 2)", "trim({text})"),
        *("concat({text}, {int})", "replace({text}, 'a', '')", "left({text}, {small})"),
        *("CAST({int} AS TEXT)", "CAST({date} AS TEXT)", "CAST({bool} AS TEXT)"),
        *choosing("text"),
    ],
    "date": [
        *("CAST({time} AS DATE)", "CAST({instant} AS DATE)", "({date} {sign} {small})"),
        "CAST(CAST({date} AS TEXT) AS DATE)",
        Listed(STAYS, "({date} {sign} {days})", "CAST({0} {1} {2} AS DATE)"),
        *choosing("date"),
    ],
    "time": [
        *("({time} {sign} {days})", "({time} {sign} {hours})", "({time} {sign} {span})"),
        *("({date} {sign} {hours})", "({hours} + {date})", "({date} + {span})"),
        *(
            "CAST({date} AS TIMESTAMP)",
            "CAST({instant} AS TIMESTAMP)",
            "CAST({clock} AS TIMESTAMP)",
        ),
        *("date_trunc('{unit}', {time})", "({instant} AT TIME ZONE {zone})"),
        "CAST(CAST({time} AS TEXT) AS TIMESTAMP)",
        *choosing("time", "time", "date"),
    ],
    "instant": [
        *("({instant} {sign} {days})", "({instant} {sign} {hours})", "({instant} {sign} {span})"),
        *("CAST({time} AS TIMESTAMPTZ)", "CAST({date} AS TIMESTAMPTZ)", "TIMESTAMPTZ {offset}"),
        *("date_trunc('{unit}', {instant})", "({time} AT TIME ZONE {zone})"),
        *choosing("instant", "instant", "time"),
    ],
    "span": [
        *(
            "({time} - {time})",
            "({instant} - {instant})",
            "({instant} - {time})",
            "({time} - {date})",
        ),
        *("({span} {sign} {span})", "({span} {sign} {hours})", "coalesce({span}, {hours})"),
        # DuckDB 1.5's `greatest` and `least` hold 31 days, counted in hours, to be less than 1 day.
        *(rule for rule in choosing("span") if not rule.startswith(("greatest", "least"))),
    ],
    "bool": [
        *for_pairs("({A} {op} {B})") * 3,
        *for_pairs("({A} {maybe} BETWEEN {B} AND {A})", "({A} {maybe} IN ({B}, {A}, {B}, {A}))"),
        *for_pairs("({A} IS {maybe} DISTINCT FROM {B})"),
        *["({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "({value} IS {maybe} NULL)"]
        * 8,
        *["({span} {op} {days})", "({hours} {op} {span})", "({span} BETWEEN {hours} AND {days})"]
        * 3,
        *["({time} {op} {clock})", "({instant} {op} {clock})", "({instant} {op} {offset})"] * 3,
        *["({text} {maybe} LIKE {pattern})", "({time} {op} now())", "({date} {op} '2027-01-02')"]
        * 2,
        *("({days} {op} {hours})", "({text} ILIKE {pattern})", "({bool} IS {maybe} TRUE)"),
        *("({int} {maybe} IN (1, 2, NULL))", "({bool} = {bool})", "coalesce({bool}, {bool})"),
    ],
}
VALUES = [f"{{{kind}}}" for kind in EXPRESSIONS]

# These stand for a whole condition, or a whole query, and are never inside an expression.
STATEMENTS = {
    "value": VALUES,
    "key": [value for value in VALUES if value != "{float}"],
    "aggregate": [
        *("count(*)", "count({value})", "count(DISTINCT {key})", "min({value})", "max({value})"),
        *(
            "sum({int})",
            "sum({decimal})",
            "sum(DISTINCT {int})",
            "avg({int} % 100)",
            "bool_or({bool})",
        ),
        "count(*) FILTER (WHERE {bool})",
    ],
    "windowed": [
        *("row_number()", "lag({value})", "first_value({value})", "count({value})", "max({value})"),
        *("sum({int})", "sum({decimal})"),
    ],
    "subquery": [
        *for_pairs("{A} {maybe} IN (SELECT {B:s} FROM s WHERE {bool:s})"),
        *for_pairs("{maybe} EXISTS (SELECT 1 FROM s WHERE {B:s} = {A} AND {bool:s})"),
        *for_pairs("{A} {op} (SELECT max({B:s}) FROM s)"),
        *["{int} {op} (SELECT count(*) FROM s WHERE s.name = t.name)"] * 4,
        *["{int} {op} ALL (SELECT {int:s} FROM s WHERE {bool:s})"] * 2,
        *["{time} {op} ANY (SELECT {instant:s} FROM s WHERE {bool:s})"] * 2,
    ],
    "condition": ["{bool}", "{bool}", "{subquery}", "({subquery}) OR {bool}"],
    "on": [*for_pairs("{A} = {B:s}", "{A} = {B:s} AND {bool:t,s}"), *["{bool:t,s}"] * 8],
    "joined": [
        "SELECT t.id, s.id AS other FROM t {join} s ON {on}",
        "SELECT t.id, {value:t,s} AS v FROM t {join} s ON {on} WHERE {bool:t,s}",
        "SELECT t.id, s.id AS other FROM t {join} s USING ({shared}) WHERE {bool:t,s}",
        "SELECT n, t.n AS l, s.n AS r FROM t {join} s USING (n)",
        "SELECT name, count(*) FROM t {join} s USING (name) WHERE name {op} 'a' GROUP BY name",
        "SELECT n, t.id FROM t {join} s USING (n) {join} (SELECT {int:s} AS n FROM s) a USING (n)",
        *for_pairs(
            "SELECT * FROM (SELECT id, {A} AS k FROM t) z"
            " NATURAL {join} (SELECT {B:s} AS k, id AS other FROM s) a"
        )[:8],
    ],
    "combined": [
        *for_pairs("SELECT {A} AS v FROM t WHERE {bool} {setop} SELECT {B:s} FROM s"),
        *for_pairs("SELECT t.ok, {A} AS v FROM t {setop} SELECT s.ok, {B:s} FROM s"),
        *for_pairs(
            "(SELECT {A:s} AS v FROM s {setop} SELECT {B} FROM t) {setop} SELECT {A} FROM t"
        ),
        *for_pairs("SELECT * FROM (VALUES ({A:_}), ({B:_}), (NULL)) v"),
    ],
    "query": [
        *["SELECT id, {value} AS v FROM t", "SELECT id FROM t WHERE {condition}"] * 3,
        *["{joined}", "{combined}"] * 3,
        "SELECT {key} AS k, {aggregate} AS v FROM t WHERE {bool} GROUP BY 1",
        "SELECT {aggregate} AS v, {aggregate} AS w FROM t WHERE {bool}",
        "SELECT DISTINCT {key} FROM t",
        "SELECT id, {key} AS k FROM t ORDER BY k {order}, id LIMIT 5",
        "SELECT id, {windowed} OVER (PARTITION BY {key} ORDER BY {key} {order}, id {frame}) FROM t",
    ],
    "change": [
        "DELETE FROM t WHERE {condition}",
        "DELETE FROM t USING s WHERE {on}",
        "UPDATE t SET {assignment} WHERE {condition}",
        "UPDATE t SET {assignment} WHERE {bool}",
        "INSERT INTO t (id, rate, due, landed) SELECT -id, {decimal}, {time}, {time} FROM t",
        "INSERT INTO t (kg, shipped, landed) VALUES ({decimal:_}, {instant:_}, {clock})",
        "MERGE INTO t USING s ON t.id = s.id AND {bool:t,s}"
        " WHEN MATCHED AND {bool:t,s} THEN DELETE WHEN MATCHED THEN UPDATE SET {assignment:t,s}"
        " WHEN NOT MATCHED AND {bool:s} THEN INSERT (id, landed) VALUES (s.id, {time:s})",
    ],
    "update": ["{assignment} WHERE {bool}"],
    "assignment": [
        *(
            "big = {int}",
            "rate = {decimal}",
            "rate = {int} % 100",
            "kg = {float}",
            "kg = {decimal}",
        ),
        *("name = {text}", "ok = {bool}", "due = {date}", "due = {instant}", "due = {clock}"),
        *("shipped = {time}", "shipped = {instant}", "shipped = {date}", "seen = {instant}"),
        *("landed = {instant}", "landed = {time}", "landed = {date}", "landed = {clock}"),
        *("took = {span}", "took = {hours}"),
        Listed(CUT, "big = {decimal}", "big = trunc({0})"),
    ],
}


@dataclasses.dataclass(frozen=True)
class Node:
    kind: str
    rule: str | Listed
    parts: tuple = ()

    def sql(self, theirs=False):
        parts = [part.sql(theirs) for part in self.parts]
        if isinstance(self.rule, Listed) and theirs:
            return self.rule.theirs.format(*parts)
        holes = iter(parts)
        return HOLE.sub(lambda _: next(holes), text_of(self.rule))

    def smaller(self):
        """Every tree that has a part of some expression in the place of that expression."""
        if self.kind in EXPRESSIONS:
            yield from (node for node in self.below() if node.kind == self.kind)
        if self.kind == "bool" and self.parts:
            yield Node("bool", "true")
        for at, part in enumerate(self.parts):
            for other in part.smaller():
                yield dataclasses.replace(
                    self, parts=(*self.parts[:at], other, *self.parts[at + 1 :])
                )

    def below(self):
        for part in self.parts:
            yield part
            yield from part.below()


def text_of(rule):
    return rule.ours if isinstance(rule, Listed) else rule


def literal(value):
    match value:
        case bool():
            return str(value).lower()
        case int() | Decimal():
            return f"({value})" if value < 0 else str(value)
        case float():
            return f"({value:e})"
        case str():
            return "'{}'".format(value.replace("'", "''"))
        case datetime(tzinfo=None):
            return f"TIMESTAMP '{value}'"
        case datetime():
            return f"TIMESTAMPTZ '{value}'"
        case date():
            return f"DATE '{value}'"
        case timedelta():
            start = datetime(2027, 1, 1, tzinfo=UTC)
            return f"({literal(start + value)} - {literal(start)})"


class Grammar:
    """Grows trees over some columns. With `bare`, their names have no table, as in `where=`."""

    def __init__(self, chance, columns, bare=False):
        self.chance, self.columns, self.bare = chance, columns, bare

    def grow(self, kind, tables=("t",), depth=None):
        chance = self.chance
        if kind in WORDS:
            return Node(kind, chance.choice(WORDS[kind]))
        if kind in EXPRESSIONS:
            depth = chance.choice([1, 1, 2, 3]) if depth is None else depth - chance.randint(1, 2)
            if depth <= 0 and (leaf := self.leaf(kind, tables)):
                return leaf
        rules = (EXPRESSIONS | STATEMENTS)[kind]
        rule = chance.choice(rules[:3] if kind == "span" and depth <= 0 else rules)
        holes = HOLE.findall(text_of(rule))
        parts = (self.grow(it, of.split(",") if of else tables, depth) for it, of in holes)
        return Node(kind, rule, tuple(parts))

    def leaf(self, kind, tables):
        columns = [column for column in self.columns if column.kind == kind]
        if not columns:
            return None
        column, table = self.chance.choice(columns), self.chance.choice(tables)
        if table != "_" and self.chance.random() < 0.6:
            return Node(kind, column.name if self.bare else f"{table}.{column.name}")
        value = self.chance.choice(column.values)
        return Node(kind, literal(value + Decimal("0.0") if kind == "decimal" else value))
