-- Flink appends scans to one table of a lake, and upserts a count for each parcel into another.
-- Both are exactly-once. Fill in the variables, and run it with `sql-client.sh -f`, with
-- iceberg-flink-runtime, iceberg-aws-bundle and Hadoop's client in Flink's lib/.
SET 'execution.checkpointing.interval' = '1s';

CREATE CATALOG lake WITH (
    'type' = 'iceberg',
    'catalog-type' = 'rest',
    'uri' = '${CATALOG}',
    'token' = '${LEDGERLINE_ICEBERG_TOKEN}',
    'cache-enabled' = 'false',
    's3.endpoint' = '${S3_ENDPOINT}',
    's3.path-style-access' = 'true'
);

CREATE TABLE IF NOT EXISTS lake.`default`.scans (id BIGINT);
CREATE TABLE IF NOT EXISTS lake.`default`.parcels (id BIGINT, scans BIGINT, PRIMARY KEY (id) NOT ENFORCED)
WITH ('write.upsert.enabled' = 'true');

-- Files with a number on each line. Any source that can be replayed will do.
CREATE TABLE arrivals (line STRING)
WITH ('connector' = 'filesystem', 'path' = '${ARRIVALS}', 'format' = 'raw', 'source.monitor-interval' = '200ms');

EXECUTE STATEMENT SET BEGIN
    INSERT INTO lake.`default`.scans SELECT CAST(line AS BIGINT) FROM arrivals;
    INSERT INTO lake.`default`.parcels SELECT CAST(line AS BIGINT) / 64, count(*) FROM arrivals GROUP BY CAST(line AS BIGINT) / 64;
END;
