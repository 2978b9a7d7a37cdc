//! What goes wrong without each rule. The searches are only worth as much as this table.

use crate::rules::Rule;
use crate::search::Promise::{
    self, AllOrNone, Conflicts, Exact, Fresh, Kept, Ordered, Progress, Repeatable, Saved,
};

impl Rule {
    /// A short search that notices the rule's removal, and the promise that breaks first.
    ///
    /// There is no such promise for a rule that proved needless for safety.
    pub fn witness(self) -> (&'static str, Option<Promise>) {
        let (search, promise) = match self {
            Self::FloorAfterPut | Self::ChainSegments | Self::FloorBelowHead => {
                ("log/zombies", Saved)
            }
            Self::KeepTakenPosition
            | Self::StrayIsNotKept
            | Self::HoldOnConfirmedTip
            | Self::HoldOneClaim => ("log/holders", Saved),
            Self::GlanceUnderHold | Self::GlanceAtNext | Self::GlanceInOneChain => {
                ("log/glances", Fresh)
            }
            Self::BlankUnderFloor => ("log/holders", Kept),
            Self::FloorAfterEnd => ("log/zombies", Fresh),
            Self::FloorBeforeDelete
            | Self::FloorsRise
            | Self::ClaimFloors
            | Self::KeepLastFloor => ("log/zombies", Kept),
            Self::FenceRefusesFiles
            | Self::FenceBeforeDelete
            | Self::SpareYoungFiles
            | Self::ListEachNameOnce => ("cleanup/two-cleaners", Kept),
            Self::FenceNamesDefinition | Self::FenceWaitsForDefinition => {
                ("cleanup/prolonged", Kept)
            }
            Self::FenceWaitsForParts => return ("cleanup/restores", None),
            Self::KeepPinned | Self::SpareQueued | Self::SpareRestored | Self::RetainedOrPinned => {
                ("cleanup/restores", Kept)
            }
            Self::CopyLive | Self::CopySpared | Self::CopyQueued => ("cleanup/carried-files", Kept),
            Self::FencePassesPack | Self::KeepNewPacks => ("cleanup/packs", Kept),
            Self::YieldWhenOutrun => ("cleanup/released-pins", Kept),
            Self::KeepUnsweptSnapshots => ("cleanup/checkpoints", Progress),
            Self::PinOnLiveBase | Self::PiecesAfterBase | Self::CheckpointFollowsNewest => {
                ("cleanup/checkpoints", Kept)
            }
            Self::RememberOutcomes
            | Self::RefuseLowerSequences
            | Self::FenceRefusesRequests
            | Self::DuplicateBeforeFence
            | Self::LogRefusals
            | Self::BatchInOrder
            | Self::AcknowledgeInOrder => ("requests/retries", Saved),
            Self::UndecidedCounts => ("transactions/conflict", Conflicts),
            Self::RetryAfterAbort => return ("transactions/write-skew", None),
            Self::VerdictChecksNames | Self::DropIsFinal => ("transactions/names", Conflicts),
            Self::FirstVerdictWins => ("transactions/cycle", Saved),
            Self::OnlyCommitVouches => ("transactions/brief", AllOrNone),
            Self::OnlyBlindPartsOpen => ("transactions/open-conflicts", Conflicts),
            Self::OthersCloseAll
            | Self::PassingClaimDelaysPromise
            | Self::FailedClaimMayLand
            | Self::NextSegmentKeepsPromise => ("transactions/open-pair", Saved),
            Self::OnlyTheWinnerPromises => ("transactions/open-failover", Saved),
            Self::PromiseFromConfirmedHead | Self::VerdictNamesPlaces => {
                ("transactions/open-pair", Fresh)
            }
            Self::DateFromClosing => ("transactions/open-pair", AllOrNone),
            Self::PlaceFromTicketsPosition => ("transactions/open-pair", Exact),
            Self::OnlyBlindPartsFloat => ("transactions/floating-conflicts", Conflicts),
            Self::BerthAfterLandings => ("transactions/floating-pair", Saved),
            Self::DateAfterLandings => ("transactions/floating-pair", AllOrNone),
            Self::BerthFromItsPosition => ("transactions/floating-pair", Exact),
            Self::AskWhoCameFirst => ("transactions/floating-chain", Exact),
            Self::FloatOnlyBetweenBarriers => ("transactions/floating-deletes", Fresh),
            Self::RoomPastBarrier => ("transactions/floating-barrier", AllOrNone),
            Self::BreakCycles => ("transactions/cycle", Progress),
            Self::AllPartsSaved
            | Self::VerdictsInOrder
            | Self::LakeFirst
            | Self::CutAtLakePosition
            | Self::TimeAfterTables
            | Self::RoomForUntimed => ("transactions/cycle", AllOrNone),
            Self::Horizon
            | Self::AbortOnlySavedParts
            | Self::SearchHistory
            | Self::TrimOnlyNoted => ("transactions/forgetting", Saved),
            Self::SinceBeforeVerdict => ("transactions/forgetting", Progress),
            Self::VerdictAfterSince => ("transactions/forgetting", Exact),
            Self::CheckEveryStretch
            | Self::CheckPastCheckpoint
            | Self::LogWhenWriteSetIsGone
            | Self::LogWhenAppendsMatter
            | Self::CheckCompactions => ("merges/write-sets", Conflicts),
            Self::ClaimTakenKeys | Self::BoundsStandInForKeys | Self::SinceMindsNewRows => {
                ("keys/resolvers", Conflicts)
            }
            Self::SupersedeOnlyOlder
            | Self::OneResolveAtATime
            | Self::CompactionKeepsSuperseded
            | Self::OverwriteKeepsSuperseded
            | Self::RestoreResolves
            | Self::DateByFirstChange
            | Self::ResolvedInAllShards
            | Self::NoHindsightPastRestore
            | Self::RestoreMarksSuperseded => ("keys/resolvers", Exact),
            Self::ReplaceFollowsExactly => ("keys/replaces", Exact),
            Self::NoRowsFromBeforeReplace => ("keys/replaces", Conflicts),
            Self::DateAfterObserved
            | Self::CutAtOneTime
            | Self::ReadAgain
            | Self::ReadUntilNoNews => ("order/appends", Ordered),
            Self::CutAtNewestCommit | Self::KeepWhatWasRead => ("order/appends", Fresh),
            Self::NamesOfThatTime => ("transactions/names", Repeatable),
            Self::ReadOnlyClosedTimes | Self::QueueKeepsTimeOpen => ("past/stalls", Repeatable),
            Self::JudgeClaims
            | Self::ReadNextReceipt
            | Self::ReadReceiptOfRun
            | Self::SayWhatWasChecked => ("receipts/rivals", Saved),
            Self::ReadUncheckedReceipts => ("receipts/rivals", Exact),
            Self::ReadOnUntilChecked => ("receipts/rivals", Fresh),
            Self::ReadOwnReceiptNext | Self::KeepReceiptOfFloor => ("receipts/trimming", Saved),
            Self::FloorExplainsReceipts => ("receipts/trimming", Progress),
            Self::ShareUnsentCalls => ("passing/heads", Fresh),
            Self::SectionNamesItsCommit => ("passing/heads", Exact),
            Self::RereadTable => ("transactions/forgetting", Fresh),
        };
        (search, Some(promise))
    }
}
