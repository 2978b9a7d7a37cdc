//! A signed JWT, and its checks. No I/O.
//!
//! The library's own decoder takes only text in a header's other fields, and has no ES512.

use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::{ECDSA_P521_SHA512_FIXED, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, crypto};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// How far an issuer's clock may be from this one.
const LEEWAY_SECONDS: f64 = 5.0;

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    /// Extensions that a reader must know.
    crit: Option<Value>,
}

pub struct Jwt<'a> {
    header: Header,
    signed: &'a str,
    signature: &'a str,
}

pub fn decode_part<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}

impl<'a> Jwt<'a> {
    pub fn parse(token: &'a str) -> Option<Self> {
        let (signed, signature) = token.rsplit_once('.')?;
        let header: Header = decode_part(signed.split_once('.')?.0)?;
        let is_known = header.alg == "ES512" || header.alg.parse::<Algorithm>().is_ok();
        (is_known && header.crit.is_none()).then_some(Self { header, signed, signature })
    }

    pub fn key_id(&self) -> Option<&String> {
        self.header.kid.as_ref()
    }

    fn is_signed_by(&self, key: &DecodingKey) -> bool {
        let signed = self.signed.as_bytes();
        if let Ok(algorithm) = self.header.alg.parse() {
            return key.family().algorithms().contains(&algorithm)
                && crypto::verify(self.signature, signed, key, algorithm).unwrap_or(false);
        }
        key.family() == AlgorithmFamily::Ec
            && BASE64_URL_SAFE_NO_PAD.decode(self.signature).is_ok_and(|signature| {
                let key = UnparsedPublicKey::new(&ECDSA_P521_SHA512_FIXED, key.as_bytes());
                key.verify(signed, &signature).is_ok()
            })
    }

    /// Its claims, if one of these keys has signed it and it serves now. No refusal quotes it.
    pub fn claims<'k>(
        &self,
        mut keys: impl Iterator<Item = &'k DecodingKey>,
        issuer: &str,
        audience: &str,
    ) -> Result<Map<String, Value>, &'static str> {
        let body = self.signed.split_once('.').filter(|_| keys.any(|it| self.is_signed_by(it)));
        let body = body.ok_or("no key of the issuer's has signed it")?.1;
        let claims: Map<String, Value> = decode_part(body).ok_or("it is no signed JWT")?;
        let (Some(expires), Some(from), Some(to)) =
            (claims.get("exp").and_then(Value::as_f64), claims.get("iss"), claims.get("aud"))
        else {
            return Err("it lacks exp, iss or aud");
        };
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let has_begun = |it: &Value| it.as_f64().is_some_and(|it| it <= now + LEEWAY_SECONDS);
        if from != issuer {
            Err("it is from another issuer")
        } else if to != audience && !to.as_array().is_some_and(|all| all.contains(&audience.into()))
        {
            Err("it is for another audience")
        } else if expires < now - LEEWAY_SECONDS {
            Err("it has expired")
        } else if !claims.get("nbf").is_none_or(has_begun) {
            Err("it is not valid yet")
        } else {
            Ok(claims)
        }
    }
}
