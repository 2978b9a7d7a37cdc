//! Turning requests away before their signatures and bodies have cost anything.

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode};
use percent_encoding::percent_decode_str;

use super::offered::is_form;
use crate::cloud::{Count, Kind, Verb};
use crate::node::Node;

/// The reply, if s3s must not see the request, or the node has no room for it.
pub fn turn_away(node: &Node, request: &Request<s3s::Body>) -> Option<Response<s3s::Body>> {
    if is_form(request) {
        let why = "This store takes no uploads from forms.";
        return Some(refusal(StatusCode::NOT_IMPLEMENTED, "NotImplemented", why));
    }
    if node.identity().is_contested() {
        let why = "Two stores claim this address. Stop the one that is not wanted.";
        return Some(refusal(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", why));
    }
    let path = percent_decode_str(request.uri().path().trim_start_matches('/')).decode_utf8_lossy();
    let names_key = path.split_once('/').is_some_and(|(_, key)| !key.is_empty());
    let (verb, backlog) = match *request.method() {
        Method::GET if names_key => (Verb::Get, &node.routes.reads),
        Method::GET => (Verb::List, &node.routes.reads),
        Method::HEAD => (Verb::Head, &node.routes.reads),
        Method::PUT | Method::POST if names_key => (Verb::Put, &node.routes.writes),
        _ => (Verb::Delete, &node.routes.writes),
    };
    if backlog.has_room(node.routes.founding.shard_of(&path)) {
        return None;
    }
    node.counters.add(Count { verb, kind: Kind::of(&path), status: 503, requests: 1, bytes: 0 });
    Some(refusal(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "This node has too much to do."))
}

pub(super) fn refusal(status: StatusCode, code: &str, message: &str) -> Response<s3s::Body> {
    let head = r#"<?xml version="1.0" encoding="UTF-8"?><Error><Code>"#;
    let body = [head, code, "</Code><Message>", message, "</Message></Error>"].concat();
    let mut response = Response::new(Bytes::from(body).into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}
