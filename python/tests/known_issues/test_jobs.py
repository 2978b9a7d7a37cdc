"""Restores of the tables of a job whose transactions write several."""

import shutil

import ledgerline as ll
import pytest
from api.test_feeders import IDS, Writer, held
from golden import GOLDEN

from known_issues import known, or_refused


@pytest.fixture
def job(lake):
    """It has saved the rows 1 and 2 in both tables, as their versions 1 and 2."""
    for name in ("home", "audit"):
        lake.create_table(name, IDS)
    job = Writer(lake)
    job.save(1)
    job.save(2)
    return job


def restore(lake, *names):
    for name in names:
        lake.table(name).restore(1)


@known("`audit` has the row 2 twice")
def test_a_restore_of_a_jobs_home_alone_has_no_other_table_written_twice(lake, job):
    with or_refused():
        restore(lake, "home")
        lake.table("home").resume_jobs()
        job.save(2)
    assert held(lake)[1] == [1, 2]


@known("it goes on, and `audit` has only the rows 1 and 3")
def test_a_job_that_only_an_earlier_release_has_run_is_stopped_by_a_restore(folder):
    """0.4.0 has saved the same two batches."""
    lake = ll.open(shutil.copytree(GOLDEN / "job/bucket", folder))
    with or_refused():
        restore(lake, "audit")
        Writer(lake).save(3)
    assert held(lake)[0] == [1, 2]
