"""The ways into a lake. Each makes random cases, and gives a case's rows and DuckDB's."""

import dataclasses
import operator
from functools import reduce

import duckdb_extensions
import polars as pl
from pyiceberg import expressions as iceberg
from pyiceberg.catalog.rest import RestCatalog

from .grammar import Grammar, literal
from .tables import COLUMNS, ICEBERG_COLUMNS, connect


class Way:
    """One seed's tables, `t` and `s`, as they are reached in one way. No case changes them."""

    columns = COLUMNS

    def __init__(self, lake, oracle, url):
        self.lake, self.oracle = lake, oracle

    def matching(self, case):
        return self.oracle.sql(f"SELECT id FROM t WHERE {case.sql(theirs=True)}").to_arrow_table()

    def changed(self, sql):
        self.oracle.begin()
        try:
            return self.oracle.execute(sql).table("t").to_arrow_table()
        finally:
            self.oracle.rollback()

    def in_transaction(self, change):
        transaction = self.lake.transaction()
        try:
            change(transaction)
            return transaction.table("t").scan().to_arrow()
        finally:
            transaction.abort()


class Query(Way):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("query")

    def expected(self, case):
        return self.oracle.sql(case.sql(theirs=True)).to_arrow_table()

    def found(self, case):
        return self.lake.sql(case.sql()).to_arrow()


class Change(Way):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("change")

    def expected(self, case):
        return self.changed(case.sql(theirs=True))

    def found(self, case):
        return self.in_transaction(lambda transaction: transaction.sql(case.sql()))


class Where(Way):
    """t.scan(where={sql!r})"""

    expected = Way.matching

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns, bare=True).grow("bool")

    def found(self, case):
        scan = self.lake.table("t").scan(["id"], where=case.sql())
        rows = scan.to_arrow()
        assert scan.count() == rows.num_rows, "count() is not the number of rows"
        return rows


class Delete(Where):
    """t.delete({sql!r})"""

    def expected(self, case):
        return self.changed(f"DELETE FROM t WHERE {case.sql(theirs=True)}")

    def found(self, case):
        return self.in_transaction(lambda transaction: transaction.table("t").delete(case.sql()))


