"""Ledgerline through Python, SQL and the command, with default settings and no relay."""

import json
import subprocess
import sys
from pathlib import Path

import ledgerline as ll
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from . import MERGE, SCHEMA, Face, select

ALL_COMMITS = 1_000_000


class Ours(Face):
    def create(self, commits: list[pa.Table]) -> None:
        with ll.open(self.place.uri, create=True) as lake:
            table = lake.create_table("t", SCHEMA, key=["id"])
            for rows in commits:
                table.append(rows)

    def open(self) -> None:
        self.lake = ll.open(self.place.uri)

    def version(self) -> int:
        return ll.open(self.place.uri).table("t").version()


class Python(Ours):
    def open(self) -> None:
        super().open()
        self.table = self.lake.table("t")

    def count(self) -> int:
        return self.table.scan().count()

    def scan(self, where: str | None = None) -> pa.Table:
        return self.table.scan(where=where).to_arrow()

    def scan_at(self, version: int) -> pa.Table:
        return self.table.scan(version=version).to_arrow()

    def get(self, key: int) -> pa.Table:
        return self.table.get({"id": [key]}).to_arrow()

    def history(self) -> int:
        return len(self.table.history(ALL_COMMITS))

    def changes(self, after: int) -> pa.Table:
        return self.table.changes(after).to_arrow()

    def append(self, rows: pa.Table) -> None:
        self.table.append(rows)

    def load_csv(self, file: Path) -> None:
        self.append(pa.csv.read_csv(file))

    def upsert(self, rows: pa.Table) -> None:
        self.table.upsert(rows)

    def delete(self, where: str) -> None:
        self.table.delete(where)

    def update(self, where: str) -> None:
        self.table.update({"kg": "kg + 1"}, where=where)

    def vacuum(self) -> None:
        self.table.vacuum()

    def compact(self) -> None:
        self.table.compact()


class Sql(Ours):
    def count(self) -> int:
        return self.lake.sql("SELECT count(*) FROM t").to_arrow()[0][0].as_py()

    def scan(self, where: str | None = None) -> pa.Table:
        return self.lake.sql(select(where)).to_arrow()

    def scan_at(self, version: int) -> pa.Table:
        return self.lake.sql(f"SELECT * FROM t VERSION AS OF {version}").to_arrow()

    def append(self, rows: pa.Table) -> None:
        self.lake.sql("INSERT INTO t SELECT * FROM f", tables={"f": rows})

    def upsert(self, rows: pa.Table) -> None:
        self.lake.sql("INSERT OR REPLACE INTO t SELECT * FROM f", tables={"f": rows})

    def merge(self, rows: pa.Table) -> None:
        self.lake.sql(MERGE, tables={"f": rows})

    def delete(self, where: str) -> None:
        self.lake.sql(f"DELETE FROM t WHERE {where}")

    def update(self, where: str) -> None:
        self.lake.sql(f"UPDATE t SET kg = kg + 1 WHERE {where}")


class Command(Ours):
    """Every call is a new process. It prints rows as CSV, and their parsing is timed too."""

    def run(self, *words: object) -> bytes:
        command = [Path(sys.executable).with_name("ledgerline"), "--lake", self.place.uri]
        return subprocess.run([*command, *map(str, words)], check=True, capture_output=True).stdout

    def rows(self, *words: object) -> pa.Table:
        text = pa.BufferReader(self.run("scan", "t", "--format", "csv", *words))
        return pa.csv.read_csv(text, convert_options=pa.csv.ConvertOptions(column_types=SCHEMA))

    def given(self, rows: pa.Table) -> Path:
        pq.write_table(rows, self.scratch / "given.parquet")
        return self.scratch / "given.parquet"

    def open(self) -> None:
        pass

    def count(self) -> int:
        return int(self.run("scan", "t", "--count"))

    def scan(self, where: str | None = None) -> pa.Table:
        return self.rows("--where", where) if where else self.rows()

    def scan_at(self, version: int) -> pa.Table:
        return self.rows("--version", version)

    def history(self) -> int:
        return len(json.loads(self.run("--json", "history", "t", "--limit", ALL_COMMITS)))

    def append(self, file: Path) -> None:
        self.run("append", "t", file)

    load_csv = append

    def upsert(self, file: Path) -> None:
        self.run("sql", "INSERT OR REPLACE INTO t SELECT * FROM f", "--table", f"f={file}")

    def merge(self, file: Path) -> None:
        self.run("sql", MERGE, "--table", f"f={file}")

    def delete(self, where: str) -> None:
        self.run("sql", f"DELETE FROM t WHERE {where}")

    def update(self, where: str) -> None:
        self.run("sql", f"UPDATE t SET kg = kg + 1 WHERE {where}")

    def vacuum(self) -> None:
        self.run("vacuum", "t")

    def compact(self) -> None:
        self.run("compact", "t")
