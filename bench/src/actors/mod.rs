//! The processes that put load on a lake. Each is one [`Part`], and writes its own record.

mod analyst;
mod blows;
mod cast;
mod java;
mod merge;
mod observer;
mod relay;
mod scanner;
mod statements;
mod stream;
mod subscriber;
mod upkeep;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline::{Error, Lake, Time};
use ledgerline_bucket::Bucket;
use tokio::task::JoinSet;

pub use self::cast::{Part, Role, cast};
use crate::backdate::Backdated;
use crate::keyed::Keys;
use crate::meter::Meter;
use crate::past::Past;
use crate::plan::{PLAN_FILE, Plan};
use crate::record::{Failure, Gauge, Outcome, Record, Recorder};

/// What the actors of one process have in common. None of it is known to their lakes.
pub struct Process {
    plan: Plan,
    past: Past,
    /// Present if the streams change rows by key.
    keys: Option<Keys>,
    part: Part,
    meter: Meter,
    recorder: Recorder,
}

/// Plays a part until it is done or the run's deadline has passed.
pub async fn act(folder: &Path, part: Part) -> Result<()> {
    let plan = Plan::read(&folder.join(PLAN_FILE))?;
    let (past, recorder) = (Past::of(&plan.workload), Recorder::create(folder, &part.name())?);
    let keys = Keys::of(&plan.workload);
    let process = Arc::new(Process { plan, past, keys, part, meter: Meter::default(), recorder });
    let play = async {
        match part.role {
            Role::Relay => relay::serve(&process).await,
            Role::Writers => stream::streams(&process).await,
            Role::NewWriter | Role::Herd => stream::newcomer(&process).await,
            Role::Analysts => analyst::analysts(&process).await,
            Role::NewReader => analyst::newcomer(&process).await,
            Role::Subscribers => subscriber::subscribers(&process).await,
            Role::Scanner => scanner::scan_now_and_then(&process).await,
            Role::Merges => merge::merges(&process).await,
            Role::Statements => statements::statements(&process).await,
            Role::Upkeep => upkeep::upkeep(&process).await,
            Role::Observer => observer::observe(&process).await,
        }
    };
    let tell_spending = async {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            process.tell_spending();
        }
    };
    tokio::select! {
        played = play => played?,
        () = process.plan.sleep_until(process.plan.deadline()) => {}
        () = tell_spending => {}
    }
    process.tell_spending();
    process.recorder.write(&Record::Asked(part.name(), process.meter.asked()));
    process.recorder.write(&Record::Finished { process: part.name() });
    Ok(())
}

impl Process {
    fn bucket(&self) -> Result<Arc<dyn Bucket>> {
        Ok(self.meter.wrap(self.plan.connect()?))
    }

    /// A lake that shares nothing, not even a connection.
    fn lake(&self) -> Result<Lake> {
        self.plan.open(self.bucket()?)
    }

    /// The same for a cleaner, to whom the history must look as old as it says.
    fn cleaners_lake(&self) -> Result<Lake> {
        // A store may round its dates down to a second, and the run's own are left alone.
        let until = Time(0) + Duration::from_secs_f64(self.plan.start - 1.0);
        self.plan.open(Arc::new(Backdated { inner: self.bucket()?, until }))
    }

    /// Gives up just before the process ends, so that what never finished is still written down.
    async fn in_time<T>(
        &self,
        work: impl Future<Output = ledgerline::Result<T>>,
    ) -> Result<T, Failure> {
        let result = tokio::select! {
            result = work => result,
            () = self.plan.sleep_until(self.plan.deadline() - 0.5) => {
                Err(Error::Unavailable("unfinished at the end of the run".to_owned()))
            }
        };
        result.map_err(Failure::from)
    }

    fn gauge<const N: usize>(&self, values: [(&str, f64); N]) {
        let values = values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        self.recorder.write(&Record::Gauge(Gauge { at: self.plan.now(), values }));
    }

    fn tell_spending(&self) {
        let (process, at, requests) = (self.part.name(), self.plan.now(), self.meter.total());
        self.recorder.write(&Record::Spent { process, at, requests });
    }
}

/// Runs each as a task of its own, until all end or one fails.
async fn together(
    actors: impl IntoIterator<Item = impl Future<Output = Result<()>> + Send + 'static>,
) -> Result<()> {
    let mut tasks = JoinSet::from_iter(actors);
    while let Some(ended) = tasks.join_next().await {
        ended??;
    }
    Ok(())
}

fn outcome(result: ledgerline::Result<Vec<u64>>) -> Outcome {
    match result {
        Ok(versions) => Outcome::Saved(versions),
        Err(Error::Conflict { version, .. }) => Outcome::Conflict(version),
        Err(Error::CommitUnknown(_)) => Outcome::Unknown,
        Err(error) => Outcome::Refused(error.to_string()),
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let is_wrong = !matches!(error, Error::Unavailable(_) | Error::CommitUnknown(_));
        Self { message: error.to_string(), is_wrong }
    }
}
