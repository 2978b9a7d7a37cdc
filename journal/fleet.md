# Towards the fleet

**Problem.** On one machine of 32 cores, `tenfold` and `tenfold-lake` save every commit, but they wait for seconds.
In the first, the store's five nodes share one disk, and its own put has a p99 of over a second. In the second, 26 cores are busy.

**The question for separate machines.** Do those two hold once each node of the store has a disk and the clients have their own cores, or is there a limit in Ledgerline itself?
One machine cannot tell these apart. Five machines for the store, two for relays and six for clients should be enough.
