//! The language, by sqllogictest scripts. Each has a lake of its own, and each of its
//! `connection`s a session.
#![allow(clippy::unwrap_used, clippy::panic)]

mod provider;

use std::sync::Arc;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;
use ledgerline::{Error, Lake, Options};
use ledgerline_bucket::testing::{Fault, Faults, Faulty};
use ledgerline_bucket::{Env, Memory};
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

#[tokio::test(start_paused = true)]
async fn a_script_that_times_out_invites_a_retry_only_if_it_has_saved_nothing() {
    let env = Env::simulated(1, tokio::time::Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let lake = Lake::new(bucket.clone(), env, Options::default());
    let run = async |script: &str| Session::new(lake.clone()).run_script(script).await.map(drop);
    run("CREATE TABLE near (id BIGINT); CREATE TABLE far (id BIGINT)").await.unwrap();
    let far = lake.table("far").await.unwrap().id().to_string();
    bucket.script(move |_, key| key.contains(&far).then_some(Fault::Error));

    let (write, fails) = ("INSERT INTO near VALUES (1)", "SELECT * FROM far");
    for before in ["SELECT * FROM near".to_owned(), format!("BEGIN; {write}; ROLLBACK")] {
        let result = run(&format!("{before}; {fails}")).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{before}: {result:?}");
    }
    let result = run(&format!("BEGIN; {write}; {fails}; COMMIT")).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    for before in [write.to_owned(), format!("BEGIN; {write}; COMMIT")] {
        let result = run(&format!("{before}; {fails}")).await;
        assert!(matches!(result, Err(Error::Indeterminate(_))), "{before}: {result:?}");
    }
}