class Update(Way):
    """t.update(...) of {sql}"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns, bare=True).grow("update")

    def expected(self, case):
        return self.changed(f"UPDATE t SET {case.sql(theirs=True)}")

    def found(self, case):
        assignment, where = (part.sql() for part in case.parts)
        values = dict([assignment.split(" = ", 1)])
        return self.in_transaction(lambda transaction: transaction.table("t").update(values, where))


@dataclasses.dataclass(frozen=True)
class Filter:
    """A condition of the simple sort that engines push down. `operands` are a column's name and
    values, or else filters."""

    op: str
    operands: tuple

    @classmethod
    def random(cls, chance, columns, connectives=("AND", "OR", "NOT"), depth=2):
        if depth and chance.random() < 0.4:
            op = chance.choice(connectives)
            sides = range(1 if op == "NOT" else 2)
            return cls(
                op, tuple(cls.random(chance, columns, connectives, depth - 1) for _ in sides)
            )
        op = chance.choice([*COMPARISONS, "IN", "IN", "BETWEEN", "IS NULL"])
        column = chance.choice([it for it in columns if op != "IN" or it.kind != "bool"])
        count = {"IN": chance.choice([2, 3, 30]), "BETWEEN": 2, "IS NULL": 0}.get(op, 1)
        return cls(op, (column, *chance.choices(column.values, k=count)))

    def sql(self, theirs=False):
        if self.op in ("AND", "OR", "NOT"):
            sides = f" {self.op} ".join(f"({side.sql()})" for side in self.operands)
            return f"NOT {sides}" if self.op == "NOT" else sides
        values = (" AND " if self.op == "BETWEEN" else ", ").join(map(literal, self.operands[1:]))
        return f"{self.operands[0].name} {self.op} {f'({values})' if self.op == 'IN' else values}"

    def smaller(self):
        return [side for side in self.operands if isinstance(side, Filter)]

    def build(self, comparison):
        """The same filter in an API whose conditions combine with `&`, `|` and `~`."""
        if self.op not in ("AND", "OR", "NOT"):
            return comparison(self.op, *self.operands)
        sides = [side.build(comparison) for side in self.operands]
        return (
            ~sides[0]
            if self.op == "NOT"
            else reduce(operator.and_ if self.op == "AND" else operator.or_, sides)
        )


COMPARISONS = {
    "=": (operator.eq, iceberg.EqualTo),
    "<": (operator.lt, iceberg.LessThan),
    "<=": (operator.le, iceberg.LessThanOrEqual),
    ">": (operator.gt, iceberg.GreaterThan),
    ">=": (operator.ge, iceberg.GreaterThanOrEqual),
    "<>": (operator.ne, iceberg.NotEqualTo),
}


class Polars(Way):
    """t.scan().to_lazy_polars().filter(...) of {sql}"""

    expected = Way.matching

    @classmethod
    def case(cls, chance):
        return Filter.random(chance, cls.columns)

    def found(self, case):
        frame = self.lake.table("t").scan().to_lazy_polars()
        schema = frame.collect_schema()

        def comparison(op, column, *values):
            name, values = pl.col(column.name), pl.Series(values).cast(schema[column.name])
            constants = [pl.lit(value, values.dtype) for value in values]
            if op in COMPARISONS:
                return COMPARISONS[op][0](name, *constants)
            if op == "BETWEEN":
                return name.is_between(*constants)
            return name.is_in(values.implode()) if op == "IN" else name.is_null()

        return frame.filter(case.build(comparison)).select("id").collect().to_arrow()


class DuckDB(Way):
    """t.scan().to_duckdb().filter({sql!r})"""

    def __init__(self, lake, oracle, url):
        super().__init__(lake, oracle, url)
        self.engine = connect()
        for name in "ts":
            lake.table(name).scan().to_duckdb(self.engine).create_view(name)

    @classmethod
    def case(cls, chance):
        if chance.random() < 0.6:
            return Filter.random(chance, cls.columns)
        # DuckDB has few functions for these units. A subquery pushes down the keys that it finds.
        columns = [it for it in cls.columns if it.name not in ("logged", "ticked")]
        return Grammar(chance, columns).grow("condition")

    expected = Way.matching

    def found(self, case):
        return self.engine.sql(f"SELECT id FROM t WHERE {case.sql(theirs=True)}").to_arrow_table()


class DuckDBByCatalog(DuckDB):
    """DuckDB, attached to the catalog: SELECT id FROM t WHERE {sql}"""

    columns = ICEBERG_COLUMNS

    def __init__(self, lake, oracle, url):
        self.oracle, self.engine = oracle, connect()
        for extension in ["httpfs", "avro", "iceberg"]:
            duckdb_extensions.import_extension(extension, con=self.engine)
            self.engine.load_extension(extension)
        self.engine.sql(f"""
            ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{url}', AUTHORIZATION_TYPE 'none');
            USE lake.default""")


class PyIceberg(Way):
    """PyIceberg's scan(row_filter=...) of {sql}"""

    columns = ICEBERG_COLUMNS
    expected = Way.matching

    def __init__(self, lake, oracle, url):
        self.oracle, self.table = oracle, RestCatalog("lake", uri=url).load_table("default.t")

    @classmethod
    def case(cls, chance):
        # Iceberg's filters are not SQL: a null passes their NOT IN.
        return Filter.random(chance, cls.columns, ("AND", "OR"))

    def found(self, case):
        def comparison(op, column, *values):
            name = column.name
            if column.kind == "decimal":
                values = [round(value, column.type.scale) for value in values]
            if op in COMPARISONS:
                return COMPARISONS[op][1](name, *values)
            if op == "BETWEEN":
                return comparison(">=", column, values[0]) & comparison("<=", column, values[1])
            return iceberg.In(name, values) if op == "IN" else iceberg.IsNull(name)

        return self.table.scan(case.build(comparison), selected_fields=("id",)).to_arrow()
