//! S3's gets and puts, signed here. They are nearly all of a lake's requests, and `object_store` spends
//! more CPU on one than the network does. See journal/buckets.md.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::{digest, hmac};
use bytes::Bytes;
use chrono::{DateTime, Datelike, Timelike};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, ETAG, LAST_MODIFIED};
use http::{HeaderName, HeaderValue, Method, StatusCode};
use ledgerline_format::Time;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpResponse};
use object_store::path::Path;
use object_store::{Error, Result};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use url::Url;

use super::pool::host_of;
use super::triage::AnObject;
use super::{NO_OBJECT, unproven};
use crate::progress::Progress;
use crate::{Env, Object};

const ENCODED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');
const OF_NOTHING: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

pub struct S3 {
    http: HttpClient,
    /// The bucket's URL, and where its path begins. It ends in a slash.
    base: (String, usize),
    host: String,
    region: String,
    /// None if requests go unsigned.
    credentials: Option<AwsCredentialProvider>,
    env: Env,
    key: Mutex<Option<Arc<DayKey>>>,
}

/// What signs all of one day's requests.
struct DayKey {
    credential: Arc<AwsCredential>,
    /// It begins with the day.
    scope: String,
    key: hmac::Key,
}

impl S3 {
    pub fn new(
        http: HttpClient,
        bucket: &Url,
        region: String,
        credentials: Option<AwsCredentialProvider>,
    ) -> Self {
        let origin = bucket.origin().ascii_serialization();
        let base = (format!("{origin}{}/", bucket.path().trim_end_matches('/')), origin.len());
        let (host, env, key) = (host_of(bucket).to_owned(), Env::system(), Mutex::default());
        Self { http, base, host, region, credentials, env, key }
    }

    /// Also gives the length of the whole object. A range must not be empty.
    pub async fn get(&self, path: &Path, range: Option<Range<u64>>) -> Result<(Object, u64)> {
        let asked = range.as_ref().map(|range| format!("bytes={}-{}", range.start, range.end - 1));
        let header = asked.as_deref().map(|asked| ("range", asked));
        let (head, body) = self.send(Method::GET, path, header, Bytes::new()).await?.into_parts();
        let modified = modified(&head)?;
        let text = |name| head.headers.get(name)?.to_str().ok();
        let lengths = match range {
            None => text(CONTENT_LENGTH).and_then(|it| it.parse().ok()).map(|all| (all, all)),
            Some(_) if head.status != StatusCode::PARTIAL_CONTENT => None,
            Some(range) => text(CONTENT_RANGE).and_then(|sent| lengths_of(sent, range)),
        };
        let bytes = body.bytes().await.map_err(failed)?;
        let lengths = lengths.filter(|(sent, _)| *sent == bytes.len() as u64);
        let (_, all) = lengths.ok_or_else(|| unproven("the reply has not the bytes asked for"))?;
        Ok((Object { bytes, modified }, all))
    }

    pub async fn put(&self, path: &Path, bytes: Bytes, if_absent: bool) -> Result<()> {
        let header = if_absent.then_some(("if-none-match", "*"));
        let reply = self.send(Method::PUT, path, header, bytes).await?;
        reply.headers().get(ETAG).map(drop).ok_or_else(|| unproven("the reply has no ETag"))
    }

