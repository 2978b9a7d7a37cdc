//! Notes the date on each reply, which `object_store` does not pass on.

use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use ledgerline_format::Time;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;

/// The date on the last reply that had one. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LastDate(Arc<Mutex<Option<Time>>>);

impl LastDate {
    pub fn get(&self) -> Option<Time> {
        *self.0.lock()
    }
}

/// A connector, or its client, that keeps a [`LastDate`] up to date.
#[derive(Debug)]
pub struct Dated<T>(pub T, pub LastDate);

impl<T: HttpConnector> HttpConnector for Dated<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Dated(self.0.connect(options)?, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for Dated<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.execute(request).await;
        let header = match &response {
            Ok(response) => response.headers().get(http::header::DATE),
            Err(error) => super::triage::date_of_refusal(error),
        };
        if let Some(date) = header.and_then(parse) {
            *self.1.0.lock() = Some(date);
        }
        response
    }
}

fn parse(header: &http::HeaderValue) -> Option<Time> {
    let date = httpdate::parse_http_date(header.to_str().ok()?).ok()?;
    Some(Time(0) + date.duration_since(SystemTime::UNIX_EPOCH).ok()?)
}
