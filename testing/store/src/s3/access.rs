//! Who may do what.
//!
//! Each of the two keys stands for any number of others with the same rights, as a role does for its
//! temporary keys: add a dash and one name to both its id and its secret.

use std::sync::Arc;

use async_trait::async_trait;
use hyper::Method;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

use super::offered;
use crate::keys::Keys;
use crate::server::Caller;

#[derive(Clone)]
pub struct Access {
    pub keys: Keys,
    pub buckets: Vec<String>,
}

impl Access {
    /// The secret of a key, and whether it may write.
    fn find(&self, id: &str) -> Option<(String, bool)> {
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
        Ok(self.find(id).ok_or_else(unknown)?.0.into())
    }
}

#[async_trait]
impl S3Access for Access {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let signer = request
            .credentials()
            .ok_or_else(|| s3_error!(AccessDenied, "The request is not signed."))?;
        if ![Method::GET, Method::HEAD].contains(request.method())
            && !self.find(&signer.access_key).is_some_and(|(_, may_write)| may_write)
        {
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
}
