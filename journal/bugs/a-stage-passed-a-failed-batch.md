# A stage that went on after a failed commit skipped that batch

**Found by** an independent reading of the core, by a model.

**Showed.** A stage caught a `ConflictError`, polled again and was done with the next changes. Its place passed both batches, and its output had only the second.

**Cause.** `done` covers all earlier changes, and a subscription did not know that one of them had been left to a transaction.

**Fix.** It remembers the changes that were given to a transaction, and refuses to carry the place past any that is not saved.
To refuse every gap would break the stages that pass over a batch with nothing for them, which the manual allows. So a batch that no transaction was given can still be passed. The expected failure had no failed commit in it, and asked for that wider rule. It was replaced with a test that has one.

**Test.** `test_a_stage_that_goes_on_after_a_failed_batch_skips_nothing`, and its control `test_a_stage_may_pass_over_a_batch_that_it_gave_to_no_transaction`.

**Cost.** To give up a batch whose transaction failed, call its own `done()`.
