# One relay coordinates all transactions, and appends wait behind them

Two things looked wrong. More relays did nothing for a lake's transactions, and an append waited for the verdict of a transaction that it had nothing to do with. **Both stay.**
Figures are from `examples/waits.rs`, in simulated time, with four relays. Waits are in ms, one for each seed.

## Spreading the coordinators

The promises allow it, since any number of coordinators may work at once. `a799bbb` gives each set of tables a relay by hash, so that transactions on the same tables still meet, and has every relay follow the lake log.

| Transactions' p99 | One coordinator | Spread |
|---|---|---|
| Corvid's load, with two relays | 179, 180, 183 | 153, 182, 190 |
| Ten times that | 209, 246 | 206, 215 |
| 30% of commits, of about four tables each | 210, 212, 225 | 227, 230, 269 |
| All 400 writers fire together: 5% of two tables | 198, 199, 206, 232 | 204, 208, 240, 299 |
| 30% of two tables | 212, 232, 238, 241 | 308, 351, 421, 434 |
| The same, among eight tables | 196, 209 | 536, 664 |
| 30% of about four tables | 220, 249 | **2,033, 3,175** |

I had expected cycles to be rare, as two transactions must start within a millisecond to cross. But jobs that run on the minute do just that. One coordinator sends its parts to every table in the same order.
Several do not, so transactions wait in cycles, are aborted, and cross again. In the last row appends waited up to 2.2 s, and the bill rose from $7 a million to $26.

Placing the parts one table at a time would order them, at the price of a put's wait for each table. And there was nothing to gain: every verdict passes through the lake log's relay anyway,
and no run has found that relay short of CPU for transactions. The simulation does not count CPU, so that may yet be a reason at some far higher rate.

## Letting an append pass an undecided part

The promises do not allow it. An append is answered with its version, and that number depends on whether the part ahead of it commits. There are two ways out, and both were only reasoned.

- **The part takes its version when it is placed,** and leaves an empty one if it is aborted. Then the append has its number at once. But a read that begins next must see the append (P5), whose version has the part's rows or not (P2),
  and nobody knows which yet. The wait has moved to every reader, and readers cannot abort a transaction whose coordinator has died.
- **The part takes its version when its table notes the verdict,** and appends pass it until then. Now let one table have noted the verdict, and answered an append after it, while the other has not.
  A snapshot must hold that append (P5), so the transaction in the first table (P2), and so in the second (P4), where it has no version yet, and more appends may still go ahead of it. The reader has to wait, or give rows that no version has (P8).
  Each transaction would also take a third put in a row.

So someone must wait between a part and its verdict, and it is best that writers do, who can end the wait. It is short, since [parts go last in a segment](overload.md) and the verdict is written while the next segment is.
With no transactions, appends to one table at 300 a second have a p99 of 112 to 121. The hottest table of Corvid's load has 124 to 140.
