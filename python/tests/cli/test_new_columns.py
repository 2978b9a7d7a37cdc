"""With `--merge-schema`, every text file has a say in the type of a new column."""

from datetime import datetime

import pyarrow as pa
import pytest
from conftest import run_json


@pytest.fixture
def load(folder, lake, tmp_path):
    """Appends a file for each extension and value, and gives the column `v` in that order."""
    table = lake.create_table("t", pa.schema({"id": pa.int64()}))

    def load(*files):
        paths = [tmp_path / f"{at}.{kind}" for at, (kind, _) in enumerate(files)]
        for id, (path, (kind, value)) in enumerate(zip(paths, files, strict=True)):
            path.write_text(
                f"id,v\n{id},{value}\n" if kind == "csv" else f'{{"id":{id},"v":{value}}}'
            )
        run_json("--lake", folder, "append", "t", *paths, "--merge-schema")
        return [
            row["v"] for row in sorted(table.scan().to_arrow().to_pylist(), key=lambda it: it["id"])
        ]

    return load


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("files", "values"),
    [
        ([("csv", "10115"), ("csv", "01067")], ["10115", "01067"]),
        ([("csv", "true"), ("csv", "N")], ["true", "N"]),
        ([("csv", "true"), ("csv", ""), ("csv", "1")], ["true", None, "1"]),
        ([("csv", "1"), ("csv", "2.5")], [1.0, 2.5]),
        ([("csv", "1"), ("jsonl", "2")], [1, 2]),
        ([("csv", "10115"), ("jsonl", '"01067"')], ["10115", "01067"]),
        ([("jsonl", "10115"), ("jsonl", '"01067"')], ["10115", "01067"]),
        ([("jsonl", '[{"z":1}]'), ("jsonl", '[{"z":"01"}]')], [[{"z": "1"}], [{"z": "01"}]]),
        (
            [("csv", "2027-01-05"), ("csv", "2027-01-05 10:00:00")],
            [datetime(2027, 1, 5), datetime(2027, 1, 5, 10)],
        ),
        (
            [("csv", "2027-01-05 10:00:00"), ("csv", "2027-01-05 10:00:00Z")],
            ["2027-01-05 10:00:00", "2027-01-05 10:00:00Z"],
        ),
    ],
)
def test_a_new_column_keeps_the_values_of_every_file(load, files, values, order):
    assert load(*files[::order]) == values[::order]


def test_a_column_that_the_table_has_keeps_its_type(load):
    load(("csv", "10115"))
    assert load(("csv", "01067")) == [10115, 1067]
