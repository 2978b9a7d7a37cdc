"""Writes the golden lake `adopted`, with a release that took files which it misread."""

from datetime import UTC, datetime

import ledgerline as ll
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow.fs import copy_files

from golden import GOLDEN, IMPORTS, PREFIX, URI, store

NOON = datetime(2027, 1, 5, 12)
FILES = [
    pa.Table.from_pandas(pd.DataFrame({"id": [1]}, pd.RangeIndex(7, 8, name="parcel"))),
    pa.table({"id": [2, 3], "day": [1, None], "seen": [NOON, NOON], "kg": [1, 2]}),
    pa.table({"id": [4], "seen": [NOON.replace(tzinfo=UTC)], "Kg": [3]}),
]

if __name__ == "__main__":
    for name, rows in enumerate(FILES):
        pq.write_table(rows, f"{PREFIX}/imports/day=1/{name}.parquet", filesystem=store())
    lake = ll.open(URI, create=True)
    lake.adopt("t", IMPORTS)
    copy_files(PREFIX, str(GOLDEN / "adopted/bucket"), source_filesystem=store())
