# Merging a flood of small files

**Problem.** `fleet`'s hottest table gains 3,000 files a second. Its one maintainer left 10,000 of them waiting at 30% of that rate and 52,000 at the whole, and every plan pays for each.

**The roofline.** Those files are 75 MB a second. Each row is read and written twice, once into a file of some megabytes and once into a finished one, so a maintainer moves about 250 MB a second, which is a whole link of those machines.
A merge also waits for a reservation, its gets, an upload and a commit, so it takes a second or more however little it computes. The backlog is the rate times that, and the time until the next merge begins.

| Option | |
|---|---|
| A quicker merge | It cannot help a full link |
| The table's maintainer asks for help in its report | Reports are read every 10 s, and 30,000 files gather in that time |
| Every maintainer does all of a busy table's chores, as in a small lake | They would all vacuum it at once |
| **Relays give their busiest tables' rates, and every maintainer compacts one with 400 writes a second** | Built. [Reservations](compaction.md) already share such work out. A helper stops by itself once the table has under 200 commits a second |
| **Up to three merges of a fast stream overlap** | Built. The next used to begin only when the last had ended, which doubled the backlog. It was not measured by itself |

Neither changes what a compaction commits, so they meet other features as several maintainers of a small lake already do. With no relay, or in a lake of under 200 tables, nothing is asked.

On separate machines, 30% of `fleet`'s appends left 850 to 1,530 small files once the start was over, with no trend in 20 s. Beside transactions, on a store with slow nodes, they left 2,300 to 4,000.
At the full rate no run has held, so **a level backlog is shown only up to 900 files a second.** In one that collapsed it reached 11,800.
