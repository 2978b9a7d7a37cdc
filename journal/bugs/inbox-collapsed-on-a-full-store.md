# An inbox collapsed on a full store, and stayed so

**Found by** the benchmark, as a backlog that drained slowly.

**Showed.** In simulated time, on a store of 1,500 requests a second, writers who offered twice their 50 commits a second saved 5 to 12, and next to none once the load had fallen.

**Cause.** Each commit had a post of its own, which was made again while the first was still under way, and followers read the board as fast as it answered. The leader's requests waited behind all of those, for up to 8 s.

**Fix.** While the store is slow, a follower has one post under way, and pauses after each post and each read. Its waiting requests share the next post.

**Test.** `testing/scenarios/tests/scenarios/full_stores.rs`.

**Cost.** With no relay, on a store whose gets take over 250 ms, a commit to a busy table can wait some seconds longer.
