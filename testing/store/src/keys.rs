//! A cluster's credentials, all derived from its one secret.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::disk::replace_file;
use crate::{Error, Result};

/// Where the secret comes from, and keys to use in place of derived ones.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Credentials")]
pub struct KeyFlags {
    /// The secret that all nodes share, from which the other keys are derived
    #[arg(long, env = "LEDGERLINE_STORE_SECRET", hide_env_values = true)]
    secret: Option<String>,
    /// A file that holds the secret
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// The read-write key's id
    #[arg(long, requires = "secret_access_key")]
    access_key_id: Option<String>,
    /// The read-write key's secret
    #[arg(
        long,
        requires = "access_key_id",
        env = "LEDGERLINE_STORE_SECRET_ACCESS_KEY",
        hide_env_values = true
    )]
    secret_access_key: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Keys {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub read_only_access_key_id: String,
    pub read_only_secret_access_key: String,
    pub admin_key: String,
}

impl KeyFlags {
    /// Without a flag, the secret is kept in `fallback`, if that is allowed.
    pub fn secret(&self, fallback: Option<&Path>) -> Result<String> {
        let secret = match (&self.secret_file, &self.secret, fallback) {
            (Some(file), _, _) => std::fs::read_to_string(file)?.trim().to_owned(),
            (None, Some(secret), _) => secret.clone(),
            (None, None, Some(file)) => secret_in(file)?,
            (None, None, None) => String::new(),
        };
        if secret.is_empty() {
            return Err(Error::Flags(
                "give the cluster's secret in LEDGERLINE_STORE_SECRET or --secret-file",
            ));
        }
        Ok(secret)
    }

    pub fn keys(&self, secret: &str) -> Keys {
        let mut keys = Keys::derive(secret);
        if let Some(pair) = self.access_key_id.clone().zip(self.secret_access_key.clone()) {
            (keys.access_key_id, keys.secret_access_key) = pair;
        }
        keys
    }
}

impl Keys {
    pub fn derive(secret: &str) -> Self {
        let derive =
            |purpose: &str| hex::encode(&Sha256::digest(format!("{purpose}:{secret}"))[..20]);
        Self {
            access_key_id: "LEDGERLINEREADWRITE".into(),
            secret_access_key: derive("read-write"),
            read_only_access_key_id: "LEDGERLINEREADONLY".into(),
            read_only_secret_access_key: derive("read-only"),
            admin_key: derive("admin"),
        }
    }
}

/// Reads the secret in `file`, making one first if need be.
pub fn secret_in(file: &Path) -> Result<String> {
    if !file.exists() {
        replace_file(file, hex::encode(rand::random::<[u8; 32]>()).as_bytes())?;
    }
    Ok(std::fs::read_to_string(file)?.trim().to_owned())
}
