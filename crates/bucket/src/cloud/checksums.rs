//! An S3 bucket with Object Lock wants a checksum on each put. That costs CPU and some stores refuse
//! it, so a client sends one only once its bucket has asked.

use std::sync::OnceLock;

use object_store::aws::AmazonS3;
use object_store::{Error, Result};

use super::triage::wants_checksum;

type Build = Box<dyn Fn() -> Option<AmazonS3> + Send + Sync>;

/// A second client, which sends checksums, and is built when it is first needed.
pub struct Checksums(Build, OnceLock<Option<AmazonS3>>);

impl Checksums {
    pub fn new(build: impl Fn() -> Option<AmazonS3> + Send + Sync + 'static) -> Self {
        Self(Box::new(build), OnceLock::new())
    }

    /// Gives that client to `write` if the bucket needs it, be it on a second try.
    pub async fn write<'a, F>(&'a self, write: impl Fn(Option<&'a AmazonS3>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        loop {
            let client = self.1.get().and_then(Option::as_ref);
            match write(client).await {
                Err(error) if client.is_none() && self.learn_from(&error) => {}
                written => return written,
            }
        }
    }

    fn learn_from(&self, error: &Error) -> bool {
        wants_checksum(error) && self.1.get_or_init(&self.0).is_some()
    }
}
