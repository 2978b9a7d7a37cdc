//! Who may do what.
//!
//! Each of the two keys stands for any number of others with the same rights, as a role does for its
//! temporary keys: add a dash and one name to both its id and its secret.

use std::sync::Arc;

use async_trait::async_trait;
use hyper::Method;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::{DeleteObjectsInput, ListObjectsV2Input};
use s3s::{S3Request, S3Result, s3_error};

use super::offered;
use super::sts::Loan;
use crate::keys::Keys;
use crate::server::Caller;

#[derive(Clone)]
pub struct Access {
    pub keys: Keys,
    pub buckets: Vec<String>,
}

impl Access {
    /// The secret of a key, and whether it may write.
    pub(super) fn find(&self, id: &str) -> Option<(String, bool)> {
        let Self { keys, .. } = self;
        let roles = [
            (&keys.read_only_access_key_id, &keys.read_only_secret_access_key, false),
            (&keys.access_key_id, &keys.secret_access_key, true),
        ];
        roles.into_iter().find_map(|(role, secret, may_write)| {
            let name = id.strip_prefix(role).filter(|it| it.is_empty() || it.starts_with('-'))?;
            Some((format!("{secret}{name}"), may_write))
        })
    }
}

#[async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let unknown = || s3_error!(NotSignedUp, "Your account is not signed up");
        let secret = self.find(id).map(|(secret, _)| secret).or_else(|| self.lent_secret(id));
        Ok(secret.ok_or_else(unknown)?.into())
    }
}

#[async_trait]
impl S3Access for Access {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let signer = request
            .credentials()
            .ok_or_else(|| s3_error!(AccessDenied, "The request is not signed."))?;
        let may_write = match self.find(&signer.access_key) {
            Some((_, may_write)) => may_write,
            None => self.check_loan(request)?.may_write,
        };
        if ![Method::GET, Method::HEAD].contains(request.method()) && !may_write {
            return Err(s3_error!(AccessDenied, "This key may only read."));
        }
        if let Some(caller) = request.extensions_mut().get::<Arc<Caller>>() {
            caller.recognise();
        }
        let is_known = |bucket| self.buckets.iter().any(|known| known == bucket);
        if !request.s3_path().get_bucket_name().is_none_or(is_known) {
            return Err(s3_error!(NoSuchBucket, "This store's buckets are fixed when it starts."));
        }
        let query = request.uri().query().unwrap_or_default();
        offered::check(request.s3_op().name(), query, request.headers())
    }

    async fn delete_objects(&self, request: &mut S3Request<DeleteObjectsInput>) -> S3Result<()> {
        let Some(loan) = request.extensions.get::<Arc<Loan>>() else { return Ok(()) };
        let DeleteObjectsInput { bucket, delete, .. } = &request.input;
        let mut paths = delete.objects.iter().map(|it| format!("{bucket}/{}", it.key));
        paths.try_for_each(|path| loan.require("s3:DeleteObject", &path, None))
    }

    async fn list_objects_v2(&self, request: &mut S3Request<ListObjectsV2Input>) -> S3Result<()> {
        let Some(loan) = request.extensions.get::<Arc<Loan>>() else { return Ok(()) };
        loan.require("s3:ListBucket", &request.input.bucket, request.input.prefix.as_deref())
    }
}
