//! What an AWS profile says: its settings, and the source of its credentials.
//!
//! The library can follow a profile by itself, but only by the environment of the moment.

use std::ffi::OsStr;
use std::path::Path;

use aws_config::profile::{self, ProfileSet};
use aws_runtime::env_config::file::{EnvConfigFileKind as Kind, EnvConfigFiles};
use aws_runtime::env_config::property::PropertiesKey;

use super::{Role, Source, fetch};
use crate::cloud::transport::Fallible;
use crate::open::switch;
use crate::{Env, Surroundings};

/// A profile with any of these means to give credentials.
const CREDENTIALS: [&str; 8] = [
    "aws_access_key_id",
    "aws_secret_access_key",
    "credential_process",
    "login_session",
    "role_arn",
    "sso_session",
    "sso_start_url",
    "web_identity_token_file",
];

/// All the profiles, of which one is chosen.
pub struct Profiles<'a> {
    all: ProfileSet,
    surroundings: &'a Surroundings,
}

impl<'a> Profiles<'a> {
    /// Chooses the profile of this name, which must exist unless it is the default one.
    pub async fn load(surroundings: &'a Surroundings, name: &str) -> Fallible<Self> {
        let ((disk, variables), files) = (Default::default(), files(surroundings));
        let all = profile::load(&disk, &variables, &files, Some(name.to_owned().into())).await;
        let all = all.map_err(|error| {
            format!("AWS's profiles cannot be read: {}", fetch::with_causes(&error))
        })?;
        if name != "default" && all.get_profile(name).is_none() {
            return Err(format!("there is no AWS profile {name:?}").into());
        }
        Ok(Self { all, surroundings })
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.all.get(key).filter(|value| !value.is_empty())
    }

    /// An indented line after it counts as more of its value.
    pub fn region(&self) -> Option<&str> {
        self.get("region")?.lines().next().filter(|it| !it.is_empty() && !it.contains(' '))
    }

    pub fn has_credentials(&self) -> bool {
        CREDENTIALS.iter().any(|key| self.all.get(key).is_some())
    }

    /// The endpoint in the profile's `services` section.
    pub fn endpoint_of(&self, service: &str) -> Option<&str> {
        let section = PropertiesKey::builder().section_key("services");
        let key = section.section_name(self.get("services")?).property_name(service);
        let key = key.sub_property_name("endpoint_url").build().ok()?;
        self.all.other_sections().get(&key).map(String::as_str).filter(|_| self.heeds_endpoints())
    }

    pub fn endpoint_of_store(&self) -> Option<&str> {
        self.endpoint_of("s3").or(self.get("endpoint_url").filter(|_| self.heeds_endpoints()))
    }

    fn heeds_endpoints(&self) -> bool {
        let ignores = self.surroundings.variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS");
        ignores.or(self.get("ignore_configured_endpoint_urls")).and_then(switch) != Some(true)
    }

    /// The machine's role, unless that is switched off.
    pub fn instance(&self) -> Source {
        Source::instance(self.surroundings, self.get("ec2_metadata_service_endpoint"))
    }

    /// Where the chosen profile's credentials come from.
    pub fn source(&self) -> Fallible<Source> {
        self.source_of(self.all.selected_profile(), &[])
    }

    /// `users` are the profiles whose `source_profile` led here, the nearest last.
    fn source_of(&self, name: &str, users: &[&str]) -> Fallible<Source> {
        let profile =
            self.all.get_profile(name).ok_or(format!("there is no AWS profile {name:?}"))?;
        let get = |key: &str| profile.get(key).map(str::to_owned);
        if !users.is_empty() && get("aws_access_key_id").is_some() {
            return keys(get);
        }
        // A profile that is its own source gives its other credentials to its role.
        let arn = get("role_arn").filter(|_| users.last() != Some(&name));
        let token_file = get("web_identity_token_file");
        // A role's trust policy may go by the names that AWS's library gives.
        let kind = token_file.as_ref().map_or("assume-role-from", |_| "web-identity-token");
        let usual = || format!("{kind}-profile-{}", Env::system().now().0 / 1000);
        let session = Some(get("role_session_name").unwrap_or_else(usual));
        if let (None, Some(kind)) = (&arn, get("credential_source"))
            && !users.is_empty()
        {
            return self.credential_source(&kind);
        }
        match (arn.map(|arn| Role { arn, session }), token_file) {
            (Some(role), Some(token_file)) => Ok(Source::WebIdentity { token_file, role }),
            (None, Some(_)) => Err("web_identity_token_file needs role_arn beside it".into()),
            (Some(_), None) if users.contains(&name) => {
                Err(format!("source_profile leads from {name:?} back to itself").into())
            }
            (Some(role), None) => {
                let base = match (get("source_profile"), get("credential_source")) {
                    (Some(next), None) => self.source_of(&next, &[users, &[name]].concat())?,
                    (None, Some(kind)) => self.credential_source(&kind)?,
                    _ => Err("role_arn needs either source_profile or credential_source")?,
                };
                Ok(Source::Assumed { role, external_id: get("external_id"), base: base.into() })
            }
            _ if get("sso_session").or(get("sso_start_url")).is_some() => {
                let session = get("sso_session");
                let section = session.as_ref().and_then(|it| self.all.sso_session(it));
                let needed = |key| {
                    let shared = section.and_then(|it| it.get(key)).map(str::to_owned);
                    shared.or(get(key)).ok_or(format!("it has no {key}"))
                };
                let (start_url, region) = (needed("sso_start_url")?, needed("sso_region")?);
                let (account, role) = (needed("sso_account_id")?, needed("sso_role_name")?);
                Ok(Source::Sso { session, start_url, region, account, role })
            }
            _ if get("login_session").is_some() => {
                Err("a profile made by `aws login` is not supported".into())
            }
            _ => get("credential_process").map_or_else(|| keys(get), |it| Ok(Source::Process(it))),
        }
    }

    fn credential_source(&self, kind: &str) -> Fallible<Source> {
        match kind.to_lowercase().as_str() {
            "environment" => {
                keys(|key| self.surroundings.variable(&key.to_uppercase()).map(str::to_owned))
            }
            "ecscontainer" => Ok(Source::Container),
            "ec2instancemetadata" => Ok(self.instance()),
            _ => Err(format!("there is no credential_source {kind:?}").into()),
        }
    }
}

fn keys(get: impl Fn(&str) -> Option<String>) -> Fallible<Source> {
    let needed = |key| get(key).ok_or(format!("{key} is missing"));
    let (id, secret) = (needed("aws_access_key_id")?, needed("aws_secret_access_key")?);
    Ok(Source::Keys { id, secret, token: get("aws_session_token") })
}

/// What they hold now. As in AWS's own tools, one that cannot be read counts as empty.
fn files(then: &Surroundings) -> EnvConfigFiles {
    let text = |variable: &str, usual| {
        let path = then.variables.get(OsStr::new(variable)).map_or(Path::new(usual), Path::new);
        let bytes = std::fs::read(then.path(path)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    };
    let credentials = text("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials");
    EnvConfigFiles::builder()
        .with_contents(Kind::Config, text("AWS_CONFIG_FILE", "~/.aws/config"))
        .with_contents(Kind::Credentials, credentials)
        .build()
}
