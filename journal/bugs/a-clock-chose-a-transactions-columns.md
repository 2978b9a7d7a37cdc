# A fast clock put a transaction's value in another column

- **Found by** an independent test of long-lived writers, run by a model.
- **How it showed.** A write that came 0.2 s before its name was reused was stored in the new column.
- **Cause.** The write was made again by the columns that the table had at its clock's time.
- **Fix.** It is made again only if no name has changed, and is otherwise refused. See [premises](../premises.md).
- **Test.** `crates/ledgerline/tests/tables/transactions.rs`.
- **Cost.** The first transaction of an open handle after the reuse of one of its names is refused.
