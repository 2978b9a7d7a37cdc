//! The variables of Azure's own command line, which `object_store` does not know.

use std::collections::BTreeMap;

use ledgerline_format::Result;
use object_store::azure::AzureConfigKey as Azure;
use url::Url;

use super::settings::{Key, invalid, settings};
use crate::Surroundings;
use crate::open::switch;

const CONNECTION_STRING: &str = "AZURE_STORAGE_CONNECTION_STRING";

/// Adds what they say to the options, unless another setting says it or they are another account's.
pub fn add_to(options: &mut Vec<(String, String)>, url: &Url, then: &Surroundings) -> Result<()> {
    let mut settings = settings::<Azure>(options, then)?;
    settings.retain(|(_, value)| !value.is_empty() && switch(value) != Some(false));
    let get = |key| settings.iter().rfind(|(its, _)| *its == key).map(|(_, value)| value.as_str());
    let is_given = |key: &Azure| options.iter().any(|(it, _)| it.parse().ok() == Some(*key));
    // Many machines have these two in their environment, and neither is a secret.
    let chooses =
        |key: &Azure| !matches!(key, Azure::ClientId | Azure::AuthorityId) || is_given(key);
    let has_credentials = (settings.iter())
        .any(|(key, _)| key.is_credential() && chooses(key) || Azure::CHOICES.contains(key));

    let mut fields = match fields(then) {
        Err(_) if has_credentials => return Ok(()),
        fields => fields?,
    };
    let names_account = fields.contains_key("accountname");
    let theirs = fields.remove("accountname").or_else(|| account_in(fields.get("blobendpoint")?));
    // Other credentials must not go to the endpoint of an unknown account, nor a queue's to ours.
    let is_of_another_service =
        !fields.contains_key("blobendpoint") && fields.keys().any(|it| it.ends_with("endpoint"));
    let is_same_endpoint = (fields.get("blobendpoint").zip(get(Azure::Endpoint)))
        .map(|(theirs, ours)| theirs.trim_end_matches('/') == ours.trim_end_matches('/'));
    // A gateway's path need not be an account's name.
    let is_ours = is_same_endpoint == Some(true) && !names_account;
    let is_elsewhere = is_same_endpoint == Some(false);
    if theirs.is_none() && (has_credentials || is_of_another_service || is_elsewhere) {
        return Ok(());
    }
    let in_address = url.host_str().and_then(|host| Some(host.split_once('.')?.0));
    let mut add = |key: &str, value: String| options.insert(0, (key.to_owned(), value));
    let account = match (in_address.or(get(Azure::AccountName)), theirs) {
        (Some(ours), Some(theirs)) if !is_ours && !ours.eq_ignore_ascii_case(&theirs) => {
            return Ok(());
        }
        (Some(ours), _) => Some(ours.to_owned()),
        (None, theirs) => theirs.inspect(|theirs| add("account_name", theirs.clone())),
    };
    if fields.get("usedevelopmentstorage").is_some_and(|it| switch(it) == Some(true)) {
        if account.is_none_or(|it| it == "devstoreaccount1") {
            add("use_emulator", "true".to_owned());
        }
        return Ok(());
    }
    let usual = account.zip(fields.remove("endpointsuffix")).map(|(account, suffix)| {
        let scheme = fields.get("defaultendpointsprotocol").map_or("https", String::as_str);
        format!("{scheme}://{account}.blob.{suffix}")
    });
    if let (None, Some(endpoint)) = (get(Azure::Endpoint), fields.remove("blobendpoint").or(usual))
    {
        if endpoint.starts_with("http://") {
            add("allow_http", "true".to_owned());
        }
        add("endpoint", endpoint);
    }
    match (fields.remove("accountkey"), fields.remove("sharedaccesssignature")) {
        _ if has_credentials => {}
        (Some(key), _) => add("account_key", key),
        (None, Some(signature)) => add("sas_token", signature),
        (None, None) if then.variable(CONNECTION_STRING).is_some() => {
            return Err(invalid(format!(
                "{CONNECTION_STRING} has neither an AccountKey nor a SharedAccessSignature"
            )));
        }
        (None, None) => {}
    }
    Ok(())
}

/// Azure has the account in the host, and an emulator in the path. A custom domain names none.
fn account_in(endpoint: &str) -> Option<String> {
    let url = Url::parse(endpoint).ok()?;
    let account = match url.domain() {
        Some(host) if host.contains(".blob.") => host.split('.').next(),
        _ => url.path_segments()?.rfind(|name| !name.is_empty()),
    };
    account.map(str::to_owned)
}

/// Those of the connection string, or else the same from single variables. Names are in lower case.
fn fields(then: &Surroundings) -> Result<BTreeMap<String, String>> {
    let Some(text) = then.variable(CONNECTION_STRING) else {
        let names = [("accountname", "AZURE_STORAGE_ACCOUNT"), ("accountkey", "AZURE_STORAGE_KEY")];
        let read =
            |(field, name): (&str, _)| Some((field.to_owned(), then.variable(name)?.to_owned()));
        return Ok(names.into_iter().filter_map(read).collect());
    };
    let field = |part: &str| {
        let malformed = || invalid(format!("{CONNECTION_STRING} must be NAME=VALUE;NAME=VALUE"));
        let (name, value) = part.split_once('=').ok_or_else(malformed)?;
        Ok((name.trim().to_lowercase(), value.trim().to_owned()))
    };
    text.split(';').filter(|part| !part.trim().is_empty()).map(field).collect()
}
