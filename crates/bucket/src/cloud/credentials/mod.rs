//! AWS's chain of credentials. A handle chooses one source as it opens, and never falls to the next:
//! a profile that fails must not turn into the machine's role. See journal/credentials.md.

mod fetch;
mod process;
mod profiles;
mod renewal;
mod services;

use std::sync::{Arc, Weak};

use ledgerline_format::Result;
use object_store::ClientConfigKey;
use object_store::aws::AmazonS3ConfigKey as S3Key;
use parking_lot::Mutex;

use super::amazon::Hosts;
use super::network::Network;
use super::settings::{Key, check_followed, invalid, settings};
use crate::Surroundings;
use crate::open::switch;
use profiles::Profiles;
pub use renewal::Renewed;
use services::Services;

pub const REGION: &str = "us-east-1";
/// What `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` turns off, besides the endpoints of profiles.
const ENDPOINTS: [&str; 5] = [
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AWS_ENDPOINT_URL_SSO",
    "AWS_ENDPOINT_URL_SSO_OIDC",
    "AWS_ENDPOINT_URL_STS",
];

#[derive(Clone, PartialEq)]
struct Role {
    arn: String,
    session: Option<String>,
}

#[derive(Clone, PartialEq)]
enum Source {
    /// Each renewal reads it again, and finds one of the others in it.
    Profile(String),
    Keys {
        id: String,
        secret: String,
        token: Option<String>,
    },
    Process(String),
    Sso {
        session: Option<String>,
        start_url: String,
        region: String,
        account: String,
        role: String,
    },
    Assumed {
        role: Role,
        external_id: Option<String>,
        base: Box<Self>,
    },
    WebIdentity {
        token_file: String,
        role: Role,
    },
    Container,
    Instance {
        endpoint: Option<String>,
    },
    Nothing,
}

impl Source {
    /// The machine's role, unless that is switched off.
    fn instance(surroundings: &Surroundings, in_profile: Option<&str>) -> Self {
        if surroundings.variable("AWS_EC2_METADATA_DISABLED").and_then(switch) == Some(true) {
            return Self::Nothing;
        }
        let endpoint = surroundings.variable("AWS_EC2_METADATA_SERVICE_ENDPOINT").or(in_profile);
        Self::Instance { endpoint: endpoint.map(str::to_owned) }
    }
}

/// A source and the way to it. Handles whose origins are equal share their credentials.
#[derive(Clone, PartialEq)]
struct Origin {
    source: Source,
    region: String,
    services: Services,
    client: Vec<(ClientConfigKey, String)>,
    network: Network,
    surroundings: Surroundings,
    /// A forked child lacks the thread that renews its parent's credentials.
    process: u32,
}

pub type Settings = Vec<(S3Key, String)>;

/// All that the options, the variables and the profile say of the way to S3.
pub struct Chosen {
    pub settings: Settings,
    /// None if `object_store` has all that it needs, as with keys.
    pub credentials: Option<Arc<Renewed>>,
    pub hosts: Hosts,
    pub network: Network,
    /// The endpoint that was given for STS.
    pub sts: Option<String>,
}

/// Takes `profile` from among the options, and adds the profile's region and endpoint to them.
/// Takes from `then` the endpoints that are to be ignored.
pub fn choose(options: &mut Vec<(String, String)>, then: &mut Surroundings) -> Result<Chosen> {
    let named = options.extract_if(.., |(key, _)| key == "profile" || key == "aws_profile").last();
    let (so_far, mut surroundings) = (settings(options, then)?, then.clone());
    let name = match named.as_ref().map(|(_, name)| name.as_str()) {
        Some(name) => Ok(Some(name).filter(|name| !name.is_empty())),
        None => profile_in(then),
    };
    let name = name.map(|name| name.unwrap_or("default").to_owned());
    let is_credential = |name: &str| name.parse().is_ok_and(|key: S3Key| key.is_credential());
    let is_given = options.iter().any(|(name, value)| is_credential(name) && !value.is_empty());
    if is_given && named.is_some() {
        return Err(invalid("give a profile or credentials, not both"));
    }
    let may_sign = named.is_some() || !is_given && !needs_no_source(&so_far);
    let has_endpoint =
        |settings: &Settings| settings.iter().any(|it| S3Key::ENDPOINTS.contains(&it.0));
    // It reads two small files, and waits for nothing.
    let load = || {
        futures::executor::block_on(Profiles::load(
            &surroundings,
            name.as_ref().map_err(|why| *why)?,
        ))
    };
    let profiles = match fetch::unlogged(load) {
        Err(_) if has_endpoint(&so_far) && !may_sign => None,
        loaded => Some(loaded.map_err(invalid)?),
    };
    let (profiles, name) = (profiles.as_ref(), name.unwrap_or_default());
    let either = |key: &str| {
        surroundings.variable(&format!("AWS_{}", key.to_uppercase())).or_else(|| profiles?.get(key))
    };
    let flag = |key: &str| {
        let says =
            |text| switch(text).ok_or_else(|| invalid(format!("{key} must be true or false")));
        either(key).map_or(Ok(false), says)
    };
    if flag("ignore_configured_endpoint_urls")? {
        ENDPOINTS.iter().for_each(|name| then.set(name, None));
    }
    let so_far = settings(options, then)?;
    let dual_stack = match get(&so_far, S3Key::UseDualstackEndpoint) {
        Some(_) => is_on(&so_far, S3Key::UseDualstackEndpoint),
        None => flag("use_dualstack_endpoint")?,
    };
    let hosts = Hosts { fips: flag("use_fips_endpoint")?, dual_stack };
    let network = Network::of(then, either("ca_bundle"));
    check_followed(&so_far, !may_sign || name != "default" || named.is_some(), then)?;

    let mut add = |key: &str, value: &str| options.push((key.to_owned(), value.to_owned()));
    let mut region = get(&so_far, S3Key::Region).or(get(&so_far, S3Key::DefaultRegion));
    if let (None, Some(its)) = (&region, profiles.and_then(Profiles::region)) {
        add("region", region.insert(its.to_owned()));
    }
    if let Some(its) =
        profiles.and_then(Profiles::endpoint_of_store).filter(|_| !has_endpoint(&so_far))
    {
        add("endpoint", its);
    }
    let source = if may_sign && profiles.is_some_and(Profiles::has_credentials) {
        add("skip_signature", "false");
        Some(Source::Profile(name))
    } else if named.is_some() {
        return Err(invalid(format!("the AWS profile {name:?} has no credentials")));
    } else {
        let instance =
            profiles.map_or_else(|| Source::instance(&surroundings, None), Profiles::instance);
        without_profile(&so_far, is_given, instance)?
    };
    let settings = settings(options, then)?;
    let services = Services::new(get(&so_far, S3Key::StsEndpoint), then, profiles, hosts);
    let sts = services.sts.clone();
    let Some(source) = source else {
        return Ok(Chosen { settings, credentials: None, hosts, network, sts });
    };

    if !matches!(source, Source::Profile(_)) {
        surroundings.keep_only_aws();
    }
    let client = so_far.into_iter().filter_map(|(key, value)| match key {
        S3Key::Client(key) => Some((key, value)),
        _ => None,
    });
    let (region, process) = (region.unwrap_or(REGION.to_owned()), std::process::id());
    let client = client.collect();
    let origin = Origin {
        source,
        region,
        services,
        client,
        network: network.clone(),
        surroundings,
        process,
    };
    Ok(Chosen { settings, credentials: Some(shared(origin)), hosts, network, sts })
}

