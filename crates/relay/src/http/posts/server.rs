//! The relay's end of a post.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use futures::StreamExt;
use ledgerline_serve::bearer;
use tokio::time::timeout;

use crate::http::seal::Exchange;
use crate::http::service::{Caller, Service};
use crate::http::{Endpoint, LARGEST_MESSAGE, UPLOAD_TIMEOUT};

pub fn routes() -> Router<Arc<Service>> {
    let endpoints = [Endpoint::Call, Endpoint::Reader, Endpoint::Ping, Endpoint::News];
    endpoints.into_iter().fold(Router::new(), |routes, endpoint| {
        let handler = move |State(service), headers, body| handle(service, endpoint, headers, body);
        routes.route(endpoint.path(), post(handler))
    })
}

/// A sealed answer, or a bare status, which a caller takes for no answer at all.
async fn handle(
    service: Arc<Service>,
    endpoint: Endpoint,
    headers: HeaderMap,
    body: Body,
) -> Result<Bytes, StatusCode> {
    let ticket = bearer(&headers).and_then(|it| hex::decode(it).ok()).unwrap_or_default();
    let exchange = service.accept(&ticket, endpoint.path()).ok_or(StatusCode::UNAUTHORIZED)?;
    let caller = Caller::new(service, exchange.peer());
    let answer = answer(&caller, &exchange, endpoint, body).await?;
    let sealed = caller.seal_in_turn(endpoint, answer, |answer| exchange.seal(answer)).await;
    sealed.ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn answer(
    caller: &Caller,
    exchange: &Exchange,
    endpoint: Endpoint,
    body: Body,
) -> Result<Bytes, StatusCode> {
    let mut room = None;
    if endpoint == Endpoint::Call {
        let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(LARGEST_MESSAGE as u64);
        match caller.reserve(bytes as usize) {
            Ok(reserved) => room = Some(reserved),
            Err(refusal) => {
                // A caller that is cut off while it sends would take the relay for dead.
                let _ = timeout(UPLOAD_TIMEOUT, body.into_data_stream().count()).await;
                return Ok(refusal);
            }
        }
    }
    let call = match endpoint {
        Endpoint::Ping => Bytes::new(),
        _ => receive(exchange, body, endpoint.largest()).await?,
    };
    caller.answer(endpoint, call, room).await.ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

async fn receive(exchange: &Exchange, body: Body, most: usize) -> Result<Bytes, StatusCode> {
    let sealed = timeout(UPLOAD_TIMEOUT, to_bytes(body, most)).await;
    let sealed = sealed.map_err(|_| StatusCode::REQUEST_TIMEOUT)?;
    let sealed = sealed.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
    exchange.open(sealed.into()).ok_or(StatusCode::BAD_REQUEST)
}
