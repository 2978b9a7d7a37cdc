# A cleaner that had been outrun reported damage

**Found by** seed 5 of `frozen::writers_pinners_and_cleaners_race_and_freeze_at_random`, once other changes had moved its requests.

**Showed.** A vacuum failed with "`checkpoints/7/…` is corrupt: it is missing". The table was sound.

**Cause.** A trim rewrites the log's hint, to tell of the floor and to erase the summary. If its process had just asked for a hint with a summary, the trim's hint got one, and for that it read the root of the newest checkpoint that the process knew. This cleaner had been frozen, and another had trimmed that checkpoint meanwhile.

**Fix.** A trim's hint never has a summary, so it reads no checkpoint.
