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
