"""Lance. It has no partitions and no file bounds, so a plan covers every fragment."""

import lance
import pyarrow as pa
from lance.fragment import DataFile, FragmentMetadata

from . import FILE_BYTES, ROWS, Place, object_store_options

SCHEMA = pa.schema([("id", pa.int64()), ("day", pa.int64())])


class Table:
    def __init__(self, place: Place):
        self.uri, self.options = place.uri, object_store_options()

    def create(self) -> None:
        lance.write_dataset(
            SCHEMA.empty_table(),
            self.uri,
            storage_options=self.options,
            enable_v2_manifest_paths=True,
        )

    def open(self) -> None:
        self.dataset = lance.dataset(self.uri, storage_options=self.options)
        self.file_version = [int(part) for part in self.dataset.data_storage_version.split(".")]

    def append(self, number: int) -> None:
        self._commit(range(number, number + 1))

    def _commit(self, numbers: range) -> None:
        def fragment(number: int) -> FragmentMetadata:
            file = DataFile(f"{number}.lance", [0, 1], [0, 1], *self.file_version, FILE_BYTES)
            return FragmentMetadata(0, [file], ROWS)

        self.dataset = lance.LanceDataset.commit(
            self.dataset,
            lance.LanceOperation.Append([fragment(number) for number in numbers]),
            read_version=self.dataset.version,
            storage_options=self.options,
            max_retries=1_000_000,
        )

    def files(self) -> int:
        return len(lance.dataset(self.uri, storage_options=self.options).get_fragments())

    def load(self, files: int) -> None:
        self.open()
        self._commit(range(files))

    def plan(self, column: str, value: int) -> None:
        dataset = lance.dataset(self.uri, storage_options=self.options)
        dataset.scanner(filter=f"{column} = {value}").explain_plan()
