# A reply that was no listing ended an import early, with success

**Showed.** When the second page was a 200 with an error or a web page in it, the import committed the first 1,000 files.

**Cause.** Any XML parsed as an empty listing with no more pages.

**Fix.** A listing must be one whole element of the right name, hold only keys of the folder that was asked for, and either say that it has ended or give a token.

**Test.** `a_listing_ends_only_where_it_says_so`, and `test_a_reply_that_is_no_listing_does_not_end_an_import`.

**Cost.** None.
