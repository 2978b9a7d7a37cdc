//! The commands.

mod adopt;
mod backup;
mod check_bucket;
mod demo;
mod dropped;
mod export;
mod grants;
mod maintain;
mod pins;
mod read;
mod servers;
mod sql;
mod status;
mod tail;
mod upgrade;
mod upkeep;
mod write;

use crate::context::Context;
use crate::failure::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the tables.
    Tables,
    /// Show a table's columns, settings and size.
    Describe(read::Describe),
    /// Show a table's last commits.
    History(read::History),
    /// Print a table's rows, as they are or as they were.
    Scan(read::Scan),
    /// Print a table's changes as they are saved.
    Tail(tail::Tail),
    /// Forget a named subscriber, which then holds back no expiry.
    Unsubscribe { table: String, name: String },
    /// Forget a stopped writer's last batch and its offsets, so that it may begin again.
    ResetWriter { table: String, name: String },
    /// Run SQL, or prompt for it.
    Sql(sql::Sql),
    /// Create a table from a file.
    Create(write::Create),
    /// Add the rows of some files, as one commit.
    Append(write::Load),
    /// Write the rows of some files in place of those with the same keys, as one commit.
    Upsert(write::Upsert),
    /// Add a folder of Parquet files where they lie, and create the table if need be.
    Import(write::Import),
    /// Take in a Delta table, an Iceberg table or a Hive-style folder where it lies, or catch up with it.
    Adopt(adopt::Adopt),
    /// Make a new version with the rows of an old one.
    Restore(write::Restore),
    /// Let the writers and subscribers whose work a restore has undone do it again.
    Resume(write::ResumeJobs),
    /// Rename a table.
    Rename { table: String, new_name: String },
    /// Drop a table. Its files stay until its retention is over.
    Drop { table: String },
    /// List the dropped tables that can be brought back.
    Dropped,
    /// Bring a dropped table back, with its history.
    Undrop(dropped::Undrop),
    /// Settle a commit whose outcome was unknown.
    Resolve { commit_id: ledgerline::CommitId },
    /// Keep some tables readable as they are, under a name.
    Pin(pins::Pin),
    /// Release a pin.
    Unpin { name: String },
    /// List the pins.
    Pins,
    /// Give users or groups rights, which the Iceberg catalog goes by.
    Grant(grants::Rights),
    /// Undo grants. It returns once no catalog goes by them.
    Revoke(grants::Rights),
    /// Put users in a group, or take them out.
    #[command(subcommand)]
    Group(grants::Group),
    /// List the grants and the members of groups.
    Grants(grants::List),
    /// Pin some tables, and write them out as Iceberg tables that need no server.
    Export(export::Export),
    /// Print a token with which a user can use the catalog, where there is no OIDC issuer.
    Token(grants::Token),
    /// Say whether the lake is well, and if not, why and what to do. Exits with 1 if it is not.
    Status,
    /// Merge small files, and rewrite those with many deleted rows.
    Compact(upkeep::Compact),
    /// Keep every table checkpointed, compacted and cleaned. Run any number.
    Maintain(maintain::Maintain),
    /// Delete what no retained version, pin or write under way needs.
    Vacuum(upkeep::Vacuum),
    /// Make a consistent copy of the lake as it runs, or bring one up to date.
    Backup(backup::Backup),
    /// Go on after the bucket has lost the last segments of a log. Stop all other processes first.
    Repair(upkeep::Repair),
    /// Raise a lake of an older release to this one's format, so that this release can write to it.
    ///
    /// Older releases then refuse the lake, so stop their processes first. Its present backups can
    /// still be read, but take no more rounds: back it up to a new place afterwards.
    Upgrade(upgrade::Upgrade),
    /// Check logs, checkpoints and data files against each other.
    Verify {
        /// Without one, the whole lake.
        table: Option<String>,
    },
    /// Commit for many writers at once, which makes a busy lake faster.
    Relay(ledgerline_relay::http::Args),
    /// Serve the lake to Spark, Trino, DuckDB and others, as an Iceberg REST catalog.
    Iceberg(ledgerline_iceberg::Args),
    /// Serve a read-only web page about the lake.
    Console(ledgerline_console::Args),
    /// Run a node of the simulated object store.
    #[command(subcommand)]
    Store(ledgerline_store::StoreCommand),
    /// Run a simulated object store, a lake and its servers on this machine.
    #[command(subcommand)]
    Cluster(ledgerline_store::ClusterCommand),
    /// Try a bucket before a lake goes there: its contract, and a minute of commits.
    CheckBucket(check_bucket::CheckBucket),
    /// Race some writers on a folder, then travel in time.
    Demo(demo::Demo),
}

