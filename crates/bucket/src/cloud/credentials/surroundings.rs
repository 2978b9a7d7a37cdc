//! The process's variables and directory when a handle was opened.
//!
//! AWS's library would go by those of each renewal, which may by then name another identity.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use aws_runtime::env_config::file::{EnvConfigFileKind as Kind, EnvConfigFiles};

use crate::cloud::transport::Fallible;

#[derive(Clone, PartialEq)]
pub struct Surroundings {
    pub variables: BTreeMap<OsString, OsString>,
    pub directory: PathBuf,
    home: PathBuf,
}

impl Surroundings {
    pub fn now() -> Self {
        Self {
            variables: std::env::vars_os().collect(),
            directory: std::env::current_dir().unwrap_or("/".into()),
            home: std::env::home_dir().unwrap_or_default(),
        }
    }

    /// Forgets the variables that only a `credential_process` could read.
    pub fn keep_only_aws(&mut self) {
        self.variables.retain(|name, _| name.as_encoded_bytes().starts_with(b"AWS_"));
    }

    /// An empty one counts as not set.
    pub fn variable(&self, name: &str) -> Option<&str> {
        self.variables.get(OsStr::new(name))?.to_str().filter(|value| !value.is_empty())
    }

    /// For the variables that the library takes only from the environment as it is now.
    pub fn check_unchanged(&self, names: &[&str]) -> Fallible<()> {
        let has_changed =
            |name: &&&str| self.variables.get(OsStr::new(name)) != std::env::var_os(name).as_ref();
        match names.iter().find(has_changed) {
            Some(name) => Err(format!("{name} has changed since the lake was opened").into()),
            None => Ok(()),
        }
    }

    /// What they hold now. As in AWS's own tools, one that cannot be read counts as empty.
    pub fn profile_files(&self) -> EnvConfigFiles {
        let text = |variable: &str, usual| {
            let path = self.variables.get(OsStr::new(variable)).map_or(Path::new(usual), Path::new);
            let path = path.strip_prefix("~").map_or(path.to_owned(), |rest| self.home.join(rest));
            let bytes = std::fs::read(self.directory.join(path)).unwrap_or_default();
            String::from_utf8_lossy(&bytes).into_owned()
        };
        let credentials = text("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials");
        EnvConfigFiles::builder()
            .with_contents(Kind::Config, text("AWS_CONFIG_FILE", "~/.aws/config"))
            .with_contents(Kind::Credentials, credentials)
            .build()
    }
}
