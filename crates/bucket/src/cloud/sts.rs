//! Borrowing keys from STS, with the handle's own credentials, proxies and certificates.

use std::sync::OnceLock;
use std::time::Duration;

use chrono::DateTime;
use http::header::CONTENT_TYPE;
use http::{Request, StatusCode};
use ledgerline_format::Time;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3ConfigKey as S3Key, AwsAuthorizer, AwsCredential};
use url::form_urlencoded::Serializer;

use super::credentials::Chosen;
use super::dial::Names;
use super::network::Network;
use super::proof::{element, unescaped};
use super::transport::Fallible;
use super::triage::failure;
use super::{Cloud, general};
use crate::{Failure, LentKeys, Loan, Way};

const REQUEST: Duration = Duration::from_secs(5);

/// The way to a token service.
pub struct Sts {
    /// The endpoint that was given for it. Without one, a store that has an endpoint is its own.
    given: Option<String>,
    options: ClientOptions,
    network: Network,
    client: OnceLock<reqwest::Client>,
}

impl Sts {
    pub fn new(chosen: &Chosen) -> Self {
        let options = chosen.settings.iter().fold(ClientOptions::new(), |all, it| match it {
            (S3Key::Client(key), value) => all.with_config(*key, value),
            _ => all,
        });
        let (given, network) = (chosen.sts.clone(), chosen.network.clone());
        Self { given, options, network, client: OnceLock::new() }
    }

    async fn post(
        &self,
        (endpoint, region): (&str, &str),
        credential: &AwsCredential,
        form: &str,
    ) -> Fallible<(StatusCode, String)> {
        let client = match self.client.get() {
            Some(client) => client,
            None => {
                let options = self.options.clone().with_timeout(REQUEST);
                let client = general::client(&options, Names::new(None), &self.network)?;
                self.client.get_or_init(|| client)
            }
        };
        let request = Request::post(format!("{}/", endpoint.trim_end_matches('/')));
        let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let mut request = request.body(form.to_owned().into())?;
        AwsAuthorizer::new(credential, "sts", region).try_authorize(&mut request, None)?;
        let reply = client.execute(request.map(|_| form.to_owned()).try_into()?).await?;
        Ok((reply.status(), reply.text().await?))
    }
}

impl Cloud {
    pub(super) fn way_in(&self) -> Option<Way> {
        let recipe = self.recipe.as_ref()?;
        let region = self.heard.region().unwrap_or(&recipe.region).to_owned();
        let endpoint = self.endpoints().choose("").endpoint.clone();
        Some(Way { endpoint, names_bucket: recipe.is_virtual_hosted(), region })
    }

    /// If one of the store's nodes does not answer, it asks the others.
    pub(super) async fn assume_role(&self, loan: &Loan) -> Result<LentKeys, Failure> {
        let lacking = || Failure::Rejected("only S3 has a token service".to_owned());
        let (recipe, way) = self.recipe.as_ref().zip(self.way_in()).ok_or_else(lacking)?;
        let provider = recipe.credentials.as_ref().ok_or_else(lacking)?;
        let credential = provider.get_credential().await.map_err(failure)?;
        let endpoints = match (&recipe.sts.given, &way.endpoint) {
            (Some(given), _) => vec![given.clone()],
            (None, None) => vec![recipe.hosts.service("sts", &way.region)],
            (None, Some(best)) => {
                let others = recipe.endpoints.iter().filter(|it| *it != best);
                [best].into_iter().chain(others).cloned().collect()
            }
        };
        let (form, mut last) = (form_of(loan), lacking());
        for endpoint in &endpoints {
            last = match recipe.sts.post((endpoint, &way.region), &credential, &form).await {
                Ok((status, text)) => match keys_in(status, &text) {
                    Err(failure @ Failure::Transient(_)) => failure,
                    answer => return answer,
                },
                Err(error) => Failure::Transient(format!("STS: {error}")),
            };
        }
        Err(last)
    }
}

fn form_of(loan: &Loan) -> String {
    let seconds = loan.lifetime.as_secs().to_string();
    let fields = [
        ("Action", "AssumeRole"),
        ("Version", "2011-06-15"),
        ("RoleArn", &loan.role),
        ("RoleSessionName", &loan.session),
        ("DurationSeconds", &seconds),
        ("Policy", &loan.policy),
    ];
    // Ceph does not take a plus for a space.
    Serializer::new(String::new()).extend_pairs(fields).finish().replace('+', "%20")
}

fn keys_in(status: StatusCode, reply: &str) -> Result<LentKeys, Failure> {
    let text = |name| Some(unescaped(element(reply, name))).filter(|it| !it.is_empty());
    let keys = || {
        let expires =
            Time(DateTime::parse_from_rfc3339(&text("Expiration")?).ok()?.timestamp_micros());
        let (id, secret) = (text("AccessKeyId")?, text("SecretAccessKey")?);
        Some(LentKeys { id, secret, token: text("SessionToken")?, expires })
    };
    keys().filter(|_| status.is_success()).ok_or_else(|| {
        let (code, message) = (element(reply, "Code"), element(reply, "Message"));
        let why = format!("STS answered {status} {code} {message}").trim_end().to_owned();
        let may_pass = status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
            || status == StatusCode::TOO_MANY_REQUESTS
            || code.starts_with("Throttling");
        if may_pass { Failure::Transient(why) } else { Failure::Rejected(why) }
    })
}
