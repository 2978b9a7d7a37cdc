# Finding, trusting and leaving relays

**Finding.** No commit may list the bucket, and an idle lake should cost next to nothing. Registering relays in the lake log was the
first idea, since writers read it anyway for names. But they would have to keep following it, at 15 segments a second, to hear of a new
relay: about 1,400 gets a second from 400 writers, by arithmetic. So the roster is one overwritten object. Relays overwrite each other's
edits, and each puts itself back on its next beat. A wrong roster only costs time.

**Trusting.** A secret in the bucket would let every reader write. A shared token must be handed out, and then a relay is something to
configure. Instead a writer proves that it can write, by writing an object named by the hash of a secret of its own. It costs one put for
each process and half hour, and overlaps the first upload.

**Leaving.** Sending a slow request to a second relay is the obvious hedge, and is wrong here: when the *store* is slow, every writer does
it at once, two committers race, and the log gets slower still. So a writer pings, and leaves only a relay that is silent or has lost the
bucket. In simulated time, freezing the hot table's relay under the full load gave a longest wait of 932 ms.

Writers learn of a change up to 3 s apart, and relays within 0.3 s. So a relay forwards a request for a log that it does not own, once.

**Who drives transactions.** The lake log's relay drives them all. Its proposals need no hop, and its parts reach every table in nearly
the same order, so cycles are rare.

**Hedging.** Copies of a put are identical, so a race between them is harmless. A segment that three or more commits wait on, or any part or
verdict, goes three times at once; a relay's other segments twice. In simulated time (`examples/waits.rs`, before holds), p50 / p99 in ms:

| | wait | $ a million |
|---|---|---|
| one table, no hedging | 99 / 252 | 0.80 |
| one table, three copies | 67 / 133 | 2.10 |
| 2,000 tables, the cold ones: a second copy only when slow | 76 / 180 | 7.61 |
| the same: two copies at once | 58 / 141 | 9.41 |

A fourth copy would take the hot table to about $2.80 of its $3. Independent draws flatter all of this: on `s3-narrow` one table gives 110 / 167.

**An outage of the store looked like the death of every relay.** A relay that has lost the bucket fails its pings, so that writers go
elsewhere. In a 5 s outage they all did, and when the store came back 400 committers fought the relay for the log: in simulated time the
longest wait was 10.2 s, and commits due five seconds after the outage still waited up to 5 s. Now a writer leaves such a relay only if it can
reach the bucket itself. The longest wait is 5.6 s, and later commits do not notice.

**A writer cut off from a busy relay starved.** It posted to the inbox and was swept, but watched the log one position at a time, which is
slower than a relay writes: p99 16 s for 20 such writers. It now reads in bulk when the log is quick, and the p99 is 569 ms.

**A slow store looked like it too.** 5,000 writers starting within two seconds all wrote one probe object and one folder of passes, and slowed
the store. Their pings needed a pass, so they timed out; so did the first read of the roster. Every writer fell back to the bucket, and the run saved
589 of 75,138 commits. Pings now go to `/health` and wait on no bucket, a writer waits for the roster however long it takes, and probes and passes are
spread over sixteen folders. In the same spirit, a writer that follows a sweeper leaves overdue parts to it. Having it also poll the log less
often the longer it had waited was tried, and tripled the p99 with no relay: slow polling looks like a silent sweeper.

## Memory for calls

At first four large calls had a place each, for the whole of their commits, and a call counted for its length. Four commits stuck on one table
then stopped every other large one. And length is no measure: 9 MiB of one letter packs into less than 1 KiB, and each parcel within a call could unpack to 1 GiB again.

| Option | Trouble |
|---|---|
| Give the place back once the call is decoded | Nothing bounds the decoded calls |
| Trust the size in zstd's header | It says nothing of the parcels inside |
| Wait for room | Stuck calls hold up the others again, only later |
| **Count the bytes while unpacking, hold that much room until the answer, and turn away what does not fit** | Serde passes no context, so the count is in a thread-local |

A call is first decoded within 1 MiB on the spot. If that is not enough it is decoded again on a thread apart, two at a time. What is counted is
MessagePack, not the structures made of it: a call built for the purpose takes many times more, but its sender could as well delete the lake.
