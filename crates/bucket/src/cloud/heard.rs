//! Notes the date and the sender of each reply, which `object_store` does not pass on.

use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use async_trait::async_trait;
use http::HeaderValue;
use ledgerline_format::Time;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;

use super::credentials::Renewed;
use super::signatures::PURPOSE;

/// How the test store begins the header `Server`. The rest tells one cluster from another.
const TEST_STORE: &[u8] = b"ledgerline-store/";

/// What replies have told of the store. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Heard(Arc<Mutex<Told>>, Arc<OnceLock<String>>, Arc<OnceLock<Arc<Renewed>>>);

#[derive(Debug, Default)]
struct Told {
    date: Option<Time>,
    is_minio: bool,
    store: Option<HeaderValue>,
}

impl Heard {
    /// From now on these credentials are told when the store refuses them.
    pub fn tell(&self, credentials: Arc<Renewed>) {
        self.2.get_or_init(|| credentials);
    }

    /// The date on the last reply that had one.
    pub fn date(&self) -> Option<Time> {
        self.0.lock().date
    }

    /// The bucket's region, if a request has been refused for naming another.
    pub fn region(&self) -> Option<&str> {
        self.1.get().map(String::as_str)
    }

    /// The header `Server`, if that has named one store, in which a bucket is the same for every key.
    pub fn store(&self) -> Option<HeaderValue> {
        self.0.lock().store.clone()
    }

    /// Whether any reply came from MinIO.
    pub fn is_minio(&self) -> bool {
        self.0.lock().is_minio
    }
}

/// A connector, or its client, that keeps a [`Heard`] up to date.
#[derive(Debug)]
pub struct Listening<T>(pub T, pub Heard);

impl<T: HttpConnector> HttpConnector for Listening<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Listening(self.0.connect(options)?, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for Listening<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // A voucher's reply tells of its signer's keys, region and store.
        if request.headers().contains_key(PURPOSE) {
            return self.0.execute(request).await;
        }
        let response = self.0.execute(request).await;
        if let Some(region) = response.as_ref().err().and_then(super::triage::region_of_refusal) {
            self.1.1.get_or_init(|| region.to_owned());
        }
        if let Some(blames_keys) = response.as_ref().err().and_then(super::triage::blames_keys) {
            self.1.2.get().inspect(|credentials| credentials.note_refusal(blames_keys));
        }
        let headers = match &response {
            Ok(response) => Some(response.headers()),
            Err(error) => super::triage::headers_of_refusal(error),
        };
        if let Some(headers) = headers {
            let date = headers.get(http::header::DATE).and_then(parse);
            let is_minio = super::minio::has_sent(headers);
            let server = headers.get(http::header::SERVER);
            let store = server.filter(|it| it.as_bytes().starts_with(TEST_STORE));
            let mut told = self.1.0.lock();
            (told.date, told.is_minio) = (date.or(told.date), is_minio || told.is_minio);
            if store.is_some() && store != told.store.as_ref() {
                // A copy, which holds on to no buffer of the connection.
                told.store = store.and_then(|it| HeaderValue::from_bytes(it.as_bytes()).ok());
            }
        }
        response
    }
}

fn parse(header: &HeaderValue) -> Option<Time> {
    let date = httpdate::parse_http_date(header.to_str().ok()?).ok()?;
    Some(Time(0) + date.duration_since(SystemTime::UNIX_EPOCH).ok()?)
}
