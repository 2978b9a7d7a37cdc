# Real buckets

## A folder that is safe across a power cut, with no locks

A hard link publishes a synced file atomically and fails if the name is taken, which is put-if-absent. But the
name is visible before its folder is synced. In that gap another process can read position 7, commit position 8
in another shard folder, sync that, and acknowledge it. A power cut then leaves a log with a hole in it.
This came from reasoning, not from an observed loss. The options, none of them timed:

| Option | Why not |
|---|---|
| `object_store`'s `LocalFileSystem` | Its readers see the name before any sync of the folder |
| Every reader syncs the folder | A sync for each get, and a scan makes many |
| The writer holds a lock on the file until the sync | A frozen writer blocks readers, and a killed one releases the lock unsynced |
| **The link count is the mark** | Chosen |

The writer removes its draft only after the sync, so two links mean "perhaps not durable yet". A reader has the
count anyway, from the `fstat` that gives it the length. If it is two, the reader syncs the folder itself.
An overwrite needs a rename, which would lose the mark, so it renames a second link.

The folders above have the same gap: their maker may have died before syncing them. Each process syncs the whole
way once, and remembers the folder by its birth time, because deletes remove empty folders and a new one can take
the same name and inode. The tests record which folders were synced; they do not cut real power.

## Reading S3's errors

`object_store` 0.14 reports a missing bucket and a missing key alike, and keeps the HTTP status private. To a log,
a 404 means "this is the head", so a mistyped bucket would have read as an empty lake. Matching on error text
would break silently on an upgrade. Instead a thin HTTP layer under `object_store` reads the status and error code
first. Anything not clearly a refusal counts as transient.

## Several endpoints

A signature covers the host, so each endpoint has its own client. Plain rotation sends one hedge in N to the very
endpoint that is stuck, and a frozen server never fails, so counting failures does not find it. The choice
therefore avoids, in order: an endpoint that owes answers and has given none for 400 ms, one that failed in the
last second, and one that already has a request for the same key.

## Refusals that pass

A 400 or a 403 was first taken as final, and as proof that a put would never land. Both were wrong. One `ExpiredToken` ended a relay, since its
loop stopped at any error but "unavailable"; and one node with a wrong clock, which answers `RequestTimeTooSkewed`, was never avoided.
And a proxy that sends a put twice can have the second copy refused after the first has landed.

| Option | Trouble |
|---|---|
| Add the codes that pass to a list | Never complete, and `ExpiredToken` may as well last |
| Retry a refusal like any failure | Wrong credentials take the whole patience, 30 s, to be reported |
| **Retry, on other endpoints too, until refusals have lasted 2 s** | Wrong credentials take 2 s and more to be reported |

The committer no longer counts a refused segment as unsent. The price is that credentials which expire between a commit's upload and its segment
give "unknown" where they gave the store's reason, which is now only logged. A process that may not write at all still learns so before it sends anything.

The retries brought a fault of their own, which the simulation found as four seeds in 400 that ran for minutes. A sweeper judges whether to stop only when most of its probes are back.
Refused probes now took 2 s each, so most never were, and a sweeper whose credentials were gone polled for ever. It now stops at a lasting refusal.

## Links in a folder

A folder lake handed whole paths to the kernel. With `.drafts` or a dropped table's `foreign` replaced by a symbolic link, the sweep of old drafts or
cleanup deleted whatever the link led to. None of the options was timed:

| Option | Trouble |
|---|---|
| Check the path for links, then use it | A link can arrive in between |
| `cap-std` | It follows links that stay within the root, so one table's cleanup could still delete another's files |
| `openat2` with `RESOLVE_NO_SYMLINKS` | Only in Linux 5.6 and later, and unlink, link and rename need an open directory anyway |
| **Open one name at a time with `O_NOFOLLOW`, through `rustix`, and act on the open directory** | An open and a close for each folder of a key |

Reads follow no link either, or a maintainer could be made to compact someone's private file into a table.

## Keys that `object_store` changes

