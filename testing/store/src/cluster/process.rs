//! A server that outlives the command which started it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Error, Result};

#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pub id: u64,
    pub endpoint: String,
    /// Empty unless it is running.
    pub pid: Option<u32>,
    pub healthy: bool,
    /// A node's data. Another server's folder holds only its `pid` file.
    pub dir: PathBuf,
    pub log: PathBuf,
    /// Enough to start it again by hand.
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    /// What a catalog or a console asks its callers for.
    pub token: Option<String>,
}

/// The shell's own `AWS_*` variables are left out, as they may lead to another store.
pub fn set_variables<'a>(
    command: &'a mut Command,
    variables: &BTreeMap<String, String>,
) -> &'a mut Command {
    let inherited =
        std::env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"AWS_"));
    command.env_clear().envs(inherited).envs(variables)
}

impl Process {
    /// The `pid` file is locked for as long as its process lives, so a reused number is never
    /// taken for ours.
    pub fn running(&self) -> Option<u32> {
        let path = self.dir.join("pid");
        File::open(&path).ok()?.try_lock_shared().err()?;
        fs::read_to_string(path).ok()?.trim().parse().ok()
    }

    /// A node locks its own `pid` file. Another server is handed the locked file as its input.
    pub fn spawn(&self, is_node: bool) -> Result<Child> {
        fs::create_dir_all(&self.dir)?;
        let path = self.dir.join("pid");
        let lock = (!is_node).then(|| File::create(&path)).transpose()?;
        lock.as_ref().map(File::lock).transpose()?;
        let log = File::options().create(true).append(true).mode(0o600).open(&self.log)?;
        let (program, arguments) =
            self.command.split_first().ok_or(Error::Flags("a server has no command"))?;
        let child = set_variables(&mut Command::new(program), &self.env)
            .args(arguments)
            .stdin(lock.map_or(Stdio::null(), Stdio::from))
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        if !is_node {
            fs::write(path, child.id().to_string())?;
        }
        Ok(child)
    }

    /// Quotes the log, whose folder may be gone by the time that anyone looks.
    pub fn not_started(&self, exit: Option<ExitStatus>) -> Error {
        let text = fs::read_to_string(&self.log).unwrap_or_default();
        let last_words = text.lines().last().unwrap_or_default().to_owned();
        Error::NotStarted { log: self.log.clone(), exit, last_words }
    }

    /// Lets it drain, and kills it if that takes too long or `kill` is set.
    pub async fn stop(&self, kill: bool) {
        let Some(pid) = self.running().and_then(|pid| Pid::from_raw(pid as i32)) else { return };
        let ended = || async {
            while self.running().is_some() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        if !kill {
            kill_process(pid, Signal::TERM).ok();
            kill_process(pid, Signal::CONT).ok();
            if timeout(Duration::from_secs(20), ended()).await.is_ok() {
                return;
            }
        }
        kill_process(pid, Signal::KILL).ok();
        timeout(Duration::from_secs(20), ended()).await.ok();
    }
}
