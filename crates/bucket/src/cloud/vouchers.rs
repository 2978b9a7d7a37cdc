//! Signing and sending vouchers, which are URLs with a [signature](super::signatures).
//!
//! The sender takes only the signature from a voucher. The method, the address and the other headers
//! are its own, so a voucher cannot lead it anywhere.

use aws_lc_rs::digest::{Context, SHA256};
use http::header::{CONTENT_LENGTH, HOST, RANGE, SERVER};
use http::{HeaderValue, Method};
use object_store::Error;
use object_store::azure::AzureCredential;
use object_store::client::{HttpClient, HttpRequest, HttpResponse};
use object_store::path::Path;
use tokio::sync::OnceCell;
use url::Url;

use super::Cloud;
use super::s3::modified;
use super::signatures::{PURPOSE, Provider, Signature};
use super::triage::{failure, is_missing};
use crate::voucher::READ_BYTES;
use crate::{Access, Bucket, Errand, Failure, Object, Redemption};

/// Has a relay serve readers where their vouchers fall short of a proof, which saves a cold read
/// most of its rounds and a subscriber its polling. It is off, since it lets in whoever has seen a
/// voucher on Azure, or has a well-timed copy of one object in another tenant. Turn it on where the
/// store has no tenants, or all who read the roster may read every table. See journal/relay-rights.md.
pub const TRUST_READS: &str = "trust_read_vouchers";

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
        let path = Path::parse([root, &errand.key].concat())?;
        let address = [self.base(root).await?, &errand.key].concat();
        self.provider.sign(method(errand), (&path, &address), &errand.purpose).await
    }

    async fn base(&self, root: &str) -> Result<&str, Error> {
        let find = async || {
            let url = self.provider.address(&Path::parse([root, "x"].concat())?).await?;
            Ok::<_, Error>(url.as_str().trim_end_matches('x').to_owned())
        };
        Ok(Box::pin(self.base.get_or_try_init(find)).await?)
    }

    async fn digest_credential(&self, digest: &mut Context) -> Option<()> {
        match &self.provider {
            Provider::S3 { store, .. } => {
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

    /// `signed` is the lake's URL at the endpoint that the signature was made for. A reply counts only
    /// if it names this `store`, where there is one.
    async fn send(
        &self,
        root: &str,
        signed: &str,
        errand: &Errand,
        signature: Signature,
        store: Option<HeaderValue>,
    ) -> Result<Redemption, Failure> {
        let exchange = async {
            let (base, mut request) =
                (self.base(root).await?, HttpRequest::new(errand.body.clone().into()));
            let uri = [base, &errand.key, &signature.query].concat();
            (*request.method_mut(), *request.uri_mut()) =
                (method(errand), uri.try_into().map_err(failed)?);
            let headers = request.headers_mut();
            *headers = signature.headers;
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
            Ok(match errand.access {
                _ if store.is_some_and(|it| reply.headers().get(SERVER) != Some(&it)) => {
                    Redemption::Foreign
                }
                Access::Read => Redemption::Granted(Some(object(reply).await?)),
                Access::Write => Redemption::Granted(None),
            })
        };
        match exchange.await {
            Ok(redemption) => Ok(redemption),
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
        let voucher = self.sign(root, errand).await.map_err(failure)?;
        let Some(forgery) = self.provider.forge(&voucher) else { return Ok(false) };
        let base = self.base(root).await.map_err(failure)?;
        Ok(self.send(root, base, errand, forgery, None).await? == Redemption::Refused)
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
        let Some((signed, signature)) = self.take_apart(errand, voucher).await else {
            return Ok(Redemption::Foreign);
        };
        let _turn = self.pool.turn(0).await;
        let client = self.endpoints().choose(&errand.key);
        let Some(notary) = &client.notary else { return Ok(Redemption::Foreign) };
        if errand.access == Access::Read && !self.judges_readers(notary) {
            return Ok(Redemption::Foreign);
        }
        let test = || Box::pin(notary.refuses_a_forgery(&self.root, errand));
        let sent = async {
            // Sent in vain, a put would take its key's turn from the caller's own permit.
            if !*self.scrutiny.0[errand.access as usize].get_or_try_init(test).await? {
                return Ok(Redemption::Foreign);
            }
            notary.send(&self.root, signed, errand, signature, self.heard.store()).await
        };
        client.finish(sent.await)
    }

    /// A put names its relay in its key, and has bytes that the relay chose. A get has neither, so its
    /// signature must cover its purpose, and its address must mean one bucket.
    fn judges_readers(&self, notary: &Notary) -> bool {
        self.trusts_read_vouchers
            || matches!(notary.provider, Provider::S3 { .. }) && self.has_global_name()
    }

    /// The lake's URL and the signature, if a voucher is for this errand at one of this store's endpoints.
    async fn take_apart<'a>(
        &self,
        errand: &Errand,
        voucher: &'a str,
    ) -> Option<(&'a str, Signature)> {
        let (address, query) = voucher.split_once('?')?;
        let signed = address.strip_suffix(&errand.key)?;
        for notary in self.endpoints().all().iter().flat_map(|client| &client.notary) {
            if notary.base(&self.root).await.ok()? == signed {
                return Some((signed, notary.provider.read(query)?));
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

pub(super) fn failed(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "bucket", source: error.into() }
}
