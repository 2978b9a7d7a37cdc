# A rolled-back lake overwrote its backup where no sample showed the fork

**Found by** a model's reading of the copier, and two simulated tests.

**Showed.** A run exited with 0 and took commits out of the backup, if the lake had purged the table, an earlier release had trimmed it, or its floor had no room for the fork's sample.

**Cause.** A lack of samples counted as agreement.

**Fix.** A purge keeps samples, and those that overflow a floor go beside it. A table with no samples goes on only if its state still vouches for the copy.

**Left.** A purge by an earlier release leaves no samples, so a fork that differs only in that table still purges its copy. Nothing tells it from a sound lake, and to refuse both would end every backup in which such a purge is due. `a_fork_is_refused_though_an_earlier_release_purged_the_table_in_which_it_differs` is expected to fail.

**Test.** The last tests of `backup/forks.rs`.

**Cost.** A purge reads the table's remaining segments, and leaves one more small object. A backup that an earlier release's cleanup has passed by more than the table's grace needs a new place.
