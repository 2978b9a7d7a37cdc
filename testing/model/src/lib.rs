//! Models of Ledgerline's protocol, each searched exhaustively at a small size.
//!
//! One model of everything would never finish, so there are several. `log` shows that positions in
//! a bucket behave as one sequence with atomic appends. The others take that as given, and run
//! the shipped rules of `ledgerline-format` on it. `internals/model.md` says what each leaves out.

mod cases;
mod cleanup;
mod keys;
mod ledger;
mod log;
mod merges;
mod order;
mod passing;
mod past;
mod receipts;
mod requests;
mod rules;
mod search;
mod transactions;
mod work;

pub use cases::Case;
pub use rules::Rule;
pub use search::{Promise, Report};
