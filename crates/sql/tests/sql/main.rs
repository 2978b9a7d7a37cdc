//! The language, by sqllogictest scripts. Each has a lake of its own, and each of its
//! `connection`s a session.
#![allow(clippy::unwrap_used, clippy::panic)]

use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;
use ledgerline::{Error, Lake, Options};
use ledgerline_sql::{Session, is_complete, parse};
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};

struct Connection(Session);

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Error> {
        let (mut types, mut rows) = (Vec::new(), Vec::new());
        for statement in parse(sql)? {
            let answer = self.0.run(statement).await?;
            (types, rows) = (vec![DefaultColumnType::Any; answer.schema().fields().len()], vec![]);
            let (mut batches, options) = (answer.stream(), FormatOptions::new().with_null("NULL"));
            while let Some(batch) = batches.try_next().await? {
                let format = |column| ArrayFormatter::try_new(column, &options).unwrap();
                let columns: Vec<_> = batch.columns().iter().map(|c| format(c.as_ref())).collect();
                let row = |row| columns.iter().map(|cells| cells.value(row).to_string()).collect();
                rows.extend((0..batch.num_rows()).map(row));
            }
        }
        Ok(DBOutput::Rows { types, rows })
    }

    async fn shutdown(&mut self) {}
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            let lake = Lake::open("memory://", Options::default()).unwrap();
            let connect = || std::future::ready(Ok(Connection(Session::new(lake.clone()))));
            let script = concat!("tests/sql/scripts/", stringify!($name), ".slt");
            if let Err(error) = Runner::new(connect).run_file_async(script).await {
                panic!("{}", error.display(false));
            }
        }
    )*};
}

scripts!(tables, definitions, queries, joins, changes, merges, numbers, times);
scripts!(transactions, races, refusals);

#[test]
fn a_semicolon_in_a_string_or_a_comment_ends_nothing() {
    let texts = ["SELECT 1; -- done\n", "SELECT ';", "SELECT 1 -- ;", "SELECT 1; SELECT", ""];
    assert_eq!(texts.map(is_complete), [true, false, false, false, false]);
}

#[test]
fn a_very_deep_statement_is_refused() {
    let sum = format!("SELECT 1{}", " + 1".repeat(50_000));
    assert!(parse(&sum).unwrap_err().to_string().contains("deep"));
}
