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

`merges` has the same stream and a retention of 600 s. One run of 55 s met its limits on waits: commits had a p99 of 188 ms, and there were 11 to 12 resolves a second once the keys were read.
Every statement landed at its first call. A delete took 1.1 s (0.85 at rest), a merge of 50,000 keys 5.8 s (4.9), and one of ten million 18 s (15). `count` took 283 and 172 ms, and one column 779 and 727.

## One key

It read 15 MB, which were the keys of files that the index left out for their first 10 s. Those are merged again so soon only under a flood, so they are now left out only if 64 MiB have gathered.
A lookup also passes over the files of the upserts since the checkpoint, whose keys it has. With a retention of 600 s that leaves 4 to 8 MB, and 5 to 16 on 200 million rows. The limit is 0.4.
The rest is the last second or two of small and merged files. Only a filter of each file's keys in the manifest would spare those.

**While the table is rewritten, one key read 240 MB.** Each new file of 128 MiB is scanned until it has been indexed, which takes seconds, and some always are.
The old run still has each key's row id. A note in the root that a new file holds only rows of certain old ones would let a lookup use it. That was not built.

## Ten times the load

**`tenfold-changes` still collapses.** Three causes were mended, and they were not enough. Each was found by a profile or by the cores that a process used.

| Cause | Change |
|---|---|
| Taking a key out of the map waited for memory, key by key, and was 27% of the maintainer's samples | A batch is dealt to the slices, whose buckets are fetched 32 at a time. It was 11% afterwards |
| The backlog passes the throttle's limit 7 s after the stream begins, and reading 100 million keys took 4.7 s | Rows are gathered in order, and put in their buckets slice by slice. That takes 1.9 s beside `merges`, but 4.1 to 7.6 here. My first version did it on one thread, and took 8.9 s |
| A relay packed the whole tail for each reader, found it too long and threw it away. That took all its four threads | It counts the keys first |

A maintainer's reads were also refused with the analysts', just when those were waiting for it. They now go to the bucket.

Each of these is one run on 100 million rows, and none gave a wrong answer.

| | Commits: p50, p99 | Unsaved | Most unresolved keys | First resolve, about |
|---|---|--:|--:|--:|
| The maintainer has no relay, 44 s | 4.2 s, 10.8 s | 0 | 10.3 million | 13 s |
| With a relay, before the last two changes, 50 s | 10.5 s, never | 16,980 | 11.8 million | 19 s |
| With all of them, 55 s | 7.3 s, 14.7 s | 0 | 10.3 million | 16 s |
| The same with the store in memory and a retention of 600 s, 35 s | 2.7 s, never | 44,355 | 13.2 million | 22 s |

In each, most plans took over 15 s or never ended. I had expected a quicker reading of the keys to keep the backlog under the throttle's limit. What the runs show instead:

- Commits take seconds from the start, before any throttle, while 5,000 writers start cold and the machine is nearly full. In the third run the store's puts took up to 1.6 s, probably beside the index's first build.
- The first resolve comes 7 to 12 s after the keys have been read. That time goes on catching up with the log and on the commit, which were not timed apart.
- A resolve may not begin before its maker has followed the log to the last one. Once behind, they come every 2 to 5 s, with millions of keys each. Readers then go by keys, on seven cores.
- Clearing fresh pages is 21 to 32% of the samples of relays, analysts and the maintainer.
- In the last run the maintainer gave up its keys after 31 s, and no commit that was due after 25 s was saved. The cause was not traced. One suspect is that a maintainer which joins a crew claims no shard until it has a seat, and so drops them all if it sees another's resolve.

Whether a maintainer that already has the keys keeps up with this rate is not known, since every run began with none.

## Being behind must add no work

Two more causes were found by reading. Each has a test that counts work, and **neither mends `tenfold-changes`.**

| Cause | Change | Its own gain, in simulated time |
|---|---|---|
| The suspect was guilty. A maintainer that was behind joined a crew, and claimed nothing in its first round there. One resolve by a writer or by hand then cost it every key | It gives up a shard only if it has seen that in another's seat | After such a resolve it read all ten files of the test's table again, on four seeds of four. Now it reads none |
| At an overloaded relay, resolves and the reservations that throttle waited among the writers' commits. If the resolver's reservation lapses meanwhile, writers begin to resolve | They go first, as work that has begun does | With 5,800 commits waiting, 1,664 and 1,960 were saved ahead of a reservation, on two seeds. Now 251 are |

It is not known that the first caused the loss of the keys above. None of the runs below lost them, even without the change.

These alternated, for 45 s each on 32 quiet cores, with both changes or neither. There was time for only two pairs. Every commit was saved, and no answer was wrong.

| | Commits: p50, p99 in s | Most unresolved keys | Resolves | Reading the keys | Following the log from there | First resolve, with both | The store's put, p99 in ms |
|---|---|--:|--:|--:|---|--:|--:|
| Before | 2.8, 8.4 | 9.2 million | 12 | 3.1 s | 11,697 commits in 4.0 s | 11.8 s | 466 |
| After | 1.0, 9.2 | 6.2 million | 27 | 2.5 s | 5,024 in 2.0 s | 6.9 s | 673 |
| Before | 0.5, 3.8 | 4.8 million | 32 | 3.1 s | 13,025 in 2.2 s | 6.7 s | 636 |
| After | 1.6, 9.6 | 4.9 million | 24 | 2.0 s | 3,013 in 0.8 s | 5.5 s | 1,031 |

So no gain is shown. The p99 was higher in both pairs, as was the store's own, and the old build's differed twofold between its runs. In three runs of the four, most reads were refused or did not end. The changes stay for what their tests show.

**The first resolve is late for three reasons of about equal weight:** reading the keys, following the log, and 1.4 to 4.7 s of looking at the table and committing.
With 24 to 29 cores busy, the resolver followed 2,500 to 5,900 commits a second, and the stream has 3,000. So it hardly gains on the stream, and later resolves still have one to three million keys each.

I first guessed that a follower which is behind makes one get for each commit's file. It does not: files that share an object share a request.
From reading, one that is over 4,096 commits behind, which here is 1.4 s, leaves the relay, and then reads some segments three times: for the head, to check its place, and for the commits. That was not measured.
Following the log while the keys are read would take one of the three parts off the first resolve. It was not built, since the keys of changes would have to wait in memory until the map is whole, and it would not make the following quicker.
