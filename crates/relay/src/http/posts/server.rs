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

use super::OBEYS;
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
) -> Result<(StatusCode, Bytes), StatusCode> {
    let ticket = bearer(&headers).and_then(|it| hex::decode(it).ok()).unwrap_or_default();
    let exchange = service.accept(&ticket, endpoint.path()).ok_or(StatusCode::UNAUTHORIZED)?;
    let caller = Caller::new(service, exchange.peer(), headers.contains_key(OBEYS));
    let answer = answer(&caller, &exchange, endpoint, body).await?;
    let status = if answer.is_empty() { StatusCode::FORBIDDEN } else { StatusCode::OK };
    let sealed = caller.seal_in_turn(endpoint, answer, |answer| exchange.seal(answer)).await;
    Ok((status, sealed.ok_or(StatusCode::INTERNAL_SERVER_ERROR)?))
}

async fn answer(
    caller: &Caller,
    exchange: &Exchange,
    endpoint: Endpoint,
    body: Body,
) -> Result<Bytes, StatusCode> {
    let mut room = None;
    if endpoint == Endpoint::Call {
        if let Err(refusal) = caller.check_pass().await {
            return Ok(refusal);
        }
        let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(LARGEST_MESSAGE as u64);
        room = caller.reserve(bytes as usize);
        if room.is_none() {
            // A caller that is cut off while it sends would take the relay for dead.
            let _ = timeout(UPLOAD_TIMEOUT, body.into_data_stream().count()).await;
            return Ok(caller.turn_away());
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
