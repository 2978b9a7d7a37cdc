//! Room for thousands of connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A table for this many takes half a megabyte.
const MOST_PREPARED: u64 = 1 << 16;

/// Raises this process's limit on open files as far as it may, and has the kernel make room for them.
///
/// Linux doubles a process's table of descriptors as it fills, and each time stalls every thread that
/// wants one, for longer the busier the machine is. A server that a crowd has just found would pass
/// for dead. Opening a high descriptor gets that over with.
pub fn make_room_for_connections() {
    let most = raise_limit().min(MOST_PREPARED);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), most as i32 - 1);
}

/// Raises that limit, and returns it.
pub(crate) fn raise_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
