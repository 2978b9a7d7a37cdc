//! An HTTP client with exactly one connection.
//!
//! A pool opens another whenever a request comes before the last one's connection is back in it.
//! Under overload that nearly doubles their number, and the load runs out of descriptors.

use std::error::Error;

use async_trait::async_trait;
use http_body_util::BodyExt;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::HOST;
use hyper_util::rt::TokioIo;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use tokio::net::TcpStream;
use tokio::sync::Mutex;

/// Opened by the first request, and again if the server has closed it.
#[derive(Debug, Default)]
pub struct Connection(Mutex<Option<SendRequest<HttpRequestBody>>>);

impl Connection {
    async fn send(
        &self,
        request: HttpRequest,
    ) -> Result<HttpResponse, Box<dyn Error + Send + Sync>> {
        let (mut head, body) = request.into_parts();
        let address = head.uri.authority().ok_or("no host")?.as_str();
        head.headers.insert(HOST, address.parse()?);
        let mut open = self.0.lock().await;
        if let Some(sender) = &mut *open
            && sender.ready().await.is_err()
        {
            *open = None;
        }
        let sender = match &mut *open {
            Some(sender) => sender,
            None => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                open.insert(sender)
            }
        };
        head.uri = head.uri.path_and_query().ok_or("no path")?.clone().into();
        let response = sender.send_request(HttpRequest::from_parts(head, body)).await?;
        let (head, body) = response.into_parts();
        Ok(HttpResponse::from_parts(head, body.collect().await?.to_bytes().into()))
    }
}

#[async_trait]
impl HttpService for Connection {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let failed = |error| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error));
        self.send(request).await.map_err(failed)
    }
}

impl HttpConnector for Connection {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Self::default()))
    }
}