It parses each listed key as a path, so the marker `tmp/` came back as `tmp`. A listing that resumed after `tmp` found the marker again, for ever.
Reading on showed more: at the end of a page the marker would have had `tmp.parquet` listed twice, deleting it would have deleted the object `tmp`,
and one key like `a//b` failed its whole page. Dropping whatever does not sort after the last key mends only the first two. So the HTTP layer that already reads
errors turns each listed key into hex before `object_store` sees it. And for any bucket, a page that does not end after the last one is now an error.

## A refusal that was asked for again and again

On a saturated machine, one read in two black-box runs failed with the 403 of one node out of six. Endpoints were ranked by silence first, and to a starved client the good ones all seem silent.
So each retry probably went to the node that refused promptly, until the refusal was believed. Ranking any recent refusal below silence would send everything to a frozen node after one 403.
Instead each endpoint remembers its last 64 failed keys, and a key does not go back to one that refused it while another has not had it.

## A store that is full

A 503 was retried like any failure, within half a second, outside the budget, and hedging went on. So a store that took half of what was asked of it was sent eight times as much as before.
The figures are requests a second in simulated time, from `crates/bucket/tests/budgets.rs`, with one part switched off at a time. The full store takes 200 a second, and counts each second apart.

| | Before the trouble | None of the four | No limit on places | No pause carried over | No budget for retries | Late answers earn | **All** |
|---|--:|--:|--:|--:|--:|--:|--:|
| One busy handle, full store | 420 | 3,512 | 2,505 | 265 | 265 | 265 | **265** |
| 400 handles with a request at a time | 413 | 1,157 | 400 | 763 | 395 | 395 | **395** |
| 3,200 gets at once (requests in all) | | 62,317 | 37,906 | 4,951 | 4,951 | 4,951 | **4,951** |
| Every request gets 503 | 269 | 2,723 | 1,847 | 11 | 11 | 11 | **11** |
| Every request gets 500 | 266 | 2,728 | 220 | 220 | 2,728 | 220 | **220** |
| Every request takes 3 s | 266 | 758 | 233 | 233 | 705 | 331 | **233** |

That store answered all of its 200. One that refuses a share by its recent load, as ours does, answered about 190. The price is that the backlog of an outage of 503s takes about 0.9 s longer to go.

- **Places.** A throttled request takes its place with it, and places come back at a quarter of the rate of answers. The rival was TCP's rule, to halve them in each round that has a refusal.
  I expected that to swing, and at 200 a second it was as good: 239 sent for 200 answered. But where one request in ten is throttled whatever the load, it answered 157 of 1,000 a second, and this rule all. It was a few lines, and was not committed.
- **The pause.** A handle with one request at a time has no concurrency to give up, so its pause carries over to its next request. At first busy handles had that too, and the last of the 3,200 gets ended 4 s late.
- **Keys that always get 503** at first held up a handle's other requests for 7 s, as their retries kept their priority. Now a request gives way once it has been throttled twice.
- **A 429 on a put** may be about its key alone, or about its own twin. It counts against the handle only if it had no twin, and more than four keys have had one lately.
- **Not solved.** Cleanup's 1,000 keys a second are fixed, so a lake that makes garbage faster needs several maintainers.

## Stalls

On `s3-harsh` one request in 385 takes 5 s. An object of over 256 KiB had no simultaneous copies, and a request that nobody was thought to wait for had no second copy for 800 ms, though the next segment waits for it.
Claims in simulated time, 3,000 of each:

| | p99, ms | p99.9 | Read back |
|---|--:|--:|--:|
| 2.5 MB, as before | 202 | 459 | 1 |
| In three copies, once the link has proved quick | 126 | 144 | 1,736 |
| **And a copy that has lost waits for its twins before it reads** | 137 | 177 | 134 |
| `Idle`, as before | 182 | 834 | |
| **With a copy at six times the usual wait** | 175 | 346 | |

## The client's CPU, and its connections

