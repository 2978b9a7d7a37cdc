//! Commands that keep a lake small, fast and whole.

use indicatif::HumanBytes;
use ledgerline::{CompactOptions, CompactReport, Effort, VacuumOptions, VacuumReport, Verified};

use crate::Progress;
use crate::context::Context;
use crate::failure::Result;

#[derive(Debug, clap::Args)]
pub struct Compact {
    table: String,
    /// How long files should be [default: the table's target-bytes property, or 128 MiB].
    #[arg(long, value_name = "N")]
    target_bytes: Option<u64>,
    /// Rewrite every partition in the order of these columns.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    sort_by: Vec<String>,
    /// Merge all small files and drop every deleted row, however little that gains.
    #[arg(long)]
    full: bool,
}

impl Compact {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { table, target_bytes, sort_by, full } = self;
        let effort = if full { Effort::Full } else { Effort::Normal };
        let options = CompactOptions { target_bytes, sort_by, effort, ..CompactOptions::default() };
        let mut compactor = context.table(&table).await?.compactor(options);
        let report = compactor.run(Progress::new("compacting").callback()).await?;
        let CompactReport { files_removed, files_added, rows_dropped, .. } = report;
        let text = match report.version {
            None => format!("nothing was worth rewriting in {table}"),
            Some(version) => format!(
                "rewrote {files_removed} files as {files_added} ({}), without {rows_dropped} \
                 deleted rows: version {version}",
                HumanBytes(report.bytes_written - report.bytes_wasted),
            ),
        };
        context.print_saved(report, text)
    }
}

#[derive(Debug, clap::Args)]
pub struct Vacuum {
    /// Without one, every table and the lake's own log.
    table: Option<String>,
    /// Only say what would go.
    #[arg(long)]
    dry_run: bool,
    /// Also look at every old file, for any that a lagging listing hid from earlier runs.
    #[arg(long)]
    full: bool,
    /// State that this machine's clock is right. A lake in a folder asks for that after a leap.
    #[arg(long)]
    trust_clock: bool,
}

impl Vacuum {
    pub async fn run(self, context: &Context) -> Result<()> {
        let options =
            VacuumOptions { dry_run: self.dry_run, full: self.full, trust_clock: self.trust_clock };
        let report = {
            let progress = Progress::new("vacuuming").callback();
            match &self.table {
                Some(table) => context.table(table).await?.vacuum(options).await?,
                None => context.lake()?.vacuum(options, progress).await?,
            }
        };
        let VacuumReport { data_files, orphan_files, metadata_files, .. } = report;
        let VacuumReport { versions_expired, pins_expired, tables_purged, .. } = report;
        let text = format!(
            "{} {data_files} data files, {orphan_files} orphans and {metadata_files} metadata \
             files ({})\nexpired: {versions_expired} versions, {pins_expired} pins, \
             {tables_purged} dropped tables",
            if self.dry_run { "would delete" } else { "deleted" },
            HumanBytes(report.bytes),
        );
        if self.dry_run { context.print(report, text) } else { context.print_saved(report, text) }
    }
}

pub async fn verify(context: &Context, table: Option<String>) -> Result<()> {
    let report = {
        let progress = Progress::new("verifying").callback();
        match table {
            Some(table) => context.table(&table).await?.verify().await?,
            None => context.lake()?.verify(progress).await?,
        }
    };
    let Verified { segments, commits, checkpoints, pins, files, index_runs_lost } = report;
    let mut text = format!(
        "ok: {commits} commits in {segments} segments, {checkpoints} checkpoints, {pins} pins \
         and {files} data files"
    );
    if index_runs_lost > 0 {
        text += &format!(
            "\nbut {index_runs_lost} runs of the key index lack a part: lookups are slower until \
             `maintain` or `compact` has built them again"
        );
    }
    context.print(report, text)
}

#[derive(Debug, clap::Args)]
pub struct Repair {
    /// Also have every table date its commits after one that a fast clock has dated ahead.
    #[arg(long)]
    accept_dates: bool,
    /// Accept a loss that cannot be made whole, by the id that a refused repair gave. Repeatable.
    #[arg(long, value_name = "ID")]
    give_up: Vec<String>,
}

impl Repair {
    pub async fn run(self, context: &Context) -> Result<()> {
        let report = context.lake()?.repair_giving_up(self.accept_dates, self.give_up).await?;
        let left = report.unrepaired.iter().map(|problem| format!("not repaired: {problem}"));
        let lines = Vec::from_iter(report.repaired.iter().cloned().chain(left));
        let text = if lines.is_empty() { "nothing to repair".to_owned() } else { lines.join("\n") };
        context.print(&report, text)?;
        match report.unrepaired.is_empty() {
            true => Ok(()),
            false => Err(std::io::Error::other("not everything could be repaired").into()),
        }
    }
}
