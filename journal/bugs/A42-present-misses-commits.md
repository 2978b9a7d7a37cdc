# While the store was ahead, a read at the present time missed saved commits

**Showed.** With the store ten minutes ahead, `scan(as_of=now)` lacked a commit that had just been saved.

**Cause.** The store is believed within 15 minutes, so the commit was dated after the caller's present. That cannot be told from a caller whose own clock is behind.

**Fix.** A read at a time in the caller's last minute is refused, with the reason, if its tables have commits dated over 4 s ahead of the caller's clock. A commit's own timestamp is always read.
A store that was 3 s ahead still gave wrong rows, so a read of the last 4 s is now refused from a lead of half a second, be it the commits' or the store's as this process has read it.

**Test.** `a_read_at_the_present_never_misses_a_commit_that_the_store_dated_ahead`, and `nor_if_the_store_is_only_a_few_seconds_ahead`.

**Cost.** Those reads are refused until the clock is set or catches up. The commits keep their dates, and an older time goes by them. So does the present for a commit whose lead has all but run out, in a process that has not read the store's clock: it looks like one that was made a moment later.

**Tried.** Giving the latest version instead would make that time read differently a minute later. [Dating by the earlier clock](../clocks.md) misdates every slow client.
