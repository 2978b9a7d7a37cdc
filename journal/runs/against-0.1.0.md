# Against 0.1.0

Did the fixes after 0.1.0 (`41b104c`) slow the main job? It and `7fbd3fdb` ran in turn, three times, with fresh seeds and no warm-up.
[Performance](../../docs/performance.md#method) has the machine and the commands. All 30 runs passed their check.

**The two builds' ranges overlap in every workload, for the writers' p99, the rate and the bill.** Three short runs would not show a change of a tenth.

Waits are of the whole call, in ms, and ∞ is a call that was not saved by the end. Warm, first and transaction are p99s, and dollars are for a million commits.

| Workload | Build | Saved / offered a second | Unsaved | p50 | p99 | p99.9 | Max | Warm | First | Transaction | $ |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `storm` | 0.1.0 | 297 / 299 | 0 | 108 | 494 | 682 | 701 | 264 | 697 | | 9.41 |
| | | 299 / 300 | 0 | 110 | 521 | 682 | 706 | 248 | 695 | | 9.56 |
| | | 300 / 301 | 0 | 113 | 453 | 638 | 654 | 230 | 644 | | 9.13 |
| | `7fbd3fdb` | 298 / 299 | 0 | 109 | 520 | 660 | 672 | 229 | 664 | | 9.47 |
| | | 299 / 300 | 0 | 109 | 418 | 531 | 591 | 220 | 541 | | 9.56 |
| | | 299 / 301 | 0 | 105 | 506 | 637 | 665 | 248 | 657 | | 9.61 |
| `corvid` | 0.1.0 | 298 / 299 | 0 | 161 | 531 | 707 | 1,059 | 369 | 667 | 942 | 23.5 |
| | | 298 / 300 | 0 | 138 | 553 | 991 | 1,083 | 234 | 707 | 853 | 24.1 |
| | | 299 / 300 | 0 | 138 | 500 | 670 | 942 | 240 | 637 | 871 | 24.1 |
| | `7fbd3fdb` | 299 / 300 | 0 | 143 | 507 | 687 | 935 | 244 | 638 | 839 | 24.0 |
| | | 299 / 300 | 0 | 143 | 582 | 813 | 1,199 | 247 | 751 | 1,073 | 24.2 |
| | | 298 / 299 | 0 | 135 | 553 | 886 | 1,001 | 226 | 787 | 763 | 24.2 |
| `changes` | 0.1.0 | 297 / 299 | 0 | 110 | 472 | 554 | 628 | | 578 | | 10.8 |
| | | 298 / 300 | 0 | 107 | 441 | 525 | 554 | | 525 | | 11.0 |
| | | 297 / 299 | 0 | 107 | 458 | 534 | 617 | | 538 | | 10.9 |
| | `7fbd3fdb` | 296 / 297 | 0 | 109 | 491 | 585 | 624 | | 587 | | 11.1 |
| | | 299 / 301 | 0 | 109 | 464 | 527 | 561 | | 541 | | 10.9 |
| | | 298 / 300 | 0 | 108 | 447 | 516 | 585 | | 525 | | 10.9 |
| `tenfold` | 0.1.0 | 164 / 2,999 | 56,706 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 65.3 |
| | | 133 / 2,996 | 57,274 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 74.3 |
| | | 100 / 3,000 | 53,757 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 43.7 |
| | `7fbd3fdb` | 64 / 2,997 | 57,536 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 85.3 |
| | | 116 / 3,000 | 57,688 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 90.6 |
| | | 304 / 2,999 | 52,701 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | | 35.0 |
| `ceiling` | 0.1.0 | 101 / 200 | 1,718 | 10,208 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 144 |
| | | 128 / 201 | 15 | 4,606 | 9,481 | ∞ | ∞ | 5,844 | 11,801 | ∞ | 79.4 |
| | | 124 / 201 | 151 | 4,903 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 83.8 |
| | `7fbd3fdb` | 80 / 201 | 1,972 | 14,953 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 136 |
| | | 141 / 198 | 663 | 5,372 | ∞ | ∞ | ∞ | ∞ | ∞ | ∞ | 120 |
| | | 113 / 198 | 4 | 5,505 | 10,433 | 15,917 | ∞ | 14,841 | 13,462 | 21,681 | 71.0 |

- The host was busy in the first round. The machine's cores waited for it for 782, 102 and 7 s in 0.1.0's rounds, and for 681, 79 and 11 s in the others.
- In `ceiling`, a new process's read was slower in every run: its p99 was 3,861, 4,350 and 7,183, against 3,281, 787 and 644. That is the worst of about 20 reads. The cause was not sought.
- In `changes`, a scan under load took 1.12 and 6.97 times as long as at rest, and the third run gave no figure. 0.1.0 gave 4.02, 2.98 and 2.40, and the limit is 1.5. With a scan every 15 s, these runs are too short to compare.

## After the changes to the build

Later commits boxed many futures and replaced the sort. One more run of each, with the same settings on another quiet machine of 32 cores, passed its check.
`storm` had a p99 of 412 ms at $9.33 a million, and `corvid` 447 ms at $24.1, with 792 ms for its transactions.

## The demo

At `7fbd3fdb`, `make demo` still used the `release` profile. Held to four cores, one run took **12 minutes 7 seconds**, against a limit of 8 minutes:
7 s to fetch the crates from a nearby cache, 11 minutes 13 seconds to compile, and 47 s to run. It lost none of its 9,031 commits.
The demo has since got [a quicker profile](../small-core.md#the-demos-build), which was not timed here.
