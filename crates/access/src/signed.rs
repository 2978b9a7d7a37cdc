//! The catalog's own tokens: for a query, for a table that an engine has opened, or for a user
//! where there is no issuer. Each names its principal, expires, and serves one lake.
//!
//! They are no JWTs, since Iceberg's Java library would take those to the issuer to be renewed.

use aws_lc_rs::hmac;
use ledgerline_format::{Error, Result, Time};
use serde::{Deserialize, Serialize};

use crate::Rejection;

const PREFIX: &str = "ledgerline-";
/// Any user can test guesses of the key against its own token.
const SHORTEST_KEY: usize = 32;

/// What such a token says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// Whose rights it has.
    pub user: String,
    /// Who is acting for that user, if anybody.
    pub actor: Option<String>,
    /// When it ends.
    pub expires: Time,
    /// The name of the query that it is for.
    pub query: Option<String>,
    /// The name of the handle that it is for.
    pub handle: Option<String>,
}

/// Makes and checks them.
pub struct Signer(hmac::Key);

impl Signer {
    /// For the lake at this address.
    pub fn new(key: &str, lake: &str) -> Result<Self> {
        Self::check_key(key)?;
        let for_lake =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), lake.as_bytes());
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, for_lake.as_ref())))
    }

    /// Fails if a key is too short.
    pub fn check_key(key: &str) -> Result<()> {
        let refusal = || format!("a signing key must be {SHORTEST_KEY} or more random characters");
        (key.len() >= SHORTEST_KEY).then_some(()).ok_or_else(|| Error::InvalidInput(refusal()))
    }

    /// A token.
    pub fn sign(&self, claims: &Claims) -> String {
        let body = serde_json::to_vec(claims).unwrap_or_default();
        format!("{PREFIX}{}-{}", hex::encode(&body), hex::encode(hmac::sign(&self.0, &body)))
    }

    /// None if it does not even look like one of these.
    pub fn verify(&self, token: &str, now: Time) -> Option<Result<Claims, Rejection>> {
        let parts = token.strip_prefix(PREFIX)?.split_once('-');
        let claims = parts.and_then(|(body, tag)| {
            let body = hex::decode(body).ok()?;
            hmac::verify(&self.0, &body, &hex::decode(tag).ok()?).ok()?;
            serde_json::from_slice::<Claims>(&body).ok()
        });
        Some(match claims {
            Some(claims) if claims.expires > now => Ok(claims),
            Some(_) => Err(Rejection::Invalid("it has expired".to_owned())),
            None => Err(Rejection::Invalid("it was not signed for this lake".to_owned())),
        })
    }
}

/// The subject of a JWT that need not be signed, as Trino names its user. It is only its sender's word.
pub fn unverified_subject(token: &str) -> Option<String> {
    #[derive(Deserialize)]
    struct Subject {
        sub: String,
    }
    let claims: Subject = crate::jwt::decode_part(token.split('.').nth(1)?)?;
    Some(claims.sub).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_serves_one_lake_until_it_expires_and_cannot_be_edited() {
        let key = "k".repeat(SHORTEST_KEY);
        let signer = Signer::new(&key, "s3://b/one/").unwrap();
        let claims = Claims { user: "ada".into(), expires: Time(10), ..Claims::default() };
        let token = signer.sign(&claims);
        assert_eq!(signer.verify(&token, Time(9)).unwrap().unwrap(), claims);
        assert!(signer.verify(&token, Time(10)).unwrap().is_err());
        assert!(
            Signer::new(&key, "s3://b/two/").unwrap().verify(&token, Time(9)).unwrap().is_err()
        );
        let edited = token.replace(&hex::encode("ada"), &hex::encode("bob"));
        assert!(signer.verify(&edited, Time(9)).unwrap().is_err());
        assert!(Signer::new(&key[1..], "s3://b/one/").is_err());
    }
}
