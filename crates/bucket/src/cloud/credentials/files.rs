//! The files that held AWS's profiles when a handle was opened.
//!
//! The library would look for them by the environment of each renewal, which may name another's.

use std::path::PathBuf;

use aws_runtime::env_config::file::{EnvConfigFileKind as Kind, EnvConfigFiles};

#[derive(Clone, PartialEq)]
pub struct ProfilePaths {
    config: PathBuf,
    credentials: PathBuf,
}

impl ProfilePaths {
    pub fn now() -> Self {
        let home = std::env::home_dir().unwrap_or_default();
        let find = |variable, usual: &str| {
            let path = std::env::var_os(variable).map_or(usual.into(), PathBuf::from);
            let path = path.strip_prefix("~").map_or(path.clone(), |rest| home.join(rest));
            std::path::absolute(&path).unwrap_or(path)
        };
        Self {
            config: find("AWS_CONFIG_FILE", "~/.aws/config"),
            credentials: find("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"),
        }
    }

    /// What they hold now. As in AWS's own tools, one that cannot be read counts as empty.
    pub fn read(&self) -> EnvConfigFiles {
        let text =
            |path| String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned();
        EnvConfigFiles::builder()
            .with_contents(Kind::Config, text(&self.config))
            .with_contents(Kind::Credentials, text(&self.credentials))
            .build()
    }
}
