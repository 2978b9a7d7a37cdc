# Inboxes on a full store collapsed if their leaders had just resigned

**Found by** the scenario `so_do_the_inboxes_of_several_tables`, once another change had moved its random draws. It failed on 4 seeds of 20 before that too, and its own three had been lucky.

**Showed.** With no relay, 100 writers and six tables, on a store of 1,500 requests a second, a surge to twice the 50 commits a second saved 4 to 24 a second on those seeds.

**Cause.** In a lull of a second before the surge, every leader resigned. Each writer then found no leader, and read the log in order to race, with some twenty gets. That filled the store, so a race took ten seconds, and all who came meanwhile joined it.
A writer that won at its first try did not lead, since it had lost nothing. So no board told the others to stop.

**Fix.** A writer whose read of the board was slow, and whose table had a leader in the last 30 s, first waits a random time of up to ten such reads. It leads if it then wins. On a slow store a post also tries one lane at a time.

**What did not help.** My first guess was that followers took their leaders for dead. More patience with a silent leader changed no run at all, and nor did longer stays of guests, narrower inboxes or a leader that does not resign on a slow store. A count of requests by kind, and then of each writer's reason to race, showed the cause.

| Saved a second in the surge, in simulated time | The worst seed, 3 | A usual seed | Seeds that missed |
|---|--:|--:|--:|
| Before | 15 | 77 | 4 of 20 |
| One lane at a time | 2 | 98 | 1 of 5 |
| That, and the wait | 10 | 98 | 1 of 5 |
| That, and leading at the first win | 18 | 98 | 1 of 5 |
| All three | 51 | 98 | None of 20 |

The five seeds were those that had missed in some variant.

**Test.** The same scenario, now on twelve seeds.

**Cost.** With no relay, where a get takes over 250 ms, a commit to a table that has lately had a leader can wait some seconds longer.
