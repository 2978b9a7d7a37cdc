# A console that keeps nothing

**The problem.** A page should say how fast 2,000 tables are written, and by whom, when one of them has a million commits.

| Option | Verdict |
|---|---|
| Follow every table in the background | Not built. It could rank the whole lake by rate, but pays for 2,000 logs while nobody looks |
| Ask the relays' counters | Not built. They miss commits that go through the bucket, and a lake may have no relay |
| **Open only the tables on the page, when asked** | Chosen. The price is that tables are sorted by name, and there is no rate for the whole lake |

**Rates.** A head already knows the version and time of its checkpoints and of its tail. Interpolating between them gives the list a rate
with no request of its own. It is right for a steady load, and too low for a burst after a long silence, whose first commits are
spread over the gap. A table's own page needs names too, so it reads the commits: those of the last 30 s, which is about what a head keeps anyway.

Tests hold it to this. With 2,000 tables, a page reads nothing of any table that is not on it. A cold page from the middle of a history of
2,000 commits takes under 400 gets.

**Measured** once, with a debug build on a busy machine, against three store nodes on loopback with no added delay. The lake was the one that
`ledgerline-bench prepare corvid` loads: 2,000 tables, the largest at version 1,001,000 with 1,000 files. Nothing was writing.

| | ms |
|---|---|
| The first page of tables, cold; again | 277; 57 |
| The page at table 1,000, cold | 141 |
| The largest table: summary; latest history; file sizes | 25; 13; 33 |
| Its history at version 500,000 | 75 |

The same lake was timed again, twice, with the store on its `s3` profile: a debug build, with a load average over 100 on 32 cores.

| | ms |
|---|---|
| The first page of tables, cold; again | 843, 947; 135, 225 |
| The page at table 1,000, cold | 362, 525 |
| The largest table: summary; latest history; file sizes | 56, 94; 46, 77; 97, 186 |
| Its history at version 500,000 | 234, 311 |
| Chromium, from opening that table's page until its history is drawn | 720, 590 |

Looking at that page showed what the tests had not: seven-digit versions pushed a transaction's other tables out of sight, a billion rows
read "1B" beside sizes in B, and a compaction seemed to add a million rows.

**Escaping.** Column names and writers' names are any text. Rather than escape at each use, the page has one function that makes elements,
and it puts strings only in text nodes and properties. The token travels in a header and not in a cookie, which every other port of the host would get.
