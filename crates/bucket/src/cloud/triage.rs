//! Tells a refusal from a passing failure, and a missing bucket from a missing key.
//!
//! `object_store` hides a reply's status and error code, so they are read on their way to it.

use async_trait::async_trait;
use http::StatusCode;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::raw_keys;
use crate::Failure;

const MISSING_KEY: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
/// Errors that come with a 4xx status, although the same request may work next time.
const PASSING: [&str; 7] = [
    "BadDigest",
    "IncompleteBody",
    "NoSuchUpload",
    "RequestTimeout",
    "SlowDown",
    "Throttling",
    "XAmzContentSHA256Mismatch",
];

/// Makes `object_store`'s usual HTTP client, with its replies passing through [`Triage`].
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Triage(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Triage(HttpClient);

#[async_trait]
impl HttpService for Triage {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = self.0.execute(request).await?;
        let status = response.status();
        if status.is_success() && is_listing {
            let (head, body) = response.into_parts();
            let listing = raw_keys::hide(&String::from_utf8_lossy(&body.bytes().await?));
            return Ok(HttpResponse::from_parts(head, listing.into()));
        }
        if status.is_success() || matches!(status.as_u16(), 304 | 409 | 412) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        let code = element(&text, "Code");
        if status == StatusCode::NOT_FOUND && (body.is_empty() || MISSING_KEY.contains(&code)) {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        // The rest of the body is left out, because it may quote the request's credentials.
        let (code, message) = (code.to_owned(), unescaped(element(&text, "Message")));
        Err(HttpError::new(HttpErrorKind::Unknown, BadReply { status, code, message }))
    }
}

fn element<'a>(xml: &'a str, name: &str) -> &'a str {
    let rest = xml.split_once(&format!("<{name}>")).map_or("", |(_, rest)| rest);
    rest.split('<').next().unwrap_or_default()
}

pub fn unescaped(text: &str) -> String {
    quick_xml::escape::unescape(text).map_or(text.to_owned(), Into::into)
}

#[derive(Debug, thiserror::Error)]
#[error("{}", format!("{status} {code} {message}").trim_end())]
struct BadReply {
    status: StatusCode,
    code: String,
    message: String,
}

impl BadReply {
    fn is_final(&self) -> bool {
        match self.status.as_u16() {
            408 | 425 | 429 | 499 => false,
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

/// Whether a get failed because its range starts past the object's end.
pub fn is_past_the_end(error: &object_store::Error) -> bool {
    bad_reply(error).is_some_and(|reply| reply.status == StatusCode::RANGE_NOT_SATISFIABLE)
}

/// Whatever is not a clear refusal counts as passing, since the request may have had its effect.
pub fn failure(error: object_store::Error) -> Failure {
    use object_store::Error::{NotFound, NotImplemented};
    match bad_reply(&error) {
        Some(reply) if reply.is_final() => Failure::Rejected(reply.to_string()),
        Some(reply) => Failure::Transient(reply.to_string()),
        None if matches!(error, NotFound { .. } | NotImplemented { .. }) => {
            Failure::Rejected(error.to_string())
        }
        None => {
            let root = causes(&error).last().map(ToString::to_string).unwrap_or_default();
            Failure::Transient(format!("{root} ({error})"))
        }
    }
}
