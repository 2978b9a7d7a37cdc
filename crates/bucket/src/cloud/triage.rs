//! Tells the store's answers from everything else, a refusal from a passing failure, and a missing
//! bucket from a missing key.
//!
//! `object_store` hides a reply's status and error code, and takes nearly any 2xx or 404 at its
//! word. So replies are judged on their way to it.

use async_trait::async_trait;
use http::{HeaderMap, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};

use super::proof::{self, Asked, element, unescaped};
use super::transport::Transport;
use super::{batches, raw_keys};
use crate::{Creation, Failure};

const MISSING_KEY: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
/// Azure accepts a batch all the same, and says this in each part of its reply.
const NO_CONTAINER: &str = "ContainerNotFound";
/// How S3 and its likes, and Azure, refuse one key of a batch of deletes.
const KEY_REFUSED: [&str; 10] = [
    "AccessDenied",
    "AccountProblem",
    "AllAccessDisabled",
    "InvalidArgument",
    "InvalidRequest",
    "MethodNotAllowed",
    "400",
    "401",
    "403",
    "409",
];
/// How stores ask for fewer requests, whatever the status. A batch of Azure's or Google's gives only that.
const THROTTLING: [&str; 5] = ["SlowDown", "ServerBusy", "RequestLimitExceeded", "429", "503"];
/// How S3 says that a bucket is in another region than the one that a request was signed for.
const ELSEWHERE: [&str; 4] = [
    "AuthorizationHeaderMalformed",
    "IllegalLocationConstraintException",
    "PermanentRedirect",
    "TemporaryRedirect",
];
/// How S3 and its likes say that keys have ended, or been withdrawn.
const BAD_KEYS: [&str; 5] = [
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidToken",
    "SignatureDoesNotMatch",
    "TokenRefreshRequired",
];
/// Other errors that come with a 4xx status, although the same request may work next time.
const PASSING: [&str; 5] =
    ["BadDigest", "IncompleteBody", "NoSuchUpload", "RequestTimeout", "XAmzContentSHA256Mismatch"];

/// Comes with a reply that may be taken for an object. It is left to the reader to ask for, since
/// credentials are got with the same client.
#[derive(Clone)]
pub struct AnObject;

#[derive(Debug)]
pub struct Triage(pub Transport);

#[async_trait]
impl HttpService for Triage {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Asked::by(&request);
        let sent = request.body().clone();
        let is_ranged = request.headers().contains_key(http::header::RANGE);
        let batch = (asked == Asked::Batch).then(|| request.uri().clone());
        let (mut head, mut body) = self.0.send(request).await?;
        if let Some(batch) = batch.filter(|it| it.query().is_some())
            && head.status == StatusCode::BAD_REQUEST
        {
            (head, body) = Box::pin(batches::send_apart(&self.0, &batch, &sent)).await?;
        }
        if is_ranged && proof::is_empty_range(&head) {
            head.status = StatusCode::RANGE_NOT_SATISFIABLE;
        }
        let (status, is_marked) = (head.status, proof::is_marked(&head.headers));
        if status.is_success() && asked == Asked::Get {
            if proof::is_object(&head, is_ranged) {
                head.extensions.insert(AnObject);
            }
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        let text = String::from_utf8_lossy(&body);
        if status.is_success() && asked.is_answered(&sent, &head, &text) {
            let body = if asked == Asked::List { raw_keys::hide(&text).into() } else { body };
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        // The rest of the body is left out, because it may quote the request's credentials.
        let error =
            if proof::has_root(&text, "Error") || asked == Asked::Other { &text } else { "" };
        let (status, code) = match asked {
            Asked::Batch if text.contains(NO_CONTAINER) => (StatusCode::NOT_FOUND, NO_CONTAINER),
            _ => (status, element(error, "Code")),
        };
        let code = code.to_owned();
        let mut message = match element(error, "Message") {
            "" if code.is_empty() => in_json(&body)
                .unwrap_or_else(|| "from something other than the store, it seems".to_owned()),
            message => unescaped(message),
        };
        let region = head.headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok());
        let region = region.unwrap_or(element(error, "Region"));
        // It becomes part of a host's name.
        let is_a_name = region.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        let region = (ELSEWHERE.contains(&&*code) && is_a_name && !region.is_empty())
            .then(|| region.to_owned());
        message.extend(region.iter().map(|it| format!(" (the bucket is in the region {it})")));
        let reply =
            BadReply { asked, status, is_marked, headers: head.headers, code, message, region };
        Err(HttpError::new(HttpErrorKind::Unknown, reply))
    }
}

