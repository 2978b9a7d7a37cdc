"""Writes the golden lake `job` to the folder that it is given. Run it with release 0.4.0."""

import sys
from datetime import timedelta

import ledgerline as ll
import pyarrow as pa


def main() -> None:
    with ll.open(sys.argv[1], create=True) as lake:
        for name in "home", "audit":
            lake.create_table(name, pa.schema({"id": pa.int64()}), retention=timedelta(days=36500))
        for id in 1, 2:
            with lake.transaction() as transaction:
                transaction.table("home").append({"id": [id]}, writer="job", sequence=id)
                transaction.table("audit").append({"id": [id]})


if __name__ == "__main__":
    main()
