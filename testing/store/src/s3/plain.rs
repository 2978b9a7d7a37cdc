//! The plainest gets, answered without s3s. They are most of a lake's requests.
//!
//! Only a request that is beyond doubt is taken here. Any other goes to s3s, and so does every
//! refusal of a key or a signature. See `journal/store-requests.md`.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hmac::{Hmac, KeyInit, Mac};
use hyper::header::{self, HeaderMap};
use hyper::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use s3s::dto::Range;
use s3s::{Body, S3Error, S3Result};
use sha2::{Digest, Sha256};

use super::access::Access;
use super::call::Call;
use super::objects::{self, Found};
use super::shed::refusal;
use crate::cloud::Verb;
use crate::node::Node;
use crate::server::Caller;

const OF_NOTHING: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
/// Well within what s3s allows.
const SKEW: Duration = Duration::from_secs(300);
const LONGEST_KEY_BYTES: usize = 1024;

/// A get that was begun here, and that s3s is to finish with the same fate.
#[derive(Clone)]
pub struct Begun(pub Arc<Mutex<Option<Call>>>);

/// Gives none if the request is for s3s.
pub async fn get(
    node: &Arc<Node>,
    access: &Access,
    caller: &Caller,
    request: &mut Request<Body>,
) -> Option<S3Result<Response<Body>>> {
    let (bucket, key, range) = admit(access, request, SystemTime::now())?;
    caller.recognise();
    let mut call = Call::new(node, Verb::Get, bucket, key, 1);
    let reply = match objects::find(&call, range).await {
        Ok(Some(found)) if found.object.attributes != Default::default() => {
            request.extensions_mut().insert(Begun(Arc::new(Some(call).into())));
            return None;
        }
        Ok(Some(found)) => reply(&mut call, found),
        Ok(None) => Ok(refusal(StatusCode::NOT_FOUND, "NoSuchKey", objects::NO_SUCH_KEY)),
        Err(error) => Err(error),
    };
    let reply = reply.or_else(S3Error::to_http_response);
    call.end(reply.as_ref().ok().map(Response::status)).await;
    Some(reply)
}

fn reply(call: &mut Call, found: Found) -> S3Result<Response<Body>> {
    let (object, sent) = found.send(call)?;
    let modified = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(object.modified));
    let mut reply = Response::builder()
        .header(header::ACCEPT_RANGES, header::HeaderValue::from_static("bytes"))
        .header(header::CONTENT_LENGTH, sent.length)
        .header(header::ETAG, ["\"", &object.etag, "\""].concat())
        .header(header::LAST_MODIFIED, modified);
    if let Some(range) = sent.content_range {
        reply = reply.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, range);
    }
    reply.body(sent.body).map_err(S3Error::internal_error)
}

/// The bucket, the key and the range of a plain get that is rightly signed.
fn admit<'a, B: hyper::body::Body>(
    access: &Access,
    request: &'a Request<B>,
    now: SystemTime,
) -> Option<(&'a str, &'a str, Option<Range>)> {
    let path = request.uri().path();
    let (bucket, key) = path.strip_prefix('/')?.split_once('/')?;
    // Such a path is signed as it is sent.
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~/".contains(&byte);
    let is_plain = request.method() == Method::GET
        && request.uri().query().is_none()
        && request.body().is_end_stream()
        && (1..=LONGEST_KEY_BYTES).contains(&key.len())
        && path.bytes().all(is_plain)
        && !path.contains("//")
        && access.buckets.iter().any(|known| known == bucket);
    let head = Head::of(request.headers()).filter(|_| is_plain)?;
    head.verify(access, path, now)?;
    Some((bucket, key, head.range.map(Range::parse).transpose().ok()?))
}

struct Head<'a> {
    authorization: &'a str,
    host: &'a str,
    date: &'a str,
    range: Option<&'a str>,
}

impl<'a> Head<'a> {
    /// None if there is any other header, or one comes twice.
    fn of(headers: &'a HeaderMap) -> Option<Self> {
        let [mut authorization, mut host, mut date, mut range, mut payload] = [None; 5];
        for (name, value) in headers {
            let slot = match name.as_str() {
                "authorization" => &mut authorization,
                "host" => &mut host,
                "x-amz-date" => &mut date,
                "range" => &mut range,
                "x-amz-content-sha256" => &mut payload,
                "user-agent" | "accept" => continue,
                _ => return None,
            };
            slot.replace(value.to_str().ok()?).is_none().then_some(())?;
        }
        (payload? == OF_NOTHING).then_some(())?;
        Some(Self { authorization: authorization?, host: host?, date: date?, range })
    }

    /// Signature Version 4. Every key may read.
    fn verify(&self, access: &Access, path: &str, now: SystemTime) -> Option<()> {
        let (names, range) = match self.range {
            Some(range) => ("host;range;x-amz-content-sha256;x-amz-date", ["range:", range, "\n"]),
            None => ("host;x-amz-content-sha256;x-amz-date", [""; 3]),
        };
        let fields = self.authorization.strip_prefix("AWS4-HMAC-SHA256 Credential=")?;
        let (credential, fields) = fields.split_once(',')?;
        let fields = fields.strip_prefix(" SignedHeaders=")?.strip_prefix(names)?;
        let mut signature = [0; 32];
        hex::decode_to_slice(fields.strip_prefix(", Signature=")?, &mut signature).ok()?;
        let (id, scope) = credential.split_once('/')?;
        let region = scope.strip_prefix(self.date.get(..8)?)?.strip_prefix('/')?;
        region.strip_suffix("/s3/aws4_request").filter(|region| !region.contains('/'))?;
        let signed = parse_date(self.date)?;
        (now - SKEW < signed && signed < now + SKEW).then_some(())?;

        let canonical = ["GET\n", path, "\n\nhost:", self.host, "\n"].into_iter().chain(range);
        let canonical = canonical
            .chain(["x-amz-content-sha256:", OF_NOTHING, "\nx-amz-date:", self.date, "\n\n"])
            .chain([names, "\n", OF_NOTHING]);
        let (digest, mut digits) = (canonical.fold(Sha256::new(), Sha256::chain_update), [0; 64]);
        hex::encode_to_slice(digest.finalize(), &mut digits).ok()?;
        let keyed = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).ok();
        let first = keyed(["AWS4", &access.find(id)?.0].concat().as_bytes())?;
        let next = |mac: Hmac<_>, part| keyed(&mac.chain_update(part).finalize().into_bytes());
        let text = ["AWS4-HMAC-SHA256\n", self.date, "\n", scope, "\n"];
        let mac = text.iter().fold(scope.split('/').try_fold(first, next)?, Mac::chain_update);
        mac.chain_update(digits).verify_slice(&signature).ok()
    }
}

/// Such as `20260102T030405Z`.
fn parse_date(date: &str) -> Option<SystemTime> {
    let [a, b, c, d, e, f, g, h, t, i, j, k, l, m, n, z] = *date.as_bytes() else { return None };
    let spelled = [a, b, c, d, b'-', e, f, b'-', g, h, t, i, j, b':', k, l, b':', m, n, z];
    humantime::parse_rfc3339(str::from_utf8(&spelled).ok()?).ok()
}

#[cfg(test)]
#[path = "plain_tests.rs"]
mod tests;
