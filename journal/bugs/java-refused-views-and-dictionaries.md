# Java refused sliced string views and dictionary vectors

**Found by** an independent test of the Java library, run by a model.

**Showed.** A slice of a `Utf8View` vector was called invalid, and an encoded vector threw `NullPointerException`.

**Cause.** Arrow's Java leaves stray bytes after a short text in a slice. A batch could not be given with its dictionaries.

**Fix.** The copy of a batch clears those bytes. `Rows.of` and `Upload.write` take a `DictionaryProvider`, and a missing dictionary is refused by name.

**Test.** `SourcesTest.slicesOfViewsAreWritten` and `encodedVectorsNeedTheirDictionaries`.
