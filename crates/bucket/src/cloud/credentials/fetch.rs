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
use aws_config::web_identity_token::{StaticConfiguration, WebIdentityTokenCredentialsProvider};
use aws_config::{Region, imds};
use aws_credential_types::Credentials;
use aws_credential_types::provider::ProvideCredentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_smithy_runtime_api::client::http::{
    HttpConnector, HttpConnectorFuture, SharedHttpConnector, http_client_fn,
};
use aws_smithy_runtime_api::client::orchestrator::{HttpRequest, HttpResponse};
use aws_smithy_runtime_api::client::result::ConnectorError;
use http_body_util::BodyExt;
use object_store::{ClientConfigKey, ClientOptions};
use tracing::subscriber::{NoSubscriber, with_default};

use super::{Origin, Source};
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
        let asking = Box::pin(ask(origin, may_pass.clone()));
        let fetched = runtime.block_on(async { tokio::time::timeout(FETCH, asking).await });
        runtime.shutdown_background();
        fetched.inspect_err(|_| may_pass.store(true, Relaxed))?
    });
    fetched.map_err(|error| {
        let why = with_causes(&*error);
        let is_absent =
            matches!(error.downcast_ref(), Some(CredentialsError::CredentialsNotLoaded(_)));
        let source = match &origin.source {
            Source::Nothing => return Failure::Rejected(why),
            Source::Instance { .. } if is_absent && !may_pass.load(Relaxed) => {
                return Failure::Rejected(format!(
                    "{NONE_FOUND}, and the machine has no role: {why}"
                ));
            }
            Source::Instance { .. } => "the machine's role".to_owned(),
            Source::Container => "the container's role".to_owned(),
            Source::WebIdentity { .. } => "the web identity".to_owned(),
            Source::Profile(name, _) => format!("the AWS profile {name:?}"),
        };
        let failure = if may_pass.load(Relaxed) { Failure::Transient } else { Failure::Rejected };
        failure(format!("{source} gave no credentials: {why}"))
    })
}

/// The provider is made anew each time, so that it sees files that have changed.
async fn ask(origin: &Origin, may_pass: Arc<AtomicBool>) -> Fallible<Credentials> {
    let http = SharedHttpConnector::new(Http { origin: origin.clone(), may_pass });
    let config = ProviderConfig::without_region()
        .with_region(Some(Region::new(origin.region.clone())))
        .with_retry_config(RetryConfig::disabled())
        .with_http_client(http_client_fn(move |_, _| http.clone()));
    let provider: Box<dyn ProvideCredentials> = match origin.source.clone() {
        Source::Profile(name, paths) => {
            let provider = ProfileFileCredentialsProvider::builder().configure(&config);
            Box::new(provider.profile_files(paths.read()).profile_name(name).build())
        }
        Source::WebIdentity { token_file, role: role_arn, session: session_name, .. } => {
            let web_identity_token_file = token_file.into();
            let identity = StaticConfiguration { web_identity_token_file, role_arn, session_name };
            let provider = WebIdentityTokenCredentialsProvider::builder().configure(&config);
            Box::new(provider.static_configuration(identity).build())
        }
        Source::Container => {
            // The library takes its address only from the environment as it is now.
            for name in CONTAINER_ADDRESSES {
                let then = origin.variables.iter().find(|it| it.0 == name).map(|it| &it.1);
                if then != std::env::var_os(name).as_ref() {
                    return Err(format!("{name} has changed since the lake was opened").into());
                }
            }
            Box::new(EcsCredentialsProvider::builder().configure(&config).build())
        }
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
    Ok(provider.provide_credentials().await?)
}

/// The library's way to the network, with the handle's own proxy and certificates.
#[derive(Clone)]
struct Http {
    origin: Origin,
    /// Set once a request has failed in a way that the next may not.
    may_pass: Arc<AtomicBool>,
}

impl Http {
    async fn exchange(self, request: HttpRequest) -> Fallible<HttpResponse> {
        let is_instance = matches!(self.origin.source, Source::Instance { .. });
        let mut request =
            request.try_into_http1x()?.map(|body| body.bytes().unwrap_or_default().to_vec());
        if let Source::WebIdentity { endpoint: Some(endpoint), .. } = &self.origin.source {
            *request.uri_mut() = endpoint.parse()?;
        }
        let token_life = request.headers().get(TOKEN_LIFE).cloned();
        let settings = self.origin.client.iter();
        let mut options = settings.fold(ClientOptions::new(), |all, (k, v)| all.with_config(*k, v));
        if is_instance {
            options = options.with_connect_timeout(CONNECT_TO_INSTANCE);
        }
        if request.uri().scheme_str() == Some("http") {
            options = options.with_config(ClientConfigKey::NoSystemCertificates, "true");
        }
        let client = general::client(&options.with_timeout(REQUEST), Names::new(None))?;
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
            || matches!(element(&text, "Code"), "Throttling" | "IDPCommunicationError");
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
