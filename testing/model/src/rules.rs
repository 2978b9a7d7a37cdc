//! The rules of the protocol, each of which a search can do without.
//!
//! The shipped code has no switches. A rule that lives in it is removed by hiding from
//! [`ledgerline_format::admit`] whatever that rule looks at.

use std::fmt;
use std::sync::Arc;

use ledgerline_format::{Action, Catalog, Passage, Position, Request, State, Time, Write};
use serde::Serialize;

macro_rules! rules {
    ($($group:ident { $($(#[doc = $doc:literal])+ $rule:ident,)* })*) => {
        /// One clause of R1 to R14, or of the conflict check.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
        pub enum Rule {
            $($($(#[doc = $doc])+ $rule,)*)*
        }

        impl Rule {
            /// Which of R1 to R14 it belongs to, or P3 for the conflict check.
            pub fn group(self) -> &'static str {
                match self {
                    $($(Self::$rule)|* => stringify!($group),)*
                }
            }
        }
    };
}

rules! {
    R1 {
        /// A won put counts only after a later floor read.
        FloorAfterPut,
        /// A 404 counts only after a later floor read.
        FloorAfterEnd,
        /// A segment is replayed only on top of the parent that it names.
        ChainSegments,
        /// A floor is published before anything under it is deleted.
        FloorBeforeDelete,
        /// Each floor is higher than the last.
        FloorsRise,
        /// A floor is claimed with put-if-absent.
        ClaimFloors,
        /// A floor stays under the head.
        FloorBelowHead,
        /// A dropped table's last floor stays for ever.
        KeepLastFloor,
        /// Cleanup leaves a position that was taken from its holder, until the holder writes again.
        KeepTakenPosition,
        /// A kept position is blanked only once a floor covers it.
        BlankUnderFloor,
        /// A writer that finds its segment under the floor deletes it only if it is not kept.
        StrayIsNotKept,
        /// A hold spares the floor read only on top of a confirmed segment.
        HoldOnConfirmedTip,
        /// A hold covers only the first claim of its position.
        HoldOneClaim,
        /// A description passes only the first claim of a position that its process holds.
        GlanceUnderHold,
        /// It gets the position after that claim too.
        GlanceAtNext,
        /// It counts only if that process has begun no other chain meanwhile.
        GlanceInOneChain,
    }
    R2 {
        /// The log accepts no new file that began before the fence.
        FenceRefusesFiles,
        /// A fence is refused unless it was chosen by the definition in force.
        FenceNamesDefinition,
        /// A fence waits while a new definition is queued.
        FenceWaitsForDefinition,
        /// A cleaner's fence is in the log before it deletes.
        FenceBeforeDelete,
        /// A cleaner waits for the verdict of every part ahead of its fence.
        FenceWaitsForParts,
        /// A cleaner stops if another has finished a later round.
        YieldWhenOutrun,
        /// A file that no commit added is deleted only if it began before the fence.
        SpareYoungFiles,
        /// Orphans are looked for only among the names whose commits the table still remembers.
        ListEachNameOnce,
        /// What a queued change adds or brings back is not deleted.
        SpareQueued,
        /// What a restore after the oldest retained version brings back is not deleted.
        SpareRestored,
        /// What a pin refers to is not deleted.
        KeepPinned,
        /// A released pin's snapshot stays until a round has dealt with its files.
        KeepUnsweptSnapshots,
        /// A pin or a restore of a version that is neither retained nor pinned is refused.
        RetainedOrPinned,
        /// A pin is refused if the checkpoint that it shares pieces with is retired.
        PinOnLiveBase,
        /// A new piece is stamped later than the checkpoint that it builds on.
        PiecesAfterBase,
        /// A checkpoint is refused unless its parent is the newest.
        CheckpointFollowsNewest,
    }
    R3 {
        /// A table remembers each client's last outcome.
        RememberOutcomes,
        /// A sequence number lower than the client's last is never applied.
        RefuseLowerSequences,
        /// A request that began before the fence, and so may be forgotten, is never applied.
        FenceRefusesRequests,
        /// A remembered outcome is looked for before the fence is.
        DuplicateBeforeFence,
        /// A refusal is final only once it is in the log.
        LogRefusals,
        /// Each request in a batch is checked against those ahead of it.
        BatchInOrder,
    }
    R4 {
        /// A transaction that has a verdict gets no other.
        FirstVerdictWins,
        /// For conflicts, an undecided part counts as committed.
        UndecidedCounts,
        /// A transaction that began before the horizon gets no commit verdict.
        Horizon,
        /// A part's `since` is chosen to lie before any verdict that the lake remembers for it.
        SinceBeforeVerdict,
        /// An abort from before a part's `since` does not decide that part.
        VerdictAfterSince,
        /// An abort carries the `since` of a saved part.
        AbortOnlySavedParts,
        /// A verdict checks the names that it changes.
        VerdictChecksNames,
        /// A drop refuses all later commits.
        DropIsFinal,
        /// The next attempt waits for the last one's abort.
        RetryAfterAbort,
    }
    R5 {
        /// A commit verdict needs all its parts saved.
        AllPartsSaved,
        /// A commit verdict waits for the verdicts of the parts ahead of its own.
        VerdictsInOrder,
        /// Only a commit verdict vouches for the parts that a brief proposal leaves out.
        OnlyCommitVouches,
        /// The lake's committer aborts one transaction of each cycle.
        BreakCycles,
    }
    R6 {
        /// A commit is acknowledged only when every part ahead of it has a verdict.
        AcknowledgeInOrder,
    }
    R7 {
        /// A transaction's cut reads the lake log once, before any table.
        LakeFirst,
        /// It leaves out commits that rest on a verdict past its lake position.
        CutAtLakePosition,
        /// A verdict that the lake's state has forgotten is looked for in its segments.
        SearchHistory,
        /// A lost verdict counts as an abort only if a later read of the table shows no note.
        RereadTable,
        /// The lake log is trimmed only past commit verdicts that all their tables have noted.
        TrimOnlyNoted,
    }
    R8 {
        /// A verdict's time is later than that of each of its tables.
        TimeAfterTables,
        /// A verdict's time leaves room for the commits ahead that have no time yet.
        RoomForUntimed,
    }
    R9 {
        /// A commit is dated after the last that its writer had seen.
        DateAfterObserved,
    }
    R10 {
        /// A snapshot's cut is the time of the newest commit that it finds, and not its clock's.
        CutAtNewestCommit,
        /// A snapshot leaves out the commits that are dated after its cut.
        CutAtOneTime,
        /// A snapshot reads a table again once another has shown something new.
        ReadAgain,
        /// It does so until a round shows nothing new, and not only once.
        ReadUntilNoNews,
        /// A lowered cut takes nothing back from a table that is not read again.
        KeepWhatWasRead,
    }
    R11 {
        /// A read at a past time goes by the names of that time.
        NamesOfThatTime,
    }
    R12 {
        /// A change by key supersedes only the rows from before its commit.
        SupersedeOnlyOlder,
        /// A write that takes rows away claims their keys.
        ClaimTakenKeys,
        /// If it does not, it conflicts with any change by key that its bounds allow.
        BoundsStandInForKeys,
        /// A write with `since` is refused by new rows that may have its keys, appended ones too.
        SinceMindsNewRows,
        /// A resolve is refused if another, or a restore, has come since the version that it resolves.
        OneResolveAtATime,
        /// A compaction keeps the superseded rows that are not marked dead.
        CompactionKeepsSuperseded,
        /// An overwrite removes no file that holds such a row.
        OverwriteKeepsSuperseded,
        /// A restore leaves no earlier change unresolved.
        RestoreResolves,
        /// A restore marks as dead the rows that were superseded at its target.
        RestoreMarksSuperseded,
        /// A resolve dates each row by the first change that superseded it.
        DateByFirstChange,
        /// A reader takes no superseded rows from a resolve that follows a restore.
        NoHindsightPastRestore,
        /// A change is unresolved until every shard has resolved it.
        ResolvedInAllShards,
    }
    R24 {
        /// A replace follows exactly the version that it names.
        ReplaceFollowsExactly,
        /// No file or key from before a replace is taken after it.
        NoRowsFromBeforeReplace,
    }
    R14 {
        /// A reader takes a head as final only for the times up to which it is closed.
        ReadOnlyClosedTimes,
        /// A log is not closed past anything that waits in its queue.
        QueueKeepsTimeOpen,
    }
    R17 {
        /// Before a floor passes a file's segment, the file is copied if the oldest version has it.
        CopyLive,
        /// Or if a pin holds it, or a restore brings it back.
        CopySpared,
        /// Or if its commit waits in the queue of the checkpoint at that floor.
        CopyQueued,
        /// No segment names a pack that a fence has passed.
        FencePassesPack,
        /// A pack is deleted only once a floor covers such a fence.
        KeepNewPacks,
    }
    R19 {
        /// A claim counts only if no receipt names another segment there or under it.
        JudgeClaims,
        /// A look reads the receipt of the empty position.
        ReadNextReceipt,
        /// It reads the receipt of the run that its checked segment names.
        ReadReceiptOfRun,
        /// If that run ends earlier, it reads the receipt at that segment's own position.
        ReadOwnReceiptNext,
        /// It reads the receipts at all the positions that are not checked.
        ReadUncheckedReceipts,
        /// A segment says how far its committer had checked the log, and no further.
        SayWhatWasChecked,
        /// The way to a later segment counts only once a segment vouches for its first step.
        ReadOnUntilChecked,
        /// Cleanup keeps the receipt of the run in which the floor lies.
        KeepReceiptOfFloor,
        /// A receipt for a position that a floor covers shows no loss.
        FloorExplainsReceipts,
    }
    R21 {
        /// Only a part that has seen nothing of its table is opened.
        OnlyBlindPartsOpen,
        /// A segment closes every part, unless its committer won the one before.
        OthersCloseAll,
        /// Only the committer that won the last segment promises an open part its place.
        OnlyTheWinnerPromises,
        /// It does so only once that segment is confirmed.
        PromiseFromConfirmedHead,
        /// It waits while a claim is under way in which a write passes that part.
        PassingClaimDelaysPromise,
        /// So it does if that claim has seemed to fail.
        FailedClaimMayLand,
        /// Its next segment closes the part.
        NextSegmentKeepsPromise,
        /// The ticket's time is that of the closing, and allows for the writes that went ahead.
        DateFromClosing,
        /// A verdict places an open part only in a head that has reached the ticket's position.
        PlaceFromTicketsPosition,
        /// A verdict names a place in each table, so that no reader needs another segment.
        VerdictNamesPlaces,
    }
    R26 {
        /// Only a part that has seen nothing of its table floats.
        OnlyBlindPartsFloat,
        /// A verdict's place is no earlier than its table is known to have landed.
        BerthAfterLandings,
        /// Its time is after all that had landed by then.
        DateAfterLandings,
        /// A floating part waits for the verdicts of all up to the last barrier ahead of it.
        FloatOnlyBetweenBarriers,
        /// A part that stops at a barrier leaves the next one to make room for the writes beyond.
        RoomPastBarrier,
        /// A committed part takes its version only once no other can have had its verdict first.
        AskWhoCameFirst,
        /// It does so only in a head that has reached its place.
        BerthFromItsPosition,
    }
    P5 {
        /// A reader shares only a call to the table's relay that has yet to be sent.
        ShareUnsentCalls,
        /// A section of a report is named by its last commit, and not only by its versions.
        SectionNamesItsCommit,
    }
    P3 {
        /// A late write checks each stretch that it missed.
        CheckEveryStretch,
        /// It also checks the commits after the newest checkpoint.
        CheckPastCheckpoint,
        /// It reads the log where a write set is gone.
        LogWhenWriteSetIsGone,
        /// A serializable write reads the log where an append may meet what it read.
        LogWhenAppendsMatter,
        /// A write that removes files also reads the write sets that hold only compactions.
        CheckCompactions,
    }
}

impl Rule {
    /// Every rule.
    pub fn all() -> impl Iterator<Item = Self> {
        <Self as clap::ValueEnum>::value_variants().iter().copied()
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{} {self:?}", self.group()))
    }
}

/// The rules in force: all of them, or all but one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Rules {
    pub without: Option<Rule>,
}

impl Rules {
    pub const ALL: Self = Self { without: None };

    pub fn lacks(self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    pub fn has(self, rule: Rule) -> bool {
        !self.lacks(rule)
    }

    /// What a committer that lacks a rule sees of the state and of a request.
    pub fn blindfold(self, state: &State, request: &Request) -> (State, Request) {
        let (mut state, mut request) = (state.clone(), request.clone());
        if let Some(rule) = self.without {
            hide_state(rule, &mut state, &request);
            hide_request(rule, &state, &mut request);
        }
        (state, request)
    }
}

fn hide_state(rule: Rule, state: &mut State, request: &Request) {
    match (rule, request) {
        (_, Request::Write(Write { action: Action::Swept(_), .. })) => {}
        (Rule::ReplaceFollowsExactly, Request::Write(Write { basis: Some(basis), .. })) => {
            state.table.mark.version = basis.version;
        }
        (Rule::NoRowsFromBeforeReplace, _) => {
            let definitions = state.table.definition.iter_mut();
            definitions.for_each(|it| Arc::make_mut(it).reads_from_revision = 0);
        }
        (Rule::FenceRefusesFiles | Rule::FenceRefusesRequests, _) => state.fence.stamp = Time(0),
        (Rule::RetainedOrPinned, _) => state.fence.oldest = 0,
        (Rule::PinOnLiveBase, _) => state.fence.checkpoint = 0,
        (Rule::RememberOutcomes, _) => forget_clients(state),
        (Rule::RefuseLowerSequences, Request::Write(write))
            if state.outcome(write.id).is_none() =>
        {
            forget_clients(state);
        }
        (Rule::FenceWaitsForDefinition, Request::Write(Write { action: Action::Fence(_), .. })) => {
            state.queue = Default::default();
        }
        (Rule::UndecidedCounts, _) => state.queue = Default::default(),
        (Rule::FirstVerdictWins, Request::Propose(proposal)) if proposal.ahead.is_empty() => {
            let names = state.catalog.names.clone();
            state.catalog = Catalog::default();
            state.catalog.names = names;
        }
        (Rule::VerdictChecksNames, Request::Propose(proposal)) => {
            if let Some(naming) = &proposal.naming {
                let name = naming.from.clone().unwrap_or_default();
                state.catalog.names = [(name, naming.table)].into_iter().collect();
            }
        }
        (Rule::OneResolveAtATime, _) => {
            (state.table.last_resolve, state.table.sharded) = (0, Vec::new())
        }
        (Rule::DropIsFinal, _) => state.table.dropped = false,
        _ => {}
    }
}

fn hide_request(rule: Rule, state: &State, request: &mut Request) {
    match (rule, request) {
        (Rule::Horizon, Request::Propose(proposal)) => proposal.subject.since = Position::MAX,
        (Rule::VerdictsInOrder, Request::Propose(proposal)) => proposal.ahead.clear(),
        (Rule::OnlyCommitVouches, Request::Propose(proposal)) => {
            proposal.ahead = proposal.awaited().collect();
        }
        (Rule::VerdictNamesPlaces, Request::Propose(proposal)) => proposal.places = [].into(),
        (Rule::PlaceFromTicketsPosition, Request::Propose(proposal)) => {
            proposal.places = proposal.places.iter().map(|(table, _)| (*table, 0)).collect();
        }
        (Rule::BerthAfterLandings, Request::ProposeAfloat(it)) => it.subject.since = Position::MAX,
        (Rule::FloatOnlyBetweenBarriers, Request::ProposeAfloat(it)) => it.ahead.clear(),
        (Rule::DateAfterLandings, Request::Pass(Passage { landed: Some(it), .. })) => {
            (it.time, it.untimed) = (Time(0), 0);
        }
        (Rule::RoomPastBarrier, Request::Pass(Passage { landed: Some(it), .. })) => {
            it.has_barrier = false;
        }
        (Rule::TimeAfterTables, Request::Propose(proposal)) => proposal.time = Time(0),
        (Rule::RoomForUntimed, Request::Propose(proposal)) => proposal.untimed = 0,
        (
            Rule::FenceNamesDefinition,
            Request::Write(Write { action: Action::Fence(fence), .. }),
        ) => {
            fence.revision = state.table.definition.as_ref().map(|it| it.revision);
        }
        (Rule::CheckpointFollowsNewest, Request::Write(write)) => {
            if let Action::Checkpoint(checkpoint) = &mut write.action {
                checkpoint.number = state.checkpoints.next_number();
                checkpoint.root.stamp =
                    state.checkpoints.newest().map_or(Time(1), |c| c.root.stamp.next());
            }
        }
        _ => {}
    }
}

fn forget_clients(state: &mut State) {
    let old = std::mem::take(state);
    (state.position, state.time, state.fence) = (old.position, old.time, old.fence);
    (state.table, state.queue) = (old.table, old.queue);
}
