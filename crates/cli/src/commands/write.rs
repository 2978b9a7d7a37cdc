//! Commands that commit.

use std::path::PathBuf;
use std::time::Duration;

use ledgerline::{CommitId, Error, Missing, Resume, Rows, StoppedJob, Table, TableOptions, Token};
use ledgerline_adopt::{ImportOptions, ImportReport};
use serde_json::json;

use super::read::When;
use crate::context::{Context, pair};
use crate::failure::Result;
use crate::output::commit_json;
use crate::{Progress, files, time};

#[derive(Debug, clap::Args)]
pub struct Create {
    table: String,
    /// Take the columns and rows of this .parquet, .csv, .tsv, .json, .jsonl or .arrow file, here or in a bucket.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    #[command(flatten)]
    dialect: files::Dialect,
    /// Take only its columns.
    #[arg(long)]
    empty: bool,
    /// If a table that fits has the name, leave it as it is and add no rows.
    #[arg(long)]
    exist_ok: bool,
    /// A column, year(c), month(c), day(c), hour(c) or bucket(n, c). May be repeated.
    #[arg(long, value_name = "BY")]
    partition_by: Vec<String>,
    /// The columns that identify a row to an upsert.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    key: Vec<String>,
    /// How long a version stays readable once a newer one exists [default: 62d].
    #[arg(long, value_name = "SPAN", value_parser = time::span)]
    retention: Option<Duration>,
    /// How long a write may take, from its first file to its commit [default: 6h].
    #[arg(long, value_name = "SPAN", value_parser = time::span)]
    grace: Option<Duration>,
    /// A free-form setting. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", value_parser = pair)]
    property: Vec<(String, String)>,
}

