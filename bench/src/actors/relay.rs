//! The shipped relay, with its requests counted.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use ledgerline_relay::http::Args;
use ledgerline_relay::roster;
use ledgerline_serve::{Listen, terminated};

use super::Process;
use crate::rows::table_name;
use crate::workload::Victim;

pub async fn serve(process: &Process) -> Result<()> {
    let host = process.plan.host.as_str();
    let address = tokio::net::lookup_host((host, 0)).await?.find(SocketAddr::is_ipv4);
    let address = address.with_context(|| format!("{host} has no IPv4 address"))?;
    // While this socket lasts, the system gives its port to nobody else.
    let holder = tokio::net::TcpSocket::new_v4()?;
    holder.set_reuseaddr(true)?;
    holder.bind(address)?;
    let listen = holder.local_addr()?.to_string();
    let address = format!("http://{listen}");
    let listen = Listen { listen, ..Listen::loopback() };
    let args = Args { listen, advertise: Some(address.clone()) };
    tokio::select! {
        served = ledgerline_relay::http::serve(process.plan.objects(process.bucket()?), args, Some(ledgerline_data::file_keys), terminated()) => {
            Ok(served?)
        }
        failed = await_blows(process, &address) => failed,
    }
}

async fn await_blows(process: &Process, address: &str) -> Result<()> {
    let faults = process.faults(&[Victim::Relay, Victim::Relays]);
    for fault in faults.filter(|fault| fault.at_s >= process.part.due) {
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