/// What a token service says, in the form of OAuth or of Google's and Azure's own services.
fn in_json(body: &[u8]) -> Option<String> {
    let json: serde_json::Value = serde_json::from_slice(body).ok()?;
    let error = &json["error"];
    let parts = [error, &error["code"], &error["message"], &json["error_description"]];
    let parts = Vec::from_iter(parts.into_iter().filter_map(|it| it.as_str()?.lines().next()));
    (!parts.is_empty()).then(|| parts.join(": "))
}

/// AWS has many codes with these words, such as KMS's `ThrottlingException`.
fn is_throttling(code: &str) -> bool {
    THROTTLING.contains(&code) || code.contains("Throttl") || code.starts_with("TooManyRequests")
}

#[derive(Debug, thiserror::Error)]
#[error("{}", format!("{status} {code} {message}").replace("  ", " ").trim_end())]
struct BadReply {
    asked: Asked,
    status: StatusCode,
    is_marked: bool,
    headers: HeaderMap,
    code: String,
    message: String,
    /// Where the bucket is, if that is why.
    region: Option<String>,
}

impl BadReply {
    fn failure(&self) -> Failure {
        let is_throttling = is_throttling(self.status.as_str()) || is_throttling(&self.code);
        match self.status {
            StatusCode::TOO_MANY_REQUESTS if self.asked == Asked::Put => {
                Failure::TooOften(self.to_string())
            }
            _ if is_throttling => Failure::Throttled(self.to_string()),
            _ if self.is_final() => Failure::Rejected(self.to_string()),
            _ => Failure::Transient(self.to_string()),
        }
    }

    fn is_final(&self) -> bool {
        match self.status.as_u16() {
            408 | 409 | 412 | 416 | 425 | 499 => false,
            // This is how a gateway says that it has no way to the store for now.
            300..=399 | 404 if self.code.is_empty() => false,
            300..=499 | 501 => !PASSING.contains(&self.code.as_str()),
            _ => false,
        }
    }
}

type Cause<'a> = &'a (dyn std::error::Error + 'static);

fn causes(error: &object_store::Error) -> impl Iterator<Item = Cause<'_>> {
    std::iter::successors(Some(error as Cause), |error| error.source())
}

fn bad_reply(error: &object_store::Error) -> Option<&BadReply> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

/// The headers of an error that the store itself sent, as it does for a missing key.
pub fn headers_of_refusal(error: &HttpError) -> Option<&HeaderMap> {
    let reply: &BadReply = std::error::Error::source(error)?.downcast_ref()?;
    (!reply.code.is_empty()).then_some(&reply.headers)
}

/// The region that a bucket is in, if the store refused a request because it was for another.
pub fn region_of_refusal(error: &HttpError) -> Option<&str> {
    std::error::Error::source(error)?.downcast_ref::<BadReply>()?.region.as_deref()
}

/// If the store refused a request's sender, whether it blamed the keys and not their rights.
pub fn blames_keys(error: &HttpError) -> Option<bool> {
    let reply: &BadReply = std::error::Error::source(error)?.downcast_ref()?;
    let blames = BAD_KEYS.contains(&reply.code.as_str());
    (blames || matches!(reply.status.as_u16(), 401 | 403)).then_some(blames)
}

