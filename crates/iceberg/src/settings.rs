//! The settings without which a client of Iceberg's Java library is refused. No I/O.
//!
//! Spark caches tables by default. It then reads old versions, and its threads share a handle, so
//! that an overwrite can undo writes which it never read. No answer of a catalog's turns that off.
//! Nor does a request name its engine, so each Java client has to say that it caches nothing.
//! That also stops Kafka Connect's sink, which would pass over records that it can never commit.

use axum::http::{HeaderMap, header};
use ledgerline_serve::bearer;

use crate::client::{Client, Library, text};
use crate::failure::{Failure, Result, invalid, unsupported};
use crate::properties::Properties;

/// A client repeats its setting `cache-enabled` in this. Nothing else that it sends tells.
const CACHE_HEADER: &str = "x-ledgerline-cache-enabled";
/// Trino has needed this Java or a later one since its release 447. Spark 4.1 runs on 17 and 21.
const TRINOS_JAVA: u32 = 22;

const ADVICE: &str = "\
a Java client needs a token, and must cache no tables. Give Spark these settings, with your \
catalog's name in place of lake:
  spark.sql.catalog.lake.token=TOKEN
  spark.sql.catalog.lake.cache-enabled=false
  spark.sql.catalog.lake.header.x-ledgerline-cache-enabled=false
TOKEN is the catalog's, or any word if it has none. Other Java clients take the same three, without \
the prefix. Trino takes iceberg.rest-catalog.security=OAUTH2, \
iceberg.rest-catalog.oauth2.token=TOKEN and iceberg.rest-catalog.session=USER.
Do not give them to Kafka Connect's Iceberg sink: it cannot commit here, and its consumer group \
would move past records that are not saved";

pub fn refusal() -> Failure {
    invalid(ADVICE)
}

/// Adds the settings to the refusal of a Java client's token.
pub fn advise(failure: Failure, headers: &HeaderMap) -> Failure {
    match failure {
        Failure::NoToken if Library::of(headers) == Library::Java => Failure::NoJavaToken(ADVICE),
        other => other,
    }
}

pub fn caches_nothing(headers: &HeaderMap) -> bool {
    text(headers, CACHE_HEADER).is_some_and(|it| it.eq_ignore_ascii_case("false"))
}

/// Refuses a client that connects without its settings, or gives the overrides that will stop it.
///
/// Trino caches nothing, and before its release 481 could not say so. So what may be Trino is let
/// in, with the advice as the name of its class for files. Trino brings its own, and never looks
/// at that. Any other client fails to find the class as it connects, and prints the name.
pub fn check_connecting(headers: &HeaderMap) -> Result<Properties> {
    if Library::of(headers) != Library::Java || bearer(headers).is_some() && caches_nothing(headers)
    {
        Ok(Properties::new())
    } else if runs_trinos_java(headers) {
        Ok([("io-impl".to_owned(), ADVICE.to_owned())].into())
    } else {
        Err(refusal())
    }
}

/// Refuses a table's latest version to a client that could not be [kept](crate::whole) from half a
/// transaction.
pub fn check_opening(client: Client) -> Result<()> {
    match client.is_trino && client.query.is_none() {
        true => Err(invalid(
            "Trino needs iceberg.rest-catalog.session=USER, beside \
             iceberg.rest-catalog.security=OAUTH2 and iceberg.rest-catalog.oauth2.token=TOKEN. \
             Without it a query could see a transaction in one table and not in another",
        )),
        false => Ok(()),
    }
}

/// Only by its token can a Java client's [handles](crate::client::Handle) be told apart.
/// ClickHouse may only read: a session of chDB drops every table of its catalogs as it closes.
pub fn check_writing(headers: &HeaderMap) -> Result<()> {
    match Library::of(headers) {
        Library::Java if bearer(headers).is_none() => Err(refusal()),
        Library::ClickHouse => Err(unsupported("ClickHouse may only read a lake")),
        _ => Ok(()),
    }
}

pub fn runs_trinos_java(headers: &HeaderMap) -> bool {
    java_release(headers) >= Some(TRINOS_JAVA)
}

/// As in `Apache-HttpClient/5.6 (Java/25.0.3)`.
fn java_release(headers: &HeaderMap) -> Option<u32> {
    let (_, version) = text(headers, header::USER_AGENT.as_str())?.split_once("(Java/")?;
    version.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}
