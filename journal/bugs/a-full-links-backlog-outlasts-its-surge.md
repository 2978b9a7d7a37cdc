# The backlog of a full link outlasts its surge

**Found by** `full_links::appends_keep_their_rate_when_their_relays_link_is_full`, on one of its three seeds, after the change of format.

**Showed.** Thirty seconds after a surge, 7 of 28 appends still took over a second. The others were prompt.

**Cause.** Nothing is refused, so all that was offered must cross the link. The test offers twice the best rate for 20 s and a quarter of it for 30, which takes 95% of the best rate throughout.
On twelve seeds the best rate was measured as 42 to 57 a second, and the surge saved 52 to 59. The seed with the highest measure failed. One more had a writer leave the relay.

**A wrong guess.** The rate falls by a third for a few seconds, about every 16 s. I took that for copies of puts that begin again 20 s after a congestion, and doubled that time at each relapse. No figure changed at all, so it was not kept.

**Fix.** [The rule for overload](../one-rule-for-overload.md). Commits now wait in their callers, and new ones take every other turn, so they do not wait for the backlog. The cause of those falls was not traced.

**Test.** For a while that seed was only expected to fail, which a review found weaker. It is back in the test, at its first limits. `nine_tenths_are_kept_and_new_commits_are_prompt_ten_seconds_after_the_surge` is stricter.