impl Command {
    /// Whether it works on what any writer commits, with no person choosing what it reads.
    pub fn acts_for_others(&self) -> bool {
        matches!(self, Self::Maintain(_) | Self::Relay(_) | Self::Iceberg(_) | Self::Console(_))
    }

    /// Whether it may commit, and has no use of its own for Ctrl-C.
    pub fn may_commit(&self) -> bool {
        use Command::*;
        match self {
            Sql(sql) => !sql.prompts(),
            Create(_) | Append(_) | Import(_) | Restore(_) | Rename { .. } | Drop { .. } => true,
            Upsert(_) | Adopt(_) | Undrop(_) | Pin(_) | Unpin { .. } | ResetWriter { .. } => true,
            Grant(_) | Revoke(_) | Group(_) | Export(_) => true,
            Grants(list) => list.confirm,
            Resume(resume) => !resume.dry_run,
            _ => false,
        }
    }

    /// What it logs by default. Those that run until they are stopped say what they do.
    pub fn log_filter(&self) -> &'static str {
        match self {
            Self::Store(_) => ledgerline_store::LOG_FILTER,
            Self::Maintain(maintain::Maintain { once: true, .. }) => "warn",
            _ if self.acts_for_others() => "info",
            _ => "warn",
        }
    }

    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Tables => read::tables(context).await,
            Self::Describe(command) => command.run(context).await,
            Self::History(command) => command.run(context).await,
            Self::Scan(command) => command.run(context).await,
            Self::Tail(command) => command.run(context).await,
            Self::Unsubscribe { table, name } => tail::unsubscribe(context, &table, &name).await,
            Self::ResetWriter { table, name } => write::reset_writer(context, &table, &name).await,
            Self::Sql(command) => command.run(context).await,
            Self::Create(command) => command.run(context).await,
            Self::Append(command) => command.append(context).await,
            Self::Upsert(command) => command.run(context).await,
            Self::Restore(command) => command.run(context).await,
            Self::Resume(command) => command.run(context).await,
            Self::Rename { table, new_name } => write::rename(context, &table, &new_name).await,
            Self::Upgrade(command) => command.run(context).await,
            Self::Drop { table } => write::drop(context, &table).await,
            Self::Dropped => dropped::list(context).await,
            Self::Undrop(command) => command.run(context).await,
            Self::Resolve { commit_id } => write::resolve(context, commit_id).await,
            Self::Pin(command) => command.run(context).await,
            Self::Unpin { name } => pins::unpin(context, &name).await,
            Self::Export(command) => command.run(context).await,
            Self::Pins => pins::list(context).await,
            Self::Grant(command) => command.run(context, false).await,
            Self::Revoke(command) => command.run(context, true).await,
            Self::Group(command) => command.run(context).await,
            Self::Grants(command) => command.run(context).await,
            Self::Token(command) => command.run(context),
            Self::Adopt(command) => command.run(context).await,
            Self::Import(command) => command.run(context).await,
            Self::Status => status::status(context).await,
            Self::Compact(command) => command.run(context).await,
            Self::Maintain(command) => command.run(context).await,
            Self::Vacuum(command) => command.run(context).await,
            Self::Backup(command) => command.run(context).await,
            Self::Repair(command) => command.run(context).await,
            Self::Verify { table } => upkeep::verify(context, table).await,
            Self::Relay(args) => {
                let objects = context.lake()?.logs().objects().clone();
                Ok(ledgerline_relay::http::serve(
                    objects,
                    args,
                    Some(ledgerline_data::file_keys),
                    ledgerline_serve::terminated(),
                )
                .await?)
            }
            Self::Iceberg(args) => servers::catalog(context, args).await,
            Self::Console(args) => servers::console(context, args).await,
            Self::Store(command) => Ok(command.run().await?),
            Self::Cluster(command) => Ok(command.run(context.json).await?),
            Self::CheckBucket(command) => command.run(context).await,
            Self::Demo(command) => command.run(context).await,
        }
    }
}
