"""Lance, with stable row ids so that it can tell changes. It gives only their new rows."""

from pathlib import Path

import lance
import pyarrow as pa
import pyarrow.csv
from formats import object_store_options

from . import SCHEMA, Face


class Lance(Face):
    def create(self, commits: list[pa.Table]) -> None:
        settings = {"enable_v2_manifest_paths": True, "enable_stable_row_ids": True}
        empty, options = SCHEMA.empty_table(), object_store_options()
        lance.write_dataset(empty, self.place.uri, storage_options=options, **settings)
        self.open()
        for rows in commits:
            self.append(rows)

    def open(self) -> None:
        self.dataset = lance.dataset(self.place.uri, storage_options=object_store_options())

    def latest(self) -> lance.LanceDataset:
        if not self.is_new:
            self.dataset.checkout_latest()
        return self.dataset

    def version(self) -> int:
        return self.latest().version

    def count(self) -> int:
        return self.latest().count_rows()

    def scan(self, where: str | None = None) -> pa.Table:
        return self.latest().to_table(filter=where)

    def scan_at(self, version: int) -> pa.Table:
        return self.dataset.checkout_version(version).to_table()

    def history(self) -> int:
        return len(self.dataset.versions())

    def changes(self, after: int) -> pa.Table:
        changed = self.latest().delta(compared_against=after)
        parts = changed.get_inserted_rows(), changed.get_updated_rows()
        return pa.concat_tables(part.read_all().select(SCHEMA.names) for part in parts)

    def append(self, rows: pa.Table) -> None:
        self.dataset.insert(rows)

    def load_csv(self, file: Path) -> None:
        self.append(pa.csv.read_csv(file))

    def upsert(self, rows: pa.Table) -> None:
        merger = self.latest().merge_insert("id")
        merger.when_matched_update_all().when_not_matched_insert_all().execute(rows)

    def delete(self, where: str) -> None:
        self.latest().delete(where)

    def update(self, where: str) -> None:
        self.latest().update({"kg": "kg + 1"}, where=where)

    def vacuum(self) -> None:
        self.latest().cleanup_old_versions()

    def compact(self) -> None:
        self.latest().optimize.compact_files()