    /// `header` must sort between `host` and `x-amz-`.
    async fn send(
        &self,
        method: Method,
        path: &Path,
        header: Option<(&'static str, &str)>,
        body: Bytes,
    ) -> Result<HttpResponse> {
        let mut url = String::with_capacity(self.base.0.len() + path.as_ref().len() + 16);
        url.push_str(&self.base.0);
        url.extend(utf8_percent_encode(path.as_ref(), ENCODED));
        let mut request = HttpRequest::new(body.into());
        request.headers_mut().reserve(8);
        if method == Method::PUT && request.body().is_empty() {
            request.headers_mut().insert(CONTENT_LENGTH, 0.into());
        }
        *request.method_mut() = method;
        match &self.credentials {
            Some(provider) => self.sign(
                &mut request,
                &url[self.base.1..],
                header,
                provider.get_credential().await?,
            )?,
            None => header.into_iter().try_for_each(|header| set(&mut request, header))?,
        }
        *request.uri_mut() = url.try_into().map_err(failed)?;
        self.http.execute(request).await.map_err(failed)
    }

    /// Signature Version 4.
    fn sign(
        &self,
        request: &mut HttpRequest,
        path: &str,
        header: Option<(&'static str, &str)>,
        credential: Arc<AwsCredential>,
    ) -> Result<()> {
        let (now, mut payload) = (timestamp(self.env.now()), [0; 64]);
        let payload = match request.body().as_bytes().filter(|body| !body.is_empty()) {
            Some(body) => hex(&Progress::current().digest(body, sha256), &mut payload),
            None => OF_NOTHING,
        };
        let key = self.day_key(credential, &now[..8]);
        let token = key.credential.token.as_deref().map(|token| ("x-amz-security-token", token));
        let headers =
            [header, Some(("x-amz-content-sha256", payload)), Some(("x-amz-date", &now)), token];
        let (mut text, mut names) = (String::with_capacity(512), String::with_capacity(96));
        text.extend([request.method().as_str(), "\n", path, "\n\nhost:", &self.host, "\n"]);
        names.push_str("host");
        for (name, value) in headers.into_iter().flatten() {
            set(request, (name, value))?;
            text.extend([name, ":", value.trim(), "\n"]);
            names.extend([";", name]);
        }
        text.extend(["\n", &names, "\n", payload]);
        let (canonical, digits) = (sha256(text.as_bytes()), &mut [0; 64]);
        text.clear();
        text.extend(["AWS4-HMAC-SHA256\n", &now, "\n", &key.scope, "\n", hex(&canonical, digits)]);
        let signature = hmac::sign(&key.key, text.as_bytes());
        text.clear();
        text.extend(["AWS4-HMAC-SHA256 Credential=", &key.credential.key_id, "/", &key.scope]);
        text.extend([", SignedHeaders=", &names, ", Signature=", hex(signature.as_ref(), digits)]);
        request.headers_mut().insert(AUTHORIZATION, text.try_into().map_err(failed)?);
        Ok(())
    }

    fn day_key(&self, credential: Arc<AwsCredential>, day: &str) -> Arc<DayKey> {
        let mut known = self.key.lock();
        known.take_if(|it| !Arc::ptr_eq(&it.credential, &credential) || !it.scope.starts_with(day));
        let derive = || {
            let scope = format!("{day}/{}/s3/aws4_request", self.region);
            let key_of = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
            let first = key_of(format!("AWS4{}", credential.secret_key).as_bytes());
            let next = |key, part: &str| key_of(hmac::sign(&key, part.as_bytes()).as_ref());
            let key = [day, &self.region, "s3", "aws4_request"].into_iter().fold(first, next);
            Arc::new(DayKey { credential, scope, key })
        };
        known.get_or_insert_with(derive).clone()
    }
}

/// The date of the object in a reply to a get, unless that is no object of the store.
pub fn modified(head: &http::response::Parts) -> Result<Time> {
    head.extensions.get::<AnObject>().ok_or_else(|| unproven(NO_OBJECT))?;
    let text = head.headers.get(LAST_MODIFIED).and_then(|it| it.to_str().ok());
    let date = text.and_then(|it| DateTime::parse_from_rfc2822(it).ok());
    Ok(Time(date.ok_or_else(|| unproven("the object's date cannot be read"))?.timestamp_micros()))
}

/// The lengths of a part and of its object, if its `Content-Range` says that it is the one asked for.
fn lengths_of(sent: &str, asked: Range<u64>) -> Option<(u64, u64)> {
    let (range, all) = sent.trim().strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    let [first, last, all] = [first, last, all].map(|number| number.parse::<u64>().ok());
    let (sent, all) = (first?..last?.checked_add(1)?, all?);
    (!sent.is_empty() && sent == (asked.start..asked.end.min(all)))
        .then(|| (sent.end - sent.start, all))
}

fn set(request: &mut HttpRequest, (name, value): (&'static str, &str)) -> Result<()> {
    let value = HeaderValue::from_str(value).map_err(failed)?;
    request.headers_mut().insert(HeaderName::from_static(name), value);
    Ok(())
}

fn timestamp(now: Time) -> String {
    let (now, mut text) = (DateTime::from_timestamp_micros(now.0), String::with_capacity(16));
    let now = now.unwrap_or_default().naive_utc();
    let day = now.year().unsigned_abs() * 10_000 + now.month() * 100 + now.day();
    let _ =
        write!(text, "{day:08}T{:06}Z", now.hour() * 10_000 + now.minute() * 100 + now.second());
    text
}

fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().unwrap_or_default()
}

fn hex<'a>(digest: &[u8], digits: &'a mut [u8; 64]) -> &'a str {
    hex::encode_to_slice(digest, digits)
        .ok()
        .and_then(|()| str::from_utf8(digits).ok())
        .unwrap_or("")
}

fn failed(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "S3", source: error.into() }
}
