//! Asks one source for credentials, once, through AWS's own library.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use aws_config::ecs::EcsCredentialsProvider;
use aws_config::imds::credentials::ImdsCredentialsProvider;
use aws_config::profile::ProfileFileCredentialsProvider;
use aws_config::provider_config::ProviderConfig;
use aws_config::retry::RetryConfig;
use aws_config::sts::AssumeRoleProvider;
use aws_config::web_identity_token::{StaticConfiguration, WebIdentityTokenCredentialsProvider};
use aws_config::{Region, imds};
use aws_credential_types::Credentials;
use aws_credential_types::provider::ProvideCredentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};
use aws_smithy_runtime_api::client::http::{
    HttpConnector, HttpConnectorFuture, SharedHttpConnector, http_client_fn,
};
use aws_smithy_runtime_api::client::orchestrator::{HttpRequest, HttpResponse};
use aws_smithy_runtime_api::client::result::ConnectorError;
use http::header::AUTHORIZATION;
use http_body_util::BodyExt;
use object_store::{ClientConfigKey, ClientOptions};
use tracing::subscriber::{NoSubscriber, with_default};

use super::profiles::Profiles;
use super::{Origin, Source, process};
use crate::Failure;
use crate::cloud::dial::Names;
use crate::cloud::general;
use crate::cloud::proof::element;
use crate::cloud::transport::Fallible;

/// The metadata service is on the machine itself, or nowhere.
const CONNECT_TO_INSTANCE: Duration = Duration::from_secs(1);
const REQUEST: Duration = Duration::from_secs(5);
/// A `credential_process` may wait for a person.
const FETCH: Duration = Duration::from_secs(60);

const CONTAINER_ADDRESSES: [&str; 2] =
    ["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"];
const TOKEN_LIFE: &str = "x-aws-ec2-metadata-token-ttl-seconds";
const NONE_FOUND: &str =
    "there are no AWS credentials in the options, the environment or a profile";

/// Blocks its thread, which must not be a runtime's.
pub fn fetch(origin: &Origin) -> Result<Credentials, Failure> {
    let may_pass = Arc::new(AtomicBool::new(false));
    let fetched = unlogged(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let asking = Box::pin(ask(origin, &origin.source, may_pass.clone()));
        let fetched = runtime.block_on(async { tokio::time::timeout(FETCH, asking).await });
        runtime.shutdown_background();
        fetched.inspect_err(|_| may_pass.store(true, Relaxed))?
    });
    fetched.map_err(|error| {
        let why = with_causes(&*error);
        let is_absent =
            matches!(error.downcast_ref(), Some(CredentialsError::CredentialsNotLoaded(_)));
        let source = match &origin.source {
            Source::Instance { .. } if is_absent && !may_pass.load(Relaxed) => {
                return Failure::Rejected(format!(
                    "{NONE_FOUND}, and the machine has no role: {why}"
                ));
            }
            Source::Instance { .. } => "the machine's role".to_owned(),
            Source::Container => "the container's role".to_owned(),
            Source::WebIdentity { .. } => "the web identity".to_owned(),
            Source::Profile(name) => format!("the AWS profile {name:?}"),
            _ => return Failure::Rejected(why),
        };
        let failure = if may_pass.load(Relaxed) { Failure::Transient } else { Failure::Rejected };
        failure(format!("{source} gave no credentials: {why}"))
    })
}

/// Providers are made anew each time, so that they see files that have changed.
async fn ask(origin: &Origin, source: &Source, may_pass: Arc<AtomicBool>) -> Fallible<Credentials> {
    let Origin { surroundings, services, region, .. } = origin;
    let origin = Origin { source: source.clone(), ..origin.clone() };
    let http =
        SharedHttpConnector::new(Http { origin: origin.clone(), may_pass: may_pass.clone() });
    let http = http_client_fn(move |_, _| http.clone());
    let config = ProviderConfig::without_region()
        .with_region(Some(Region::new(region.clone())))
        .with_retry_config(RetryConfig::disabled())
        .with_http_client(http.clone());
    let provider: Box<dyn ProvideCredentials> = match source.clone() {
        Source::Profile(name) => {
            let source = Profiles::load(surroundings, &name).await?.source()?;
            return Box::pin(ask(&origin, &source, may_pass)).await;
        }
        Source::Keys { id, secret, token } => {
            return Ok(Credentials::new(id, secret, token, None, "profile"));
        }
        Source::Process(line) => return process::run(&line, surroundings).await,
        Source::Sso { session, start_url, region, account, role } => {
            // The profile itself may also name a role, which the library would go on to assume.
            let section = session.map(|it| format!("sso_session = {it}\n[sso-session {it}]\n"));
            let text = format!(
                "[default]\nsso_account_id = {account}\nsso_role_name = {role}\n{}\
                 sso_start_url = {start_url}\nsso_region = {region}\n",
                section.unwrap_or_default()
            );
            let files = EnvConfigFiles::builder().with_contents(EnvConfigFileKind::Config, text);
            let provider = ProfileFileCredentialsProvider::builder().configure(&config);
            Box::new(provider.profile_files(files.build()).profile_name("default").build())
        }
        Source::Assumed { role, external_id, base } => {
            let base = Box::pin(ask(&origin, &base, may_pass)).await?;
            let sts = aws_config::from_env()
                .region(Region::new(region.clone()))
                .endpoint_url(services.sts(region))
                .use_fips(false)
                .use_dual_stack(false)
                .retry_config(RetryConfig::disabled())
                .http_client(http)
                .credentials_provider(base);
            let mut provider =
                AssumeRoleProvider::builder(role.arn).configure(&Box::pin(sts.load()).await);
            if let Some(session) = role.session {
                provider = provider.session_name(session);
            }
            if let Some(id) = external_id {
                provider = provider.external_id(id);
            }
            Box::new(Box::pin(provider.build()).await)
        }
        Source::WebIdentity { token_file, role } => {
            let identity = StaticConfiguration {
                web_identity_token_file: surroundings.directory.join(token_file),
                role_arn: role.arn,
                session_name: role.session.unwrap_or("WebIdentitySession".to_owned()),
            };
            let provider = WebIdentityTokenCredentialsProvider::builder().configure(&config);
            Box::new(provider.static_configuration(identity).build())
        }
        Source::Container => Box::new(EcsCredentialsProvider::builder().configure(&config).build()),
        Source::Instance { endpoint } => {
            let mut client = imds::Client::builder().configure(&config).max_attempts(1);
            if let Some(endpoint) = endpoint {
                client = client.endpoint(endpoint)?;
            }
            let provider = ImdsCredentialsProvider::builder().configure(&config);
            Box::new(provider.imds_client(client.build()).build())
        }
        Source::Nothing => {
            return Err(format!("{NONE_FOUND}, and AWS_EC2_METADATA_DISABLED is set").into());
        }
    };
    let read_by_library: &[&str] = match source {
        Source::Sso { .. } => &["HOME"],
        Source::Container => &CONTAINER_ADDRESSES,
        Source::Instance { endpoint: None } => &["AWS_EC2_METADATA_SERVICE_ENDPOINT"],
        _ => &[],
    };
    surroundings.check_unchanged(read_by_library)?;
    let credentials = provider.provide_credentials().await?;
    surroundings.check_unchanged(read_by_library)?;
    Ok(credentials)
}

