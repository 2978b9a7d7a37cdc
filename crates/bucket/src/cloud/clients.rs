//! Builds a provider's clients from the environment and the caller's options.

use std::sync::Arc;

use ledgerline_format::Result;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as S3Key, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ClientConfigKey, ClientOptions, RetryConfig};
use parking_lot::Mutex;
use url::Url;

use super::azure_login::AzureLogin;
use super::checksums::Checksums;
use super::heard::{Heard, Listening};
use super::listing::is_directory_bucket;
use super::pool::Pool;
use super::s3::S3;
use super::settings::{Key, invalid, parse, settings};
use super::transport::Connector;
use super::{Client, Store, azure_cli, credentials};
use crate::Surroundings;
use crate::open::{not_a_lake, refuse_credentials, switch};

/// As good as none. A request is given up for its silence, and never for its length.
const TIMEOUT: &str = "365days";

/// S3 closes an idle connection after about 20 s, and a request that met that would fail.
const IDLE_TIMEOUT: &str = "15s";

/// Makes HTTP clients that share a handle's connections, and remembers the last that it made.
#[derive(Clone, Debug)]
struct Connecting(Arc<Listening<Connector>>, Arc<Mutex<Option<HttpClient>>>);

impl HttpConnector for Connecting {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.1.lock().insert(self.0.connect(options)?).clone())
    }
}

/// One client for each endpoint, and at least one.
pub fn build(
    url: &Url,
    options: &mut Vec<(String, String)>,
    then: &Surroundings,
    heard: &Heard,
    pool: &Arc<Pool>,
) -> Result<Vec<Client>> {
    let http = Connecting(Listening(Connector(pool.clone()), heard.clone()).into(), Arc::default());
    let only = |store| Ok(vec![Client { store, s3: None, checksums: Checksums::new(|| None) }]);
    match url.scheme() {
        _ if !url.has_host() => Err(not_a_lake(url.as_str(), "it names no bucket")),
        "s3" | "s3a" => s3(url, options, then, &http),
        "gs" => only(google(url, options, then, &http)?),
        "az" | "abfs" | "abfss" => only(azure(url, options, then, &http)?),
        _ => Err(not_a_lake(url.as_str(), "use s3://, gs://, az://, memory:// or a folder")),
    }
}

/// The three builders have the same methods, but no common trait.
macro_rules! configured {
    ($builder:ident, $key:ident, $url:expr, $settings:expr, $http:expr) => {{
        let builder = $builder::new()
            .with_url($url.as_str())
            .with_http_connector($http.clone())
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let ours =
            [(ClientConfigKey::Timeout, TIMEOUT), (ClientConfigKey::PoolIdleTimeout, IDLE_TIMEOUT)];
        let ours = ours.into_iter().map(|(key, value)| ($key::Client(key), value));
        ours.chain($settings.iter().map(|(key, value)| (*key, value.as_str())))
            .fold(builder, |b, (key, value)| b.with_config(key, value))
    }};
}

fn s3(
    url: &Url,
    options: &mut Vec<(String, String)>,
    then: &Surroundings,
    http: &Connecting,
) -> Result<Vec<Client>> {
    let (mut settings, fetched) = credentials::with_settings(options, then)?;
    let leads_there = |(key, value): &(S3Key, String)| {
        matches!(key, S3Key::Endpoint | S3Key::S3Endpoint | S3Key::S3Express) && !value.is_empty()
    };
    if is_directory_bucket(url) && !settings.iter().any(leads_there) {
        settings.push((S3Key::S3Express, "true".to_owned()));
    }
    let builder = configured!(AmazonS3Builder, S3Key, url, settings, http);
    let mut builder = fetched.into_iter().fold(builder, AmazonS3Builder::with_credentials);
    let is_plain = settings.iter().all(|(key, _)| leaves_requests_plain(key));
    // This is kept in place of the builder, which takes kilobytes.
    settings.retain(|(key, _)| !key.is_credential() && *key != S3Key::Endpoint);
    let recipe = Arc::new((url.to_string(), settings.into_boxed_slice(), http.clone()));
    let build = |builder: AmazonS3Builder, endpoint: Option<&str>| {
        let store = builder.clone().build().map_err(invalid)?;
        // The client for the bucket itself is made last, after those for credentials.
        let http = http.1.lock().take().filter(|_| is_plain);
        let s3 = http.and_then(|http| own_client(http, url, &builder, endpoint, &store));
        let (recipe, endpoint) = (recipe.clone(), endpoint.map(str::to_owned));
        let credentials = store.credentials().clone();
        let checksums = Checksums::new(move || {
            let (url, settings, http) = &*recipe;
            let builder = configured!(AmazonS3Builder, S3Key, url, settings, http)
                .with_credentials(credentials.clone())
                .with_checksum_algorithm(Checksum::SHA256);
            endpoint.as_deref().into_iter().try_fold(builder, at_endpoint).ok()?.build().ok()
        });
        Ok((store.credentials().clone(), Client { store: Box::new(store), s3, checksums }))
    };
    let given = parse::<S3Key>(options)?.into_iter().find_map(|(key, value)| {
        matches!(key, S3Key::Endpoint | S3Key::S3Endpoint).then_some(value)
    });
    let endpoints = given
        .or_else(|| builder.get_config_value(&S3Key::S3Endpoint))
        .or_else(|| builder.get_config_value(&S3Key::Endpoint));
    let Some(endpoints) = endpoints.filter(|endpoints| !endpoints.is_empty()) else {
        return build(builder, None).map(|(_, client)| vec![client]);
    };
    let mut clients = Vec::new();
    for endpoint in endpoints.split(',').map(str::trim) {
        let (credentials, client) = build(at_endpoint(builder.clone(), endpoint)?, Some(endpoint))?;
        builder = builder.with_credentials(credentials);
        clients.push(client);
    }
    Ok(clients)
}

