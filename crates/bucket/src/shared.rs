//! Reading the data files that lie within segments and packs, and copying them out (R17).

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{DataFile, Error, Result, TableId, by_request};

use crate::{Hedging, Objects};

/// Each may be of 4 MiB.
const OBJECTS_AT_ONCE: usize = 32;
const FILES_AT_ONCE: usize = 256;

impl Objects {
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
        mut files: Vec<&'a DataFile>,
    ) -> BoxFuture<'a, Result<()>> {
        files.retain(|file| file.within.is_some());
        let read = move |files: Vec<&'a DataFile>| async move {
            let keys = Vec::from_iter(files.iter().filter_map(|file| file.location.key(table)));
            Result::<_>::Ok(keys.into_iter().zip(self.read_shared(table, files).await?))
        };
        let reads = Vec::from_iter(by_request(files, |file| file).into_iter().map(read));
        let found = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE);
        let found = found.map_ok(|files| stream::iter(files).map(Ok)).try_flatten();
        let put = move |(own, (from, content)): (String, (String, Bytes))| async move {
            if from == own { Ok(()) } else { self.put(&own, content, Hedging::Normal).await }
        };
        Box::pin(found.try_for_each_concurrent(FILES_AT_ONCE, put))
    }

    /// The same for those that have no copy yet. A get costs far less than a put.
    /// Says whether there were any.
    pub fn copy_out_missing<'a>(
        &'a self,
        table: TableId,
        mut files: Vec<&'a DataFile>,
    ) -> BoxFuture<'a, Result<bool>> {
        files.retain(|file| file.within.is_some());
        let look = move |file: &'a DataFile| async move {
            let own = file.location.key(table).unwrap_or_default();
            Result::<_>::Ok(self.get(&own, Some(0..1), Hedging::Normal).await?.is_none())
        };
        let looks = Vec::from_iter(files.iter().copied().map(look));
        Box::pin(async move {
            let lacks: Vec<_> = stream::iter(looks).buffered(FILES_AT_ONCE).try_collect().await?;
            let missing = files.into_iter().zip(lacks).filter(|(_, lacks)| *lacks);
            let missing = Vec::from_iter(missing.map(|(file, _)| file));
            let is_any = !missing.is_empty();
            self.copy_out(table, missing).await.map(|()| is_any)
        })
    }
}
