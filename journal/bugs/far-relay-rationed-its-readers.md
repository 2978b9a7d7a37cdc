# A relay that was only far away rationed its readers

**Found by** an independent test of overload, run by a model.

**Showed.** With a round trip of 180 ms and no limit on the link, subscribers fell 22 s behind, and reads of a tiny table got `UnavailableError`.

**Cause.** The relay took its link for full if a ping or a get of its own took over 150 ms.

**Fix.** The ration is taken back, with the call by which a caller told of a late ping. A first try compared each time with the best of the last 40. With a margin of 150 ms it found a full link too late, and commits were held up on 4 seeds of 8. With 100 ms and a deeper first cut none were, but real processes on a busy machine still had their reads refused on the far link.

**Test.** `full_links::readers_of_a_relay_that_is_only_far_away_are_not_rationed`.

**Cost.** The older bug is open again: readers who fill a relay's link crowd out commits. That takes an overload, while the ration struck ordinary use. `readers_who_fill_a_relays_link_neither_crowd_out_commits_nor_go_to_the_bucket` is expected to fail.

**Since then** [the rule for overload](../one-rule-for-overload.md) has mended that older bug, and both tests pass.