/// AWS's command line prefers the first of these variables, and boto3 the second.
fn profile_in(then: &Surroundings) -> Result<Option<&str>, &'static str> {
    match ["AWS_PROFILE", "AWS_DEFAULT_PROFILE"].map(|name| then.variable(name)) {
        [Some(one), Some(other)] if one != other => {
            Err("AWS_PROFILE and AWS_DEFAULT_PROFILE name different profiles: unset one")
        }
        [one, other] => Ok(one.or(other)),
    }
}

pub fn get(settings: &Settings, key: S3Key) -> Option<String> {
    let last = settings.iter().rfind(|(its, _)| *its == key);
    last.map(|(_, value)| value.clone())
}

pub fn is_on(settings: &Settings, key: S3Key) -> bool {
    get(settings, key).is_some_and(|value| switch(&value) == Some(true))
}

fn needs_no_source(settings: &Settings) -> bool {
    let key = get(settings, S3Key::AccessKeyId).or(get(settings, S3Key::SecretAccessKey));
    key.is_some() || is_on(settings, S3Key::SkipSignature)
}

/// None leaves the credentials to `object_store`. `is_given` says that they are in the options.
fn without_profile(
    settings: &Settings,
    is_given: bool,
    instance: Source,
) -> Result<Option<Source>> {
    let get = |key| get(settings, key);
    let container =
        get(S3Key::ContainerCredentialsRelativeUri).or(get(S3Key::ContainerCredentialsFullUri));
    Ok(if needs_no_source(settings) {
        None
    } else if let Some(token_file) = get(S3Key::WebIdentityTokenFile) {
        let lacking = || invalid("AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN beside it");
        let arn = get(S3Key::RoleArn).ok_or_else(lacking)?;
        let role = Role { arn, session: get(S3Key::RoleSessionName) };
        Some(Source::WebIdentity { token_file, role })
    } else if is_given {
        // The library takes a container's address only from the environment.
        None
    } else if container.is_some() {
        Some(Source::Container)
    } else if let Source::Instance { endpoint } = instance {
        // Nor does it speak the first version of the metadata service.
        let endpoint = get(S3Key::MetadataEndpoint).or(endpoint);
        (!is_on(settings, S3Key::ImdsV1Fallback)).then_some(Source::Instance { endpoint })
    } else {
        Some(instance)
    })
}

/// So that a thousand handles ask a token service once.
fn shared(origin: Origin) -> Arc<Renewed> {
    static LIVE: Mutex<Vec<(Origin, Weak<Renewed>)>> = Mutex::new(Vec::new());

    let make = |origin: Origin| Arc::new(Renewed::new(move || fetch::fetch(&origin)));
    // Never waited for, as a forked child may have inherited it locked.
    let Some(mut live) = LIVE.try_lock() else { return make(origin) };
    live.retain(|(_, it)| it.strong_count() > 0);
    let found = live.iter().filter(|(its, _)| *its == origin).find_map(|(_, it)| it.upgrade());
    found.unwrap_or_else(|| {
        let made = make(origin.clone());
        live.push((origin, Arc::downgrade(&made)));
        made
    })
}
