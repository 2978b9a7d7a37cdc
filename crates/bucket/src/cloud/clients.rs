//! Builds a provider's clients from the environment and the caller's options.

use std::sync::Arc;

use ledgerline_format::Result;
use object_store::aws::{
    AmazonS3Builder, AmazonS3ConfigKey as S3Key, AwsCredentialProvider, Checksum,
};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ClientConfigKey, ClientOptions, RetryConfig};
use parking_lot::Mutex;
use url::Url;

use super::amazon::Hosts;
use super::azure_login::AzureLogin;
use super::checksums::Checksums;
use super::credentials::{Chosen, REGION, Settings, get, is_on};
use super::heard::{Heard, Listening};
use super::listing::is_directory_bucket;
use super::network::Network;
use super::pool::Pool;
use super::s3::S3;
use super::settings::{Key, check_followed, invalid, parse, settings};
use super::signatures::Provider;
use super::sts::Sts;
use super::transport::Connector;
use super::vouchers::Notary;
use super::{Client, Store, azure_cli, credentials, google};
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

/// The ways to a bucket.
pub struct Clients {
    /// One for each endpoint, and at least one.
    pub first: Vec<Client>,
    /// For S3, which may say that the bucket is in another region.
    pub recipe: Option<Arc<Recipe>>,
}

/// Adds to the options what other settings imply, and takes from `then` what is to be ignored.
pub fn build(
    url: &Url,
    options: &mut Vec<(String, String)>,
    then: &mut Surroundings,
    heard: &Heard,
    pool: &Arc<Pool>,
) -> Result<Clients> {
    let http = |network: Network| {
        let connector = Connector(pool.clone(), network.into());
        Connecting(Listening(connector, heard.clone()).into(), Arc::default())
    };
    let (store, notary) = match url.scheme() {
        _ if !url.has_host() => return Err(not_a_lake(url.as_str(), "it names no bucket")),
        "s3" | "s3a" => {
            let chosen = credentials::choose(options, then)?;
            chosen.credentials.iter().for_each(|it| heard.tell(it.clone()));
            return s3(url, options, http(chosen.network.clone()), chosen);
        }
        "gs" => (google(url, options, then, &http(Network::of(then, None)))?, None),
        "az" | "abfs" | "abfss" => azure(url, options, then, &http(Network::of(then, None)))?,
        _ => {
            return Err(not_a_lake(url.as_str(), "use s3://, gs://, az://, memory:// or a folder"));
        }
    };
    let first = vec![Client {
        store,
        s3: None,
        checksums: Checksums::new(|| None),
        endpoint: None,
        notary,
    }];
    Ok(Clients { first, recipe: None })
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
    options: &[(String, String)],
    http: Connecting,
    chosen: Chosen,
) -> Result<Clients> {
    let sts = Box::new(Sts::new(&chosen));
    let Chosen { mut settings, credentials, hosts, .. } = chosen;
    let credentials = credentials.map(|it| it as AwsCredentialProvider);
    let given = parse::<S3Key>(options)?.into_iter();
    let given = given.filter(|(key, value)| S3Key::ENDPOINTS.contains(key) && !value.is_empty());
    let listed = given.map(|(_, value)| value).next();
    let listed = listed.or_else(|| S3Key::ENDPOINTS.iter().find_map(|key| get(&settings, *key)));
    let endpoints =
        Vec::from_iter(listed.iter().flat_map(|it| it.split(',')).map(|it| it.trim().to_owned()));
    if is_directory_bucket(url) && listed.is_none() && get(&settings, S3Key::S3Express).is_none() {
        settings.push((S3Key::S3Express, "true".to_owned()));
    }
    let region = get(&settings, S3Key::Region).or(get(&settings, S3Key::DefaultRegion));
    let region = region.unwrap_or(REGION.to_owned());
    settings.retain(|(key, _)| !S3Key::ENDPOINTS.contains(key));
    let mut recipe = Recipe {
        url: url.clone(),
        settings,
        endpoints,
        hosts,
        http,
        credentials,
        region: region.clone(),
        sts,
    };
    // The others share this one's credentials, and the certificates that it has read.
    let (builder, _) = recipe.builder(&region, recipe.endpoints.first())?;
    let first = builder.build().map_err(invalid)?;
    recipe.credentials = Some(first.credentials().clone());
    recipe.settings.retain(|(key, _)| !key.is_credential());
    let recipe = Arc::new(recipe);
    Ok(Clients { first: recipe.clients(&region)?, recipe: Some(recipe) })
}

