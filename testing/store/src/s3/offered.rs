//! The operations, parameters and headers that the store implements. Anything else is refused.
//!
//! s3s takes a request with a parameter that it does not know for the plain operation, so that a
//! rename would be a put of nothing, and the delete of an annotation a delete of its object.

use hyper::header::{CONTENT_TYPE, HeaderMap};
use hyper::{Method, Request};
use s3s::{S3Result, s3_error};

/// A name that ends in a dash stands for all that begin with it, and `name=value` for that value.
type Names = &'static [&'static str];

/// Those that say who asks, and not what for.
const ANY_PARAMETERS: Names = &[
    "x-id",
    "X-Amz-Algorithm",
    "X-Amz-Content-Sha256",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Security-Token",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
    "AWSAccessKeyId",
    "Expires",
    "Signature",
];
/// The same, and those that ask for what the store does anyway, or is free not to do.
const ANY_HEADERS: Names = &[
    "content-encoding=",
    "content-encoding=identity",
    "x-amz-acl=bucket-owner-full-control",
    "x-amz-acl=private",
    "x-amz-api-version",
    "x-amz-checksum-algorithm",
    "x-amz-checksum-mode",
    "x-amz-checksum-type",
    "x-amz-content-sha256",
    "x-amz-date",
    "x-amz-optional-object-attributes",
    "x-amz-request-payer",
    "x-amz-sdk-checksum-algorithm",
    "x-amz-security-token",
    "x-amz-storage-class=STANDARD",
    "x-amz-te",
    "x-amz-user-agent",
];
/// The headers that can change what a request means. Clients and proxies add others as they like.
const MEANINGFUL: Names = &[
    "x-amz-",
    "if-",
    "range",
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-range",
    "expires",
];

pub const CHECKSUMS: Names = &[
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
];
const STREAMED: Names =
    &["content-encoding=aws-chunked", "x-amz-decoded-content-length", "x-amz-trailer"];
const CONDITIONS: Names =
    &["if-match", "if-modified-since", "if-none-match", "if-unmodified-since"];
const IF_ABSENT: Names = &["if-none-match=*"];
const METADATA: Names = &["x-amz-meta-"];
const UNCACHED: Names = &["cache-control"];
const LISTING: Names = &[
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "list-type",
    "max-keys",
    "prefix",
    "start-after",
];

/// An operation's own parameters and headers.
fn offer(operation: &str) -> Option<(Names, &'static [Names])> {
    Some(match operation {
        "PutObject" => (&[], &[IF_ABSENT, METADATA, CHECKSUMS, STREAMED]),
        // The Java SDK sends a checksum of the body that a get does not have.
        "GetObject" => (&["response-"], &[CONDITIONS, UNCACHED, CHECKSUMS, &["range"]]),
        "HeadObject" => (&[], &[CONDITIONS, UNCACHED]),
        "DeleteObject" => (&[], &[]),
        "DeleteObjects" => (&["delete"], &[CHECKSUMS]),
        "ListObjectsV2" => (LISTING, &[UNCACHED]),
        "CreateMultipartUpload" => (&["uploads"], &[METADATA]),
        "UploadPart" => (&["partNumber", "uploadId"], &[CHECKSUMS, STREAMED]),
        "CompleteMultipartUpload" => (&["uploadId"], &[IF_ABSENT]),
        "AbortMultipartUpload" => (&["uploadId"], &[]),
        "CreateBucket" | "HeadBucket" | "ListBuckets" => (&[], &[UNCACHED]),
        "GetBucketLocation" => (&["location"], &[UNCACHED]),
        _ => return None,
    })
}

pub fn check(operation: &str, query: &str, headers: &HeaderMap) -> S3Result<()> {
    let lacks = |what: &str| s3_error!(NotImplemented, "This store does not implement {what}.");
    let (parameters, own_headers) = offer(operation).ok_or_else(|| lacks(operation))?;
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
        if ![ANY_PARAMETERS, parameters].iter().any(|names| lists(names, name, value.as_bytes())) {
            return Err(lacks(&format!("the parameter {name} of {operation}")));
        }
    }
    for (name, value) in headers {
        let is_listed = |names: &Names| lists(names, name.as_str(), value.as_bytes());
        if is_listed(&MEANINGFUL) && !is_listed(&ANY_HEADERS) && !own_headers.iter().any(is_listed)
        {
            return Err(lacks(&format!("this {name} header of {operation}")));
        }
    }
    Ok(())
}

fn lists(names: Names, name: &str, value: &[u8]) -> bool {
    names.iter().any(|listed| match listed.strip_prefix(name) {
        Some("") => true,
        Some(rest) => rest.strip_prefix('=').is_some_and(|only| only.as_bytes() == value),
        None => listed.ends_with('-') && name.starts_with(listed),
    })
}

/// An upload from a web form has its signature in its body, so s3s would read all of that into
/// memory before anyone had asked who sent it.
pub fn is_form<B>(request: &Request<B>) -> bool {
    let names_form = |kind: &[u8]| kind.windows(9).any(|it| it.eq_ignore_ascii_case(b"form-data"));
    request.method() == Method::POST
        && request.headers().get_all(CONTENT_TYPE).iter().any(|kind| names_form(kind.as_bytes()))
}
