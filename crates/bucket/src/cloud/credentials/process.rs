//! Runs a profile's `credential_process` with the variables and the directory of a handle's opening.

use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_credential_types::Credentials;
use chrono::DateTime;
use serde_json::{Map, Value};
use tokio::process::Command;

use crate::Surroundings;
use crate::cloud::transport::Fallible;

pub async fn run(line: &str, surroundings: &Surroundings) -> Fallible<Credentials> {
    let mut command = Command::from(surroundings.command("sh"));
    command.args(["-c", line]).stdin(Stdio::inherit());
    let output = command.kill_on_drop(true).output().await?;
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        return Err(format!("its credential_process failed ({}): {said}", output.status).into());
    }
    let printed: Map<_, _> = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let field = |key: &str| {
        printed
            .iter()
            .find(|(its, _)| its.eq_ignore_ascii_case(key))
            .map_or(&Value::Null, |it| it.1)
    };
    if field("Version").as_f64() != Some(1.0) {
        return Err("its credential_process printed no JSON with \"Version\": 1".into());
    }
    let text = |key: &str| match field(key) {
        Value::Null => Ok(None),
        Value::String(text) => Ok(Some(text.clone())),
        _ => Err(format!("its credential_process printed a {key} that is not a string")),
    };
    let needed = |key| text(key)?.ok_or(format!("its credential_process printed no {key}"));
    let expiry = expiry(field("Expiration"))?;
    let (id, secret) = (needed("AccessKeyId")?, needed("SecretAccessKey")?);
    Ok(Credentials::new(id, secret, text("SessionToken")?, expiry, "process"))
}

/// A number counts from 1970: in seconds, or in milliseconds if that would be millennia away.
fn expiry(printed: &Value) -> Fallible<Option<SystemTime>> {
    let time = match printed {
        Value::Null => return Ok(None),
        Value::String(text) => DateTime::parse_from_rfc3339(text).ok().map(Into::into),
        number => number.as_f64().and_then(|count| {
            let seconds = if count > 1e11 { count / 1000.0 } else { count };
            UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?)
        }),
    };
    Ok(Some(time.ok_or("its credential_process printed an Expiration that cannot be read")?))
}
