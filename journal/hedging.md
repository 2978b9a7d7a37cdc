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

## Many logs

A segment's *stake* is the usual number of its log's records, and in a relay at least 4 if it serves a transaction, or 2 if the log is new or moved within two puts' time.
That is divided by how many times 300 segments a second the process puts, with 64 KiB counting as one more. From 9 it goes five times, from 3 three times and from 1.5 twice. Under 0.5, its copy goes only when very late.

These are from `examples/bill.rs` with files of 25 KB, in simulated time, on one seed each. Chance moves a p99 by about 5 ms.

| `corvid`'s commits | Appends | Warm | Transactions | $ |
|---|--:|--:|--:|--:|
| Before | 167 | 147 | 236 | 7.23 |
| Three copies of a part | 164 | 145 | 238 | 7.51 |
| Five of a verdict | 164 | 145 | 241 | 7.61 |
| Both | 163 | 140 | 226 | 7.92 |
| Both, but one copy of a segment that follows another | 177 | 152 | 231 | 7.56 |
| Three of a part and four of a verdict | 163 | 144 | 224 | 7.84 |
| And two copies within two puts' time of the last, not a quarter | 156 | 136 | 216 | 8.14 |

The slowest warm appends were those of tables with 20 to 45 commits a second, which often wait behind a segment that was sent once. A verdict keeps its three copies, for the bill's sake.

| p50 / p99, and $ | Not divided | Divided by 400 a second | By 200 |
|---|---|---|---|
| `transactions`, 6 s | 193 / 475; 12.14 | 221 / 411; 8.14 | |
| `fleet`'s appends, 4 s | 162 / 316; 8.66 | 179 / 325; 7.31 | 195 / 331; 6.36 |
