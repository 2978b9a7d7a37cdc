# A relay's full link made it send more, and its callers leave

**Found by** the benchmark, on separate machines.

**Showed.** In simulated time, a relay that was offered twice its 120 appends a second saved 35, and had not recovered 30 s after the load fell. Beside readers who filled its link, over three quarters of the commits took over 3 s, and 2,051 to 3,931 of 6,000 reads went to the bucket.

**Cause.** Slow puts were sent again, up to five times. Nothing bounded the bytes that went to readers. And a late ping passed for a dead relay, since only a lack of CPU brought a beacon.

**Fix.** A handle whose puts are mostly slow sends no copies. [Beacons for a full link](narrow-link-held-its-writers.md) and [a ration for readers](far-relay-rationed-its-readers.md) were tried and taken back, and [one rule](../one-rule-for-overload.md) has since replaced both. [The design](../reactions-to-overload.md#a-full-link) has the rest.

**Test.** `testing/scenarios/tests/scenarios/full_links.rs`.

**Cost.** Puts are hedged less for 20 s after a slow spell.
