# After a restore, a named writer's batch was confirmed and not saved

**Found by** an independent trial of a data team's daily work, run by a model.

**Showed.** A job sent batch 1 again after a restore had undone it. It got a version and `replayed=True`, and the table lacked its rows. `claim_writer` also went on after the undone batches, and so did offsets.

**Cause.** A restore took the rows back, and left the places that stood for them.

**Fix.** A restore [stops the jobs whose work it undoes](../stopped-jobs.md). The first undone batch is saved again, later ones are refused, and `resume` takes all the jobs back.

**Test.** `python/tests/api/test_stopped_jobs.py`, and `an_offset_whose_rows_a_restore_undid_goes_no_further_until_it_is_resumed`.

**Cost.** A stopped writer is refused until it goes back or is resumed. Release 0.4.0 cannot write to such a table.
