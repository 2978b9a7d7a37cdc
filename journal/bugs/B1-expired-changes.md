# `changes` called a sound lake corrupt when its versions had expired

**Showed.** Changes that expired under their reader, or that began at a pinned version, gave `CorruptError`.

**Cause.** A missing file was held against one version, the last or the pinned one, which was still retained.

**Fix.** The changes need every version from the first on. Any damage that their stream meets is `ExpiredError` if the first is behind the fence.

**Test.** `changes_whose_versions_have_expired_are_not_called_corrupt`.

**Cost.** One read of the log after such an error.
