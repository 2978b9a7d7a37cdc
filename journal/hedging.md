# Where copies of a segment go

**Problem.** A relay sent every segment at least twice. Those copies were $3.72 of `corvid`'s bill, whose limit is $9 a million commits. Most segments hold one commit to a quiet table.

From `examples/waits.rs relays=2 tables=2000 multi=0.05 seconds=40`, in simulated time, on one seed. Waits are p99s in ms, and the bill has no upkeep.
*Late* is one more copy when the first is slower than two puts in three, and *very late* is at twice that time.

| Three commits or more | A verdict | A part | Back to back | A lone commit | All | Hottest table | Others | Transactions | $ |
|---|---|---|---|---|--:|--:|--:|--:|--:|
| 3 | 3 | 3 | 2 | 2 | 169 | 146 | 165 | 208 | 10.11 |
| 3 | 3 | 3 | 2 | late | 188 | 147 | 197 | 210 | 8.56 |
| **3** | **3** | **2** | **2** | **late** | 191 | 154 | 196 | 213 | 8.34 |
| 3 | 2 | 2 | 2 | late | 190 | 160 | 194 | 219 | 8.14 |
| 3 | 3 | 2 | 2 | very late | 189 | 158 | 202 | 214 | 7.76 |
| 2 | 2 | 2 | 2 | late | 196 | 169 | 197 | 239 | 7.55 |

The slowest of the other tables' commits are those that had to open the log. So a log's first segment also goes twice, and only a lone commit to a warm log waits for its copy.
A relay with a queue sends copies only when very late, since they cost CPU, unless three or more are asked for.
