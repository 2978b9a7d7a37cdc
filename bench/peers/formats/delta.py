"""Delta Lake. Writers keep no file list, never give up, and do not clean the log."""

import json

import pyarrow as pa
from deltalake import CommitProperties, DeltaTable, PostCommitHookProperties, Schema
from deltalake.transaction import AddAction

from . import FILE_BYTES, ROWS, File, Place, object_store_options

SCHEMA = pa.schema([("id", pa.int64()), ("day", pa.int64())])
LOAD_BATCH = 100_000


def action(file: File) -> AddAction:
    low, high = file.ids
    stats = {
        "numRecords": ROWS,
        "minValues": {"id": low},
        "maxValues": {"id": high},
        "nullCount": {"id": 0},
    }
    path = f"day={file.day}/{file.number}.parquet"
    return AddAction(path, FILE_BYTES, {"day": str(file.day)}, 0, True, json.dumps(stats))


class Table:
    def __init__(self, place: Place):
        self.uri, self.options = place.uri, object_store_options()

    def create(self) -> None:
        DeltaTable.create(self.uri, SCHEMA, partition_by=["day"], storage_options=self.options)

    def open(self) -> None:
        self.table = DeltaTable(self.uri, storage_options=self.options, without_files=True)

    def append(self, number: int) -> None:
        self._commit([action(File(number))])

    def _commit(self, actions: list[AddAction]) -> None:
        # Catching up first is far cheaper than losing to each missed commit in turn.
        self.table.update_incremental()
        self.table.create_write_transaction(
            actions,
            mode="append",
            schema=Schema.from_arrow(SCHEMA),
            partition_by=["day"],
            commit_properties=CommitProperties(max_commit_retries=1_000_000),
            post_commithook_properties=PostCommitHookProperties(cleanup_expired_logs=False),
        )

    def files(self) -> int:
        return len(DeltaTable(self.uri, storage_options=self.options).file_uris())

    def load(self, files: int) -> None:
        self.open()
        for first in range(0, files, LOAD_BATCH):
            self._commit([action(File(n)) for n in range(first, min(first + LOAD_BATCH, files))])
        self.table.update_incremental()
        self.table.create_checkpoint()

    def plan(self, column: str, value: int) -> int:
        table = DeltaTable(self.uri, storage_options=self.options)
        return len(table.file_uris(file_pruning_predicate=f"{column} = {value}"))
