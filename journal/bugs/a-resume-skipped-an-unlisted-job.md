# `resume --skip` skipped a job that it did not list

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** A second restore landed while `resume --skip` was on its way. The job that it had stopped went on without its rows, and was not in the list of those resumed.

**Cause.** A resume had no basis, so it applied to whichever jobs were stopped when it landed.

**Fix.** It names the version whose jobs it listed, and a later restore refuses it.

**Test.** `test_a_resume_skips_no_job_that_a_racing_restore_has_stopped`.

**Cost.** Such a resume gets `ConflictError`.
