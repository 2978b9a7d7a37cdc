"""deltalake, with its change feed on. It reads through its own DataFusion, which beat pyarrow."""

from pathlib import Path

import pyarrow as pa
import pyarrow.csv
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from deltalake.table import TableMerger
from formats import object_store_options

from . import SCHEMA, Face, select


class Delta(Face):
    def create(self, commits: list[pa.Table]) -> None:
        settings, options = {"delta.enableChangeDataFeed": "true"}, object_store_options()
        DeltaTable.create(self.place.uri, SCHEMA, configuration=settings, storage_options=options)
        self.open()
        for rows in commits:
            self.append(rows)

    def open(self) -> None:
        self.table = DeltaTable(self.place.uri, storage_options=object_store_options())

    def latest(self) -> DeltaTable:
        if not self.is_new:
            self.table.update_incremental()
        return self.table

    def version(self) -> int:
        return self.latest().version()

    def query(self, table: DeltaTable, text: str) -> pa.Table:
        return pa.table(QueryBuilder().register("t", table).execute(text).read_all())

    def count(self) -> int:
        return self.query(self.latest(), "SELECT count(*) FROM t")[0][0].as_py()

    def scan(self, where: str | None = None) -> pa.Table:
        return self.query(self.latest(), select(where))

    def scan_at(self, version: int) -> pa.Table:
        self.table.load_as_version(version)
        return self.query(self.table, select(None))

    def history(self) -> int:
        return len(list(self.latest().history()))

    def changes(self, after: int) -> pa.Table:
        return pa.table(self.latest().load_cdf(starting_version=after + 1).read_all())

    def append(self, rows: pa.Table) -> None:
        write_deltalake(self.table, rows, mode="append")

    def load_csv(self, file: Path) -> None:
        self.append(pa.csv.read_csv(file))

    def merger(self, rows: pa.Table) -> TableMerger:
        merger = self.latest().merge(rows, "t.id = f.id", source_alias="f", target_alias="t")
        return merger.when_not_matched_insert_all()

    def upsert(self, rows: pa.Table) -> None:
        self.merger(rows).when_matched_update_all().execute()

    def merge(self, rows: pa.Table) -> None:
        self.merger(rows).when_matched_update({"kg": "t.kg + f.kg"}).execute()

    def delete(self, where: str) -> None:
        self.latest().delete(where)

    def update(self, where: str) -> None:
        self.latest().update({"kg": "kg + 1"}, predicate=where)

    def vacuum(self) -> None:
        self.latest().vacuum(dry_run=False)

    def compact(self) -> None:
        self.latest().optimize.compact()
