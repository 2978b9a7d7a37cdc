# Tens of thousands of new handles overload relays and their callers

**Found by** the benchmark `tenfold-lake`.

**Showed.** Appends wait for seconds, and thousands of reads fail. [The first runs](../runs/checks.md#why-tenfold-lake-falls-behind) have the figures.

**Cause.** Each new handle must prove its rights, and the machine runs short of processors. In a run, over 10,000 reads then time out, and late pings cause over 30,000 gets of beacons. Proofs are hardly ever given up.

**Open.** These changes were built, and cut the gets of proofs for 50 cold reads from about 300 to 110. But no gain in the benchmark was shown, so **none was kept**.

- A proof is sent twice only if it stalls. A file needs no echo, and a handle's first name comes from its label.
- A call with no watchword is refused without waiting in line.
- A full server no longer looks at every connection to admit one, and gives callers 15,000 of 20,000 descriptors in place of 10,000.

The runs were of `ledgerline-bench run tenfold-lake --duration 30 --allow-misses`, on 32 virtual cores. The build without the changes was not run beside them. No answer was wrong.

| Build | Appends' median, s | Unsaved commits | Failed first reads, of 29,000 |
|---|--:|--:|--:|
| The first two changes | 2.9; 2.1 | 0; 0 | 4,260; 5,755 |
| The same, where a read waits 15 s, and gives up on no proof or first ping | 1.3; 16.3 | 0; 275 | 1,968; 3,587 |
| All three, where a read that times out is refused if its relay was busy meanwhile | 3.3 | 0 | 9,908 |

[One signed request](../relay-rights.md#one-proof) has since replaced those proofs, and handles with one credential share it.

**Test.** Only the benchmark shows it. [Its last runs](../runs/first-calls.md) collapsed once in three.
