//! The variables of Google's own libraries, which `object_store` does not know or reads too late.

use ledgerline_format::Result;
use object_store::gcp::GoogleConfigKey as Google;

use super::settings::{Key, invalid, settings};
use crate::Surroundings;

const LOGIN: &str = "application_default_credentials.json";

/// Adds what they say to the options, unless another setting says it.
pub fn add_to(options: &mut Vec<(String, String)>, then: &Surroundings) -> Result<()> {
    let settings = settings::<Google>(options, then)?;
    let has_endpoint = settings.iter().any(|(key, _)| *key == Google::BaseUrl);
    let has_credentials = settings.iter().any(|(key, value)| key.chooses_account(value));
    let mut add = |key: &str, value: &str| options.insert(0, (key.to_owned(), value.to_owned()));
    if let Some(host) = then.variable("STORAGE_EMULATOR_HOST").filter(|_| !has_endpoint) {
        let scheme = if host.contains("://") { "" } else { "http://" };
        add("base_url", &format!("{scheme}{}", host.trim_end_matches('/')));
        add("allow_http", "true");
        if !has_credentials {
            add("skip_signature", "true");
        }
    } else if !has_credentials {
        let login = then.path(then.variable("CLOUDSDK_CONFIG").unwrap_or("~/.config/gcloud"));
        let (login, now) = (login.join(LOGIN), Surroundings::now());
        let unwanted = now.path("~/.config/gcloud").join(LOGIN);
        if login.exists() {
            add("application_credentials", &login.to_string_lossy());
        } else if unwanted.exists() {
            return Err(invalid(format!(
                "there is no {login:?}, and {unwanted:?} would be used in its place: set \
                 GOOGLE_APPLICATION_CREDENTIALS"
            )));
        } else {
            let names = ["GCE_METADATA_HOST", "GCE_METADATA_ROOT", "GCE_METADATA_IP"];
            then.check_unchanged(&names).map_err(invalid)?;
        }
    }
    Ok(())
}
