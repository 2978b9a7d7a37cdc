//! Turns a run's records into figures, for people and as JSON.

mod cost;
mod guards;
mod queries;
mod surges;
pub mod waits;

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use serde_json::{Value, json};

use self::guards::Figures;
use self::waits::Waits;
use crate::check::Verdict;
use crate::plan::Plan;
use crate::record::Records;

const QUANTILES: [(&str, f64); 4] = [("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("max", 1.0)];
const WRONGS_SHOWN: usize = 20;

pub struct Report<'a> {
    plan: &'a Plan,
    records: &'a Records,
    verdict: &'a Verdict,
    classes: Vec<(&'static str, Waits)>,
    /// Those that are not in the table of waits.
    guards: Vec<String>,
    figures: Figures,
}

impl<'a> Report<'a> {
    pub fn new(plan: &'a Plan, records: &'a Records, verdict: &'a Verdict) -> Self {
        let (classes, mut figures) =
            (waits::by_class(records, plan.workload.start_s), Figures::default());
        for (class, waits) in &classes {
            figures.set(format!("{class}.count"), waits.count() as f64);
            for (name, share) in QUANTILES {
                figures.set(format!("{class}.{name}"), waits.quantile(share));
            }
        }
        let tabled = figures.clone();
        figures.add_guards(&plan.workload, records, verdict);
        figures.add_queries(records);
        let guards = figures.0.keys().filter(|name| !tabled.0.contains_key(*name));
        Self { plan, records, verdict, classes, guards: guards.cloned().collect(), figures }
    }

    /// The figures that are over their limits.
    pub fn misses(&self) -> Vec<&str> {
        let limits = self.plan.workload.limits.iter();
        let missed = limits.filter(|(name, most)| self.figures.0.get(*name) > Some(most));
        missed.map(|(name, _)| name.as_str()).collect()
    }

    /// The limits that were held against nothing, but for those of blows that were not planned.
    fn unmeasured(&self) -> Vec<&str> {
        let is_of_blow = |name: &str| name.starts_with("stall.") || name.starts_with("outage.");
        let limits = self.plan.workload.limits.keys().map(String::as_str);
        limits.filter(|name| !self.figures.0.contains_key(*name) && !is_of_blow(name)).collect()
    }

    pub fn json(&self) -> Value {
        let workload = &self.plan.workload;
        let figures = self.figures.0.iter().map(|(name, value)| (name.clone(), number(*value)));
        let class = if workload.changes_by_key() { "change" } else { "append" };
        let figure = |name| self.figures.0.get(&format!("{class}.{name}")).copied().map(number);
        json!({
            "figures": Value::Object(figures.collect()),
            "workload": workload.name,
            "seed": self.plan.seed,
            "settings": self.plan.settings,
            "profile": workload.store.profile,
            "missed": self.misses(),
            "unmeasured": self.unmeasured(),
            "void": !self.verdict.wrongs.is_empty(),
            "p99_ms": figure("commit_wait.p99"),
            "whole_call_p99_ms": figure("p99"),
        })
    }

    fn beside_limit(&self, name: &str) -> String {
        match self.plan.workload.limits.get(name) {
            Some(most) if self.misses().contains(&name) => format!("{most:>7}  MISSED"),
            Some(most) => format!("{most:>7}  ok"),
            None => String::new(),
        }
    }

    fn write_waits(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heads = ["count", "never", "p50", "p99", "p99.9", "max"].map(|h| format!("{h:>8}"));
        let limit = if f.alternate() { "  p99 limit" } else { "" };
        writeln!(f, "{:<24}{}{limit}", "wait in ms", heads.concat())?;
        for (class, waits) in &self.classes {
            let (count, never) = (waits.count(), waits.endless());
            let cells = QUANTILES.map(|(_, share)| format!("{:>8.0}", waits.quantile(share)));
            let limit = self.beside_limit(&format!("{class}.p99"));
            let limit = if f.alternate() { limit.as_str() } else { "" };
            let line = format!("{class:<24}{count:>8}{never:>8}{}    {limit}", cells.concat());
            writeln!(f, "{}", line.trim_end())?;
        }
        Ok(())
    }

    /// Each figure that has a limit on its own line, and the rest in groups.
    fn write_guards(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let value = |name: &str| brief(self.figures.0[name]);
        let has_limit = |name: &&String| self.plan.workload.limits.contains_key(*name);
        let (limited, others): (Vec<_>, Vec<_>) = self.guards.iter().partition(has_limit);
        writeln!(f, "\n{:<40}{:>8}    limit", "guard", "")?;
        for name in limited {
            writeln!(f, "{name:<40}{:>8}  {}", value(name), self.beside_limit(name))?;
        }
        writeln!(f)?;
        let parts =
            others.into_iter().filter_map(|name| Some((name.split_once('.')?, value(name))));
        for (group, members) in &parts.chunk_by(|((group, _), _)| *group) {
            let members = members.map(|((_, name), value)| format!("{name} {value}")).join(", ");
            writeln!(f, "{group:<11} {members}")?;
        }
        for (label, names) in [("missed", self.misses()), ("unmeasured", self.unmeasured())] {
            if !names.is_empty() {
                writeln!(f, "{label:<12}{}", names.join(", "))?;
            }
        }
        Ok(())
    }

    fn write_stalls(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f)?;
        for blow in self.plan.workload.faults.iter().map(|fault| fault.blow.name()).unique() {
            if let Some(gap) = self.figures.0.get(&format!("stall.{blow}_s")) {
                writeln!(
                    f,
                    "Longest gap in commits after \"{}\": {gap:.2} s",
                    blow.replace('_', " ")
                )?;
            }
        }
        Ok(())
    }

    fn write_errors(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Records { attempts, reads, chores, .. } = self.records;
        let refusals = attempts.values().filter_map(|a| a.ended.as_ref()?.outcome.refusal());
        let reads = reads.iter().filter_map(|read| read.seen.as_ref().err());
        let failures = reads.chain(chores.iter().filter_map(|chore| chore.failure.as_ref()));
        let counts = refusals.chain(failures.map(|failure| failure.message.as_str())).counts();
        for (message, count) in counts.into_iter().sorted_by_key(|(_, count)| *count).rev().take(5)
        {
            writeln!(f, "{:<12}{count} times: {message}", "error")?;
        }
        Ok(())
    }
}

/// The alternate form, `{:#}`, has every guard and limit.
impl Display for Report<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Plan { workload, seed, settings, .. } = self.plan;
        let (profile, span) = (&workload.store.profile, workload.duration_s);
        writeln!(f, "\n{}: {}", workload.name, workload.about)?;
        writeln!(f, "{span} s on the {profile} profile, seed {seed} {}\n", settings.join(" "))?;
        self.write_waits(f)?;
        if f.alternate() {
            self.write_guards(f)?
        } else {
            self.write_stalls(f)?
        }
        self.write_errors(f)?;
        let Verdict { wrongs, commits, rows, reads, .. } = self.verdict;
        if wrongs.is_empty() {
            return writeln!(
                f,
                "\nNothing was lost: a new process found all {commits} acknowledged commits at \
                 their versions, and their {rows} rows. All {reads} reads were right."
            );
        }
        writeln!(f, "\nTHE RUN IS VOID: {} wrong answers.", wrongs.len())?;
        wrongs.iter().take(WRONGS_SHOWN).try_for_each(|wrong| writeln!(f, "  {wrong}"))
    }
}

/// JSON has no infinity.
fn number(value: f64) -> Value {
    if value.is_finite() { json!((value * 1e3).round() / 1e3) } else { json!("inf") }
}

fn brief(value: f64) -> String {
    let decimals = if value.fract() == 0.0 || value >= 100.0 { 0 } else { 2 };
    format!("{value:.decimals$}")
}
