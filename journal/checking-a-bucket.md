# A user's own bucket checks itself

**Problem.** Ledgerline has never run on a real cloud, so its first user there is its first test. The contract was a Rust test, which needed the source and a compiler, panicked at the first slow listing, and left 1,100 objects behind.

**One contract.** The clauses now give results, and take a *patience*: for so long a failed request is sent again, and a listing may lag. The command gives them 30 s. The project's tests give none, and are as strict as they were.

| How it deletes | Verdict |
|---|---|
| List the prefix, and delete what is found | Not built. A listing may lag for any time, so it could not say that it had finished |
| **Note each key as it is written, and delete those** | Chosen. Every handle is opened at the new prefix, so no key can lie outside it. A hedged copy that was given up might land after its delete, so each write runs to its end, and the deletes wait for all |

A folder is removed whole, since it keeps a file of its own beside the objects.

**Two keys were too few.** The first contract read back two, and so passed a store whose gets were stale once in a hundred times. It now takes 320 through four changes each.
It also sent a failed write again to the same key, and blamed the store when the first try landed late. Such a key is now given up for another, the long listing deletes what turns up late, and the last deletes wait ten seconds after any write that failed.

**The load is not the benchmark's.** That needs a build of its own and 32 processes. Here 400 handles, a relay and a maintainer share one process, the arrivals are even, and there are no bursts, merges or readers. So its waits tell of the bucket, and are not those of `storm`.
Copies that are given up are billed here in full, which may make the bill a little high.

It changes no format or protocol, and meets no other feature: it refuses a place within a lake, and its own lake is gone when it ends. `python/tests/cli/test_check_bucket.py` has sound stores, and ones that a gateway spoils.
