//! The committer's rules: what record a request gets.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use crate::conflict::{self, Reason, Unfetched};
use crate::feature::SHARDED_RESOLVES;
use crate::queue::Topic;
use crate::{
    Action, Basis, Change, Definition, Entry, Fence, Operation, Record, Refusal, Request, Ruling,
    Scope, State, Swept, Tail, Time, Token, Undecided, Verdict, Version, Write, is_valid_name,
};

/// No commit's time is further than this before its request's stamp, whatever the clocks do.
/// That tells a search of history for a request where to start.
pub const CLOCK_LEAD: Duration = Duration::from_secs(60);

/// A commit is dated at most this far ahead of its log, to follow what its writer had seen (R9).
/// A store is believed up to 15 minutes either way, so even then committers' clocks are closer than
/// this. A write that needs more is refused: it would keep this table's history until that time came.
pub const ORDER_LEAD: Duration = Duration::from_hours(1);

/// Transactions that read a table through other committers may overlap for ever. A commit that has
/// waited for them so long is refused, and comes again as a transaction.
const WAIT_FOR_READERS: Duration = Duration::from_secs(1);

/// A lone write waits outside a queue that is this long, since every checkpoint stores the queue.
/// A part does not: its transaction may be the one that another table's full queue waits for.
pub const LONGEST_QUEUE: usize = 8_192;

/// What to do with a request.
#[derive(Debug)]
pub enum Admission {
    /// Append this.
    Append(Record),
    /// The log has what it needs. Look for its answer in a later state.
    Logged,
    /// Ask again when the queue has moved. It waits on this part, if one is to blame.
    Blocked(Option<Undecided>),
    /// Ask again once the sets of these changes are fetched.
    Fetch(Vec<Arc<Change>>),
}

/// Why a write cannot be accepted now.
enum Obstacle {
    Refusal(Refusal),
    Blocked(Option<Undecided>),
    Fetch(Vec<Arc<Change>>),
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refusal(refusal)
    }
}

/// Decides on a request, given the state with the records so far of the segment being written.
pub fn admit(state: &State, tail: &Tail, request: &Request) -> Admission {
    if state.answer(request).is_some() {
        return Admission::Logged;
    }
    match request {
        Request::Close { .. }
        | Request::Outcome(..)
        | Request::Pass(_)
        | Request::Coordinate(_) => Admission::Logged,
        Request::Propose(it) | Request::ProposeAfloat(it)
            if state.catalog.is_waiting(it.subject.txn) =>
        {
            Admission::Logged
        }
        Request::Propose(proposal) | Request::ProposeAfloat(proposal) => {
            Admission::Append(state.catalog.consider(proposal, state.position, state.time))
        }
        Request::Abort(part) => {
            let verdict =
                Verdict { txn: part.txn, position: state.position, ruling: Ruling::Abort };
            Admission::Append(Record::Verdict(verdict, Arc::default()))
        }
        Request::Withdraw(id) if state.is_queued(*id) => Admission::Blocked(None),
        Request::Withdraw(id) => {
            Admission::Append(Record::Refused { id: *id, refusal: Refusal::Withdrawn })
        }
        Request::Write(write) if state.is_queued(write.id) => match write.part {
            Some(_) => Admission::Blocked(None),
            None => Admission::Logged,
        },
        Request::Write(write) => match check(state, tail, write) {
            Ok(()) => {
                let Write { id, mut action, mut part, after, .. } = write.clone();
                if let Action::Change(change) = &mut action {
                    *change = change.accepted(&state.table, write.basis.is_some());
                }
                if let Some(part) = &mut part {
                    let may_move = state.may_be_passed(write, &action);
                    part.floats_in = part.floats_in.filter(|_| may_move);
                    let may_open = may_move && part.floats_in.is_none();
                    part.open_in = part.open_in.filter(|_| may_open && state.would_open(tail));
                    part.open = None;
                }
                let time = (after >= state.time).then(|| after.next());
                Admission::Append(Record::Accepted { id, action, part, time })
            }
            Err(Obstacle::Refusal(refusal)) => {
                Admission::Append(Record::Refused { id: write.id, refusal })
            }
            Err(Obstacle::Blocked(part)) => Admission::Blocked(part),
            Err(Obstacle::Fetch(changes)) => Admission::Fetch(changes),
        },
    }
}

