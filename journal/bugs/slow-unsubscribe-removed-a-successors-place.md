# A slow `unsubscribe` removed its successor's place

**Found by** an independent test of pipelines, run by a model.

**Showed.** While one `unsubscribe` was delayed, the name began again and saved two batches. Its place then went back, and both were written twice.

**Cause.** The call read the record and then the output, and removed every offset of that name as a predecessor's. `subscribe` and `subscribers` read in the same order, and could give an old place.

**Fix.** All three read the record again after the output. An `unsubscribe` ends only the subscriber that it first found.

**Test.** `a_slow_call_does_not_take_a_successors_output_for_its_own`.

**Cost.** One more read of the followed table's head for each of these calls.
