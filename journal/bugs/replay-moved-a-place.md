# A named writer's repeat moved a subscriber's place past rows that nobody saved

**Found by** an independent test of pipelines, run by a model.

**Showed.** Two processes gave one sequence to batches of different lengths. The longer was called a repeat and saved no row, but its place was saved.

**Cause.** The subscriber took for granted that the first copy held the same changes.

**Fix.** A repeat never saves a place, and gets `FencedError`.

**Test.** `a_repeat_of_a_shorter_batch_does_not_move_the_place`.

**Cost.** A program that knows its repeat to be exact must call `done()` itself.
