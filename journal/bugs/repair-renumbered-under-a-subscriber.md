# `repair` numbered versions anew under a subscriber

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A gap held a subscriber's first record. `repair` exited with 0, and to resume from the version that `subscribers()` gave skipped a commit.

**Cause.** It looked for subscribers only before the gap, and compared places by number.

**Fix.** It refuses a gap once any output shows that the table has a subscriber, and compares places by time too. A place or a pin that a lost end would strand must be given up before anything changes.

**Test.** `test_a_gap_that_held_a_subscribers_first_record_is_not_closed`, `test_a_pin_whose_name_is_lost_must_be_given_up`.

**Cost.** A read of one commit for each subscriber.
