"""Writes the golden lake `fa67e32f`, with that release. See tests/golden/README.md."""

import json
import tempfile
import time
from pathlib import Path

import ledgerline as ll
from conftest import rows, run_json, running_cluster

from golden import BACKUP, GOLDEN, IMPORTS, URI, lines, transcript, write
from golden import write_e26faa0a as third
from golden import write_features as features
from golden.write import create


def replace_and_view(lake):
    """Leaves a replaced table, a replace that was undone, and views with stars and subqueries."""
    for name in "replaced", "unreplaced":
        create(lake, name, key=["id"]).append(rows(1, 2, 3))
        lake.sql(f"CREATE OR REPLACE TABLE {name} AS SELECT kg, id + 2 AS id FROM {name}")
        lake.table(name).configure(retention=write.CENTURY)
    lake.table("unreplaced").restore(1)
    lake.sql("CREATE VIEW starred AS SELECT * FROM replaced WHERE id > 4")
    lake.sql("CREATE OR REPLACE VIEW starred AS SELECT * FROM replaced WHERE id > 3")
    lake.sql("CREATE VIEW joined AS SELECT id, depot FROM unreplaced JOIN starred USING (id)")
    lake.sql("""
        CREATE VIEW nested AS SELECT id FROM replaced
        WHERE EXISTS (SELECT 1 FROM unreplaced u WHERE u.id = replaced.id AND depot <> '')""")
    lake.sql("CREATE VIEW gone AS SELECT 1 AS id; DROP VIEW gone; CREATE SCHEMA sales")


def undo_a_batch(lake):
    """Leaves a named writer whose last batch a restore has undone, and one whose batch stands."""
    table = create(lake, "batches")
    kept = table.append(rows(1), writer="kept", sequence=1).version
    table.append(rows(2), writer="undone", sequence=1)
    table.restore(kept)


def grant(lake):
    lake.grant("read", tables="replaced", users=["ada", "bo"])
    lake.grant("write", namespaces="sales", groups="clerks")
    lake.add_members("clerks", "cy")
    lake.revoke("read", tables="replaced", users="bo")


def export(_):
    run_json("--lake", URI, "export", "audit", "parcels", "replaced", "--ttl", "36500d")


def views_and_grants(lake):
    grants = [[it.grantee, it.privilege, it.object] for it in lake.grants()]
    views = {name: lines(lake.sql(f"SELECT * FROM {name}")) for name in lake.views()}
    return {"views": views, "grants": sorted(grants)}


def main():
    folder = GOLDEN / "fa67e32f"
    folder.mkdir()
    steps = [write.expire_some, write.change_rows, features.subscribe, third.drop_an_output]
    steps += [features.drop_tables, features.undo_and_keep, replace_and_view, undo_a_batch]
    steps += [grant, third.open_parts, export]
    with tempfile.TemporaryDirectory() as scratch, running_cluster(Path(scratch)):
        with ll.open(URI, allow_imports=[IMPORTS], create=True) as lake:
            for step in steps:
                step(lake)
            lake.backup(BACKUP)
            expected = transcript(lake) | views_and_grants(lake)
        time.sleep(write.LISTING_LAG)
        write.save(folder, write.download())
        (folder / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    main()
