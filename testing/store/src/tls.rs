//! TLS, for clients and between nodes alike.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

use crate::Result;
use crate::disk::replace_file;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "TLS")]
pub struct TlsFlags {
    /// Serve HTTPS with this PEM certificate chain; it must name the node's host
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// The PEM authorities that other nodes must chain to; by default, the chain itself
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_ca: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Tls {
    pub acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl TlsFlags {
    /// Makes a certificate for this machine's loopback address, and keeps it in `folder`.
    pub fn self_signed(folder: &Path) -> Result<Self> {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into(), "localhost".into()]);
        let made = made.map_err(|error| crate::Error::Tls(error.into()))?;
        let (cert, key) = (folder.join("cert.pem"), folder.join("key.pem"));
        replace_file(&cert, made.cert.pem().as_bytes())?;
        replace_file(&key, made.signing_key.serialize_pem().as_bytes())?;
        Ok(Self { tls_cert: Some(cert), tls_key: Some(key), tls_ca: None })
    }

    pub fn authorities(&self) -> Option<&PathBuf> {
        self.tls_ca.as_ref().or(self.tls_cert.as_ref())
    }

    pub fn load(&self) -> Result<Option<Tls>> {
        let (Some(cert), Some(key), Some(ca)) = (&self.tls_cert, &self.tls_key, self.authorities())
        else {
            return Ok(None);
        };
        let load = || -> Result<Tls, Box<dyn std::error::Error + Send + Sync>> {
            let provider = Arc::new(crypto::aws_lc_rs::default_provider());
            let chain = CertificateDer::pem_file_iter(cert)?.collect::<Result<_, _>>()?;
            let server = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, PrivateKeyDer::from_pem_file(key)?)?;
            let mut roots = RootCertStore::empty();
            for authority in CertificateDer::pem_file_iter(ca)? {
                roots.add(authority?)?;
            }
            let client = ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
            Ok(Tls { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
        };
        Ok(Some(load()?))
    }
}

impl Tls {
    pub async fn connect(
        &self,
        address: &str,
        stream: TcpStream,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        let host =
            address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        self.connector.connect(name, stream).await
    }
}
