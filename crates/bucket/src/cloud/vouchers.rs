//! Vouchers as presigned URLs, which `object_store` makes.
//!
//! The sender takes only the signature's own parameters from a voucher. The method, the address and
//! the headers are its own, so a voucher cannot lead it anywhere.

use std::time::Duration;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use http::header::{CONTENT_LENGTH, HOST, RANGE};
use http::{HeaderName, HeaderValue, Method};
use object_store::Error;
use object_store::aws::AmazonS3;
use object_store::azure::{AzureCredential, MicrosoftAzure};
use object_store::client::{HttpClient, HttpRequest, HttpResponse};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use tokio::sync::OnceCell;
use url::{Position, Url};

use super::Cloud;
use super::s3::modified;
use super::triage::{failure, is_missing};
use crate::voucher::READ_BYTES;
use crate::{Access, Errand, Failure, Object, Redemption};

/// The header that bears an errand's purpose.
const PURPOSE: HeaderName = HeaderName::from_static("ledgerline-voucher");
/// As far as S3 lets the signer's clock be behind for any request.
const S3_LIFE: Duration = Duration::from_mins(15);
/// Azure's signatures cover no header, so whoever sees one to read could use it as their own.
const AZURE_LIFE: Duration = Duration::from_mins(1);

/// The parameters of a signature, which comes first. Any other could make it another operation.
const S3_PARAMETERS: &[&str] = &[
    "X-Amz-Signature",
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Security-Token",
    "X-Amz-SignedHeaders",
    "x-amz-request-payer",
];
const AZURE_PARAMETERS: &[&str] =
    &["sig", "se", "sp", "sr", "st", "sv", "ske", "skoid", "sks", "skt", "sktid", "skv"];

/// A client that can sign.
pub enum Provider {
    S3(AmazonS3),
    /// With the account's key, if it has that.
    Azure(MicrosoftAzure, Option<String>),
}

/// Signs and sends vouchers at one endpoint.
pub struct Notary {
    provider: Provider,
    http: HttpClient,
    /// The lake's URL at this endpoint, with a trailing slash.
    base: OnceCell<String>,
}

/// Whether the store refuses a wrong signature, for each [`Access`]. Behind a proxy that signs
/// requests anew, or with no authentication at all, every voucher would pass.
#[derive(Default)]
pub struct Scrutiny([OnceCell<bool>; 2]);

impl Notary {
    pub fn new(provider: Provider, http: HttpClient) -> Self {
        Self { provider, http, base: OnceCell::new() }
    }

    async fn sign(&self, root: &str, errand: &Errand) -> Result<Url, Error> {
        let (method, path) = (method(errand), Path::parse([root, &errand.key].concat())?);
        match &self.provider {
            Provider::S3(store) => {
                let purpose = HeaderValue::from_str(&errand.purpose).map_err(failed)?;
                let options = SignedUrlOptions::new().with_signed_header(PURPOSE, purpose);
                store.signed_url_opts(method, &path, S3_LIFE, &options).await
            }
            Provider::Azure(store, _) => store.signed_url(method, &path, AZURE_LIFE).await,
        }
    }

    /// `object_store` tells its addresses only as it signs them.
    async fn base(&self, root: &str) -> Result<&str, Error> {
        let find = async || {
            let any = Errand {
                access: Access::Read,
                key: "x".to_owned(),
                purpose: "x".to_owned(),
                body: Bytes::new(),
            };
            let url = self.sign(root, &any).await?;
            Ok::<_, Error>(url[..Position::AfterPath].trim_end_matches('x').to_owned())
        };
        Ok(Box::pin(self.base.get_or_try_init(find)).await?)
    }

    async fn digest_credential(&self, digest: &mut Context) -> Option<()> {
        match &self.provider {
            Provider::S3(store) => {
                let it = store.credentials().get_credential().await.ok()?;
                digest.update(format!("{:?}", (&it.key_id, &it.secret_key, &it.token)).as_bytes());
            }
            Provider::Azure(store, key) => {
                match &*store.credentials().get_credential().await.ok()? {
                    AzureCredential::BearerToken(token) => digest.update(token.as_bytes()),
                    AzureCredential::AccessKey(_) => digest.update(key.as_ref()?.as_bytes()),
                    AzureCredential::SASToken(_) => return None,
                }
            }
        }
        Some(())
    }

