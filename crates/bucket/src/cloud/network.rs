//! A handle's proxies and certificates. The libraries would take those of the moment of each use.

use std::path::PathBuf;

use http::Uri;
use hyper_util::client::proxy::matcher::Matcher;
use reqwest::{ClientBuilder, NoProxy, Proxy};
use rustls_native_certs::load_certs_from_paths;
use tokio_rustls::rustls::pki_types::CertificateDer;

use super::transport::Fallible;
use crate::Surroundings;

#[derive(Clone, PartialEq)]
pub struct Network {
    http: String,
    https: String,
    excluded: String,
    pub trust: Trust,
}

/// Where the certificates lie.
#[derive(Clone, PartialEq)]
pub struct Trust {
    /// These two take the place of the system's.
    file: Option<PathBuf>,
    folders: Vec<PathBuf>,
    /// This adds to them.
    bundle: Option<PathBuf>,
}

impl Network {
    pub fn of(then: &Surroundings, bundle: Option<&str>) -> Self {
        // Under CGI, a request's headers can set these variables.
        let is_cgi = then.variable("REQUEST_METHOD").is_some();
        let get = |name: &str| then.variable(name).or(then.variable(&name.to_lowercase()));
        let proxy = |name| get(name).or(get("ALL_PROXY")).filter(|_| !is_cgi).unwrap_or_default();
        let folders = then.variable("SSL_CERT_DIR").into_iter().flat_map(std::env::split_paths);
        Self {
            http: proxy("HTTP_PROXY").to_owned(),
            https: proxy("HTTPS_PROXY").to_owned(),
            excluded: get("NO_PROXY").unwrap_or_default().to_owned(),
            trust: Trust {
                file: then.variable("SSL_CERT_FILE").map(|it| then.path(it)),
                folders: folders.map(|it| then.path(it)).collect(),
                bundle: bundle.map(|it| then.path(it)),
            },
        }
    }

    pub fn is_proxied(&self, uri: &Uri) -> bool {
        let proxies = Matcher::builder().http(self.http.clone()).https(self.https.clone());
        proxies.no(self.excluded.clone()).build_lossy().intercept(uri).is_some()
    }

    pub fn with_proxies(&self, client: ClientBuilder) -> ClientBuilder {
        let proxies = [Proxy::http(&self.http), Proxy::https(&self.https)].into_iter().flatten();
        let proxies = proxies.map(|it| it.no_proxy(NoProxy::from_string(&self.excluded)));
        proxies.fold(client.no_proxy(), ClientBuilder::proxy)
    }
}

impl Trust {
    /// The certificates, and whether the platform's own verifier is to add the system's to them.
    pub fn load(&self) -> Fallible<(Vec<CertificateDer<'static>>, bool)> {
        let in_folder = |it: &std::path::Path| load_certs_from_paths(None, Some(it)).certs;
        let mut all = load_certs_from_paths(self.file.as_deref(), None).certs;
        all.extend(self.folders.iter().flat_map(|it| in_folder(it)));
        let is_system = self.file.is_none() && self.folders.is_empty();
        // That verifier goes by these variables as they are now.
        let is_hidden = ["SSL_CERT_FILE", "SSL_CERT_DIR"].map(std::env::var_os) != [None, None];
        if is_system && is_hidden {
            all.extend(openssl_probe::candidate_cert_dirs().flat_map(in_folder));
        }
        if let Some(bundle) = &self.bundle {
            let more = load_certs_from_paths(Some(bundle), None).certs;
            if more.is_empty() {
                return Err(format!("the CA bundle {bundle:?} has no certificate to read").into());
            }
            all.extend(more);
        }
        // A system's file may have some that are too old to parse.
        all.retain(|it| tokio_rustls::rustls::RootCertStore::empty().add(it.clone()).is_ok());
        Ok((all, is_system && !is_hidden))
    }
}
