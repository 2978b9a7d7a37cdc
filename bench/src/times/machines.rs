//! What the processes and the machines did meanwhile, by the kernel's counters and their own.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::{Table, brief, cells};
use crate::meter::Asked;
use crate::plan::Plan;
use crate::record::{Records, Used};

const MACHINE: &str = "machine";
/// Rarer kinds of request are left out.
const LEAST_SHARE: f64 = 0.002;

/// How fast a counter rose from the start until then. Of several links or disks, the busiest counts.
fn rate(used: &[Used], until: f64, counter: &str) -> f64 {
    let within = || used.iter().filter(|it| (0.0..until + 0.5).contains(&it.at));
    let (Some(first), Some(last)) = (within().next(), within().next_back()) else { return 0.0 };
    let named = last.counters.iter().filter(|(name, _)| name.rsplit('.').next() == Some(counter));
    let rises = named.map(|(name, count)| count - first.counters.get(name).unwrap_or(&0.0));
    rises.fold(0.0, f64::max) / (last.at - first.at).max(1.0)
}

fn cores(used: &[Used], until: f64) -> f64 {
    rate(used, until, "user") + rate(used, until, "kernel")
}

pub fn roles(records: &Records, until: f64, commits: usize) -> Table {
    let groups = records.used.values().into_group_map_by(|used| used[0].group.as_str());
    let groups = BTreeMap::from_iter(groups).into_iter();
    let rows =
        groups.filter(|(group, _)| !matches!(*group, MACHINE | "newcomers")).map(|(group, all)| {
            let sum = |counter| all.iter().map(|used| rate(used, until, counter)).sum::<f64>();
            let most = all.iter().map(|used| cores(used, until)).fold(0.0, f64::max);
            let [user, kernel, runnable, written] =
                ["user", "kernel", "runnable", "written"].map(sum);
            let each = (user + kernel) * until * 1e6 / commits as f64;
            format!(
                "{group} | {} | {}",
                all.len(),
                cells([user, kernel, runnable, most, written / 1e6, each])
            )
        });
    Table {
        about: format!("The processes until {until:.0} s, in cores."),
        heads: "Role | Processes | Computing | In the kernel | Waiting for a core | The busiest \
                process | MB/s to disk | µs for a commit",
        rows: rows.collect(),
    }
}

pub fn machines(records: &Records, until: f64) -> Table {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (number, all) in records.used.values().into_group_map_by(|used| used[0].machine) {
        let (machine, ours): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| it[0].group == MACHINE);
        let Some(machine) = machine.first() else { continue };
        let has = |group| ours.iter().any(|used| used[0].group == group);
        let kind = ["writers", "analysts", "relays", "store"].into_iter().find(|group| has(*group));
        let of = |counter| rate(machine, until, counter);
        let sum = |counter| ours.iter().map(|used| rate(used, until, counter)).sum::<f64>();
        let others = (cores(machine, until) - sum("user") - sum("kernel")).max(0.0);
        let times = [sum("user"), sum("kernel"), others, of("stolen"), of("disk_wait"), of("idle")];
        let shares = times.map(|time| 100.0 * time / times.iter().sum::<f64>());
        let traffic = [of("in") / 1e6, of("out") / 1e6, of("packets") / 1e3];
        let rest = [100.0 * of("resent") / of("segments"), of("written") / 1e6, 100.0 * of("busy")];
        let figures = [&shares[..], &traffic, &rest].concat();
        kinds.entry(kind.unwrap_or("others")).or_default().push((number, figures));
    }
    let mut rows = Vec::new();
    for (kind, machines) in kinds {
        let columns = 0..machines[0].1.len();
        let mean =
            |at: usize| machines.iter().map(|(_, it)| it[at]).sum::<f64>() / machines.len() as f64;
        rows.push(format!(
            "**{kind}:** the mean of {} | {}",
            machines.len(),
            cells(columns.map(mean))
        ));
        let [idle, bytes_in, bytes_out] = [(5, -1.0), (6, 1.0), (7, 1.0)].map(|(at, sign)| {
            machines.iter().max_by(|a, b| f64::total_cmp(&(sign * a.1[at]), &(sign * b.1[at])))
        });
        let extremes = [idle, bytes_in, bytes_out].into_iter().flatten().unique_by(|it| it.0);
        for (number, figures) in extremes.filter(|_| machines.len() > 1) {
            rows.push(format!("machine {number} | {}", cells(figures.clone())));
        }
    }
    Table {
        about: format!(
            "The machines until {until:.0} s: each kind, with its least idle and those that took in \
             and sent the most. The first six columns are % of the cores."
        ),
        heads: "Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, \
                for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | \
                % disk busy",
        rows,
    }
}

pub fn requests(plan: &Plan, records: &Records) -> Table {
    let mut sums = BTreeMap::<_, Asked>::new();
    for (process, kinds) in &records.asked {
        let role = process.rsplit_once('-').map_or(process.as_str(), |(role, _)| role);
        for (kind, asked) in kinds {
            sums.entry((role, kind)).or_default().add(asked);
        }
    }
    let (span, total) = (plan.workload.duration_s, sums.values().map(|it| it.sent).sum::<u64>());
    let often = sums.iter().filter(|(_, it)| {
        it.sent as f64 >= LEAST_SHARE * total as f64 || it.bytes as f64 > 1e6 * span
    });
    let rows = often.map(|((role, kind), it)| {
        let (sent, ended) = (it.sent as f64, it.ended as f64);
        let figures = [
            sent / span,
            1e3 * it.seconds / ended,
            it.bytes as f64 / 1e6 / span,
            it.failed as f64 / span,
        ];
        format!("{role} | {kind} | {}", cells(figures))
    });
    Table {
        about: format!(
            "The requests to the store, copies included: {} for each second of load.",
            brief(total as f64 / span)
        ),
        heads: "Role | Request | A second | Mean ms | MB/s | Failed a second",
        rows: rows.collect(),
    }
}
