# A file of nine kilobytes ended the catalog

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** 16 rows in which four columns repeated a text of 64 MiB took a catalog with a limit of 512 MB past 3 GiB.

**Cause.** Uploads were decoded and written with no budget for a page, a row or a commit.

**Fix.** Every server [weighs pages before it decodes them](../decoding-within-a-budget.md). Manifests, delete files, keys and the sum of a commit's rows have limits too.

**Test.** `test_access_budget.py`, which also has long values that are taken.

**Cost.** See the design.
