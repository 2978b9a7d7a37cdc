# A backup copied and cleaned tables with unknown features

**Found by** a review of the design, by a model.

**How it showed.** It was found by reading: `vacuum` refuses a table with an unknown feature, and `backup` did not.

**Cause.** The copier never looked at features.

**Fix.** It refuses such a table before it stages or cleans it.

**Test.** `a_table_with_an_unknown_feature_is_refused` in `crates/ledgerline/tests/tables/backup`.

**Cost.** None.
