//! Calls from the command line to a cluster's servers.

use std::process::Child;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use super::layout::Layout;
use super::process::Process;
use crate::cloud::{Cloud, CloudChange, Counters, Counts};
use crate::{Error, Result};

const START_WITHIN: Duration = Duration::from_secs(120);

pub struct Client {
    http: reqwest::Client,
    admin_key: String,
    nodes: Vec<Process>,
}

impl Client {
    pub fn new(layout: &Layout) -> Result<Self> {
        let pem = layout.tls_ca.as_ref().map(std::fs::read).transpose()?.unwrap_or_default();
        let builder = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(10));
        let http = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(&pem)?).build()?;
        Ok(Self { http, admin_key: layout.keys.admin_key.clone(), nodes: layout.nodes.clone() })
    }

    /// Starts those that are not running, and waits until all are healthy.
    pub async fn start(&self, servers: &[Process], are_nodes: bool) -> Result<()> {
        let spawn = |server: &Process| {
            server.running().is_none().then(|| server.spawn(are_nodes)).transpose()
        };
        let children = servers.iter().map(spawn).collect::<Result<Vec<_>>>()?;
        try_join_all(
            servers
                .iter()
                .zip(children)
                .map(|(server, child)| self.await_health(server, child, START_WITHIN)),
        )
        .await?;
        Ok(())
    }

    pub async fn await_health(
        &self,
        server: &Process,
        mut child: Option<Child>,
        patience: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + patience;
        while !self.is_healthy(server).await {
            let exit = child.as_mut().map(Child::try_wait).transpose()?.flatten();
            if exit.is_some() || Instant::now() > deadline {
                return Err(server.not_started(exit));
            }
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    pub async fn is_healthy(&self, server: &Process) -> bool {
        let request =
            self.http.get(format!("{}/health", server.endpoint)).timeout(Duration::from_secs(1));
        server.running().is_some()
            && request.send().await.is_ok_and(|response| response.status().is_success())
    }

    /// Goes through one node, which tells the rest. A healthy one is tried first.
    pub async fn change_cloud(&self, change: &CloudChange) -> Result<Cloud> {
        let is_plain = self.nodes.iter().any(|node| node.endpoint.starts_with("http:"));
        change.check(!is_plain)?;
        let health = join_all(self.nodes.iter().map(|node| self.is_healthy(node))).await;
        let best = self
            .nodes
            .iter()
            .zip(health)
            .max_by_key(|(node, healthy)| (*healthy, node.running().is_some()));
        let (node, _) = best.ok_or(Error::NoNode(1))?;
        let request = self.http.post(format!("{}/_admin/cloud", node.endpoint)).json(change);
        Ok(request.bearer_auth(&self.admin_key).send().await?.error_for_status()?.json().await?)
    }

    pub async fn counts(&self) -> Result<Counts> {
        let fetch = async |node: &Process| {
            let request = self.http.get(format!("{}/_admin/counters", node.endpoint));
            request
                .bearer_auth(&self.admin_key)
                .send()
                .await?
                .error_for_status()?
                .json::<Counts>()
                .await
        };
        let running = self.nodes.iter().filter(|node| node.running().is_some());
        let sum = Counters::default();
        try_join_all(running.map(fetch))
            .await?
            .into_iter()
            .flat_map(|counts| counts.rows)
            .for_each(|row| sum.add(row));
        Ok(sum.counts())
    }
}