/// What S3's clients are built from. It is kept in place of a builder, which takes kilobytes.
pub struct Recipe {
    url: Url,
    settings: Settings,
    /// Empty for Amazon's own.
    pub endpoints: Vec<String>,
    pub hosts: Hosts,
    http: Connecting,
    pub credentials: Option<AwsCredentialProvider>,
    /// As it was given.
    pub region: String,
    pub sts: Box<Sts>,
}

impl Recipe {
    pub fn is_virtual_hosted(&self) -> bool {
        is_on(&self.settings, S3Key::VirtualHostedStyleRequest)
    }

    pub fn clients(self: &Arc<Self>, region: &str) -> Result<Vec<Client>> {
        let places = 0..self.endpoints.len().max(1);
        places.map(|place| self.client(region, place)).collect()
    }

    fn client(self: &Arc<Self>, region: &str, place: usize) -> Result<Client> {
        let (builder, bucket) = self.builder(region, self.endpoints.get(place))?;
        let payer = builder.get_config_value(&S3Key::RequestPayer);
        let store = builder.build().map_err(invalid)?;
        // The client for the bucket itself is made last, after those for credentials.
        let is_plain = self.settings.iter().all(|(key, _)| leaves_requests_plain(key));
        let http = self.http.1.lock().take();
        let signs = !is_on(&self.settings, S3Key::SkipSignature);
        // A directory bucket takes only the keys of a session.
        let can_vouch = signs && !is_on(&self.settings, S3Key::S3Express);
        let notary = http.clone().filter(|_| can_vouch);
        let requester_pays = payer.is_some_and(|it| switch(&it) != Some(false));
        let provider = Provider::S3 { store: store.clone(), region: region.into(), requester_pays };
        let notary = notary.map(|http| Notary::new(provider, http));
        let s3 = http.filter(|_| is_plain).zip(bucket).map(|(http, bucket)| {
            S3::new(http, &bucket, region.to_owned(), signs.then(|| store.credentials().clone()))
        });
        let (recipe, region) = (self.clone(), region.to_owned());
        let checksums = Checksums::new(move || {
            let (builder, _) = recipe.builder(&region, recipe.endpoints.get(place)).ok()?;
            builder.with_checksum_algorithm(Checksum::SHA256).build().ok()
        });
        let endpoint = self.endpoints.get(place).cloned();
        Ok(Client { store: Box::new(store), s3, checksums, endpoint, notary })
    }

    /// Also gives the bucket's URL, unless it is left to `object_store`.
    fn builder(
        &self,
        region: &str,
        endpoint: Option<&String>,
    ) -> Result<(AmazonS3Builder, Option<Url>)> {
        let Self { url, settings, hosts, http, .. } = self;
        let builder = configured!(AmazonS3Builder, S3Key, url, settings, http).with_region(region);
        let builder =
            self.credentials.iter().cloned().fold(builder, AmazonS3Builder::with_credentials);
        let (name, in_host) = (url.authority(), is_on(settings, S3Key::VirtualHostedStyleRequest));
        let (endpoint, in_host) = match endpoint {
            Some(endpoint) => (endpoint.clone(), in_host),
            None if !is_on(settings, S3Key::S3Express) => hosts.s3(name, region, in_host),
            None if hosts.are_usual(region) => return Ok((builder, None)),
            None => return Err(invalid("give this directory bucket's endpoint")),
        };
        let bucket = match in_host {
            true => endpoint.parse(),
            false => format!("{}/{name}", endpoint.trim_end_matches('/')).parse(),
        };
        let builder = match in_host {
            true => builder.with_virtual_hosted_style_request(true),
            false => builder,
        };
        Ok((at_endpoint(builder, &endpoint)?, bucket.ok()))
    }
}

