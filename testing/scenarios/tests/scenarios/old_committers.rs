//! A committer of an earlier release drops a write's premise, and must not save it unchecked.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_commit::{Delivery, Local, Route, Writer};
use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Answer, Change, Definition, Error, LogId, Operation, Premise, Request, Result, codec,
};
use ledgerline_kit::{World, definition, edit, on_each_seed, simulate};
use ledgerline_log::Target;
use ledgerline_relay::Via;

/// Decodes each request as a process would that does not know the field.
#[derive(Debug)]
struct Forgetful;

#[async_trait]
impl Route for Forgetful {
    async fn submit(
        &self,
        from: &Writer,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer> {
        let mut body = codec::to_body(&request);
        while let Some(at) = body.windows(7).position(|it| it == b"premise") {
            body[at] = b'?';
        }
        Local.submit(from, log, codec::from_body(&body).unwrap(), delivery).await
    }
}

#[test]
fn a_writer_checks_the_premises_that_its_committer_drops() {
    on_each_seed(0..20, |seed| {
        simulate(async move {
            let process = World::new(Profile::S3, seed).process(Via::Direct);
            let tables = [process.create("a").await, process.create("b").await];
            let (logs, options) = (process.writer.logs(), process.writer.options().clone());
            let writer = Writer::new(logs.clone(), Arc::new(Forgetful), options);
            let write = async |revision| {
                let premise = Arc::new(Premise { names_of: Some(revision), ..Premise::default() });
                let mut edits = Vec::new();
                for table in &tables[..1 + seed as usize % 2] {
                    let change = process.staged(*table).await;
                    edits.push(edit(*table, Change { premise: Some(premise.clone()), ..change }));
                }
                writer.commit(edits).await
            };
            try_join_all((0..20).map(|_| write(0))).await.unwrap();

            let next = Definition { revision: 1, reads_from_revision: 1, ..definition() };
            let (operation, definition) = (Operation::Alter, Some(next.into()));
            let alter = edit(tables[0], Change { operation, definition, ..Change::default() });
            writer.commit(vec![alter]).await.unwrap();
            let refused = write(0).await.map(drop);
            assert!(
                matches!(
                    refused,
                    Err(Error::Conflict { version: 21, reason: Reason::Definition, .. })
                ),
                "{refused:?}"
            );
            write(1).await.unwrap();
            assert_eq!(logs.view(tables[0], Target::Latest).await.unwrap().mark.version, 22);
        });
    });
}
