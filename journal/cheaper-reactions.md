# What a late, lost or restarted relay costs its callers

**Problem.** At the full size of `fleet`, callers got beacons 35,000 times a second, and a rolling restart had once made commits wait 11 s for no known cause. Nobody had counted the pings and the calls for news.

`examples/moves.rs` counts them in simulated time, with twelve relays, 1,000 writers and 700 commits a second. Each figure is of one seed. They grow with the number of callers, so the last column is fifteen times as many, and was not run.

| Reaction | Before | After | In `fleet`, before and after |
|---|--:|--:|--:|
| Calls for news in a second, with a restart each second | 5,600 to 7,300 | 1,950 to 2,330 | 90,000 and 30,000, beside 22,000 commits and reads |
| Reads of the roster, in the same | 220 to 510 | 50 to 690 | Up to 10,000, over eight prefixes that take 44,000 |
| Pings between relays | 2,000 | 2,000 | The same |

## News

Each writer keeps a call open to two relays. A restart answered all of them three times: when the relay went, when it left the roster, which changed nothing, and when its successor came.
So a restart cost several times the lake's usual calls, just when logs were being opened. That may have been the 11 s, which simulated time cannot show, since its processors are free.

A relay now answers only when the news differs. News that a relay has come waits for about a second, and goes with the next bad news if there is any. Bad news is as prompt as before.

## Pings

A writer pinged after 250 ms and a reader after 100, who then also called a second relay. At 40% of `fleet` the median append took 230 ms and the median opening of a read 317. So about half of all commits and most reads would bring a ping, and each late ping a get of a beacon.

Callers now wait twice as long with eight relays, and three times with twelve. Peers watch a relay and tell the callers, so the ping matters only if those peers are lost too. A caller that has just seen a relay fail is as quick as before.
To go by whether a caller has informants was not built: a lake of two relays would then leave a dead pair later, and has no crowd to spare.

**It costs time when many relays are lost at once.** A call now also leaves a relay as soon as its caller reads a roster without it. These are the longest waits in ms, with `lose=4 readers=2000`, where the coordinator and the hottest table's relay are among the four that freeze.

| | Appends | Transactions | Reads | Reads, from 2 s after the loss |
|---|--:|--:|--:|--:|
| Before | 1,511 | 1,000 | 1,571 | 1,564 |
| Later pings | 2,227 | 1,589 | 2,276 | 2,265 |
| And calls leave a relay that is off the roster | 2,012 | 1,589 | 2,060 | 1,329 |

The limit is 3 s. Medians are normal after two seconds, and no caller reads a log or goes to the bucket. With a restart each second, the longest append takes 533 ms and the longest transaction 1,001.

## Beacons and the roster

With all that, the full size still got beacons 52,000 times a second once its relays were behind, and the roster 24,000 times. That was 40% of all requests. Copies of the beacon had only spread them.
A caller read a beacon for each relay that was late, every two or three seconds, and the roster every second for as long as it doubted any relay.

With eight relays or more, a caller that has found one beacon now reads no other for about 8 s, and one in doubt reads the roster every two or three seconds. By arithmetic, 45,000 callers then look for at most 5,600 beacons a second, and read the roster at most 15,000 times. New handles add to both. That has not been run on separate machines, and the table above is from before it.
**The price:** if a relay freezes while others are behind, a caller that hears no news of it stays with it for up to 12 s more.

## Two bugs

[Relays that had become slower gave each other up for ever](bugs/late-relays-were-given-up-again-and-again.md), and [one broken connection gave up a living relay](bugs/one-broken-connection-gave-up-a-relay.md).
