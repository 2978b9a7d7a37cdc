//! The kernel's running totals for a process or a machine. Without `/proc` there are none.

use std::collections::BTreeMap;
use std::fs::{read_dir, read_to_string};

/// Times are in seconds.
pub type Counters = BTreeMap<String, f64>;

const SECTOR_BYTES: f64 = 512.0;

/// The words of a line as numbers, with 0 in the place of any other.
fn numbers(line: &str) -> Vec<f64> {
    line.split_whitespace().map(|word| word.parse().unwrap_or_default()).collect()
}

fn of_ticks(ticks: f64) -> f64 {
    ticks / rustix::param::clock_ticks_per_second() as f64
}

fn named<const N: usize>(values: [(&str, f64); N]) -> Counters {
    values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// `runnable` is how long its threads have waited for a core.
pub fn of_process(id: u32) -> Option<Counters> {
    let stat = numbers(read_to_string(format!("/proc/{id}/stat")).ok()?.rsplit(')').next()?);
    let threads = read_dir(format!("/proc/{id}/task")).ok()?.flatten();
    let threads = threads.filter_map(|it| read_to_string(it.path().join("schedstat")).ok());
    let runnable = threads.filter_map(|line| numbers(&line).get(1).copied()).sum::<f64>();
    let io = read_to_string(format!("/proc/{id}/io")).unwrap_or_default();
    let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    Some(named([
        ("user", of_ticks(*stat.get(11)?)),
        ("kernel", of_ticks(*stat.get(12)?)),
        ("runnable", runnable / 1e9),
        ("written", written.unwrap_or_default()),
    ]))
}

/// The counters of a link or a disk have its name before a dot.
pub fn of_machine() -> Option<Counters> {
    let stat = numbers(read_to_string("/proc/stat").ok()?.lines().next()?);
    let &[_, user, nice, system, idle, disk, hard, soft, stolen, ..] = stat.as_slice() else {
        return None;
    };
    let mut counters = named([
        ("user", of_ticks(user + nice)),
        ("kernel", of_ticks(system + hard + soft)),
        ("idle", of_ticks(idle)),
        ("disk_wait", of_ticks(disk)),
        ("stolen", of_ticks(stolen)),
    ]);
    for line in read_to_string("/proc/net/dev").ok()?.lines() {
        let Some((link, counts)) = line.trim_start().split_once(':') else { continue };
        if let &[bytes_in, packets_in, _, _, _, _, _, _, bytes_out, packets_out, ..] =
            numbers(counts).as_slice()
            && packets_in > 0.0
        {
            let counts =
                [("in", bytes_in), ("out", bytes_out), ("packets", packets_in + packets_out)];
            counters.extend(counts.map(|(name, count)| (format!("{link}.{name}"), count)));
        }
    }
    for line in read_to_string("/proc/diskstats").ok()?.lines() {
        let (disk, counts) = (line.split_whitespace().nth(2)?, numbers(line));
        if let Some(&[sectors, _, _, busy_ms]) = counts.get(9..13)
            && sectors > 0.0
        {
            counters.insert(format!("{disk}.written"), sectors * SECTOR_BYTES);
            counters.insert(format!("{disk}.busy"), busy_ms / 1e3);
        }
    }
    let snmp = read_to_string("/proc/net/snmp").ok()?;
    let tcp = numbers(snmp.lines().rfind(|line| line.starts_with("Tcp:"))?);
    counters.extend(named([("segments", *tcp.get(11)?), ("resent", *tcp.get(12)?)]));
    Some(counters)
}