A request and its reply on loopback cost 9 to 12 µs at both ends together, a signature 0.5, and SHA-256 of 25 kB 14. `examples/request_cpu.rs` gives the µs of one thread, with the kernel's.
Each cell has two runs, on a machine whose load average was 40 to 150.

| | A 404 | Claim, 1 kB | Get, 1 kB | Claim, 25 kB | Get, 25 kB |
|---|---|---|---|---|---|
| `object_store` over `reqwest` | 62, 52 | 66, 63 | 56, 54 | 77, 69 | 69, 52 |
| Over our pool, where a request drives its own connection | 38, 31 | 47, 43 | 48, 44 | 57, 64 | 37, 39 |
| **And gets and puts signed here, with the day's key kept** | 23, 28 | 31, 33 | 27, 28 | 48, 54 | 34, 46 |

That is still two to three times the floor. The profile is flat: 35% is the kernel, and no function has 5%. A body's digest is computed once for all of its copies, which these runs do not show.
An unsigned body with a CRC would save the SHA-256. It was not built, since a store that ignores the header would then check nothing. Proxies, HTTP/2 and options such as encryption still take the old way.

`reqwest` cannot bound the connections that it opens, and a new handle opened 55 to 69. With our pool, 25 gets at once open 8. It also knows each upload's socket, so nothing searches the process's descriptors for it any more.

## A store that others have filled

A stress test had the store refuse a fixed share of requests, whatever the load. Above one in five, places were lost faster than they came back, and with half refused a process got about 5 answers a second.

A handle cannot tell that from a store that it fills together with many others: in both, sending less does not lower the share. So no experiment can decide it, and I dropped the idea of learning the share, which would also ratchet up among many handles.
What can be promised is a bound. A handle gives way down to two fifths of its former rate. Below that an answer brings back 1.5 places and not 0.25, so it sends at most what it sent before. A new or idle handle has no former rate, and gives way down to 128 answers a second.

These are answers a second with half refused, in simulated time, on the first of six seeds.

| Callers, and their pause | Before the trouble | With that rule, and a pause that halves while starved | **With that rule, and the two below** |
|---|--:|--:|--:|
| 1, none | 42 | 9 | 17 |
| 1, 300 ms | 3.1 | 0.6 | 1.2 |
| 32, none | 1,366 | 226 | 517 |
| 300, 100 ms | 2,525 | 1,000 | 1,000 |

- **No pause is longer than it takes to send no more than before.** The pause that halves went by the rate of answers, which is too noisy at one a second. 400 such handles then sent a full store 419 a second, where they had sent 413. Now they send 405.
- **A request's pauses double only after its third 503.** With half refused, doubling from the first makes each further try as costly as all before it.
- The test's case of one slow caller first ran for 55 s, in which chance refused 60% on one seed. It now runs for 175 s.

Above three in five a process still nearly stops. To go on there, it would have to send more than before.

## Forgotten connections and replaced keys

A gateway that loses its state drops old connections in silence. Each copy of a request took another dead connection, and five copies left no room for a sixth, so a call took 30 s.

| Option | |
|---|---|
| Every second copy opens a connection | Not built. A quiet handle would pay a handshake for each hedge |
| TCP's own keep-alive, or its user timeout | Not built. A gateway that ends TCP itself acknowledges everything |
| **A copy sent after 400 ms of silence doubts all connections that have carried no reply since** | A get takes 0.4 to 0.8 s, and the next requests meet no dead one. A busy handle has newer connections, and closes none |

A relay's caller kept its dead session until keep-alives ended it after 10 to 15 s. It now closes a silent session when it gives the relay up, so the ping that recalls the relay opens a new one. With `via="relay"` the commit takes 0.9 s.
To open a second connection beside every late ping would be quicker, but would add thousands of key agreements to a relay that is only behind. The connection for large calls has no pings, so it is not reused after a second's pause.

Credentials were read again only by a timer. A refusal now wakes their thread. Readers are refused puts in ordinary use, so a token service is asked only if the store blames the keys themselves.
