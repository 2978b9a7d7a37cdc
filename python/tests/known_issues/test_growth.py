"""What has no bound."""

import ledgerline as ll
from conftest import SCHEMA, rows

from known_issues import known


@known("a backup deletes none of its rounds")
def test_a_backup_does_not_keep_an_object_for_every_round(folder, tmp_path):
    with ll.open(folder) as lake:
        table = lake.create_table("t", SCHEMA, retention=0)
        for id in range(20):
            table.append(rows(id))
            lake.backup(tmp_path / "backup")
    assert len(list(tmp_path.glob("backup/backup/rounds/*"))) < 20
