"""How much of TPC-H lineitem a query must read once it is clustered, beside Delta's Z-order.

A query asks for one value of one column, and reads the files whose bounds allow it. The figures are
shares of the table's bytes, so they need no store or quiet machine. `kept up` is a table that is
loaded in parts, with a background compaction after each; the others are rewritten once, whole.
"""

import argparse
import json
import os
import random
import statistics
import tempfile
from datetime import date

import deltalake
import ledgerline
import pyarrow as pa
import pyarrow.compute as pc
from lineitem import lineitem

# deltalake interleaves the bits of values, so it is at its best on x and y, which are spread alike.
CLUSTERINGS = [
    ["x", "y"],
    ["l_partkey", "l_shipdate"],
    ["l_suppkey", "l_extendedprice", "l_shipdate"],
]
PARTS = 50


def of_ledgerline(rows: pa.Table, columns: list[str], target: int, is_kept_up: bool) -> tuple:
    properties = {"cluster-by": ",".join(columns), "target-bytes": str(target)}
    table = ledgerline.open("lake").create_table(
        f"t{random.getrandbits(32)}", rows.schema, properties=properties
    )
    step = -(-len(rows) // PARTS)
    for start in range(0, len(rows), step):
        table.append(rows.slice(start, step))
        if is_kept_up:
            table.compact(effort="background")
    if not is_kept_up:
        table.compact(effort="full")

    def files(column: str, value: object) -> list[str]:
        literal = f"DATE '{value}'" if isinstance(value, date) else value
        return table.scan(where=f"{column} = {literal}").files()

    return table.scan().files(), files


def of_delta(rows: pa.Table, columns: list[str], target: int) -> tuple:
    folder = f"delta{random.getrandbits(32)}"
    deltalake.write_deltalake(folder, rows)
    table = deltalake.DeltaTable(folder)
    snappy = deltalake.WriterProperties(compression="SNAPPY")
    table.optimize.z_order(columns, target_size=target, writer_properties=snappy)
    added = pa.table(table.get_add_actions(flatten=True)).to_pylist()

    def files(column: str, value: object) -> list[str]:
        found = (it for it in added if it[f"min.{column}"] <= value <= it[f"max.{column}"])
        return [f"{folder}/{it['path']}" for it in found]

    return [f"{folder}/{it['path']}" for it in added], files


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--target-bytes", type=int, default=2_000_000)
    options = parser.parse_args()
    rows, target = lineitem(options.scale), options.target_bytes
    for seed, name in enumerate("xy"):
        spread = pc.multiply(pc.random(len(rows), initializer=seed), 2**20)
        rows = rows.append_column(name, pc.floor(spread).cast(pa.int64()))
    asked = rows.take(random.Random(1).sample(range(len(rows)), 100))
    for columns in CLUSTERINGS:
        tables = {
            "ledgerline": of_ledgerline(rows, columns, target, is_kept_up=False),
            "ledgerline, kept up": of_ledgerline(rows, columns, target, is_kept_up=True),
            "deltalake": of_delta(rows, columns, target),
        }
        for name, (everything, files) in tables.items():
            figures = {"format": name, "files": len(everything)}
            for column in columns:
                reads = (files(column, value) for value in asked[column].to_pylist())
                mean = statistics.mean(sum(map(os.path.getsize, read)) for read in reads)
                figures[column] = round(mean / sum(map(os.path.getsize, everything)), 3)
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main()
