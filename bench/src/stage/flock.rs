//! The processes that a run has started, and what they use of the machine.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

use crate::record::Usage;

/// Children, which end when this is dropped.
#[derive(Debug, Default)]
pub struct Flock {
    members: Vec<Member>,
}

#[derive(Debug)]
struct Member {
    name: String,
    group: &'static str,
    child: Child,
}

/// A command that runs this program again.
pub fn myself() -> Result<Command> {
    // On Linux this path outlives a rebuild of the program.
    let running = std::path::PathBuf::from(format!("/proc/{}/exe", std::process::id()));
    let mut command =
        Command::new(if running.exists() { running } else { std::env::current_exe()? });
    command.stdin(Stdio::null());
    Ok(command)
}

/// Does nothing if the process is gone.
pub fn signal(process: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(process.cast_signed()) {
        let _ = kill_process(pid, signal);
    }
}

/// Makes sure that this process does not outlive a run that was itself killed.
pub fn end_with_parent() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
}

/// Every writer has connections of its own.
pub fn allow_many_sockets() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

impl Flock {
    pub fn start(&mut self, name: &str, group: &'static str, command: &mut Command) -> Result<()> {
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        self.members.push(Member { name: name.to_owned(), group, child });
        Ok(())
    }

    /// Those still running: each one's name, group and process id.
    pub fn running(&mut self) -> Vec<(String, &'static str, u32)> {
        self.members.retain_mut(|member| matches!(member.child.try_wait(), Ok(None)));
        self.members.iter().map(|m| (m.name.clone(), m.group, m.child.id())).collect()
    }
}

impl Drop for Flock {
    fn drop(&mut self) {
        self.members.iter_mut().for_each(|member| drop(member.child.kill()));
        self.members.iter_mut().for_each(|member| drop(member.child.wait()));
    }
}

/// Reads CPU time and memory from `/proc`. Where there is none, it reports nothing.
#[derive(Debug, Default)]
pub struct Accountant {
    /// By process, or 0 for the machine: its CPU seconds, and when they were read.
    last: BTreeMap<u32, (f64, Instant)>,
}

impl Accountant {
    /// What each group, and the whole machine, has used since the last call.
    pub fn usage(&mut self, processes: &[(&str, u32)], at: f64, machine: usize) -> Vec<Usage> {
        let mut groups = BTreeMap::<&str, (f64, f64)>::new();
        for &(group, process) in processes.iter().chain([&("machine", 0)]) {
            let Some(seconds) = cpu_seconds(process) else { continue };
            let last = self.last.insert(process, (seconds, Instant::now()));
            let Some((before, then)) = last else { continue };
            let (cores, megabytes) = groups.entry(group).or_default();
            *cores += (seconds - before) / then.elapsed().as_secs_f64();
            *megabytes += resident_megabytes(process).unwrap_or_default();
        }
        let usage = |(group, (cores, megabytes)): (&str, _)| Usage {
            at,
            machine,
            group: group.to_owned(),
            cores,
            megabytes,
        };
        groups.into_iter().map(usage).collect()
    }
}

/// The processor time that a process has used, or with 0 the machine.
pub fn cpu_seconds(process: u32) -> Option<f64> {
    let (path, busy_fields): (_, &[usize]) = match process {
        0 => ("/proc/stat".to_owned(), &[1, 2, 3, 6, 7]),
        _ => (format!("/proc/{process}/stat"), &[11, 12]),
    };
    let text = std::fs::read_to_string(path).ok()?;
    let fields: Vec<_> = text.lines().next()?.rsplit(')').next()?.split_whitespace().collect();
    let ticks = busy_fields.iter().map(|index| fields.get(*index)?.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64)
}

/// The processor time that this process has used.
pub fn my_cpu_seconds() -> f64 {
    cpu_seconds(std::process::id()).unwrap_or_default()
}

/// A process's own memory, without the program's code.
pub fn resident_megabytes(process: u32) -> Option<f64> {
    megabytes(&format!("/proc/{process}/status"), "RssAnon:")
}

/// The most memory that this process has held, with the program's code.
pub fn peak_megabytes() -> Option<f64> {
    megabytes("/proc/self/status", "VmHWM:")
}

/// The share of the machine's memory that is still to be had.
pub fn free_memory_share() -> Option<f64> {
    Some(megabytes("/proc/meminfo", "MemAvailable:")? / megabytes("/proc/meminfo", "MemTotal:")?)
}

fn megabytes(path: &str, field: &str) -> Option<f64> {
    let status = std::fs::read_to_string(path).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0)
}

/// The TCP sockets in use on the machine. A connection over loopback has two.
pub fn sockets() -> Option<f64> {
    let counts = std::fs::read_to_string("/proc/net/sockstat").ok()?;
    counts.split_once("TCP: inuse")?.1.split_whitespace().next()?.parse().ok()
}
