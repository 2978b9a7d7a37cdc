//! Whether a lake would work in a bucket, how quickly, and at what cost.

use std::io::{self, Write};

use ledgerline_checkup::{Load, Measured, Report, check};
use ledgerline_serve::terminated;

use crate::context::Context;
use crate::failure::Result;

#[derive(Debug, clap::Args)]
pub struct CheckBucket {
    /// A bucket, a prefix or a folder that is in no lake. It works under a new prefix of that.
    uri: String,
    #[command(flatten)]
    load: Load,
}

impl CheckBucket {
    pub async fn run(self, context: &Context) -> Result<()> {
        let begins = |step: &str| _ = (!context.json).then(|| writeln!(io::stderr(), "{step}..."));
        let options = context.storage_options()?;
        let report = check(&self.uri, options, &self.load, begins, terminated()).await?;
        context.print(&report, text(&report))?;
        let failure = || io::Error::other("the bucket did not pass").into();
        report.has_held().then_some(()).ok_or_else(failure)
    }
}

fn text(report: &Report) -> String {
    let mut lines = Vec::from_iter(report.promises.iter().map(|it| match &it.breach {
        None => format!("held    {}", it.promise),
        Some(breach) => format!("FAILED  {}: {breach}", it.promise),
    }));
    if let Some(Measured { offered, saved, p50_ms, p99_ms, max_ms, .. }) = &report.commits {
        lines.push(match report.signed_requests {
            true => "held    A relay can send its callers' signed requests".to_owned(),
            false => "absent  Signed requests, at least to read. First calls are slower without"
                .to_owned(),
        });
        lines.push(format!(
            "\n{saved} of {offered} commits were saved. Half took {p50_ms:.0} ms, the p99 was \
             {p99_ms:.0} ms, and the longest took {max_ms:.0} ms."
        ));
    }
    if let Some(Measured { requests, dollars_per_million, .. }) = &report.commits {
        lines.push(format!(
            "They took {} puts and lists and {} gets. At Amazon's prices that is ${:.3}, or \
             ${dollars_per_million:.2} for a million commits.",
            requests.puts_and_lists,
            requests.gets,
            requests.dollars()
        ));
    }
    if let Some(why) = &report.left_behind {
        lines.push(format!("Delete what is left in {}: {why}", report.place));
    }
    lines.join("\n")
}