/// Any other setting, such as one for encryption, leaves gets and puts to `object_store`.
fn leaves_requests_plain(key: &S3Key) -> bool {
    use S3Key::*;
    match key {
        Client(key) => *key != ClientConfigKey::DefaultContentType,
        Region | DefaultRegion | UseDualstackEndpoint | VirtualHostedStyleRequest => true,
        SkipSignature | RoleSessionName | StsEndpoint | MetadataEndpoint | ImdsV1Fallback => true,
        _ => false,
    }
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
    options: &mut Vec<(String, String)>,
    then: &Surroundings,
    http: &Connecting,
) -> Result<Box<dyn Store>> {
    let own = settings::<GoogleConfigKey>(options, then)?;
    let is_emulated = then.variable("STORAGE_EMULATOR_HOST").is_some();
    let has_account = is_emulated || own.iter().any(|(key, value)| key.chooses_account(value));
    google::add_to(options, then)?;
    let settings = settings::<GoogleConfigKey>(options, then)?;
    check_followed(&settings, has_account, then)?;
    let builder = configured!(GoogleCloudStorageBuilder, GoogleConfigKey, url, settings, http);
    Ok(Box::new(builder.build().map_err(invalid)?))
}

fn azure(
    url: &Url,
    options: &mut Vec<(String, String)>,
    then: &Surroundings,
    http: &Connecting,
) -> Result<(Box<dyn Store>, Option<Notary>)> {
    azure_cli::add_to(options, url, then)?;
    let settings = settings::<AzureConfigKey>(options, then)?;
    // A certificate or a password goes with these two, which alone would choose the machine's identity.
    let is_a_name = |key| matches!(key, AzureConfigKey::ClientId | AzureConfigKey::AuthorityId);
    let has_account = settings.iter().any(|(key, it)| key.chooses_account(it) && !is_a_name(*key));
    check_followed(&settings, has_account, then)?;
    then.check_unchanged(&["AZURITE_BLOB_STORAGE_URL"]).map_err(invalid)?;
    let mut builder = configured!(MicrosoftAzureBuilder, AzureConfigKey, url, settings, http);
    if let Some(login) = AzureLogin::if_chosen(&settings, then) {
        builder = builder.with_credentials(Arc::new(login));
    }
    let key = builder.get_config_value(&AzureConfigKey::AccessKey);
    let store = builder.build().map_err(invalid)?;
    let notary =
        http.1.lock().take().map(|http| Notary::new(Provider::Azure(store.clone(), key), http));
    Ok((Box::new(store), notary))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The URL of the bucket `b` under these variables. Nothing is sent to it.
    fn bucket_under(variables: &[(&str, &str)]) -> String {
        let mut then = Surroundings::now();
        let usual = [("AWS_CONFIG_FILE", ""), ("AWS_SKIP_SIGNATURE", "true")];
        let all = usual.iter().chain(variables).map(|(name, value)| (name.into(), value.into()));
        then.variables = Arc::new(all.collect());
        let (url, heard) = ("s3://b".parse().unwrap(), Heard::default());
        let clients = build(&url, &mut Vec::new(), &mut then, &heard, &Pool::new()).unwrap();
        let (recipe, region) = (clients.recipe.unwrap(), then.variable("AWS_REGION").unwrap());
        recipe.builder(region, recipe.endpoints.first()).unwrap().1.unwrap().into()
    }

    #[test]
    fn each_variable_that_picks_a_host_is_followed() {
        let (ohio, own) = (("AWS_REGION", "us-east-2"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"));
        let ignoring = ("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true");
        let cases: [(&[_], _); 5] = [
            (&[("AWS_REGION", "cn-north-1")], "https://s3.cn-north-1.amazonaws.com.cn/b"),
            (
                &[ohio, ("AWS_USE_FIPS_ENDPOINT", "true")],
                "https://b.s3-fips.us-east-2.amazonaws.com/",
            ),
            (
                &[ohio, ("AWS_USE_DUALSTACK_ENDPOINT", "1")],
                "https://s3.dualstack.us-east-2.amazonaws.com/b",
            ),
            (&[ohio, own], "http://127.0.0.1:1/b"),
            (&[ohio, own, ignoring], "https://s3.us-east-2.amazonaws.com/b"),
        ];
        for (variables, url) in cases {
            assert_eq!(bucket_under(variables), url);
        }
    }
}
