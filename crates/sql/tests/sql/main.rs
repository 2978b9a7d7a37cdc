//! The language, by sqllogictest scripts. Each has a lake of its own, and each of its
//! `connection`s a session.
#![allow(clippy::unwrap_used, clippy::panic)]

use std::sync::Arc;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::TryStreamExt;
use ledgerline::{Error, Lake, Options, Representation, SqlView, ViewVersion};
use ledgerline_bucket::testing::{Fault, Faults, Faulty};
use ledgerline_bucket::{Env, Memory};
use ledgerline_sql::{Params, Session, is_complete, parse};
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};

struct Connection(Session);

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Error> {
        let (mut types, mut rows) = (Vec::new(), Vec::new());
        for statement in parse(sql, &Params::new())? {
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
scripts!(transactions, races, refusals, views, schemas, replacing);

#[test]
fn a_semicolon_in_a_string_or_a_comment_ends_nothing() {
    let texts = ["SELECT 1; -- done\n", "SELECT ';", "SELECT 1 -- ;", "SELECT 1; SELECT", ""];
    assert_eq!(texts.map(is_complete), [true, false, false, false, false]);
}

#[test]
fn a_very_deep_statement_is_refused() {
    let sum = format!("SELECT 1{}", " + 1".repeat(50_000));
    assert!(parse(&sum, &Params::new()).unwrap_err().to_string().contains("deep"));
}

#[tokio::test(start_paused = true)]
async fn a_script_that_times_out_invites_a_retry_only_if_it_has_saved_nothing() {
    let env = Env::simulated(1, tokio::time::Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let lake = Lake::new(bucket.clone(), env, Options::default());
    let run = async |script: &str| {
        Session::new(lake.clone()).run_script(script, &Params::new()).await.map(drop)
    };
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_view_of_another_engine_is_read_only_where_its_sql_means_the_same() {
    let lake = Lake::open("memory://", Options::default()).unwrap();
    let mut session = Connection(Session::new(lake.clone()));
    let tables = "CREATE TABLE sales.t AS SELECT 7 AS id; CREATE TABLE t AS SELECT 1 AS id";
    session.run(&format!("{tables}; CREATE TABLE shape (n INT)")).await.unwrap();
    let columns = lake.table("shape").await.unwrap().definition().await.unwrap().fields.clone();
    let cases = [
        ("SELECT sum(`id`) + 1 FROM t", Some("8")),
        ("SELECT id FROM t WHERE id / 2 = 3", None),
        ("SELECT \"id\" FROM t", None),
        ("SELECT id * 1.5 FROM t", None),
    ];
    let with_a_catalog = [
        (("trino", Some("corvid")), ("SELECT id FROM corvid.default.t", Some("1"))),
        (("spark", Some("spark_catalog")), ("SELECT id FROM t", None)),
    ];
    let cases = cases.map(|case| (("spark", None), case)).into_iter().chain(with_a_catalog);
    for (number, ((dialect, catalog), (sql, expected))) in cases.enumerate() {
        let version = ViewVersion {
            sql: vec![Representation { dialect: dialect.to_owned(), sql: sql.to_owned() }],
            columns: columns.clone(),
            default_catalog: catalog.map(str::to_owned),
            default_namespace: vec!["sales".to_owned()],
            ..ViewVersion::default()
        };
        lake.create_view(&format!("v{number}"), SqlView::new(version), [].into()).await.unwrap();
        match (session.run(&format!("SELECT n FROM v{number}")).await, expected) {
            (Ok(DBOutput::Rows { rows, .. }), Some(value)) => assert_eq!(rows, [[value]]),
            (Err(Error::InvalidInput(_)), None) => {}
            (outcome, _) => panic!("{sql}: {:?}", outcome.err()),
        }
    }
}
