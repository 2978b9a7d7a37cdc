# Where the time goes

**The question for separate machines.** `fleet` is 10,000 commits and 12,000 reads a second over 100,000 tables, and has never run to its end. A tenth of it fills a machine of 32 cores.
At full size, which phase of a call takes the time, and is that computing, sending, the disk or waiting for others? If it collapses, where does that begin, and what is the highest rate that holds?

A tenth takes 21 ms of processor time for a commit, and 2.5 for a read, so the whole needs about 240 cores. The machines' tunnels take a core and a half each, and carry about 250 MB a second.
So the smallest cluster that can answer has 12 machines for relays, 32 for clients and 48 for the store.
