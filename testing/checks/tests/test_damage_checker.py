"""A node's complaint of damage must fail a run that dealt none."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from testing.checks import record
from testing.checks.store.commands import note_damage


@pytest.mark.parametrize(
    ("line", "code"),
    [("caught up", 0), ("the data folder is damaged", 1), ("the replica cannot be read", 1)],
)
def test_a_log_that_tells_of_damage_fails_the_run(tmp_path: Path, line: str, code: int) -> None:
    node, report = SimpleNamespace(name="node1", log=tmp_path / "node1.log"), record.Report()
    node.log.write_text(line)
    note_damage([node], record.Recorder(tmp_path, "rig"))
    report.count_faults(record.load([tmp_path]))
    assert report.show() == code
