//! Reading the data files that lie within segments and packs, and copying them out (R17).

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{
    DataFile, Error, FileId, LiveFile, Location, Result, TableId, by_request, layout,
};

use crate::{Hedging, Objects};

/// Each may be of 4 MiB.
const OBJECTS_AT_ONCE: usize = 32;
const FILES_AT_ONCE: usize = 256;

/// Files that are enclosed or have a place, oldest first, each with the key of its copy.
type Copies<'a> = Vec<(&'a DataFile, String)>;

impl Objects {
    /// The folder, within a table's home, of readers' copies. It sorts after every shard of the data,
    /// and its keys sort by their files' ids.
    pub const SHOWN: &str = "data/shown/";

    /// The key at which other tools are shown a file, unless it was imported.
    ///
    /// A reader's copy may land after cleanup has deleted its file. At the file's own key only a full
    /// sweep would find it, so these have a folder of their own, which every vacuum lists.
    pub fn shown_key(table: TableId, LiveFile { id, file, .. }: &LiveFile) -> Option<String> {
        match &file.location {
            // A backup may give an id again, so the key has the name too.
            Location::Own(name) if file.place().is_some() => {
                let home = layout::home(table.into());
                Some(format!("{home}/{}{id:020}-{name}.parquet", Self::SHOWN))
            }
            location => location.key(table),
        }
    }

    /// The file of which a key is a reader's copy.
    pub fn shown_file(key: &str) -> Option<FileId> {
        // A writer may put other names there, and only these are listed in the order of their ids.
        let id = key.split_once(Self::SHOWN)?.1.split_once('-')?.0;
        id.parse().ok().filter(|it| format!("{it:020}") == id)
    }

    /// The bytes of some files that [`by_request`] has put together, each with any key that held it.
    ///
    /// Cleanup copies a file to its own key before it deletes the shared object, so that is tried last.
    pub fn read_shared<'a>(
        &'a self,
        table: TableId,
        files: Vec<&'a DataFile>,
    ) -> BoxFuture<'a, Result<Vec<(String, Bytes)>>> {
        Box::pin(async move {
            if let Some(content) = files.first().and_then(|file| file.enclosed()) {
                return Ok(vec![(String::new(), content.clone())]);
            }
            let mut places = files.iter().filter_map(|file| Some((file.place()?, file.bytes)));
            let Some(first) = places.next() else { return Ok(Vec::new()) };
            let (last, length) = places.next_back().unwrap_or(first);
            let (key, start) = (first.0.key(table), first.0.offset);
            let range = start..last.offset.saturating_add(length);
            let found = self.get(&key, Some(range), Hedging::Normal).await?.map(|it| it.bytes);
            let read = async |file: &DataFile| {
                if let Some(content) = found.as_ref().and_then(|found| file.cut_from(found, start))
                {
                    return Ok((key.clone(), content));
                }
                let own = file.location.key(table).unwrap_or_default();
                match self.get(&own, None, Hedging::Normal).await?.map(|it| it.bytes) {
                    Some(copy) if file.is_all_of(&copy) => Ok((own, copy)),
                    Some(_) => Err(Error::corrupt(&own, "its checksum does not match")),
                    None if found.is_none() => Err(Error::missing(&key)),
                    None => {
                        Err(Error::corrupt(&key, format!("it should hold {own}, and does not")))
                    }
                }
            };
            try_join_all(Vec::from_iter(files.iter().map(|file| read(file)))).await
        })
    }

    /// Puts each of these files that is enclosed or has a place at its own key. Give them oldest first.
    pub fn copy_out<'a>(
        &'a self,
        table: TableId,
        files: Vec<&'a DataFile>,
    ) -> BoxFuture<'a, Result<()>> {
        let files = files.into_iter().filter(|file| file.within.is_some());
        self.copy_to(table, files.filter_map(|it| Some((it, it.location.key(table)?))).collect())
    }

    fn copy_to<'a>(&'a self, table: TableId, copies: Copies<'a>) -> BoxFuture<'a, Result<()>> {
        let read = move |copies: Copies<'a>| async move {
            let (files, keys): (Vec<_>, Vec<_>) = copies.into_iter().unzip();
            Result::<_>::Ok(keys.into_iter().zip(self.read_shared(table, files).await?))
        };
        let reads = Vec::from_iter(by_request(copies, |copy| copy.0).into_iter().map(read));
        let found = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE);
        let found = found.map_ok(|files| stream::iter(files).map(Ok)).try_flatten();
        let put = move |(to, (from, content)): (String, (String, Bytes))| async move {
            if from == to { Ok(()) } else { self.put(&to, content, Hedging::Normal).await }
        };
        Box::pin(found.try_for_each_concurrent(FILES_AT_ONCE, put))
    }

    /// Puts each of these files at the key beside it, unless it is there. A get costs far less than a
    /// put. Says whether any was not.
    pub fn copy_missing<'a>(
        &'a self,
        table: TableId,
        copies: Copies<'a>,
    ) -> BoxFuture<'a, Result<bool>> {
        let look = move |key: String| async move {
            Result::<_>::Ok(self.get(&key, Some(0..1), Hedging::Normal).await?.is_none())
        };
        let looks = Vec::from_iter(copies.iter().map(|copy| copy.1.clone()).map(look));
        Box::pin(async move {
            let lacks: Vec<_> = stream::iter(looks).buffered(FILES_AT_ONCE).try_collect().await?;
            let missing = copies.into_iter().zip(lacks).filter(|(_, lacks)| *lacks);
            let missing = Vec::from_iter(missing.map(|(copy, _)| copy));
            let is_any = !missing.is_empty();
            self.copy_to(table, missing).await.map(|()| is_any)
        })
    }
}
