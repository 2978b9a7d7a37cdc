//! What Ledgerline's servers share: listening, TLS, tokens, `/health`, `/metrics`, and draining.

mod access;
mod connections;
mod descriptors;
mod huge_pages;
mod listen;
mod monitor;
mod protocol;
mod seats;
mod threads;
mod token;

pub use access::{Access, bearer};
pub use connections::Connection;
pub use descriptors::make_room_for_connections;
pub use huge_pages::prefer_huge_pages;
pub use listen::{Listen, Server, terminated};
pub use monitor::{encode_metric, health, health_by, metrics, register_problems, with_causes};
pub use threads::{end_threads, on_own_threads};
pub use token::{DefaultToken, console_link, make_private};
