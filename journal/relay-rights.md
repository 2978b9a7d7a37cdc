# Rights to single tables through a relay

A relay reads and writes with its own credentials, and cannot ask the bucket what a caller may do. [The spec](../spec/commits.md#rights) has what was built.

## The first answer, and what it cost

At first callers proved only that they could write one object under `lake/` within the hour, or read one within the minute. So a narrow policy or a revocation meant little.
The mend was a *permit* that a writer put in each log's folder, and a *watchword* that a reader got from there. The *pass*, the roster's nonce and the relay's *echo* all stayed, which made five proofs.
A new handle's append then took seven or eight rounds of the store. First calls are 7% of a 20 s `storm` and 43% of `corvid`, so they are the p99: it doubled, and [`tenfold-lake` collapsed](bugs/new-handles-overload-relays.md).

Presigned requests were turned down then, because the relay would fetch addresses that callers choose. That was a wrong guess: the relay can build the address itself.

## One proof

A prototype made the requests of vouchers with the relay's own key, and enforced nothing. These are appends' p99s in ms, from one run each of 20 s on 32 quiet cores. They are not figures of the code that was kept.

| | Five proofs | A credential for each handle | One for all | No proof |
|---|--:|--:|--:|--:|
| `storm` | 379 | 167 | 121 | 156 |
| `corvid` | 428 | 214 | 180 | 178 |
| `tenfold-lake` | 8,000 | 497 | 333 | 357 |

`scenarios/rights.rs` and `thin.rs` count rounds and requests in simulated time, for a log that its relay has open.

| A new handle's | Before | Now | By which change |
|---|---|---|---|
| Read | 4 to 6 rounds; 7 requests of its own | 2; 2 | The voucher goes beside the look, and no echo follows |
| Append | 7 or 8 rounds | 3 | The permit is put while the table opens |
| Append to a quiet table, with the relay's requests | 25 requests | 16 at most | The same |
| Append after the table has rested | | 3, from 5 | One round as credentials that have written need no forecast, and one as the look for lost segments goes beside the put |
| Transaction of tables whose ids it has | Up to 9 rounds | 4 | The coordinator proves its own rights beside its caller's |

| Choice | Why, and what lost |
|---|---|
| A real put, of which only success counts | A put-if-absent that fails with 412 would leave nothing behind, but no maker promises that 403 comes first |
| A get of the bookmark | A 404 goes to anyone who may list. An object made for the purpose would cost a put for each table, and three rounds where it is missing |
| A tag from the caller's secret | Rounding the date would give all handles the same bytes, but `object_store` signs only for now. The salt is there because a permit's name is public |
| A writer's proof is a call of its own | I first had it ride with the commit. But a commit that has been sent may be replayed, so a refusal would have left its outcome unknown, and strangers could have made the relay hold their calls. It costs one trip to the relay, which mostly overlaps the opening |
| A challenge for writers that cannot sign | Their permits were dated by the store, which needed a rule for wrong clocks. A name that nobody could foresee needs no date |
| Relays prove their rights to each other | To trust the roster would make the right to write it a right to every table |
| No shortcut for a caller with the relay's own key | It would be sound, but a second rule, and the benchmark would then time no proof at all |
| Google's callers do not sign | A machine's own identity has no key, and nothing here can test a signature. They read the bucket, which is slower than before |

## What the first version missed

- **Tenants.** Ceph gives each tenant its own names for buckets. So a reader with an account in another tenant could have every voucher succeed, in a bucket of its own. Now the relay gets the permit back, with bytes that it chose, and compares a reader's get with its own.
  That adds a round to a write's proof, and a get to a read's. To remember a key as native was unsound, as its holder can race the bytes into a table that it may write. Amazon, Azure and our store skip this. MinIO did too, until [a review](reviews/vouchers.md) showed that a store's make does not say which store it is.
  What remains there: whoever copied a log's bookmark or first segment in the very second that it was written keeps the right to read for as long as that object lasts.
- **A proxy that signs anew** would make every voucher pass. So a relay first has its store refuse a wrong signature.
- **A stall of all tables' puts sent writers to the bucket,** since their proofs were held against a put under `lake/`. That was always so, but the simulated network had no permits. A writer now leaves only if a put beside the log's segments succeeds, and a last try of its permit fails.

## A get proves less than a put

[A review](reviews/vouchers.md#left-open) left two ways to read a table through a relay: another's voucher on Azure, and a copy of a bookmark with its original's date in another tenant. A gateway that gives such a copy showed the second on a real relay.

| Option | |
|---|---|
| Sign `rscd` on Azure | Not built. It needs a signer of our own, for keys of both kinds |
| The relay puts random bytes at a permit, and the reader signs a get of that | Not built. It would end both ways, for a put and one round more in each minute, and is a new kind of voucher |
| **Serve readers only where the signature covers the relay and the address means one bucket** | Chosen |

So on Azure, Ceph and MinIO readers and subscribers now go to the bucket, as on Google, unless a relay has `LEDGERLINE_TRUST_READ_VOUCHERS=1`. A new handle opens its table there too. What that costs was not timed. Writers' vouchers serve as before: a refused read used to stop those too.

## What was not won back

A transaction after a rest still takes up to 4.5 round trips, where it once took 2.5. Those are not proofs, but [looks for lost segments](bugs/commits-on-a-lost-segment.md), which must end before a claim. The tables' looks could go beside the lake's, for 3.5.

Without the echo, a copy in another store with the same endpoint, bucket, prefix and secret passes for its original until its nonces run out. Only an object written after the call can tell them apart, which is a put and a get on every first call. Dates would not do, as a clone of the disks keeps them.

A log that is cold in its relay takes three rounds to open, and its first claim a read of the floor.

## The lake log's inbox

Its leader coordinates whole transactions with its own credentials, so a post needs permits too.

| Option | Trouble |
|---|---|
| A permit that a writer uses for many posts | Anyone who reads one post can name the same permit, unless posts are signed |
| A permit named by the transaction's id | Another transaction can be posted under that id |
| **A permit named by the hash of the post** | A put and a get for each table of each post |

## What is left

Changes of names and verdicts are posted without a permit, and the board lies in the same folder. So the right to write `lake/inbox/` is still a right to the lake log.
A permit for those was not built: a writer of an earlier release cannot be told to keep such a request, and has no other way past a relay that holds the log.
`the_right_to_write_the_lakes_inbox_is_no_right_to_its_log` is expected to fail.

## A voucher that was sent in vain

That change made an outside case fail, in which 160 handles make their first commits together. Its mock checks no signature, and lets a key take one write a second.
A refused read no longer stopped the writers' vouchers. The relay sent each beside its test of a wrong signature, so the put succeeded, counted for nothing, and took the key's turn from the caller's own permit.

Now a relay sends no voucher until that test has passed, which costs its first callers one round. The slowest of the 160 commits, in three alternate runs on a busy machine:

| Build | Seconds |
|---|---|
| Before both changes | 1.4, 1.4, 1.1 |
| With the first | 2.6, 2.7, 5.4 |
| With both, less optimised | 1.3, 1.0, 1.3 |

Some puts of permits still get a 429, as they did before both. Why was not traced.
