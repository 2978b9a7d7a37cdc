# An import missed files if a listing lagged unevenly

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** With one key hidden for 10 s and the others for 1 s, `import` and `adopt` took one file of two, and succeeded.

**Cause.** They waited for one marker, and took its lag for that of every key.

**Fix.** A prefix is refused if the first listing does not show the marker. A longer wait was passed over, since a listing may lag for any length of time. A store that shows the marker at once and hides older keys still cannot be told from a sound one.

The marker has since gone, and [what cannot be proved needs the user's word](../no-proof-no-trust.md).

**Cost.** On a store whose listings lag, a prefix needs `trust_listing`, or a list of files in its place. Amazon S3, Google Cloud Storage and Azure list at once.