/// Any other setting, such as one for encryption, leaves gets and puts to `object_store`.
fn leaves_requests_plain(key: &S3Key) -> bool {
    use S3Key::*;
    match key {
        Client(key) => *key != ClientConfigKey::DefaultContentType,
        Region | DefaultRegion | Endpoint | S3Endpoint | VirtualHostedStyleRequest => true,
        SkipSignature | RoleSessionName | StsEndpoint | MetadataEndpoint | ImdsV1Fallback => true,
        key => key.is_credential(),
    }
}

fn own_client(
    http: HttpClient,
    url: &Url,
    builder: &AmazonS3Builder,
    endpoint: Option<&str>,
    store: &AmazonS3,
) -> Option<S3> {
    let is_set = |key| switch(&builder.get_config_value(&key)?);
    let region = builder.get_config_value(&S3Key::Region).unwrap_or("us-east-1".to_owned());
    let name = url.host_str()?;
    let bucket = match (endpoint, is_set(S3Key::VirtualHostedStyleRequest)?) {
        (Some(endpoint), true) => endpoint.to_owned(),
        (Some(endpoint), false) => format!("{}/{name}", endpoint.trim_end_matches('/')),
        (None, true) => format!("https://{name}.s3.{region}.amazonaws.com"),
        (None, false) => format!("https://s3.{region}.amazonaws.com/{name}"),
    };
    let credentials = (!is_set(S3Key::SkipSignature)?).then(|| store.credentials().clone());
    Some(S3::new(http, &bucket.parse().ok()?, region, credentials))
}

fn at_endpoint(builder: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    refuse_credentials(endpoint)?;
    let builder = builder.with_config(S3Key::S3Endpoint, endpoint);
    match Url::parse(endpoint).as_ref().map(Url::scheme) {
        Ok("https") => Ok(builder),
        Ok("http") => {
            // Reading the system's certificates is most of what a client costs to build.
            let uses_tls = builder.get_config_value(&S3Key::ContainerCredentialsFullUri).is_some();
            let no_certificates = S3Key::Client(ClientConfigKey::NoSystemCertificates);
            Ok(builder.with_allow_http(true).with_config(no_certificates, (!uses_tls).to_string()))
        }
        _ => Err(invalid("an endpoint must start with http:// or https://")),
    }
}

fn google(
    url: &Url,
    options: &[(String, String)],
    then: &Surroundings,
    http: &Connecting,
) -> Result<Box<dyn Store>> {
    let settings = settings::<GoogleConfigKey>(options, then)?;
    let builder = configured!(GoogleCloudStorageBuilder, GoogleConfigKey, url, settings, http);
    Ok(Box::new(builder.build().map_err(invalid)?))
}

fn azure(
    url: &Url,
    options: &mut Vec<(String, String)>,
    then: &Surroundings,
    http: &Connecting,
) -> Result<Box<dyn Store>> {
    azure_cli::add_to(options, url, then)?;
    let settings = settings::<AzureConfigKey>(options, then)?;
    let mut builder = configured!(MicrosoftAzureBuilder, AzureConfigKey, url, settings, http);
    if let Some(login) = AzureLogin::if_chosen(&settings, then) {
        builder = builder.with_credentials(Arc::new(login));
    }
    Ok(Box::new(builder.build().map_err(invalid)?))
}
