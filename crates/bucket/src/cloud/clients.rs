//! Builds a provider's clients from the environment and the caller's options.

use std::sync::Arc;

use ledgerline_format::Result;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as S3Key};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ClientConfigKey, RetryConfig};
use url::Url;

use super::Client;
use super::heard::{Heard, Listening};
use super::settings::{invalid, parse, settings};
use super::transport::Connector;
use crate::open::{not_a_lake, refuse_credentials};

/// As good as none. A request is given up for its silence, and never for its length.
const TIMEOUT: &str = "365days";

/// Opening a log takes dozens of connections at once, which the store should soon get back.
const IDLE_TIMEOUT: &str = "15s";

/// One client for each endpoint, and at least one.
pub fn build(
    url: &Url,
    options: &[(String, String)],
    heard: &Heard,
) -> Result<Vec<Arc<dyn Client>>> {
    match url.scheme() {
        _ if !url.has_host() => Err(not_a_lake(url.as_str(), "it names no bucket")),
        "s3" | "s3a" => s3(url, options, heard),
        "gs" => Ok(vec![google(url, options, heard)?]),
        "az" | "abfs" | "abfss" => Ok(vec![azure(url, options, heard)?]),
        _ => Err(not_a_lake(url.as_str(), "use s3://, gs://, az://, memory:// or a folder")),
    }
}

/// The three builders have the same methods, but no common trait.
macro_rules! configured {
    ($builder:ident, $key:ident, $url:expr, $options:expr, $heard:expr) => {{
        let builder = $builder::new()
            .with_url($url.as_str())
            .with_http_connector(Listening(Connector, $heard.clone()))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let ours = [("timeout", TIMEOUT), ("pool_idle_timeout", IDLE_TIMEOUT)];
        let ours = ours.map(|(key, value)| (key.to_owned(), value.to_owned()));
        settings::<$key>(&[&ours, $options].concat())?
            .into_iter()
            .fold(builder, |b, (key, value)| b.with_config(key, value))
    }};
}

fn s3(url: &Url, options: &[(String, String)], heard: &Heard) -> Result<Vec<Arc<dyn Client>>> {
    let mut builder = configured!(AmazonS3Builder, S3Key, url, options, heard);
    let given = parse::<S3Key>(options)?.into_iter().find_map(|(key, value)| {
        matches!(key, S3Key::Endpoint | S3Key::S3Endpoint).then_some(value)
    });
    let endpoints = given
        .or_else(|| builder.get_config_value(&S3Key::S3Endpoint))
        .or_else(|| builder.get_config_value(&S3Key::Endpoint));
    let Some(endpoints) = endpoints.filter(|endpoints| !endpoints.is_empty()) else {
        return Ok(vec![Arc::new(builder.build().map_err(invalid)?)]);
    };
    let mut clients: Vec<Arc<dyn Client>> = Vec::new();
    for endpoint in endpoints.split(',').map(str::trim) {
        let client = at_endpoint(builder.clone(), endpoint)?.build().map_err(invalid)?;
        builder = builder.with_credentials(client.credentials().clone());
        clients.push(Arc::new(client));
    }
    Ok(clients)
}

fn at_endpoint(builder: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    refuse_credentials(endpoint)?;
    let builder = builder.with_config(S3Key::S3Endpoint, endpoint);
    match Url::parse(endpoint).as_ref().map(Url::scheme) {
        Ok("https") => Ok(builder),
        Ok("http") => {
            // Reading the system's certificates is most of what a client costs to build.
            let uses_tls = [S3Key::WebIdentityTokenFile, S3Key::ContainerCredentialsFullUri]
                .iter()
                .any(|key| builder.get_config_value(key).is_some());
            let no_certificates = S3Key::Client(ClientConfigKey::NoSystemCertificates);
            Ok(builder.with_allow_http(true).with_config(no_certificates, (!uses_tls).to_string()))
        }
        _ => Err(invalid("an endpoint must start with http:// or https://")),
    }
}

fn google(url: &Url, options: &[(String, String)], heard: &Heard) -> Result<Arc<dyn Client>> {
    let builder = configured!(GoogleCloudStorageBuilder, GoogleConfigKey, url, options, heard);
    Ok(Arc::new(builder.build().map_err(invalid)?))
}

fn azure(url: &Url, options: &[(String, String)], heard: &Heard) -> Result<Arc<dyn Client>> {
    let builder = configured!(MicrosoftAzureBuilder, AzureConfigKey, url, options, heard);
    Ok(Arc::new(builder.build().map_err(invalid)?))
}
