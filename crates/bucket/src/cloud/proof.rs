//! What a reply must show to count as the store's answer to a request. No I/O.
//!
//! Gateways, balancers and sign-in pages answer in a store's place, with any status. So a status
//! proves nothing until the reply also has the form that the store gives to that very operation.

use std::collections::BTreeSet;

use http::header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG, LAST_MODIFIED};
use http::response::Parts;
use http::{HeaderMap, Method, StatusCode};
use object_store::client::{HttpRequest, HttpRequestBody};

/// Headers that only a store sends.
const MARKS: [&str; 4] =
    ["x-amz-request-id", "x-ms-request-id", "x-guploader-uploadid", "x-goog-generation"];

/// How the MD5, SHA-1 and SHA-256 of no bytes begin.
const OF_NOTHING: [&str; 3] = ["d41d8cd98f00b204", "da39a3ee5e6b4b0d", "e3b0c44298fc1c14"];

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asked {
    /// An object, or else credentials.
    Get,
    /// An object or a part of one, or Azure's list of parts.
    Put,
    Delete,
    /// A listing of S3 or Google.
    List,
    ListBlobs,
    DeleteKeys,
    /// Azure's and Google's deletes, which are many requests in one body.
    Batch,
    BeginUpload,
    CompleteUpload,
    /// Credentials.
    Other,
}

impl Asked {
    pub fn by(request: &HttpRequest) -> Self {
        let (uri, headers) = (request.uri(), request.headers());
        let pairs = || uri.query().unwrap_or_default().split('&');
        let has = |pair: &str| pairs().any(|it| it.trim_end_matches('=') == pair);
        match *request.method() {
            Method::GET if has("list-type=2") => Self::List,
            Method::GET if has("comp=list") => Self::ListBlobs,
            Method::GET => Self::Get,
            Method::PUT if headers.contains_key("x-aws-ec2-metadata-token-ttl-seconds") => {
                Self::Other
            }
            Method::PUT => Self::Put,
            Method::DELETE => Self::Delete,
            _ if has("delete") => Self::DeleteKeys,
            _ if has("comp=batch") || uri.path().ends_with("/batch/storage/v1") => Self::Batch,
            _ if has("uploads") => Self::BeginUpload,
            _ if pairs().any(|pair| pair.starts_with("uploadId=")) => Self::CompleteUpload,
            _ => Self::Other,
        }
    }

    /// Whether a 2xx reply says that the request, whose body was `sent`, has been carried out.
    pub fn is_answered(self, sent: &HttpRequestBody, head: &Parts, body: &str) -> bool {
        let is_empty = sent.content_length() == 0;
        let sent = || String::from_utf8_lossy(sent.as_bytes().map_or(&[], |bytes| bytes));
        match self {
            Self::Get | Self::Other => true,
            Self::Put => {
                matches!(head.status, StatusCode::OK | StatusCode::CREATED)
                    && is_marked(&head.headers)
                    && (is_empty || !is_of_nothing(&head.headers))
                    && body.trim().is_empty()
            }
            Self::Delete => {
                (head.status == StatusCode::NO_CONTENT || is_marked(&head.headers))
                    && body.trim().is_empty()
            }
            Self::List => {
                has_root(body, "ListBucketResult")
                    && (element(body, "IsTruncated").trim() == "false"
                        || !element(body, "NextContinuationToken").is_empty())
            }
            Self::ListBlobs => has_root(body, "EnumerationResults") && body.contains("<NextMarker"),
            Self::DeleteKeys => {
                has_root(body, "DeleteResult") && keys(&sent()).is_subset(&keys(body))
            }
            Self::Batch => {
                let parts = Vec::from_iter(body.split("\nHTTP/1.1 ").skip(1));
                // A missing container has a 404 too.
                let is_clear = |part: &&str| {
                    !part.starts_with("404")
                        || part.contains("BlobNotFound")
                        || part.contains("No such object")
                };
                parts.len() >= sent().matches("\nDELETE ").count() && parts.iter().all(is_clear)
            }
            Self::BeginUpload => has_root(body, "InitiateMultipartUploadResult"),
            Self::CompleteUpload => has_root(body, "CompleteMultipartUploadResult"),
        }
    }
}

/// Whether these are the headers of an empty object. A gateway may serve one from any bucket as its
/// page, with all the marks of a store.
fn is_of_nothing(headers: &HeaderMap) -> bool {
    OF_NOTHING.iter().any(|digest| tag(headers).starts_with(digest))
}

fn tag(headers: &HeaderMap) -> &str {
    headers.get(ETAG).and_then(|tag| tag.to_str().ok()).unwrap_or_default().trim_start_matches('"')
}

/// Whether a store made these headers. One with no header of its own at least has a digest for an
/// ETag, where a web server has a time and a length.
pub fn is_marked(headers: &HeaderMap) -> bool {
    let digits = tag(headers).bytes().take_while(u8::is_ascii_hexdigit).count();
    digits >= 32 || MARKS.iter().any(|mark| headers.contains_key(*mark))
}

/// Whether a 2xx reply to a get is an object. An error page may itself be kept in a store, so no
/// whole page is one. A range may be, as an import must be able to find out what a file is.
pub fn is_object(head: &Parts, is_ranged: bool) -> bool {
    let kind = head.headers.get(CONTENT_TYPE).filter(|_| head.status == StatusCode::OK);
    let is_page = kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html"));
    (is_ranged || head.status == StatusCode::OK)
        && is_marked(&head.headers)
        && head.headers.contains_key(LAST_MODIFIED)
        && !is_page
}

/// Azure's emulator says so, and not 416, of a range that starts at the object's very end. Like a
/// 416, it is believed only once the object's length bears it out.
pub fn is_empty_range(head: &Parts) -> bool {
    head.status == StatusCode::PARTIAL_CONTENT
        && head.headers.get(CONTENT_LENGTH).is_some_and(|length| length == "0")
}

/// Whether `xml` is one whole element of this name.
pub fn has_root(xml: &str, name: &str) -> bool {
    let mut xml = xml.trim_start_matches('\u{feff}').trim();
    if xml.starts_with("<?") {
        xml = xml.split_once("?>").map_or("", |(_, rest)| rest.trim_start());
    }
    let rest = xml.strip_prefix('<').and_then(|xml| xml.strip_prefix(name));
    rest.is_some_and(|rest| rest.starts_with(|c: char| c == '>' || c.is_whitespace()))
        && xml.ends_with(&format!("</{name}>"))
}

/// The text of the first element of this name, or nothing.
pub fn element<'a>(xml: &'a str, name: &str) -> &'a str {
    let rest = xml.split_once(&format!("<{name}>")).map_or("", |(_, rest)| rest);
    rest.split('<').next().unwrap_or_default()
}

pub fn unescaped(text: &str) -> String {
    quick_xml::escape::unescape(text).map_or(text.to_owned(), Into::into)
}

/// Some stores trim the keys that they echo.
fn keys(xml: &str) -> BTreeSet<String> {
    let key = |rest: &str| unescaped(rest.split('<').next().unwrap_or_default()).trim().to_owned();
    xml.split("<Key>").skip(1).map(key).collect()
}
