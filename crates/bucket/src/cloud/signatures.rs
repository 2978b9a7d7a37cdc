//! The signature in a voucher: how it is made, and how it is put on a request.
//!
//! A voucher holds it as a query. On S3 it is sent in headers, like any other request's, so that a
//! gateway or a policy that judges by `Authorization` sees the signer.

use std::collections::BTreeMap;
use std::time::Duration;

use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderName, Method};
use object_store::Error;
use object_store::aws::{AmazonS3, AwsAuthorizer};
use object_store::azure::MicrosoftAzure;
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::Signer;
use url::{Url, form_urlencoded};

use super::vouchers::failed;

/// The header that bears an errand's purpose. Only a voucher has it.
pub const PURPOSE: HeaderName = HeaderName::from_static("ledgerline-voucher");
/// Azure's signatures cover no header, so whoever sees one to read could use it as their own.
const AZURE_LIFE: Duration = Duration::from_mins(1);

const S3_PREFIX: &str = "AWS4-HMAC-SHA256 ";
/// In the order in which they are signed. No other is taken, since it could make another operation.
const S3_HEADERS: [&str; 3] = ["x-amz-date", "x-amz-request-payer", "x-amz-security-token"];
const AZURE_PARAMETERS: [&str; 12] =
    ["sig", "se", "sp", "sr", "st", "sv", "ske", "skoid", "sks", "skt", "sktid", "skv"];

/// A client that can sign.
pub enum Provider {
    S3 {
        store: AmazonS3,
        region: String,
        requester_pays: bool,
    },
    /// With the account's key, if it has that.
    Azure(MicrosoftAzure, Option<String>),
}

/// What a signature adds to a request.
#[derive(Default)]
pub struct Signature {
    /// Empty, or with its question mark.
    pub query: String,
    pub headers: HeaderMap,
}

impl Provider {
    /// An object's URL, which `object_store` tells only as it signs one.
    pub async fn address(&self, path: &Path) -> Result<Url, Error> {
        let signer: &dyn Signer = match self {
            Self::S3 { store, .. } => store,
            Self::Azure(store, _) => store,
        };
        let mut url = signer.signed_url(Method::GET, path, AZURE_LIFE).await?;
        url.set_query(None);
        Ok(url)
    }

    /// The voucher for the object with this path and URL.
    pub async fn sign(
        &self,
        method: Method,
        (path, address): (&Path, &str),
        purpose: &str,
    ) -> Result<Url, Error> {
        let (store, region, requester_pays) = match self {
            Self::S3 { store, region, requester_pays } => (store, region, requester_pays),
            Self::Azure(store, _) => return store.signed_url(method, path, AZURE_LIFE).await,
        };
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (method, address.parse().map_err(failed)?);
        request.headers_mut().insert(PURPOSE, purpose.parse().map_err(failed)?);
        AwsAuthorizer::new(&*store.credentials().get_credential().await?, "s3", region)
            .with_sign_payload(false)
            .with_request_payer(*requester_pays)
            .try_authorize(&mut request, None)?;
        let header = |name: &str| request.headers().get(name)?.to_str().ok();
        let parts = header(AUTHORIZATION.as_str()).and_then(|it| it.strip_prefix(S3_PREFIX));
        let parts = parts.unwrap_or_default().split(", ").filter_map(|it| it.split_once('='));
        let headers = S3_HEADERS.into_iter().filter_map(|name| Some((name, header(name)?)));
        let pairs = parts.filter(|(name, _)| *name != "SignedHeaders").chain(headers);
        Url::parse_with_params(address, pairs).map_err(failed)
    }

    /// None unless a voucher's query is one signature and nothing else.
    pub fn read(&self, query: &str) -> Option<Signature> {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"%&=-._~*+".contains(&it);
        query.bytes().all(is_plain).then_some(())?;
        match self {
            Self::S3 { .. } => read_for_s3(query),
            Self::Azure(..) => read_for_azure(query),
        }
    }

    /// A voucher's signature, with one character wrong.
    pub fn forge(&self, voucher: &Url) -> Option<Signature> {
        let mut pairs = Vec::from_iter(voucher.query_pairs().into_owned());
        let (_, it) = pairs.iter_mut().find(|(name, _)| name == "Signature" || name == "sig")?;
        it.replace_range(..1, if it.starts_with('0') { "1" } else { "0" });
        self.read(&form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish())
    }
}

/// The sender lists the signed headers itself, so the signature must cover the purpose.
fn read_for_s3(query: &str) -> Option<Signature> {
    let mut pairs = BTreeMap::from_iter(form_urlencoded::parse(query.as_bytes()));
    let (credential, signature) = (pairs.remove("Credential")?, pairs.remove("Signature")?);
    let is_one_part = |it: u8| it.is_ascii_graphic() && !b",=".contains(&it);
    credential.bytes().chain(signature.bytes()).all(is_one_part).then_some(())?;
    let (mut headers, mut names) =
        (HeaderMap::new(), format!("host;{PURPOSE};x-amz-content-sha256"));
    headers.insert("x-amz-content-sha256", "UNSIGNED-PAYLOAD".parse().ok()?);
    for (name, value) in S3_HEADERS.map(|name| (name, pairs.remove(name))) {
        if let Some(value) = value {
            headers.insert(name, value.parse().ok()?);
            names.extend([";", name]);
        }
    }
    let authorization =
        format!("{S3_PREFIX}Credential={credential}, SignedHeaders={names}, Signature={signature}");
    headers.insert(AUTHORIZATION, authorization.parse().ok()?);
    pairs.is_empty().then(|| Signature { headers, ..Signature::default() })
}

fn read_for_azure(query: &str) -> Option<Signature> {
    let names = Vec::from_iter(query.split('&').map(|it| it.split_once('=').unwrap_or_default().0));
    let is_once = |name: &&str| names.iter().filter(|its| *its == name).count() == 1;
    (is_once(&"sig") && names.iter().all(|name| AZURE_PARAMETERS.contains(name) && is_once(name)))
        .then(|| Signature { query: format!("?{query}"), ..Signature::default() })
}
