# Refusing Spark's defaults, and not Trino's

**The problem.** Spark's cache gave stale reads and [lost writes](bugs/D1-overwrite-erases-appends.md), and Kafka Connect's sink [passed over records](bugs/N13-kafka-connect-skipped-records.md).
Both must be stopped as they connect. We expected `/v1/config` to say which engine asks. It does not: Iceberg 1.12 sends its own version, and `Apache-HttpClient/5.6.4 (Java/17.0.15)`. An engine's name first appears in a commit.

| Option | Outcome |
|---|---|
| Turn the cache off by an override | Spark reads `cache-enabled` before it connects |
| Judge each commit by what its job may have read | This was built first. It refused sound statements, missed some wrong ones, and did nothing for reads |
| Ask every Java client for a header | It is safe, but breaks every Trino, and one before 481 cannot send a header |
| Take Java 22 or later for Trino | This is true today of Spark 4.1, but not of Connect, nor of a later Spark |
| Give each client without the header an `io-impl` that does not exist | Trino brings its own, and all others fail as they connect. But the error is about a missing class |

**The choice** joins the last three. A client with a token and the header passes. Any other on a Java before 22 gets a plain refusal with the settings.
On a later Java it is given those same words as its `io-impl`. So the version of Java decides only how a client is told, and no safety rests on it. A commit of Spark's is checked for the header and its handle too.

Trino 483 passed its tests with its settings unchanged. Connect's sink failed at its start on Java 17 and on 25, with the advice in its error.
