//! Taking in a table of another format.

use arrow::datatypes::{DataType, Field};
use ledgerline::TableOptions;
use ledgerline_adopt::{AdoptOptions, AdoptReport, adopt};

use crate::context::Context;
use crate::failure::Result;
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
pub struct Adopt {
    table: String,
    /// A Delta table's folder, an Iceberg table's metadata file, or a Hive-style folder. Its files must stay there unchanged.
    #[arg(value_name = "URI")]
    source: String,
    /// If the table is created: the columns that identify a row to an upsert.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    key: Vec<String>,
    /// For a Hive-style folder: the partitions that are text, though they look like numbers or dates.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    text_partitions: Vec<String>,
    /// For a Hive-style folder: state that the bucket's listing shows every file already.
    #[arg(long)]
    trust_listing: bool,
    /// State that the table's source has moved to this address, and that this is no copy of it.
    #[arg(long)]
    moved: bool,
    /// Take only the source's rules, retention and isolation. The table may have been written to.
    #[arg(long)]
    settings_only: bool,
}

impl Adopt {
    pub async fn run(self, context: &Context) -> Result<()> {
        let texts = self.text_partitions.iter().map(|name| Field::new(name, DataType::Utf8, true));
        let options = AdoptOptions {
            partition_types: texts.collect(),
            trust_listing: self.trust_listing,
            moved: self.moved,
            settings_only: self.settings_only,
            table: TableOptions { key: self.key, ..TableOptions::default() },
        };
        let progress = Progress::new("adopting").callback();
        let report = adopt(context.lake()?, &self.table, &self.source, &options, &progress).await;
        drop(progress);
        let report = report?;
        let AdoptReport { rows, files, files_added, files_removed, version, .. } = &report;
        let what = match options.settings_only {
            true => "the source's settings".to_owned(),
            false => format!(
                "{rows} rows in {files} files, {files_added} added and {files_removed} removed"
            ),
        };
        let mut text = format!("adopted {what}: version {version}");
        report.warnings.iter().for_each(|warning| text += &format!("\nnote: {warning}"));
        context.print_saved(report, text)
    }
}
