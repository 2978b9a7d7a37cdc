# A backup held all of a table's new segments, and an import could retry for ever

**Found by** a review of the design, run by a model.

**Showed.** Both were read, and neither was seen to happen.

**Cause.** To find where a table ends in a cut, the copier fetched all its new segments first. An import that lost a race looked again, with no count.

**Fix.** The copier judges 64 segments at a time. An import gives up after 64 lost races.

**Test.** The tests of backups and imports cover both paths. None measures either bound.

**Cost.** A long search takes a round of requests for each 64 segments.
