//! Notes in the cache that any number of servers edit.
//!
//! Each edit is put under its number, if absent, so that none is lost to another server's or to a
//! put that lands late. The note's own key only says where to start looking.

use ledgerline::Result;
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout;

pub trait Note: Framed + Clone + PartialEq {
    /// How many edits have made it.
    fn edits(&mut self) -> &mut u64;
}

/// Edits the note of the client or handle `id`.
///
/// `folder` gives a day's folder. `remembered` is this server's last copy, in case the cache has
/// lost the note, and is left up to date.
pub async fn edit<N: Note>(
    objects: &Objects,
    folder: impl Fn(u64) -> String,
    id: u64,
    remembered: &mut N,
    edit: impl Fn(&mut N),
) -> Result<()> {
    let day = layout::cache_day(objects.now());
    let key = |day, name: &str| format!("{}{name}", folder(day));
    let read = async |name: &str| {
        let keys = [day, day.saturating_sub(1)].map(|day| key(day, name));
        let read = |key| objects.read_advice::<N>(key, Hedging::Normal);
        futures::try_join!(read(&keys[0]), read(&keys[1]))
    };
    let start = format!("clients/{id:016x}");
    let (today, yesterday) = read(&start).await?;
    let mut known = today.clone().or(yesterday).unwrap_or_else(|| remembered.clone());
    let note = loop {
        let edits = *known.edits() + 1;
        let next = format!("loads/{id:016x}-{edits}");
        if let (Some(later), _) | (_, Some(later)) = read(&next).await? {
            known = later;
        } else {
            let mut note = known.clone();
            edit(&mut note);
            if note == known {
                break note;
            }
            *note.edits() = edits;
            match objects.claim(&key(day, &next), codec::encode(&note), Hedging::Idle).await? {
                Claim::Won => break note,
                // A damaged one is passed over.
                Claim::Lost(other) => known = codec::decode(&other).unwrap_or(known),
            }
        }
        *known.edits() = edits;
    };
    if today.as_ref() != Some(&note) {
        objects.put(&key(day, &start), codec::encode(&note), Hedging::Idle).await?;
    }
    *remembered = note;
    Ok(())
}
