//! The command that raises a lake's format.

use ledgerline::{UPGRADE_NOTICE, UpgradeOptions};

use crate::Progress;
use crate::context::Context;
use crate::failure::Result;

#[derive(Debug, clap::Args)]
pub struct Upgrade {
    /// Upgrade a backup, which is then a lake of its own and takes no more rounds.
    #[arg(long)]
    take_over: bool,
    /// Only say what it would do.
    #[arg(long)]
    dry_run: bool,
}

impl Upgrade {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { take_over, dry_run } = self;
        let options = UpgradeOptions { take_over, dry_run };
        let report =
            context.lake()?.upgrade(options, Progress::new("upgrading").callback()).await?;
        let (verb, tables) = (if dry_run { "would upgrade" } else { "upgraded" }, report.tables);
        let mut text = match report.upgraded {
            true => format!("{verb} the lake and {tables} tables\n{UPGRADE_NOTICE}"),
            false => "the lake needs no upgrade".to_owned(),
        };
        for table in &report.damaged {
            text += &format!("\nleft out {table}, which is damaged: mend or drop it");
        }
        for table in &report.adopted {
            text += &format!(
                "\n{table} lacks its source's rules and retention: run `ledgerline adopt {table} \
                 SOURCE --settings-only` before you write to it"
            );
        }
        if dry_run { context.print(report, text) } else { context.print_saved(report, text) }
    }
}
