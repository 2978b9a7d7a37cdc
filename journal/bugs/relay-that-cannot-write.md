# A relay that could not write stalled every commit, and called itself healthy

**Found by** an independent test of servers, run by a model.

**Showed.** While its puts got 500 and its gets worked, each commit to its tables took 30 s.

**Cause.** Any answer from the bucket counted as being in touch, and a writer waits for a relay that answers pings.

**Fix.** After a failed write the relay makes trial puts. If six in a row fail while gets succeed, it answers pings and `/health` as unwell until one does not. A store's request to slow down is no failure. Puts that hang were [mended later](relay-whose-puts-hung.md).

**Test.** `test_commits_go_past_a_relay_whose_puts_fail`.

**Cost.** A put every two seconds while some writes fail, and four a second while all do.
