//! OneLake has Azure's API but for its batches, and `object_store` deletes in no other way there.
//!
//! Each part of a batch is a whole request with its own signature, so it can be sent by itself.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::CONTENT_TYPE;
use http::response::Parts;
use http::{Request, Response, StatusCode, Uri};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpRequestBody};

use super::proof::{element, is_marked};
use super::transport::{Fallible, Transport};

const AT_ONCE: usize = 32;

/// Sends the parts of a batch singly, and gives the reply that the batch would have had.
pub async fn send_apart(
    transport: &Transport,
    batch: &Uri,
    body: &HttpRequestBody,
) -> Result<(Parts, Bytes), HttpError> {
    let failed = |error| HttpError::new_boxed(HttpErrorKind::Unknown, error);
    let body = String::from_utf8_lossy(body.as_bytes().map_or(&[], |bytes| bytes));
    let parts = body.split("\nDELETE ").skip(1).map(|part| request(batch, part));
    let parts = parts.collect::<Fallible<Vec<_>>>().map_err(failed)?;
    let replies = stream::iter(parts).map(|part| transport.send(part)).buffered(AT_ONCE);
    let mut all = String::new();
    for (id, (head, body)) in replies.try_collect::<Vec<_>>().await?.into_iter().enumerate() {
        let is_unproven = head.status.is_success() && !is_marked(&head.headers);
        let status = if is_unproven { StatusCode::BAD_GATEWAY } else { head.status };
        let text = String::from_utf8_lossy(&body);
        let code = head.headers.get("x-ms-error-code").and_then(|it| it.to_str().ok());
        all += &format!(
            "--part\r\nContent-Type: application/http\r\nContent-ID: {id}\r\n\r\n\
             HTTP/1.1 {status}\r\nx-ms-error-code: {}\r\n\r\n\r\n",
            code.unwrap_or(element(&text, "Code"))
        );
    }
    let reply = Response::builder().header(CONTENT_TYPE, "multipart/mixed; boundary=part");
    let reply = reply.body(Bytes::from(all + "--part--\r\n"));
    Ok(reply.map_err(|error| failed(error.into()))?.into_parts())
}

/// `part` begins after its method.
fn request(batch: &Uri, part: &str) -> Fallible<HttpRequest> {
    let mut lines = part.lines().take_while(|line| !line.is_empty());
    let target = lines.next().and_then(|line| line.split(' ').next()).unwrap_or_default();
    // The batch goes to the container. A part's path may leave out what the endpoint has before that.
    let container = batch.path().trim_end_matches('/');
    let before = container.rsplit_once('/').filter(|_| !target.starts_with(container));
    let mut uri = batch.clone().into_parts();
    uri.path_and_query = Some(format!("{}{target}", before.map_or("", |it| it.0)).parse()?);
    let headers = lines.filter_map(|line| line.split_once(": "));
    let request = Request::delete(Uri::from_parts(uri)?);
    let request = headers.fold(request, |request, (name, value)| request.header(name, value));
    Ok(request.body(HttpRequestBody::empty())?)
}
