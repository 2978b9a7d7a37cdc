"""A pipeline of three stages. Run each as `python pipeline.py LAKE STAGE`."""

import sys

import ledgerline as ll

TABLES = """
CREATE TABLE IF NOT EXISTS scans (parcel BIGINT, seq BIGINT, depot TEXT, grams BIGINT);
CREATE TABLE IF NOT EXISTS clean (parcel BIGINT, seq BIGINT, depot TEXT, grams BIGINT);
CREATE TABLE IF NOT EXISTS parcels
    (parcel BIGINT PRIMARY KEY, seq BIGINT, depot TEXT, grams BIGINT);
CREATE TABLE IF NOT EXISTS depots (depot TEXT PRIMARY KEY, grams BIGINT)
"""

# Throws out the scans that make no sense.
CLEAN = """
INSERT INTO clean SELECT parcel, seq, lower(depot), grams FROM batch
WHERE _change_type = 'insert' AND grams > 0 AND depot IS NOT NULL
"""

# Keeps each parcel's latest scan, in whatever order they come.
TRACK = """
MERGE INTO parcels p
USING (SELECT DISTINCT ON (parcel) * FROM batch ORDER BY parcel, seq DESC) b ON p.parcel = b.parcel
WHEN MATCHED AND b.seq > p.seq THEN UPDATE SET seq = b.seq, depot = b.depot, grams = b.grams
WHEN NOT MATCHED THEN INSERT VALUES (b.parcel, b.seq, b.depot, b.grams)
"""

# Keeps the weight in each depot: new rows add to it, and old rows take away.
WEIGH = """
MERGE INTO depots d
USING (
    SELECT depot, sum(CASE WHEN _change_type IN ('insert', 'update_postimage')
                      THEN grams ELSE -grams END) AS grams
    FROM batch GROUP BY depot
) b ON d.depot = b.depot
WHEN MATCHED THEN UPDATE SET grams = d.grams + b.grams
WHEN NOT MATCHED THEN INSERT VALUES (b.depot, b.grams)
"""

STAGES = {"clean": ("scans", CLEAN), "track": ("clean", TRACK), "weigh": ("parcels", WEIGH)}


def run(lake: ll.Lake, stage: str) -> None:
    source, statement = STAGES[stage]
    for changes in lake.table(source).subscribe(after=0, name=stage, old_rows=True):
        with lake.transaction() as transaction:
            transaction.sql(statement, tables={"batch": changes})
            changes.done(transaction)


if __name__ == "__main__":
    lake = ll.open(sys.argv[1])
    lake.sql(TABLES)
    run(lake, sys.argv[2])
