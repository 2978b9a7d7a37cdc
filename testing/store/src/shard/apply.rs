//! Applying log entries. Each is one atomic batch that also records how far the log is applied,
//! and its effect depends on nothing but the entry and the keyspace.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Attributes, Blob, Body, Chunk, Command, Id, Millis, Object, Outcome, Proposal, View, keys,
};
use crate::codec::{decode, decode_shared, encode, encode_about};
use crate::entry_files::{Extent, LEAST_BYTES, Name};
use crate::keyspace::{Batch, Keyspace, Snapshot};
use crate::map::Members;
use crate::{Error, Result};

/// An upload that is unfinished after a day is removed.
pub(super) const UPLOAD_LIFETIME_MS: Millis = 24 * 3600 * 1000;
/// S3's minimum for every part but the last.
const SMALLEST_PART_BYTES: u64 = 5 << 20;
const SWEEP_BATCH: usize = 10_000;

/// The last entry whose effect the keyspace holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Applied {
    pub index: u64,
    pub term: u64,
    pub members: Members,
    /// Bytes of objects ever stored, and ever deleted.
    pub stored_bytes: u64,
    pub deleted_bytes: u64,
}

/// The outcomes that a session may still ask for again.
#[derive(Default, Serialize, Deserialize)]
struct Session {
    settled_below: u64,
    outcomes: BTreeMap<u64, Outcome>,
}

#[derive(Serialize, Deserialize)]
struct Upload {
    key: String,
    attributes: Attributes,
}

#[derive(Serialize, Deserialize)]
struct Part {
    blob: Blob,
    etag: String,
}

/// What to remove when a deadline passes.
#[derive(Serialize, Deserialize)]
pub(super) enum Leftover {
    Staged(Id),
    Upload(Id),
    Lingering { key: String, deleted: Millis },
}

/// When a write may replace an object.
struct Terms {
    if_absent: bool,
    spacing_ms: Millis,
}

impl Terms {
    fn refusal(&self, old: Option<&Object>, now: Millis) -> Option<Outcome> {
        let modified = old?.modified;
        if self.if_absent {
            return Some(Outcome::Exists { modified });
        }
        (now.abs_diff(modified) < self.spacing_ms).then_some(Outcome::TooSoon)
    }
}

/// The only writer of a shard's keyspace.
pub struct Machine {
    keyspace: Arc<Keyspace>,
    applied: Applied,
}

impl Machine {
    /// Starts an empty shard at the entry that every founding replica pretends to have.
    pub fn found(keyspace: Arc<Keyspace>, members: Members) -> Result<Self> {
        let mut machine = Self { keyspace, applied: Applied::default() };
        machine.skip(1, 1, Some(members));
        machine.keyspace.flush()?;
        Ok(machine)
    }

    pub fn open(keyspace: Arc<Keyspace>) -> Result<Self> {
        let applied = decode(&keyspace.snapshot().get(keys::APPLIED)?.ok_or(Error::Corrupt)?)?;
        Ok(Self { keyspace, applied })
    }

    pub fn applied(&self) -> &Applied {
        &self.applied
    }

    /// The shard as it is now. Taken between entries, so it never shows half of one.
    pub fn view(&self) -> View {
        View::new(self.keyspace.snapshot(), self.applied.clone())
    }

    /// Passes an entry that holds no command.
    pub fn skip(&mut self, index: u64, term: u64, members: Option<Members>) {
        if let Some(members) = members {
            self.applied.members = members;
        }
        self.commit(Batch::new(), index, term);
    }

