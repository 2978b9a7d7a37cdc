//! Choosing ports for servers that have yet to start.
//!
//! Seconds may pass before a server listens. A port that was only seen to be free can go to another
//! cluster meanwhile, so each is held by a socket that is bound and never listens.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// The ports are held until this is dropped.
#[derive(Default)]
pub struct Ports(Vec<Socket>);

impl Ports {
    /// From below the range that outgoing connections use, so that a restarted server finds its
    /// own still free.
    pub fn choose(&mut self, count: usize) -> Vec<u16> {
        self.choose_from(rand::random_range(10_000..31_000), count)
    }

    fn choose_from(&mut self, first: u16, count: usize) -> Vec<u16> {
        (first..u16::MAX).filter(|port| self.hold(*port).is_ok()).take(count).collect()
    }

    /// Without `SO_REUSEADDR`, binding fails on a port that is held, or whose server died a moment
    /// ago and left connections behind. Setting it afterwards lets our own server in.
    fn hold(&mut self, port: u16) -> io::Result<()> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
        // Elsewhere it would keep the server out too.
        if cfg!(target_os = "linux") {
            socket.set_reuse_address(true)?;
            self.0.push(socket);
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_chosen_port_is_free_for_its_server_and_for_no_other_cluster() {
        let (mut ours, mut theirs) = (Ports::default(), Ports::default());
        let chosen = ours.choose(3);
        let others = theirs.choose_from(chosen[0], 3);
        assert!(others.iter().all(|port| !chosen.contains(port)), "{chosen:?} and {others:?}");
        std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, chosen[0])).unwrap();
    }
}
