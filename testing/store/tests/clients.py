"""Other people's S3 clients against the store. Run by scripts/check-store-clients."""

import os
import subprocess
import sys
import urllib.request
from pathlib import Path

import boto3
import duckdb
import duckdb_extensions
import pyarrow as pa
import pyarrow.dataset as ds
from botocore.config import Config
from botocore.exceptions import ClientError
from pyarrow.fs import S3FileSystem

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
ROWS = 300_000


def refusal(call, **arguments):
    try:
        call(Bucket="corvid", **arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]


def check_boto3():
    config = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
    s3, key = boto3.client("s3", config=config), "boto/day=1/a b+c%d é"
    s3.put_object(Bucket="corvid", Key=key, Body=b"hello", IfNoneMatch="*", Metadata={"by": "me"})
    assert refusal(s3.put_object, Key=key, Body=b"", IfNoneMatch="*") == "PreconditionFailed"
    assert refusal(s3.put_object, Key=key, Body=b"x", ChecksumCRC32="AAAAAA==") == "BadDigest"
    assert refusal(s3.copy_object, Key="copy", CopySource=f"corvid/{key}") == "NotImplemented"
    found = s3.get_object(Bucket="corvid", Key=key, Range="bytes=1-3")
    assert (found["Body"].read(), found["Metadata"]) == (b"ell", {"by": "me"})
    assert refusal(s3.get_object, Key=key, IfNoneMatch=found["ETag"]) == "304"
    assert s3.list_objects_v2(Bucket="corvid", Prefix="boto/")["Contents"][0]["Key"] == key
    url = s3.generate_presigned_url("get_object", {"Bucket": "corvid", "Key": key})
    assert urllib.request.urlopen(url).read() == b"hello"
    s3.delete_objects(Bucket="corvid", Delete={"Objects": [{"Key": key}]})
    assert refusal(s3.get_object, Key=key) == "NoSuchKey"


def check_aws():
    def aws(*words):
        return subprocess.check_output(["aws", "s3", *words])

    file = Path(sys.argv[1], "big")
    file.write_bytes(os.urandom(20 << 20))
    aws("cp", file, "s3://corvid/aws/big")
    assert aws("cp", "s3://corvid/aws/big", "-") == file.read_bytes()
    assert b"PRE aws/" in aws("ls", "s3://corvid")
    aws("rm", "--recursive", "s3://corvid/aws")
    assert b"aws/" not in aws("ls", "s3://corvid")


def check_pyarrow():
    s3 = S3FileSystem(endpoint_override=ENDPOINT, region="us-east-1")
    table = pa.table({"id": range(ROWS), "day": [id % 3 for id in range(ROWS)]})
    ds.write_dataset(table, "corvid/arrow", filesystem=s3, format="parquet", partitioning=["day"])
    assert ds.dataset("corvid/arrow", filesystem=s3).to_table().num_rows == ROWS


def check_duckdb():
    duckdb_extensions.import_extension("httpfs")
    duckdb.sql(f"""
        CREATE SECRET (TYPE s3, URL_STYLE 'path', USE_SSL false,
            ENDPOINT '{ENDPOINT.removeprefix("http://")}',
            KEY_ID '{os.environ["AWS_ACCESS_KEY_ID"]}',
            SECRET '{os.environ["AWS_SECRET_ACCESS_KEY"]}');
        COPY (FROM 's3://corvid/arrow/**/*.parquet') TO 's3://corvid/duck/all.parquet'
    """)
    total = duckdb.sql("SELECT sum(id) FROM 's3://corvid/duck/all.parquet'").fetchone()
    assert total == (sum(range(ROWS)),)


for check in [check_boto3, check_aws, check_pyarrow, check_duckdb]:
    check()
    print(check.__name__, "passed")
