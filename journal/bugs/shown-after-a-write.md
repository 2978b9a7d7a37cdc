# A transaction that changed one table and then showed another was saved on no snapshot

**Found by** an independent test of the fix of reads in turn, run by a model.

**Showed.** It deleted in `lines`, was shown a later cancellation, and deleted that id in both tables. The line stayed, since it came after the version that the first delete had read.

**Cause.** Versions were fitted only once rows had been shown, and only shown tables were checked for lagging.

**Fix.** A table that is about to be shown is read to fit all that has been read. At the commit, every pair of which either was shown is checked. A table that is passed as a handle now counts as opened too.

**Test.** `test_what_is_shown_fits_what_an_earlier_delete_read`.

**Cost.** A look at the earlier tables. A transaction that changes two busy tables and only then shows one of them can be refused.
