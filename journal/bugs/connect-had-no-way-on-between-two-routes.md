# Connect had no right way on after an earlier release's crash between two routes

**Found by** a review of the known issues, by a model.

**Showed.** One table was past records that another lacked, and the task refused to go on. Every offset that could be set skipped or doubled them.

**Cause.** Releases before 0.4 did not store the name under which a table got its records, so the table that is ahead might have been renamed. Only the user knows, and had no way to say.

**Fix.** `lake.trust.names` states that none was, and the refusal names it. Each table then gets only what it lacks.

**Test.** `crashesBetweenTwoRoutesLoseAndDoubleNothingOnceNamesAreTrusted`.

**Cost.** One more setting.
