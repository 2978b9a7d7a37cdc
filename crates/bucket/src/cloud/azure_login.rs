//! Tokens from `az`. `object_store` would run it in the environment of each renewal.

use std::sync::Arc;

use async_trait::async_trait;
use chrono::{Local, NaiveDateTime};
use object_store::CredentialProvider;
use object_store::azure::{AzureConfigKey as Azure, AzureCredential};
use serde_json::Value;
use tokio::sync::Mutex;

use super::transport::Fallible;
use crate::open::switch;
use crate::{Env, Surroundings};

const ARGUMENTS: &str =
    "account get-access-token --output json --scope https://storage.azure.com/.default";
const RENEW_WITHIN_SECONDS: i64 = 240;

pub struct AzureLogin {
    surroundings: Surroundings,
    /// With its expiry, in seconds since 1970.
    token: Mutex<Option<(Arc<AzureCredential>, i64)>>,
}

impl AzureLogin {
    /// None unless `object_store` would turn to `az` with these settings.
    pub fn if_chosen(settings: &[(Azure, String)], surroundings: &Surroundings) -> Option<Self> {
        use Azure::*;
        let get = |key| settings.iter().rfind(|(its, _)| *its == key).map(|it| it.1.as_str());
        let sooner: [&[Azure]; 6] = [
            &[
                FabricTokenServiceUrl,
                FabricWorkloadHost,
                FabricSessionToken,
                FabricClusterIdentifier,
            ],
            &[Token],
            &[AccessKey],
            &[ClientId, AuthorityId, FederatedTokenFile],
            &[ClientId, AuthorityId, ClientSecret],
            &[SasKey],
        ];
        let is_chosen = match get(CredentialType).unwrap_or("auto") {
            "auto" => {
                get(UseAzureCli).and_then(switch) == Some(true)
                    && !sooner.iter().any(|keys| keys.iter().all(|key| get(*key).is_some()))
            }
            kind => kind == "azure_cli",
        };
        is_chosen.then(|| Self { surroundings: surroundings.clone(), token: Mutex::default() })
    }

    async fn fetch(&self) -> Fallible<(Arc<AzureCredential>, i64)> {
        let mut command = tokio::process::Command::from(self.surroundings.command("az"));
        let output = command.args(ARGUMENTS.split(' ')).kill_on_drop(true).output().await?;
        if !output.status.success() {
            return Err(String::from_utf8_lossy(&output.stderr).into());
        }
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let in_local_time = || {
            let text = printed["expiresOn"].as_str()?;
            let time = NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f").ok()?;
            Some(time.and_local_timezone(Local).earliest()?.timestamp())
        };
        let expiry = printed["expires_on"].as_i64().or_else(in_local_time);
        let (token, expiry) = (printed["accessToken"].as_str().zip(expiry))
            .ok_or("it printed no token with an expiry")?;
        Ok((Arc::new(AzureCredential::BearerToken(token.to_owned())), expiry))
    }
}

#[async_trait]
impl CredentialProvider for AzureLogin {
    type Credential = AzureCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AzureCredential>> {
        let mut held = self.token.lock().await;
        let soon = Env::system().now().0 / 1_000_000 + RENEW_WITHIN_SECONDS;
        if let Some((token, _)) = held.as_ref().filter(|(_, expiry)| *expiry > soon) {
            return Ok(token.clone());
        }
        let failed = |source| object_store::Error::Generic { store: "Azure CLI", source };
        Ok(held.insert(self.fetch().await.map_err(failed)?).0.clone())
    }
}

/// Shows no token.
impl std::fmt::Debug for AzureLogin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("AzureLogin").finish_non_exhaustive()
    }
}
