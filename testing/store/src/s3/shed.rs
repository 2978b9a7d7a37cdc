//! Turning requests away under overload, before their signatures and bodies have cost anything.

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode};
use percent_encoding::percent_decode_str;

use crate::cloud::{Count, Kind, Verb};
use crate::node::Node;

const SLOW_DOWN: &str = concat!(
    r#"<?xml version="1.0" encoding="UTF-8"?>"#,
    "<Error><Code>SlowDown</Code><Message>This node has too much to do.</Message></Error>"
);

/// The reply, if the node has no room for the request.
pub fn shed(node: &Node, request: &Request<s3s::Body>) -> Option<Response<s3s::Body>> {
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
    let mut response = Response::new(Bytes::from_static(SLOW_DOWN.as_bytes()).into());
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    Some(response)
}
