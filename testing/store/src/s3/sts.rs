//! STS's `AssumeRole`, for any role's name. The keys that it lends do what their policy allows, and
//! no more than the key that asked.
//!
//! No node remembers them. The secret follows from the id, and the session token seals the rest.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use hmac::{Hmac, KeyInit, Mac};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use s3s::access::S3AccessContext;
use s3s::path::S3Path;
use s3s::route::S3Route;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use subtle::ConstantTimeEq;

use super::access::Access;
use super::policy::Policy;

/// How the id of a lent key begins.
const LENT: &str = "ASIALENT";
/// These two limits are Amazon's. Its shortest span is 15 minutes, which no test would wait for.
const LONGEST_POLICY: usize = 2048;
const LONGEST_SECONDS: u64 = 12 * 3600;
const LONGEST_FORM: usize = 8192;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Form {
    action: String,
    #[serde(rename = "RoleArn")]
    _role: String,
    #[serde(rename = "RoleSessionName")]
    _session: String,
    policy: Option<String>,
    duration_seconds: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    id: String,
    expires: u64,
    may_write: bool,
    policy: Option<String>,
}

#[derive(Deserialize)]
struct Presigned {
    #[serde(rename = "X-Amz-Security-Token")]
    token: String,
}

/// What a request's lent key may do. It is among the request's extensions.
pub struct Loan {
    pub may_write: bool,
    policy: Option<Policy>,
}

impl Loan {
    pub fn require(&self, action: &str, path: &str, prefix: Option<&str>) -> S3Result<()> {
        match self.policy.as_ref().is_none_or(|policy| policy.allows(action, path, prefix)) {
            true => Ok(()),
            false => Err(s3_error!(AccessDenied, "The session's policy does not allow this.")),
        }
    }

    /// Listings and deletes of many are judged once they are parsed.
    fn judge(&self, operation: &str, path: &S3Path) -> S3Result<()> {
        let action = match operation {
            "DeleteObjects" | "ListObjectsV2" => return Ok(()),
            "GetObject" | "HeadObject" => "GetObject",
            "CreateMultipartUpload" | "UploadPart" | "CompleteMultipartUpload" => "PutObject",
            "HeadBucket" => "ListBucket",
            "ListBuckets" => "ListAllMyBuckets",
            same => same,
        };
        let parts = path.get_bucket_name().into_iter().chain(path.get_object_key());
        self.require(&format!("s3:{action}"), &Vec::from_iter(parts).join("/"), None)
    }
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Access {
    fn sign(&self, purpose: &str, text: &str) -> String {
        let mac = Hmac::<Sha256>::new_from_slice(self.keys.admin_key.as_bytes());
        #[allow(clippy::expect_used, reason = "HMAC takes a key of any length")]
        let mac = mac.expect("a key").chain_update(purpose).chain_update(text);
        hex::encode(&mac.finalize().into_bytes()[..20])
    }

    /// None unless the id is of a lent key.
    pub(super) fn lent_secret(&self, id: &str) -> Option<String> {
        id.starts_with(LENT).then(|| self.sign("secret:", id))
    }

    /// Judges a request that a lent key has signed.
    pub(super) fn check_loan(&self, request: &mut S3AccessContext<'_>) -> S3Result<Arc<Loan>> {
        let header = request.headers().get("x-amz-security-token").and_then(|it| it.to_str().ok());
        let query = || serde_urlencoded::from_str::<Presigned>(request.uri().query()?).ok();
        let token = header.map(str::to_owned).or_else(|| Some(query()?.token));
        let id = request.credentials().map(|it| &it.access_key);
        let sealed = token.and_then(|it| self.unseal(&it)).filter(|it| Some(&it.id) == id);
        let invalid = || s3_error!(InvalidToken, "The session token is not this key's.");
        let Sealed { expires, may_write, policy, .. } = sealed.ok_or_else(invalid)?;
        if now() >= expires {
            return Err(s3_error!(ExpiredToken, "The session token has expired."));
        }
        let policy =
            policy.map(|it| serde_json::from_str(&it)).transpose().map_err(|_| invalid())?;
        let loan = Arc::new(Loan { may_write, policy });
        loan.judge(request.s3_op().name(), request.s3_path())?;
        request.extensions_mut().insert(loan.clone());
        Ok(loan)
    }

    fn unseal(&self, token: &str) -> Option<Sealed> {
        let (body, seal) = token.split_once('.')?;
        bool::from(self.sign("token:", body).as_bytes().ct_eq(seal.as_bytes())).then_some(())?;
        serde_json::from_slice(&BASE64.decode(body).ok()?).ok()
    }

    fn lend(&self, form: Form, may_write: bool) -> S3Result<String> {
        let Form { action, policy, duration_seconds, .. } = form;
        let seconds = duration_seconds.unwrap_or(3600);
        if action != "AssumeRole" {
            return Err(s3_error!(NotImplemented, "Of STS, this store has only AssumeRole."));
        } else if !(1..=LONGEST_SECONDS).contains(&seconds) {
            return Err(s3_error!(InvalidArgument, "Keys last up to {LONGEST_SECONDS} seconds."));
        }
        let is_sound =
            |it: &str| it.len() <= LONGEST_POLICY && serde_json::from_str::<Policy>(it).is_ok();
        if !policy.as_deref().is_none_or(is_sound) {
            return Err(s3_error!(MalformedPolicy, "The policy is too long, or not understood."));
        }
        let (id, expires) =
            (format!("{LENT}{:024X}", rand::random::<u128>() >> 32), now() + seconds);
        let sealed = serde_json::to_vec(&Sealed { id: id.clone(), expires, may_write, policy });
        let body = BASE64.encode(sealed.unwrap_or_default());
        let time: SystemTime = UNIX_EPOCH + Duration::from_secs(expires);
        Ok(format!(
            "<AssumeRoleResponse xmlns=\"https://sts.amazonaws.com/doc/2011-06-15/\">\
             <AssumeRoleResult><Credentials><AccessKeyId>{id}</AccessKeyId>\
             <SecretAccessKey>{}</SecretAccessKey><SessionToken>{body}.{}</SessionToken>\
             <Expiration>{}</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>",
            self.sign("secret:", &id),
            self.sign("token:", &body),
            humantime::format_rfc3339_seconds(time),
        ))
    }
}

#[async_trait]
impl S3Route for Access {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        method == Method::POST && uri.path() == "/"
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let signer = request.credentials.as_ref().and_then(|it| self.find(&it.access_key));
        let (_, may_write) =
            signer.ok_or_else(|| s3_error!(AccessDenied, "A lent key lends none."))?;
        let body = request.input.store_all_limited(LONGEST_FORM).await.ok();
        let form = body.and_then(|it| serde_urlencoded::from_bytes(&it).ok());
        let form =
            form.ok_or_else(|| s3_error!(InvalidArgument, "This is no call of AssumeRole."))?;
        Ok(S3Response::new(self.lend(form, may_write)?.into()))
    }
}
