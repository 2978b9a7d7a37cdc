# A resumed stage went on from a later place than it was told

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** After a restore and `resume`, the output had the rows 1 and 3 of 1, 2 and 3, with no error. Since the restored version, the stage had been unsubscribed and begun again where it stood, or its output had been dropped and undropped.

**Cause.** A restore looked for the earlier place under the subscriber's id, which is new each time that a name begins. And `resume` lowered a record only if its `follows` was too late, which a record that is new or was handed back lacks.

**Fix.** A subscriber with no place at the target takes that of its name there. `resume` lowers any record that is past the place, unless it has only passed commits that change no row.
The stage still skips rows if the name has saved nothing since it began again, or if the restore goes back before its first work.

**Test.** `test_a_stage_goes_back_past_the_start_that_its_record_has`. [A later fix](a-stage-that-began-again-skipped-undone-rows.md) has the stage that has no earlier place.

**Cost.** None.