fn require(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn check(state: &State, tail: &Tail, write: &Write) -> Result<(), Obstacle> {
    require(write.id.stamp <= state.time + CLOCK_LEAD, Refusal::ClockAhead)?;
    require(
        state.table.definition.is_none() || state.can_follow(write.after),
        Refusal::ClockAhead,
    )?;
    check_features(state, write)?;
    let change = match &write.action {
        Action::Change(change) => Some(change),
        Action::Nothing => None,
        bookkeeping => {
            require(write.part.is_none(), Refusal::Malformed)?;
            return check_bookkeeping(state, tail, bookkeeping);
        }
    };
    if write.part.is_none() && state.queue.len() >= LONGEST_QUEUE {
        return Err(Obstacle::Blocked(state.undecided().next()));
    }
    check_queue(state, change, write.basis.as_ref())?;
    let basis = write.basis.as_ref();
    await_rename(state, basis)?;
    let suspects = check_write(state, change.map(Arc::as_ref), basis)?;
    if let Some(basis) = basis.filter(|_| !suspects.is_empty()) {
        check_commits(tail, change, basis)?;
    }
    change.map_or(Ok(()), |change| check_left_out(state, change))?;
    if write.awaits_readers() { await_readers(state, write) } else { Ok(()) }
}

/// A transaction that only read this table leaves no date in it. So a commit that queued behind its
/// part could be dated before it, though it changes what was read (R8).
fn await_readers(state: &State, write: &Write) -> Result<(), Obstacle> {
    let idle = state.queue.about(Topic::ChangesNothing).map(|(_, entry)| entry);
    let only_reads = |it: &&Entry| it.part.as_ref().is_some_and(|part| part.tables.len() > 1);
    let Some(part) = idle.filter(only_reads).find_map(Entry::undecided) else {
        return Ok(());
    };
    require(state.time < write.id.stamp + WAIT_FOR_READERS, Refusal::Behind)?;
    Err(Obstacle::Blocked(Some(part)))
}

/// A rename is a part that changes nothing and has no other table. It may have its verdict already.
fn await_rename(state: &State, basis: Option<&Basis>) -> Result<(), Obstacle> {
    if basis.and_then(|it| it.seen.as_ref()).is_none_or(|seen| seen.name.is_none()) {
        return Ok(());
    }
    let mut idle = state.queue.about(Topic::ChangesNothing).map(|(_, entry)| entry);
    let rename = idle.find(|it| it.part.as_ref().is_some_and(|part| part.tables.len() == 1));
    rename.map_or(Ok(()), |entry| Err(Obstacle::Blocked(entry.undecided())))
}

/// A change by key must not put nulls in place of values that it leaves out (R15).
fn check_left_out(state: &State, change: &Change) -> Result<(), Obstacle> {
    let table = &state.table;
    let Some((left_out, definition)) = change.left_out.as_ref().zip(table.definition.as_ref())
    else {
        return Ok(());
    };
    let must_read = Refusal::Conflict(table.mark.version, Reason::ReadChanged);
    let is_listed = definition.keeps_omissions_of(change);
    require(is_listed && !table.may_have_values_in(left_out), must_read)?;
    let ids = BTreeSet::from_iter(left_out.among(definition).iter().map(|field| field.id));
    let mut ahead = queued_changes(state).filter(|_| !ids.is_empty());
    let filler = ahead.find(|(_, theirs)| theirs.fills(definition).any(|id| ids.contains(&id)));
    filler.map_or(Ok(()), |(entry, _)| Err(Obstacle::Blocked(entry.undecided())))
}

/// A request that does not name a feature comes from a writer that would misuse the table, or has
/// lost that feature's fields on its way, in an older relay or in this process.
fn check_features(state: &State, write: &Write) -> Result<(), Obstacle> {
    let lacking = |definition: &Option<Arc<Definition>>| {
        write.features.lacks_to_write(definition.as_ref()?).map(str::to_owned)
    };
    let in_its_own = match &write.action {
        Action::Change(change) => lacking(&change.definition),
        _ => None,
    };
    let in_the_log = write.features.lacks_of(&state.required).map(str::to_owned);
    if let Some(feature) = in_its_own.or(in_the_log).or_else(|| lacking(&state.table.definition)) {
        return Err(Refusal::Unsupported(feature).into());
    }
    let upgrade = queued_about(state, Topic::Redefines)
        .find(|(_, change)| lacking(&change.definition).is_some());
    upgrade.map_or(Ok(()), |(entry, _)| Err(Obstacle::Blocked(entry.undecided())))
}

/// Judges a write by a table's state, and gives the commits that it must then be compared with.
///
/// The committer and a writer that checks old commits for itself both begin here. A write that was
/// saved before conflicts with its own first copy, so it has to be recognised before any comparing.
pub fn check_write(
    state: &State,
    change: Option<&Change>,
    basis: Option<&Basis>,
) -> Result<RangeInclusive<Version>, Refusal> {
    if let Some(change) = change {
        let is_founded = !change.needs_basis() || change.creates_with_dead_rows();
        require(is_founded || basis.is_some(), Refusal::Malformed)?;
        // It names its own rows by the ids that they will get, if no other row is added first (R18).
        let reads_all = basis.is_none_or(|basis| basis.read == Some(crate::Filter::ALL));
        require(change.undone == 0 || reads_all, Refusal::Malformed)?;
        if let (Operation::Restore(version), Some(basis)) = (change.operation, basis) {
            require(version <= basis.version, Refusal::Malformed)?;
        }
        let through = change.scope().map(|scope| scope.through);
        require(through <= basis.map(|basis| basis.version), Refusal::Malformed)?;
        check_change(state, change)?;
        state.check_jobs(change, basis)?;
    }
    require(basis.is_none() || state.table.exists(), Refusal::NoTable)?;
    state.table.check_replacing(change, basis)?;
    basis.iter().flat_map(|it| &it.seen).try_for_each(|seen| seen.check(&state.table))?;
    let seen = basis.map_or(0, |basis| basis.version);
    let last = basis.map_or(0, |basis| conflict::last_suspect(change, basis, &state.table));
    Ok(seen.saturating_add(1)..=last)
}

/// The queued changes that may yet become commits.
fn queued_changes(state: &State) -> impl Iterator<Item = (&Entry, &Arc<Change>)> {
    state.queue.iter().filter_map(live_change)
}

fn queued_about(state: &State, topic: Topic) -> impl Iterator<Item = (&Entry, &Arc<Change>)> {
    state.queue.about(topic).filter_map(|(_, entry)| live_change(entry))
}

fn live_change(entry: &Entry) -> Option<(&Entry, &Arc<Change>)> {
    match (&entry.action, &entry.verdict) {
        (Action::Change(change), None | Some(Verdict { ruling: Ruling::Commit { .. }, .. })) => {
            Some((entry, change))
        }
        _ => None,
    }
}

/// Nothing may depend on a change in the queue, and a refusal needs its version (R4).
fn check_queue(
    state: &State,
    mine: Option<&Arc<Change>>,
    basis: Option<&Basis>,
) -> Result<(), Obstacle> {
    let read = basis.and_then(|basis| basis.read.as_ref());
    // A change with no basis has seen nothing, so it may follow anything.
    let dependent = basis.and(mine).map(Arc::as_ref);
    let may_conflict = read.is_some()
        || dependent.is_some_and(|mine| !mine.is_blind() || mine.minds_conditions)
        || mine.is_some_and(|mine| mine.replaces_table());
    let suspects = state.queue.suspects(mine.map(Arc::as_ref)).filter(|_| !may_conflict);
    let everything = suspects.is_none().then(|| state.queue.iter());
    let ahead = suspects.into_iter().flatten().chain(everything.into_iter().flatten());
    for (entry, theirs) in ahead.filter_map(live_change) {
        let conflict = conflict::check(dependent, read, theirs).map_err(|Unfetched| {
            Obstacle::Fetch(mine.into_iter().chain([theirs]).cloned().collect())
        })?;
        if mine.is_some_and(|mine| mine.replaces_table()) {
            return Err(Obstacle::Blocked(entry.undecided()));
        }
        let redefines = theirs.redefines() || theirs.stops_or_resumes();
        if conflict.is_some() || redefines || mine.is_some_and(|mine| may_repeat(mine, theirs)) {
            return Err(Obstacle::Blocked(entry.undecided()));
        }
    }
    Ok(())
}

fn may_repeat(mine: &Change, theirs: &Change) -> bool {
    matches!((&mine.token, &theirs.token), (Some(a), Some(b)) if a.name == b.name)
        || matches!((&mine.offsets, &theirs.offsets), (Some(a), Some(b)) if a.depends_on(b))
        || share_a_name(mine, theirs)
}

fn share_a_name(a: &Change, b: &Change) -> bool {
    let (few, many) = if a.add.len() < b.add.len() { (a, b) } else { (b, a) };
    // Most changes have one file.
    if few.new_names().nth(1).is_none() {
        let only = few.new_names().next();
        return only.is_some_and(|only| many.barring_names().any(|name| name == only));
    }
    let names = BTreeSet::from_iter(few.new_names());
    many.barring_names().any(|name| names.contains(&name))
}

fn check_change(state: &State, change: &Change) -> Result<(), Refusal> {
    let table = &state.table;
    require(change.is_well_formed(), Refusal::Malformed)?;
    require(change.keeps_kind(table.definition.as_deref()), Refusal::Malformed)?;
    require(change.encloses_rightly(state), Refusal::Malformed)?;
    let is_barred = change.idempotency_key.is_some_and(|key| table.barred.contains(&key));
    require(!is_barred, Refusal::Withdrawn)?;
    let Some(definition) = &table.definition else {
        require(change.operation == Operation::Create, Refusal::NoTable)?;
        table.check_offsets(change)?;
        // Cleanup fences a log that has no table only when it is about to erase the folder.
        return require(state.fence.stamp == Time::default(), Refusal::BehindFence);
    };
    let is_undrop = change.operation == Operation::Undrop;
    require(if is_undrop { state.can_undrop() } else { !table.dropped }, Refusal::NoTable)?;
    if let Some(token) = &change.token {
        check_token(state, change, token)?;
    }
    require(!change.repeats_files_of(table), Refusal::FileCommitted)?;
    if let Some(rule) = definition.rule_against(change) {
        return Err(Refusal::Unsupported(rule.clone()));
    }
    let is_fresh = change.oldest_stamp().is_none_or(|stamp| stamp >= state.fence.stamp);
    require(is_fresh, Refusal::BehindFence)?;
    if !table.redated.is_empty() {
        let mut names = change.new_names().chain(change.set_files());
        require(!names.any(|it| table.began_before(it, state.fence.stamp)), Refusal::BehindFence)?;
    }
    if let Operation::Restore(version) = change.operation {
        require(is_readable(state, version), Refusal::NotRetained(version))?;
    }
    table.check_offsets(change)?;
    change.offsets.iter().try_for_each(|offsets| state.check_places(offsets))?;
    if let Some(Scope { shards, through }) = change.scope() {
        let is_known = change.sharded.is_none() || state.required.has(SHARDED_RESOLVES);
        require(is_known, Refusal::Malformed)?;
        // The rows that another has marked since may be compacted away, and must not die twice.
        let last = table.last_resolve_of(shards);
        require(last <= through, Refusal::Conflict(last, Reason::SameRow))?;
    }
    let follows =
        |next: &Arc<Definition>| next.revision.checked_sub(1) == Some(definition.revision);
    let fits =
        change.definition.as_ref().is_none_or(follows) && definition.keeps_meaning_of(change);
    require(fits, Refusal::Conflict(table.defined_at, Reason::Definition))?;
    let keeps = change.definition.as_ref().is_none_or(|next| next.keeps_features_of(definition));
    require(keeps, Refusal::Malformed)
}

/// A conflict says "not saved", so a batch that may have been saved is never refused for its epoch.
fn check_token(state: &State, change: &Change, token: &Token) -> Result<(), Refusal> {
    state.check_room_for_writer(&token.name)?;
    let stream = state.table.streams.get(&token.name).copied().unwrap_or_default();
    let shut_out = Refusal::Conflict(state.table.mark.version, Reason::Epoch);
    if state.table.is_redone_by(token) && !change.repeats_files_of(&state.table) {
        return require(token.epoch >= stream.epoch, shut_out);
    }
    state.table.check_batch(token)?;
    match stream.saved {
        Some((last, mark)) if last >= token.sequence => Err(Refusal::Replayed(last, mark)),
        _ => {
            require(token.epoch >= stream.epoch || change.repeats_files_of(&state.table), shut_out)
        }
    }
}

fn is_readable(state: &State, version: Version) -> bool {
    version >= state.fence.oldest || state.table.pin_on(version).is_some()
}

fn check_commits(tail: &Tail, mine: Option<&Arc<Change>>, basis: &Basis) -> Result<(), Obstacle> {
    let change = mine.map(Arc::as_ref);
    let mut unfetched = Vec::new();
    for commit in &tail.after(basis.version).ok_or(Refusal::Behind)? {
        match conflict::check(change, basis.read.as_ref(), &commit.change) {
            Ok(None) => {}
            Ok(Some(reason)) => return Err(Refusal::Conflict(commit.mark.version, reason).into()),
            Err(Unfetched) => unfetched.push(commit.change.clone()),
        }
    }
    if unfetched.is_empty() {
        return Ok(());
    }
    unfetched.extend(mine.cloned());
    Err(Obstacle::Fetch(unfetched))
}

fn await_definition(state: &State) -> Result<(), Obstacle> {
    let queued =
        queued_about(state, Topic::Redefines).find(|(_, change)| change.definition.is_some());
    queued.map_or(Ok(()), |(entry, _)| Err(Obstacle::Blocked(entry.undecided())))
}

/// The sender may have seen the verdict of an undrop that this log has yet to note.
fn await_undrop(state: &State) -> Result<(), Obstacle> {
    if state.table.dropped { await_definition(state) } else { Ok(()) }
}

/// A cleaner may have paused since it read the retention and grace that it chose its fence by (R2).
fn check_fence(state: &State, fence: &Fence) -> Result<(), Obstacle> {
    await_definition(state)?;
    if fence.oldest > state.table.mark.version {
        // The sender has seen a verdict that this log has yet to note.
        require(!state.queue.is_empty(), Refusal::Malformed)?;
        return Err(Obstacle::Blocked(None));
    }
    require(state.has_weighed_subscribers(fence), Refusal::Outrun)?;
    let in_force = state.table.definition.as_ref().map(|definition| definition.revision);
    Ok(require(fence.revision == in_force, Refusal::Outrun)?)
}

fn check_bookkeeping(state: &State, tail: &Tail, action: &Action) -> Result<(), Obstacle> {
    Ok(match action {
        Action::Checkpoint(checkpoint) => {
            require(checkpoint.position < state.position, Refusal::Malformed)?;
            require(checkpoint.number == state.checkpoints.next_number(), Refusal::Outrun)?;
            let (stamp, parent) = (checkpoint.root.stamp, state.checkpoints.newest());
            require(parent.is_none_or(|parent| stamp >= parent.root.stamp), Refusal::Malformed)?;
            require(stamp <= state.time + CLOCK_LEAD, Refusal::ClockAhead)?;
            require(stamp >= state.fence.stamp, Refusal::BehindFence)
        }
        Action::Fence(fence) => return check_fence(state, fence),
        Action::Swept(Swept { oldest, orphans, .. }) => require(
            *oldest <= state.fence.oldest && *orphans <= state.fence.stamp,
            Refusal::Malformed,
        ),
        Action::Pin(pin) => {
            await_undrop(state)?;
            require(state.table.definition.is_some() || !state.queue.is_empty(), Refusal::NoTable)?;
            require(!state.table.dropped, Refusal::NoTable)?;
            if state.table.pins.values().any(|other| other.snapshot == pin.snapshot) {
                return Ok(());
            }
            let version = pin.mark.version;
            require(version >= state.fence.oldest, Refusal::NotRetained(version))?;
            require(pin.base >= state.fence.checkpoint, Refusal::Outrun)?;
            require(pin.snapshot.stamp >= state.fence.stamp, Refusal::BehindFence)
        }
        Action::Claim { name, epoch } => {
            let is_theirs =
                |change: &Change| change.token.as_ref().is_some_and(|t| t.name == *name);
            if queued_about(state, Topic::writer(name)).any(|(_, change)| is_theirs(change)) {
                return Err(Obstacle::Blocked(None));
            }
            state.check_room_for_writer(name)?;
            let is_newer = state.table.streams.get(name).is_none_or(|stream| *epoch > stream.epoch);
            require(is_newer, Refusal::Conflict(state.table.mark.version, Reason::Epoch))
        }
        // A state that shows the bar must tell for good whether the key is saved.
        Action::Bar(key) => {
            let is_barred = |change: &Change| change.new_names().any(|it| it.origin == key.origin);
            if let Some((entry, _)) = queued_changes(state).find(|(_, change)| is_barred(change)) {
                return Err(Obstacle::Blocked(entry.undecided()));
            }
            Ok(())
        }
        Action::Subscriber(edit) => {
            await_definition(state)?;
            state.check_subscriber(edit)
        }
        Action::Reserve(wanted) => {
            await_undrop(state)?;
            require(state.table.exists(), Refusal::NoTable)?;
            require(state.table.reserved.allow(wanted, state.time, tail), Refusal::Taken)
        }
        Action::Namespace(edit) => {
            require(is_valid_name(&edit.name), Refusal::Malformed)?;
            require(state.catalog.namespaces.get(&edit.name) == edit.from.as_ref(), Refusal::Outrun)
        }
        Action::Grants(edit) => state.catalog.check_grants(edit),
        Action::NamePin(name, pin) => {
            require(pin.named_by.is_none_or(|by| by >= state.fence.stamp), Refusal::BehindFence)?;
            require(is_valid_name(name), Refusal::Malformed)?;
            // A renewal must not bring back a pin that has been released.
            let holder = state.catalog.pins.get(name).map(|it| it.id);
            require(holder == pin.renews, Refusal::NameTaken(name.clone()))
        }
        _ => Ok(()),
    }?)
}
