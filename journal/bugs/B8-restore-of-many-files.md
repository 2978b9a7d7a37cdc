# An emptied table cannot be restored to a version of over 800,000 files

**Showed.** The restore was refused and told to commit in parts, which a restore cannot do.

**Cause.** It lists the files that it brings back, and was held to the 40 MiB that bound how long one commit holds up a table.

**Fix.** A restore's list may be 1 GiB, which is about 20 million files of six columns.

**Test.** `a_restore_may_list_more_since_it_cannot_be_made_in_parts`, with few files and long names. A million real files were not tried.

**Cost.** The table's other writers wait while the list is stored. A list of over 40 MiB goes by the bucket whatever `via` says, since a relay takes no call so long.

**Tried.** Reviving files in several commits with their rows dead does not work: a compacted file and its sources share row ids.
