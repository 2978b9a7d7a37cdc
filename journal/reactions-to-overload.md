# Reactions to overload that added load

**Problem.** Four things made a fault or an overload worse than it had to be: callers waited for a relay that could not write, a coordinator shed turns when the store was only slower, a full link brought more copies and sent callers to the bucket, and an inbox's followers buried their leader.

All figures are in simulated time, on the `s3` profile. A simulated link carries a relay's calls and its requests to the bucket, which take turns of 4 KiB. It loses no packet, so none of this shows how a real full link behaves.

## Stalled puts

A relay cannot tell its own trouble from the store's, and 503 is what a store says to everyone. So the relay only says what has stalled, and each caller makes the same trial before it leaves.

| Choice | Why |
|---|---|
| A trial for segments puts an empty object beside them, if absent | A fault may go by the key or by the condition. Cleanup and backups pass over a key that is no position's. To put an existing segment again [brought back erased values](bugs/a-trial-put-brought-back-a-segment.md) |
| It takes one of 15 keys, and a round has six trials | One dead shard of the store stalls a log for everyone |
| A caller whose trial passes asks again after 1.2 s | At the end of a fault that struck everyone, callers recovered before the relay did. Writers raced it on 13 seeds of 24, and with this on 5 |
| The relay is well as soon as a trial passes, and gives its overdue puts 6 s | That took the 5 to none |

A fault that strikes only packs, or only puts of over 1 MiB, is not found.

## A coordinator's turns

[The earlier try](open-parts.md#a-coordinators-turns) went by the store's speed, which a full link also lowers. This one goes by how long transactions take when only 128 are under way. If they are no quicker then, the turns come back at once.

| Every request is slower by | Offered, after 1,500 | Saved before | In proportion, which the test demands |
|---|--:|--:|--:|
| 150 ms | 750 | not run | 375 |
| 400 ms | 333 | 70 to 77 | 167 |
| 1 s | 143 | 45 | 71 |

The bound was first 1.5 times that time, then 2 and 3. With 1 s each missed its limit, since 128 transactions move in step and take two puts, and a stream takes six. It is 4, and a round of slow ones only halves the turns.
The test that went with the earlier try is back, on 24 seeds. It also passes without this change, so it is the one above that shows the cliff.

## A full link

At 4 MB a second, a relay saved 120 appends a second with its usual copies. Offered twice that, it saved 35, as each slow put was sent up to five times.

- Going by a running quantile of all puts' times failed. Receipts are small and stay quick, so the copies came back while segments took seconds. The puts are now weighed by their bytes.
- Without copies the link clears, and with them it fills again. So they stay few for 20 s.
- A relay rations its readers' bytes only if a caller's ping is late and its own requests are slow. Either alone has other causes. A caller over 150 ms away, beside a store that is as slow, has readers rationed in vain.
- A lack of CPU makes both slow. On a machine with five times more work than cores, `corvid` had 58% of its reads refused, and its appends' median fell from 14 s to 7. So a relay whose timers are late rations nobody.

Beside 300 new readers a second on a link of 1 MB, 775 to 884 of 1,000 commits took over 3 s, and 2,051 to 3,931 reads went to the bucket. Now none does either. About 2,000 of the 6,000 reads are answered, and the rest are refused.

**The ration and the beacons were taken back.** An independent test found that they [refused readers who were only far away](bugs/far-relay-rationed-its-readers.md), and [held writers on a narrow link](bugs/narrow-link-held-its-writers.md).

## The inbox

With one post at a time and a pause after a slow one, a single table kept its rate, but six tables saved half of theirs: their followers' reads of the boards filled the store. Longer pauses after posts made some runs collapse, since a follower took its own pause for neglect, and raced the leader. Reads now pause too, and no pause counts as neglect.

## A beacon that cannot be read

In [`fleet`](where-the-time-goes.md#the-third-table), 40% of 16,100 gets of beacons a second failed. A caller whose get failed asked for a random key, and if that was answered it took the relay for dead. So the crowd's own gets sent it to the bucket.
A new reader did not even ask for the random key to be answered: whenever the bucket told it nothing, it took itself to be behind a firewall.

A beacon that cannot be read now counts as none only after 6 s without a word from it or from the relay. With 20 writers and 20 new readers who are refused a busy relay's beacon, about 440 to 480 of their requests went to the log. Now none does, on eight seeds.
The price is that a frozen relay whose beacon's shard is down too is left after 6 to 8 s, where it took 2.5. The gets are as many as before. To spread the beacon over several keys was not built.

## Searches for forgotten verdicts

In that run relays fetched the lake's root 96 times a second. [An earlier run](runs/fleet-times.md) had 76 for readers, beside 9,135 gets of the lake log, which is 120 for each: the first two runs of a replay.
An overload leaves parts undecided for longer than the lake's state remembers. Each read of such a table replayed the lake log from a root, once for each part, and went on doing so until the table was written.

A process now keeps what a search has found for 15 s, for all the parts that began after one checkpoint. Sixty reads of twenty such tables fetched the root 60 times, and now do so once or twice. That this was `fleet`'s cause is inferred from those counts, and it has not been run again.
To remember each part's verdict by itself would have left one search for each of thousands of parts.

## What is left

- When a surge first fills the store, an inbox saves well under four fifths of its rate for about eight seconds, until its followers have spread out. It then saves two to three times that rate, and makes up for them.
- A relay does not refuse commits for their bytes, so an overload of its link that lasts for minutes ends in timeouts.
- Readers who take a relay's processors, and not its link, are held back only by its admission control, as before.