/// The library's way to the network, with the handle's own proxy and certificates.
#[derive(Clone)]
struct Http {
    origin: Origin,
    /// Set once a request has failed in a way that the next may not.
    may_pass: Arc<AtomicBool>,
}

impl Http {
    /// Puts the handle's own endpoint and token in place of those that the library has just looked up.
    fn amend(&self, request: &mut http::Request<Vec<u8>>) -> Fallible<()> {
        let Origin { source, services, surroundings, region, .. } = &self.origin;
        match source {
            Source::WebIdentity { .. } => *request.uri_mut() = services.sts(region).parse()?,
            Source::Sso { region, .. } => {
                let unknown = "single sign-on has no such call";
                let (endpoint, path) = services.sso(request.uri().path(), region).ok_or(unknown)?;
                let query = request.uri().query().map(|it| format!("?{it}")).unwrap_or_default();
                let endpoint = endpoint.trim_end_matches('/');
                *request.uri_mut() = format!("{endpoint}{path}{query}").parse()?;
            }
            Source::Container => {
                let token = match surroundings.variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE") {
                    Some(file) => Some(std::fs::read_to_string(surroundings.directory.join(file))?),
                    None => {
                        surroundings.variable("AWS_CONTAINER_AUTHORIZATION_TOKEN").map(Into::into)
                    }
                };
                request.headers_mut().remove(AUTHORIZATION);
                if let Some(token) = token {
                    request.headers_mut().insert(AUTHORIZATION, token.into_bytes().try_into()?);
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn exchange(self, request: HttpRequest) -> Fallible<HttpResponse> {
        let is_instance = matches!(self.origin.source, Source::Instance { .. });
        let mut request =
            request.try_into_http1x()?.map(|body| body.bytes().unwrap_or_default().to_vec());
        self.amend(&mut request)?;
        let token_life = request.headers().get(TOKEN_LIFE).cloned();
        let settings = self.origin.client.iter();
        let mut options = settings.fold(ClientOptions::new(), |all, (k, v)| all.with_config(*k, v));
        if is_instance {
            options = options.with_connect_timeout(CONNECT_TO_INSTANCE);
        }
        if request.uri().scheme_str() == Some("http") {
            options = options.with_config(ClientConfigKey::NoSystemCertificates, "true");
        }
        let client = general::client(
            &options.with_timeout(REQUEST),
            Names::new(None),
            &self.origin.network,
        )?;
        let exchange = async {
            let reply = http::Response::from(client.execute(request.try_into()?).await?);
            let (head, body) = reply.into_parts();
            Ok((head, body.collect().await?.to_bytes()))
        };
        let (mut head, body) = exchange.await.map_err(|error: reqwest::Error| {
            self.may_pass.fetch_or(!(is_instance && error.is_connect()), Relaxed);
            error.without_url()
        })?;
        // EC2 echoes it and the library insists on that, but some stand-ins for EC2 do not.
        if let Some(asked) = token_life {
            head.headers.entry(TOKEN_LIFE).or_insert(asked);
        }
        let text = String::from_utf8_lossy(&body);
        let is_busy = head.status.is_server_error()
            || matches!(head.status.as_u16(), 408 | 429)
            || matches!(
                element(&text, "Code"),
                "Throttling" | "ThrottlingException" | "IDPCommunicationError"
            );
        self.may_pass.fetch_or(is_busy, Relaxed);
        Ok(HttpResponse::try_from(http::Response::from_parts(head, body.into()))?)
    }
}

impl HttpConnector for Http {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let exchange = self.clone().exchange(request);
        HttpConnectorFuture::new(async { exchange.await.map_err(ConnectorError::io) })
    }
}

/// Shows no credentials.
impl std::fmt::Debug for Http {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Http").finish_non_exhaustive()
    }
}

/// The library's finest logs hold whole requests and replies, with their secrets.
pub fn unlogged<T>(work: impl FnOnce() -> T) -> T {
    with_default(NoSubscriber::new(), work)
}

pub fn with_causes(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    Vec::from_iter(causes.map(|cause| cause.to_string().trim().to_owned())).join(": ")
}
