//! Where a run's time went, as tables in Markdown. See journal/where-the-time-goes.md.

mod calls;
mod machines;

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;

use crate::plan::Plan;
use crate::record::Records;

pub struct Times<'a> {
    pub plan: &'a Plan,
    pub records: &'a Records,
}

impl Display for Times<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Plan { workload, settings, machines, .. } = self.plan;
        writeln!(f, "# `{} {}`; machines: {machines}", workload.name, settings.join(" "))?;
        let calls = calls::all(self.records);
        let (finishes, most_finished) = calls::finishes(self.plan, &calls);
        let until = most_finished.min(self.plan.deadline());
        let saved = calls.iter().filter(|call| call.is_commit && call.ended <= until).count();
        let tables = [
            calls::course(self.plan, &calls),
            finishes,
            calls::phases(&calls),
            calls::slowest(self.plan, &calls),
            machines::roles(self.records, until, saved),
            machines::machines(self.records, until),
            machines::requests(self.plan, self.records),
        ];
        tables.iter().try_for_each(|table| table.fmt(f))
    }
}

struct Table {
    about: String,
    /// With `|` between them, as in each row.
    heads: &'static str,
    rows: Vec<String>,
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rule = self.heads.split('|').map(|_| "---").join("|");
        writeln!(f, "\n{}\n\n| {} |\n|{rule}|", self.about, self.heads)?;
        self.rows.iter().try_for_each(|row| writeln!(f, "| {row} |"))
    }
}

/// Two digits at least, and a word for infinity.
fn brief(value: f64) -> String {
    match value {
        f64::INFINITY => "never".to_owned(),
        _ if value.is_nan() => String::new(),
        _ if value.abs() < 0.05 => "0".to_owned(),
        _ if value.abs() < 10.0 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

fn cells(values: impl IntoIterator<Item = f64>) -> String {
    values.into_iter().map(brief).join(" | ")
}
