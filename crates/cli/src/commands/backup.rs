//! Copying a running lake.

use std::sync::Mutex;

use indicatif::HumanBytes;
use ledgerline::BackupReport;
use serde_json::json;

use crate::context::{Context, pairs};
use crate::failure::Result;
use crate::{Progress, time};

#[derive(Debug, clap::Args)]
pub struct Backup {
    /// An empty folder or prefix, or one that holds an earlier backup of this lake.
    uri: String,
    /// Keep it a few seconds behind the lake, until this command is stopped.
    #[arg(long)]
    pub follow: bool,
    /// Credentials or an endpoint for that place [default: the lake's].
    #[arg(long, value_name = "KEY=VALUE")]
    to_storage_option: Vec<String>,
}

impl Backup {
    pub async fn run(self, context: &Context) -> Result<()> {
        let options = pairs("--to-storage-option", &self.to_storage_option)?;
        let (lake, options) = (context.lake()?, Some(&options).filter(|it| !it.is_empty()));
        let backup = lake.backup(&self.uri, options, Progress::new("backing up").callback())?;
        let report = if self.follow {
            let last = Mutex::new(BackupReport::default());
            let published = |report: BackupReport| {
                let behind_seconds =
                    lake.logs().objects().now().since(report.timestamp).as_secs_f64();
                let BackupReport { files, segments, bytes, .. } = report;
                tracing::info!(behind_seconds, files, segments, bytes, "backed up");
                last.lock().into_iter().for_each(|mut last| *last = report);
            };
            tokio::select! {
                ended = backup.follow(published) => match ended? {},
                () = ledgerline_serve::terminated() => last.into_inner().unwrap_or_default(),
            }
        } else {
            backup.run().await?
        };
        drop(backup);
        let BackupReport { tables, files, segments, .. } = report;
        let (bytes, timestamp) = (HumanBytes(report.bytes), time::show(report.timestamp));
        let mut value = json!(report);
        value["timestamp"] = timestamp.as_str().into();
        let copied = format!("copied {files} files and {segments} segments ({bytes})");
        context.print(value, format!("{copied}: it has {tables} tables as of {timestamp}"))
    }
}