impl Create {
    pub async fn run(self, context: &Context) -> Result<()> {
        let defaults = TableOptions::default();
        let options = TableOptions {
            partition_by: self.partition_by,
            key: self.key,
            retention: self.retention.unwrap_or(defaults.retention),
            grace: self.grace.unwrap_or(defaults.grace),
            properties: self.property.into_iter().collect(),
            ..defaults
        };
        let mut file = files::Input::new(context, self.from, &self.dialect)?;
        let (name, schema) = (self.table, file.schema_for_table().await?);
        let lake = context.lake()?;
        let created = if self.empty {
            lake.create_table(&name, &schema, &options).await.map(|_| None)
        } else {
            let rows = files::rows(vec![file], schema.clone());
            lake.create_table_as(&name, &schema, &options, rows).await.map(Some)
        };
        match created {
            Ok(None) => {
                context.print_saved(json!({ "version": 0 }), format!("created {name}: version 0"))
            }
            Ok(Some(it)) => {
                context.print_commit(format!("created {name} with {} rows", it.rows_added), it)
            }
            Err(Error::AlreadyExists(_)) if self.exist_ok => {
                let version = lake.ensure_table(&name, &schema, &options).await?.version().await?;
                context.print(
                    json!({ "version": version, "existed": true }),
                    format!("{name} exists: version {version}"),
                )
            }
            Err(error) => Err(error.into()),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Load {
    table: String,
    /// .parquet, .csv, .tsv, .json, .jsonl or .arrow files, here or in a bucket. Text may be compressed as .gz, .zst or .bz2.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    dialect: files::Dialect,
    /// Also add the columns that the table lacks, and widen those that a Parquet or Arrow file has wider.
    #[arg(long)]
    merge_schema: bool,
    #[command(flatten)]
    once: Once,
}

#[derive(Debug, clap::Args)]
pub struct Once {
    /// Write exactly once, as this writer.
    #[arg(long, requires = "sequence", value_name = "NAME")]
    writer: Option<String>,
    /// The writer's batch number. One that it has already reached adds nothing.
    #[arg(long, requires = "writer", value_name = "N")]
    sequence: Option<u64>,
    /// The writer's epoch, if the name has been claimed.
    #[arg(long, requires = "writer", default_value_t = 0, value_name = "N")]
    epoch: u64,
}

impl Once {
    pub fn token(&self) -> Option<Token> {
        Some(Token { name: self.writer.clone()?, epoch: self.epoch, sequence: self.sequence? })
    }
}

impl Load {
    pub async fn append(self, context: &Context) -> Result<()> {
        let (table, rows) = self.open(context, false).await?;
        let commit = table.append(rows).await?;
        context.print_commit(format!("added {} rows to {}", commit.rows_added, self.table), commit)
    }

    /// A write that `keeps` old values is told what each row leaves out.
    async fn open(&self, context: &Context, keeps: bool) -> Result<(Table, Rows)> {
        let mut table = context.table(&self.table).await?;
        if let Some(token) = self.once.token() {
            table = table.once(token);
        }
        let inputs = self.files.iter().map(|it| {
            Ok(files::Input::new(context, it.clone(), &self.dialect)?.noting_omissions(keeps))
        });
        let (mut inputs, mut schema) = (inputs.collect::<Result<Vec<_>>>()?, table.schema().await?);
        if self.merge_schema {
            schema = files::with_new_columns(&mut inputs, &schema).await?;
        }
        Ok((table, files::rows(inputs, schema).merge_schema(self.merge_schema)))
    }
}

#[derive(Debug, clap::Args)]
pub struct Upsert {
    #[command(flatten)]
    load: Load,
    /// What becomes of the columns that a file leaves out: keep or null.
    #[arg(long, default_value = "keep", value_name = "WHAT")]
    missing: Missing,
}

impl Upsert {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (table, rows) = self.load.open(context, self.missing == Missing::Keep).await?;
        let (commit, name) = (table.upsert(rows.missing(self.missing)).await?, self.load.table);
        context.print_commit(format!("upserted {} rows into {name}", commit.rows_added), commit)
    }
}

#[derive(Debug, clap::Args)]
pub struct Import {
    table: String,
    /// A folder, a prefix such as s3://bucket/old/, or any number of files. The files must stay there unchanged.
    #[arg(required_unless_present = "files_from", value_name = "FOLDER|FILE")]
    places: Vec<String>,
    /// Import the files that this text file names, one on each line.
    #[arg(long, value_name = "FILE", conflicts_with = "places")]
    files_from: Option<PathBuf>,
    /// State that the bucket's listing shows every file already. Amazon's, Google's and Azure's always do.
    #[arg(long)]
    trust_listing: bool,
    /// State that the table's nulls are true ones, in a column for which Spark's files bring a default.
    #[arg(long)]
    trust_nulls: bool,
    /// Pass over the files that were imported before.
    #[arg(long)]
    only_new: bool,
    /// If the table is created: the columns that identify a row to an upsert.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    key: Vec<String>,
}

impl Import {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { table: name, places, files_from, trust_listing, trust_nulls, only_new, key } =
            self;
        let table = TableOptions { key, ..Default::default() };
        let (lake, options) =
            (context.lake()?, ImportOptions { only_new, trust_listing, trust_nulls, table });
        let progress = Progress::new("importing").callback();
        let report = match (files_from, &places[..]) {
            (None, [place]) => {
                ledgerline_adopt::import(lake, &name, place, &options, progress).await?
            }
            (None, files) => {
                ledgerline_adopt::import_files(lake, &name, files, &options, progress).await?
            }
            (Some(list), _) => {
                ledgerline_adopt::import_files(
                    lake,
                    &name,
                    &files::lines(context, list).await?,
                    &options,
                    progress,
                )
                .await?
            }
        };
        let ImportReport { files, rows, version, left_out, .. } = &report;
        let mut text = format!("imported {rows} rows in {files} files: version {version}");
        if let Some(first) = left_out.first() {
            let count = left_out.len();
            text += &format!("\nleft out {count} hidden, empty or text files, such as {first}");
        }
        context.print_saved(report, text)
    }
}

#[derive(Debug, clap::Args)]
#[command(mut_group("When", |group| group.required(true)))]
pub struct Restore {
    table: String,
    #[command(flatten)]
    when: When,
}

impl Restore {
    pub async fn run(self, context: &Context) -> Result<()> {
        let then = self.when.view(context, &self.table).await?;
        // That view goes by the names of its time, and so may be of another table than today's.
        let table = match context.lake()?.table(&self.table).await {
            Err(Error::NotFound(_)) => then.table().clone(),
            named => named?,
        };
        let (commit, stopped) = table.restore_and_list(&then).await?;
        let (name, removed) = (&self.table, commit.rows_removed.unwrap_or_default());
        let mut text = format!(
            "restored version {} of {name}: version {}\nIts {} rows take the place of {removed}.",
            then.version(),
            commit.version,
            commit.rows_added
        );
        if !stopped.is_empty() {
            text += &format!(
                "\n{}\nRun `ledgerline resume {name}` to have them do that work again, or add \
                 --skip to go on without it.",
                list_jobs("It has undone the work of these jobs, which are stopped:", &stopped)
            );
        }
        let mut value = commit_json(commit);
        (value["rows_removed"], value["stopped"]) = (removed.into(), json!(stopped));
        context.print_saved(value, text)
    }
}

#[derive(Debug, clap::Args)]
pub struct ResumeJobs {
    table: String,
    /// Let them go on from where they were, without the undone work.
    #[arg(long)]
    skip: bool,
    /// Only list them.
    #[arg(long)]
    pub dry_run: bool,
}

impl ResumeJobs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let table = context.lake()?.table(&self.table).await?;
        let mut stopped = table.stopped_jobs().await?;
        let resumed = match (self.dry_run, self.skip) {
            (true, _) => Vec::new(),
            (false, true) => table.resume_jobs(Resume::Skip).await?,
            (false, false) => table.resume_jobs(Resume::Redo).await?,
        };
        stopped.retain(|job| self.dry_run || !self.skip && !job.is_known);
        let did = match self.skip {
            true => "These go on without their undone work:",
            false => "These have gone back. Start them again:",
        };
        let left = match self.dry_run {
            true => "These are stopped:",
            false => "These stay stopped. Reset or unsubscribe each, or add --skip:",
        };
        let lists = [(did, &resumed), (left, &stopped)].into_iter().filter(|it| !it.1.is_empty());
        let text =
            lists.map(|(heading, jobs)| list_jobs(heading, jobs)).reduce(|a, b| a + "\n" + &b);
        let text = text.unwrap_or_else(|| format!("no job of {} is stopped", self.table));
        context.print_saved(json!({ "resumed": resumed, "stopped": stopped }), text)
    }
}

fn list_jobs(heading: &str, jobs: &[StoppedJob]) -> String {
    jobs.iter().fold(heading.to_owned(), |text, job| format!("{text}\n  {job}"))
}

pub async fn rename(context: &Context, table: &str, name: &str) -> Result<()> {
    context.lake()?.rename_table(table, name).await?;
    context
        .print_saved(json!({ "renamed": table, "to": name }), format!("renamed {table} to {name}"))
}

pub async fn drop(context: &Context, table: &str) -> Result<()> {
    context.lake()?.drop_table(table).await?;
    context.print_saved(json!({ "dropped": table }), format!("dropped {table}"))
}

pub async fn resolve(context: &Context, id: CommitId) -> Result<()> {
    let commit = context.lake()?.resolve(id).await?;
    let text = match commit {
        Some(commit) => format!("saved: version {}", commit.version),
        None => "not saved, and never will be".to_owned(),
    };
    context.print(json!({ "saved": commit.is_some(), "commit": commit.map(commit_json) }), text)
}

pub async fn reset_writer(context: &Context, table: &str, name: &str) -> Result<()> {
    let version = context.lake()?.table(table).await?.reset_writer(name).await?.version;
    context.print_saved(json!({"reset": name, "version": version}), format!("reset {name}"))
}
