//! Creating a table unless a fitting one exists.

use arrow::datatypes::Schema;
use ledgerline_data::{define, misfit};
use ledgerline_format::Field;

use crate::{Definition, Error, Kind, Lake, Result, Settings, Table, TableOptions};

/// Each try after the second needs another process to have dropped the table again.
const TRIES: usize = 8;

impl Lake {
    /// The table of this name, which is created if there is none. Any number of callers may race.
    ///
    /// One that exists is left as it is. It must take every row of `schema`, though it may have gained
    /// or widened columns, and have the key and the partitions, if any are given. If not, this fails
    /// with [`Error::AlreadyExists`].
    pub async fn ensure_table(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
    ) -> Result<Table> {
        let asked = define(schema, options)?;
        for _ in 0..TRIES {
            match self.fitting_table(name, &asked).await {
                Err(Error::NotFound(_)) => {}
                found => return found,
            }
            match self.create_table(name, schema, options).await {
                Err(Error::AlreadyExists(_))
                    if !matches!(self.writer().holder(name).await, Ok((_, Kind::View))) => {}
                created => return created,
            }
        }
        Err(Error::Unavailable(format!("others keep creating and dropping {name:?}; try again")))
    }

    async fn fitting_table(&self, name: &str, asked: &Definition) -> Result<Table> {
        let table = self.table(name).await?;
        let Some(why) = difference(&*table.definition().await?, asked) else { return Ok(table) };
        Err(Error::AlreadyExists(format!("the table {name:?} exists, and does not fit: {why}")))
    }
}

fn difference(own: &Definition, asked: &Definition) -> Option<String> {
    let [has, wants] = [own, asked].map(Settings::of);
    let lists =
        [("key", has.key, wants.key), ("partitioning", has.partition_by, wants.partition_by)];
    let other = lists.into_iter().find(|(_, has, wants)| !wants.is_empty() && has != wants);
    let other = other.map(|(what, has, wants)| format!("its {what} is {has:?}, not {wants:?}"));
    // A key is never null, whatever a schema says.
    let key = Settings::of(own).key;
    let fields = |of: &Definition| {
        let strict =
            |it: &Field| Field { nullable: it.nullable && !key.contains(&it.name), ..it.clone() };
        Vec::from_iter(of.fields.iter().map(strict))
    };
    other.or_else(|| misfit(&fields(own), &fields(asked)))
}