/// Whether the store said that there is no such key.
pub fn is_missing(error: &object_store::Error) -> bool {
    // Azure with a hierarchical namespace has answered for a folder of that name.
    if let object_store::Error::NotFound { source, .. } = error
        && source.to_string().starts_with("Not a file")
    {
        return true;
    }
    bad_reply(error).is_some_and(|reply| {
        matches!(reply.asked, Asked::Get | Asked::Delete)
            && reply.status == StatusCode::NOT_FOUND
            && MISSING_KEY.contains(&reply.code.as_str())
    })
}

/// What a put-if-absent that met another write shows of its key.
pub fn turned_away(error: &object_store::Error) -> Option<Creation> {
    let reply = bad_reply(error).filter(|reply| reply.asked == Asked::Put)?;
    match (reply.status.as_u16(), reply.code.as_str()) {
        (412, "PreconditionFailed" | "ConditionNotMet") | (409, "BlobAlreadyExists") => {
            Some(Creation::Contested)
        }
        // It has no body in which to say more.
        (304, _) if reply.is_marked => Some(Creation::Contested),
        (304 | 409 | 412, _) => Some(Creation::Overlapped),
        _ => None,
    }
}

/// Whether a get failed because its range starts past the object's end.
pub fn is_past_the_end(error: &object_store::Error) -> bool {
    bad_reply(error).is_some_and(|reply| reply.status == StatusCode::RANGE_NOT_SATISFIABLE)
}

/// Whether a put lacked the checksum that Object Lock needs. Only the message tells.
pub fn wants_checksum(error: &object_store::Error) -> bool {
    bad_reply(error).is_some_and(|reply| {
        let message = reply.message.to_ascii_lowercase();
        reply.status == StatusCode::BAD_REQUEST
            && matches!(reply.code.as_str(), "InvalidRequest" | "MissingContentMD5")
            && (message.contains("checksum") || message.contains("content-md5"))
    })
}

pub fn is_not_implemented(error: &object_store::Error) -> bool {
    bad_reply(error).is_some_and(|reply| reply.code == "NotImplemented")
}

/// What a batch of deletes says of one key.
pub enum Deletion {
    /// The key was not there.
    Needless,
    Failed(Failure),
}

/// None if the error is about a whole request. `object_store` shows a key's code only in its text.
pub fn deletion(error: &object_store::Error) -> Option<Deletion> {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    let text = error.to_string();
    let failure = match error {
        _ if bad_reply(error).is_some() => return is_missing(error).then_some(Deletion::Needless),
        PermissionDenied { .. } | Unauthenticated { .. } => Failure::Rejected,
        _ if text.contains("Bulk delete failed for ") => Failure::Transient,
        _ => match text.strip_suffix(')')?.rsplit_once("(code: ")?.1 {
            code if MISSING_KEY.contains(&code) => return Some(Deletion::Needless),
            code if KEY_REFUSED.contains(&code) => Failure::Rejected,
            code if is_throttling(code) => Failure::Throttled,
            _ => Failure::Transient,
        },
    };
    Some(Deletion::Failed(failure(text)))
}

/// Whatever is not a clear refusal counts as passing, since the request may have had its effect.
pub fn failure(error: object_store::Error) -> Failure {
    use object_store::Error::{NotFound, NotImplemented};
    if let Some(of_credentials) = causes(&error).find_map(|it| it.downcast_ref::<Failure>()) {
        return of_credentials.clone();
    }
    match bad_reply(&error) {
        Some(reply) => reply.failure(),
        None if matches!(error, NotFound { .. } | NotImplemented { .. }) => {
            Failure::Rejected(error.to_string())
        }
        None => {
            let root = causes(&error).last().map(ToString::to_string).unwrap_or_default();
            // The error of TLS lies within one of I/O, which hides it from `causes`.
            Failure::Transient(match root.starts_with("invalid peer certificate") {
                true => format!(
                    "{root}. If a private authority signed it, name that authority's certificate \
                     in SSL_CERT_FILE or AWS_CA_BUNDLE"
                ),
                false => format!("{root} ({error})"),
            })
        }
    }
}
