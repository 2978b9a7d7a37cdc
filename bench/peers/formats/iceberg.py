"""Iceberg, with its catalog in Postgres. Appends are fast appends, and never give up."""

import os
import struct

from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import EqualTo
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, NestedField

from . import FILE_BYTES, ROWS, File, Place, store

SCHEMA = Schema(NestedField(1, "id", LongType()), NestedField(2, "day", LongType()))
PROPERTIES = {
    "commit.retry.num-retries": "1000000",
    "commit.retry.min-wait-ms": "50",
    "commit.retry.max-wait-ms": "5000",
}
FILES_PER_MANIFEST = 10_000


class Table:
    def __init__(self, place: Place):
        # Not every store takes the chunked uploads that the default checksums bring.
        os.environ["AWS_REQUEST_CHECKSUM_CALCULATION"] = "when_required"
        self.uri, self.name = place.uri, f"{place.name}.shipments"
        self.catalog = SqlCatalog(
            "peers",
            uri=f"postgresql+psycopg2://postgres@127.0.0.1:{place.postgres_port}/postgres",
            warehouse=place.uri,
            **{f"s3.{key.replace('_', '-')}": value for key, value in store().items()},
        )

    def create(self) -> None:
        self.catalog.create_namespace(self.name.split(".")[0])
        by_day = PartitionSpec(PartitionField(2, 1000, IdentityTransform(), "day"))
        self.catalog.create_table(self.name, SCHEMA, partition_spec=by_day, properties=PROPERTIES)

    def open(self) -> None:
        self.table = self.catalog.load_table(self.name)

    def append(self, number: int) -> None:
        self.table.refresh()
        self._commit(range(number, number + 1))

    def _commit(self, numbers: range) -> None:
        with self.table.transaction() as change, change.update_snapshot().fast_append() as append:
            for number in numbers:
                append.append_data_file(self._describe(File(number)))

    def _describe(self, file: File) -> DataFile:
        low, high = ({1: struct.pack("<q", end)} for end in file.ids)
        described = DataFile.from_args(
            content=DataFileContent.DATA,
            file_path=f"{self.uri}/data/{file.number}.parquet",
            file_format=FileFormat.PARQUET,
            partition=Record(file.day),
            record_count=ROWS,
            file_size_in_bytes=FILE_BYTES,
            lower_bounds=low,
            upper_bounds=high,
        )
        described.spec_id = 0
        return described

    def files(self) -> int:
        snapshot = self.catalog.load_table(self.name).current_snapshot()
        return int(snapshot.summary["total-data-files"]) if snapshot else 0

    def load(self, files: int) -> None:
        self.open()
        for first in range(0, files, FILES_PER_MANIFEST):
            self._commit(range(first, min(first + FILES_PER_MANIFEST, files)))

    def plan(self, column: str, value: int) -> int:
        scan = self.catalog.load_table(self.name).scan(EqualTo(column, value))
        return len(list(scan.plan_files()))
