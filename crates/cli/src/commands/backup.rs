//! Making a backup, and keeping it up to date.

use std::io::{self, IsTerminal};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::HumanBytes;
use ledgerline::{BackupOptions, BackupReport};
use ledgerline_serve::terminated;

use crate::Progress;
use crate::context::Context;
use crate::failure::Result;

#[derive(clap::Args)]
pub struct Backup {
    /// Where to: a place with no lake, or with an earlier backup of this one.
    uri: String,
    /// Keep the backup up to date until stopped.
    #[arg(long)]
    follow: bool,
    /// About how many requests to make a second, of both buckets together.
    #[arg(long, value_name = "N", default_value_t = BackupOptions::default().requests_per_second)]
    requests_per_second: u64,
    /// About how many bytes to copy a second.
    #[arg(long, value_name = "N", default_value_t = BackupOptions::default().bytes_per_second)]
    bytes_per_second: u64,
    /// Go without the imported and adopted files, which lie outside the lake.
    #[arg(long)]
    leave_outside: bool,
    /// The lake has moved here since its last backup, and is no longer used where it was.
    #[arg(long)]
    moved: bool,
    /// A storage option of the backup's bucket. Given any, it takes none of the lake's.
    #[arg(long, value_name = "KEY=VALUE")]
    to_storage_option: Vec<String>,
}

impl Backup {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { requests_per_second, bytes_per_second, leave_outside, moved, .. } = self;
        let options = BackupOptions { requests_per_second, bytes_per_second, leave_outside, moved };
        let place = context.elsewhere(&self.uri, &self.to_storage_option)?;
        let mut backup = context.lake()?.backup_to(&place, options)?;
        let progress = progress(context.json);
        if !self.follow {
            let report = backup.run(&progress).await?;
            drop(progress);
            return context.print_saved(&report, describe(&report));
        }
        let mut is_first = true;
        let print =
            |report: &BackupReport| match std::mem::take(&mut is_first) || report.objects > 0 {
                true => context.print_saved(report, describe(report)),
                false => Ok(()),
            };
        tokio::select! {
            failure = backup.follow(&progress, print) => Err(failure),
            () = terminated() => Ok(()),
        }
    }
}

/// A bar on a terminal, and elsewhere a line now and then.
fn progress(as_json: bool) -> impl Fn(u64, u64) + Sync {
    const LINE_EVERY: Duration = Duration::from_secs(10);
    let (bar, printed) = (Progress::new("backing up").callback(), Mutex::new(Instant::now()));
    move |done, found| {
        bar(done, found);
        if let Ok(mut printed) = printed.lock()
            && printed.elapsed() >= LINE_EVERY
            && done < found
            && !io::stderr().is_terminal()
        {
            *printed = Instant::now();
            let message = format!("backing up: {done} of {found} objects found so far");
            let json = serde_json::json!({ "message": message, "done": done, "found": found });
            let line = if as_json { json.to_string() } else { message };
            let _ = io::Write::write_all(&mut io::stderr(), format!("{line}\n").as_bytes());
        }
    }
}

fn describe(report: &BackupReport) -> String {
    let BackupReport { time, tables, objects, bytes, outside, .. } = report;
    let (time, bytes) = (crate::time::show(*time), HumanBytes(*bytes));
    let text =
        format!("backed up {tables} tables as of {time}: copied {objects} objects ({bytes})");
    match outside.as_slice() {
        [] => text,
        names => format!("{text}\nnot copied: the files outside the lake of {}", names.join(", ")),
    }
}
