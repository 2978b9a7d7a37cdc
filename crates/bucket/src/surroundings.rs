//! The process's variables and directory when a handle was opened.
//!
//! Those of a later renewal, fork or first read may name another identity, or another store.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;

type Variables = Arc<BTreeMap<OsString, OsString>>;

const PROXIES: [&str; 4] = ["ALL_PROXY", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY"];
const CERTIFICATES: [&str; 3] = ["AWS_CA_BUNDLE", "SSL_CERT_DIR", "SSL_CERT_FILE"];

/// The variables and the directory that a process had at one moment.
#[derive(Clone, PartialEq)]
pub struct Surroundings {
    pub(crate) variables: Variables,
    pub(crate) directory: PathBuf,
    pub(crate) home: PathBuf,
}

impl Surroundings {
    /// Those of this moment.
    pub fn now() -> Self {
        static LAST: Mutex<Option<Variables>> = Mutex::new(None);

        let mut variables: Variables = Arc::new(std::env::vars_os().collect());
        // A thousand handles share one copy. A forked child may have inherited the lock held.
        if let Some(mut last) = LAST.try_lock() {
            last.take_if(|last| *last != variables);
            variables = last.get_or_insert(variables).clone();
        }
        Self {
            variables,
            directory: std::env::current_dir().unwrap_or("/".into()),
            home: std::env::home_dir().unwrap_or_default(),
        }
    }

    /// The variables that name proxies and certificates, for a handle that goes to another process.
    pub fn way_out(&self) -> BTreeMap<String, Option<OsString>> {
        let proxies = PROXIES.iter().flat_map(|name| [(*name).to_owned(), name.to_lowercase()]);
        let proxies = proxies.map(|name| (self.variable(&name).map(Into::into), name));
        let paths =
            |list| std::env::join_paths(std::env::split_paths(list).map(|it| self.path(it)));
        let files =
            CERTIFICATES.map(|it| (self.variable(it).and_then(|it| paths(it).ok()), it.into()));
        proxies.chain(files).map(|(value, name)| (name, value)).collect()
    }

    /// The same with another's [`Self::way_out`], but for any certificates that this machine lacks.
    pub fn with_way_out(mut self, theirs: BTreeMap<String, Option<OsString>>) -> Self {
        let is_here = |list: &OsString| std::env::split_paths(list).any(|it| it.exists());
        for (name, value) in theirs {
            if !CERTIFICATES.contains(&name.as_str()) || value.as_ref().is_none_or(is_here) {
                self.set(&name, value);
            }
        }
        self
    }

    pub(crate) fn set(&mut self, name: &str, value: Option<OsString>) {
        if self.variables.get(OsStr::new(name)) != value.as_ref() {
            let variables = Arc::make_mut(&mut self.variables);
            variables.remove(OsStr::new(name));
            variables.extend(value.map(|value| (name.into(), value)));
        }
    }

    /// Where a path led then, which may be relative or begin with `~`.
    pub(crate) fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        let path = path.as_ref();
        self.directory.join(path.strip_prefix("~").map_or(path.to_owned(), |it| self.home.join(it)))
    }
}

#[cfg_attr(not(feature = "cloud"), allow(dead_code))]
impl Surroundings {
    /// Forgets the variables that only a `credential_process` could read.
    pub(crate) fn keep_only_aws(&mut self) {
        Arc::make_mut(&mut self.variables)
            .retain(|name, _| name.as_encoded_bytes().starts_with(b"AWS_"));
    }

    /// An empty one counts as not set.
    pub(crate) fn variable(&self, name: &str) -> Option<&str> {
        self.variables.get(OsStr::new(name))?.to_str().filter(|value| !value.is_empty())
    }

    /// For the variables that the library takes only from the environment as it is now.
    pub(crate) fn check_unchanged(&self, names: &[&str]) -> Result<(), String> {
        let has_changed =
            |name: &&&str| self.variables.get(OsStr::new(name)) != std::env::var_os(name).as_ref();
        match names.iter().find(has_changed) {
            Some(name) => Err(format!("{name} has changed since the lake was opened")),
            None => Ok(()),
        }
    }

    /// A program that will run in them.
    pub(crate) fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.env_clear().envs(&*self.variables);
        // A program may outlive the temporary directory in which it opened the lake.
        command.current_dir(if self.directory.is_dir() { &self.directory } else { Path::new("/") });
        command
    }
}
