//! The Ledgerline format.
