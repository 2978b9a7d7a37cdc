# One command for a whole lake

Trying the whole system took five commands, and two tokens to copy. `cluster up` now starts every server, and the lake.

- **Everything is the default.** A flag for it would have left tests undisturbed, but a newcomer would not find it. Whatever counts requests or deals faults passes `--store-only`.
- **A cluster remembers what it was made with.** `up` is also how a killed node is started again. If it added the missing servers each time, that would put a maintainer into a test, or into a cluster made by 0.1.0.
- **The lake is started once,** by running `--create tables`, so the store still knows nothing of tables, and a lake that is lost does not come back empty.
- **A new cluster's faults begin last.** With `--outage true` first, no server would ever be healthy.
- **Tokens are kept in `cluster.json`,** beside the keys, so that a link or an engine's settings outlive a restart.
- **Servers inherit no `AWS_*` variable.** A shell's own endpoint could have pointed the maintainer, which deletes, at a real bucket.
