//! Runs a profile's `credential_process` with the variables and the directory of a handle's opening.

use std::process::Stdio;

use aws_credential_types::Credentials;
use chrono::DateTime;
use serde_json::{Map, Value};
use tokio::process::Command;

use super::surroundings::Surroundings;
use crate::cloud::transport::Fallible;

pub async fn run(line: &str, surroundings: &Surroundings) -> Fallible<Credentials> {
    let Surroundings { variables, directory, .. } = surroundings;
    let mut command = Command::new("sh");
    command.args(["-c", line]).env_clear().envs(variables).stdin(Stdio::inherit());
    // A program may outlive the temporary directory in which it opened the lake.
    command.current_dir(if directory.is_dir() { directory.as_path() } else { "/".as_ref() });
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
    if *field("Version") != 1 {
        return Err("its credential_process printed no JSON with \"Version\": 1".into());
    }
    let text = |key: &str| match field(key) {
        Value::Null => Ok(None),
        Value::String(text) => Ok(Some(text.clone())),
        _ => Err(format!("its credential_process printed a {key} that is not a string")),
    };
    let needed = |key| text(key)?.ok_or(format!("its credential_process printed no {key}"));
    let expiry = text("Expiration")?.as_deref().map(DateTime::parse_from_rfc3339).transpose();
    let expiry = expiry.map_err(|why| format!("its Expiration cannot be read: {why}"))?;
    let (id, secret) = (needed("AccessKeyId")?, needed("SecretAccessKey")?);
    Ok(Credentials::new(id, secret, text("SessionToken")?, expiry.map(Into::into), "process"))
}
