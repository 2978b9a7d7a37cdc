//! Joins the caller's options with the environment's variables. Credentials come from only one of them.

use std::str::FromStr;

use ledgerline_format::{Error, Result};
use object_store::aws::AmazonS3ConfigKey as S3;
use object_store::azure::AzureConfigKey as Azure;
use object_store::gcp::GoogleConfigKey as Google;

use crate::Surroundings;

/// The name of one of a provider's settings.
pub trait Key: FromStr + AsRef<str> + PartialEq + 'static {
    /// The sets of keys that make whole credentials.
    const CREDENTIALS: &[&[Self]];
    /// The keys that choose among credentials.
    const CHOICES: &[Self];
    /// The keys that name a file which each renewal reads.
    const TOKEN_FILES: &[Self] = &[];

    /// Whether `object_store` reads a variable of this name for this provider.
    fn reads(variable: &str) -> bool;

    fn is_credential(&self) -> bool {
        Self::CREDENTIALS.iter().any(|set| set.contains(self))
    }
}

impl Key for S3 {
    const CREDENTIALS: &[&[Self]] = &[
        &[Self::AccessKeyId, Self::SecretAccessKey],
        &[Self::AccessKeyId, Self::SecretAccessKey, Self::Token],
        &[Self::WebIdentityTokenFile, Self::RoleArn],
        &[Self::ContainerCredentialsRelativeUri],
        &[Self::ContainerCredentialsFullUri, Self::ContainerAuthorizationTokenFile],
    ];
    const CHOICES: &[Self] = &[Self::SkipSignature];
    const TOKEN_FILES: &[Self] = &[Self::ContainerAuthorizationTokenFile];

    fn reads(variable: &str) -> bool {
        variable.starts_with("AWS_")
    }
}

impl Key for Google {
    const CREDENTIALS: &[&[Self]] = &[
        &[Self::ServiceAccount],
        &[Self::ServiceAccountKey],
        &[Self::ApplicationCredentials],
        &[Self::BearerToken],
    ];
    const CHOICES: &[Self] = &[Self::SkipSignature];

    fn reads(variable: &str) -> bool {
        variable.starts_with("GOOGLE_") || variable == "SERVICE_ACCOUNT"
    }
}

impl Key for Azure {
    const CREDENTIALS: &[&[Self]] = &[
        &[Self::AccessKey],
        &[Self::Token],
        &[Self::SasKey],
        &[Self::UseAzureCli],
        &[Self::ClientId],
        &[Self::ObjectId],
        &[Self::MsiResourceId],
        &[Self::ClientId, Self::AuthorityId, Self::ClientSecret],
        &[Self::ClientId, Self::AuthorityId, Self::FederatedTokenFile],
        &[
            Self::FabricTokenServiceUrl,
            Self::FabricWorkloadHost,
            Self::FabricSessionToken,
            Self::FabricClusterIdentifier,
        ],
    ];
    const CHOICES: &[Self] = &[Self::SkipSignature, Self::CredentialType];
    const TOKEN_FILES: &[Self] = &[Self::FederatedTokenFile];

    fn reads(variable: &str) -> bool {
        variable.starts_with("AZURE_") || variable == "IDENTITY_ENDPOINT"
    }
}

/// The environment's settings, and after them the caller's.
pub fn settings<K: Key>(
    options: &[(String, String)],
    then: &Surroundings,
) -> Result<Vec<(K, String)>> {
    let mut given = parse::<K>(options)?;
    // An empty one, as from a template, must not hide the environment's.
    given.retain(|(key, value)| !key.is_credential() || !value.is_empty());
    let is_set = |value: &str| !value.is_empty() && !value.eq_ignore_ascii_case("false");
    let credentials = given.iter().filter(|(key, value)| key.is_credential() && is_set(value));
    let credentials = Vec::from_iter(credentials.map(|(key, _)| key));
    check_whole(&credentials)?;
    let inherited = then.variables.iter().filter_map(|(name, value)| {
        let key: K = name.to_str().filter(|it| K::reads(it))?.to_ascii_lowercase().parse().ok()?;
        let is_rival = key.is_credential() || K::CHOICES.contains(&key);
        (credentials.is_empty() || !is_rival).then_some((key, value.to_str()?.to_owned()))
    });
    let mut settings = Vec::from_iter(inherited);
    settings.extend(given);
    for (_, file) in settings.iter_mut().filter(|(key, _)| K::TOKEN_FILES.contains(key)) {
        if !file.is_empty() {
            *file = then.directory.join(&file).to_string_lossy().into_owned();
        }
    }
    Ok(settings)
}

/// Whether this is Azure's emulator by its own setting, or by an endpoint that cannot be Azure's.
pub fn may_be_azurite(options: &[(String, String)], then: &Surroundings) -> Result<bool> {
    let says_so = |(key, value): &(Azure, String)| match key {
        Azure::UseEmulator => crate::open::switch(value) == Some(true),
        Azure::Endpoint => value.starts_with("http://") || value.contains("/devstoreaccount"),
        _ => false,
    };
    Ok(settings(options, then)?.iter().any(says_so))
}

/// With only a part of some credentials, `object_store` would silently use the machine's role.
fn check_whole<K: Key>(given: &[&K]) -> Result<()> {
    for key in given {
        let sets = K::CREDENTIALS.iter().filter(|set| set.contains(key));
        let lacks = sets.map(|set| {
            Vec::from_iter(set.iter().filter(|it| !given.contains(it)).map(AsRef::as_ref))
        });
        if let Some(lacking) = lacks.min_by_key(Vec::len).filter(|it| !it.is_empty()) {
            return Err(invalid(format!(
                "{} needs {} beside it. Give all of the credentials as options, or all of them in \
                 the environment",
                key.as_ref(),
                lacking.join(" and "),
            )));
        }
    }
    Ok(())
}

pub fn parse<K: Key>(options: &[(String, String)]) -> Result<Vec<(K, String)>> {
    let key = |key: &str| key.parse().map_err(|_| no_such_option(key));
    options.iter().map(|(name, value)| Ok((key(name)?, value.clone()))).collect()
}

/// A secret in Base64 ends in `=`, so a mistyped `KEY=VALUE` can have it for a name.
fn no_such_option(name: &str) -> Error {
    let is_word = |word: &str| word.len() < 16 && word.chars().all(char::is_alphanumeric);
    match name.split(['_', '.', '-']).all(is_word) {
        true => invalid(format!("there is no option {name:?}")),
        false => {
            invalid("there is no option of that name, which is not shown as it may be a secret")
        }
    }
}

pub fn invalid(why: impl std::fmt::Display) -> Error {
    Error::InvalidInput(format!("check the storage options: {why}"))
}
