# On a slow link large reads and writes failed, whatever the timeout

**Showed.** At 500 kB a second, a scan of 26 MB and an append of 6 MB always failed. The append was sent five times at once.

**Cause.** Each request had a fixed time, reckoned from 10 MB a second, and was sent again when that ran out. Every timeout was cut to 30 s.

**Fix.** The transport reports each piece that moves (`progress.rs`). Patience runs from the last of them, no copy is sent beside one that is moving, and a long copy that has lost breaks off. A retry puts the deadline off only by getting further than any before. A timeout of over a minute raises the patience to half of it.

**Test.** `crates/bucket/src/race/tests.rs`, and `test_a_transfer_that_is_moving_outlasts_its_timeout_and_is_not_sent_again`.

**Cost.** A server that is slow but moving is no longer overtaken by a copy. An upload that is quiet for half a second asks its socket four times a second, until that is empty. That takes two `unsafe` calls. What a proxy has taken in shows no progress, so there a very slow link needs a longer `timeout` (`test_behind_a_proxy_that_hides_an_uploads_progress_a_longer_timeout_is_enough`). A proxy that is still forwarding and one that has hung both send nothing, so only the timeout can decide.

**Tried.** Counting only the bytes handed to the socket was not enough. Its buffer hid 4 MB, so 2 MB at 50 kB a second, and 40 MB in parts at 500 kB, still timed out. `cloud/draining.rs` now watches the buffer empty. At first it read `/proc/net/tcp`, but with 260,000 sockets on the machine that took most of a second of CPU, and the test of an upload timed out under load.
