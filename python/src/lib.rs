//! `ledgerline._native`: the Rust API, made blocking. The public classes are in `../ledgerline`.

mod allocator;
mod capsule;
mod command;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod daemon;
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod daemon {
    /// Only glibc unwinds a thread that is ended.
    pub fn guard_this_thread(_: pyo3::Python<'_>) {}
}
mod errors;
mod feed;
mod interrupt;
mod lake;
mod read;
mod runtime;
mod sql;
mod subscribe;
mod table;
mod values;
mod views;
mod write;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::command::run_command;
    #[pymodule_export]
    use crate::feed::Feed;
    #[pymodule_export]
    use crate::interrupt::end_reads;
    #[pymodule_export]
    use crate::lake::{Lake, Snapshot, Transaction, address, wait_for_closing};
    #[pymodule_export]
    use crate::read::{Cursor, Source, View, schema_metadata, spell_uuids};
    #[pymodule_export]
    use crate::runtime::prepare_to_fork;
    #[pymodule_export]
    use crate::sql::{Frame, Inputs};
    #[pymodule_export]
    use crate::subscribe::Subscription;
    #[pymodule_export]
    use crate::table::Table;
    #[pymodule_export]
    use crate::views::Names;
    #[pymodule_export]
    use crate::write::Writer;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