    pub fn apply(&mut self, index: u64, term: u64, proposal: &Bytes) -> Result<Outcome> {
        let Proposal { ticket, time, command } = decode_shared(proposal)?;
        let (batch, before) = (Batch::new(), self.keyspace.snapshot());
        let (applied, entry) = (&mut self.applied, Name { index, term });
        let mut change = Change { batch, before, applied, time, entry, proposal };
        let session_key = keys::session(ticket.session);
        let mut session: Session = change.get(&session_key)?.unwrap_or_default();
        let outcome = match session.outcomes.get(&ticket.number) {
            Some(outcome) => *outcome,
            None if ticket.number < session.settled_below => Outcome::Expired,
            None => change.run(command)?,
        };
        session.settled_below = session.settled_below.max(ticket.settled_below);
        if outcome != Outcome::NeedsBody {
            session.outcomes.insert(ticket.number, outcome);
        }
        session.outcomes.retain(|number, _| *number >= session.settled_below);
        change.set(session_key, &session);
        let batch = change.batch;
        self.commit(batch, index, term);
        Ok(outcome)
    }

    fn commit(&mut self, mut batch: Batch, index: u64, term: u64) {
        (self.applied.index, self.applied.term) = (index, term);
        batch.push((keys::APPLIED.into(), Some(encode(&self.applied).into())));
        self.keyspace.write(batch, index);
    }
}

/// One command's writes. Reads see the state before the command, and no key is written twice.
struct Change<'a> {
    batch: Batch,
    before: Snapshot,
    applied: &'a mut Applied,
    time: Millis,
    entry: Name,
    proposal: &'a [u8],
}