    fn parameters(&self) -> &'static [&'static str] {
        match self.provider {
            Provider::S3(_) => S3_PARAMETERS,
            Provider::Azure(..) => AZURE_PARAMETERS,
        }
    }

    /// Whether a query is one signature and nothing else, and covers the purpose if it can.
    fn is_signature(&self, query: &str) -> bool {
        let pairs =
            Vec::from_iter(query.split('&').map(|it| it.split_once('=').unwrap_or_default()));
        let count = |name| pairs.iter().filter(|(its, _)| *its == name).count();
        let covers_purpose = ("X-Amz-SignedHeaders", "host%3Bledgerline-voucher");
        query.bytes().all(|it| it.is_ascii_alphanumeric() || b"%&=-._~*+".contains(&it))
            && pairs.iter().all(|(name, _)| self.parameters().contains(name) && count(*name) == 1)
            && count(self.parameters()[0]) == 1
            && (matches!(self.provider, Provider::Azure(..)) || pairs.contains(&covers_purpose))
    }

    /// `signed` is the lake's URL at the endpoint that the query was signed for.
    async fn send(
        &self,
        root: &str,
        signed: &str,
        errand: &Errand,
        query: &str,
    ) -> Result<Redemption, Failure> {
        let exchange = async {
            let (base, mut request) =
                (self.base(root).await?, HttpRequest::new(errand.body.clone().into()));
            let uri = format!("{base}{}?{query}", errand.key);
            (*request.method_mut(), *request.uri_mut()) =
                (method(errand), uri.try_into().map_err(failed)?);
            let headers = request.headers_mut();
            headers.insert(PURPOSE, errand.purpose.parse().map_err(failed)?);
            if let Some(host) = signed.split('/').nth(2).filter(|_| signed != base) {
                headers.insert(HOST, host.parse().map_err(failed)?);
            }
            match errand.access {
                Access::Read => headers
                    .insert(RANGE, format!("bytes=0-{}", READ_BYTES - 1).parse().map_err(failed)?),
                Access::Write => headers.insert(CONTENT_LENGTH, errand.body.len().into()),
            };
            if matches!((&self.provider, errand.access), (Provider::Azure(..), Access::Write)) {
                headers.insert("x-ms-blob-type", HeaderValue::from_static("BlockBlob"));
            }
            let reply = self.http.execute(request).await.map_err(failed)?;
            match errand.access {
                Access::Read => object(reply).await.map(Some),
                Access::Write => Ok(None),
            }
        };
        match exchange.await {
            Ok(found) => Ok(Redemption::Granted(found)),
            Err(error) if is_missing(&error) => Ok(Redemption::Missing),
            // That is an answer, and says nothing of the endpoint or of the sender's own rights.
            Err(error) => match failure(error) {
                Failure::Rejected(_) => Ok(Redemption::Refused),
                failure => Err(failure),
            },
        }
    }

    /// Whether the store refuses this errand under a signature with one wrong character.
    async fn refuses_a_forgery(&self, root: &str, errand: &Errand) -> Result<bool, Failure> {
        let mut url = self.sign(root, errand).await.map_err(failure)?;
        let mut pairs = Vec::from_iter(url.query_pairs().into_owned());
        for (_, signature) in pairs.iter_mut().filter(|(name, _)| name == self.parameters()[0]) {
            signature.replace_range(..1, if signature.starts_with('0') { "1" } else { "0" });
        }
        url.query_pairs_mut().clear().extend_pairs(pairs);
        let (base, query) = (self.base(root).await.map_err(failure)?, url.query());
        Ok(self.send(root, base, errand, query.unwrap_or_default()).await? == Redemption::Refused)
    }
}

impl Cloud {
    /// Processes that list the same endpoints sign for the same one, in whatever order they list them.
    fn notary(&self) -> Option<&Notary> {
        self.endpoints().all().iter().min_by_key(|client| &client.endpoint)?.notary.as_ref()
    }

    pub(super) async fn digest_credential(&self) -> Option<[u8; 32]> {
        let (notary, mut digest) = (self.notary()?, Context::new(&SHA256));
        digest.update(notary.base(&self.root).await.ok()?.as_bytes());
        digest.update(b"\n");
        notary.digest_credential(&mut digest).await?;
        digest.finish().as_ref().try_into().ok()
    }

    pub(super) async fn sign_voucher(&self, errand: &Errand) -> Option<String> {
        Some(self.notary()?.sign(&self.root, errand).await.ok()?.into())
    }

    pub(super) async fn send_voucher(
        &self,
        errand: &Errand,
        voucher: &str,
    ) -> Result<Redemption, Failure> {
        let Some((signed, query)) = self.take_apart(errand, voucher).await else {
            return Ok(Redemption::Foreign);
        };
        let _turn = self.pool.turn(0).await;
        let client = self.endpoints().choose(&errand.key);
        let Some(notary) = &client.notary else { return Ok(Redemption::Foreign) };
        let test = || Box::pin(notary.refuses_a_forgery(&self.root, errand));
        let is_judged = self.scrutiny.0[errand.access as usize].get_or_try_init(test);
        let sent = futures::try_join!(notary.send(&self.root, signed, errand, query), is_judged);
        client.finish(sent.map(|(it, is_judged)| if *is_judged { it } else { Redemption::Foreign }))
    }

    /// The lake's URL and the query, if a voucher is for this errand at one of this store's endpoints.
    async fn take_apart<'a>(
        &self,
        errand: &Errand,
        voucher: &'a str,
    ) -> Option<(&'a str, &'a str)> {
        let (address, query) = voucher.split_once('?')?;
        let signed = address.strip_suffix(&errand.key)?;
        for notary in self.endpoints().all().iter().flat_map(|client| &client.notary) {
            if notary.base(&self.root).await.ok()? == signed {
                return notary.is_signature(query).then_some((signed, query));
            }
        }
        None
    }
}

async fn object(reply: HttpResponse) -> Result<Object, Error> {
    let (head, body) = reply.into_parts();
    Ok(Object { modified: modified(&head)?, bytes: body.bytes().await.map_err(failed)? })
}

fn method(errand: &Errand) -> Method {
    if errand.access == Access::Read { Method::GET } else { Method::PUT }
}

fn failed(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "bucket", source: error.into() }
}
