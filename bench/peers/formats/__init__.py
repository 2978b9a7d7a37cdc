"""The other table formats, behind one interface.

Each module has a class `Table(place)`, with:

    create()        makes an empty table, partitioned by day where the format can be
    open()          readies a writer's handle
    append(number)  commits one file, with all retries
    files()         counts the table's files, on a new handle
    load(files)     gives the table this many files, and leaves it as tidy as the format can be
    plan(column, value)   opens the table and plans a scan of `column = value`

A peer's files are metadata only, so its wait does not include uploading them. Ledgerline's
are real. It has no `load` or `plan` here: `ledgerline-bench scale files` times its plans.
"""

import importlib
import os
import random
from dataclasses import dataclass
from types import ModuleType

MODULES = {"deltalake": "delta", "pylance": "lance", "pyiceberg": "iceberg", "ducklake": "duck"}
MODULES["ledgerline"] = "ledger"
NEED_POSTGRES = {"pyiceberg", "ducklake"}
ROWS = 1000
FILE_BYTES = 20_000
FILES_PER_DAY = 1000


@dataclass(frozen=True)
class Place:
    """Where a table lies."""

    uri: str
    postgres_port: int | None

    @property
    def name(self) -> str:
        return self.uri.rsplit("/", 1)[1]


@dataclass(frozen=True)
class File:
    """The file with this number. Ids follow the order of loading, as days do."""

    number: int

    @property
    def day(self) -> int:
        return self.number // FILES_PER_DAY

    @property
    def ids(self) -> tuple[int, int]:
        return self.number * ROWS, (self.number + 1) * ROWS - 1


def module(peer: str) -> ModuleType:
    return importlib.import_module(f"{__name__}.{MODULES[peer]}")


def table_class(peer: str) -> type:
    return module(peer).Table


def store() -> dict[str, str]:
    """The options for one of the store's endpoints, picked at random to spread the load."""
    return {
        "endpoint": random.choice(os.environ["AWS_ENDPOINT_URL"].split(",")),
        "access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
        "secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
        "region": os.environ.get("AWS_REGION", "us-east-1"),
    }


def object_store_options() -> dict[str, str]:
    options = store()
    os.environ["AWS_ENDPOINT_URL"] = options["endpoint"]
    return {f"aws_{key}": value for key, value in options.items()} | {"allow_http": "true"}
