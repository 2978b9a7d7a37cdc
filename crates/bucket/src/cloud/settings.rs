//! Joins the caller's options with the environment's variables. Credentials come from only one of them.

use std::str::FromStr;

use ledgerline_format::{Error, Result};
use object_store::aws::AmazonS3ConfigKey as S3;
use object_store::azure::AzureConfigKey as Azure;
use object_store::gcp::GoogleConfigKey as Google;

use crate::Surroundings;
use crate::open::{is_switched_on, switch};

/// The name of one of a provider's settings.
pub trait Key: FromStr + AsRef<str> + PartialEq + 'static {
    /// The sets of keys that make whole credentials.
    const CREDENTIALS: &[&[Self]];
    /// The keys that choose among credentials.
    const CHOICES: &[Self];
    /// The keys that name a file, which may be read after the directory has changed.
    const FILES: &[Self];
    /// The keys that name an endpoint.
    const ENDPOINTS: &[Self];
    /// Other names that the provider's own tools have for a variable. Each yields to the usual one.
    const ALIASES: &[(&str, &str)] = &[];
    /// The variables by which those tools choose an account or an endpoint, and that cannot be
    /// followed here. Each is refused, unless a setting makes that choice.
    const OTHER_ACCOUNTS: &[&str];
    const OTHER_ENDPOINTS: &[&str] = &[];

    /// Whether `object_store` reads a variable of this name for this provider.
    fn reads(variable: &str) -> bool;

    fn is_credential(&self) -> bool {
        Self::CREDENTIALS.iter().any(|set| set.contains(self))
    }

    /// Whether this setting says who makes the requests.
    fn chooses_account(&self, value: &str) -> bool {
        (self.is_credential() || Self::CHOICES.contains(self)) && switch(value) != Some(false)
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
    const FILES: &[Self] = &[Self::ContainerAuthorizationTokenFile];
    const ENDPOINTS: &[Self] = &[Self::S3Endpoint, Self::Endpoint];
    const ALIASES: &[(&str, &str)] = &[("AWS_SECURITY_TOKEN", "AWS_SESSION_TOKEN")];
    const OTHER_ACCOUNTS: &[&str] =
        &["AWS_ACCESS_KEY", "AWS_CREDENTIAL_FILE", "AWS_CREDENTIAL_PROFILES_FILE"];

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
    const FILES: &[Self] = &[Self::ServiceAccount, Self::ApplicationCredentials];
    const ENDPOINTS: &[Self] = &[Self::BaseUrl];
    const OTHER_ACCOUNTS: &[&str] = &[
        "CLOUDSDK_AUTH_ACCESS_TOKEN",
        "CLOUDSDK_AUTH_ACCESS_TOKEN_FILE",
        "CLOUDSDK_AUTH_CREDENTIAL_FILE_OVERRIDE",
        "CLOUDSDK_AUTH_IMPERSONATE_SERVICE_ACCOUNT",
    ];
    const OTHER_ENDPOINTS: &[&str] = &["CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE"];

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
    const FILES: &[Self] = &[Self::FederatedTokenFile];
    const ENDPOINTS: &[Self] = &[Self::Endpoint, Self::UseEmulator];
    const ALIASES: &[(&str, &str)] =
        &[("AZURE_STORAGE_SERVICE_ENDPOINT", "AZURE_STORAGE_ENDPOINT")];
    const OTHER_ACCOUNTS: &[&str] = &["AZURE_CLIENT_CERTIFICATE_PATH", "AZURE_USERNAME"];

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
    given.retain(|(_, value)| !value.is_empty());
    let is_set = |value: &str| !value.eq_ignore_ascii_case("false");
    let credentials = given.iter().filter(|(key, value)| key.is_credential() && is_set(value));
    let credentials = Vec::from_iter(credentials.map(|(key, _)| key));
    check_whole(&credentials)?;
    let mut settings = Vec::new();
    for (name, value) in then.variables.iter().filter(|(_, value)| !value.is_empty()) {
        let Some(name) = name.to_str().filter(|it| K::reads(it)) else { continue };
        let alias =
            K::ALIASES.iter().find(|(it, usual)| *it == name && then.variable(usual).is_none());
        let Ok(key) = alias.map_or(name, |it| it.1).to_ascii_lowercase().parse::<K>() else {
            continue;
        };
        if credentials.is_empty() || !(key.is_credential() || K::CHOICES.contains(&key)) {
            let value = value.to_str().ok_or_else(|| invalid(format!("{name} is not UTF-8")))?;
            settings.push((key, value.to_owned()));
        }
    }
    settings.extend(given);
    for (_, file) in settings.iter_mut().filter(|(key, _)| K::FILES.contains(key)) {
        *file = then.directory.join(&file).to_string_lossy().into_owned();
    }
    Ok(settings)
}

/// Fails at a variable that would be passed over, so that another account or store would be used
/// than the provider's own tools use.
pub fn check_followed<K: Key>(
    settings: &[(K, String)],
    has_account: bool,
    then: &Surroundings,
) -> Result<()> {
    let has_endpoint = settings.iter().any(|(key, _)| K::ENDPOINTS.contains(key));
    let accounts = K::OTHER_ACCOUNTS.iter().filter(|_| !has_account).map(|it| (it, "credentials"));
    let endpoints = K::OTHER_ENDPOINTS.iter().filter(|_| !has_endpoint).map(|it| (it, "endpoint"));
    match accounts.chain(endpoints).find(|(name, _)| then.variable(name).is_some()) {
        Some((name, what)) => Err(invalid(format!(
            "{name} is not supported: unset it, or give the {what} in another way"
        ))),
        None => Ok(()),
    }
}

/// Whether this is Azure's emulator by its own setting, or by an endpoint that cannot be Azure's.
pub fn may_be_azurite(options: &[(String, String)], then: &Surroundings) -> Result<bool> {
    let says_so = |(key, value): &(Azure, String)| match key {
        Azure::UseEmulator => switch(value) == Some(true),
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

/// Takes one of our options from among `object_store`'s. It is off unless it or its variable is on.
pub fn take_switch(options: &mut Vec<(String, String)>, name: &str) -> Result<bool> {
    match options.extract_if(.., |(key, _)| key == name).last() {
        Some((_, it)) => {
            switch(&it).ok_or_else(|| invalid(format!("{name} must be true or false")))
        }
        None => Ok(is_switched_on(&format!("LEDGERLINE_{}", name.to_uppercase()))),
    }
}
