"""Runs inside Spark for test_spark.py: answers each line of the pipe `requests`."""

import json
import runpy
from concurrent.futures import ThreadPoolExecutor

from pyspark.sql import SparkSession
from pyspark.sql.functions import expr

spark = SparkSession.builder.getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
begun, kept = [], []


def sql(text):
    return [row.asDict() for row in spark.sql(text).collect()]


def begin(text):
    """Runs a statement in another thread."""
    begun.append(ThreadPoolExecutor(1).submit(sql, text))


def finish():
    return begun.pop().result()


def keep(text):
    """Makes a frame, to be run later, perhaps more than once."""
    kept.append(spark.sql(text))


def run_kept():
    return kept[-1].select("*").collect()


def copy(table, way):
    """Keeps a table's rows in Spark, and gives the name by which to read them."""
    if way == "cache":
        spark.sql(f"CACHE TABLE {table}")
        return table
    spark.table(table).localCheckpoint().createOrReplaceTempView("copy")
    return "copy"


def in_new_session(text):
    spark.newSession().sql(text)


def add_catalog(name, url):
    """Like `lake`, at another address."""
    for key, value in spark.conf.getAll.items():
        if f"{key}.".startswith("spark.sql.catalog.lake."):
            spark.conf.set(key.replace("lake", name, 1), url if key.endswith(".uri") else value)


def overwrite(table, query, condition):
    spark.sql(query).writeTo(table).overwrite(expr(condition))


def overwrite_checked(table, query, condition, since):
    """Spark looks through every snapshot after one for changes in the range."""
    options = {"isolation-level": "serializable", "validate-from-snapshot-id": str(since)}
    spark.sql(query).writeTo(table).options(**options).overwrite(expr(condition))


def executors():
    return spark.sparkContext._jsc.sc().getExecutorMemoryStatus().size() - 1


def stream(source, checkpoint, table):
    """Appends each file of a folder as a batch of its own."""
    files = spark.readStream.schema("id long, depot string, kg double")
    files = files.option("maxFilesPerTrigger", 1).parquet(source)
    query = files.writeStream.format("iceberg").option("checkpointLocation", checkpoint)
    query.trigger(availableNow=True).toTable(table).awaitTermination()


def appended(table, after):
    rows = spark.read.format("iceberg").option("start-snapshot-id", after).load(table)
    return sorted(row.id for row in rows.collect())


def follow(table, checkpoint, options):
    """The ids that a stream reads, from its checkpoint until it has caught up."""
    read = []
    query = spark.readStream.format("iceberg").options(**options).load(table).writeStream
    query = query.foreachBatch(lambda rows, _: read.extend(row.id for row in rows.collect()))
    query = query.option("checkpointLocation", checkpoint).start()
    try:
        query.processAllAvailable()
    finally:
        query.stop()
    return sorted(read)


def first_batch_ends(table, checkpoint, options):
    query = spark.readStream.format("iceberg").options(**options).load(table).writeStream
    query = query.format("noop").option("checkpointLocation", checkpoint)
    return query.trigger(availableNow=True).start().awaitTermination(20)


def job(path):
    return runpy.run_path(path, run_name="__main__")["attempts"]


for line in open("requests"):  # noqa: SIM115
    name, *arguments = json.loads(line)
    try:
        reply = {"result": globals()[name](*arguments)}
    except Exception as error:
        reply = {"error": str(error)}
    print("reply", json.dumps(reply), flush=True)
