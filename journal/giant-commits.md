# A commit of 300,000 files

**The problem.** A commit lists its files in its segment, and a log claims one position at a time. So whatever a giant
commit costs its committer, every other writer of the table waits for. `ledgerline-bench scale giant` showed how long:
beside 300 appends a second, 300,000 files stopped the table for 0.64 s and a million for 2.7 s, on a quiet machine (80c2970).

Reading the code for the cause found three worse things:

- A list of about two million files encodes to more than the gigabyte that a reader will unpack. Nothing stopped its writer,
  and the segment would have been unreadable. This was reasoned, not run.
- Checkpoints came only every 32 positions. On a quiet table a giant commit stayed in the tail for ever, and every reader decoded it.
- A giant filled its segment, so small commits queued behind each giant in turn. And the test of whether two queued commits
  share a file took the product of their lengths.

| Option | Verdict |
|---|---|
| Refuse commits of over some thousands of files | Not built. An import, a restore and a Spark job must each be one commit |
| Put the list in a file of its own, as large key sets are | Not built. It is the only way to no stall at all. But replay gives files their ids and notes their names, so either replay does I/O or a summary must be trusted |
| Log the list in slices ahead of the commit | Not built. The state would hold the slices meanwhile, and so would each root |
| **Keep the list in the segment, in parcels that its writer has packed** | Chosen (661ec07). No rule changes: only the encoding does |

A `List` keeps the bytes that it was decoded from, and gives them back when it is encoded. A relay unpacks it on a thread
apart, and the committer then pays only for checking the names and for the put. The put is what is left, so a commit's list may be
40 MiB: half a second at 80 MB/s, and about 800,000 files of six columns. The error says how many would have fitted.

A segment takes one giant, and small commits go beside it. A checkpoint is due as soon as 16,384 files follow the last.

[docs/scale.md](runs/scale.md#a-giant-commit) has the figures: the stall is about half of what it was, and now has a bound.

## What is still weak
- The stall is in proportion to the list, and the writers who meet it miss their p99.
- A restore cannot be made in parts, so [its list may be longer](bugs/B8-restore-of-many-files.md), and its stall too.
- Each file that another engine wrote is an entry in the table's state until its grace period is over. A giant commit from Spark
  makes every root large for those hours. That was not measured.
