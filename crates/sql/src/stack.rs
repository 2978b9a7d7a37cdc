//! Room for DataFusion's recursion.
//!
//! Its optimizer turns a balanced run of ANDs or ORs back into a chain, and not all that walks a
//! chain or a plan watches the stack. So statements are limited in size, and get a stack to match.

/// The most ANDs and ORs in a statement.
pub const MOST_CONNECTIVES: usize = 4000;

/// The stack for each thread of a runtime that runs queries. Only what is used takes memory.
pub const STACK_BYTES: usize = 128 << 20;

/// Runs `work` on a new stack, unless the caller's has room for any statement.
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, work)
}
