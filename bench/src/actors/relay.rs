//! The shipped relay, with its requests counted.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Context, Result};
use itertools::Itertools;
use ledgerline_format::LogId;
use ledgerline_relay::http::Args;
use ledgerline_relay::{Member, roster};
use ledgerline_serve::{Listen, terminated};

use super::Process;
use crate::record::{Record, Struck};
use crate::rows::table_name;
use crate::stage::ZONES;
use crate::workload::{RESTART, Victim};

/// Below those that the system hands out.
const PORTS: Range<u16> = 10_000..16_000;

pub async fn serve(process: &Process) -> Result<()> {
    let host = process.plan.host.as_str();
    let address = tokio::net::lookup_host((host, 0)).await?.find(SocketAddr::is_ipv4);
    let address = address.with_context(|| format!("{host} has no IPv4 address"))?;
    // While this socket lasts, the system gives its port to nobody else.
    let holder = tokio::net::TcpSocket::new_v4()?;
    holder.set_reuseaddr(true)?;
    let mut ports = ports_in_harms_way(process, address).await?.into_iter();
    if !ports.any(|port| holder.bind(SocketAddr::new(address.ip(), port)).is_ok()) {
        holder.bind(address)?;
    }
    let listen = holder.local_addr()?.to_string();
    let address = format!("http://{listen}");
    let listen = Listen { listen, ..Listen::loopback() };
    let args = Args { listen, advertise: Some(address.clone()) };
    let stop = async {
        tokio::select! {
            () = terminated() => {}
            () = await_restart(process) => {}
        }
    };
    tokio::select! {
        served = ledgerline_relay::http::serve(process.plan.objects(process.bucket()?), args, Some(ledgerline_data::file_keys), stop) => {
            Ok(served?)
        }
        failed = await_blows(process, &address) => failed,
    }
}

/// If a zone will be lost, its first relay takes the lake's log and its second the hottest table's.
/// A relay's logs follow from its address, so these are the ports that give it that log, the surest first.
async fn ports_in_harms_way(process: &Process, address: SocketAddr) -> Result<Vec<u16>> {
    let is_doomed = process.faults(&[Victim::Zone]).next().is_some();
    let log = match process.part.index + 1 {
        ZONES if is_doomed => LogId::Lake,
        number if is_doomed && number == 2 * ZONES => {
            process.lake()?.table(&table_name(0)).await?.id().into()
        }
        _ => return Ok(Vec::new()),
    };
    let score = |port: &u16| {
        let address = format!("http://{}:{port}", address.ip());
        Reverse(Member { address, public_key: [0; 32] }.score(log))
    };
    Ok(PORTS.sorted_by_cached_key(score).collect())
}

async fn await_restart(process: &Process) {
    let (index, relays) = (process.part.index, process.plan.workload.commit.relays);
    let restart = process.faults(&[Victim::Relays]).find(|it| it.blow == RESTART && index < relays);
    let Some(fault) = restart else { return std::future::pending().await };
    process.plan.sleep_until(fault.turn_of(index, relays)).await;
    let (at, name) = (process.plan.now(), process.part.name());
    process.recorder.write(&Record::Struck(Struck { fault, at, process: name }));
}

async fn await_blows(process: &Process, address: &str) -> Result<()> {
    let faults = process.faults(&[Victim::Relay, Victim::Relays]);
    for fault in faults.filter(|fault| fault.at_s >= process.part.due && fault.blow != RESTART) {
        process.plan.sleep_until(fault.at_s - 1.0).await;
        let lake = process.lake()?;
        let hottest = lake.table(&table_name(0)).await?.id().into();
        let members = roster(lake.logs().objects()).await?;
        let owner = members.iter().max_by_key(|member| member.score(hottest));
        if fault.blow.victim() == Victim::Relays || owner.is_some_and(|it| it.address == address) {
            process.plan.sleep_until(fault.at_s).await;
            process.suffer(fault)?;
        }
    }
    std::future::pending().await
}