impl Change<'_> {
    fn run(&mut self, command: Command) -> Result<Outcome> {
        match command {
            Command::Put { key, if_absent, attributes, body, spacing_ms } => {
                return self.put(&key, Terms { if_absent, spacing_ms }, attributes, body);
            }
            Command::Repeat { key, if_absent, attributes, blob, spacing_ms } => {
                return self.repeat(&key, Terms { if_absent, spacing_ms }, attributes, blob);
            }
            Command::PutPart { key, upload, number, body } => {
                return self.put_part(&key, upload, number, body);
            }
            Command::CompleteUpload { key, upload, if_absent, parts, etag, spacing_ms } => {
                return self.complete(&key, upload, Terms { if_absent, spacing_ms }, &parts, etag);
            }
            Command::Delete { key, linger_ms } => self.delete(&key, linger_ms)?,
            Command::Stage { blob, number, chunk } => {
                self.store(blob, number, &chunk);
                self.set(deadline_of(blob), &Leftover::Staged(blob));
            }
            // Without its deadline the blob belongs to an object, and must stay.
            Command::Discard { blob } if !self.before.contains(&deadline_of(blob))? => {}
            Command::Discard { blob } => self.discard(blob)?,
            Command::BeginUpload { key, upload, attributes } => {
                self.set(keys::upload(upload), &Upload { key, attributes });
                self.set(deadline_of(upload), &Leftover::Upload(upload));
            }
            Command::AbortUpload { key, upload } => match self.upload(&key, upload)? {
                Some(_) => self.end_upload(upload, &[])?,
                None => return Ok(Outcome::NoSuchUpload),
            },
            Command::Sweep => self.sweep()?,
        }
        Ok(Outcome::Done)
    }

    fn put(
        &mut self,
        key: &str,
        terms: Terms,
        attributes: Attributes,
        body: Body,
    ) -> Result<Outcome> {
        let old = self.live(key)?;
        if let Some(refusal) = terms.refusal(old.as_ref(), self.time) {
            self.refuse(&body)?;
            return Ok(refusal);
        }
        if !self.adopt(&body)? {
            return Ok(Outcome::Expired);
        }
        self.publish(key, old, vec![body.blob], body.etag, attributes, None)?;
        Ok(Outcome::Done)
    }

    fn repeat(
        &mut self,
        key: &str,
        terms: Terms,
        attributes: Attributes,
        blob: Blob,
    ) -> Result<Outcome> {
        let old = self.live(key)?;
        if let Some(refusal) = terms.refusal(old.as_ref(), self.time) {
            return Ok(refusal);
        }
        let Some(old) = old.filter(|old| old.blobs == [blob]) else {
            return Ok(Outcome::NeedsBody);
        };
        self.set(keys::object(key), &Object { attributes, modified: self.time, ..old });
        Ok(Outcome::Done)
    }

    fn publish(
        &mut self,
        key: &str,
        old: Option<Object>,
        blobs: Vec<Blob>,
        etag: String,
        attributes: Attributes,
        upload: Option<Id>,
    ) -> Result<()> {
        let created = old.as_ref().map_or(self.time, |old| old.created);
        for blob in old.into_iter().flat_map(|old| old.blobs) {
            self.free(blob)?;
        }
        let object =
            Object { blobs, etag, attributes, created, modified: self.time, deleted: None, upload };
        self.set(keys::object(key), &object);
        Ok(())
    }

    fn delete(&mut self, key: &str, linger_ms: Millis) -> Result<()> {
        let Some(mut object) = self.live(key)? else { return Ok(()) };
        object.blobs.iter().try_for_each(|blob| self.free(*blob))?;
        if linger_ms == 0 {
            self.remove(keys::object(key));
            return Ok(());
        }
        object.deleted = Some(self.time);
        self.set(keys::object(key), &object);
        let deadline = keys::deadline(self.time.saturating_add(linger_ms), &keys::object(key));
        self.set(deadline, &Leftover::Lingering { key: key.to_owned(), deleted: self.time });
        Ok(())
    }

    fn put_part(&mut self, key: &str, upload: Id, number: u16, body: Body) -> Result<Outcome> {
        if self.upload(key, upload)?.is_none() {
            self.refuse(&body)?;
            return Ok(Outcome::NoSuchUpload);
        }
        if !self.adopt(&body)? {
            return Ok(Outcome::Expired);
        }
        if let Some(old) = self.get::<Part>(&keys::part(upload, number))? {
            self.free(old.blob)?;
        }
        self.set(keys::part(upload, number), &Part { blob: body.blob, etag: body.etag });
        Ok(Outcome::Done)
    }

    fn complete(
        &mut self,
        key: &str,
        id: Id,
        terms: Terms,
        parts: &[(u16, String)],
        etag: String,
    ) -> Result<Outcome> {
        let old = self.live(key)?;
        // A client that missed the reply asks again, and must not be told that it failed.
        if old.as_ref().is_some_and(|old| old.upload == Some(id) && old.etag == etag) {
            return Ok(Outcome::Done);
        }
        let Some(upload) = self.upload(key, id)? else { return Ok(Outcome::NoSuchUpload) };
        let mut blobs = Vec::new();
        for (number, etag) in parts {
            match self.get::<Part>(&keys::part(id, *number))? {
                Some(part) if part.etag == *etag => blobs.push(part.blob),
                _ => return Ok(Outcome::InvalidPart),
            }
        }
        if blobs.iter().rev().skip(1).any(|blob| blob.size < SMALLEST_PART_BYTES) {
            return Ok(Outcome::PartTooSmall);
        }
        if let Some(refusal) = terms.refusal(old.as_ref(), self.time) {
            return Ok(refusal);
        }
        self.end_upload(id, &blobs)?;
        self.publish(key, old, blobs, etag, upload.attributes, Some(id))?;
        Ok(Outcome::Done)
    }

    fn end_upload(&mut self, upload: Id, keep: &[Blob]) -> Result<()> {
        for key in self.before.keys_under(&keys::parts(upload))? {
            let Part { blob, .. } = self.get(&key)?.ok_or(Error::Corrupt)?;
            if !keep.contains(&blob) {
                self.free(blob)?;
            }
            self.remove(key.to_vec());
        }
        self.remove(keys::upload(upload));
        self.remove(deadline_of(upload));
        Ok(())
    }

    fn sweep(&mut self) -> Result<()> {
        let due = keys::DEADLINES.to_vec()..keys::deadline(self.time, &[]);
        for item in self.before.range(due).take(SWEEP_BATCH) {
            let (deadline, leftover) = item?;
            match decode(&leftover)? {
                Leftover::Staged(blob) => self.discard(blob)?,
                Leftover::Upload(upload) => self.end_upload(upload, &[])?,
                Leftover::Lingering { key, deleted } => {
                    let object = self.get::<Object>(&keys::object(&key))?;
                    if object.is_some_and(|object| object.deleted == Some(deleted)) {
                        self.remove(keys::object(&key));
                    }
                    self.remove(deadline.to_vec());
                }
            }
        }
        Ok(())
    }

    /// Makes a body's chunks permanent, unless some that were staged are gone.
    fn adopt(&mut self, body: &Body) -> Result<bool> {
        let (blob, staged) = (body.blob.id, body.blob.chunks() - 1);
        for number in 0..staged {
            if !self.before.contains(&keys::chunk(blob, number))? {
                return Ok(false);
            }
        }
        if staged > 0 {
            self.remove(deadline_of(blob));
        }
        self.store(blob, staged, &body.last);
        Ok(true)
    }

    fn store(&mut self, blob: Id, number: u32, chunk: &Chunk) {
        self.applied.stored_bytes += chunk.bytes.len() as u64;
        let value = match self.extent_of(chunk) {
            Some(extent) => {
                self.set(extent.file.key(), &());
                extent.encode()
            }
            None => encode_about(chunk.bytes.len(), chunk),
        };
        self.batch.push((keys::chunk(blob, number).into(), Some(value.into())));
    }

    /// Where the entry's own file holds a chunk. A garbled one must not get new checksums.
    fn extent_of(&self, chunk: &Chunk) -> Option<Extent> {
        let offset = self.proposal.element_offset(chunk.bytes.first()?)?;
        let is_filed = chunk.bytes.len() >= LEAST_BYTES
            && self.before.keyspace.entry_files.holds(self.entry)
            && chunk.is_intact();
        is_filed.then(|| Extent::new(self.entry, offset, &chunk.bytes))
    }

    /// Removes a chunk that may be in an entry's file.
    fn remove_large(&mut self, chunk: Vec<u8>) -> Result<()> {
        if let Some(stored) = self.before.get_inline(&chunk)?
            && let Some(Extent { file, .. }) = Extent::decode(&stored)?
        {
            self.before.release_entry_file(file, self.entry.index);
            self.remove(file.key());
        }
        self.remove(chunk);
        Ok(())
    }

    fn refuse(&mut self, body: &Body) -> Result<()> {
        if body.blob.chunks() > 1 { self.discard(body.blob.id) } else { Ok(()) }
    }

    fn discard(&mut self, blob: Id) -> Result<()> {
        for key in self.before.keys_under(&keys::chunks(blob))? {
            self.applied.deleted_bytes += super::CHUNK_BYTES;
            self.remove_large(key.to_vec())?;
        }
        self.remove(deadline_of(blob));
        Ok(())
    }

    fn free(&mut self, blob: Blob) -> Result<()> {
        self.applied.deleted_bytes += blob.size;
        if blob.size < LEAST_BYTES as u64 {
            self.remove(keys::chunk(blob.id, 0));
            return Ok(());
        }
        (0..blob.chunks()).try_for_each(|number| self.remove_large(keys::chunk(blob.id, number)))
    }

    fn live(&self, key: &str) -> Result<Option<Object>> {
        Ok(self.get::<Object>(&keys::object(key))?.filter(|object| object.deleted.is_none()))
    }

    fn upload(&self, key: &str, upload: Id) -> Result<Option<Upload>> {
        Ok(self.get::<Upload>(&keys::upload(upload))?.filter(|upload| upload.key == key))
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.before.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    fn set(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.batch.push((key.into(), Some(encode(value).into())));
    }

    fn remove(&mut self, key: Vec<u8>) {
        self.batch.push((key.into(), None));
    }
}

fn deadline_of(id: Id) -> Vec<u8> {
    keys::deadline(id.0.saturating_add(UPLOAD_LIFETIME_MS), &keys::upload(id))
}
