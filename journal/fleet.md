# Towards the fleet

**Problem.** On one machine of 32 cores, `tenfold` and `tenfold-lake` save every commit, but they wait for seconds.
In the first, the store's five nodes share one disk, and its own put has a p99 of over a second. In the second, 26 cores are busy.

**The question for separate machines.** Do those two hold once each node of the store has a disk and the clients have their own cores, or is there a limit in Ledgerline itself?
One machine cannot tell these apart. Five machines for the store, two for relays and six for clients should be enough.

## What they showed

Thirteen virtual machines of eight AMD EPYC cores ran `9dfab0ed`, with a history of 50,000 commits. Their disks wrote 280 to 400 MB/s. Their traffic went through tunnels, which took up to three quarters of a core on each,
and the host took 15 to 48% of one store node's processors. Each row is one run, and each passed its check. Waits are p50 / p99 in ms.

| | Saved a second | The whole call | Warm p99 | First reads' p99 | The store's put, p99 | Analysts' cores |
|---|--:|---|--:|--:|--:|--:|
| `tenfold`, 30 s | all | 145 / 704 | 546 | | 220 | |
| `tenfold-lake`, 30 s | 1,993 | 5,631 / endless | endless | endless | 1,024 | 11.8 |
| The same with no transactions, 20 s | all | 140 / 469 | 420 | 428 | 163 | 3.9 |

A fourth run, with no analysts, was void: six machines were started before the lake was ready.

- **`tenfold`'s waits of seconds come from the one disk.** They went here, as they did [with the store in memory](runs/sessions.md#tenfold-in-turn). It still missed 320.
- **`tenfold-lake` probably has a limit in Ledgerline itself.** It fell behind with idle cores on every machine, and kept up without its 150 transactions a second. The store was slower in the first run too, so one pair does not prove it.
  Most of those transactions write to the hottest table, where [appends wait behind undecided parts](many-tables.md#what-limits-fleet). The analysts also took three times the processor time.

`fleet` has a thousand transactions a second, so it was not run. That wait has to go first.

## What else limits `fleet`

**The question for separate machines.** A tenth of `fleet` fills 32 cores. What gives way between that and the whole, apart from the wait behind transactions: the names of 100,000 tables, connections, reads, the hottest table's relay, or the store?
Its rows and their compaction are about 900 MB a second, so three copies need twelve of those disks. Six machines hold the 48 cores allowed for relays, and fifteen should do for clients.

A further question: what do bystanders see when a third of the machines go silent at once, with a third of the store, whose unsynced writes are lost? One machine cannot cut power, and its dead processes close their sockets.

Two more. What share of `fleet` holds with open parts, once the store has machines enough for its traffic? And do eight relays hold six times what one does? On one machine the store's own work fills the cores first.

And last, does a tenth of `fleet` stay level for 30 minutes? With its compactions and three copies that is about 600 GB, which no one machine here holds.
