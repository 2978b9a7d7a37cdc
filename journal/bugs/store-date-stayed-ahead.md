# A store node went on telling a wrong time after its clock was set right

**Showed.** A reader whose clock was fast was told that a live pin had lapsed, 34 s after the only wrong node of the store had been put right.

**Cause.** Clients take a reply's `Date` for a witness. hyper keeps that text, and renews it only once the clock has passed it, so a node that was ten minutes ahead told that time for ten minutes more.

**Fix.** The node dates each reply itself.

**Test.** `test_replies_follow_a_clock_that_is_set_back`.

**Cost.** A date is formatted for each reply.
