# A maintainer went on merging new files after `auto-compact` was turned off

**Showed.** While it was busy with a long rewrite, it merged files that were appended after the setting had changed.

**Cause.** It read the setting once for each visit. Since [H5's fix](H5-reads-under-upserts.md), a visit merges small files every 5 s for as long as it lasts.

**Fix.** A maintainer's compactors read the setting in each version that they survey.

**Test.** `a_maintainer_merges_no_new_file_once_it_is_told_not_to_during_a_long_rewrite`.

**Cost.** None. The jobs of a survey from before the change may still commit.
