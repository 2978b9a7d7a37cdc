# Commits collapse under heavy load, and three tests hid it behind one seed

**Showed.** Offered 3,000 commits a second on one table, `41b104c` saves 175 to 472, where `9bf93ca` saved them all.
One relay thread over 2,000 tables collapses at 200 a second. Three simulated tests should have warned of this, but each ran on one seed, and that seed passed.

**Cause.** Every client proves for itself that no segment is lost, so a new writer's append to a quiet table takes over 200 gets.
When a relay is slow its clients fall back on the bucket, which costs many times more and keeps it slow.

**Fix.** Receipts and thin clients took away most of those requests, and [writers now stay with a relay that is only busy](../busy-relays.md). `tenfold` saves every commit, and so does `ceiling` at 2,000 a second, though neither within its limit on waits.

**Test.** Each of the three now meets its unchanged limit on seeds 1 to 24. `a_relay_offered_twice_its_rate_keeps_that_rate_and_is_soon_normal` and `writers_stay_with_a_relay_whose_one_thread_is_never_free` fail on the old code too.

| Test | Limit | Seeds that missed it at `41b104c`'s protocol |
|---|---|---|
| `a_store_with_too_little_room_slows_the_writers_and_does_not_stop_them` | over 400 commits saved | 19, with as few as 42 |
| `a_storm_of_new_processes_makes_a_bounded_number_of_requests` | under 26,000 gets | 8 |
| `a_snapshot_of_many_busy_tables_is_fresh_and_in_order_after_a_few_rounds` | 24 requests to a quiet table | 1, with 25 |

Two other tests were looser than they had to be. A slow transfer could carry 3.5 times its bytes, which would hide two whole copies, and may now carry 1.25 times.
The simulation excused any `Indeterminate` from a pin, and now does so only if the pin's lifetime can have passed during the call.
