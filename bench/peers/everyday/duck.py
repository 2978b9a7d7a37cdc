"""DuckLake. Its Postgres is on loopback, so its metadata costs no request to the store."""

from pathlib import Path

import pyarrow as pa
from formats.duck import attached

from . import MERGE, SCHEMA, Face, select


class Duck(Face):
    def create(self, commits: list[pa.Table]) -> None:
        self.open()
        self.write(SCHEMA.empty_table(), "CREATE TABLE t AS FROM f")
        for rows in commits:
            self.append(rows)

    def open(self) -> None:
        self.db = attached(self.place)

    def query(self, text: str) -> pa.Table:
        return self.db.execute(text).to_arrow_table()

    def write(self, rows: pa.Table, text: str) -> None:
        self.db.register("f", rows).execute(text)

    def version(self) -> int:
        return self.query("FROM lake.current_snapshot()")[0][0].as_py()

    def count(self) -> int:
        return self.query("SELECT count(*) FROM t")[0][0].as_py()

    def scan(self, where: str | None = None) -> pa.Table:
        return self.query(select(where))

    def scan_at(self, version: int) -> pa.Table:
        return self.query(f"FROM t AT (VERSION => {version})")

    def history(self) -> int:
        return len(self.query("FROM lake.snapshots()"))

    def changes(self, after: int) -> pa.Table:
        found = f"lake.table_changes('t', {after + 1}, {self.version()})"
        return self.query(f"SELECT *, change_type AS _change_type FROM {found}")

    def append(self, rows: pa.Table) -> None:
        self.write(rows, "INSERT INTO t FROM f")

    def load_csv(self, file: Path) -> None:
        self.query(f"INSERT INTO t FROM '{file}'")

    def upsert(self, rows: pa.Table) -> None:
        actions = "WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT"
        self.write(rows, f"MERGE INTO t USING f ON t.id = f.id {actions}")

    def merge(self, rows: pa.Table) -> None:
        self.write(rows, MERGE)

    def delete(self, where: str) -> None:
        self.query(f"DELETE FROM t WHERE {where}")

    def update(self, where: str) -> None:
        self.query(f"UPDATE t SET kg = kg + 1 WHERE {where}")

    def vacuum(self) -> None:
        for step in "expire_snapshots", "cleanup_old_files", "delete_orphaned_files":
            self.query(f"CALL ducklake_{step}('lake', older_than => now() - INTERVAL 7 DAY)")

    def compact(self) -> None:
        self.query("CALL ducklake_rewrite_data_files('lake', 't', delete_threshold => 0)")
        self.query("CALL ducklake_merge_adjacent_files('lake')")
