"""The ways into a lake. Each makes random cases, and gives a case's rows and DuckDB's."""

import warnings

import duckdb
import duckdb_extensions
import ledgerline as ll
import polars as pl
import pyarrow as pa
import pytest
from pyiceberg import expressions as iceberg
from pyiceberg.catalog.rest import RestCatalog

from .filters import COMPARISONS, Filter
from .grammar import Grammar
from .tables import COLUMNS, columns_without, connect

# The catalog refuses the first three. Engines that read Arrow or Parquet do not hold NaN greatest.
NOT_FOR_ICEBERG = ("ticked", "took", "huge", "odd")
ICEBERG_OPERATORS = {
    "=": iceberg.EqualTo,
    "<>": iceberg.NotEqualTo,
    "<": iceberg.LessThan,
    "<=": iceberg.LessThanOrEqual,
    ">": iceberg.GreaterThan,
    ">=": iceberg.GreaterThanOrEqual,
    "IN": iceberg.In,
    "IS NULL": iceberg.IsNull,
}


class Way:
    """One seed's tables, `t` and `s`, as they are reached in one way. No case changes them."""

    columns = COLUMNS
    appends = 4

    def __init__(self, lake, oracle, url):
        self.lake, self.oracle, self.url = lake, oracle, url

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
        rows = self.oracle.sql(case.sql(theirs=True))
        # On the way to Arrow, DuckDB lets an interval's hours wrap beyond 292 years. Days do not.
        span = "to_days((epoch_us(#{0}) // {1})::INT) + to_microseconds(epoch_us(#{0}) % {1})"
        columns = (
            span.format(at, 86_400 * 10**6) if kind == "INTERVAL" else f"#{at}"
            for at, kind in enumerate(map(str, rows.types), 1)
        )
        return rows.project(", ".join(columns)).to_arrow_table()

    def found(self, case):
        return self.lake.sql(case.sql()).to_arrow()


class Change(Way):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("change")

    def expected(self, case):
        sql = case.sql(theirs=True)
        # DuckDB cannot run this clause without its optimiser.
        self.oracle.execute(f"PRAGMA {'enable' if 'BY SOURCE' in sql else 'disable'}_optimizer")
        return self.changed(sql)

    def found(self, case):
        return self.in_transaction(lambda transaction: transaction.sql(case.sql()))


class Where(Way):
    """t.scan(where={sql!r})"""

    expected = Way.matching

    @classmethod
    def case(cls, chance):
        if chance.random() < 0.4:
            return Filter.random(chance, cls.columns)
        return Grammar(chance, cls.columns, bare=True).grow("bool")

    def found(self, case):
        scan = self.lake.table("t").scan(["id"], where=case.sql())
        rows = scan.to_arrow()
        assert scan.count() == rows.num_rows, "count() is not the number of rows"
        return rows


class Select(Where):
    """lake.sql("SELECT id FROM t WHERE " + {sql!r})"""

    def found(self, case):
        return self.lake.sql(f"SELECT id FROM t WHERE {case.sql()}").to_arrow()


class Delete(Where):
    """t.delete({sql!r})"""

    def expected(self, case):
        return self.changed(f"DELETE FROM t WHERE {case.sql(theirs=True)}")

    def found(self, case):
        return self.in_transaction(lambda transaction: transaction.table("t").delete(case.sql()))


class CornerQuery(Query):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("corner_query")


class AlikeQuery(Query):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("alike_query")


class FirstRows(Query):
    """lake.sql({sql!r})"""

    # With few files, a scan looks for no cutoff.
    appends = 40

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("first_rows")


class CornerChange(Change):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("corner_change")


class CornerDelete(Delete):
    """t.delete({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns, bare=True).grow("corner")


class FunctionQuery(Query):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("function_query")


class FunctionChange(Change):
    """lake.sql({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns).grow("function_change")


class FunctionDelete(Delete):
    """t.delete({sql!r})"""

    @classmethod
    def case(cls, chance):
        return Grammar(chance, cls.columns, bare=True).grow("tested")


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
                return COMPARISONS[op](name, *constants)
            if op == "BETWEEN":
                return name.is_between(*constants)
            return name.is_in(values.implode()) if op == "IN" else name.is_null()

        return frame.filter(case.build(comparison)).select("id").collect().to_arrow()


class DuckDB(Way):
    """t.scan().to_duckdb().filter({sql!r})"""

    # For any Arrow source, DuckDB has pyarrow test NaN, and fails on 2^63 in a list.
    columns = columns_without("odd", "huge")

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
        query = f"SELECT id FROM t WHERE {case.sql(theirs=True)}"
        try:
            return self.engine.sql(query).to_arrow_table()
        except duckdb.InternalException as error:
            # Some subqueries break DuckDB's connection over any Arrow data. Others are our fault.
            self.__init__(self.lake, self.oracle, self.url)
            with connect() as plain, pytest.raises(duckdb.InternalException):
                for name in "ts":
                    plain.register(name, self.oracle.table(name).to_arrow_table())
                plain.sql(query).fetchall()
            raise ll.InvalidInputError("DuckDB fails on pyarrow's own tables too") from error


class DuckDBByCatalog(DuckDB):
    """DuckDB, attached to the catalog: SELECT id FROM t WHERE {sql}"""

    columns = columns_without(*NOT_FOR_ICEBERG)

    def __init__(self, lake, oracle, url):
        Way.__init__(self, lake, oracle, url)
        self.engine = connect()
        for extension in ["httpfs", "avro", "iceberg"]:
            duckdb_extensions.import_extension(extension, con=self.engine)
            self.engine.load_extension(extension)
        self.engine.sql(f"""
            ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{url}', AUTHORIZATION_TYPE 'none');
            USE lake.default""")


class PyIceberg(Way):
    """PyIceberg's scan(row_filter=...) of {sql}"""

    columns = columns_without(*NOT_FOR_ICEBERG)
    expected = Way.matching

    def __init__(self, lake, oracle, url):
        super().__init__(lake, oracle, url)
        self.table = RestCatalog("lake", uri=url).load_table("default.t")

    @classmethod
    def case(cls, chance):
        # Iceberg's filters are not SQL: a null passes their NOT IN.
        return Filter.random(chance, cls.columns, ("AND", "OR"))

    def found(self, case):
        return self.table.scan(case.build(self.comparison), selected_fields=("id",)).to_arrow()

    def comparison(self, op, column, *values):
        if op == "BETWEEN":
            return self.comparison(">=", column, values[0]) & self.comparison(
                "<=", column, values[1]
            )
        if pa.types.is_decimal(column.type):
            values = pa.array(values, column.type).to_pylist()
        return ICEBERG_OPERATORS[op](column.name, *([values] if op == "IN" else values))


class PyIcebergDelete(PyIceberg):
    """PyIceberg's delete(...) of {sql}"""

    # The catalog refuses writes to the two that are narrower than Iceberg's types.
    columns = columns_without(*NOT_FOR_ICEBERG, "logged", "tiny")
    expected = Delete.expected

    @classmethod
    def case(cls, chance):
        # PyIceberg's own test of what stays is wrong for a null under `<>`, `AND` or `OR`.
        case = Filter.random(chance, cls.columns, depth=0)
        return cls.case(chance) if case.op == "<>" else case

    def found(self, case):
        table = self.lake.table("t")
        version = table.version()
        try:
            with warnings.catch_warnings(action="ignore"):  # It warns if nothing matches.
                given = {"ledgerline.replaces": case.sql()}
                self.table.refresh().delete(case.build(self.comparison), given)
            return table.scan().to_arrow()
        finally:
            table.restore(version)
