//! Has `jsonwebtoken` check signatures with AWS-LC, which TLS already links.
//!
//! Its own feature for that would turn on more of AWS-LC for every crate. See journal/access.md.

use aws_lc_rs::signature::{self as aws, RsaPublicKeyComponents, UnparsedPublicKey};
use jsonwebtoken::crypto::{CryptoProvider, JwkUtils, JwtVerifier};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::signature::{Error, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};

static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::InvalidAlgorithm.into()),
    verifier_factory: |algorithm, key| Ok(Box::new(PublicKey(*algorithm, key.clone()))),
    jwk_utils: JwkUtils::new_unimplemented(),
};

pub fn install() {
    // This fails only if it has been done.
    let _ = PROVIDER.install_default();
}

struct PublicKey(Algorithm, DecodingKey);

impl JwtVerifier for PublicKey {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}

impl Verifier<Vec<u8>> for PublicKey {
    /// No algorithm with a shared secret passes: a public key would serve as that.
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), Error> {
        use Algorithm::*;
        let verified = match self.1.kind() {
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                let parameters = match self.0 {
                    RS256 => &aws::RSA_PKCS1_2048_8192_SHA256,
                    RS384 => &aws::RSA_PKCS1_2048_8192_SHA384,
                    RS512 => &aws::RSA_PKCS1_2048_8192_SHA512,
                    PS256 => &aws::RSA_PSS_2048_8192_SHA256,
                    PS384 => &aws::RSA_PSS_2048_8192_SHA384,
                    PS512 => &aws::RSA_PSS_2048_8192_SHA512,
                    _ => return Err(Error::new()),
                };
                RsaPublicKeyComponents { n, e }.verify(parameters, message, signature)
            }
            DecodingKeyKind::SecretOrDer(point) => {
                let algorithm: &dyn aws::VerificationAlgorithm = match self.0 {
                    ES256 => &aws::ECDSA_P256_SHA256_FIXED,
                    ES384 => &aws::ECDSA_P384_SHA384_FIXED,
                    EdDSA => &aws::ED25519,
                    _ => return Err(Error::new()),
                };
                UnparsedPublicKey::new(algorithm, point).verify(message, signature)
            }
        };
        verified.map_err(|_| Error::new())
    }
}
