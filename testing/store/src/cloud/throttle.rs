//! S3's request limits for each prefix, across the whole cluster.
//!
//! Nodes report their busy prefixes to one node that adds them up, and then refuse the excess
//! share. No request waits for that, so a limit bites within about a second, as S3's does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::Verb;
use crate::map::NodeId;
use crate::node::Node;
use crate::peer::{Request, Response};

const WRITES_PER_SECOND: f64 = 3500.0;
const READS_PER_SECOND: f64 = 5500.0;
const ROUNDS_PER_SECOND: u32 = 4;

/// A prefix's hash, and whether writes to it are meant.
type Flow = (u64, bool);
/// Requests a second.
pub type Demand = Vec<(Flow, f64)>;

#[derive(Default)]
struct Meter {
    arrived: u32,
    rate: f64,
    refused_share: f64,
}

#[derive(Default)]
pub struct Throttle {
    meters: Mutex<HashMap<Flow, Meter>>,
    reported: Mutex<HashMap<(Flow, NodeId), (f64, Instant)>>,
}

impl Throttle {
    /// For a request that counts as so many.
    pub fn admits(&self, verb: Verb, prefix: &str, weight: u32) -> bool {
        let mut meters = self.meters.lock();
        let meter = meters.entry((xxh3_64(prefix.as_bytes()), verb.is_write())).or_default();
        meter.arrived += weight;
        rand::random::<f64>() >= meter.refused_share
    }

    /// Takes one node's rates, and returns the cluster's for the same flows.
    pub fn total(&self, from: NodeId, rates: Demand) -> Demand {
        let mut reported = self.reported.lock();
        reported.retain(|_, (_, at)| at.elapsed() < Duration::from_secs(1));
        reported.extend(rates.iter().map(|(flow, rate)| ((*flow, from), (*rate, Instant::now()))));
        let sum = |flow| {
            reported.iter().filter(|((of, _), _)| *of == flow).map(|(_, (rate, _))| rate).sum()
        };
        rates.into_iter().map(|(flow, _)| (flow, sum(flow))).collect()
    }

    pub async fn run(node: Arc<Node>) {
        let round = Duration::from_secs(1) / ROUNDS_PER_SECOND;
        loop {
            sleep(round).await;
            let nodes: Vec<_> = node.map().addresses.keys().copied().collect();
            let mut reports: HashMap<NodeId, Demand> = HashMap::new();
            for (flow, rate) in
                node.throttle.end_round(WRITES_PER_SECOND / 10.0 / nodes.len() as f64)
            {
                reports.entry(nodes[flow.0 as usize % nodes.len()]).or_default().push((flow, rate));
            }
            let report = |(to, rates)| {
                timeout(round, node.call(to, Request::Demand { from: node.id, rates }))
            };
            for response in join_all(reports.into_iter().map(report)).await {
                if let Ok(Some(Response::Demand(totals))) = response {
                    node.throttle.refuse_excess(totals);
                }
            }
        }
    }

    /// Returns the flows that are busy enough to matter.
    fn end_round(&self, busy: f64) -> Demand {
        let kept = 1.0 - 1.0 / f64::from(ROUNDS_PER_SECOND);
        let mut meters = self.meters.lock();
        meters.retain(|_, meter| {
            meter.rate = kept * meter.rate + f64::from(std::mem::take(&mut meter.arrived));
            meter.refused_share *= if meter.rate > busy { 0.99 } else { 0.0 };
            meter.rate > 0.9
        });
        meters
            .iter()
            .filter(|(_, meter)| meter.rate > busy)
            .map(|(flow, meter)| (*flow, meter.rate))
            .collect()
    }

    fn refuse_excess(&self, totals: Demand) {
        let mut meters = self.meters.lock();
        for (flow @ (_, writes), total) in totals {
            let limit = if writes { WRITES_PER_SECOND } else { READS_PER_SECOND };
            meters.entry(flow).or_default().refused_share = (1.0 - limit / total).max(0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_share_one_prefixs_limit() {
        let (nodes, mut admitted) = ([Throttle::default(), Throttle::default()], 0);
        for round in 0..40 {
            for (id, node) in (1..).zip(&nodes) {
                let passed = (0..750).filter(|_| node.admits(Verb::Put, "hot", 1)).count();
                admitted += if round >= 20 { passed } else { 0 };
                assert!(node.admits(Verb::Get, "hot", 1) && node.admits(Verb::Put, "cold", 1));
                node.refuse_excess(nodes[0].total(id, node.end_round(100.0)));
            }
        }
        assert!((3300..3700).contains(&(admitted / 5)), "{admitted} in five seconds");
    }
}
