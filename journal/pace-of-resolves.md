# The pace of resolves

**The problem.** Under `changes`, a reader [waited 500 to 750 ms for a resolve](ids-in-hindsight.md#what-it-gained-and-where-it-misses), where the limit allows 300. `tenfold-changes` collapsed.

**The roofline.** A resolve is one commit, and may not begin before the last has landed. So they can come every 80 ms, and a reader waits 120 on average.
Taking 62,000 keys a second out of a map and putting as many in is a twentieth of a core.

## Why readers waited

That entry had two suspects, and I mended both before I measured. They were real, and neither was the main cause.

| Change | Why |
|---|---|
| The resolver follows the log while its resolve commits, and a task of its own reads up to 32 MiB ahead | It used to fetch one run of the log at a time, and only between commits |
| A resolve carries up to 512 KiB of sets, and never catches up with the log | Sets in files cost it a put, and also two reads of the whole tail for conflicts that it cannot have |
| A relay keeps a second of its own segments, and its packs too | It kept four segments, and fetched the rest from the bucket again |

With all three, a resolve's commit took 80 ms, but there were still only four a second. The other 190 ms went on learning of it.
**The benchmark's maintainer had never used a relay.** The wrapper that backdates its bucket did not pass on signing, so it polled the log and committed through the inbox. So did every cleaner of every workload.
The figures of the earlier entries on `changes` are therefore those of a maintainer that cannot reach the relays.

These are medians in ms under `changes`, on 100 million rows and 32 cores that ran nothing else. Each row is one run of about 30 s, and every answer was right.

| | Resolves a second | `count`: kept handle, new | One column | Limit for those |
|---|--:|--:|--:|---|
| The three changes, with no relay for the maintainer | 3 to 4 | 480, 522 | 1,289, 1,034 | 333, 405; 1,186, 1,231 |
| With a relay | 5 to 11 | 266, 197 | 1,059, 1,233 | 332, 392; 1,229, 1,310 |

The host kept the second run waiting for 169 processor seconds. On 5 million rows there were 12 resolves a second, and `count` took 132 and 166 ms.
The three changes were not timed apart, nor the old resolver with a relay. So it is not known how much they add to the mended benchmark.

`changes` still misses other limits. Its retention of 40 s has the whole table [rewritten for erasure](keeping-up.md#on-100-million-rows) from the 20th second on. Commits had a p99 of 321 ms, and of 144 to 209 in each four seconds before that, and whole scans took 1.8 times as long as at rest.

## One key

It read 15 MB, which were the keys of files that the index left out for their first 10 s. Those are merged again so soon only under a flood, so they are now left out only if 64 MiB have gathered.
A lookup also passes over the files of the upserts since the checkpoint, whose keys it has. With a retention of 600 s that leaves 5 to 8 MB, and 5 to 16 on 200 million rows. The limit is 0.4.
The rest is the last second or two of small and merged files. Only a filter of each file's keys in the manifest would spare those.

**While the table is rewritten, one key read 240 MB.** Each new file of 128 MiB is scanned until it has been indexed, which takes seconds, and some always are.
The old run still has each key's row id. A note in the root that a new file holds only rows of certain old ones would let a lookup use it. That was not built.

## Ten times the load

Three things made `tenfold-changes` collapse. Each was found by a profile or by the cores that a process used.

| Cause | Change |
|---|---|
| Taking a key out of the map waited for memory, key by key, and was 27% of the maintainer's samples | A batch is dealt to the slices, whose buckets are fetched 32 at a time. It was 11% afterwards |
| The backlog passes the throttle's limit 7 s after the stream begins, and reading 100 million keys took 4.7 s | Rows are gathered in order, and put in their buckets slice by slice. My first version did that on one thread, and took 8.9 s |
| A relay packed the whole tail for each reader, found it too long and threw it away. That took all its four threads | It counts the keys first |

A maintainer's reads were also refused with the analysts', just when those were waiting for it. They now go to the bucket.

**It has not been run since the last two were mended.** Both runs before that collapsed. The first saved every commit, at a p99 of 10.8 s, and left 269 calls unfinished or refused.
The second left 16,980 of 150,000 commits unsaved. Neither gave a wrong answer.
